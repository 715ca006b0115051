package io.twinlog.node.sessions;

import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.wire.EncodedCall;
import io.twinlog.transactions.admission.MemoryPool;
import io.twinlog.transactions.commit.ObjectPool;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.commit.Tail;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.execute.CallFrame;
import io.twinlog.transactions.execute.CallFrames;
import io.twinlog.transactions.execute.DirectWorkspace;
import io.twinlog.transactions.execute.LockingWorkspace;
import io.twinlog.transactions.execute.Workspace;
import io.twinlog.transactions.execute.WritingWorkspace;
import io.twinlog.transactions.state.MemoryState;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Runs a batch of calls between safepoints, a step at a time. It first loads all their rows into the processor's cache. On
 * the lock manager it then runs them in groups: a group latches what it touches, takes its place in the log, and only then
 * lets its latches go. A call that meets another worker's latch is undone, ends its group, and is tried again, so no
 * worker ever waits while it holds a latch.
 */
final class CallRunner {
    private static final Logger LOG = NodeLog.of(CallRunner.class);

    static final int CALLS = 64;

    /** No more calls are loaded once their plans take this much, since nothing else pays for a plan that is in use. */
    private static final long LOADED_PLAN_BYTES = 512 << 10;

    /** Fewer would make the workers contend for the tail, and more for each other's latches. */
    private static final int GROUP_CALLS = 8;

    // Work is counted in rows read, as Workspace.work does.
    private static final long WORK_PER_RUN = 20;
    private static final long GROUP_WORK = 600;
    private static final long BATCH_WORK = 16_000;

    private static final long BATCH_BYTES = 256 << 10;

    /** What a run may read, write or answer without waiting for its turn among the large ones. */
    private static final long SMALL_RUN_BYTES = 512 << 10;

    /** The same for a call that may have ended the last lock manager. Beyond it, that waits until a node is spare. */
    private static final long SUSPECT_RUN_BYTES = 4 << 20;

    private static final int MOST_HELD_BATCHES = 256;
    private static final int MOST_SPARE_BATCHES = 32;
    private static final int TRIES_BEFORE_PRECEDENCE = 8;

    /** Waking a thread takes about this long, so a shorter wait is better spent trying. */
    private static final long SPIN_NANOS = 60_000;

    /** Each spin in vain doubles the sleep that follows, up to this. The latch's holder may have lost its processor. */
    private static final long LONGEST_SLEEP_NANOS = 8 * SPIN_NANOS;

    private static final long NOT_BLOCKED = -1;
    private static final Failure NOT_CAUGHT_UP =
            ErrorCode.UNAVAILABLE.failure("this node is not caught up with a lock manager");

    private final Worker worker;
    private final WorkerGroup place;
    private final DiskRows.Reader diskRows;
    private final CallFrames frames = new CallFrames(CALLS);
    private final ArrayDeque<Call> loading = new ArrayDeque<>(CALLS);
    private final ByteSink result = new ByteSink(1024);
    private final ObjectPool<Answers> spareAnswers;

    /** The calls that are still to run. During a batch, the first has the frame {@link #nextFrame}. */
    private final ArrayDeque<Call> calls = new ArrayDeque<>(CALLS);

    /** The tools of the last stay. */
    private @Nullable ExecutionContext execution;

    /** Null unless it is in a batch on the lock manager. */
    private @Nullable Answers answers;

    private Safepoint.Entry entry = Safepoint.Entry.REFUSED;
    private int nextFrame;

    /** How many calls are loaded together. A batch that ends early wastes the loading of the rest, so that halves it. */
    private int loadedAtOnce = CALLS;

    private int heldBatches;
    private long allowance;
    private long nowNanos;
    private long batchWork;
    private long groupWork;
    private int groupCalls;
    private int tries;
    private long lastSleepNanos;
    private long blockedSinceNanos = NOT_BLOCKED;

    CallRunner(Worker worker) {
        this.worker = worker;
        this.place = worker.place;
        this.spareAnswers = new ObjectPool<>(MOST_SPARE_BATCHES, () -> new Answers(worker));
        this.diskRows = place.diskRows.newReader();
    }

    boolean isIdle() {
        return calls.isEmpty() && entry == Safepoint.Entry.REFUSED;
    }

    boolean isFull() {
        return calls.size() == CALLS;
    }

    void add(Call call) {
        calls.add(call);
    }

    /** False while so much waits for the memory log that new calls should not be taken. */
    boolean hasRoom() {
        return heldBatches < MOST_HELD_BATCHES
                && !(place.view() instanceof TableView.Leading leading
                        && leading.tail().isFull());
    }

    void recycle(Answers ended) {
        heldBatches--;
        spareAnswers.giveBack(ended);
        worker.onRoom();
    }

