package io.twinlog.core.manager;

import java.time.Duration;

/**
 * The budgets of the transaction engine.
 *
 * @param tableBytes memory tables; past it, writes that grow are refused
 * @param cacheBytes disk rows kept in memory
 * @param historyBytes replaced rows, kept for watches that resume
 * @param recentBytes published disk writes kept in memory until the table store has them
 * @param pendingBytes each stage of the callers' {@link Budget}; also disk commits on their way, and results not yet confirmed
 * @param batchBytes an entry of the memory log is sent at once when it is this large
 * @param copyPartBytes rows in one part of a streamed copy
 * @param sessionTimeout how long a silent client's outcomes are kept
 *
 */
public record EngineSettings(
        long tableBytes,
        long cacheBytes,
        long historyBytes,
        long recentBytes,
        long pendingBytes,
        int batchBytes,
        int copyPartBytes,
        Duration sessionTimeout) {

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
                Duration.ofMinutes(2));
    }
}
