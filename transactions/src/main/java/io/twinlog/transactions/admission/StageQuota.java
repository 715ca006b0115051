package io.twinlog.transactions.admission;

import java.util.concurrent.TimeUnit;

/**
 * How much one credential may have inside a {@link AdmissionQueue}'s stage. Nothing overtakes there, so while others use the stage too, that
 * is only as much as passes without a queue. See journal/fair-shares.md.
 */
final class StageQuota {
    private static final int LEAST_PART = 64;
    private static final long TOLERABLE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final long SHARED_FOR_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final long capacity;
    private final long least;
    private long weight;
    private long quickestNanos = Long.MAX_VALUE;
    private String lastCredential = "";
    private long sharedUntilNanos = Long.MIN_VALUE;
    private boolean shared;

    StageQuota(long capacity) {
        this.capacity = capacity;
        this.least = capacity / LEAST_PART;
        this.weight = least;
    }

    long weight() {
        return shared ? weight : capacity;
    }

    void onAsked(String credential, long nowNanos) {
        if (!credential.equals(lastCredential)) {
            lastCredential = credential;
            sharedUntilNanos = nowNanos + SHARED_FOR_NANOS;
        }
        shared = nowNanos < sharedUntilNanos;
    }

    void onPassed(long passed, long nanos) {
        // What is slow under the least quota is slow for another reason than a queue.
        boolean unavoidable = shared && weight == least && nanos > quickestNanos;
        quickestNanos = unavoidable ? quickestNanos + (nanos - quickestNanos) / 16 : Math.min(quickestNanos, nanos);
        boolean queued = nanos > 2 * quickestNanos + TOLERABLE_NANOS;
        weight = Math.clamp(weight + (queued ? -passed / 2 : passed / 4), least, capacity);
    }
}
