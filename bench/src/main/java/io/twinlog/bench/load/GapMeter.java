package io.twinlog.bench.load;

import java.util.concurrent.atomic.AtomicLong;

/** Finds the longest time between answers, across threads. */
final class GapMeter {
    /** Shorter gaps are not written down, so that the threads seldom write to the same memory. */
    private static final long RESOLUTION_NANOS = 200_000;

    private final AtomicLong lastNanos = new AtomicLong();
    private final AtomicLong longestNanos = new AtomicLong();

    void start(long nanos) {
        lastNanos.set(nanos);
        longestNanos.set(0);
    }

    void answered(long nanos) {
        long last = lastNanos.get();
        if (nanos - last > RESOLUTION_NANOS && lastNanos.compareAndSet(last, nanos)) {
            longestNanos.accumulateAndGet(nanos - last, Math::max);
        }
    }

    long lastNanos() {
        return lastNanos.get();
    }

    /** The longest gap that ended since the last call, or the one that is still open. */
    long takeLongest(long nowNanos) {
        return Math.max(longestNanos.getAndSet(0), nowNanos - lastNanos.get());
    }
}
