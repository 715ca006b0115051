package io.twinlog.core.manager;

import io.twinlog.core.callers.Binding;
import io.twinlog.core.locks.LockTable;
import io.twinlog.core.state.CallId;
import io.twinlog.core.state.MemoryEntry;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.transactions.Frame;
import io.twinlog.core.transactions.Lease;
import io.twinlog.core.transactions.LeaseOperations;
import io.twinlog.core.transactions.OpenLeases;
import io.twinlog.core.transactions.Operation;
import io.twinlog.core.transactions.Room;
import io.twinlog.core.transactions.SchemaChanges;
import io.twinlog.core.transactions.Workspace;
import io.twinlog.core.worker.HandedCall;
import io.twinlog.core.worker.View;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The lock manager, from the moment that both logs have committed its registration until it loses either. */
public final class LockManager {
    private static final long EXPIRY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Told of a committed entry before its answers go. */
    public interface CommitListener {
        void onCommitted(long index, byte[] entry, byte[] undo, int undoLength);
    }

    private final EngineContext context;
    private final long registration;
    private final LockTable locks = new LockTable();
    private final Frame frame = new Frame();
    private final Room room;
    private final Sequencer sequencer;
    private final DiskCommits diskCommits;
    private final Settler settler;
    private final Scheduler scheduler;
    private final SessionKeeper sessions;
    private final Resends resends;
    private final LeaseKeeper leases;
    private final OpenLeases openLeases;
    private final IndexBuilder indexes;
    private final Arrivals arrivals;
    private final List<Supplier<Runnable>> tailReaders = new ArrayList<>();
    private long nextExpiryNanos;

    /** Publishes what earlier registrations committed on disk and left unpublished, before it grants any lock. */
    public LockManager(EngineContext context, long registration) {
        this.context = context;
        this.registration = registration;
        context.gate().shut();
        room = new Room(
                context.memory(),
                context.settings().tableBytes(),
                context.settings().pendingBytes());
        sequencer = new Sequencer(context, registration, locks);
        diskCommits = new DiskCommits(context, registration, sequencer, locks, room);
        diskCommits.publish();
        settler = new Settler(context, registration);
        scheduler = new Scheduler(context, sequencer, locks, diskCommits, room);
        sessions = new SessionKeeper(context, registration, sequencer, scheduler, diskCommits, room);
        resends = new Resends(context, sequencer, diskCommits);
        leases = new LeaseKeeper(context, sequencer, scheduler);
        arrivals = new Arrivals(context);
        openLeases = new OpenLeases(context.memory());
        indexes = new IndexBuilder(context, sequencer, scheduler);
    }

    public long registration() {
        return registration;
    }

    public void limitTables(long bytes) {
        room.limitTables(bytes);
    }

    public void attach(Link link, Request.Attach attach) {
        sessions.attach(link, attach);
    }

    public void detach(Link link) {
        sessions.unbind(link);
    }

    public void confirm(Link link, Request.Confirm confirm) {
        Client client = link.client;
        if (client != null && client.binding != null) {
            sessions.confirm(client, confirm);
        }
    }

    public void goodbye(Link link) {
        Client client = link.client;
        if (client != null) {
            settler.onGoodbye(client.id);
            sessions.close(client);
        }
    }

    /** What the workers run calls against. */
    public View view() {
        return new View.Leading(context.memory(), sequencer.tail(), locks, room);
    }

    /** Keeps a call that a worker could not finish, until the next {@link #poll}. */
    public void call(Link link, HandedCall handed) {
        if (handed.request().command() instanceof Command.RenewLease) {
            // A backlog of other calls must not cost anybody a lease.
            take(link, handed);
            handed.onTaken().run();
        } else {
            arrivals.add(link, handed);
        }
    }

    /** A call from an earlier binding is dropped, since it will be sent again. */
    private void take(Link link, HandedCall handed) {
        Client client = link.client;
        Binding binding = handed.binding();
        Request.Call request = handed.request();
        long sequence = request.sequence();
        if (client == null
                || binding == null
                || !binding.isLive()
                || binding.record().isConfirmed(sequence)) {
            return;
        }
        try {
            Request.FirstSent firstSent = request.firstSent();
            if (firstSent == null
                    || !resends.answer(link, binding.record(), new CallId(client.id, sequence), firstSent, handed)) {
                Workspace.checkEpoch(request.epoch(), context.memory().epoch());
                if (!renewWithGateOpen(link, handed)) {
                    start(link, client, handed);
                }
            }
        } catch (Failure failure) {
            if (request.command() instanceof Command.Part part) {
                scheduler.abandon(client, part.transactionId());
            }
            scheduler.refuse(link, sequence, failure);
        }
    }

    /** Every client renews all the time, so the usual renewal must not stop the workers. Returns false for all else. */
    private boolean renewWithGateOpen(Link link, HandedCall handed) {
        Lease lease = handed.request().command() instanceof Command.RenewLease renew
                ? openLeases.find(renew.lease().granted())
                : null;
        if (lease == null
                || !lease.principal().equals(link.connection().principal())
                || context.clock().nowNanos() >= handed.deadlineNanos()) {
            return false;
        }
        leases.renewed(lease);
        context.counters().countReads(1);
        MemoryState memory = context.memory();
        byte[] result = new ByteSink().writeVarLong(lease.ttlMs()).toByteArray();
        sequencer.hold(link, new Reply.Done(handed.request().sequence(), memory.epoch(), memory.position(), result));
        return true;
    }

