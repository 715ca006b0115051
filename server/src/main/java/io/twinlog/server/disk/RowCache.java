package io.twinlog.server.disk;

import io.twinlog.protocol.ByteSink;
import io.twinlog.server.memory.MemoryStore;
import io.twinlog.server.memory.MemoryTable;
import io.twinlog.server.state.Writes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Disk rows, and the absence of rows, kept off the heap under their keys in the table store. When full it evicts in
 * hash order, which is random replacement with no bookkeeping on a hit.
 */
final class RowCache implements AutoCloseable {
    static final int UNKNOWN = -2;

    private static final int EVICTED_AT_ONCE = 64;
    private static final int ADMITTED_ONE_IN = 8;
    /** A stored value is never empty, so an empty one says that there is no such row. */
    private static final byte[] EMPTY = {};

    private final MemoryStore store;
    private final long budgetBytes;
    private final ByteSink discarded = new ByteSink();
    private final SplittableRandom admission;
    private MemoryTable rows;
    private byte @Nullable [] lastEvicted;
    private long usedBytes;

    RowCache(long hashSeed, long budgetBytes) {
        this.store = new MemoryStore(hashSeed);
        this.admission = new SplittableRandom(hashSeed);
        this.budgetBytes = budgetBytes;
        this.rows = store.createHashed();
    }

    void willNeed(byte[] key, int keyLength) {
        rows.willNeed(key, 0, keyLength);
    }

    void prefetch() {
        store.prefetch();
    }

    long usedBytes() {
        return usedBytes;
    }

    /** Appends the row and returns its length, or {@link Writes#NONE}, or {@link #UNKNOWN}. */
    int get(byte[] key, int keyLength, ByteSink out) {
        int length = rows.get(key, 0, keyLength, out);
        return length == MemoryTable.ABSENT ? UNKNOWN : length == 0 ? Writes.NONE : length;
    }

    /** A full cache takes only some rows: one that is read often soon gets in, and one read once rarely evicts another. */
    void offer(byte[] key, byte @Nullable [] value) {
        if (usedBytes < budgetBytes - budgetBytes / 16 || admission.nextInt(ADMITTED_ONE_IN) == 0) {
            put(key, value);
        }
    }

    void put(byte[] key, byte @Nullable [] value) {
        remove(key);
        byte[] stored = value == null ? EMPTY : value;
        rows.put(key, 0, key.length, stored, 0, stored.length, discarded);
        usedBytes += weight(key, stored.length);
        while (usedBytes > budgetBytes) {
            evictSome();
        }
    }

    boolean remove(byte[] key) {
        discarded.truncate(0);
        int length = rows.remove(key, 0, key.length, discarded);
        usedBytes -= length == MemoryTable.ABSENT ? 0 : weight(key, length);
        return length != MemoryTable.ABSENT;
    }

    void clear() {
        store.drop(rows);
        rows = store.createHashed();
        usedBytes = 0;
    }

    boolean maintain() {
        return store.maintain();
    }

    private void evictSome() {
        List<byte[]> keys = new ArrayList<>();
        boolean wrapped = rows.scan(EMPTY, null, lastEvicted, (row, keyLength, _) -> {
            keys.add(Arrays.copyOf(row, keyLength));
            return keys.size() < EVICTED_AT_ONCE;
        });
        lastEvicted = wrapped ? null : keys.getLast();
        keys.forEach(this::remove);
    }

    /** With the table's own cost for a row. */
    private static long weight(byte[] key, int valueLength) {
        return key.length + valueLength + 32L;
    }

    @Override
    public void close() {
        store.close();
    }
}
