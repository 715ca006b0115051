package io.twinlog.node.sessions;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.commit.Batch;
import io.twinlog.transactions.commit.Tail;
import io.twinlog.transactions.execute.DirectWorkspace;
import io.twinlog.transactions.locks.LockOwner;
import io.twinlog.transactions.locks.LockTable;
import io.twinlog.transactions.state.MemoryState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one batch, held until the memory log has committed an entry that was proposed after it. That commits all
 * that they saw, and proves that this node was still the lock manager when they had arrived.
 */
final class Answers implements Batch.Holder {
    private static final int KEPT_BYTES = 32 << 10;

    final Batch batch;
    private final Worker worker;
    private final Runnable send = this::send;
    private final @Nullable Session[] sessions = new Session[CallRunner.CALLS];
    private final @Nullable Failure[] failures = new Failure[CallRunner.CALLS];
    private final AdmissionQueue.@Nullable Pass[] passes = new AdmissionQueue.Pass[CallRunner.CALLS];

    /** A read needs no lock manager, so it is kept, and starts over if this one is deposed. */
    private final @Nullable Call[] reads = new Call[CallRunner.CALLS];

    private final Tracer.@Nullable Trace[] traces = new Tracer.Trace[CallRunner.CALLS];

    private final long[] sequences = new long[CallRunner.CALLS];
    private final long[] positions = new long[CallRunner.CALLS];
    private final int[] resultEnds = new int[CallRunner.CALLS];

    /** What each answer and those before it take, the reasons of failures too. */
    private final long[] chargeEnds = new long[CallRunner.CALLS];

    private final ByteSink results = new ByteSink(1 << 10);
    /** The locks of the transactions that have committed since the last {@link #place}. */
    private final List<Runnable> afterPlacing = new ArrayList<>();

    private final List<Runnable> diskCommits = new ArrayList<>();
    private Schema schema = Schema.EMPTY;
    private long epoch;
    private long publishedDiskIndex;
    private int count;
    private int placed;
    private int unplacedCommits;
    private int unchanged;

    Answers(Worker worker) {
        this.worker = worker;
        this.batch = new Batch(worker.number, this);
    }

    void open(MemoryState memory, long nowNanos) {
        batch.open(nowNanos);
        epoch = memory.epoch();
        publishedDiskIndex = memory.publishedDiskIndex();
        schema = memory.schema();
    }

    /** @param wrote whether it takes a position of its own, and not that of the last write before it */
    void addDone(Call call, boolean wrote, ByteSink result) {
        addResult(wrote, result);
        add(call, null);
    }

    private void addResult(boolean wrote, ByteSink result) {
        unplacedCommits += wrote ? 1 : 0;
        unchanged += wrote ? 0 : 1;
        results.writeRaw(result.array(), 0, result.size());
    }

    /** Keeps what the run wrote. */
    void addCommit(Call call, DirectWorkspace run, ByteSink result, Tail tail) {
        long clientId = Objects.requireNonNull(call.binding).clientId();
        addDone(call, run.commit(clientId, call.encoded.sequence(), result), result);
        placeIfKeyed(run, tail);
    }

    /** The same for a plain call. */
    void addCommit(CallQueue.Sender sender, long sequence, DirectWorkspace run, ByteSink result, Tail tail) {
        addResult(run.commit(sender.binding().clientId(), sequence, result), result);
        add(sender.session(), sequence, 0);
        placeIfKeyed(run, tail);
    }

    /** A keyed request takes its position at once, so that nobody sees its record without it. */
    private void placeIfKeyed(DirectWorkspace run, Tail tail) {
        if (run.awaitsVersion()) {
            place(tail, run::noteVersion);
        }
    }

    /** Its locks must stay until it has its position, or a writer of a row that it read could come before it. */
    void releaseOncePlaced(LockTable locks, LockOwner owner) {
        afterPlacing.add(() -> locks.release(owner));
    }

    /** The commit travels with the batch, so it reaches the loop after all that it read and before its client's next attach. */
    void addDiskCommit(DiskCommitQueue log, DiskCommitQueue.Turn commit) {
        diskCommits.add(() -> log.submit(commit));
    }

    @Override
    public void onGathered() {
        diskCommits.forEach(Runnable::run);
        diskCommits.clear();
    }

    void addFailed(Call call, Failure failure) {
        boolean changesSchema = call.operation != null && call.takesLocks && !call.isOwn();
        // A client repeats a call that was unavailable until its deadline.
        if (failure.code() == ErrorCode.FORBIDDEN || (changesSchema && failure.code() != ErrorCode.UNAVAILABLE)) {
            Authors.noteRefusal(call, failure);
        }
        add(call, failure);
    }

