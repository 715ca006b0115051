package io.twinlog.node.leader;

import java.util.concurrent.TimeUnit;

/** Tells from their arrivals whether the last lock manager's clients are still queuing for this one. */
final class Crowd {
    /** A client that needs longer to come to a new lock manager may have waited behind others. */
    private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Fewer late clients than this are only slow. */
    private static final int SMALLEST = 5;

    /** The crowd counts as let in once none of it has come for this long. */
    private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final long startNanos;
    private int late;
    private long untilNanos = Long.MIN_VALUE;

    Crowd(long startNanos) {
        this.startNanos = startNanos;
    }

    void onArrival(long nowNanos) {
        if (nowNanos - startNanos > PROMPT_NANOS && ++late >= SMALLEST) {
            untilNanos = nowNanos + GAP_NANOS;
        }
    }

    /** Until when more of it are expected. */
    long untilNanos() {
        return untilNanos;
    }
}
