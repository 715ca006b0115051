package io.twinlog.node.watches;

import io.twinlog.ports.Store;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ChangePage;
import io.twinlog.protocol.DeleteCause;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.ChangeLog;
import io.twinlog.transactions.state.ChangeLog.Segment;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.LoggedEpochs;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.TableWrites;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Consecutive commits of one epoch that were read from the {@link ChangeLog}, with their writes to some tables. */
final class ChangeLogSlice {
    private static final int LEAST_COMMITS = 2048;
    private static final int BYTES_PER_COMMIT = 256;

    private record Write(LoggedCommit commit, int tableId) {}

    private final List<LoggedCommit> commits = new ArrayList<>();
    private final List<String> credentials = new ArrayList<>();
    /** Those that give one of its tables, which was a draft, its name. */
    private final List<LoggedCommit> namings = new ArrayList<>();

    private final List<Write> writes = new ArrayList<>();
    /** For each write, unless its table has been dropped. */
    private List<Optional<byte[]>> rows = List.of();

    private Version through;
    private long bytes;

    private ChangeLogSlice(Version through) {
        this.through = through;
    }

    /** The log must reach {@code after}, both now and when this is done, and the store must have all up to {@code until}. */
    static void read(
            Store store,
            ChangeLog log,
            Version after,
            Version until,
            IntPredicate tables,
            int maxBytes,
            Consumer<ChangeLogSlice> done) {
        ChangeLogSlice slice = new ChangeLogSlice(until);
        if (after.compareTo(until) >= 0 || after.compareTo(log.head().version()) >= 0) {
            done.accept(slice);
            return;
        }
        Segment segment = slice.keepToSegment(log, after);
        byte[] from = Keys.successor(segment.key(ChangeLog.COMMITS, after));
        byte[] to = Keys.successor(segment.key(ChangeLog.COMMITS, slice.through));
        store.scan(from, to, Math.max(LEAST_COMMITS, maxBytes / BYTES_PER_COMMIT), maxBytes, page -> {
            slice.choose(page, tables, maxBytes);
            List<byte[]> keys = slice.writes.stream()
                    .map(write -> segment.key(write.tableId, write.commit.version()))
                    .toList();
            store.get(keys, found -> {
                slice.rows = found;
                done.accept(slice);
            });
        });
    }

    private Segment keepToSegment(ChangeLog log, Version after) {
        Iterator<Segment> newestFirst = log.segments().reversed().iterator();
        Segment segment = newestFirst.next();
        for (; segment.after().compareTo(after) > 0; segment = newestFirst.next()) {
            through = earlier(through, segment.after());
        }
        return segment;
    }

    private static Version earlier(Version one, Version other) {
        return Collections.min(List.of(one, other));
    }

    private void choose(Store.Page page, IntPredicate tables, int maxBytes) {
        for (StoredRow row : page.rows()) {
            ByteSource stored = new ByteSource(row.value());
            LoggedCommit commit = LoggedCommit.read(stored);
            if (bytes >= maxBytes || (!commits.isEmpty() && commit.version().epoch() != epoch())) {
                break;
            }
            commits.add(commit);
            credentials.add(ChangeLog.credentialAfter(stored));
            SchemaChange change = commit.schemaChange();
            if (change != null && tables.test(change.finishedDraft())) {
                namings.add(commit);
            }
            for (LoggedCommit.Part part : commit.parts()) {
                if (tables.test(part.tableId())) {
                    writes.add(new Write(commit, part.tableId()));
                    bytes += part.bytes();
                }
            }
        }
        if (page.more() || commits.size() < page.rows().size()) {
            through = commits.getLast().version();
        }
    }

    private long epoch() {
        return commits.isEmpty() ? 0 : commits.getFirst().version().epoch();
    }

    List<LoggedCommit> commits() {
        return commits;
    }

    Version through() {
        return through;
    }

    long bytes() {
        return bytes;
    }

    /** For a slice of all tables. */
    RedoPage forBackup(ChangeLog log, Schema schema, long expiryMillis, ClientConnection reader) {
        // Release 0.8 counts on a gap at an era. Its links would not note that commits may have been undone.
        boolean endsAtEra = reader.protocolVersion() < Wire.RELEASE_0_9_VERSION
                && commits.stream().anyMatch(LoggedCommit::beginsEra);
        if (endsAtEra
                || rows.contains(Optional.<byte[]>empty())
                || hasUnawaitedDroppedValues(log, schema, log.backups().of(reader.principal()))) {
            return new RedoPage(true, through, log.head(), 0, List.of());
        }
        return new RedoPage(false, through, log.head(), expiryMillis, records());
    }