    /** Begins a batch, or runs one call. Returns zero to go on, or the nanoseconds for which it is better to sleep. */
    long step() {
        if (entry == Safepoint.Entry.REFUSED) {
            return enter();
        }
        ExecutionContext tools = Objects.requireNonNull(execution);
        LockingRuns writing = tools.writing;
        boolean ran =
                !(writing != null && groupCalls == 0 && writing.manager.tail().mustGiveWay(worker.number))
                        && runFirst(tools);
        if (!ran) {
            return onBlocked(tools);
        }
        tries = 0;
        lastSleepNanos = 0;
        blockedSinceNanos = NOT_BLOCKED;
        if (isBatchFull(writing)) {
            putBackAll();
        }
        if (calls.isEmpty()) {
            leave(tools);
        } else if (++groupCalls == GROUP_CALLS || groupWork >= GROUP_WORK || nextFrame == frames.size()) {
            endGroup(tools);
            if (entry == Safepoint.Entry.FREE && place.safepoint.isStopped()) {
                leave(tools);
            } else if (nextFrame == frames.size()) {
                loadNext(tools);
            }
        }
        return 0;
    }

    /** An entry is cut between batches, so a batch must be no larger than the links want an entry to be. */
    private boolean isBatchFull(@Nullable LockingRuns writing) {
        if (answers == null || writing == null) {
            return batchWork >= BATCH_WORK;
        }
        return batchWork >= BATCH_WORK
                || answers.bytes() >= BATCH_BYTES
                || answers.batch.records().size() >= writing.manager.tail().entryBytes();
    }

    private long enter() {
        nowNanos = place.clock.nowNanos();
        entry = place.safepoint.enter(worker.number);
        if (entry == Safepoint.Entry.REFUSED) {
            return hasSpunEnough() ? Long.MAX_VALUE : 0;
        }
        blockedSinceNanos = NOT_BLOCKED;
        ExecutionContext tools = ExecutionContext.of(worker, place.view(), execution, diskRows);
        execution = tools;
        if (tools != null && tools.writing != null) {
            answers = spareAnswers.take();
            answers.open(tools.memory, nowNanos);
            tools.writing.direct.writeTo(answers.batch.records(), answers.batch.undo());
        }
        MemoryPool room = place.budget.answers();
        allowance = Math.clamp(room.freeBytes() / 16, room.grainBytes(), SMALL_RUN_BYTES);
        batchWork = 0;
        worker.heap.read();
        loadNext(tools);
        return 0;
    }

    /** Gives the first calls their frames, or ends the batch if none of the rest can run. */
    private void loadNext(@Nullable ExecutionContext tools) {
        clearFrames();
        while (frames.size() < loadedAtOnce && frames.planBytes() < LOADED_PLAN_BYTES && !calls.isEmpty()) {
            Call call = calls.removeFirst();
            if (canRun(call, tools)) {
                load(call, Objects.requireNonNull(tools));
            }
        }
        nextFrame = 0;
        while (!loading.isEmpty()) {
            calls.addFirst(loading.removeLast());
        }
        if (tools != null && frames.size() > 0) {
            tools.lookahead.warm(frames);
        } else {
            leave(tools);
        }
    }

    private void clearFrames() {
        int wanted = nextFrame < frames.size() ? loadedAtOnce / 2 : loadedAtOnce + Math.ceilDiv(frames.size(), 4);
        loadedAtOnce = Math.clamp(wanted, GROUP_CALLS, CALLS);
        frames.clear();
    }

    private boolean hasSpunEnough() {
        blockedSinceNanos = blockedSinceNanos == NOT_BLOCKED ? nowNanos : blockedSinceNanos;
        return nowNanos - blockedSinceNanos >= SPIN_NANOS;
    }

    /** Returns false, having dealt with the call, unless these tables can answer it now. */
    private boolean canRun(Call call, @Nullable ExecutionContext tools) {
        EncodedCall encoded = call.encoded;
        boolean wantsCurrent = !encoded.isStaleRead() || call.mustBeCurrent;
        if (call.isOrphan()) {
            worker.recycle(call);
        } else if (tools == null || (tools.writing == null && wantsCurrent && !place.isFollowing())) {
            call.session.intake.refuse(call, NOT_CAUGHT_UP);
        } else if (tools.writing == null && wantsCurrent && !tools.memory.equals(call.currentIn)) {
            worker.parked.awaitCurrent(call, tools.memory);
        } else {
            return true;
        }
        return false;
    }

