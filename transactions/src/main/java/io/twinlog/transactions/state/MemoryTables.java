package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.SharedStore;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.commit.Safepoint;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The memory tables of one epoch, by id. Every write leaves the old row in an undo sink: a length, then the bytes. */
public final class MemoryTables {
    private static final int SLOTS = 64;

    private final MemoryStore store;
    private final Safepoint safepoint;
    private volatile Quarantine quarantine = Quarantine.NONE;
    /** Every table and index, by its id. */
    private final Int2ObjectHashMap<MemoryTable> tables = new Int2ObjectHashMap<>();

    // The newest table whose id ends in each few bits. Every read and write looks its table up, and most find it here.
    private final int[] idsBySlot = new int[SLOTS];
    private final @Nullable MemoryTable[] tablesBySlot = new MemoryTable[SLOTS];

    /** Each index, by its id. */
    private final Int2ObjectHashMap<Indexed> indexes = new Int2ObjectHashMap<>();

    private final IdentityHashMap<MemoryTable, Integer> indexIds = new IdentityHashMap<>();

    private record Indexed(MemoryTable rows, IndexedColumns columns) {}

    private long leaseWrites;

    MemoryTables(Safepoint safepoint, long hashSeed) {
        this.safepoint = safepoint;
        store = new MemoryStore(hashSeed);
        add(TableRef.LEASES.id(), store.createOrdered());
        add(TableRef.NOTES.id(), store.createOrdered());
        store.keepLeaseRows(table(TableRef.LEASES.id()));
    }

    public SharedStore store() {
        return store;
    }

    /** The store as its sole owner has it, who may write without latches, compact and free. */
    public MemoryStore store(Safepoint.Stopped stopped) {
        return store;
    }

    /** Stops the workers, so that the loop may read the table without latches. */
    public MemoryTable owned(int id) {
        safepoint.stopWorkers();
        return table(id);
    }

    /** It covers the disk tables too. */
    public Quarantine quarantine() {
        return quarantine;
    }

    public void setQuarantine(Quarantine next) {
        if (!next.equals(quarantine)) {
            quarantine = next;
        }
    }

    public MemoryTable table(int id) {
        int slot = id & (SLOTS - 1);
        return Objects.requireNonNull(idsBySlot[slot] == id ? tablesBySlot[slot] : tables.get(id));
    }

    /** Null if it is not a memory table, or not yet or no longer there. */
    public @Nullable MemoryTable find(int id) {
        return tables.get(id);
    }

    /** Changes whenever any lease does. */
    public long leaseWrites() {
        return leaseWrites;
    }

    /**
     * Puts, or deletes if the length is {@link Writes#NONE}. Returns the length of the old row, or the same, or
     * {@link TableAccess#BUSY}.
     */
    public int write(TableAccess access, int id, RowKey key, byte[] value, int offset, int length, ByteSink undo) {
        try {
            return change(access, id, key, value, offset, length, undo);
        } catch (RuntimeException e) {
            throw new BrokenTablesError(id, e);
        }
    }

    private int change(TableAccess access, int id, RowKey key, byte[] value, int offset, int length, ByteSink undo) {
        int lengthAt = undo.reserve(Integer.BYTES);
        if (id == TableRef.LEASES.id()) {
            leaseWrites++;
        }
        int oldLength;
        MemoryTable table = table(id);
        if (table.isIndex()) {
            oldLength = length == Writes.NONE ? Writes.NONE : addEntry(access, id, key);
        } else if (length == Writes.NONE) {
            oldLength = access.remove(table, key, undo);
            if (id == TableRef.LEASES.id() && oldLength >= 0) {
                access.forgetLease(Values.bits(key.array(), key.offset()) ^ Long.MIN_VALUE);
            }
        } else {
            oldLength = access.put(table, key, value, offset, length, undo);
        }
        undo.setInt(lengthAt, oldLength);
        return oldLength;
    }

    /**
     * A table keeps its own indexes, so the image of an entry matters only for a row that is older than the index. It makes
     * sure that the row, if it still exists, has the entry that its columns now call for. That is never undone, and needs
     * no order with any other write.
     */
    private int addEntry(TableAccess access, int id, RowKey entry) {
        Indexed index = Objects.requireNonNull(indexes.get(id));
        int rowKey = index.columns.rowKeyStart(entry.array(), entry.offset());
        int outcome = access.get(table(id), entry, true, new ByteSink(1));
        if (outcome == MemoryTable.ABSENT) {
            outcome = access.renewEntries(
                    index.rows, new RowKey(entry.array(), rowKey, entry.offset() + entry.length() - rowKey), table(id));
        }
        return outcome == TableAccess.BUSY ? outcome : Writes.NONE;
    }

