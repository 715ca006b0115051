package io.twinlog.node.watches;

import io.twinlog.cluster.Logs;
import io.twinlog.ports.Clock;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.ReplacedRows;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableIdentity;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.WatchTarget;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.admission.Places;
import io.twinlog.transactions.state.ChangeLog;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.OldRows;
import io.twinlog.transactions.state.Outcomes;
import io.twinlog.transactions.state.PastTables;
import io.twinlog.transactions.state.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Every watch on this node. A live watch is fed as entries are applied. One that starts in the past, or whose client
 * is slow, holds only its place in the history and reads from there; if that place is dropped, it is told of the gap.
 */
public final class WatchService implements AutoCloseable {
    private static final long PROGRESS_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** After batches have gone to many watches, the next gather for so long for each of them. That bounds the replies in a second. */
    private static final long GATHER_NANOS_PER_WATCH = TimeUnit.MICROSECONDS.toNanos(200);

    private static final long LONGEST_GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** The most watches fit while their prefixes average 128 bytes. */
    private static final long MOST_HEAP_BYTES = 20 << 20;

    private final Freshness freshness;
    private final ChangeHistory history;
    private final Supplier<MemoryState> memory;
    private final DiskState disk;
    private final Clock clock;
    private final Delivery delivery;
    private final WatchCursor live;
    private final CatchUp catchUp;
    private final HeldWatches held;
    private final Map<ClientConnection, Map<Long, WatchStream>> byConnection = new LinkedHashMap<>();

    private final Places places = new Places(Limits.WATCHES_PER_NODE);
    private final Places heapBytes = new Places(MOST_HEAP_BYTES);
    private Version applied = Version.ZERO;
    private long nextProgressNanos;
    private long nextFlushNanos = Long.MIN_VALUE;

    /** @param whenCurrent runs an action once this node has applied all that was acknowledged until now, or never */
    public WatchService(
            Logs logs,
            Clock clock,
            long historyBytes,
            Consumer<Runnable> whenCurrent,
            Supplier<MemoryState> memory,
            DiskState disk) {
        this.disk = disk;
        this.memory = memory;
        this.freshness = new Freshness(whenCurrent);
        this.history = new ChangeHistory(logs, historyBytes);
        this.clock = clock;
        Output output = new Output();
        live = new WatchCursor(output, this::outcomes, 2);
        catchUp = new CatchUp(history, this::past, this::outcomes, output, this::onCaughtUp);
        held = new HeldWatches(memory, catchUp::add, watch -> end(watch, Reply.WatchEnd.GAP));
        delivery = new Delivery(memory, this::onCongested);
    }

    public int count() {
        return (int) places.taken();
    }

    public long historyBytes() {
        return history.bytes();
    }

    public void resizeHistory(long bytes) {
        history.resize(bytes);
    }

    /** Answers the call, or throws a {@link Failure}. This node must have applied all that was acknowledged before it. */
    public void start(ClientConnection connection, long sequence, Command.Watch command) {
        Version after = command.after() == null ? applied : command.after();
        // A watch that resumes from before a drop has the last changes of that table still to get.
        Table dropped =
                after.epoch() == applied.epoch() ? past().droppedAfter(after.position(), command.table()) : null;
        Table table = dropped != null ? dropped : schema().table(command.table());
        Optional<ReplacedRows> replaced =
                command.lastIsStart() ? Optional.empty() : ReplacedRows.inPrefix(command.prefix());
        int column = replaced.map(rows -> rows.columnIn(table))
                .orElse(command.lastIsStart() ? WatchStream.BY_START : WatchStream.BY_KEY);
        byte[] prefix = replaced.map(ReplacedRows::encodedText).orElseGet(() -> encodePrefix(table, command, after));
        if (after.compareTo(applied) > 0) {
            throw ErrorCode.BAD_REQUEST.failure("version " + after + " is in the future; the latest is " + applied);
        }
        if (!places.hasRoom(connection.principal(), 1)) {
            throw ErrorCode.OVERLOADED.failure("this node serves its limit of " + Limits.WATCHES_PER_NODE + " watches");
        }
        Map<Long, WatchStream> siblings = byConnection.computeIfAbsent(connection, _ -> new LinkedHashMap<>());
        Failure.checkLimit(siblings.size() + 1L, Limits.WATCHES_PER_CONNECTION, "watches on a connection");
        cancel(connection, sequence);
        WatchStream watch = new WatchStream(
                connection,
                sequence,
                table,
                column,
                replaced.filter(ReplacedRows::deleted).isPresent(),
                prefix,
                after.position());
        if (!heapBytes.hasRoom(connection.principal(), watch.heapBytes())) {
            throw ErrorCode.OVERLOADED.failure("the prefixes of this node's watches are too long for it to take more");
        }
        places.add(connection.principal(), 1);
        heapBytes.add(connection.principal(), watch.heapBytes());
        siblings.put(sequence, watch);
        connection.send(new Reply.Done(
                sequence,
                after.epoch(),
                after.position(),
                targetOf(table, after).encode()));
        if (after.epoch() < applied.epoch()) {
            end(watch, Reply.WatchEnd.RESET);
        } else if (after.equals(applied)) {
            connection.send(new Reply.Changes(sequence, table.id(), List.of(), applied));
            live.add(watch);
        } else {
            catchUp.add(watch);
        }
    }

