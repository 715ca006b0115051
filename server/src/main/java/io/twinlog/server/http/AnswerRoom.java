package io.twinlog.server.http;

import io.twinlog.client.internal.ResultRoom;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.program.Program;
import io.twinlog.server.json.JsonTransactions;
import io.twinlog.transactions.admission.MemoryPool;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes the room for one write's answer before that write can commit. It begins with a little, and the write runs again if its
 * results turn out to need more. For the connection's thread only.
 */
final class AnswerRoom implements ResultRoom {
    private static final int LEAST_RESULT_BYTES = 1 << 10;

    /** What the writes of one node share. Safe on any thread. */
    static final class Shared {
        private final MemoryPool pool;
        private final MemoryPool.Account promised;

        /** What each write that has found no room wants, the oldest first. */
        private final SequencedMap<AnswerRoom, Long> waiting = new LinkedHashMap<>();

        Shared(MemoryPool pool) {
            this.pool = pool;
            this.promised = pool.newAccount();
        }

        /**
         * Writes that wait for a hung disk leave half of the pool to reads and watches, and small answers keep half of the overdraft.
         * Each write leaves room for the one that has waited longest, or smaller ones would keep that out.
         */
        private synchronized boolean take(AnswerRoom room, long more) {
            waiting.put(room, more);
            Map.Entry<AnswerRoom, Long> oldest = waiting.firstEntry();
            boolean isOldest = oldest.getKey().equals(room);
            long wanted = more + (isOldest ? 0 : oldest.getValue());
            long capacity = pool.capacityBytes();
            long overdraft = (more <= capacity / 64 ? more : wanted) - pool.freeBytes();
            boolean fits = (promised.heldBytes() + wanted <= capacity / 2
                            || promised.heldBytes() + (isOldest ? -room.heldBytes : more) <= capacity / 8)
                    && (!pool.isShort() || overdraft < capacity / 4);
            if (fits) {
                waiting.remove(room);
                room.hold(room.heldBytes + more);
            }
            return pool.noteOutcome(fits);
        }

        private synchronized void forget(AnswerRoom room) {
            waiting.remove(room);
        }
    }

    private final Shared shared;
    private final @Nullable Program program;
    private long heldBytes;
    private int resultBytes;
    private boolean widened;
    private boolean released;

    AnswerRoom(Shared shared, @Nullable Program program) {
        this.shared = shared;
        this.program = program;
    }

    @Override
    public int bytes() {
        if (resultBytes == 0) {
            MemoryPool pool = shared.pool;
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
            if (shared.take(this, bytes - heldBytes)) {
                resultBytes = granted;
                widened = true;
            }
        }
        return needed <= resultBytes;
    }

    private void hold(long bytes) {
        shared.promised.add(bytes - heldBytes);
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
        shared.forget(this);
    }
}
