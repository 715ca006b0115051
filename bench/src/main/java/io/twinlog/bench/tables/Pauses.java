package io.twinlog.bench.tables;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.HdrHistogram.Histogram;

/**
 * Times calls by the clock and by the thread's CPU time. The second includes page faults but not the
 * time that other programs took, so on a busy machine it tells the tables' pauses from the scheduler's.
 */
final class Pauses {
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Histogram wallNanos = new Histogram(60_000_000_000L, 2);
    private long worstCpuNanos;
    private long wallStart;
    private long cpuStart;

    void begin() {
        cpuStart = threads.getCurrentThreadCpuTime();
        wallStart = System.nanoTime();
    }

    void end() {
        wallNanos.recordValue(System.nanoTime() - wallStart);
        worstCpuNanos = Math.max(worstCpuNanos, threads.getCurrentThreadCpuTime() - cpuStart);
    }

    String summary() {
        return "%,d calls, us: p50 %.1f, p99 %.1f, p99.99 %.0f, worst %.0f, worst on CPU %.0f"
                .formatted(
                        wallNanos.getTotalCount(),
                        wallNanos.getValueAtPercentile(50) / 1e3,
                        wallNanos.getValueAtPercentile(99) / 1e3,
                        wallNanos.getValueAtPercentile(99.99) / 1e3,
                        wallNanos.getMaxValue() / 1e3,
                        worstCpuNanos / 1e3);
    }
}
