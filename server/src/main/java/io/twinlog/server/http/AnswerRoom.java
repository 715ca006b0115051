package io.twinlog.server.http;

import io.twinlog.client.internal.ResultRoom;
import io.twinlog.protocol.Limits;
import io.twinlog.server.json.JsonTransactions;
import io.twinlog.transactions.admission.MemoryPool;

/**
 * Takes the room for one write's answer before that write can commit. It begins with a little, and the write runs again if its
 * results turn out to need more. For the connection's thread only.
 */
final class AnswerRoom implements ResultRoom {
    private static final int LEAST_RESULT_BYTES = 1 << 10;

    private final MemoryPool pool;
    private final MemoryPool.Account account;
    private int resultBytes;
    private boolean widened;
    private boolean released;

    AnswerRoom(MemoryPool pool) {
        this.pool = pool;
        this.account = pool.newAccount();
    }

    @Override
    public int bytes() {
        if (resultBytes == 0) {
            resultBytes = (int) Math.max(LEAST_RESULT_BYTES, (pool.capacityBytes() / 8 - pool.usedBytes()) / 128);
            account.add(released ? 0 : 2L * resultBytes);
        }
        return resultBytes;
    }

    /** It leaves half of the overdraft to the small answers. */
    @Override
    public boolean widenTo(int needed) {
        if (needed > resultBytes && !released) {
            // The rows may grow before the next run.
            int granted = Math.max(needed, Math.min(needed + needed / 4, Limits.RESULT_BYTES));
            long more = AnswerWriter.bytesOfLong(JsonTransactions.mostHeldBytes(granted)) - account.heldBytes();
            synchronized (pool) {
                if (!pool.isShort() || pool.freeBytes() - more > -pool.capacityBytes() / 4) {
                    account.add(more);
                    resultBytes = granted;
                    widened = true;
                }
            }
        }
        return needed <= resultBytes;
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
        account.add(-account.heldBytes());
    }
}
