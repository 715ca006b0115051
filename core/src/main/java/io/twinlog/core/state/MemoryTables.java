package io.twinlog.core.state;

import io.twinlog.core.memory.MemoryStore;
import io.twinlog.core.memory.MemoryTable;
import io.twinlog.core.memory.RowKey;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The memory tables of one epoch, by id. Every write leaves the old row in an undo sink: a length, then the bytes. */
public final class MemoryTables {
    private final MemoryStore store;
    private final BitSet withLeasedRows = new BitSet();
    private final ByteSink discarded = new ByteSink();
    /** By id. Looked up a dozen times in every transaction. */
    private @Nullable MemoryTable[] tables = new MemoryTable[Schema.FIRST_TABLE_ID];

    private long leaseWrites;

    MemoryTables(long hashSeed) {
        store = new MemoryStore(hashSeed);
        add(TableRef.LEASES.id(), store.createOrdered());
        add(TableRef.NOTES.id(), store.createOrdered());
    }

    public MemoryStore store() {
        return store;
    }

    public MemoryTable table(int id) {
        return Objects.requireNonNull(tables[id]);
    }

    /** Null if it is not a memory table, or not yet or no longer there. */
    public @Nullable MemoryTable find(int id) {
        return id < tables.length ? tables[id] : null;
    }

    /** False only if no row of the table has a lease, which spares it the search when a lease ends. */
    public boolean mayHaveLeasedRows(int id) {
        return withLeasedRows.get(id);
    }

    /** Changes whenever any lease does. */
    public long leaseWrites() {
        return leaseWrites;
    }

    /** Puts, or deletes if the length is {@link Writes#NONE}. Returns the length of the old row, or the same. */
    public int write(int id, RowKey key, byte[] value, int offset, int length, ByteSink undo) {
        int lengthAt = undo.reserve(Integer.BYTES);
        leaseWrites += id == TableRef.LEASES.id() ? 1 : 0;
        int oldLength;
        if (length == Writes.NONE) {
            oldLength = table(id).remove(key, undo);
        } else {
            if (value[offset] != 0 && !withLeasedRows.get(id)) {
                withLeasedRows.set(id);
            }
            oldLength = table(id).put(key, value, offset, length, undo);
        }
        undo.setInt(lengthAt, oldLength);
        return oldLength;
    }

    /** A write that nobody will undo. */
    public void overwrite(int id, byte[] key, byte @Nullable [] value) {
        discarded.truncate(0);
        int length = value == null ? Writes.NONE : value.length;
        write(id, new RowKey(key), value == null ? key : value, 0, length, discarded);
    }

    /** Takes back the memory writes among these. The undo source starts at their first old row. */
    public void undo(List<Writes> transactions, ByteSource undo) {
        List<Runnable> restores = new ArrayList<>();
        for (Writes writes : transactions) {
            while (writes.next()) {
                if (!writes.onDisk()) {
                    int id = writes.tableId();
                    byte[] key = writes.key();
                    byte[] old = writes.oldValue(undo);
                    restores.add(() -> overwrite(id, key, old));
                }
            }
        }
        restores.reversed().forEach(Runnable::run);
    }

    void createMissing(Schema schema) {
        for (Table table : schema.tables()) {
            if (!table.definition().ordered() && find(table.id()) == null) {
                add(
                        table.id(),
                        table.keyColumns() == 1
                                ? store.createHashed()
                                : store.createHashed((key, offset, _) -> Keys.columnEnd(key, offset) - offset));
            }
        }
        for (TableRef table : TableRef.allOf(schema)) {
            if (!table.onDisk() && find(table.id()) == null) {
                add(table.id(), store.createOrdered());
            }
        }
    }

    /** Drops the tables below this id that the schema does not have. */
    void dropOthers(Schema schema, int belowId) {
        Set<TableRef> kept = new HashSet<>(TableRef.allOf(schema));
        for (int id : ids()) {
            if (id >= Schema.FIRST_TABLE_ID && id < belowId && !kept.contains(new TableRef(id, false))) {
                store.drop(table(id));
                tables[id] = null;
            }
        }
    }

    List<Integer> ids() {
        return IntStream.range(0, tables.length)
                .filter(id -> tables[id] != null)
                .boxed()
                .toList();
    }

    private void add(int id, MemoryTable table) {
        if (id >= tables.length) {
            tables = Arrays.copyOf(tables, 2 * id);
        }
        tables[id] = table;
    }
}