    /** For a slice of all tables. A table that was dropped may have no rows left. */
    List<RedoRecord> records() {
        Iterator<Optional<byte[]>> stored = rows.iterator();
        List<RedoRecord> records = new ArrayList<>();
        for (LoggedCommit commit : commits) {
            List<byte[]> newRows = new ArrayList<>();
            commit.parts()
                    .forEach(_ -> newRows.add(
                            stored.next().map(TableWrites::newRowsOf).orElse(new byte[0])));
            records.add(new RedoRecord(commit, newRows, credentials.get(records.size())));
        }
        return records;
    }

    /** @param schema has all of the slice's tables, and is no older than the disk's */
    ChangePage forWatch(
            Version after, Version until, byte[] prefix, Schema schema, DiskState disk, HistoryPosition published) {
        LoggedEpochs epochs = disk.changeLog().epochs();
        List<ChangePage.Run> runs = new ArrayList<>();
        Map<Table, Table> shown = new HashMap<>();
        Predicate<LoggedCommit> isWanted = commit ->
                commit.version().compareTo(after) > 0 && commit.version().compareTo(until) <= 0;
        LoggedCommit naming = namings.stream().filter(isWanted).findFirst().orElse(null);
        if (naming != null) {
            int previous = commits.indexOf(naming) - 1;
            return previous >= 0 && isWanted.test(commits.get(previous))
                    ? forWatch(after, commits.get(previous).version(), prefix, schema, disk, published)
                    : ChangePage.gapThrough(naming.version(), seenOf(naming.version(), disk, published));
        }
        for (int i = 0; i < writes.size(); i++) {
            LoggedCommit commit = writes.get(i).commit;
            if (!isWanted.test(commit)) {
                continue;
            }
            Table latest = Objects.requireNonNull(schema.withId(writes.get(i).tableId));
            Table then = disk.tableOfCommit(commit.version(), latest.id());
            if (then == null || rows.get(i).isEmpty()) {
                return ChangePage.gapThrough(until, seenOf(until, disk, published));
            }
            List<Reply.Change> changes = changesIn(rows.get(i).orElseThrow(), commit, prefix, latest, schema);
            if (!changes.isEmpty()) {
                runs.add(new ChangePage.Run(shown.computeIfAbsent(then, _ -> Delivery.asShown(then, latest)), changes));
            }
        }
        Version end = earlier(epochs.pastEnd(through), until);
        long epoch = commits.stream().anyMatch(isWanted) ? epoch() : 0;
        return new ChangePage(false, end, epoch, epochs.sureThrough(epoch), seenOf(end, disk, published), runs);
    }

    /** What a watcher that has got so far may know of that epoch. This node's disk may not yet have heard of its end. */
    static HistoryPosition seenOf(Version through, DiskState disk, HistoryPosition published) {
        HistoryPosition end = disk.changeLog().epochs().endOf(through.epoch());
        return published.history().epoch() == through.epoch()
                ? published
                : new HistoryPosition(end.history(), Math.min(end.diskIndex(), disk.settledThrough()));
    }

    private static List<Reply.Change> changesIn(
            byte[] stored, LoggedCommit commit, byte[] prefix, Table latest, Schema schema) {
        List<Reply.Change> changes = new ArrayList<>();
        DeleteCause cause = commit.isExpiry() ? DeleteCause.EXPIRY : DeleteCause.DELETE;
        TableWrites.forEach(
                stored,
                prefix,
                (key, oldValue, newValue) -> changes.add(new Reply.Change(
                        commit.version().position(),
                        key,
                        oldValue,
                        newValue,
                        newValue == null ? cause : null,
                        commit.position().timeMillis(),
                        0)));
        return Delivery.redacted(changes, latest, schema);
    }

    /** Checksums keep a backup's rows from being redacted, so those values go only to a follower that had begun by then. */
    private boolean hasUnawaitedDroppedValues(ChangeLog log, Schema schema, BackupProgress callers) {
        Set<Integer> dropped = log.dropsNotAwaitedBy(callers);
        boolean[] found = {writes.stream().anyMatch(write -> dropped.contains(write.tableId))};
        for (int i = 0; i < writes.size() && !found[0]; i++) {
            Table table = schema.withId(writes.get(i).tableId);
            if (table != null
                    && Redaction.isNeededFor(table)
                    && !callers.mayHaveBegunBefore(writes.get(i).commit.version())) {
                TableWrites.forEach(
                        rows.get(i).orElseThrow(),
                        new byte[0],
                        (_, _, row) -> found[0] |=
                                row != null && !Arrays.equals(row, Redaction.apply(table, row, schema, _ -> true)));
            }
        }
        return found[0];
    }
}
