package io.twinlog.client.internal;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Charges pages of the change log to a {@link ChangeQuota}. A watch that fills a gap holds its later changes meanwhile, and those
 * may take all the room. So one such page at a time is let in beside the quota. Any thread may use it.
 */
public final class PageQuota {
    /** A reader has this long to fetch the page that is let in beside the quota, before another may try. */
    private static final long TURN = 250 * Timing.MS;

    private final ChangeQuota quota;
    private final AtomicBoolean beside = new AtomicBoolean();
    private long turnEndsAt = Long.MIN_VALUE;

    PageQuota(ChangeQuota quota) {
        this.quota = quota;
    }

    /**
     * Whether a reader should ask again for the page that it declined.
     *
     * @param nanoTime the driver's, since several clients may share the quota
     */
    public synchronized boolean mayAskAgain(long declinedBytes, boolean fillsGap, long nanoTime) {
        if (quota.mayResume(declinedBytes, 0)) {
            return true;
        } else if (!fillsGap || beside.get() || nanoTime < turnEndsAt) {
            return false;
        }
        turnEndsAt = nanoTime + TURN;
        return true;
    }

    /** Takes room for a page if there is any, and returns what gives it back. */
    public synchronized Optional<Runnable> hold(long bytes, boolean fillsGap) {
        if (bytes == 0 || quota.hasRoom(0, bytes)) {
            quota.add(bytes);
            return Optional.of(() -> quota.add(-bytes));
        }
        return fillsGap && !beside.getAndSet(true) ? Optional.of(() -> beside.set(false)) : Optional.empty();
    }
}
