package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Ballot;
import io.twinlog.raft.Entry;
import io.twinlog.raft.LogStorage;
import io.twinlog.raft.Position;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** The disk log's entries and ballot in the log store. */
final class DiskLog implements LogStorage {
    private static final Logger LOG = NodeLog.of(DiskLog.class);
    private static final int ARCHIVE_ROWS = 10_000;
    private static final int SLOW_FOR_STALLS = 10;

    /** A healthy disk takes at least 8 MB of log a second, beside the tables' own writing of the same rows. */
    private static final long MOST_NANOS_PER_BYTE = 125;

    private static final int MOST_EXCUSED_STALLS = 4;

    private final ClusterContext context;
    private final Store store;
    private final FlushCounter flushCounter;
    private final LongSupplier commitIndex;
    private final long stallNanos;
    private final Runnable answered;
    private final BooleanSupplier congested;
    private final BooleanSupplier damaged;
    /** The places up to which the table store has been flushed, so that the log may be cut there. */
    private final ArrayDeque<LogMark> flushes = new ArrayDeque<>();

    private final OldEntries oldEntries;

    private LogMark start;
    private long storedLastIndex;
    private long flushCount;
    /** When a slow but healthy disk would have taken all that has been written. */
    private long busyUntil = Long.MIN_VALUE;

    private long writeDueAt = Long.MAX_VALUE;
    private long trialSince = Long.MAX_VALUE;
    private @Nullable Runnable heldAcknowledgement;
    private long slowAt = Peer.NEVER;
    private boolean failed;
    private boolean closed;

    /**
     * @param answered run after each callback to Raft
     * @param congested while true, finished writes are not reported, which is what slows the leader down
     * @param damaged while true, old entries are not read for others, who take a copy of the tables instead
     */
    DiskLog(
            ClusterContext context,
            DiskImage image,
            FlushCounter flushCounter,
            LongSupplier commitIndex,
            Runnable answered,
            BooleanSupplier congested,
            BooleanSupplier damaged) {
        this.context = context;
        this.store = context.ports.logStore();
        this.stallNanos = context.settings.timing().diskStall().toNanos();
        this.flushCounter = flushCounter;
        this.commitIndex = commitIndex;
        this.flushCount = image.flushCount();
        this.answered = answered;
        this.congested = congested;
        this.damaged = damaged;
        this.storedLastIndex = image.applied().index() + image.entries().size();
        this.start = image.logStart();
        this.oldEntries = new OldEntries(
                store, context.settings.sizes(), start, image.applied().index());
        flushes.add(image.applied());
        if (image.tail() == null) {
            LOG.debug("The disk log starts again from the tables");
            cut(image.applied(), LogKeys.ENTRIES_END);
            if (image.applied().index() > image.logStart().index()) {
                // The copy may be past a drop that this log never got.
                store.scrub(_ -> {});
            }
        }
    }

    long flushCount() {
        return flushCount;
    }

    boolean stalled() {
        return failed || overdueNanos() > stallNanos;
    }

    /** Whether even a slow disk would be better than this one. */
    boolean stuck() {
        return failed || overdueNanos() > SLOW_FOR_STALLS * stallNanos;
    }

    void noteFailure() {
        failed = true;
    }

    private long overdueNanos() {
        return Math.max(0, context.now() - Math.min(writeDueAt, trialSince));
    }

    /** A disk that is given no entries cannot tell that it is full or hung, unless it tries. */
    void tryWrite() {
        if (trialSince == Long.MAX_VALUE && writeDueAt == Long.MAX_VALUE) {
            trialSince = context.now();
            store.write(new WriteBatch(), true, () -> {
                slowAt = slow() ? context.now() : slowAt;
                trialSince = Long.MAX_VALUE;
            });
        }
    }

    /** Whether no recent write has come near a stall. */
    boolean quick() {
        return !slow() && context.now() - slowAt > SLOW_FOR_STALLS * stallNanos;
    }

    private boolean slow() {
        return overdueNanos() > stallNanos / 2;
    }

