package io.twinlog.core.watches;

import io.twinlog.core.callers.ClientConnection;
import io.twinlog.core.cluster.Logs;
import io.twinlog.core.state.MemoryEntry;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.state.OldRows;
import io.twinlog.core.state.PastTables;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeptResults;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableIdentity;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.WatchTarget;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Every watch on this node. A live watch is fed as entries are applied. One that starts in the past, or whose client
 * is slow, holds only its place in the history and reads from there; if that place is dropped, it is told of the gap.
 */
public final class Watches implements AutoCloseable {
    private static final long PROGRESS_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long CONGESTED_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int CATCH_UP_BYTES_PER_PASS = 512 << 10;

    /** The most watches fit while their prefixes average 128 bytes. */
    private static final long MOST_HEAP_BYTES = 20 << 20;

    private static final int MOST_SHOWN_TABLES = 32;

    private record Shown(Table latest, Table table) {}

    private final Map<Table, Shown> shownTables = new HashMap<>();
    private final Freshness freshness;
    private final History history;
    private final Supplier<MemoryState> memory;
    private final Audience live = new Audience();
    private final SequencedSet<Watch> behind = new LinkedHashSet<>();
    private final Map<ClientConnection, Map<Long, Watch>> byConnection = new LinkedHashMap<>();

    private Version applied = Version.ZERO;
    private long heapBytes;
    private long nextProgressNanos;
    private long nextCatchUpNanos;

    /** @param whenCurrent runs an action once this node has applied all that was acknowledged until now, or never */
    public Watches(Logs logs, long historyBytes, Consumer<Runnable> whenCurrent, Supplier<MemoryState> memory) {
        this.memory = memory;
        this.freshness = new Freshness(whenCurrent);
        this.history = new History(logs, historyBytes);
    }

