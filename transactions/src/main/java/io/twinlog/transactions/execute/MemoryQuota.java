package io.twinlog.transactions.execute;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.storage.memory.SharedStore;
import io.twinlog.transactions.admission.MemoryPool;
import io.twinlog.transactions.state.ClientRecord;
import io.twinlog.transactions.state.MemoryState;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Says whether the state that every node keeps has room for one more commit. Workers ask during a batch. */
public final class MemoryQuota {
    /** What a client's record keeps for an outcome beside its result. */
    private static final int OUTCOME_BYTES = 20;

    private static final int SPARE_OUTCOME_PARTS = 32;

    // Rows may pass their limit by a little, since a refused transaction can leave a part of an index split.
    private static final int OVERSHOOT_DIVISOR = 128;
    private static final long LEAST_OVERSHOOT_BYTES = 32 << 10;
    // What the store may reserve beyond the limit, for the holes between rows.
    private static final int HOLES_DIVISOR = 24;
    private static final long LEAST_HOLES_BYTES = 16 << 20;

    private static final int SMALL_RECORD_BYTES = 4 << 10;

    private static final Failure TOO_MANY_RECORDS = ErrorCode.MEMORY_FULL.failure(
            "the records of keyed requests fill their share of the memory tables until older ones expire; quiet steps make them smaller");
    private static final Failure TOO_MANY_OUTCOMES =
            ErrorCode.OVERLOADED.failure("too many results wait for their clients to confirm them");

    private final MemoryState memory;
    private volatile long tableBytes;
    private final long outcomeBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    private final RecordReserve recordReserve = new RecordReserve();
    private final TableCaps caps;

    /** The room that is promised to a commit on its way through the disk log. */
    public record Reserved(long bytes, Map<Integer, Long> byTable) {}

    public MemoryQuota(MemoryState memory, long tableBytes, long outcomeBytes) {
        this.memory = memory;
        this.caps = new TableCaps(memory);
        this.tableBytes = tableBytes;
        this.outcomeBytes = outcomeBytes;
    }

    public RecordReserve recordReserve() {
        return recordReserve;
    }

    /** The field is written only if it changes, since workers read it for every commit. */
    public void limitTables(long bytes) {
        if (tableBytes != bytes) {
            tableBytes = bytes;
        }
    }

    /** Throws a {@link Failure} if the run would pass its credential's cap. */
    public Reserved reserve(LockingWorkspace run) {
        Reserved reserved = new Reserved(Math.max(0, run.growthBytes()), caps.reserve(run));
        reservedBytes.addAndGet(reserved.bytes);
        return reserved;
    }

    public void release(Reserved reserved) {
        reservedBytes.addAndGet(-reserved.bytes);
        caps.release(reserved.byTable);
    }

    /** Throws a {@link Failure} if the run, whose writes are now in the tables, has passed its credential's cap. */
    public void checkCap(WritingWorkspace run) {
        if (run.tableCapBytes > 0) {
            caps.check(run, true);
        }
    }

    /** Whether unconfirmed results take over half of their room. */
    public boolean isShortOfOutcomes() {
        return memory.outcomes().unconfirmedBytes() > outcomeBytes / 2;
    }

    /**
     * Throws a {@link Failure} if there is no room.
     *
     * @param client null for the store's own work
     */
    public void checkCommit(WritingWorkspace workspace, @Nullable ClientRecord client, int resultBytes) {
        if (!workspace.keepsWritesPrivate()) {
            checkCap(workspace);
        }
        if (lacksRoomInTables(workspace)) {
            throw ErrorCode.MEMORY_FULL.failure(
                    "the memory tables are at their limit of " + tableBytes + " bytes; deletes still work");
        }
        if (workspace.keyRecords.claimedBytes() > 0
                && lacksRoomForRecord(workspace, client == null ? "" : client.principal())) {
            throw TOO_MANY_RECORDS;
        }
        if (client != null && workspace.hasWritten() && !hasRoomForOutcome(client, resultBytes)) {
            throw TOO_MANY_OUTCOMES;
        }
    }

    /**
     * The estimate stops growth at the limit, and lets rows be replaced there. It can be wrong in every transaction, so
     * whatever it says, no row is put once the store has really used or reserved more than it may.
     */
    private boolean lacksRoomInTables(WritingWorkspace workspace) {
        SharedStore store = memory.tables().store();
        long limit = tableBytes;
        long growth = workspace.growthBytes() - workspace.keyRecords.growthBytes();
        // The store counts a worker's rows only when its batch ends.
        long used = store.usedBytes();
        return (growth > 0 && used + reservedBytes.get() + growth > limit)
                || (workspace.putsUsersRows() && isOvershot(store, limit, 1));
    }

    private static boolean isOvershot(SharedStore store, long limit, int overshoots) {
        return store.usedBytes() > limit + overshoots * (limit / OVERSHOOT_DIVISOR + LEAST_OVERSHOOT_BYTES)
                || store.reservedBytes() > limit + limit / HOLES_DIVISOR + LEAST_HOLES_BYTES;
    }

    /**
     * Records take at most half of the room that other rows leave, and large ones a third, so that neither shuts the rest out. They may
     * pass the limit by a little, so a keyed delete works when the tables are full.
     */
    private boolean lacksRoomForRecord(WritingWorkspace workspace, String caller) {
        SharedStore store = memory.tables().store();
        KeyRecords records = workspace.keyRecords;
        long growth = workspace.growthBytes();
        long beyond = tableBytes / OVERSHOOT_DIVISOR;
        long free = tableBytes - store.usedBytes() - reservedBytes.get() - growth;
        // Otherwise a queue whose jobs are taken by keyed deletes would turn all the room into records.
        boolean makesRoom = free < beyond && growth < records.growthBytes() && growth <= SMALL_RECORD_BYTES;
        long share = Math.max(beyond, free) / (records.growthBytes() <= SMALL_RECORD_BYTES ? 1 : 2);
        // The note of a version may go as far again, or the last records to fit would never get theirs.
        // That is more than all workers can have written and not yet counted.
        boolean isNote = records.isNote();
        if (growth > 0 && ((!isNote && free < -beyond) || isOvershot(store, tableBytes, isNote ? 2 : 1))) {
            return true;
        }
        long left = share - records.usedBytes() - records.growthBytes();
        return !isNote
                && !makesRoom
                && !recordReserve.take(
                        caller,
                        records.claimedBytes(),
                        left,
                        share,
                        memory.expiryClock().nowMillis());
    }

    /** The client's own figure is read only when it can matter, since the loop keeps changing it. */
    private boolean hasRoomForOutcome(ClientRecord client, int resultBytes) {
        long total = memory.outcomes().unconfirmedBytes();
        long bytes = (long) OUTCOME_BYTES + resultBytes;
        return total + bytes <= outcomeBytes / 2
                || isWithinShare(client.unconfirmedBytes(), bytes, total, outcomeBytes)
                || isWithinReserve(client.bytesOfCredential(), bytes, total, outcomeBytes);
    }

    /** One credential can take every share, with many clients. So half as much again is kept for those that hold little. */
    public static boolean isWithinReserve(long heldByCredential, long bytes, long total, long capacity) {
        return heldByCredential + bytes <= Math.min(capacity / 2, capacity * 5 / 2 - total) / 4;
    }

    /** A dead client's results stay for minutes, so there is as much room again, which is handed out in small parts. */
    public static boolean isWithinShare(long held, long bytes, long total, long capacity) {
        return held + bytes <= (2 * capacity - total) / SPARE_OUTCOME_PARTS
                || (total <= 2 * capacity && MemoryPool.admits(held, bytes, total, capacity));
    }
}
