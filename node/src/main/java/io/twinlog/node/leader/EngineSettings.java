package io.twinlog.node.leader;

import io.twinlog.transactions.admission.HeapBudget;
import java.time.Duration;

/**
 * The budgets of the transaction engine.
 *
 * @param sharedBytes for memory tables; the row cache, the log's window and the watches' history share what they leave
 * @param tableBytes memory tables; past it, writes that grow are refused
 * @param cacheBytes the most for disk rows kept in memory
 * @param historyBytes the most for replaced rows, kept for watches that resume
 * @param recentBytes the most for published disk writes kept in memory until the table store has them
 * @param pendingBytes each stage of the callers' {@link HeapBudget}; also disk commits on their way, and results not yet confirmed
 * @param batchBytes an entry of the memory log is sent at once when it is this large
 * @param copyPartBytes rows in one part of a streamed copy
 * @param sessionTimeout how long a silent client's outcomes are kept
 * @param unlentBytes so much of the shared memory is for the tables alone, and stays free unless they need it
 * @param growthBytes the tables grow only this far, unless another seat allows more. They may be as large as {@code tableBytes} all the same
 */
public record EngineSettings(
        long sharedBytes,
        long tableBytes,
        long cacheBytes,
        long historyBytes,
        long recentBytes,
        long pendingBytes,
        int batchBytes,
        int copyPartBytes,
        Duration sessionTimeout,
        long unlentBytes,
        long growthBytes,
        ChangeRetention changeRetention) {

    public static final EngineSettings DEFAULT = withBudgets(900L << 20, 96L << 20, 32L << 20);

    public EngineSettings(
            long sharedBytes,
            long tableBytes,
            long cacheBytes,
            long historyBytes,
            long recentBytes,
            long pendingBytes,
            int batchBytes,
            int copyPartBytes,
            Duration sessionTimeout,
            long unlentBytes) {
        this(
                sharedBytes,
                tableBytes,
                cacheBytes,
                historyBytes,
                recentBytes,
                pendingBytes,
                batchBytes,
                copyPartBytes,
                sessionTimeout,
                unlentBytes,
                tableBytes,
                ChangeRetention.DEFAULT);
    }

    public EngineSettings with(ChangeRetention retention) {
        return with(growthBytes, retention);
    }

    public EngineSettings growingTo(long bytes) {
        return with(bytes, changeRetention);
    }

    private EngineSettings with(long growth, ChangeRetention retention) {
        return new EngineSettings(
                sharedBytes,
                tableBytes,
                cacheBytes,
                historyBytes,
                recentBytes,
                pendingBytes,
                batchBytes,
                copyPartBytes,
                sessionTimeout,
                unlentBytes,
                growth,
                retention);
    }

    /** Each part has its own room, whatever the tables use. */
    public static EngineSettings withBudgets(long tableBytes, long cacheBytes, long historyBytes) {
        return of(1L << 40, tableBytes, cacheBytes, historyBytes, 0);
    }

    /** The other parts have whatever the tables do not use, less what is unlent. */
    public static EngineSettings sharing(long sharedBytes, long tableBytes, long unlentBytes) {
        return of(sharedBytes, tableBytes, sharedBytes, sharedBytes, unlentBytes);
    }

    private static EngineSettings of(
            long sharedBytes, long tableBytes, long cacheBytes, long historyBytes, long unlentBytes) {
        return new EngineSettings(
                sharedBytes,
                tableBytes,
                cacheBytes,
                historyBytes,
                96L << 20,
                16L << 20,
                128 << 10,
                256 << 10,
                Duration.ofMinutes(2),
                unlentBytes);
    }
}
