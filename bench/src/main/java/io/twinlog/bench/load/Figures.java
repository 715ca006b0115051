package io.twinlog.bench.load;

import org.HdrHistogram.Histogram;

/**
 * What was measured over some time. Latency runs from the scheduled time to the final answer; a call that never got one
 * counts as failed, and as having taken the whole deadline.
 *
 * @param rate what was offered each second, or infinity for flat out
 * @param committed calls of the main stream that were answered
 * @param refusals attempts that failed, whether or not a later one succeeded
 * @param maxGapMs the longest time in which the main stream got no answer
 * @param besidePerSecond the rate of the disk and mixed transactions beside the main stream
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
        double besidePerSecond,
        double besideP99Ms,
        double besideMaxGapMs) {

    public static final Figures NONE = of(0, new RunCounts(), new RunCounts());

    static Figures of(double rate, RunCounts main, RunCounts beside) {
        return new Figures(
                rate,
                main.seconds(),
                main.committed,
                main.failed + beside.failed,
                main.refusals + beside.refusals,
                percentileMs(main.micros, 50),
                percentileMs(main.micros, 99),
                percentileMs(main.micros, 99.9),
                percentileMs(main.micros, 100),
                Math.floorDiv(main.maxGapNanos, 1000) / 1e3,
                beside.committed / beside.seconds(),
                percentileMs(beside.micros, 99),
                Math.floorDiv(beside.maxGapNanos, 1000) / 1e3);
    }

    private static double percentileMs(Histogram micros, double percentile) {
        return micros.getValueAtPercentile(percentile) / 1e3;
    }

    public double committedPerSecond() {
        return committed / seconds;
    }

    public String summary() {
        if (committed == 0 && failed == 0) {
            return "%9d tx/s   no commit for %.0f ms   refused %,d".formatted(0, maxGapMs, refusals);
        }
        return "%,9.0f tx/s   p50 %.2f  p99 %.2f  p99.9 %.2f ms   gap %.0f ms   refused %,d   failed %,d"
                .formatted(committedPerSecond(), p50Ms, p99Ms, p999Ms, maxGapMs, refusals, failed);
    }
}
