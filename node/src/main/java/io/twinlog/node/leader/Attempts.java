package io.twinlog.node.leader;

import java.util.concurrent.TimeUnit;

/** Says when to try a call of the lock manager's own: one at a time, with a growing pause between them. */
final class Attempts {
    private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private long pauseNanos = FIRST_PAUSE_NANOS;
    private long dueAtNanos = Long.MIN_VALUE;

    boolean isDue(long nowNanos) {
        return nowNanos >= dueAtNanos;
    }

    /** No other is due until {@link #allowAnother}. */
    void begin() {
        dueAtNanos = Long.MAX_VALUE;
    }

    void allowAnother(long nowNanos) {
        dueAtNanos = nowNanos + pauseNanos;
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    }
}
