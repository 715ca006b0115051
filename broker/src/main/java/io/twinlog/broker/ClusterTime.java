package io.twinlog.broker;

import java.util.concurrent.TimeUnit;

/**
 * A reading of the time that a cluster's rows expire by. That time may stand still but never jumps ahead, so the reading bounds it for as
 * long as the cluster is out of reach.
 *
 * @param askedNanos the reader's steady clock before it asked
 * @param askedMillis its wall clock then
 */
public record ClusterTime(long cluster, long millis, long askedNanos, long askedMillis) {
    /** As for leases, steady clocks may differ in rate by a tenth. */
    private static final int DRIFT_DIVISOR = 10;

    /** A reset may put the cluster's time ahead by this much. */
    private static final long TOLERANCE_MILLIS = 100;

    /** The cluster's time is no later now. */
    public long atMost() {
        return atMost(System.nanoTime(), System.currentTimeMillis());
    }

    /** The steady clock of a suspended machine stands still, so the wall clock may raise the bound. It cannot lower it. */
    long atMost(long nowNanos, long nowMillis) {
        long elapsed = Math.max(TimeUnit.NANOSECONDS.toMillis(nowNanos - askedNanos) + 1, nowMillis - askedMillis);
        return millis + elapsed + elapsed / DRIFT_DIVISOR + TOLERANCE_MILLIS;
    }
}
