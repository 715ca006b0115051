package io.twinlog.transactions.state;

import io.twinlog.ports.Clock;
import io.twinlog.ports.Threads;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import io.twinlog.transactions.commit.Safepoint;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * The committed entries that a follower has not applied yet. The loop only reads them, and gathers their row images into
 * {@link ApplyRound}s. While the {@link Appliers} write one round, the next fills, so the busier they are, the more entries
 * and the more appliers a round has. The state moves only from the end of one round to the end of the next.
 */
public final class ApplyBacklog {
    /**
     * While nobody waits for them, rounds begin this far apart, since cache misses overlap only within a round. It is less
     * than a beat, so that each beat is applied as it arrives, and the loop need not wake again.
     */
    private static final long BETWEEN_ROUNDS_NANOS = TimeUnit.MICROSECONDS.toNanos(1500);
    /** With an older entry, or more rounds, the loop waits for the appliers. A failover has to wait for both. */
    private static final long MOST_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int MOST_ROUNDS = 3;
    // Work is counted in large entries. Less than one is not worth waking a thread for.
    private static final int WORK_PER_HELPER = 12;
    private static final int WORK_PER_ROUND = (Appliers.MOST - 1) * WORK_PER_HELPER;

    /** Is told at a round's end, at a safepoint. */
    public interface Listener {
        /** The entry and the old rows are good only during the call. */
        void onApplied(long index, ByteBuffer entry, OldRows oldRows, long lastPosition, long publishedDiskIndex);

        /** The tables stand exactly at the mark. */
        void onMark(byte[] mark);
    }

    private final MemoryState memory;
    private final Safepoint safepoint;
    private final Clock clock;
    private final long largeEntryBytes;
    private final Listener listener;
    private final Appliers appliers;
    private final Deque<ApplyRound> rounds = new ArrayDeque<>();
    private final Deque<RowImages> spareImages = new ArrayDeque<>();

    /** Whether the first round has been given to the appliers. */
    private boolean started;

    private long nextRoundAtNanos = Long.MIN_VALUE;
    /** Whether a round has ended in this pass. Then the next waits for another, so that readers get their turn. */
    private boolean readersGoNext;
    /** The position after the last entry of the last round, if there is one. */
    private long position;

    /** The last disk commit that is published by then. */
    private long publishedDiskIndex;

    public ApplyBacklog(
            MemoryState memory,
            Safepoint safepoint,
            Threads threads,
            Clock clock,
            int largeEntryBytes,
            Listener listener) {
        this.memory = memory;
        this.safepoint = safepoint;
        this.clock = clock;
        this.largeEntryBytes = largeEntryBytes;
        this.listener = listener;
        this.appliers = new Appliers(safepoint, threads, memory.tables());
    }

    /**
     * An entry that registers a lock manager or changes the schema has been applied when this returns, as have all
     * before it.
     */
    public void add(long index, ByteBuffer entry) {
        MemoryEntry record = new MemoryEntry(entry);
        if (record.registration() != memory.registration()) {
            if (record.registration() > memory.registration() && record.next()) {
                finishAll();
                memory.register(safepoint.stopWorkers(), record);
            }
            return;
        }
        ApplyRound round = openRound();
        if (record.position() != position) {
            throw new IllegalStateException("an entry follows position " + record.position() + ", not " + position);
        }
        int source = round.addSource(new ByteSource(entry).array(), entry.remaining());
        int firstImage = round.images.count();
        boolean changesSchema = read(record, round);
        position = record.position();
        round.entries.add(new ApplyRound.Entry(
                index, entry, position, publishedDiskIndex, source, firstImage, round.images.count()));
        if (changesSchema) {
            finishAll();
        }
    }