    /** The ids of the indexes whose builds have yet to give this row its entry. Stops the workers. */
    List<Integer> lackedEntries(Writes row) {
        RowKey key = new RowKey(row.array(), row.keyOffset(), row.keyLength());
        List<MemoryTable> lacked = Objects.requireNonNull(store.access()
                .lackedEntries(owned(row.tableId()), key, row.array(), row.valueOffset(), row.valueLength()));
        return lacked.stream().map(indexIds::get).map(Objects::requireNonNull).toList();
    }

    /** Puts a row of a copy, which has no entry in these indexes. */
    void putLacking(Safepoint.Stopped stopped, int id, byte[] key, byte[] value, List<Integer> lacked) {
        if (lacked.isEmpty()) {
            overwrite(store.access(), id, key, value);
        } else {
            List<MemoryTable> leftOut = lacked.stream().map(this::table).toList();
            var _ = store.access().put(table(id), new RowKey(key), value, 0, value.length, new ByteSink(), leftOut);
        }
    }

    /** A write that nobody will undo, of a row that no other access can have latched. */
    public void overwrite(TableAccess access, int id, byte[] key, byte @Nullable [] value) {
        int length = value == null ? Writes.NONE : value.length;
        if (write(access, id, new RowKey(key), value == null ? key : value, 0, length, new ByteSink())
                == TableAccess.BUSY) {
            throw new IllegalStateException("a row that was written has lost its latch");
        }
    }

    /** Takes back the memory writes among these. The undo source starts at their first old row. */
    public void undo(TableAccess access, List<Writes> transactions, ByteSource undo) {
        List<Runnable> restores = new ArrayList<>();
        for (Writes writes : transactions) {
            while (writes.next()) {
                if (!writes.onDisk()) {
                    int id = writes.tableId();
                    byte[] key = writes.key();
                    byte[] old = writes.oldValue(undo);
                    restores.add(() -> overwrite(access, id, key, old));
                }
            }
        }
        restores.reversed().forEach(Runnable::run);
    }

    void createMissing(Safepoint.Stopped stopped, Schema schema) {
        for (Table table : schema.tables()) {
            if (!TableRef.of(table).onDisk()) {
                if (find(table.id()) == null) {
                    add(table.id(), create(table));
                }
                if (hasWholeNumbers(table)) {
                    table(table.id()).packValues();
                }
                table.indexes().stream()
                        .filter(index -> index.state() != Index.State.FAILED && find(index.id()) == null)
                        .forEach(index -> addIndex(table, index));
            }
        }
    }

    /** Other columns would save too little for the time that packing takes. */
    private static boolean hasWholeNumbers(Table table) {
        return IntStream.range(table.keyColumns(), table.slotCount())
                .anyMatch(slot -> table.columnAt(slot).type() == ColumnType.INT64);
    }

    private MemoryTable create(Table table) {
        if (table.definition().ordered()) {
            return store.createOrdered();
        }
        return table.keyColumns() == 1
                ? store.createHashed()
                : store.createHashed((key, offset, _) -> Keys.columnEnd(key, offset) - offset);
    }

    private void addIndex(Table table, Index index) {
        Indexed indexed = new Indexed(table(table.id()), new IndexedColumns(table, index));
        indexes.put(index.id(), indexed);
        add(index.id(), store.createIndex(indexed.rows, indexed.columns, Limits.KEY_BYTES));
        indexIds.put(table(index.id()), index.id());
    }

    /** Drops the tables below this id that the schema does not have. */
    void dropOthers(Safepoint.Stopped stopped, Schema schema, int belowId) {
        Set<TableRef> kept = new HashSet<>(TableRef.allOf(schema));
        for (int id : ids()) {
            if (id >= Schema.FIRST_TABLE_ID && id < belowId && !kept.contains(new TableRef(id, false))) {
                store.drop(table(id));
                indexIds.remove(table(id));
                tables.remove(id);
                idsBySlot[id & (SLOTS - 1)] = -1;
                indexes.remove(id);
            }
        }
    }

    List<Integer> ids() {
        return tables.keySet().stream().sorted().toList();
    }

    private void add(int id, MemoryTable table) {
        tables.put(id, table);
        idsBySlot[id & (SLOTS - 1)] = id;
        tablesBySlot[id & (SLOTS - 1)] = table;
    }
}
