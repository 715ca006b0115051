package io.twinlog.transactions.commit;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A histogram of waits. Bucket i counts those under 2^i microseconds and not under the bound before. */
public final class LatencyHistogram {
    public static final int BUCKETS = 28;

    private final long[] counts = new long[BUCKETS];
    private long sumMicros;

    public record Totals(List<Long> counts, long sumMicros) {
        public Totals plus(Totals other) {
            return new Totals(
                    IntStream.range(0, BUCKETS)
                            .mapToObj(bucket -> counts.get(bucket) + other.counts.get(bucket))
                            .toList(),
                    sumMicros + other.sumMicros);
        }
    }

    public void count(long nanos, int answers) {
        long micros = nanos / 1_000;
        counts[Math.min(BUCKETS - 1, Long.SIZE - Long.numberOfLeadingZeros(micros))] += answers;
        sumMicros += micros * answers;
    }

    public Totals totals() {
        return new Totals(Arrays.stream(counts).boxed().toList(), sumMicros);
    }
}
