package io.twinlog.server.http;

import io.twinlog.client.internal.ResultRoom;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.program.Program;
import io.twinlog.server.json.JsonTransactions;
import io.twinlog.transactions.admission.HeapBudget;
import io.twinlog.transactions.admission.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * Takes the room for one write's answer before that write can commit. It begins with a little, and the write runs again if its
 * results turn out to need more. For the connection's thread only.
 */
final class AnswerRoom implements ResultRoom {
    private static final int LEAST_RESULT_BYTES = 1 << 10;

    private final MemoryPool pool;
    private final MemoryPool.Account promised;
    private final @Nullable Program program;
    private long heldBytes;
    private int resultBytes;
    private boolean widened;
    private boolean released;

    AnswerRoom(HeapBudget.Http budget, @Nullable Program program) {
        this.pool = budget.results();
        this.promised = budget.promised();
        this.program = program;
    }

    @Override
    public int bytes() {
        if (resultBytes == 0) {
            resultBytes = (int) Math.max(LEAST_RESULT_BYTES, (pool.capacityBytes() / 8 - pool.usedBytes()) / 128);
            hold(released ? 0 : 2L * resultBytes);
        }
        return resultBytes;
    }

    @Override
    public boolean widenTo(int needed) {
        if (needed > resultBytes && !released) {
            // The rows may grow before the next run.
            int granted = Math.max(needed, Math.min(needed + needed / 16, Limits.RESULT_BYTES));
            long bytes = AnswerWriter.bytesOfLong(JsonTransactions.mostHeldBytes(granted, program));
            synchronized (pool) {
                if (hasRoomFor(bytes - heldBytes)) {
                    hold(bytes);
                    resultBytes = granted;
                    widened = true;
                }
            }
        }
        return needed <= resultBytes;
    }

    /** Writes that wait for a hung disk leave half of the pool to reads and watches. Small answers keep half of the overdraft. */
    private boolean hasRoomFor(long more) {
        long capacity = pool.capacityBytes();
        return (promised.heldBytes() + more <= capacity / 2 || promised.heldBytes() - heldBytes <= capacity / 8)
                && (!pool.isShort() || pool.freeBytes() - more > -capacity / 4);
    }

    private void hold(long bytes) {
        promised.add(bytes - heldBytes);
        heldBytes = bytes;
    }

    boolean isTaken() {
        return resultBytes > 0;
    }

    /** Otherwise it covers only the results themselves, whose JSON can be far longer. */
    boolean coversWriting() {
        return widened;
    }

    void release() {
        released = true;
        hold(0);
    }
}
