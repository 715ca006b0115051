package io.twinlog.core.manager;

import io.twinlog.core.callers.Binding;
import io.twinlog.core.callers.RestingTransaction;
import io.twinlog.core.commit.Gate;
import io.twinlog.core.disk.Fetched;
import io.twinlog.core.disk.Wanted;
import io.twinlog.core.locks.LockOwner;
import io.twinlog.core.locks.LockTable;
import io.twinlog.core.port.NodeLog;
import io.twinlog.core.transactions.DirectWorkspace;
import io.twinlog.core.transactions.LockingWorkspace;
import io.twinlog.core.transactions.Operation;
import io.twinlog.core.transactions.Room;
import io.twinlog.core.transactions.WritingWorkspace;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Runs transactions. A run goes from start to end without a break; one that meets a lock or misses a disk row is
 * discarded, waits on its own, and is run again from the start.
 */
final class Scheduler {
    private static final Logger LOG = NodeLog.of(Scheduler.class);
    private static final byte[] NO_RESULT = {};
    /** A transaction without locks that is passed over this often takes locks, and with them a place in line. */
    private static final int BLOCKS_BEFORE_LOCKING = 8;

    private static final long SHORTEST_PAUSE_NANOS = 200_000;
    private static final long PAUSE_PER_BYSTANDER_NANOS = 2_000;
    private static final long LONGEST_PAUSE_NANOS = 4_000_000;

    private static final long OWN_WORK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EngineContext context;
    private final Sequencer sequencer;
    private final LockTable locks;
    private final DiskCommits diskCommits;
    private final DirectWorkspace direct;
    private final ByteSink result = new ByteSink(1024);
    private final Waiters waiters = new Waiters();
    private final Room room;
    private final Turns turns;
    private long serial;

    Scheduler(EngineContext context, Sequencer sequencer, LockTable locks, DiskCommits diskCommits, Room room) {
        this.context = context;
        this.sequencer = sequencer;
        this.locks = locks;
        this.diskCommits = diskCommits;
        this.direct = sequencer.direct();
        this.room = room;
        this.turns = new Turns(context.clock(), () -> !sequencer.isFull());
    }

    Waiters waiters() {
        return waiters;
    }

    Turns turns() {
        return turns;
    }

    /** @param needsLocks whether it is known that it cannot run without */
    void runOneShot(Call call, boolean needsLocks, @Nullable Fetched fetched) {
        Transaction transaction = new Transaction();
        transaction.fetched = fetched;
        transaction.call = call;
        if (needsLocks) {
            takeLocks(transaction);
        }
        runInTurn(transaction, call);
    }

    /** For a call that is always short, and must not wait behind its client's others. */
    void runAtOnce(Call call) {
        Transaction transaction = new Transaction();
        transaction.call = call;
        run(transaction, call);
    }

    /** The store's own work. The callback gets the failure, or nothing, and must not run transactions itself. */
    void runOwn(Operation operation, Consumer<Optional<Reply.Failed>> done) {
        Consumer<Reply> caller =
                reply -> done.accept(reply instanceof Reply.Failed failed ? Optional.of(failed) : Optional.empty());
        long deadline = context.clock().nowNanos() + OWN_WORK_TIMEOUT_NANOS;
        runAtOnce(new Call(caller, null, 0, deadline, operation, Command.Ending.COMMIT));
    }

    void runPart(Client client, Command.Part part, Call call) {
        Transaction transaction = client.transactions.get(part.transactionId());
        if (transaction == null && part.first()) {
            transaction = new Transaction();
            transaction.owner = client;
            transaction.id = part.transactionId();
            transaction.age = client.ageHere(part.age(), nowMicros());
            transaction.lifetimeEndNanos = context.clock().nowNanos() + millis(Limits.TRANSACTION_LIFETIME_MS);
            client.transactions.put(transaction.id, transaction);
            takeLocks(transaction);
        } else if (transaction == null) {
            refuse(
                    call,
                    ErrorCode.CONFLICT.failure(
                            "the transaction lost its locks to an older one, a time limit or a failover"));
            return;
        } else if (transaction.call != null || part.first()) {
            Failure overlap = ErrorCode.BAD_REQUEST.failure("a transaction runs one part at a time, and begins once");
            fail(transaction, overlap);
            refuse(call, overlap);
            return;
        }
        transaction.stopResting();
        transaction.call = call;
        runInTurn(transaction, call);
    }

    private void runInTurn(Transaction transaction, Call call) {
        Turns.Line line = call.line();
        if (line == null || line.isClear()) {
            run(transaction, call);
        } else if (park(transaction, "its turn")) {
            line.add(ifStillWaiting(transaction, this::run));
        }
    }

