package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.node.watches.WatchService;
import io.twinlog.ports.Store;
import io.twinlog.storage.memory.SharedStore;
import io.twinlog.transactions.diskrows.DiskRows;
import java.util.concurrent.TimeUnit;

/**
 * Divides a node's memory off the heap. The memory tables come first. What they have not taken is lent to the row cache,
 * the log's window, the watches' history and a busy table store, and is taken back as they grow.
 */
final class MemoryShares {
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A copy is packed again only once it has grown by this share. */
    private static final int GROWTH_DIVISOR = 256;

    private final EngineSettings settings;
    private final Logs logs;
    private final Applier applier;
    private final DiskRows diskRows;
    private final WatchService watches;
    private final Store tableStore;

    private long tableLimitBytes;
    private boolean wasCopying;
    /** What the tables took when packing last left them too large, or zero. */
    private long packedBytes;

    private long tablesReserved = -1;
    private long nextReviewNanos = Long.MIN_VALUE;

    MemoryShares(
            EngineSettings settings,
            Logs logs,
            Applier applier,
            DiskRows diskRows,
            WatchService watches,
            Store tableStore) {
        this.tableStore = tableStore;
        this.settings = settings;
        this.logs = logs;
        this.applier = applier;
        this.diskRows = diskRows;
        this.watches = watches;
        tableLimitBytes = settings.growthBytes();
        logs.declareTableLimit(tableLimitBytes);
    }

    /** The smallest among the seats, since each of them holds every row. */
    long tableLimitBytes() {
        return tableLimitBytes;
    }

    /** It needs no timer, since nothing grows without a pass. */
    void poll(long nowNanos) {
        // A copy can end between two reviews, and its last rows are written only as it ends.
        boolean joins = wasCopying || applier.isCopying();
        boolean copyBeganOrEnded = wasCopying != applier.isCopying();
        wasCopying = applier.isCopying();
        if (!copyBeganOrEnded && nowNanos < nextReviewNanos && applier.reservedBytes() == tablesReserved) {
            return;
        }
        nextReviewNanos = nowNanos + REVIEW_NANOS;
        tablesReserved = applier.reservedBytes();
        lendTheRest();

        SharedStore tables = applier.memory().tables().store();
        // A new seat takes up the limit that an older cluster has.
        long ownLimit = Math.min(settings.tableBytes(), logs.largestTableLimit());
        logs.declareTableLimit(ownLimit);
        tables.setCeiling(ownLimit + (settings.sharedBytes() - settings.tableBytes()) / 2);
        if (joins || logs.leadership() == 0) {
            packIfAbove(tables, joins && !applier.isCopying() ? settings.tableBytes() : settings.sharedBytes());
        }
        long used = tables.usedBytes();
        tableLimitBytes = logs.smallestTableLimit(used);
        // A seat that already holds whole tables keeps them, since the majority may count on it. The lock manager stays
        // within that seat's limit.
        boolean joinsWithLess = joins && logs.largestTableLimit() > settings.tableBytes();
        if (used > settings.sharedBytes() && (joinsWithLess || logs.replicaSource() != null)) {
            logs.halt("the memory tables are larger than the " + (settings.tableBytes() >> 20)
                    + " MiB that this node has for them, so it takes no part. Start it with a larger --memory");
        }
    }

    /**
     * A copy's rows come in another order than they were written in, which can leave its trees half empty. Its leaves also
     * split at other times than the lock manager's, by whose size writes are admitted.
     */
    private void packIfAbove(SharedStore tables, long limit) {
        if (tables.usedBytes() <= limit) {
            packedBytes = 0;
        } else if (tables.usedBytes() > packedBytes + packedBytes / GROWTH_DIVISOR) {
            applier.packTables();
            packedBytes = tables.usedBytes() > limit ? tables.usedBytes() : 0;
        }
    }

    /** The cache gives memory back only as it is compacted, so the rings make up for it meanwhile. */
    private void lendTheRest() {
        long least = (settings.sharedBytes() - settings.tableBytes()) / 4;
        long spare = Math.max(least, settings.sharedBytes() - settings.unlentBytes() - tablesReserved);
        long cache = Math.min(settings.cacheBytes(), spare * 2 / 5);

        // A sixth of the cache's share is left for the holes between its rows.
        diskRows.setBudget(Math.min(settings.cacheBytes(), spare / 3));
        long rings =
                Math.max(least / 2, spare - Math.max(cache, diskRows.reservedBytes()) - tableStore.lend(spare / 5));
        logs.resizeWindow(rings * 2 / 3);
        watches.resizeHistory(rings / 3);
    }
}
