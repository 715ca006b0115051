package io.twinlog.node.sessions;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Failure;
import io.twinlog.transactions.execute.DirectWorkspace;
import io.twinlog.transactions.execute.LockingWorkspace;
import io.twinlog.transactions.execute.MemoryQuota;
import io.twinlog.transactions.execute.Workspace;
import io.twinlog.transactions.locks.LockOwner;
import io.twinlog.transactions.state.CallId;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes a run that kept its writes private from its last step to its commit point: it takes the locks, and commits in
 * memory or sends the transaction to the disk log. All of it happens while the run's latches are still held.
 */
final class LockingRuns {
    /** The disk log holds this many small commits. More would only wait where no deadline can drop them. */
    private static final int MOST_DISK_COMMITS = 1024;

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
            return tools.newLockingWorkspace();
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
        boolean locks = onDisk || call.alwaysLocks();
        if (!locks) {
            // An earlier run may have asked for locks, on the guess that it would write a disk table.
            call.dropOneShotLocks();
        }
        boolean goesOn =
                (!onDisk || hasRoomOnDisk(call, run, result.size())) && (!locks || hasLocks(call, run, nowNanos));
        if (!goesOn) {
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
        return onDisk ? commitOnDisk(call, run, result, answers) : commitInMemory(call, run, result, answers);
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
        LockingTransaction transaction = call.transaction;
        if (transaction == null || (!call.isPart() && transaction.owner.isReleased())) {
            call.age = call.age != 0 ? call.age : TimeUnit.NANOSECONDS.toMicros(nowNanos);
            transaction = new LockingTransaction(call, manager.locks(), call.age, null, null);
            call.transaction = transaction;
        }
        return run.takeLocks(manager.locks(), transaction.owner, nowNanos, call.deadlineNanos);
    }

    private boolean commitOnDisk(Call call, LockingWorkspace run, ByteSink result, Answers answers) {
        LockingTransaction transaction = Objects.requireNonNull(call.transaction);
        place.checkRoomForCopies(call, run, result.size());
        MemoryQuota.Reserved reserved = manager.room().reserve(run);
        if (!manager.locks().startCommitting(transaction.owner)) {
            manager.room().release(reserved);
            run.discard();
            return false;
        }
        transaction.owner.onDiskCommit();
        manager.diskLog().takeRoom(clientIdOf(call), call.session.link().principal(), result.size());
        answers.addDiskCommit(
                manager.diskLog(),
                new DiskCommitQueue.Commit(
                        new CallId(clientIdOf(call), call.encoded.sequence()),
                        result.toByteArray(),
                        run.schemaChange(),
                        run.takeWrites(),
                        transaction.handOver(),
                        reserved,
                        Objects.requireNonNull(call.diskPass),
                        call.session.link()::send));
        call.transaction = null;
        call.diskPass = null;
        worker.recycle(call);
        return true;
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