    /** One that holds locks goes on whatever its client does, since others may wait for it. */
    private void resume(Transaction transaction, Call call) {
        Link link = call.client() == null ? null : call.client().link;
        if (transaction.locking == null && link != null && (link.connection().congested() || sequencer.isFull())) {
            runInTurn(transaction, call);
        } else {
            run(transaction, call);
        }
    }

    private void run(Transaction transaction, Call call) {
        if (context.clock().nowNanos() >= call.deadlineNanos()) {
            fail(transaction, ErrorCode.TIMED_OUT.failure("its time ran out before it could run"));
            return;
        }
        Gate.Shut shut = context.gate().shut();
        LockingWorkspace locking = transaction.locking;
        WritingWorkspace workspace = locking != null && transaction.runsWithLocks(call) ? locking : direct;
        direct.setOwnLocks(locking == null ? null : locking.owner());
        Failure failure;
        try {
            failure = workspace.run(call.operation(), 0, transaction.fetched, result);
        } catch (RuntimeException bug) {
            LOG.error("A transaction failed unexpectedly", bug);
            failure = ErrorCode.INTERNAL.failure("the request failed unexpectedly and was undone: " + bug);
        }
        turns.charge(call.line(), workspace);
        LockOwner blocker = workspace.blocker();
        if (!workspace.missed().isEmpty()) {
            workspace.discard();
            waitForDisk(transaction, workspace.missed());
        } else if (!workspace.isFinished()) {
            workspace.discard();
            if (locking != null && !(workspace instanceof LockingWorkspace)) {
                transaction.lastPartNeedsLocks = true;
                run(transaction, call);
            } else if (blocker == null
                    || (transaction.locking == null && ++transaction.timesBlocked > BLOCKS_BEFORE_LOCKING)) {
                takeLocks(transaction);
                run(transaction, call);
            } else if (park(transaction, "a lock")) {
                awaitRelease(transaction, blocker);
            }
        } else {
            transaction.dropFetched();
            failure = failure != null ? failure : refusalToCommit(call, workspace);
            if (failure != null) {
                workspace.discard();
                fail(transaction, failure);
            } else {
                finish(shut, transaction, call, workspace);
            }
        }
    }

    private void awaitRelease(Transaction transaction, LockOwner blocker) {
        boolean takesLocks = transaction.locking != null;
        Runnable resume = ifStillWaiting(transaction, this::resume);
        transaction.cancelWakeUp = blocker.whenReleased(
                () -> turns.wakeAfter(takesLocks ? pauseFor(blocker.bystanderCount()) : 0, resume), takesLocks);
    }

    /** How long a row stays free for the calls that waited on the workers, before the next in line locks it again. */
    private static long pauseFor(int bystanders) {
        return bystanders == 0
                ? 0
                : Math.min(LONGEST_PAUSE_NANOS, SHORTEST_PAUSE_NANOS + bystanders * PAUSE_PER_BYSTANDER_NANOS);
    }

    private @Nullable Failure refusalToCommit(Call call, WritingWorkspace workspace) {
        if (call.ending() != Command.Ending.COMMIT) {
            return null;
        }
        if (workspace instanceof LockingWorkspace locking
                && locking.commitsOnDisk()
                && !diskCommits.hasRoomFor(workspace.writtenBytes(), result.size())) {
            return ErrorCode.OVERLOADED.failure("too many disk commits are waiting for the disks");
        }
        Binding binding = call.client() == null ? null : call.client().binding;
        return room.refusalToCommit(workspace, binding == null ? null : binding.record(), result.size());
    }

    private void finish(Gate.Shut shut, Transaction transaction, Call call, WritingWorkspace workspace) {
        byte[] results = result.size() == 0 ? NO_RESULT : result.toByteArray();
        long before = context.memory().position();
        long position = before;
        if (!(workspace instanceof LockingWorkspace locking)) {
            position = direct.commit(call.clientId(), call.sequence(), result) ? sequencer.takePosition(shut) : before;
            end(transaction);
        } else if (call.ending() == Command.Ending.CONTINUE) {
            if (!park(transaction, "its client")) {
                return;
            }
            transaction.call = null;
            transaction.idleEndNanos = context.clock().nowNanos() + millis(Limits.TRANSACTION_IDLE_MS);
            waiters.noteDeadline(transaction);
            offerToWorker(transaction, locking);
        } else if (call.ending() == Command.Ending.COMMIT && locking.commitsOnDisk()) {
            forget(transaction);
            diskCommits.submit(call, locking, results);
            return;
        } else {
            if (call.ending() == Command.Ending.COMMIT && locking.hasWritten()) {
                position = sequencer.commit(locking.takeWrites(), call.clientId(), call.sequence(), result);
            }
            end(transaction);
        }
        if (position == before) {
            context.counters().countReads(1);
        } else {
            context.counters().countMemoryCommits(1);
        }
        sequencer.hold(
                call.caller(), new Reply.Done(call.sequence(), context.memory().epoch(), position, results));
        sequencer.proposeIfLarge();
    }

