package io.twinlog.transactions.state;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One commit's writes to one table or index, as the {@link ChangeLog} stores them: each key with its new row, and then the
 * old rows. A backup takes only the first half, since old rows can hold the values of dropped columns.
 */
public final class TableWrites {
    public interface Visitor {
        void visit(byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue);
    }

    private final ByteSink newRows = new ByteSink();
    private final ByteSink oldRows = new ByteSink();

    void add(Writes write) {
        newRows.writeBytes(write.array(), write.keyOffset(), write.keyLength())
                .writeOptionalBytes(write.array(), write.valueOffset(), write.valueLength());
        write.writeOldDiskRow(oldRows);
    }

    LoggedCommit.Part asPart(int tableId) {
        return new LoggedCommit.Part(
                tableId, newRows.size() + oldRows.size(), LoggedCommit.checksum(newRows.array(), newRows.size()));
    }

    byte[] encode() {
        return new ByteSink(Integer.BYTES + newRows.size() + oldRows.size())
                .writeInt(newRows.size())
                .writeRaw(newRows.array(), 0, newRows.size())
                .writeRaw(oldRows.array(), 0, oldRows.size())
                .array();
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
