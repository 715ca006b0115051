package io.twinlog.core.disk;

import java.util.concurrent.TimeUnit;

/**
 * Says when a line of reads is too long to join. A burst may queue at will. A line that lasts has its speed measured,
 * and room for as many as the disk serves in the longest wait, so the disk stays busy and nothing that is accepted waits
 * much longer.
 */
final class LineGauge {
    /** A refusal costs nearly as much as an answer, so this is as long as it can be within a caller's patience. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MEASURED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A line this short is no overload, however slow the disk. */
    private static final int ALWAYS_QUEUED = 512;

    /** When the line was last short, or else when its speed was last taken. */
    private long measuredSinceNanos;

    private int startedSince;
    private long room = Long.MAX_VALUE;

    /** Negative for reads that have come back to the line unanswered. */
    void countStarted(int reads) {
        startedSince += reads;
    }

    boolean isTooLong(int queued, long nowNanos) {
        long elapsedNanos = nowNanos - measuredSinceNanos;
        if (queued < ALWAYS_QUEUED || elapsedNanos >= MEASURED_NANOS) {
            room = queued < ALWAYS_QUEUED ? Long.MAX_VALUE : startedSince * LONGEST_WAIT_NANOS / elapsedNanos;
            measuredSinceNanos = nowNanos;
            startedSince = 0;
        }
        return queued > room;
    }
}
