package io.twinlog.transactions.diskrows;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Disk rows, and the absence of rows, kept off the heap. When full it evicts table by table in hash order, which is
 * random replacement with no bookkeeping on a hit. A key's hash is that of the whole key.
 */
final class RowCache {
    static final int UNKNOWN = -2;

    private static final int EVICTED_AT_ONCE = 64;
    private static final int KEYS_IN_PAGE = 1_024;
    private static final int LISTED_BYTES = 64 << 10;
    private static final int ADMITTED_ONE_IN = 8;
    /** The cache is not told when a table is dropped, so past this many it lets one go for each new one. */
    private static final int MAX_TABLES = 4_096;

    private static final byte[] FIRST_KEY = {};

    private final class Table {
        final int id;
        /** A row is never empty, so an empty value says that there is no such row. */
        final MemoryTable rows = store.createHashed();

        long bytes;

        Table(int id) {
            this.id = id;
        }
    }

    private final MemoryStore store;
    private final ByteSink discarded = new ByteSink();
    private final SplittableRandom admission;
    private final Int2ObjectHashMap<Table> tables = new Int2ObjectHashMap<>();
    private final Deque<Table> toEvictFrom = new ArrayDeque<>();
    private byte @Nullable [] lastEvicted;
    private long budgetBytes;
    private long usedBytes;

    RowCache(MemoryStore store, long seed, long budgetBytes) {
        this.store = store;
        this.admission = new SplittableRandom(seed);
        this.budgetBytes = budgetBytes;
    }

    void willNeed(TableAccess access, int tableId, RowKey key, boolean withValue) {
        Table table = tables.get(tableId);
        if (table != null) {
            access.willNeed(table.rows, key, withValue);
        }
    }

    long usedBytes() {
        return usedBytes;
    }

    /** Evicts at once whatever is over the new budget. */
    void setBudget(long bytes) {
        budgetBytes = bytes;
        evictExcess();
    }

    /** Appends the row and returns its length, or {@link Writes#NONE}, or {@link #UNKNOWN}. */
    int get(TableAccess access, int tableId, RowKey key, @Nullable ByteSink out) {
        Table table = tables.get(tableId);
        int length = table == null ? MemoryTable.ABSENT : access.get(table.rows, key, false, out);
        return length == MemoryTable.ABSENT ? UNKNOWN : length == 0 ? Writes.NONE : length;
    }

    /**
     * For a row that was fetched; null if there is none. A full cache takes only some: one that is read often soon gets
     * in, and one read once rarely evicts another.
     */
    void offer(int tableId, RowKey key, byte @Nullable [] value) {
        if (usedBytes < budgetBytes - budgetBytes / 16 || admission.nextInt(ADMITTED_ONE_IN) == 0) {
            Table known = tables.get(tableId);
            Table table = known != null ? known : addTable(tableId);
            // Several requests may have fetched the same row at once, so it may be cached already.
            var _ = remove(table, key);
            put(table, key, value == null ? FIRST_KEY : value, 0, value == null ? 0 : value.length);
        }
    }

    /**
     * Applies a write to the cached row, if there is one.
     *
     * @param adds whether a row that is not cached becomes so
     */
    void update(RowKey key, Writes write, boolean adds) {
        Table known = tables.get(write.tableId());
        Table table = known == null && adds ? addTable(write.tableId()) : known;
        if (table != null && (remove(table, key) || (adds && write.valueLength() != Writes.NONE))) {
            put(table, key, write.array(), write.valueOffset(), write.valueLength());
        }
    }

    CachedKeys keysFrom(CachedKeys.Cursor cursor) {
        Table table = tables.values().stream()
                .filter(each -> each.id >= cursor.cacheTable())
                .min(Comparator.comparingInt(each -> each.id))
                .orElse(null);
        if (table == null) {
            return new CachedKeys(0, List.of(), null);
        }
        List<byte[]> keys = new ArrayList<>();
        boolean ended = list(table, table.id == cursor.cacheTable() ? cursor.after() : null, KEYS_IN_PAGE, keys);
        return new CachedKeys(
                table.id,
                keys,
                ended ? new CachedKeys.Cursor(table.id + 1, null) : new CachedKeys.Cursor(table.id, keys.getLast()));
    }

    /** Adds the next keys of a table, up to this many or {@link #LISTED_BYTES}. Returns whether there are no more. */
    private static boolean list(Table table, byte @Nullable [] after, int most, List<byte[]> keys) {
        int[] bytes = {0};
        return table.rows.scan(FIRST_KEY, null, after, (row, keyLength, _) -> {
            keys.add(Arrays.copyOf(row, keyLength));
            bytes[0] += keyLength;
            return keys.size() < most && bytes[0] < LISTED_BYTES;
        });
    }

    boolean holds(int tableId, byte[] key) {
        return get(store.access(), tableId, new RowKey(key), null) != UNKNOWN;
    }

    boolean holdsAnyOf(int tableId) {
        return tables.containsKey(tableId);
    }

    void forget(int tableId, RowKey key) {
        Table table = tables.get(tableId);
        if (table != null) {
            var _ = remove(table, key);
        }
    }

    void clear() {
        while (!toEvictFrom.isEmpty()) {
            dropFirstTable();
        }
    }

    private Table addTable(int tableId) {
        if (tables.size() == MAX_TABLES) {
            dropFirstTable();
        }
        Table table = new Table(tableId);
        tables.put(tableId, table);
        toEvictFrom.add(table);
        return table;
    }

    private void dropFirstTable() {
        Table table = toEvictFrom.removeFirst();
        tables.remove(table.id);
        store.drop(table.rows);
        usedBytes -= table.bytes;
        lastEvicted = null;
    }

    private void put(Table table, RowKey key, byte[] value, int offset, int length) {
        table.rows.put(key, value, offset, Math.max(length, 0), discarded);
        charge(table, weight(key, Math.max(length, 0)));
        evictExcess();
    }

    private boolean remove(Table table, RowKey key) {
        discarded.truncate(0);
        int length = table.rows.remove(key, discarded);
        charge(table, length == MemoryTable.ABSENT ? 0 : -weight(key, length));
        return length != MemoryTable.ABSENT;
    }

    private void charge(Table table, long bytes) {
        table.bytes += bytes;
        usedBytes += bytes;
    }

    private void evictExcess() {
        while (usedBytes > budgetBytes) {
            evictSome();
        }
    }

    private void evictSome() {
        Table table = toEvictFrom.getFirst();
        List<byte[]> keys = new ArrayList<>();
        boolean ended = list(table, lastEvicted, EVICTED_AT_ONCE, keys);
        lastEvicted = ended ? null : keys.getLast();
        keys.forEach(key -> remove(table, new RowKey(key)));
        if (table.bytes == 0) {
            dropFirstTable();
        } else if (ended) {
            toEvictFrom.add(toEvictFrom.removeFirst());
        }
    }

    /** The bytes that a row takes, including the table's own overhead. */
    private static long weight(RowKey key, int valueLength) {
        return key.length() + valueLength + 32L;
    }
}
