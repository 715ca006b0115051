package io.twinlog.bench.load;

import org.HdrHistogram.Histogram;

/** The counts behind {@link Figures}. */
final class RunCounts {
    final Histogram micros = new Histogram(3);
    long nanos;
    long committed;
    long failed;
    long refusals;
    long maxGapNanos;

    void add(RunCounts other) {
        micros.add(other.micros);
        nanos += other.nanos;
        committed += other.committed;
        failed += other.failed;
        refusals += other.refusals;
        maxGapNanos = Math.max(maxGapNanos, other.maxGapNanos);
    }

    /** Never zero. */
    double seconds() {
        return Math.max(1, nanos) / 1e9;
    }

    void clear() {
        micros.reset();
        committed = 0;
        failed = 0;
        refusals = 0;
        maxGapNanos = 0;
    }
}
