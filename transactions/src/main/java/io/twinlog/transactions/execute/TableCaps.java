package io.twinlog.transactions.execute;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.state.MemoryState;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses a commit that would take a memory table past its credential's cap. Commits that are on their way through the disk log count
 * as made. Workers check under one lock, so of two that write at once, the second sees the first.
 */
final class TableCaps {
    private final MemoryState memory;
    private final Map<Integer, Long> reservedByTable = new HashMap<>();

    TableCaps(MemoryState memory) {
        this.memory = memory;
    }

    /** @param applied whether the run's writes are in the tables already */
    synchronized void check(WritingWorkspace run, boolean applied) {
        run.growthByTable.forEach((id, growth) -> {
            Table table = growth > 0 && run.tableCapBytes > 0 ? memory.schema().withId(id) : null;
            long coming = reservedByTable.getOrDefault(id, 0L) + (applied ? 0 : growth);
            if (table != null && memory.tables().table(id).usedBytes() + coming > run.tableCapBytes) {
                throw ErrorCode.MEMORY_FULL.failure("table " + table.name() + " is at this credential's cap of "
                        + run.tableCapBytes + " bytes; deletes still work");
            }
        });
    }

    /** Checks private writes, and counts them until what this returns is released. */
    synchronized Map<Integer, Long> reserve(LockingWorkspace run) {
        check(run, false);
        run.growthByTable.forEach((id, growth) -> add(id, Math.max(0, growth)));
        return Map.copyOf(run.growthByTable);
    }

    synchronized void release(Map<Integer, Long> reserved) {
        reserved.forEach((id, growth) -> add(id, -Math.max(0, growth)));
    }

    private void add(int tableId, long bytes) {
        if (reservedByTable.merge(tableId, bytes, Long::sum) == 0) {
            reservedByTable.remove(tableId);
        }
    }
}
