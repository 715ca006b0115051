package io.twinlog.server.backup;

import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import io.twinlog.server.storage.BackupPosition;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.CallId;
import io.twinlog.transactions.state.ChangeLog;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.CommitSummary;
import io.twinlog.transactions.state.CommitTime;
import io.twinlog.transactions.state.DiskCommand;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.SiteProgress;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.StoredState;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.TableWrites;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The real state of a disk log over a map. Each commit has an id, which it carries as its time of expiry. */
final class ModelCluster {
    static final long ID = 77;

    private final DiskState disk = new DiskState();
    private NavigableMap<byte[], byte[]> store = new TreeMap<>(Arrays::compareUnsigned);
    private List<Long> commits = new ArrayList<>();
    private long index;
    private long highestEpoch;
    private long lastId;
    private long clockShiftMillis;

    ModelCluster() {
        beginEra();
    }

    static long idOf(RedoRecord record) {
        return record.commit().position().expiryMillis();
    }

    /** Those that the tables hold, settled or not. */
    List<Long> commits() {
        return List.copyOf(commits);
    }

    long wallMillis() {
        return 1_000_000 + 2000 * lastId + clockShiftMillis;
    }

    void shiftClock(long millis) {
        clockShiftMillis = millis;
    }

    /** As in a real cluster, the clock gives its epoch. */
    void beginEraNow() {
        highestEpoch = wallMillis() - 1;
        beginEra();
    }

    void beginEra() {
        WriteBatch effects = new WriteBatch();
        disk.reset(++index, ++highestEpoch, effects);
        disk.beginEra(index, highestEpoch, effects);
        write(effects);
        lastId++;
        apply(new DiskCommand.Register(disk.registration() + 1));
        report(BackupProgress.UNNAMED, Version.ZERO);
    }

    /** Running it puts the disks back, unknown to the cluster. */
    Runnable snapshot() {
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(store);
        List<Long> held = commits();
        return () -> {
            store = new TreeMap<>(rows);
            commits = new ArrayList<>(held);
            disk.load(stateRows());
        };
    }

    void report(long follower, Version followed) {
        BackupProgress progress =
                disk.changeLog().backups().updatedBy(new BackupProgress(Map.of(follower, followed), 0, 0));
        apply(new DiskCommand.TendChangeLog(
                disk.registration(), wallMillis(), new Version(disk.epoch(), 0), false, 0, progress, 1, false));
    }

    /** Writes a row, or drops the table and makes another. Returns the version that settling will give it. */
    Version commit(boolean replacesTable) {
        Schema schema = stored().schema();
        ByteSink writes = new ByteSink();
        SchemaChange change = null;
        if (replacesTable || schema.tables().isEmpty()) {
            TableDefinition definition = new TableDefinition(
                    "t", Storage.DISK, List.of(new Column("k", ColumnType.STRING)), List.of("k"), true);
            change = new SchemaChange.Edit(
                    new SchemaEdit(
                            schema.revision(),
                            schema.revision() + 1,
                            schema.nextId() + 1,
                            schema.tables().stream().map(Table::id).toList(),
                            List.of(new Table(schema.nextId(), definition, List.of()))),
                    "");
        } else {
            byte[] row = new ByteSink().writeLong(lastId).toByteArray();
            Writes.append(writes, TableRef.of(schema.tables().getFirst()), row, row, row);
        }
        return commit(change, writes);
    }

    Version follow(SiteProgress progress) {
        return follow(progress, null);
    }

    /** As a link's step does, it writes a row and the site's record. A link of release 0.8 adds no summary. */
    Version follow(SiteProgress progress, @Nullable CommitSummary summary) {
        ByteSink writes = siteRecord(SiteRecord.Phase.FOLLOWING, progress);
        byte[] row = new ByteSink().writeLong(lastId).toByteArray();
        Writes.append(writes, TableRef.of(stored().schema().tables().getFirst()), row, row, null);
        if (summary != null) {
            ByteSink copied = new ByteSink();
            summary.write(copied);
            Writes.append(writes, TableRef.COPIED, SiteRecord.key(), copied.toByteArray(), null);
        }
        return commit(null, writes);
    }

