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
import io.twinlog.transactions.diskrows.FetchedRows;
import io.twinlog.transactions.execute.CallFrame;
import io.twinlog.transactions.execute.CallFrames;
import io.twinlog.transactions.execute.DirectWorkspace;
import io.twinlog.transactions.execute.LockingWorkspace;
import io.twinlog.transactions.execute.Operation;
import io.twinlog.transactions.execute.SiteOperations;
import io.twinlog.transactions.execute.Workspace;
import io.twinlog.transactions.execute.WritingWorkspace;
import io.twinlog.transactions.state.MemoryState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Runs a batch of calls between safepoints, a step at a time. It first loads all their rows into the processor's cache. On
 * the lock manager it then runs them in groups: a group latches what it touches, takes its place in the log, and only then
 * lets its latches go. A call that meets another worker's latch is undone, ends its group, and is tried again, so no
 * worker waits for more than a moment while it holds a latch.
 */
final class CallRunner {
    private static final Logger LOG = NodeLog.of(CallRunner.class);

    static final int CALLS = 64;

    /** No more calls are loaded once their plans take this much, since nothing else pays for a plan that is in use. */
    private static final long LOADED_PLAN_BYTES = 512 << 10;

    /** Fewer would make the workers contend for the tail, and more for each other's latches. */
    private static final int GROUP_CALLS = 8;

    /** While over one call in so many meets a latch, each is a group by itself. A busy row is then held only from its step to the commit. */
    private static final int CALLS_PER_MEETING = 32;

    /** So many meetings within a short time show that, and no more are remembered. */
    private static final int MEETINGS_OF_A_CROWD = 8;

    // Work is counted in rows read, as Workspace.work does.
    private static final long WORK_PER_RUN = 20;
    private static final long GROUP_WORK = 600;
    private static final long BATCH_WORK = 16_000;

    /** A run with less work and smaller results than these needs no place in any line, and little of the heap. */
    private static final long PLAIN_WORK = 250;

    private static final int PLAIN_RESULT_BYTES = 32 << 10;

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
    private final ByteSink result = new ByteSink(1024);
    private final ObjectPool<Answers> spareAnswers;

    /** The calls that are still to run. During a batch, the first has the frame {@link #nextFrame}. */
    final CallQueue calls = new CallQueue();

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
    private long latchesMet;

