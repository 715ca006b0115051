package io.twinlog.bench.load;

import org.HdrHistogram.Histogram;

/** The counts behind {@link Figures}. */
final class Tally {
    final Histogram micros = new Histogram(3);
    long committed;
    long failed;
    long refusals;
    long maxGapNanos;

    void add(Tally other) {
        micros.add(other.micros);
        committed += other.committed;
        failed += other.failed;
        refusals += other.refusals;
        maxGapNanos = Math.max(maxGapNanos, other.maxGapNanos);
    }

    void clear() {
        micros.reset();
        committed = 0;
        failed = 0;
        refusals = 0;
        maxGapNanos = 0;
    }
}
