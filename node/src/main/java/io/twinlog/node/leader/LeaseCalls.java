package io.twinlog.node.leader;

import io.twinlog.node.activity.AuditQueue;
import io.twinlog.node.sessions.HandedCall;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Reply;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.admission.SessionBinding;
import io.twinlog.transactions.execute.LeaseOperations;
import io.twinlog.transactions.execute.LeaseRow;
import io.twinlog.transactions.execute.OpenLeases;
import io.twinlog.transactions.execute.Operation;
import io.twinlog.transactions.execute.Workspace;
import io.twinlog.transactions.locks.LockOwner;
import io.twinlog.transactions.locks.LockTable;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Grants, renews and closes leases. Only the loop writes their rows, at a safepoint, so workers can rely on what they have seen of them. */
public final class LeaseCalls {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A close that waits in line for the transactions which write under the lease. */
    private record Closing(
            long number,
            Operation close,
            LockOwner owner,
            long sinceNanos,
            @Nullable HandedCall call,
            Consumer<Reply> caller) {}

    private final EngineContext context;
    private final Sequencer sequencer;
    private final LockTable locks;
    private final OpenLeases openLeases;
    private final LeaseKeeper keeper;
    private final LeasePlaces places;
    private final Deque<Closing> closing = new ArrayDeque<>();
    private final ByteSink result = new ByteSink(16);
    private long nextRetryNanos;

    LeaseCalls(EngineContext context, Sequencer sequencer, LockTable locks, LeaseKeeper keeper) {
        this.context = context;
        this.sequencer = sequencer;
        this.locks = locks;
        this.openLeases = new OpenLeases(context.memory());
        this.keeper = keeper;
        this.places = new LeasePlaces(context);
    }

    public void take(ClientLink link, HandedCall call) {
        String principal = link.connection().principal();
        switch (call.request().command()) {
            case Command.GrantLease grant ->
                run(
                        call,
                        keeper.onGrant(grant.ttlMs(), link),
                        LeaseOperations.grant(grant.ttlMs(), principal, places::take));
            case Command.RenewLease renew -> renew(link, call, renew.lease(), principal);
            case Command.EndLease end -> {
                long number = end.lease().granted().position();
                Operation close =
                        LeaseOperations.close(end.lease(), link.connection().isAdmin() ? null : principal);
                close(number, close, call, noting(end, link, keeper.onClose(number, link)));
            }
            default ->
                throw new IllegalArgumentException(
                        "a worker runs " + call.request().command());
        }
    }

    /** The end of another credential's lease goes into the audit trail, and so does its refusal. */
    private Consumer<Reply> noting(Command.EndLease end, ClientLink link, Consumer<Reply> caller) {
        ClientConnection asker = link.connection();
        LeaseRow lease = openLeases.find(end.lease().granted());
        if (lease == null || lease.principal().equals(asker.principal())) {
            return caller;
        }
        AuditQueue audit = context.workers().getFirst().place().activity.audit;
        AuditWords words = new AuditWords("end lease", end.lease() + " of " + lease.principal());
        return reply -> {
            if (reply instanceof Reply.Failed failed) {
                asker.holdRefusal(
                        failed.sequence(),
                        audit.addRefusal(asker.principal(), asker.origin().address(), words, failed.message()));
            } else {
                audit.addAction(asker.principal(), asker.origin().address(), words, "");
            }
            caller.accept(reply);
        };
    }

    /** Every client renews all the time, so the usual renewal needs no safepoint. */
    private void renew(ClientLink link, HandedCall call, LeaseId id, String principal) {
        LeaseRow lease = openLeases.find(id.granted());
        long epoch = context.memory().epoch();
        if (lease == null
                || context.memory().tables().quarantine().withholds(TableRef.LEASES)
                || !Objects.requireNonNull(call.binding()).isLive()
                || !lease.principal().equals(principal)
                || (call.request().epoch() != 0 && call.request().epoch() != epoch)
                || context.clock().nowNanos() >= call.deadlineNanos()) {
            run(call, link, LeaseOperations.renew(id, principal, keeper::renewed));
            return;
        }
        keeper.renewed(lease);
        context.counters().countReads(1);
        byte[] ttl = new ByteSink().writeVarLong(lease.ttlMs()).toByteArray();
        long sequence = call.request().sequence();
        sequencer.hold(link, new Reply.Done(sequence, epoch, context.memory().position(), ttl));
        call.onTaken().run();
    }

