package io.twinlog.node.sessions;

import io.twinlog.transactions.admission.MemoryPool;
import java.util.concurrent.TimeUnit;

/**
 * One session's calls that wait for the disk. Its writes are held back in the client, by their {@link DiskCredit}. But no client knows
 * which calls will miss the cache, or how many locks they take. So while many wait all the same, its next writes are {@link HeldWrites held}, and none has to be
 * refused. While many reads wait, no more of its calls are taken at all, and its credit shrinks. If the disk has stopped altogether they are taken after all, since they may not need it.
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
    private int writes;
    private long readBytes;
    private long movedNanos;
    private long lastWaitNanos;
    private long partsAwaitedUntilNanos = Long.MIN_VALUE;

    DiskBacklog(MemoryPool.Account waiting, long roomBytes) {
        this.waiting = waiting;
        this.roomBytes = roomBytes;
    }

    void onWaitBegun(boolean isOfAWrite, long bytes, long nowNanos) {
        readBytes += isOfAWrite ? 0 : bytes;
        writes += isOfAWrite ? 1 : 0;
        movedNanos = calls++ == 0 ? nowNanos : movedNanos;
    }

    /** @param served false if the call was refused */
    void onWaitEnded(boolean isOfAWrite, long bytes, boolean served, long beganNanos, long nowNanos) {
        readBytes -= isOfAWrite ? 0 : bytes;
        writes -= isOfAWrite ? 1 : 0;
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

    /** Whether a call with this much time left would probably run out of it while it waits behind the others. */
    boolean wouldOutlast(long leftNanos) {
        return !isSmall() && leftNanos < lastWaitNanos;
    }

    /** Each trip of a transaction that others queue behind would wait behind the calls that are not taken. So more are taken. */
    void onAwaitedPart(long nowNanos) {
        partsAwaitedUntilNanos = nowNanos + PATIENCE_NANOS;
    }

    /** Whether it is enough to hold back writes. */
    boolean isMostlyWrites() {
        return writes > 0 && readBytes <= roomBytes / PART_IF_SLOW;
    }

    boolean isFull(long nowNanos) {
        boolean keptShort =
                calls - writes >= FEW_CALLS && lastWaitNanos > LONG_WAIT_NANOS && nowNanos >= partsAwaitedUntilNanos;
        return calls > 0
                && waiting.heldBytes() > roomBytes / (keptShort ? PART_IF_SLOW : PART_IF_QUICK)
                && nowNanos - movedNanos < PATIENCE_NANOS;
    }
}
