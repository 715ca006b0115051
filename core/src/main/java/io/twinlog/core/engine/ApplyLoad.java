package io.twinlog.core.engine;

import java.util.concurrent.TimeUnit;

/**
 * Says whether applying entries takes so much of a follower's loop that the workers should help. Counting the entries
 * that wait would not show it, since a majority of busy followers slows the lock manager before any falls behind.
 */
final class ApplyLoad {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final double HEAVY_SHARE = 0.65;

    /** Help about halves the loop's share, so it ends only well below half of the share at which it began. */
    private static final double LIGHT_SHARE = 0.3;

    private long periodStartNanos;
    private long busyNanos;
    private boolean heavy;

    ApplyLoad(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    void onApplied(long startNanos, long endNanos) {
        busyNanos += endNanos - startNanos;
        long elapsed = endNanos - periodStartNanos;
        if (elapsed >= PERIOD_NANOS) {
            heavy = busyNanos > (heavy ? LIGHT_SHARE : HEAVY_SHARE) * elapsed;
            periodStartNanos = endNanos;
            busyNanos = 0;
        }
    }

    boolean isHeavy() {
        return heavy;
    }
}
