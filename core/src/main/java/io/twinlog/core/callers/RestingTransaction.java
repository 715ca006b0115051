package io.twinlog.core.callers;

import io.twinlog.core.locks.LockOwner;

/**
 * An interactive transaction that has only read so far, and waits for its client. While it holds its locks, all that it
 * read is still true, so a worker can run its last part as it would a one-shot transaction.
 */
public final class RestingTransaction {
    private final LockOwner locks;
    private final Runnable end;
    private volatile boolean resting = true;

    public RestingTransaction(LockOwner locks, Runnable end) {
        this.locks = locks;
        this.end = end;
    }

    public LockOwner locks() {
        return locks;
    }

    /** If this is true inside the gate, the locks stay until the worker has left. */
    public boolean isResting() {
        return resting;
    }

    /** On the loop, when the transaction ends or goes on there. */
    public void stopResting() {
        resting = false;
    }

    /** On the loop, once a worker has committed or refused the last part. It lets the locks go. */
    public void end() {
        end.run();
    }
}
