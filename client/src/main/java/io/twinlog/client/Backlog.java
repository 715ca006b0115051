package io.twinlog.client;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The weight of a client's calls that have no answer yet. Callers count what they add and the event thread what it
 * removes, on separate cache lines, and callers look at the second count only when the limit seems near.
 */
final class Backlog {
    static final long MOST_BYTES = 256 << 20;

    private static final int ADDED = 16;
    private static final int REMOVED_WHEN_LAST_SEEN = 17;
    private static final int REMOVED = 40;

    private final AtomicLongArray counts = new AtomicLongArray(56);

    /** Counts the weight in any case, and returns whether the total is within the limit. */
    boolean add(long bytes) {
        long added = counts.addAndGet(ADDED, bytes);
        if (added - counts.getOpaque(REMOVED_WHEN_LAST_SEEN) <= MOST_BYTES) {
            return true;
        }
        long removed = counts.get(REMOVED);
        counts.setOpaque(REMOVED_WHEN_LAST_SEEN, removed);
        return added - removed <= MOST_BYTES;
    }

    /** Call this on the event thread. */
    void remove(long bytes) {
        counts.setRelease(REMOVED, counts.getPlain(REMOVED) + bytes);
    }
}
