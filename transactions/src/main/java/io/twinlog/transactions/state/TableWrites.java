package io.twinlog.transactions.state;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One commit's writes to one table or index, as the {@link ChangeLog} stores them: each key with its new row, and then the
 * old rows. A backup takes only the first half, since old rows can hold the values of dropped columns.
 */
public final class TableWrites {
    public interface Visitor {
        void visit(byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue);
    }

    /** A sink wants this much room for any number. It stays as padding, which spares a copy. */
    private static final int SLACK_BYTES = 10;

    private int newBytes;
    private int oldBytes;
    private ByteSink out = new ByteSink(0);

    /** By the tables' ids. It measures first, so that a large commit is copied only once. */
    static Map<Integer, TableWrites> of(byte[] writes) {
        Map<Integer, TableWrites> tables = new TreeMap<>();
        forEachOnDisk(writes, tables, (table, write) -> {
            table.newBytes += fieldBytes(write.keyLength(), write.keyLength())
                    + fieldBytes(write.valueLength() + 1, write.valueLength());
            table.oldBytes += fieldBytes(write.oldDiskRowLength() + 1, write.oldDiskRowLength());
        });
        tables.values()
                .forEach(
                        table -> table.out = new ByteSink(Integer.BYTES + table.newBytes + table.oldBytes + SLACK_BYTES)
                                .writeInt(table.newBytes));
        forEachOnDisk(
                writes,
                tables,
                (table, write) -> table.out
                        .writeBytes(writes, write.keyOffset(), write.keyLength())
                        .writeOptionalBytes(writes, write.valueOffset(), write.valueLength()));
        forEachOnDisk(writes, tables, (table, write) -> write.writeOldDiskRow(table.out));
        return tables;
    }

    private static int fieldBytes(int lengthPrefix, int length) {
        return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(lengthPrefix | 1), 7) + Math.max(length, 0);
    }

    private static void forEachOnDisk(
            byte[] writes, Map<Integer, TableWrites> tables, BiConsumer<TableWrites, Writes> step) {
        for (Writes write = new Writes(new ByteSource(writes)); write.next(); ) {
            if (write.onDisk()) {
                step.accept(tables.computeIfAbsent(write.tableId(), _ -> new TableWrites()), write);
            }
        }
    }

    LoggedCommit.Part asPart(int tableId) {
        return new LoggedCommit.Part(tableId, out.size(), LoggedCommit.checksum(out.array(), Integer.BYTES, newBytes));
    }

    byte[] encode() {
        return out.array();
    }

    public static byte[] newRowsOf(byte[] stored) {
        ByteSource in = new ByteSource(stored);
        return in.readRaw(in.readInt());
    }

    /** Visits the writes whose keys have the prefix. */
    public static void forEach(byte[] stored, byte[] prefix, Visitor visitor) {
        ByteSource oldRows = new ByteSource(stored);
        for (ByteSource newRows = oldRows.readSlice(oldRows.readInt()); newRows.hasRemaining(); ) {
            int length = newRows.readVarInt();
            int key = newRows.skip(length);
            if (Arrays.equals(stored, key, key + Math.min(length, prefix.length), prefix, 0, prefix.length)) {
                visitor.visit(
                        Arrays.copyOfRange(stored, key, key + length),
                        oldRows.readOptionalBytes(),
                        newRows.readOptionalBytes());
            } else {
                oldRows.skip(Math.max(oldRows.readVarInt() - 1, 0));
                newRows.skip(Math.max(newRows.readVarInt() - 1, 0));
            }
        }
    }

    static void apply(int tableId, byte[] newRows, WriteBatch effects) {
        for (ByteSource in = new ByteSource(newRows); in.hasRemaining(); ) {
            DiskState.writeRow(DiskKeys.row(tableId, in.readBytes()), in.readOptionalBytes(), effects);
        }
    }
}