    private void offerToWorker(Transaction transaction, LockingWorkspace locking) {
        Binding binding = transaction.owner == null ? null : transaction.owner.binding;
        if (binding != null && !locking.hasWritten()) {
            Runnable end = () -> {
                if (transaction.resting != null) {
                    end(transaction);
                }
            };
            transaction.resting = new RestingTransaction(locking.owner(), () -> turns.wake(end));
            binding.offer(transaction.id, transaction.resting);
        }
    }

    private void takeLocks(Transaction transaction) {
        if (transaction.age == 0) {
            transaction.age = nowMicros();
        }
        LockOwner owner = new LockOwner(transaction.age, ++serial, () -> wounded(transaction));
        transaction.locking =
                new LockingWorkspace(context.gate().shut(), context.memory(), context.diskReader(), locks, owner);
    }

    /** An interactive transaction is run again by its client, which has seen its reads; a one-shot one, here. */
    private void wounded(Transaction transaction) {
        context.counters().countWound();
        if (transaction.owner != null) {
            fail(
                    transaction,
                    ErrorCode.CONFLICT.failure("an older transaction needed one of this transaction's locks"));
        } else {
            transaction.endWait();
            wakeUp(transaction).run();
        }
    }

    private void waitForDisk(Transaction transaction, List<Wanted> missed) {
        Fetched fetched = transaction.fetched != null ? transaction.fetched : new Fetched();
        transaction.fetched = fetched;
        if (park(transaction, "a disk read")) {
            Runnable wakeUp = wakeUp(transaction);
            context.fetcher().fetch(List.copyOf(missed), fetched, found -> {
                fetched.addAll(found);
                wakeUp.run();
            });
        }
    }

    /** Returns false, having failed the transaction, if there is no room for another that waits. */
    private boolean park(Transaction transaction, String waitingFor) {
        if (!waiters.add(transaction, waitingFor)) {
            fail(transaction, ErrorCode.OVERLOADED.failure("too many transactions are waiting, or holding locks"));
            return false;
        }

        return true;
    }

    private Runnable wakeUp(Transaction transaction) {
        Runnable resume = ifStillWaiting(transaction, this::resume);
        return () -> turns.wake(resume);
    }

    private static Runnable ifStillWaiting(Transaction transaction, BiConsumer<Transaction, Call> action) {
        int waitNumber = transaction.waitNumber;
        return () -> {
            if (transaction.waitNumber == waitNumber && transaction.call != null) {
                action.accept(transaction, transaction.call);
            }
        };
    }

    void expire(long nowNanos) {
        for (Transaction transaction : waiters.overdue(nowNanos)) {
            Call call = transaction.call;
            fail(
                    transaction,
                    call != null && nowNanos >= call.deadlineNanos()
                            ? ErrorCode.TIMED_OUT.failure(
                                    "the request's time ran out while it waited for " + transaction.waitingFor)
                            : ErrorCode.CONFLICT.failure("the transaction held its locks past its time limit"));
        }
    }

    /** Ends, unanswered, all of a client's transactions that could still be refused. It will send them again. */
    void abandon(Client client) {
        List.copyOf(client.waiting).forEach(this::end);
        client.line.clear();
    }

    /** Ends an interactive transaction, if it is still open, whose next part was refused. */
    void abandon(Client client, long transactionId) {
        Transaction transaction = client.transactions.get(transactionId);
        if (transaction != null) {
            fail(transaction, ErrorCode.CONFLICT.failure("another part of the transaction was refused"));
        }
    }

    private void fail(Transaction transaction, Failure failure) {
        Call call = transaction.call;
        end(transaction);
        if (call != null) {
            refuse(call, failure);
        }
    }

    void refuse(Call call, Failure failure) {
        refuse(call.caller(), call.sequence(), failure);
    }

    /** A failure that says something about the data is a read, and is held like one. Others go at once. */
    void refuse(Consumer<Reply> caller, long sequence, Failure failure) {

        Reply reply = new Reply.Failed(sequence, context.memory().epoch(), failure.code(), failure.getMessage());
        switch (failure.code()) {
            case OVERLOADED, TIMED_OUT, CONFLICT -> caller.accept(reply);
            default -> sequencer.hold(caller, reply);
        }
    }

    private void end(Transaction transaction) {
        forget(transaction);
        if (transaction.locking != null) {
            context.gate().shut();
            locks.release(transaction.locking.owner());
        }
    }

    private void forget(Transaction transaction) {
        transaction.stopResting();
        waiters.remove(transaction);
        transaction.call = null;
        if (transaction.owner != null) {
            transaction.owner.transactions.remove(transaction.id);
        }
    }

    private long nowMicros() {
        return TimeUnit.NANOSECONDS.toMicros(context.clock().nowNanos());
    }

    private static long millis(int millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