    /** The index of the first entry that it has yet to apply, or {@link Long#MAX_VALUE}. */
    public long oldestIndex() {
        for (ApplyRound round : rounds) {
            if (!round.entries.isEmpty()) {
                return round.entries.getFirst().index();
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns whether the entry changes the schema. Outcomes are taken at once, since only the loop looks at them. */
    private boolean read(MemoryEntry record, ApplyRound round) {
        Schema schema = memory.schema();
        boolean changesSchema = false;
        while (record.next()) {
            SchemaChange change = record.schemaChange();
            if (record.kind() == MemoryEntry.Kind.PUBLISH) {
                publishedDiskIndex = record.diskIndex();
                round.publishes.add(
                        new ApplyRound.Publish(record.position(), record.diskIndex(), change, record.writes()));
                if (change != null) {
                    // Later images may need its tables. An index that starts early only has more of its entries.
                    changesSchema = true;
                    schema = change.applyTo(schema);
                    memory.tables().createMissing(safepoint.stopWorkers(), schema);
                }
            } else if (record.kind() == MemoryEntry.Kind.MARK) {
                round.mark = record.payload();
            }
            if (record.hasWrites()) {
                record.writes().addTo(round.images);
            }
            memory.outcomes().apply(record);
        }
        return changesSchema;
    }

    /** Adds the rows of a copy's part, which take their turn among the entries. */
    void addRows(Writes rows) {
        ApplyRound round = openRound();
        round.addSource(rows.array(), rows.array().length);
        rows.addTo(round.images);
        round.hasCopiedRows = true;
        // A pass can bring many parts, and the appliers must not stand idle until its end.
        finishWritten();
        if (!started && !rounds.isEmpty()) {
            startFirst();
        }
    }

    private ApplyRound openRound() {
        if (rounds.isEmpty() || (started && rounds.size() == 1) || isFull(rounds.getLast())) {
            if (rounds.size() == MOST_ROUNDS) {
                finishFirst();
            }
            if (rounds.isEmpty()) {
                position = memory.position();
                publishedDiskIndex = memory.committed().publishedDiskIndex();
            }
            RowImages images = spareImages.isEmpty() ? new RowImages(memory.tables()) : spareImages.pop();
            rounds.add(new ApplyRound(images, clock.nowNanos()));
        }
        return rounds.getLast();
    }

    private boolean isFull(ApplyRound round) {
        return round.isFull(WORK_PER_ROUND * largeEntryBytes);
    }

    /**
     * Ends a round that is written, or begins one that is due.
     *
     * @param awaited whether a reader or a watcher waits for the next entries
     */
    public void poll(long nowNanos, boolean awaited) {
        while (!rounds.isEmpty()
                && !rounds.getFirst().hasCopiedRows
                && nowNanos - rounds.getFirst().sinceNanos >= MOST_LAG_NANOS) {
            finishFirst();
        }
        if (!readersGoNext && !started && waitNanos(nowNanos, awaited) == 0) {
            startFirst();
        }
        finishWritten();
        readersGoNext = false;
    }

    /** The nanoseconds until {@link #poll} has something to do. The last applier to finish wakes the loop. */
    public long waitNanos(long nowNanos, boolean awaited) {
        if (rounds.isEmpty()) {
            return Long.MAX_VALUE;
        }
        ApplyRound first = rounds.getFirst();
        if (started ? appliers.areDone() : awaited || first.hasCopiedRows || isFull(first)) {
            return 0;
        } else if (first.hasCopiedRows) {
            return Long.MAX_VALUE;
        }
        return Math.max(nowNanos, started ? first.sinceNanos + MOST_LAG_NANOS : nextRoundAtNanos) - nowNanos;
    }

    /** Must come before the workers resume: whoever stopped them last may have waited for the appliers, and left their round unended. */
    public void finishWritten() {
        if (started && appliers.areDone()) {
            finishFirst();
        }
    }

    /** Applies everything, and leaves the workers stopped if there was anything. */
    public void finishAll() {
        while (!rounds.isEmpty()) {
            finishFirst();
        }
    }

    private void startFirst() {
        ApplyRound first = rounds.getFirst();
        nextRoundAtNanos = clock.nowNanos() + BETWEEN_ROUNDS_NANOS;
        long work = first.work() / largeEntryBytes;
        appliers.start(
                safepoint.stopWorkers(), first.images, work == 0 ? 0 : Math.toIntExact(1 + work / WORK_PER_HELPER));
        started = true;
    }

    private void finishFirst() {
        if (!started) {
            startFirst();
        }
        Safepoint.Stopped stopped = safepoint.stopWorkers();
        ApplyRound round = rounds.removeFirst();
        started = false;
        readersGoNext = true;
        round.publishes.forEach(each ->
                memory.publishAt(stopped, each.position(), each.diskIndex(), each.schemaChange(), each.writes()));
        if (!round.entries.isEmpty()) {
            memory.commitAt(round.entries.getLast().lastPosition());
        }
        for (ApplyRound.Entry entry : round.entries) {
            OldRows oldRows = appliers.takeOldRows(round.images, entry.source(), entry.firstImage(), entry.endImage());
            listener.onApplied(entry.index(), entry.bytes(), oldRows, entry.lastPosition(), entry.publishedDiskIndex());
        }
        appliers.end();
        if (round.mark != null) {
            listener.onMark(round.mark);
        }
        round.images.clear();
        spareImages.push(round.images);
    }
}
