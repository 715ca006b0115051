package io.twinlog.core.manager;

import io.twinlog.protocol.ErrorCode;
import java.util.Map;
import java.util.TreeMap;

/** Totals since the process started, of what this node did as the lock manager or as the server of a read. */
public final class Counters {
    private final long[] failures = new long[ErrorCode.values().length];
    final Latencies memoryLatency = new Latencies();
    final Latencies diskLatency = new Latencies();
    long memoryCommits;
    long diskCommits;
    long reads;
    long wounds;

    /**
     * @param failures by {@link ErrorCode#label}
     * @param memoryLatency of the answers that wait only for the memory log: from the opening of their batch to its commit
     * @param diskLatency of disk and mixed commits: from the end of their last step to their answer
     */
    public record Totals(
            long memoryCommits,
            long diskCommits,
            long reads,
            long wounds,
            Map<String, Long> failures,
            Latencies.Totals memoryLatency,
            Latencies.Totals diskLatency) {}

    public void countRead() {
        reads++;
    }

    public void countFailure(ErrorCode code) {
        failures[code.ordinal()]++;
    }

    public Totals totals() {
        Map<String, Long> byCode = new TreeMap<>();
        for (ErrorCode code : ErrorCode.values()) {
            byCode.put(code.label(), failures[code.ordinal()]);
        }
        return new Totals(
                memoryCommits, diskCommits, reads, wounds, byCode, memoryLatency.totals(), diskLatency.totals());
    }
}
