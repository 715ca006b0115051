package io.twinlog.node.integrity;

import io.twinlog.cluster.Logs;
import io.twinlog.node.replica.Engine;
import io.twinlog.transactions.state.Disputes;
import io.twinlog.transactions.state.Invalidation;
import io.twinlog.transactions.state.MemoryState;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Writes the marks, one at a time, and the disputes, for one term of office of this node as the lock manager. */
final class MarkWriter {
    static final long BUSY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long IDLE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int ROUTINE_SLICE_BYTES = 64 << 10;

    final long leadership;
    private final Logs logs;
    private final RandomGenerator random;
    private final Engine engine;
    private final DivergenceEvidence doubts;
    private final Checksums checksums;
    private final Runnable wake;
    private Slice slice = Slice.first(ROUTINE_SLICE_BYTES);
    private boolean uncommitted;
    private boolean diskMarked;
    private long markedAt;
    private long markedPosition = -1;
    private long recordedFor;

    /** What earlier lock managers noted. It counts until the first record of this term, since this disk may lack theirs. */
    private Disputes inherited;

    private long recordIndex = Long.MAX_VALUE;
    private Disputes marking = Disputes.NONE;

    /** The note as of the last committed mark. Other nodes read the note at marks. */
    private Disputes marked = Disputes.NONE;

    MarkWriter(
            Logs logs,
            RandomGenerator random,
            Engine engine,
            DivergenceEvidence doubts,
            Checksums checksums,
            Runnable wake,
            long now) {
        this.leadership = logs.leadership();
        this.logs = logs;
        this.random = random;
        this.engine = engine;
        this.doubts = doubts;
        this.inherited = doubts.noted();
        this.checksums = checksums;
        this.wake = wake;
        this.markedAt = now;
    }

    /** Writes a routine mark if one is due. Returns whether it did. */
    boolean poll(long now) {
        if (!disputes().equals(doubts.noted()) && engine.note(disputes().asNote())) {
            doubts.followNote();
        }
        boolean changed = engine.memory().committed().position() != markedPosition;
        boolean due =
                !marked.equals(doubts.noted()) || now - markedAt >= (changed ? BUSY_PERIOD_NANOS : IDLE_PERIOD_NANOS);
        if (!due || !write(this::routineMark)) {
            return false;
        }
        markedAt = now;
        if (!diskMarked && checksums.disk.latest() == null) {
            diskMarked = true;
            logs.proposeDisk(DiskChecksum.mark(0));
        }
        return true;
    }

    Disputes disputes() {
        if (checksums.disk.hasApplied(recordIndex)) {
            inherited = Disputes.NONE;
        }
        return checksums.disk.disputes().plus(inherited);
    }

    /** Makes these the standing disputes. Returns whether both logs have committed them. */
    boolean record(long verification, Disputes next) {
        if (verification != recordedFor) {
            recordedFor = verification;
            recordIndex = logs.proposeDisk(DiskChecksum.command(next));
        }
        return next.equals(disputes()) && next.equals(marked);
    }

    /** Writes these, and a mark after them, once every node knows which rows to withhold. Returns whether it did. */
    boolean invalidate(Set<Invalidation> kinds) {
        if (kinds.isEmpty() || uncommitted || !marked.equals(disputes())) {
            return false;
        }
        return kinds.stream()
                        .allMatch(kind ->
                                engine.note(kind.asNote(engine.stillMemory().position())))
                && write(this::routineMark);
    }

    /** Returns false if the last mark is not yet committed, or the lock manager has yet to register. */
    boolean write(Function<MemoryState, ChecksumMark> atTail) {
        if (uncommitted) {
            return false;
        }
        uncommitted = engine.mark(
                () -> {
                    doubts.followNote();
                    marking = doubts.noted();
                    return atTail.apply(engine.memory()).encode();
                },
                () -> {
                    uncommitted = false;
                    marked = marking;
                    doubts.invalidations.readNotes();
                    wake.run();
                });
        return uncommitted;
    }

    /** The slices go round all memory tables and indexes, so a row that goes bad is found even if nobody writes it. */
    private ChecksumMark routineMark(MemoryState tail) {
        Slice first = Slice.first(ROUTINE_SLICE_BYTES);
        Slice now = Objects.requireNonNullElse(slice.within(tail), first);
        Slice.Content content = now.read(tail);
        slice = Objects.requireNonNullElse(now.next(content, tail), first);
        markedPosition = tail.position();
        return new ChecksumMark.Routine(
                now, checksums.takeAtMark(random.nextLong(), tail, content.digest()), checksums.disk.latest());
    }

    long committedPosition() {
        return engine.memory().committed().position();
    }
}
