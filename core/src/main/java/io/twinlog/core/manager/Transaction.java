package io.twinlog.core.manager;

import io.twinlog.core.callers.Binding;
import io.twinlog.core.callers.Pool;
import io.twinlog.core.callers.RestingTransaction;
import io.twinlog.core.disk.Fetched;
import io.twinlog.core.transactions.LockingWorkspace;
import io.twinlog.protocol.Command;
import org.jspecify.annotations.Nullable;

/** A transaction that has not yet reached its commit point. Most begin and end within one step. */
final class Transaction {
    /** Zero for a one-shot transaction until it first takes locks. */
    long age;

    /** Null while an interactive transaction waits for its client. */
    @Nullable
    Call call;

    /** Null while it runs without locks. */
    @Nullable
    LockingWorkspace locking;

    @Nullable
    Fetched fetched;

    /** For an interactive transaction: whose it is, its id there, and when it loses its locks. */
    @Nullable
    Client owner;

    long id;
    long lifetimeEndNanos;
    long idleEndNanos;

    /** Whose it is, once it has waited; null for the store's own work. */
    @Nullable
    Client client;

    /** Takes its wake-up back from the holder of the lock that it last waited for. */
    @Nullable
    Runnable cancelWakeUp;

    /** Set while a worker may run its last part. */
    @Nullable
    RestingTransaction resting;

    /** Whether its last part has shown that it cannot run without further locks. */
    boolean lastPartNeedsLocks;

    int timesBlocked;
    /** Changes whenever it stops waiting, so that a late wake-up is known for what it is. */
    int waitNumber;

    /** Whom it is charged to while it waits; null for the store's own work. */
    Pool.@Nullable Account account;

    long chargedBytes;
    String waitingFor = "";

    /** No wake-up that was arranged until now has any effect. */
    void endWait() {
        waitNumber++;
        if (cancelWakeUp != null) {
            cancelWakeUp.run();
            cancelWakeUp = null;
        }
    }

    void stopResting() {
        if (resting != null) {
            resting.stopResting();
            resting = null;
            Binding binding = owner == null ? null : owner.binding;
            var _ = binding == null ? null : binding.take(id);
        }
    }

    /** Whether its next run keeps its writes private and takes locks. The last part of one that has only read need not. */
    boolean runsWithLocks(Call next) {
        return locking != null
                && (owner == null
                        || next.ending() != Command.Ending.COMMIT
                        || locking.hasWritten()
                        || lastPartNeedsLocks);
    }

    void dropFetched() {
        if (fetched != null) {
            fetched.abandon();
            fetched = null;
        }
    }

    long deadlineNanos() {
        long deadline = call == null ? idleEndNanos : call.deadlineNanos();
        return owner == null ? deadline : Math.min(deadline, lifetimeEndNanos);
    }

    long heapBytes() {
        return (call == null ? 0 : call.operation().heapBytes())
                + (locking == null
                        ? 0
                        : locking.writtenBytes() + locking.owner().heapBytes())
                + (fetched == null ? 0 : fetched.bytes());
    }
}
