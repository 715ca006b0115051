package io.twinlog.node.replica;

import io.twinlog.storage.memory.SharedStore;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether rows are being deleted in bulk. Compaction then waits, since it would stop the workers to move rows that are
 * about to go. The wait is bounded, because the tables must keep shrinking and may take no more memory.
 */
final class BulkDeleteDetector {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long LEAST_BYTES_PER_PERIOD = 512 << 10;

    private long lookedNanos;
    private long usedBytes;
    private long reservedBytes;
    private boolean fast;

    BulkDeleteDetector(long nowNanos) {
        lookedNanos = nowNanos;
    }

    boolean isFast(SharedStore store, long nowNanos) {
        long periods = (nowNanos - lookedNanos) / PERIOD_NANOS;
        if (periods > 0) {
            fast = usedBytes - store.usedBytes() >= periods * LEAST_BYTES_PER_PERIOD
                    && store.reservedBytes() <= reservedBytes;
            lookedNanos = nowNanos;
            usedBytes = store.usedBytes();
            reservedBytes = store.reservedBytes();
        }
        return fast && store.reservedBytes() <= reservedBytes;
    }

    /** For what upkeep itself frees, such as a dropped table's rows. */
    void disregard(long freedBytes) {
        usedBytes -= freedBytes;
    }
}
