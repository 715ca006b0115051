package io.twinlog.client.internal;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Charges pages of the change log to a {@link ChangeQuota}. A watch that fills a gap holds its later changes meanwhile, and those
 * may take all the room. So one page at a time is let in beside the quota. Any thread may use it.
 */
public final class PageQuota {
    /** A reader has this long to fetch the page that is let in beside the quota, before another may try. */
    private static final long TURN = 250 * Timing.MS;

    private final ChangeQuota quota;
    private final AtomicInteger beside = new AtomicInteger();
    private long turnEndsAt = Long.MIN_VALUE;

    PageQuota(ChangeQuota quota) {
        this.quota = quota;
    }

    public boolean hasRoom(long bytes) {
        return quota.hasRoom(0, bytes) || beside.get() == 0;
    }

    /**
     * Whether a reader should ask again for the page that it declined.
     *
     * @param nanoTime the driver's, since several clients may share the quota
     */
    public synchronized boolean mayAskAgain(long declinedBytes, long nanoTime) {
        if (quota.mayResume(declinedBytes, 0)) {
            return true;
        } else if (beside.get() > 0 || nanoTime < turnEndsAt) {
            return false;
        }
        turnEndsAt = nanoTime + TURN;
        return true;
    }

    /** Takes room for a page, and returns what gives it back. */
    public Runnable hold(long bytes) {
        if (!quota.hasRoom(0, bytes)) {
            beside.incrementAndGet();
            return beside::decrementAndGet;
        }
        quota.add(bytes);
        return () -> quota.add(-bytes);
    }
}