    /** Gives the call the next frame. */
    private void load(Call call, ExecutionContext tools) {
        loading.add(call);
        CallFrame frame = frames.add();
        if (call.operation == null) {
            EncodedCall encoded = call.encoded;
            allow(call, tools.reader);
            frame.load(
                    Objects.requireNonNull(call.program),
                    tools.reader,
                    encoded.array(),
                    encoded.argumentsAt(),
                    encoded.argumentsLength(),
                    call.session.link().access());
        }
    }

    /** Returns false, with the call undone and still first, if it met a latch. */
    private boolean runFirst(ExecutionContext tools) {
        Call call = calls.removeFirst();
        CallFrame frame = frames.get(nextFrame++);
        Intake intake = call.session.intake;
        if (intake.isShed(call, nowNanos)) {
            return true;
        }
        Workspace workspace;
        try {
            workspace = workspaceFor(call, frame, tools);
        } catch (Failure gone) {
            intake.refuse(call, gone);
            return true;
        }
        Failure failure = run(call, frame, workspace);
        if (workspace.obstacle() != Workspace.Obstacle.LATCH) {
            long work = WORK_PER_RUN + workspace.work();
            intake.charge(call, work, !workspace.missed().isEmpty());
            intake.noteSize(call, workspace.hasOutgrownAllowance());
            groupWork += work;
            batchWork += work;
        }
        boolean settled = settle(call, frame, tools, workspace, failure);
        workspace.forgetMisses();
        if (!settled) {
            calls.addFirst(call);
            nextFrame--;
            return false;
        }
        result.clear();
        return true;
    }

    private Workspace workspaceFor(Call call, CallFrame frame, ExecutionContext tools) {
        if (call.binding == null) {
            return tools.reader;
        }
        LockingRuns writing = Objects.requireNonNull(tools.writing);
        return call.takesLocks || call.isPart() || call.transaction != null || LockingWorkspace.isLikelyFor(frame)
                ? writing.workspaceFor(call, nowNanos)
                : writing.direct;
    }

    /** Says how much the next compilation or run may take. */
    private void allow(Call call, Workspace workspace) {
        boolean suspect = call.large && place.suspects(call);
        workspace.setAllowance(suspect ? SUSPECT_RUN_BYTES : allowance, call.large && !suspect);
        worker.heap.begin(suspect ? SUSPECT_RUN_BYTES : SMALL_RUN_BYTES, call.session.isOwn());
    }

    private @Nullable Failure run(Call call, CallFrame frame, Workspace workspace) {
        try {
            allow(call, workspace);
            if (workspace instanceof WritingWorkspace writing) {
                writing.capTables(call.session.intake.caps.tableBytes());
            }
            return workspace.run(
                    call.operation != null ? call.operation : frame, call.encoded.epoch(), call.fetched, result);
        } catch (RuntimeException bug) {
            LOG.error("A transaction failed unexpectedly", bug);
            return ErrorCode.INTERNAL.failure("the request failed unexpectedly and was undone: " + bug);
        }
    }

    /** Undoes a run that could not end, and has its call wait or run again. Returns false for at once. */
    private boolean suspend(Call call, CallFrame frame, ExecutionContext tools, Workspace workspace) {
        Workspace.Obstacle obstacle = workspace.obstacle();
        if (obstacle == Workspace.Obstacle.NONE && workspace instanceof LockingWorkspace locking) {
            Objects.requireNonNull(tools.writing).beforeFetch(call, locking, nowNanos);
        }
        workspace.discard();
        if (obstacle == Workspace.Obstacle.NEEDS_LOCKS) {
            LockingWorkspace.noteDiskWrite(frame, true);
            call.takesLocks = true;
        }
        if (obstacle == Workspace.Obstacle.LATCH || obstacle == Workspace.Obstacle.NEEDS_LOCKS) {
            return false;
        } else if (!workspace.missed().isEmpty()) {
            worker.parked.awaitRows(call, workspace.missed());
        } else if (obstacle == Workspace.Obstacle.LOCK) {
            worker.parked.awaitRelease(call, ((DirectWorkspace) workspace).blocker());
        } else if (call.large) {
            worker.parked.awaitSpareNode(call);
        } else {
            call.large = true;
            calls.addFirst(call);
            putBackAll();
        }
        return true;
    }

    /** Answers the call, or has it wait. Returns false, with the run undone, if it should run again at once. */
    private boolean settle(
            Call call, CallFrame frame, ExecutionContext tools, Workspace workspace, @Nullable Failure failure) {
        try {
            if (!workspace.isFinished()) {
                return suspend(call, frame, tools, workspace);
            } else if (failure != null) {
                if (call.transaction != null) {
                    call.transaction.checkAlive();
                }
                throw failure;
            }
            return commit(call, frame, tools, workspace);
        } catch (Failure refusal) {
            workspace.discard();
            if (refusal.code() == ErrorCode.OVERLOADED) {
                call.session.intake.refuse(call, refusal);
            } else if (answers == null) {
                answerAtOnce(call, tools.memory, refusal);
            } else {
                answers.addFailed(call, refusal);
            }
            return true;
        }
    }

