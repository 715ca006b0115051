package io.twinlog.node.sessions;

import java.util.concurrent.TimeUnit;

/** Recognizes a client that sends one call at a time, each as soon as it has the last answer. Any pause would slow it. */
final class SerialCaller {
    private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** Random arrivals seldom make a run this long. */
    private static final int LEAST_RUN = 8;

    private long promptUntil = Long.MIN_VALUE;
    private int run;

    void onAnswer(long nowNanos) {
        promptUntil = nowNanos + PROMPT_NANOS;
    }

    /** Returns whether the client is such a one. */
    boolean onCall(long nowNanos) {
        run = nowNanos <= promptUntil ? Math.min(run + 1, LEAST_RUN) : 0;
        promptUntil = Long.MIN_VALUE;
        return run == LEAST_RUN;
    }
}
