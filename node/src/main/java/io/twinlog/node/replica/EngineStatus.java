package io.twinlog.node.replica;

import io.twinlog.protocol.Version;
import io.twinlog.transactions.admission.HeapBudget;
import io.twinlog.transactions.commit.Counters;
import java.util.Map;

/**
 * One node's engine at one moment.
 *
 * @param registration the latest that this node has applied; zero before the epoch's first
 * @param applied the last committed transaction here; its position also counts the epoch's writes so far
 * @param memoryRows by the name of each memory table
 * @param memoryBytes the same, with its indexes
 * @param waiting calls that wait for a lock, the disk, the lock manager's word or their client
 * @param callers what callers hold of each part of the node's {@link HeapBudget}
 */
public record EngineStatus(
        boolean isLockManager,
        long registration,
        String registeredNode,
        Version applied,
        long memoryUsedBytes,
        long memoryReservedBytes,
        long memoryLimitBytes,
        long cacheBytes,
        long cacheMisses,
        Map<String, Long> memoryRows,
        Map<String, Long> memoryBytes,
        int connections,
        int sessions,
        int locks,
        int waiting,
        long leases,
        int watches,
        long historyBytes,
        Map<String, HeapBudget.Use> callers,
        Counters.Totals totals) {

    public long callerBytes() {
        return callers.values().stream().mapToLong(HeapBudget.Use::usedBytes).sum();
    }

    /**
     * @param transaction the same for all locks of one transaction
     * @param key the leading key columns, or where a range starts; empty for a whole table
     * @param granted false if the transaction waits for it
     * @param waiters how many calls wait for this transaction to end, with the whole line behind them
     * @param client empty for the store's own work
     * @param ageMs since the transaction first asked for a lock
     */
    public record LockView(
            long transaction,
            String table,
            String key,
            boolean range,
            boolean exclusive,
            boolean granted,
            boolean committing,
            int waiters,
            String credential,
            String client,
            String address,
            long ageMs) {}

    /** @param remainingMs known only on the lock manager; elsewhere zero */
    public record LeaseView(String lease, int ttlMs, long remainingMs, boolean closed, String principal) {}
}
