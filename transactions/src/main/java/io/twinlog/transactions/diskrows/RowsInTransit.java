package io.twinlog.transactions.diskrows;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the fetched rows that have left the loop, and that no worker has yet charged to a call. The disk may be faster than a
 * busy worker, so it waits while they are many. Safe on any thread.
 */
public final class RowsInTransit {
    private static final long MOST_BYTES = 8 << 20;

    private final AtomicLong bytes = new AtomicLong();

    public boolean isFull() {
        return bytes.get() > MOST_BYTES;
    }

    /** Returns what to {@link #remove} when they have arrived. */
    public long add(List<FetchResult> found) {
        long added = 0;
        for (FetchResult one : found) {
            added += one.bytes();
        }
        bytes.addAndGet(added);
        return added;
    }

    /** Returns true if that has made room. */
    public boolean remove(long added) {
        long left = bytes.addAndGet(-added);
        return left <= MOST_BYTES && left + added > MOST_BYTES;
    }
}
