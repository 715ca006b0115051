package io.twinlog.transactions.admission;

import java.util.function.LongPredicate;

/**
 * Room for one thing whose size is known before it arrives: from a pool if it fits there, and otherwise in turn, under
 * a permit. What the permit lets in takes nothing from the pool, so it holds up no small caller. One thread uses it.
 */
public final class Allowance {
    /** Each holder leaves as much free as it holds, up to this. */
    private static final long MOST_LEFT_BYTES = 1 << 20;

    private final MemoryPool pool;
    private final MemoryPool.Account account;
    private final Permit.Place line;
    private final LongPredicate heapHasRoom;
    private boolean permitted;

    public Allowance(MemoryPool pool, Permit oversize, LongPredicate heapHasRoom) {
        this.heapHasRoom = heapHasRoom;
        this.pool = pool;
        this.account = pool.newAccount();
        this.line = oversize.newPlace();
    }

    /** Returns whether it now has this much room in all. If not, it keeps its place in line until it is released. */
    public boolean cover(long bytes) {
        long more = bytes - account.heldBytes();
        if (permitted || more <= 0) {
            return true;
        }
        if (bytes <= pool.grainBytes()
                || (more + Math.min(bytes, MOST_LEFT_BYTES) <= pool.freeBytes() && heapHasRoom.test(more))) {
            account.add(more);
            line.leave();
            return true;
        }
        permitted = line.ask() && heapHasRoom.test(more);
        return permitted;
    }

    /** Whether it holds more than every caller may. */
    public boolean isLarge() {
        return permitted || account.heldBytes() > pool.grainBytes();
    }

    public void release() {
        account.add(-account.heldBytes());
        permitted = false;
        line.leave();
    }
}