    private byte[] encodePrefix(Table table, Command.Watch command, Version after) {
        try {
            return command.lastIsStart()
                    ? Keys.encodeStart(table, command.prefix())
                    : Keys.encodePrefix(table, command.prefix());
        } catch (Failure misfit) {
            throw targetOf(table, after).isSuccessor()
                    ? ErrorCode.NO_SUCH_TABLE.failure("the table " + table.name() + " was dropped")
                    : misfit;
        }
    }

    /** No table has had a version in epoch zero, so a watch from there gets its table only after its reset. */
    private WatchTarget targetOf(Table table, Version after) {
        if (after.epoch() == 0) {
            return WatchTarget.UNKNOWN;
        }
        TableIdentity identity = schema().identities().of(table.id());
        return new WatchTarget(
                table.id(),
                identity.madeIn(),
                identity.nameFreedAt().compareTo(after) > 0,
                memory.get().published(),
                mayMeanAnotherTable(table, after) ? applied : Version.ZERO);
    }

    /** Old feature levels kept no full record of drops. See journal/bugs/a-watch-from-before-the-migration.md. */
    private boolean mayMeanAnotherTable(Table table, Version after) {
        Identities known = schema().identities();
        ChangeLog log = disk.changeLog();
        if (!known.precedesMigration(after) || after.equals(applied)) {
            return false;
        } else if (after.position() == 0
                && after.epoch() > 1
                && TableRef.of(table).onDisk()
                && !log.hasEveryCommit()) {
            // An older release may have told of this reset a reader that took the table for one in memory.
            return true;
        } else if (after.epoch() == applied.epoch() && past().reaches(after.position())) {
            return false;
        }
        return known.isDropInDoubt(table.id(), after)
                || !(known.recordsDropsAfter(after) || log.reaches(after) || log.hasEveryCommit());
    }

    private Schema schema() {
        return memory.get().committed().schema();
    }

    private Outcomes outcomes() {
        return memory.get().outcomes();
    }

    private PastTables past() {
        return memory.get().pastTables();
    }

    public void cancel(ClientConnection connection, long sequence) {
        Map<Long, WatchStream> siblings = byConnection.get(connection);
        WatchStream watch = siblings == null ? null : siblings.remove(sequence);
        if (watch != null) {
            places.add(connection.principal(), -1);
            heapBytes.add(connection.principal(), -watch.heapBytes());
            if (watch.cursor != null) {
                watch.cursor.remove(watch);
            } else {
                catchUp.remove(watch);
                held.remove(watch);
            }
        }
    }

    public void cancelAll(ClientConnection connection) {
        List.copyOf(byConnection.getOrDefault(connection, Map.of()).keySet())
                .forEach(sequence -> cancel(connection, sequence));
        byConnection.remove(connection);
    }

    /** The tables now stand at this version with no known past: a new epoch, or a copy. */
    public void restartAt(Version version) {
        // A fenced site's watchers keep their places, and hear of the reset from the next primary.
        boolean isReset = version.epoch() > applied.epoch() && !Generations.isStandby(version.epoch());
        Reply.WatchEnd why = isReset ? Reply.WatchEnd.RESET : Reply.WatchEnd.UNAVAILABLE;
        applied = version;
        history.clear();
        endAll(why);
    }

