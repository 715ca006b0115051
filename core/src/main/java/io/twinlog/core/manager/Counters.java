package io.twinlog.core.manager;

import io.twinlog.protocol.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Totals since the process started, of what this node did as the lock manager or as the server of a read. */
public final class Counters {
    /** Bucket i counts answers that took under 2^i microseconds. */
    public static final int LATENCY_BUCKETS = 28;

    private final long[] failures = new long[ErrorCode.values().length];
    private final long[] latencies = new long[LATENCY_BUCKETS];
    private long latencySumMicros;
    long memoryCommits;
    long diskCommits;
    long reads;
    long wounds;

    /**
     * @param failures by {@link ErrorCode#label}
     * @param latencyBuckets from the opening of an answer's batch to its commit; not cumulative
     */
    public record Totals(
            long memoryCommits,
            long diskCommits,
            long reads,
            long wounds,
            Map<String, Long> failures,
            List<Long> latencyBuckets,
            long latencySumMicros) {}

    public void countRead() {
        reads++;
    }

    public void countFailure(ErrorCode code) {
        failures[code.ordinal()]++;
    }

    void countLatency(long nanos, int answers) {
        long micros = nanos / 1_000;
        latencies[Math.min(LATENCY_BUCKETS - 1, Long.SIZE - Long.numberOfLeadingZeros(micros))] += answers;
        latencySumMicros += micros * answers;
    }

    public Totals totals() {
        Map<String, Long> byCode = new TreeMap<>();
        for (ErrorCode code : ErrorCode.values()) {
            byCode.put(code.label(), failures[code.ordinal()]);
        }
        List<Long> buckets = Arrays.stream(latencies).boxed().toList();
        return new Totals(memoryCommits, diskCommits, reads, wounds, byCode, buckets, latencySumMicros);
    }
}
