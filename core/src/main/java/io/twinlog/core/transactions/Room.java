package io.twinlog.core.transactions;

import io.twinlog.core.callers.Pool;
import io.twinlog.core.state.ClientRecord;
import io.twinlog.core.state.MemoryState;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import org.jspecify.annotations.Nullable;

/** Says whether the state that every node keeps has room for one more commit. Workers ask from inside the gate. */
public final class Room {
    /** What a client's record keeps for an outcome beside its result. */
    private static final int OUTCOME_BYTES = 20;

    private static final Failure TOO_MANY_OUTCOMES =
            ErrorCode.OVERLOADED.failure("too many results wait for their clients to confirm them");

    private final MemoryState memory;
    private volatile long tableBytes;
    private final long outcomeBytes;
    private long reservedBytes;

    public Room(MemoryState memory, long tableBytes, long outcomeBytes) {
        this.memory = memory;
        this.tableBytes = tableBytes;
        this.outcomeBytes = outcomeBytes;
    }

    /** It writes only a change, since workers read this for every commit. */
    public void limitTables(long bytes) {
        if (tableBytes != bytes) {
            tableBytes = bytes;
        }
    }

    /** At the gate: promises room in the memory tables to a commit on its way, or with a negative number takes it back. */
    public void reserve(long bytes) {
        reservedBytes += bytes;
    }

    /** Whether the records of clients that are gone should be dropped before their time. */
    public boolean isShortOfOutcomes() {
        return memory.outcomes().unconfirmedBytes() > outcomeBytes / 2;
    }

    /** @param client null for the store's own work */
    public @Nullable Failure refusalToCommit(
            WritingWorkspace workspace, @Nullable ClientRecord client, int resultBytes) {
        long growth = workspace.growthBytes();
        // The store counts a worker's rows only when its batch ends.
        long toCome = reservedBytes + growth;
        if (growth > 0 && memory.tables().store().usedBytes() + toCome > tableBytes) {
            return ErrorCode.MEMORY_FULL.failure(
                    "the memory tables are at their limit of " + tableBytes + " bytes; deletes still work");
        }
        return client != null && workspace.hasWritten() && !hasRoomForOutcome(client, resultBytes)
                ? TOO_MANY_OUTCOMES
                : null;
    }

    /** The client's own figure is read only when it can matter, since the loop keeps changing it. */
    private boolean hasRoomForOutcome(ClientRecord client, int resultBytes) {
        long total = memory.outcomes().unconfirmedBytes();
        long bytes = (long) OUTCOME_BYTES + resultBytes;
        return total + bytes <= outcomeBytes / 2
                || (total <= 2 * outcomeBytes && Pool.admits(client.unconfirmedBytes(), bytes, total, outcomeBytes));
    }
}