    /** Takes a committed entry, and the rows that it replaced. */
    public void onApplied(
            long logIndex, ByteBuffer entry, OldRows oldRows, long lastPosition, long publishedDiskIndex) {
        if (lastPosition == applied.position()) {
            return;
        }
        applied = new Version(applied.epoch(), lastPosition, publishedDiskIndex);
        history.add(logIndex, applied, oldRows);
        catchUp.onApplied(entry, oldRows);
        if (!live.isEmpty()) {
            live.read(entry, () -> oldRows, applied);
        }
    }

    private void onCongested(WatchStream watch) {
        Objects.requireNonNull(watch.cursor).remove(watch);
        catchUp.add(watch);
    }

    private void onCaughtUp(WatchStream watch) {
        watch.position = applied.position();
        watch.reportProgress(applied);
        live.add(watch);
    }

    /** Returns the nanoseconds until it has more to do. */
    public long poll(long nowNanos) {
        if (count() == 0) {
            freshness.assume(nowNanos);
        } else if (!freshness.check(nowNanos)) {
            endAll(Reply.WatchEnd.UNAVAILABLE);
        }
        held.poll(nowNanos, freshness.provedNanos());
        if (count() == 0) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextProgressNanos) {
            nextProgressNanos = nowNanos + PROGRESS_PERIOD_NANOS;
            live.flush();
            byConnection.forEach((connection, watches) -> reportProgress(connection, watches.values()));
        }
        catchUp.poll(nowNanos);
        return nextProgressNanos - nowNanos;
    }

    /** Sends the batches that several watches share, if they are due. Returns the nanoseconds until it has more to do. */
    public long endPass() {
        if (count() == 0) {
            return Long.MAX_VALUE;
        }
        long now = clock.nowNanos();
        if (live.holdsChanges() && now >= nextFlushNanos) {
            nextFlushNanos = now + Math.min(live.flush() * GATHER_NANOS_PER_WATCH, LONGEST_GATHER_NANOS);
        }
        long lagging = held.hasSettled() ? 0 : catchUp.waitNanos(now);
        return Math.min(lagging, live.holdsChanges() ? nextFlushNanos - now : Long.MAX_VALUE);
    }

    /** The live cursor must hold no changes. */
    private void reportProgress(ClientConnection connection, Collection<WatchStream> watches) {
        if (connection.congested()) {
            return;
        }
        List<Long> lagging = new ArrayList<>();
        boolean moved = false;
        for (WatchStream watch : watches) {
            if (!live.equals(watch.cursor)) {
                lagging.add(watch.sequence);
            } else {
                moved |= watch.sentThrough < applied.position();
                watch.noteSent(applied.position());
            }
        }
        if (moved) {
            connection.send(new Reply.WatchProgress(applied, lagging));
        }
    }

    private void endAll(Reply.WatchEnd why) {
        byConnection.values().stream()
                .flatMap(watches -> watches.values().stream())
                .toList()
                .forEach(watch -> end(watch, why));
    }

    private void end(WatchStream watch, Reply.WatchEnd why) {
        cancel(watch.connection, watch.sequence);
        watch.connection.send(new Reply.WatchEnded(watch.sequence, why, applied));
    }

    @Override
    public void close() {
        history.close();
    }

    private final class Output implements WatchCursor.Output {
        @Override
        public void send(List<WatchStream> watches, List<Reply.Change> changes, Version through) {
            delivery.send(watches, changes, through);
        }

        /** A client takes this for the version of the drop only if the progress comes just before it. */
        @Override
        public void endAsDropped(WatchStream watch, long position) {
            cancel(watch.connection, watch.sequence);
            watch.connection.send(new Reply.Changes(
                    watch.sequence, watch.table.id(), List.of(), new Version(applied.epoch(), position - 1)));
            watch.connection.send(new Reply.WatchEnded(
                    watch.sequence, Reply.WatchEnd.TABLE_DROPPED, new Version(applied.epoch(), position)));
        }

        @Override
        public void holdUntilSettled(WatchStream watch, long diskIndex) {
            held.add(watch, diskIndex);
        }

        @Override
        public void defer(WatchStream watch) {
            catchUp.add(watch);
        }

        @Override
        public void end(WatchStream watch, Reply.WatchEnd why) {
            WatchService.this.end(watch, why);
        }
    }
}
