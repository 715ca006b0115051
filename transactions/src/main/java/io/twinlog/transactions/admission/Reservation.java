package io.twinlog.transactions.admission;

import org.jspecify.annotations.Nullable;

/**
 * What one call or transaction holds of a pool while it waits. One that is too large for the pool is kept beside it, if no
 * other is, and so takes nothing from anybody else. One thread uses it.
 */
public final class Reservation {
    /** What is smaller than this part of the pool is never kept beside it. */
    private static final int LARGE_DIVISOR = 32;

    private final MemoryPool pool;
    private final Permit.Place beside;
    private MemoryPool.@Nullable Account charged;
    private long chargedBytes;

    public Reservation(MemoryPool pool) {
        this.pool = pool;
        this.beside = pool.beside().newPlace();
    }

    /** Returns false, and holds nothing, if there is no room for this much in all. */
    public boolean resize(MemoryPool.Account account, long bytes) {
        uncharge();
        if (account.takeShare(bytes)) {
            charged = account;
            chargedBytes = bytes;
        } else if (bytes > pool.capacityBytes() / LARGE_DIVISOR && beside.ask()) {
            return true;
        }
        beside.leave();
        return charged != null;
    }

    public void release() {
        uncharge();
        beside.leave();
    }

    private void uncharge() {
        if (charged != null) {
            charged.add(-chargedBytes);
            charged = null;
        }
    }
}