    /** Writes only the site's record. */
    Version turn(SiteRecord.Phase phase, SiteProgress progress) {
        return commit(null, siteRecord(phase, progress));
    }

    /** From then on it keeps its change log through an era. */
    void pair() {
        commit(
                null,
                siteRecord(SiteRecord.inEffect(null, ID, 0)
                        .pairedWith(ID + 1, 0, ID)
                        .confirmedIn(disk.epoch())));
    }

    private static ByteSink siteRecord(SiteRecord.Phase phase, SiteProgress progress) {
        return siteRecord(SiteRecord.inEffect(null, ID, 0).turning(phase, 0, progress));
    }

    private static ByteSink siteRecord(SiteRecord record) {
        ByteSink writes = new ByteSink();
        Writes.append(writes, TableRef.SITE, SiteRecord.key(), record.encode(), null);
        return writes;
    }

    void resetTo(long epoch) {
        WriteBatch effects = new WriteBatch();
        highestEpoch = epoch;
        disk.reset(++index, epoch, effects);
        write(effects);
        apply(new DiskCommand.Register(disk.registration() + 1));
    }

    private Version commit(@Nullable SchemaChange change, ByteSink writes) {
        commits.add(++lastId);
        apply(new DiskCommand.Commit(
                disk.registration(),
                new CallId(0, 0),
                new byte[0],
                change,
                writes.toByteArray(),
                new CommitTime(wallMillis(), lastId, 0)));
        return new Version(
                disk.epoch(), head().version().position() + disk.outbox().size());
    }

    void settle() {
        while (!disk.outbox().isEmpty()) {
            apply(new DiskCommand.Settle(
                    disk.registration(), List.of(head().version().position() + 1), List.of(), List.of()));
        }
    }

    BackupPosition position() {
        StoredState state = stored();
        return new BackupPosition(ID, head(), state.unsettledCommits().size(), 0, state.unsettledCommits());
    }

    RedoPage pageAfter(ChangePosition start) {
        boolean isGap = !disk.changeLog().reaches(start.version());
        ChangeLog.Segment segment = disk.changeLog().segments().getFirst();
        List<RedoRecord> records = new ArrayList<>();
        for (byte[] value : store.subMap(
                        segment.key(ChangeLog.COMMITS, start.version()),
                        false,
                        segment.key(ChangeLog.COMMITS + 1, Version.ZERO),
                        false)
                .values()) {
            LoggedCommit commit = LoggedCommit.read(new ByteSource(value));
            List<byte[]> newRows = new ArrayList<>();
            for (LoggedCommit.Part part : commit.parts()) {
                byte[] rows = store.get(segment.key(part.tableId(), commit.version()));
                isGap |= rows == null;
                newRows.add(rows == null ? new byte[0] : TableWrites.newRowsOf(rows));
            }
            records.add(new RedoRecord(commit, newRows));
        }
        return new RedoPage(isGap, head().version(), head(), 0, records);
    }

    private ChangePosition head() {
        return disk.changeLog().head();
    }

    private StoredState stored() {
        StoredState state = new StoredState();
        stateRows().forEach(state::add);
        return state;
    }

    private List<StoredRow> stateRows() {
        return store.entrySet().stream()
                .filter(row -> row.getKey()[0] == StoreKeys.ENGINE)
                .map(row -> new StoredRow(row.getKey(), row.getValue()))
                .toList();
    }

    private void apply(DiskCommand command) {
        WriteBatch effects = new WriteBatch();
        disk.apply(++index, command.encode(), effects);
        write(effects);
    }

    private void write(WriteBatch effects) {
        for (var change : effects.changes()) {
            switch (change) {
                case WriteBatch.Put(byte[] key, byte[] value) -> store.put(key, value);
                case WriteBatch.Delete(byte[] key) -> store.remove(key);
                case WriteBatch.DeleteRange(byte[] from, byte[] to) ->
                    store.subMap(from, to).clear();
            }
        }
    }
}
