package io.twinlog.node.sessions;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.execute.ChainView;
import io.twinlog.transactions.execute.DirectWorkspace;
import io.twinlog.transactions.execute.LockingWorkspace;
import io.twinlog.transactions.execute.MemoryQuota;
import io.twinlog.transactions.execute.Workspace;
import io.twinlog.transactions.locks.Chain;
import io.twinlog.transactions.locks.LockOwner;
import io.twinlog.transactions.state.Author;
import io.twinlog.transactions.state.CallId;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a run that kept its writes private from its last step to its commit point: it takes the locks, and commits in
 * memory or sends the transaction to the disk log. All of it happens while the run's latches are still held.
 */
final class LockingRuns {
    /** The disk log holds this many small commits. More would only wait where no deadline can drop them. */
    private static final int MOST_DISK_COMMITS = 8192;

    private final Worker worker;
    private final WorkerGroup place;
    private final ExecutionContext tools;
    final DirectWorkspace direct;
    final TableView.Leading manager;
    private final ByteSink noResult = new ByteSink(0);

    LockingRuns(Worker worker, ExecutionContext tools, DirectWorkspace direct, TableView.Leading manager) {
        this.worker = worker;
        this.place = worker.place;
        this.tools = tools;
        this.direct = direct;
        this.manager = manager;
    }

    /** Throws a {@link Failure} for a part whose transaction is gone. */
    LockingWorkspace workspaceFor(Call call, long nowNanos) {
        if (!call.isPart()) {
            if (call.chain != null
                    && call.chain.hasEnded()
                    && call.transaction != null
                    && call.transaction.owner.isChained()) {
                call.dropOneShotLocks();
            }
            LockingWorkspace workspace = tools.newLockingWorkspace();
            workspace.lookThrough(call.chain);
            return workspace;
        }
        LockingTransaction transaction = worker.transactions.of(call, manager.locks(), tools, nowNanos);
        transaction.checkAlive();
        LockingWorkspace workspace = Objects.requireNonNull(transaction.workspace);
        boolean readsHotRow = call.encoded.ending() == Command.Ending.CONTINUE_WITH_ONE_STEP_LOCKED;
        workspace.setLocksOneStep(readsHotRow);
        transaction.hasHotRow |= readsHotRow;
        if (readsHotRow) {
            call.session.diskBacklog.onAwaitedPart(nowNanos);
        }
        return workspace;
    }

    /**
     * Answers the call, sends it to the disk log or parks it, and returns true. Returns false, with the run undone, if it
     * met a latch or was wounded at the last moment. Throws a {@link Failure} to refuse it.
     */
    boolean finish(Call call, LockingWorkspace run, ByteSink result, Answers answers, long nowNanos) {
        boolean onDisk = call.commits() && run.commitsOnDisk();
        if (call.commits()) {
            manager.room().checkCommit(run, call.record(), result.size());
        }
        ChainView chain = call.chain != null && call.chain.sawACommit() ? call.chain : null;
        if (chain != null && !onDisk && run.hasWritten()) {
            // Its writes would go to the memory log at once, ahead of what it has read.
            chain.end();
            run.discard();
            return false;
        } else if (onDisk || chain != null) {
            return !hasRoomOnDisk(call, run, result.size()) || takeTurn(call, run, result, answers, nowNanos);
        } else if (!call.alwaysLocks()) {
            // An earlier run may have asked for locks, on the guess that it would write a disk table.
            call.dropOneShotLocks();
        } else if (!hasLocks(call, run, nowNanos)) {
            return true;
        }
        Command.Ending ending = call.encoded.ending();
        if (ending != null && ending.continues()) {
            LockingTransaction transaction = Objects.requireNonNull(call.transaction);
            // Its locks stay until its client has had the answer and come back. One beat is harmless if nobody wants
            // them.
            if (call.encoded.isLaterPart() || transaction.owner.isInAQueue()) {
                answers.batch.markUrgent();
            }
            transaction.awaitNextPart(nowNanos);
            answers.addDone(call, false, result);
            return true;
        }
        return commitInMemory(call, run, result, answers);
    }

    private static long clientIdOf(Call call) {
        return Objects.requireNonNull(call.binding).clientId();
    }

    private boolean hasRoomOnDisk(Call call, LockingWorkspace run, int resultBytes) {
        DiskCommitQueue log = manager.diskLog();
        long clientId = clientIdOf(call);
        String credential = call.session.link().principal();
        log.checkDisks();
        if (!log.checkRoom(clientId, credential, resultBytes)) {
            run.discard();
            worker.parked.awaitRoomForResult(call, resultBytes, () -> log.checkRoom(clientId, credential, resultBytes));
            return false;
        }
        long weight = place.budget.diskLog().capacity() / MOST_DISK_COMMITS + run.commitBytes() + resultBytes;
        boolean room = worker.parked.mayCommitOnDisk(call, weight);
        if (!room) {
            run.discard();
        }
        return room;
    }

    /** A one-shot transaction takes its place before it waits for disk rows, or its client's next write would overtake it. */
    void beforeFetch(Call call, LockingWorkspace run, long nowNanos) {
        if (!call.isPart()) {
            var _ = takeLocks(call, run, nowNanos);
        }
    }

