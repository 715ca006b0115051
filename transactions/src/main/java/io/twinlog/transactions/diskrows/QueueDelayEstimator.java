package io.twinlog.transactions.diskrows;

import java.util.concurrent.TimeUnit;

/**
 * Says how long a read that joins a line would wait. A burst may queue at will. A line that lasts has its speed measured,
 * so that a request can be refused at once if its read would come too late.
 */
final class QueueDelayEstimator {
    private static final long MEASURED_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /**
     * So many reads may wait for a stalled disk. It has no speed from which to forecast their wait, and it may be back
     * at any moment.
     */
    private static final int QUEUED_FOR_STALLED_DISK = 512;

    /** When the line was last empty, or else when its speed was last taken. */
    private long measuredSinceNanos;

    private int startedSince;
    private long nanosPerRead;

    /** Negative for reads that have come back to the line unanswered. */
    void countStarted(int reads) {
        startedSince += reads;
    }

    long waitNanos(int queued, long nowNanos) {
        long elapsedNanos = nowNanos - measuredSinceNanos;
        if (queued == 0 || (elapsedNanos >= MEASURED_NANOS && startedSince > 0)) {
            long measured = elapsedNanos / Math.max(1, startedSince);
            nanosPerRead = queued == 0 ? 0 : nanosPerRead == 0 ? measured : (nanosPerRead + measured) / 2;
            measuredSinceNanos = nowNanos;
            startedSince = 0;
        } else if (elapsedNanos >= 5 * MEASURED_NANOS && queued >= QUEUED_FOR_STALLED_DISK) {
            return Long.MAX_VALUE;
        }
        return queued * nanosPerRead;
    }
}