    private boolean commit(Call call, CallFrame frame, ExecutionContext tools, Workspace workspace) {
        if (result.size() > call.mostResultBytes) {
            workspace.discard();
            call.session.intake.onOutgrown(call, result.size());
            return true;
        }
        boolean onDisk = workspace instanceof LockingWorkspace locking && call.commits() && locking.commitsOnDisk();
        // A disk commit's result is counted with the commit.
        if (result.size() > allowance && !onDisk && !worker.parked.mayAnswer(call, result.size())) {
            workspace.discard();
            return true;
        } else if (!onDisk) {
            place.checkRoomForCopies(call, workspace, result.size());
        }
        if (answers == null || tools.writing == null) {
            answerAtOnce(call, tools.memory, null);
        } else if (workspace instanceof LockingWorkspace locking) {
            LockingWorkspace.noteDiskWrite(frame, onDisk);
            return tools.writing.finish(call, locking, result, answers, nowNanos);
        } else if (workspace instanceof DirectWorkspace direct && call.binding != null) {
            tools.writing.manager.room().checkCommit(direct, call.record(), result.size());
            answers.addCommit(call, direct, result, tools.writing.manager.tail());
        } else {
            answers.addDone(call, false, result);
        }
        return true;
    }

    /** A follower has read only what is committed. */
    private void answerAtOnce(Call call, MemoryState memory, @Nullable Failure failure) {
        if (failure == null && call.session.outbox.lacks(memory.schema()) && worker.isBehindView()) {
            // Its schema must not overtake older answers.
            call.leaveLines();
            call.session.intake.wake(call);
        } else if (failure == null) {
            place.counters.countReads(1);
            call.session.outbox.sendIfNewer(memory.schema());
            call.session.outbox.holdBeside(call.answerPass, result.size());
            call.answerPass = null;
            call.session.outbox.sendDone(
                    call.encoded.sequence(), memory.epoch(), memory.position(), result.array(), 0, result.size());
            worker.recycle(call);
        } else if (isAboutSchema(failure) && !memory.equals(call.currentIn)) {
            call.mustBeCurrent = true;
            call.session.intake.wake(call);
        } else {
            call.session.intake.refuse(call, failure);
        }
    }

    /** An error has no version to say how old it is, and one about the schema is never retried. So it may not be stale. */
    private static boolean isAboutSchema(Failure failure) {
        return switch (failure.code()) {
            case NO_SUCH_TABLE, NO_SUCH_INDEX, NO_SUCH_COLUMN, WRONG_TYPE -> true;
            default -> false;
        };
    }

    /** Another worker has a latch that the first call needs, or has precedence. */
    private long onBlocked(ExecutionContext tools) {
        Tail tail = Objects.requireNonNull(tools.writing).manager.tail();
        endGroup(tools);
        if (++tries >= TRIES_BEFORE_PRECEDENCE) {
            tail.claimPrecedence(worker.number);
        }
        boolean tired = hasSpunEnough();
        if (tired || (entry == Safepoint.Entry.FREE && place.safepoint.isStopped())) {
            leave(tools);
        }
        if (!tired) {
            return 0;
        }
        lastSleepNanos = Math.clamp(2 * lastSleepNanos, SPIN_NANOS, LONGEST_SLEEP_NANOS);
        return lastSleepNanos;
    }

    private void endGroup(ExecutionContext tools) {
        if (answers != null && tools.writing != null) {
            Tail tail = tools.writing.manager.tail();
            answers.place(tail);
            tools.tables.releaseLatches();
            if (groupCalls > 0) {
                tail.dropPrecedence(worker.number);
            }
        }
        groupCalls = 0;
        groupWork = 0;
        nowNanos = place.clock.nowNanos();
    }

    private void putBackAll() {
        while (!calls.isEmpty()) {
            Call call = calls.removeLast();
            call.session.intake.putBack(call);
        }
    }

    private void leave(@Nullable ExecutionContext tools) {
        Answers held = answers;
        if (held != null && tools != null && tools.writing != null) {
            endGroup(tools);
            tools.writing.manager.tail().dropPrecedence(worker.number);
            if (held.isEmpty()) {
                spareAnswers.giveBack(held);
            } else {
                heldBatches++;
                held.handTo(tools.writing.manager.tail());
            }
        }
        clearFrames();
        answers = null;
        groupCalls = 0;
        entry = Safepoint.Entry.REFUSED;
        place.safepoint.leave(worker.number);
    }
}
