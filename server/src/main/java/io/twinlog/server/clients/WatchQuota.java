package io.twinlog.server.clients;

import io.twinlog.client.internal.ChangeQuota;
import io.twinlog.transactions.admission.MemoryPool;
import java.util.concurrent.TimeUnit;

/** Counts the changes that watchers have yet to read in a pool of the node's budget. The rest stay in the log. */
public final class WatchQuota implements ChangeQuota {
    /** Fetching a batch costs the node's loop about a millisecond for each mebibyte, whether or not it then fits. */
    private static final long REST_NANOS_PER_KIB = TimeUnit.MICROSECONDS.toNanos(5);

    private final MemoryPool pool;
    private final MemoryPool.Account account;
    private long restUntilNanos = System.nanoTime();

    public WatchQuota(MemoryPool pool) {
        this.pool = pool;
        this.account = pool.newAccount();
    }

    /** Batches queue behind a busy watcher only while there is plenty of room. */
    @Override
    public boolean hasRoom(long held, long bytes) {
        long capacity = pool.capacityBytes();
        return held == 0
                ? pool.noteOutcome(MemoryPool.admits(0, bytes, pool.usedBytes(), capacity))
                : held + bytes <= capacity / 8 && pool.usedBytes() + bytes <= capacity / 4;
    }

    /** Watchers that wait for the same room take turns, or most would be sent their batch only to decline it again. */
    @Override
    public synchronized boolean mayResume(long declinedBytes, long promisedToOthers) {
        long now = System.nanoTime();
        if (pool.freeBytes() / 2 > promisedToOthers + declinedBytes && declinedBytes < pool.capacityBytes() / 32) {
            return true;
        }
        if (now - restUntilNanos < 0 || !hasRoom(0, declinedBytes)) {
            return false;
        }
        restUntilNanos = now + (declinedBytes >> 10) * REST_NANOS_PER_KIB;
        return true;
    }

    @Override
    public void add(long bytes) {
        account.add(bytes);
    }
}