    /** It rises with each latch that is met, and falls with each call. */
    private int crowding;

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
        } else if (++groupCalls == GROUP_CALLS
                || isCrowded(tools)
                || groupWork >= GROUP_WORK
                || nextFrame == frames.size()) {
            endGroup(tools);
            if (entry == Safepoint.Entry.FREE && place.safepoint.isStopped()) {
                leave(tools);
            } else if (nextFrame == frames.size()) {
                loadNext(tools);
            }
        }
        return 0;
    }

    private boolean isCrowded(ExecutionContext tools) {
        long met = tools.tables.latchesMet();
        crowding = Math.clamp(
                crowding + (met == latchesMet ? -1L : CALLS_PER_MEETING),
                0,
                2 * MEETINGS_OF_A_CROWD * CALLS_PER_MEETING);
        latchesMet = met;
        return crowding > MEETINGS_OF_A_CROWD * CALLS_PER_MEETING / 2;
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
        boolean commits = tools != null && tools.writing != null && tools.memory.actsAsPrimary();
        int end = calls.end();
        for (int at = calls.isEmpty() ? end : calls.first();
                at < end && frames.size() < loadedAtOnce && frames.planBytes() < LOADED_PLAN_BYTES;
                at++) {
            CallQueue.Sender sender = calls.sender(at);
            if (sender != null && commits && !sender.isGone()) {
                loadPlain(at, sender, Objects.requireNonNull(tools));
            } else if (calls.isTaken(at)) {
                Call call = calls.remove(at);
                if (canRun(call, tools)) {
                    calls.restore(at, call);
                    load(call, Objects.requireNonNull(tools));
                }
            }
        }
        nextFrame = 0;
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
        boolean wantsCurrent = call.wantsCurrent();
        if (call.isOrphan()) {
            worker.recycle(call);
        } else if (tools == null || (tools.writing == null && wantsCurrent && !place.isFollowing())) {
            call.session.intake.refuse(call, NOT_CAUGHT_UP);
        } else if (!tools.memory.actsAsPrimary() && call.operation == null && !call.encoded.isStaleRead()) {
            call.session.intake.refuse(call, tools.memory.notPrimary());
        } else if (tools.writing == null && wantsCurrent && !call.isCurrentIn(tools.memory)) {
            worker.parked.awaitCurrent(call, tools.memory);
        } else {
            return true;
        }
        return false;
    }

    /** Gives the call the next frame. */
    private void load(Call call, ExecutionContext tools) {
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

    private void loadPlain(int at, CallQueue.Sender sender, ExecutionContext tools) {
        allowSmall(tools.reader);
        frames.add()
                .load(
                        calls.program(at).usable(false),
                        tools.reader,
                        sender.array(),
                        calls.argumentsAt(at),
                        calls.argumentsLength(at),
                        sender.session().link().access());
    }

    /** Returns false, with the call undone and still first, if it met a latch. */
    private boolean runFirst(ExecutionContext tools) {
        int at = calls.first();
        CallFrame frame = frames.get(nextFrame++);
        CallQueue.Sender sender = calls.sender(at);
        if (sender == null
                || sender.isGone()
                || nowNanos >= calls.deadlineNanos(at)
                || !sender.session().intake.expectsNothingOf(calls.programId(at))
                || LockingWorkspace.isLikelyFor(frame)) {
            return runCall(at, frame, tools);
        }
        return runPlain(at, sender, frame, tools);
    }

    /** Commits a small run that has come to its end. Any other is concluded like that of any call. */
    private boolean runPlain(int at, CallQueue.Sender sender, CallFrame frame, ExecutionContext tools) {
        LockingRuns writing = Objects.requireNonNull(tools.writing);
        DirectWorkspace direct = writing.direct;
        Session session = sender.session();
        allowSmall(direct);
        direct.capTables(session.intake.caps.tableBytes());
        Failure failure = run(frame, calls.epoch(at), null, direct);
        long work = WORK_PER_RUN + direct.work();
        if (failure != null
                || !direct.isFinished()
                || work >= PLAIN_WORK
                || result.size() > Math.min(allowance, Math.min(PLAIN_RESULT_BYTES, sender.mostResultBytes()))
                || !worker.tracer.skips(session.traffic, sender.frame().arrivedNanos, work, nowNanos)) {
            return conclude(at, calls.remove(at), frame, tools, direct, failure);
        }
        session.intake.chargePlain(work);
        groupWork += work;
        batchWork += work;
        try {
            writing.manager.room().checkCommit(direct, sender.binding().record(), result.size());
        } catch (Failure refusal) {
            return settle(at, calls.remove(at), frame, tools, direct, refusal);
        }
        Objects.requireNonNull(answers).addCommit(sender, calls.sequence(at), direct, result, writing.manager.tail());
        calls.endPlain(at, sender);
        return true;
    }

    private boolean runCall(int at, CallFrame frame, ExecutionContext tools) {
        Call call = calls.remove(at);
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
        return conclude(at, call, frame, tools, workspace, run(call, frame, workspace));
    }

    /** Charges for a run, and answers its call or has it wait. Returns false as {@link #runFirst} does. */
    private boolean conclude(
            int at,
            Call call,
            CallFrame frame,
            ExecutionContext tools,
            Workspace workspace,
            @Nullable Failure failure) {
        Intake intake = call.session.intake;
        if (workspace.obstacle() != Workspace.Obstacle.LATCH) {
            long work = WORK_PER_RUN + workspace.work();
            intake.charge(call, work, !workspace.missed().isEmpty());
            intake.noteSize(call, workspace.hasOutgrownAllowance());
            worker.tracer.onRun(call, frame, work, nowNanos);
            groupWork += work;
            batchWork += work;
        }
        boolean settled = settle(at, call, frame, tools, workspace, failure);
        workspace.forgetMisses();
        if (!settled) {
            calls.restore(at, call);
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
        worker.heap.begin(suspect ? SUSPECT_RUN_BYTES : SMALL_RUN_BYTES, call.session.isOwn(), call.diskWeight());
    }

    private void allowSmall(Workspace workspace) {
        workspace.setAllowance(allowance, false);
        worker.heap.begin(SMALL_RUN_BYTES, false, 0);
    }

    private @Nullable Failure run(Call call, CallFrame frame, Workspace workspace) {
        allow(call, workspace);
        if (workspace instanceof WritingWorkspace writing) {
            writing.capTables(call.session.intake.caps.tableBytes());
        }
        boolean isStandby = Objects.requireNonNull(execution).memory.isStandby();
        Operation program = isStandby ? SiteOperations.onceWhole(frame) : frame;
        return run(call.operation != null ? call.operation : program, call.encoded.epoch(), call.fetched, workspace);
    }

    private @Nullable Failure run(Operation operation, long epoch, @Nullable FetchedRows fetched, Workspace workspace) {
        try {
            return workspace.run(operation, epoch, fetched, result);
        } catch (RuntimeException bug) {
            LOG.error("A transaction failed unexpectedly", bug);
            return ErrorCode.INTERNAL.failure("the request failed unexpectedly and was undone: " + bug);
        }
    }

    /** Undoes a run that could not end, and has its call wait or run again. Returns false for at once. */
    private boolean suspend(int at, Call call, CallFrame frame, ExecutionContext tools, Workspace workspace) {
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
            calls.restore(at, call);
            putBackAll();
        }
        return true;
    }

    /** Answers the call, or has it wait. Returns false, with the run undone, if it should run again at once. */
    private boolean settle(
            int at,
            Call call,
            CallFrame frame,
            ExecutionContext tools,
            Workspace workspace,
            @Nullable Failure failure) {
        try {
            if (!workspace.isFinished()) {
                return suspend(at, call, frame, tools, workspace);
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
                    call.encoded.sequence(),
                    memory.epoch(),
                    memory.position(),
                    memory.publishedDiskIndex(),
                    result.array(),
                    0,
                    result.size());
            worker.recycle(call);
        } else if (isAboutSchema(failure) && !call.isCurrentIn(memory)) {
            call.freshness = Call.Freshness.CURRENT;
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
        for (int at = calls.end() - 1; !calls.isEmpty(); at--) {
            if (calls.isTaken(at)) {
                Call call = calls.remove(at);
                call.session.intake.putBack(call);
            }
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
