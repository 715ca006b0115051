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
final class RowCache {
    static final int UNKNOWN = -2;

    private static final int EVICTED_AT_ONCE = 64;
    private static final int ADMITTED_ONE_IN = 8;
    private static final byte[] FIRST_KEY = {};

    private final MemoryStore store;
    private final ByteSink discarded = new ByteSink();
    private final SplittableRandom admission;
    /** A row is never empty, so an empty value says that there is no such row. */
    private MemoryTable rows;

    private byte @Nullable [] lastEvicted;
    private long budgetBytes;
    private long usedBytes;

    RowCache(MemoryStore store, long seed, long budgetBytes) {
        this.store = store;
        this.admission = new SplittableRandom(seed);
        this.budgetBytes = budgetBytes;
        this.rows = store.createHashed();
    }

    void willNeed(byte[] key, int keyLength) {
        rows.willNeed(key, 0, keyLength);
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
    int get(ByteSink key, ByteSink out) {
        int length = rows.get(key.array(), 0, key.size(), out);
        return length == MemoryTable.ABSENT ? UNKNOWN : length == 0 ? Writes.NONE : length;
    }

    /**
     * For a row that it lacks. A full cache takes only some: one that is read often soon gets in, and one read once
     * rarely evicts another.
     */
    void offer(ByteSink key, byte[] value, int offset, int length) {
        if (usedBytes < budgetBytes - budgetBytes / 16 || admission.nextInt(ADMITTED_ONE_IN) == 0) {
            add(key, value, offset, length);
        }
    }

    /** Follows a write, if it holds the row. */
    void update(ByteSink key, Writes write) {
        if (usedBytes > 0 && remove(key.array(), key.size())) {
            add(key, write.array(), write.valueOffset(), write.valueLength());
        }
    }

    private void add(ByteSink key, byte[] value, int offset, int length) {
        rows.put(key.array(), 0, key.size(), value, offset, Math.max(length, 0), discarded);
        usedBytes += weight(key.size(), Math.max(length, 0));
        evictExcess();
    }

    private boolean remove(byte[] key, int keyLength) {
        discarded.truncate(0);
        int length = rows.remove(key, 0, keyLength, discarded);
        usedBytes -= length == MemoryTable.ABSENT ? 0 : weight(keyLength, length);
        return length != MemoryTable.ABSENT;
    }

    void clear() {
        store.drop(rows);
        rows = store.createHashed();
        usedBytes = 0;
    }

    private void evictExcess() {
        while (usedBytes > budgetBytes) {
            evictSome();
        }
    }

    private void evictSome() {
        List<byte[]> keys = new ArrayList<>();
        boolean wrapped = rows.scan(FIRST_KEY, null, lastEvicted, (row, keyLength, _) -> {
            keys.add(Arrays.copyOf(row, keyLength));
            return keys.size() < EVICTED_AT_ONCE;
        });
        lastEvicted = wrapped ? null : keys.getLast();
        keys.forEach(key -> remove(key, key.length));
    }

    /** With the table's own cost for a row. */
    private static long weight(int keyLength, int valueLength) {
        return keyLength + valueLength + 32L;
    }
}
