package io.twinlog.core.manager;

import io.twinlog.core.port.HeapGauge;
import java.time.Duration;

/**
 * The budgets of the transaction engine.
 *
 * @param tableBytes memory tables; past it, writes that grow are refused
 * @param cacheBytes disk rows kept in memory
 * @param historyBytes replaced rows, kept for watches that resume
 * @param recentBytes published disk writes kept in memory until the table store has them
 * @param pendingBytes each of: entries not yet committed in either log, requests that wait, results not yet confirmed
 * @param batchBytes an entry of the memory log is sent at once when it is this large
 * @param copyPartBytes rows in one part of a streamed copy
 * @param sessionTimeout how long a silent client's outcomes are kept
 * @param heap refuses work when all of these together, and the rest of the node, fill the heap
 */
public record EngineSettings(
        long tableBytes,
        long cacheBytes,
        long historyBytes,
        long recentBytes,
        long pendingBytes,
        int batchBytes,
        int copyPartBytes,
        Duration sessionTimeout,
        HeapGauge heap) {

    public static final EngineSettings DEFAULT = withBudgets(900L << 20, 96L << 20, 32L << 20);

    public static EngineSettings withBudgets(long tableBytes, long cacheBytes, long historyBytes) {
        return new EngineSettings(
                tableBytes,
                cacheBytes,
                historyBytes,
                96L << 20,
                32L << 20,
                128 << 10,
                256 << 10,
                Duration.ofMinutes(2),
                HeapGauge.NEVER_FULL);
    }

    public EngineSettings with(HeapGauge gauge) {
        return new EngineSettings(
                tableBytes,
                cacheBytes,
                historyBytes,
                recentBytes,
                pendingBytes,
                batchBytes,
                copyPartBytes,
                sessionTimeout,
                gauge);
    }
}