    /** For an operation that need not wait. A grant can meet the lock of a caller who has guessed its number, and takes another next time. */
    private void run(HandedCall call, Consumer<Reply> caller, Operation operation) {
        if (!attempt(call, caller, null, operation)) {
            sequencer.refuse(
                    caller,
                    call.request().sequence(),
                    ErrorCode.OVERLOADED.failure("the new lease's number is locked"));
        }
        end(call);
    }

    private static void end(@Nullable HandedCall call) {
        if (call != null) {
            call.onTaken().run();
        }
    }

    private void close(long number, Operation close, @Nullable HandedCall call, Consumer<Reply> caller) {
        long now = context.clock().nowNanos();
        tryToClose(new Closing(number, close, newOwner(now), now, call, caller));
    }

    private LockOwner newOwner(long sinceNanos) {
        return locks.newOwner(TimeUnit.NANOSECONDS.toMicros(sinceNanos), () -> {});
    }

    /** It asks for the lock only once the operation has shown that the caller may close the lease. */
    private void tryToClose(Closing it) {
        LockOwner owner = it.owner.isReleased() ? newOwner(it.sinceNanos) : it.owner;
        boolean over = attempt(it.call, it.caller, owner, it.close)
                || (hasLock(owner, it.number) && attempt(it.call, it.caller, owner, it.close));
        if (over) {
            locks.release(owner);
            end(it.call);
        } else {
            closing.add(new Closing(it.number, it.close, owner, it.sinceNanos, it.call, it.caller));
        }
    }

    private boolean hasLock(LockOwner owner, long number) {
        try {
            return locks.acquire(owner, List.of(LeaseOperations.lockToClose(number)), 0, Long.MAX_VALUE) == null;
        } catch (Failure lineIsFull) {
            return false;
        }
    }

    /** Returns false if it has met a lock. Otherwise the caller gets its answer, unless it has moved on and will ask again. */
    private boolean attempt(
            @Nullable HandedCall call, Consumer<Reply> caller, @Nullable LockOwner owner, Operation operation) {
        SessionBinding binding = call == null ? null : call.binding();
        long sequence = call == null ? 0 : call.request().sequence();
        MemoryState memory = context.memory();
        if (binding != null && !binding.isLive()) {
            return true;
        }
        try {
            if (call != null) {
                Workspace.checkEpoch(call.request().epoch(), memory.epoch());
                if (context.clock().nowNanos() >= call.deadlineNanos()) {
                    throw ErrorCode.TIMED_OUT.failure(
                            "its time ran out before it could run, or while it waited for a lock");
                }
            }
            if (sequencer.runAtSafepoint(operation, owner, binding, sequence, result) != null) {
                return false;
            }
            sequencer.hold(caller, new Reply.Done(sequence, memory.epoch(), memory.position(), result.toByteArray()));
            sequencer.proposeIfLarge();
        } catch (Failure failure) {
            sequencer.refuse(caller, sequence, failure);
        }
        return true;
    }

    /** Closes the leases that have expired, and those that had to wait. Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        for (Long due = keeper.nextToClose(); due != null; due = keeper.nextToClose()) {
            close(due, keeper.closeUnlessRenewed(due), null, keeper.onExpiry(due));
        }
        if (nowNanos >= nextRetryNanos) {
            nextRetryNanos = nowNanos + RETRY_NANOS;
            for (int left = closing.size(); left > 0; left--) {
                tryToClose(closing.removeFirst());
            }
        }
        return closing.isEmpty() ? Long.MAX_VALUE : nextRetryNanos - nowNanos;
    }

    /** Runs at the end of the registration. */
    void stop() {
        closing.forEach(it -> end(it.call));
    }
}