    private boolean hasLocks(Call call, LockingWorkspace run, long nowNanos) {
        LockOwner blocker = takeLocks(call, run, nowNanos);
        if (blocker != null) {
            run.discard();

            worker.parked.awaitRelease(call, blocker);
        }
        return blocker == null;
    }

    private @Nullable LockOwner takeLocks(Call call, LockingWorkspace run, long nowNanos) {
        return run.takeLocks(manager.locks(), transactionOf(call, nowNanos).owner, nowNanos, call.deadlineNanos);
    }

    private LockingTransaction transactionOf(Call call, long nowNanos) {
        LockingTransaction transaction = call.transaction;
        if (transaction == null || (!call.isPart() && transaction.owner.isReleased())) {
            call.age = call.age != 0 ? call.age : TimeUnit.NANOSECONDS.toMicros(nowNanos);
            transaction = new LockingTransaction(call, manager.locks(), call.age, null, null);
            call.transaction = transaction;
        }
        return transaction;
    }

    /** Sends the run to the disk log, or parks its call. Returns false if it must run again, to see its predecessors' writes. */
    private boolean takeTurn(Call call, LockingWorkspace run, ByteSink result, Answers answers, long nowNanos) {
        place.checkRoomForCopies(call, run, result.size());
        LockOwner owner = transactionOf(call, nowNanos).owner;
        // The store's own operations write rows that they have not locked, or the schema.
        boolean chains = call.operation == null && tools.memory.hasReached(FeatureLevel.RELEASE_0_8);
        long seenThrough = !chains || call.isPart() ? Chain.WAITS : call.chain == null ? 0 : call.chain.seenThrough();
        MemoryQuota.Reserved reserved = manager.room().reserve(run);
        LockOwner blocker;
        try {
            blocker = run.takeLocksForDisk(manager.locks(), owner, seenThrough, chains, nowNanos, call.deadlineNanos);
        } finally {
            if (owner.turn() == 0) {
                manager.room().release(reserved);
            }
        }
        if (owner.turn() != 0) {
            try {
                answers.addDiskCommit(manager.diskLog(), turnOf(call, run, result, reserved));
            } catch (Failure refusal) {
                // Every later turn would wait for this one, and may have read its writes.
                throw new IllegalStateException("a commit was refused after it had taken its turn on disk", refusal);
            }
            call.transaction = null;
            call.diskPass = null;
            worker.recycle(call);
            return true;
        }
        run.discard();
        if (owner.missedAWrite() && call.chain == null) {
            call.chain = new ChainView(manager.locks());
            call.takesLocks = true;
        }
        if (blocker != null) {
            worker.parked.awaitRelease(call, blocker);
            if (owner.missedItsBlockersTurn()) {
                worker.parked.wake(call);
            }
        }
        return blocker != null;
    }

    private DiskCommitQueue.Turn turnOf(
            Call call, LockingWorkspace run, ByteSink result, MemoryQuota.Reserved reserved) {
        CallId id = new CallId(clientIdOf(call), call.encoded.sequence());
        LockOwner locks = Objects.requireNonNull(call.transaction).handOver();
        AdmissionQueue.Pass pass = Objects.requireNonNull(call.diskPass);
        LoopLink caller = call.session.link();
        Consumer<Reply> answer = worker.tracer.followToDisk(call, caller::send);
        if (!run.commitsOnDisk()) {
            manager.room().release(reserved);
            Failure failure = Objects.requireNonNull(call.chain).verdict();
            return new DiskCommitQueue.Reading(id, result.toByteArray(), failure, locks, pass, answer);
        }
        manager.diskLog().takeRoom(id.clientId(), caller.principal(), result.size());
        byte[] writes = run.takeWrites();
        Author author = Authors.of(call, run, writes, tools.memory);
        boolean usesMemory = run.usesMemory() || call.operation != null;
        return new DiskCommitQueue.Commit(
                id,
                result.toByteArray(),
                run.schemaChange(),
                writes,
                author,
                usesMemory,
                locks,
                reserved,
                pass,
                answer);
    }

    /** A call that was expected to write a disk table and did not may hold no locks, so it may still meet one here. */
    private boolean commitInMemory(Call call, LockingWorkspace run, ByteSink result, Answers answers) {
        LockingTransaction transaction = call.transaction;
        LockOwner owner = transaction == null ? null : transaction.owner;
        Failure failure = direct.runAs(
                owner,
                (workspace, _) -> {
                    if (call.commits()) {
                        run.copyWritesTo(workspace);
                        manager.room().checkCap(run);
                    }
                },
                noResult);
        if (failure != null
                || !direct.isFinished()
                || (owner != null && !manager.locks().startCommitting(owner))) {
            direct.discard();
            run.discard();
            if (failure != null) {
                throw failure;
            } else if (direct.obstacle() != Workspace.Obstacle.LOCK) {
                return false;
            }
            worker.parked.awaitRelease(call, direct.blocker());
            return true;
        }
        if (transaction != null) {
            answers.releaseOncePlaced(manager.locks(), transaction.handOver());
            call.transaction = null;
        }
        answers.addCommit(call, direct, result, manager.tail());
        return true;
    }
}