    private void start(Link link, Client client, HandedCall handed) {
        Request.Call request = handed.request();
        String principal = link.connection().principal();
        Consumer<Reply> caller = link;
        Operation operation = switch (request.command()) {
            case Command.Local _ -> throw new IllegalArgumentException("any node serves " + request.command());
            case Command.WithProgram _ ->
                Objects.requireNonNull(handed.invocation()).on(frame);
            case Command.CreateTable create -> SchemaChanges.createTable(create.definition());
            case Command.DropTable drop -> SchemaChanges.dropTable(drop.table());
            case Command.CreateIndex create -> SchemaChanges.createIndex(create.table(), create.definition());
            case Command.DropIndex drop -> SchemaChanges.dropIndex(drop.table(), drop.index());
            case Command.ReadSchema _ ->
                (workspace, result) -> workspace.schema().withoutRowData().write(result);
            case Command.GrantLease grant -> {
                caller = leases.onGrant(grant.ttlMs(), link);
                yield LeaseOperations.grant(grant.ttlMs(), principal);
            }
            case Command.RenewLease renew -> LeaseOperations.renew(renew.lease(), principal, leases::renewed);
            case Command.EndLease end -> {
                caller = leases.onClose(end.lease().granted().position(), link);
                yield LeaseOperations.close(end.lease(), link.connection().isAdmin() ? null : principal);
            }
        };
        long deadline = handed.deadlineNanos();
        if (request.command() instanceof Command.Part part) {
            scheduler.runPart(
                    client, part, new Call(caller, client, request.sequence(), deadline, operation, part.ending()));
        } else if (request.command() instanceof Command.RenewLease) {
            scheduler.runAtOnce(
                    new Call(caller, client, request.sequence(), deadline, operation, Command.Ending.COMMIT));
        } else {
            scheduler.runOneShot(
                    new Call(caller, client, request.sequence(), deadline, operation, Command.Ending.COMMIT),
                    handed.needsLocks(),
                    handed.fetched());
        }
    }

    /** Runs the action once all that is in the tables now is committed and this lock manager is confirmed, or never. */
    public void afterCommit(Runnable action) {
        sequencer.afterCommit(action);
    }

    /** In the next pass, runs the reader at the tail, and what it returns when exactly that tail is committed. */
    public void atTail(Supplier<Runnable> reader) {
        tailReaders.add(reader);
    }

    /** In the next pass, ends an entry with a mark that is made at the tail. */
    public void mark(Supplier<byte[]> mark, Runnable committed) {
        atTail(() -> {
            MemoryEntry.mark(sequencer.entry(), mark.get());
            return committed;
        });
    }

    public void onCommitted(long index, CommitListener listener) {
        sequencer.onCommitted(index, listener);
    }

    /** Does what has become possible. Returns the nanoseconds until a timer wants the next pass. */
    public long poll(long nowNanos) {
        diskCommits.publish();
        if (!arrivals.isEmpty()) {
            context.threads().gatheringWakeUps(() -> arrivals.takeSome(this::take));
        }
        if (scheduler.waiters().count() > 0 && nowNanos >= nextExpiryNanos) {
            nextExpiryNanos = nowNanos + EXPIRY_PERIOD_NANOS;
            scheduler.expire(nowNanos);
        }
        long wait = Math.min(sessions.poll(nowNanos), leases.poll(nowNanos));
        indexes.poll(nowNanos);
        scheduler.turns().runSome();
        diskCommits.propose(settler);
        wait = Math.min(wait, settler.poll(nowNanos));
        if (!tailReaders.isEmpty()) {
            context.gate().shut();
            tailReaders.forEach(reader -> sequencer.afterCommit(reader.get()));
            tailReaders.clear();
            sequencer.propose();
        }

        return Math.min(wait, scheduler.waiters().count() > 0 ? EXPIRY_PERIOD_NANOS : Long.MAX_VALUE);
    }

    /** Follows {@link #poll}, and does not need the gate. */
    public void propose(long nowNanos) {
        sequencer.poll(nowNanos);
    }

    /** The nanoseconds until work that commits have made possible since the last {@link #poll} can be done. */
    public long waitNanos(long nowNanos) {
        boolean now = !arrivals.isEmpty() || diskCommits.hasWork() || leases.hasWork() || !tailReaders.isEmpty();
        long queued = Math.min(scheduler.turns().waitNanos(), indexes.waitNanos(nowNanos));
        return now ? 0 : Math.min(queued, sequencer.waitNanos(nowNanos));
    }

    /** Undoes all that is not committed and answers nobody: clients ask the next lock manager. */
    public void stop() {
        sequencer.rollBack();
        arrivals.dropAll();
        sessions.dropAll();
        scheduler.waiters().removeAll();
    }

    /** Whether transactions that a lock or the disk has woken are still to run. */
    public boolean hasWoken() {
        return scheduler.turns().hasWoken();
    }

    public int waitingCount() {
        return scheduler.waiters().count();
    }

    public LockTable locks() {
        return locks;
    }

    public long remainingMs(Lease lease) {
        return leases.remainingMs(lease.number());
    }
}
