package io.twinlog.bench.load;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * What was measured over some time. Latency runs from the scheduled time to the final answer; a call that never got one
 * counts as failed, and as having taken the whole deadline.
 *
 * @param rate what was offered each second, or infinity for flat out
 * @param committed calls of the main stream that were answered
 * @param refusals attempts that failed, whether or not a later one succeeded
 * @param maxGapMs the longest time in which the main stream got no answer
 * @param disk the disk and mixed transactions beside the main stream
 * @param reads the current reads beside it
 * @param expiring the writes of rows that expire, beside it
 */
public record Figures(
        double rate,
        double seconds,
        long committed,
        long failed,
        long refusals,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double maxMs,
        double maxGapMs,
        Beside disk,
        Beside reads,
        Beside expiring,
        Strain strain) {

    public static final Figures NONE = of(0, _ -> new RunCounts(), Strain.NONE);

    public record Beside(double perSecond, double p50Ms, double p99Ms, double maxGapMs) {
        private static Beside of(RunCounts counts) {
            return new Beside(
                    counts.committed / counts.seconds(),
                    percentileMs(counts.micros, 50),
                    percentileMs(counts.micros, 99),
                    gapMs(counts));
        }

        public String summary() {
            return "%,.0f tx/s, p50 %.2f ms, p99 %.2f ms".formatted(perSecond, p50Ms, p99Ms);
        }
    }

    static Figures of(double rate, Function<Flow, RunCounts> counts, Strain strain) {
        RunCounts main = counts.apply(Flow.MAIN);
        List<RunCounts> all = Stream.of(Flow.values()).map(counts).toList();
        return new Figures(
                rate,
                main.seconds(),
                main.committed,
                all.stream().mapToLong(flow -> flow.failed).sum(),
                all.stream().mapToLong(flow -> flow.refusals).sum(),
                percentileMs(main.micros, 50),
                percentileMs(main.micros, 99),
                percentileMs(main.micros, 99.9),
                percentileMs(main.micros, 100),
                gapMs(main),
                Beside.of(counts.apply(Flow.DISK)),
                Beside.of(counts.apply(Flow.READS)),
                Beside.of(counts.apply(Flow.EXPIRING)),
                strain);
    }

    private static double gapMs(RunCounts counts) {
        return Math.floorDiv(counts.maxGapNanos, 1000) / 1e3;
    }

    private static double percentileMs(Histogram micros, double percentile) {
        return micros.getValueAtPercentile(percentile) / 1e3;
    }

    /** By the word that reports use, those that had any calls. */
    public Map<String, Beside> besides() {
        Map<String, Beside> named = new TreeMap<>(Map.of("disk", disk, "read", reads, "expiring", expiring));
        named.values().removeIf(flow -> flow.perSecond == 0);
        return named;
    }

    public double committedPerSecond() {
        return committed / seconds;
    }

    public String summary() {
        if (committed == 0 && failed == 0) {
            return "%9d tx/s   no commit for %.0f ms   refused %,d".formatted(0, maxGapMs, refusals);
        }
        return "%,9.0f tx/s   p50 %.2f  p99 %.2f  p99.9 %.2f ms   gap %.0f ms   refused %,d   failed %,d   %s"
                .formatted(committedPerSecond(), p50Ms, p99Ms, p999Ms, maxGapMs, refusals, failed, strain.summary());
    }
}
