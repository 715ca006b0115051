package io.twinlog.transactions.commit;

import io.twinlog.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Totals since the process started, of what this node did as the lock manager or as the server of a read. */
public final class Counters {
    private final List<LongAdder> failures =
            Stream.generate(LongAdder::new).limit(ErrorCode.values().length).toList();
    private final LongAdder reads = new LongAdder();
    private final LatencyHistogram memoryLatency = new LatencyHistogram();
    private final LatencyHistogram diskLatency = new LatencyHistogram();
    private long memoryCommits;
    private long diskCommits;
    private final LongAdder wounds = new LongAdder();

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
            LatencyHistogram.Totals memoryLatency,
            LatencyHistogram.Totals diskLatency) {}

    /** Any thread may call this. */
    public void countReads(int count) {
        reads.add(count);
    }

    public void countMemoryCommits(int count) {
        memoryCommits += count;
    }

    public void countAnswers(int count, long waitedNanos) {
        memoryLatency.count(waitedNanos, count);
    }

    public void countDiskCommit(long waitedNanos) {
        diskCommits++;
        diskLatency.count(waitedNanos, 1);
    }

    /** Any thread may call this. */
    public void countWound() {
        wounds.increment();
    }

    /** Any thread may call this. */
    public void countFailure(ErrorCode code) {
        failures.get(code.ordinal()).increment();
    }

    public Totals totals() {
        Map<String, Long> byCode = new TreeMap<>();
        for (ErrorCode code : ErrorCode.values()) {
            byCode.put(code.label(), failures.get(code.ordinal()).sum());
        }
        return new Totals(
                memoryCommits,
                diskCommits,
                reads.sum(),
                wounds.sum(),
                byCode,
                memoryLatency.totals(),
                diskLatency.totals());
    }
}
