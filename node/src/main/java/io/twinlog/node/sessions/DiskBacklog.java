package io.twinlog.node.sessions;

import io.twinlog.transactions.admission.MemoryPool;
import java.util.concurrent.TimeUnit;

/**
 * One session's calls that wait for the disk. While they are many, no more of its calls are taken, so its credit shrinks and none
 * has to be refused. If the disk has stopped altogether they are taken after all, since they may not need it.
 */
final class DiskBacklog {
    private static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A disk that is only slow may need several flushes before the next call has its turn. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    // The part of the room for waiting calls that counts as many, when waits are short and when they are long.
    private static final int PART_IF_QUICK = 4;
    private static final int PART_IF_SLOW = 32;

    private static final int FEW_CALLS = 8;

    private final MemoryPool.Account waiting;
    private final long roomBytes;
    private int calls;
    private long movedNanos;
    private long lastWaitNanos;
    private long partsAwaitedUntilNanos = Long.MIN_VALUE;

    DiskBacklog(MemoryPool.Account waiting, long roomBytes) {
        this.waiting = waiting;
        this.roomBytes = roomBytes;
    }

    void onWaitBegun(long nowNanos) {
        movedNanos = calls++ == 0 ? nowNanos : movedNanos;
    }

    /** @param served false if the call was refused */
    void onWaitEnded(boolean served, long beganNanos, long nowNanos) {
        calls--;
        if (served) {
            movedNanos = nowNanos;
            lastWaitNanos = nowNanos - beganNanos;
        }
    }

    /** Whether the session has no part in a long line of reads, and so is not refused for it. */
    boolean isSmall() {
        return calls < FEW_CALLS;
    }

    /** Each trip of a transaction that others queue behind would wait behind the calls that are not taken. So more are taken. */
    void onAwaitedPart(long nowNanos) {
        partsAwaitedUntilNanos = nowNanos + PATIENCE_NANOS;
    }

    boolean isFull(long nowNanos) {
        boolean keptShort = lastWaitNanos > LONG_WAIT_NANOS && nowNanos >= partsAwaitedUntilNanos;
        return calls > 0
                && waiting.heldBytes() > roomBytes / (keptShort ? PART_IF_SLOW : PART_IF_QUICK)
                && nowNanos - movedNanos < PATIENCE_NANOS;
    }
}