    @Override
    public void write(Ballot ballot, List<Entry> entries, Runnable durable) {
        WriteBatch batch = new WriteBatch().put(LogKeys.BALLOT, RaftCodec.encode(ballot));
        batch.put(
                LogKeys.FLUSH_COUNT,
                new ByteSink(Long.BYTES).writeLong(flushCount + 1).toByteArray());
        batch.put(
                LogKeys.COMMITTED,
                new ByteSink(Long.BYTES).writeLong(commitIndex.getAsLong()).toByteArray());
        if (!entries.isEmpty()) {
            if (entries.getFirst().index() <= storedLastIndex) {
                Coverage.DISK_TAIL_REPLACED.mark();
                LOG.debug("Replacing an uncommitted tail of the disk log");
                batch.deleteRange(LogKeys.entry(entries.getFirst().index()), LogKeys.ENTRIES_END);
            }
            entries.forEach(entry -> batch.put(LogKeys.entry(entry.index()), RaftCodec.encode(entry)));
            storedLastIndex = entries.getLast().index();
        }
        long now = context.now();
        busyUntil = Math.min(
                Math.max(busyUntil, now) + batch.bytes() * MOST_NANOS_PER_BYTE, now + MOST_EXCUSED_STALLS * stallNanos);
        writeDueAt = busyUntil;
        store.write(batch, true, () -> {
            if (!closed) {
                flushCounter.raise(++flushCount);
                heldAcknowledgement = durable;
                releaseAcknowledgement();
            }
        });
    }

    void releaseAcknowledgement() {
        Runnable durable = heldAcknowledgement;
        if (durable != null && !closed && !congested.getAsBoolean()) {
            heldAcknowledgement = null;
            if (slow()) {
                slowAt = context.now();
            }
            writeDueAt = Long.MAX_VALUE;
            durable.run();
            answered.run();
        }
    }

    @Override
    public Position archiveStart() {
        return damaged.getAsBoolean() ? NONE.archiveStart() : start.position();
    }

    @Override
    public void readArchive(long afterIndex, int maxBytes, Consumer<Archived> done) {
        Position startAsked = start.position();
        // The preceding entry is needed for its term. It is read separately, because it may be large enough to fill a
        // page.
        store.scanSpare(LogKeys.entry(afterIndex), LogKeys.entry(afterIndex + 1), 1, maxBytes, before -> {
            Optional<Position> previous = afterIndex == startAsked.index()
                    ? Optional.of(startAsked)
                    : before.rows().stream()
                            .findFirst()
                            .map(row -> RaftCodec.readEntry(new ByteSource(row.value()))
                                    .position());
            store.scanSpare(LogKeys.entry(afterIndex + 1), LogKeys.ENTRIES_END, ARCHIVE_ROWS, maxBytes, page -> {
                if (closed) {
                    return;
                }
                List<Entry> entries = page.rows().stream()
                        .map(row -> RaftCodec.readEntry(new ByteSource(row.value())))
                        .toList();
                boolean whole = previous.isPresent()
                        && !entries.isEmpty()
                        && entries.getFirst().index() == afterIndex + 1;
                done.accept(new Archived(previous.orElse(Position.START), whole ? entries : List.of()));
                answered.run();
            });
        });
    }

    /** The total size of all entries that have been cut from the front of the log. */
    long startBytes() {
        return start.bytes();
    }

    void tablesFlushed(LogMark upTo) {
        flushes.addLast(upTo);
    }

    /** Deletes entries that the tables have flushed, keeping at least the given size where it can tell. */
    void truncate(long appliedBytes, long keepBytes, long durableIndex) {
        LogMark cutAt = damaged.getAsBoolean()
                ? start
                : oldEntries
                        .nextCut(start, appliedBytes - keepBytes)
                        .filter(place -> place.index() <= durableIndex)
                        .orElse(start);
        while (!flushes.isEmpty() && flushes.getFirst().index() <= durableIndex) {
            // If the old entries cannot be read, there may be no place to cut that keeps just enough.
            boolean overgrown = appliedBytes - cutAt.bytes() > 2 * keepBytes;
            if (!overgrown && appliedBytes - flushes.getFirst().bytes() < keepBytes) {
                break;
            }
            cutAt = flushes.removeFirst();
        }
        if (cutAt.index() > start.index()) {
            LOG.debug("Truncating the disk log");
            cut(cutAt, LogKeys.entry(cutAt.index() + 1));
        }
    }

    /** Cuts the log at a place that the tables have flushed, and tells whether the files have lost what came before. */
    void eraseThrough(LogMark flushed, Consumer<Boolean> done) {
        if (flushed.index() > start.index()) {
            flushes.removeIf(earlier -> earlier.index() <= flushed.index());
            cut(flushed, LogKeys.entry(flushed.index() + 1));
        }
        if (damaged.getAsBoolean()) {
            done.accept(false);
        } else {
            store.scrub(isDone -> {
                if (!closed) {
                    done.accept(isDone);
                }
            });
        }
    }

    void close() {
        closed = true;
    }

    private void cut(LogMark newStart, byte[] deleteUpTo) {
        start = newStart;
        store.write(
                new WriteBatch().deleteRange(LogKeys.ENTRIES_START, deleteUpTo).put(LogKeys.LOG_START, start.encode()),
                false,
                () -> {});
    }
}