    private void add(Call call, @Nullable Failure failure) {
        Session session = call.session;
        long sequence = call.encoded.sequence();
        failures[count] = failure;
        traces[count] = worker.tracer.take(call);
        if (failure == null) {
            passes[count] = call.answerPass;
            call.answerPass = null;
        }
        if (call.binding == null) {
            reads[count] = call;
            call.leaveLines();
            call.dropDecoded();
        } else {
            worker.recycle(call);
        }
        add(
                session,
                sequence,
                failure == null ? 0 : 2L * String.valueOf(failure.getMessage()).length());
    }

    private void add(Session session, long sequence, long reasonBytes) {
        if (session.intake.serial.onCall(batch.openedNanos())) {
            batch.markUrgent();
        }
        sessions[count] = session;
        sequences[count] = sequence;
        positions[count] = unplacedCommits;
        resultEnds[count] = results.size();
        chargeEnds[count] = chargeAt(count) + resultLength(count) + reasonBytes;
        count++;
    }

    /** Gives the answers since the last call their positions. The latches of their calls must still be held. */
    void place(Tail tail) {
        place(tail, _ -> {});
    }

    private void place(Tail tail, LongConsumer amend) {
        if (placed < count || !diskCommits.isEmpty()) {
            long before = tail.place(batch, unplacedCommits, count - placed, amend);
            for (; placed < count; placed++) {
                positions[placed] += before;
            }
            unplacedCommits = 0;
            afterPlacing.forEach(Runnable::run);
            afterPlacing.clear();
        } else if (count == 0) {
            // A run that was undone has left its room behind.
            batch.shrink();
        }
    }

    /** Passes the batch on to the loop. */
    void handTo(Tail tail) {
        worker.place.counters.countReads(unchanged);
        chargeResults(1);
        // Only the loop can tell whether a disk commit is urgent.
        boolean wakes = batch.isUrgent() || !diskCommits.isEmpty();
        tail.hand(batch);
        if (wakes) {
            tail.interruptPause();
        }
    }

    boolean isEmpty() {
        return count == 0 && diskCommits.isEmpty();
    }

    long bytes() {
        return chargeAt(count) + batch.records().size() + batch.undo().size();
    }

    @Override
    public void onCommitted() {

        worker.execute(send);
    }

    private void send() {
        long now = worker.place.clock.nowNanos();
        for (int i = 0; i < count; i++) {
            Session session = Objects.requireNonNull(sessions[i]);
            session.intake.serial.onAnswer(now);
            Outbox outbox = session.outbox;
            Failure failure = failures[i];
            if (failure != null) {
                outbox.send(new Reply.Failed(sequences[i], epoch, failure.code(), failure.getMessage()));
            } else {
                outbox.sendIfNewer(schema);
                outbox.holdBeside(passes[i], resultLength(i));
                passes[i] = null;
                outbox.sendDone(
                        sequences[i],
                        epoch,
                        positions[i],
                        publishedDiskIndex,
                        results.array(),
                        resultAt(i),
                        resultLength(i));
            }
        }
        end(true);
    }

    /** Clients ask the next lock manager about their calls. Nobody will be asked about a read. */
    @Override
    public void onAbandoned() {
        worker.execute(() -> {
            for (int i = 0; i < count; i++) {
                Call read = reads[i];
                reads[i] = null;
                passes[i] = Call.leave(passes[i]);
                if (read != null) {
                    read.session.intake.wake(read);
                }
            }
            end(false);
        });
    }

    private int resultAt(int answer) {
        return answer == 0 ? 0 : resultEnds[answer - 1];
    }

    private long chargeAt(int answer) {
        return answer == 0 ? 0 : chargeEnds[answer - 1];
    }

    private int resultLength(int answer) {
        return resultEnds[answer] - resultAt(answer);
    }

    /** Charges each session once for a run of its answers. */
    private void chargeResults(int sign) {
        for (int from = 0, last = 0; last < count; last++) {
            Session session = Objects.requireNonNull(sessions[last]);
            if (last + 1 == count || !session.equals(sessions[last + 1])) {
                session.answers.add(sign * (chargeEnds[last] - chargeAt(from)));
                from = last + 1;
            }
        }
    }

    private void end(boolean answered) {
        chargeResults(-1);
        for (int i = 0; i < count; i++) {

            Call read = reads[i];
            if (read != null) {
                worker.recycle(read);
            }
            Tracer.Trace trace = traces[i];
            if (trace != null) {
                Failure failure = failures[i];
                trace.end(
                        "the memory log",
                        !answered
                                ? Tracer.ABANDONED
                                : failure == null ? Tracer.OK : failure.code().label());
                traces[i] = null;
            }
            reads[i] = null;
            sessions[i] = null;
            failures[i] = null;
        }
        count = placed = unchanged = 0;
        schema = Schema.EMPTY;
        results.clear(KEPT_BYTES);
        batch.shrink();
        worker.runner.recycle(this);
    }
}