    public int count() {
        return live.all().size() + behind.size();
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
        byte[] prefix = Keys.encodePrefix(table, command.prefix());
        if (after.compareTo(applied) > 0) {
            throw ErrorCode.BAD_REQUEST.failure("version " + after + " is in the future; the latest is " + applied);
        }
        if (count() >= Limits.WATCHES_PER_NODE) {
            throw ErrorCode.OVERLOADED.failure("this node serves its limit of " + Limits.WATCHES_PER_NODE + " watches");
        }
        Map<Long, Watch> siblings = byConnection.computeIfAbsent(connection, _ -> new LinkedHashMap<>());
        Failure.checkLimit(siblings.size() + 1L, Limits.WATCHES_PER_CONNECTION, "watches on a connection");
        cancel(connection, sequence);
        Watch watch = new Watch(connection, sequence, table, prefix, after);
        if (heapBytes + watch.heapBytes() > MOST_HEAP_BYTES) {
            throw ErrorCode.OVERLOADED.failure("the prefixes of this node's watches are too long for it to take more");
        }
        heapBytes += watch.heapBytes();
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
            watch.nextRecord = history.firstAfter(after.position());
            behind.add(watch);
        }
    }

    /** No table has had a version in epoch zero, so a watch from there gets its table only after its reset. */
    private WatchTarget targetOf(Table table, Version after) {
        if (after.epoch() == 0) {
            return WatchTarget.UNKNOWN;
        }
        TableIdentity identity = schema().identities().of(table.id());
        return new WatchTarget(
                table.id(), identity.madeIn(), identity.nameFreedAt().compareTo(after) > 0);
    }

    private Schema schema() {
        return memory.get().committed().schema();
    }

    private PastTables past() {
        return memory.get().pastTables();
    }

    public void cancel(ClientConnection connection, long sequence) {
        Map<Long, Watch> siblings = byConnection.get(connection);
        Watch watch = siblings == null ? null : siblings.remove(sequence);
        if (watch != null) {
            heapBytes -= watch.heapBytes();
            live.remove(watch);
            behind.remove(watch);
        }
    }

    public void cancelAll(ClientConnection connection) {
        List.copyOf(byConnection.getOrDefault(connection, Map.of()).keySet())
                .forEach(sequence -> cancel(connection, sequence));
        byConnection.remove(connection);
    }

    /** The tables now stand at this version with no known past: a new epoch, or a copy. */
    public void restartAt(Version version) {
        Reply.WatchEnd why = version.epoch() > applied.epoch() ? Reply.WatchEnd.RESET : Reply.WatchEnd.UNAVAILABLE;
        applied = version;
        history.clear();
        endAll(why);
    }

    /** Takes a committed entry, and the rows that it replaced. */
    public void onApplied(long logIndex, byte[] entry, OldRows oldRows, long lastPosition) {
        if (lastPosition == applied.position()) {
            return;
        }
        long before = applied.position();
        applied = new Version(applied.epoch(), lastPosition);
        history.add(logIndex, lastPosition, oldRows);
        if (live.all().isEmpty()) {
            return;
        }
        for (Audience.News news : live.read(entry, oldRows)) {
            Watch watch = news.watch();
            if (watch.connection.congested()) {
                live.remove(watch);
                watch.position = before;
                watch.nextRecord = history.next() - 1;
                behind.add(watch);
            } else {
                deliver(news, lastPosition);
            }
        }
    }

    private void deliver(Audience.News news, long through) {
        Watch watch = news.watch();
        if (news.tableDropped()) {
            end(watch, Reply.WatchEnd.TABLE_DROPPED);
            return;
        }
        long position = news.changes().getLast().position();
        Table latest = schema().withId(watch.table.id());
        latest = latest != null
                ? latest
                : Objects.requireNonNullElse(past().droppedAfter(position, watch.table.name()), watch.table);
        Table shown = shown(Objects.requireNonNullElse(past().at(position, latest.id()), latest), latest);
        if (!shown.equals(watch.told)) {
            watch.told = shown;
            watch.connection.send(new Reply.WatchedTable(watch.sequence, shown));
        }
        watch.send(redacted(news.changes(), latest), through);
    }

    /** The table with the names of the changes' time, and without the columns that are blank in them. Its watches share it. */
    private Table shown(Table then, Table latest) {
        Shown known = shownTables.get(then);
        if (known == null || !known.latest.equals(latest)) {
            Schema alone = Schema.ofOnly(List.of(KeptResults.lessDropped(then, latest)));
            known = new Shown(latest, alone.withoutRowData().tables().getFirst());
            if (shownTables.size() == MOST_SHOWN_TABLES) {
                shownTables.clear();
            }
            shownTables.put(then, known);
        }
        return known.table;
    }

    /** A watch has no use for kept results, so it gets none. */
    private List<Reply.Change> redacted(List<Reply.Change> changes, Table table) {
        Schema schema = schema();
        if (!Redaction.isNeededFor(table)) {
            return changes;
        }
        return changes.stream()
                .map(change -> new Reply.Change(
                        change.position(),
                        change.key(),
                        redacted(change.oldValue(), table, schema),
                        redacted(change.newValue(), table, schema),
                        change.cause()))
                .toList();
    }

    private static byte @Nullable [] redacted(byte @Nullable [] value, Table table, Schema schema) {
        return value == null ? null : Redaction.apply(table, value, schema, _ -> false);
    }

    /** Returns the nanoseconds until it has more to do. */
    public long poll(long nowNanos) {
        if (count() == 0) {
            freshness.assume(nowNanos);
        } else if (!freshness.check(nowNanos)) {
            endAll(Reply.WatchEnd.UNAVAILABLE);
        }
        if (count() == 0) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextProgressNanos) {
            nextProgressNanos = nowNanos + PROGRESS_PERIOD_NANOS;
            live.all().forEach(watch -> watch.advance(applied.position()));
        }
        if (!behind.isEmpty() && nowNanos >= nextCatchUpNanos) {
            long bytes = 0;
            for (int turns = behind.size(); turns > 0 && bytes < CATCH_UP_BYTES_PER_PASS; turns--) {
                bytes += catchUp(behind.removeFirst());
            }
            nextCatchUpNanos = bytes > 0 ? nowNanos : nowNanos + CONGESTED_RETRY_NANOS;
        }
        return (behind.isEmpty() ? nextProgressNanos : nextCatchUpNanos) - nowNanos;
    }

    /** Returns the bytes of log that it read. */
    private long catchUp(Watch watch) {
        Audience alone = new Audience();
        alone.add(watch);
        long bytes = 0;
        while (watch.position < applied.position()) {
            if (bytes >= CATCH_UP_BYTES_PER_PASS || watch.connection.congested()) {
                behind.add(watch);
                return bytes;
            }
            long number = watch.nextRecord++;
            History.Applied record = history.get(number);
            if (record == null
                    || !past().reaches(watch.position, watch.table.name())
                    || new MemoryEntry(record.entry()).position() > watch.position) {
                end(watch, Reply.WatchEnd.GAP);
                return bytes;
            }
            bytes += record.entry().length + 64L;
            if (alone.mayHaveNews(record.entry())) {
                OldRows oldRows = history.oldRows(number);
                bytes += oldRows.shares().stream()
                        .mapToLong(ByteSource::remaining)
                        .sum();
                for (Audience.News news : alone.read(record.entry(), oldRows)) {
                    deliver(news, record.lastPosition());
                    if (news.tableDropped()) {
                        return bytes;
                    }
                }
            }
            watch.position = record.lastPosition();
        }
        watch.advance(applied.position());
        live.add(watch);
        return bytes;
    }

    private void endAll(Reply.WatchEnd why) {
        byConnection.values().stream()
                .flatMap(watches -> watches.values().stream())
                .toList()
                .forEach(watch -> end(watch, why));
    }

    private void end(Watch watch, Reply.WatchEnd why) {
        cancel(watch.connection, watch.sequence);
        watch.connection.send(new Reply.WatchEnded(watch.sequence, why, applied));
    }

    @Override
    public void close() {
        history.close();
    }
}
