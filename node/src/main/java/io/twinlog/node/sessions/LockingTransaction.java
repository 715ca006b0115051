package io.twinlog.node.sessions;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.transactions.admission.Reservation;
import io.twinlog.transactions.admission.SessionBinding;
import io.twinlog.transactions.execute.LockingWorkspace;
import io.twinlog.transactions.locks.LockOwner;
import io.twinlog.transactions.locks.LockTable;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A transaction that takes locks, until it commits or ends. It stays on its session's worker. */
final class LockingTransaction {
    private static final Failure WOUNDED =
            ErrorCode.CONFLICT.failure("an older transaction needed one of this transaction's locks");

    /** Its client's name for an interactive transaction. */
    record Id(Session session, SessionBinding binding, long number) {}

    final LockOwner owner;

    /** Null for a one-shot transaction, which runs again when it is wounded. So is the workspace. */
    final @Nullable Id id;

    final @Nullable LockingWorkspace workspace;

    /** Pays for an interactive transaction, and for its part while that waits. */
    final Reservation room;

    /** Whether it has been woken from a line for a lock before the one ahead of it had passed that on. */
    boolean wasWokenEarly;

    /** Null while an interactive transaction waits for its client. */
    @Nullable
    Call call;

    /** Whether its client has said that it queues transactions for one of its rows. */
    boolean hasHotRow;

    private final Session session;
    private final LockTable locks;

    private final long lifetimeEndNanos;
    private long idleEndNanos;
    private Failure whyLost = WOUNDED;

    LockingTransaction(Call first, LockTable locks, long age, @Nullable Id id, @Nullable LockingWorkspace workspace) {
        WorkerGroup place = first.session.worker.place;
        this.session = first.session;
        this.locks = locks;
        this.id = id;
        this.workspace = workspace;
        this.room = new Reservation(place.budget.waiting());
        long now = place.clock.nowNanos();
        this.lifetimeEndNanos = now + TimeUnit.MILLISECONDS.toNanos(Limits.TRANSACTION_LIFETIME_MS);
        this.owner = locks.newOwner(age, session.traffic.origin, now, () -> {
            place.counters.countWound();
            session.worker.execute(() -> abort(WOUNDED));
        });
    }

    /** Throws if it is interactive and has lost its locks, since its client has seen what it read. */
    void checkAlive() {
        if (id != null && owner.isReleased()) {
            throw whyLost;
        }
    }

    /** What its locks and its private rows take. */
    long heapBytes() {
        return Call.WAITING_BYTES + owner.heapBytes() + (workspace == null ? 0 : workspace.heapBytes());
    }

    void awaitNextPart(long nowNanos) {
        if (session.isOutOfHeap() || !room.resize(session.waiting, heapBytes())) {
            throw ErrorCode.OVERLOADED.failure("too many transactions are waiting, or holding locks");
        }
        Objects.requireNonNull(workspace).keepWrites();
        idleEndNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(Limits.TRANSACTION_IDLE_MS);
        session.worker.transactions.idle.add(this);
        if (call != null) {
            call.transaction = null;
            call = null;
        }
    }

    /** Whether an interactive transaction has run out of time. */
    boolean isOver(long nowNanos) {
        return nowNanos >= lifetimeEndNanos
                || (call == null && nowNanos >= idleEndNanos)
                || session.isClosed()
                || !Objects.requireNonNull(id).binding.isLive();
    }

    /** Takes its locks away. Its call, if it has one, finds that out when it next runs, which is soon. */
    void abort(Failure why) {
        Call waiting = call;
        whyLost = why;
        end();
        if (waiting != null && id != null) {
            session.worker.parked.wake(waiting);
        }
    }

    void end() {
        locks.release(handOver());
    }

    /** Ends it here. Whoever takes the locks must release them. */
    LockOwner handOver() {
        room.release();
        call = null;
        if (id != null) {
            session.worker.transactions.forget(this);
        }
        return owner;
    }
}
