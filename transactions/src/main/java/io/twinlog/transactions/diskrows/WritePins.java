package io.twinlog.transactions.diskrows;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the recent writes that requests need for what they are fetching. Without them, a fetch that outlasted the recent
 * writes would be thrown away and begun again, for ever. Requests that began at about the same time share a hold.
 */
final class WritePins {
    /** Time enough for a request to use what has come, and to ask for more. */
    private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A hold ends after this long, because a fetch may never be answered. */
    private static final long LONGEST_FETCH_NANOS = TimeUnit.SECONDS.toNanos(30);

    static final class Hold {
        private int fetches;
        private long usedNanos;

        void endFetch(long nowNanos) {
            fetches--;
            usedNanos = nowNanos;
        }

        private boolean isOver(long nowNanos) {
            return nowNanos - usedNanos > (fetches > 0 ? LONGEST_FETCH_NANOS : LINGER_NANOS);
        }
    }

    private final NavigableMap<Long, Hold> byDiskIndex = new TreeMap<>();

    /** Keeps the writes after this index. */
    Hold beginFetch(long diskIndex, long nowNanos) {
        Hold hold = byDiskIndex.computeIfAbsent(diskIndex, _ -> new Hold());
        hold.fetches++;
        hold.usedNanos = nowNanos;
        return hold;
    }

    /** The index after which every write is still needed. */
    long lowest(long nowNanos) {
        byDiskIndex.values().removeIf(hold -> hold.isOver(nowNanos));
        return byDiskIndex.isEmpty() ? Long.MAX_VALUE : byDiskIndex.firstKey();
    }
}
