package io.twinlog.client;

import io.twinlog.client.internal.Timing;

/** Tells a client with many callers from one with a single caller, also while only one of the many is at work. Safe on any thread. */
final class Concurrency {
    private static final long REMEMBERED_NANOS = 1000 * Timing.MS;

    private volatile long manyUntil = Long.MIN_VALUE;

    boolean hasManyCallers(int openTransactions, long nowNanos) {
        // Seldom written, since all callers read it.
        if (openTransactions > 1 && nowNanos + REMEMBERED_NANOS / 2 > manyUntil) {
            manyUntil = nowNanos + REMEMBERED_NANOS;
        }
        return nowNanos < manyUntil;
    }
}
