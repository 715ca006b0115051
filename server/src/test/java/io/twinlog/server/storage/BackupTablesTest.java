package io.twinlog.server.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.twinlog.client.TableBuilder;
import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import io.twinlog.raft.Position;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.CallId;
import io.twinlog.transactions.state.DiskCommand;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.TableWrites;
import io.twinlog.transactions.state.Writes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A column is dropped while its values are in a row, in a result that waits for its client, and in a commit that is not settled. */
class BackupTablesTest {
    private static final long MEMORY_BYTES = 16 << 20;
    private static final TableChange DROP = TableChange.NONE.drop("secret");

    // These do not compress, so they would be in the file as they are.
    private static final String IN_A_ROW = "q8Zr2LxV0mKe";
    private static final String IN_A_RESULT = "Tn5wB7cYd3Hs";
    private static final String UNSETTLED = "g1PfU9jOa6Ni";

    private final Table users = new Table(
            Schema.FIRST_TABLE_ID,
            TableBuilder.diskTable("users")
                    .key("k", ColumnType.STRING)
                    .column("secret", ColumnType.STRING)
                    .build(),
            List.of());
    private final DiskState state = new DiskState();
    private final WriteBatch effects = new WriteBatch();

    private void makeHistory(String unsettledKey, TableChange change) {
        Schema created = new Schema(1, users.id() + 1, List.of(users));
        Schema changed = new Schema(2, users.id() + 1, List.of(change.applyTo(users)));
        state.load(List.of());
        apply(new DiskCommand.Register(1));
        changeSchema(Schema.EMPTY, created);
        put("settled", IN_A_ROW, IN_A_RESULT);
        apply(new DiskCommand.Settle(1, List.of(1L, 2L), List.of(), List.of()));
        put(unsettledKey, UNSETTLED, "");
        changeSchema(created, changed);
    }

    private Path backUp(long room, Path data) throws IOException {
        makeHistory("unsettled", DROP);
        return backUpEffects(room, FeatureLevel.HIGHEST, data);
    }

    private Path backUpEffects(long room, int level, Path data) throws IOException {
        StoreFolder folder = new StoreFolder(data.resolve("node"), StoreKind.TABLES, MEMORY_BYTES);
        folder.clean();
        Path checkpoint = folder.newScratch();
        try (Database tables = folder.open()) {
            tables.write(List.of(effects), true);
            tables.checkpoint(checkpoint);
        }
        Path backup = Files.createDirectory(data.resolve("backups")).resolve("backup");
        BackupFile.write(backup, level, new CheckpointReader(folder.withoutDroppedRows(checkpoint, room))::read);

        return backup;
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 0})
    void aBackupHasAllRowsAndNoDroppedValueWhateverRoomItsNodeHas(long room, @TempDir Path data) throws IOException {
        Path backup = backUp(room, data);
        String content = Files.readString(backup, ISO_8859_1);
        assertThat(List.of(IN_A_ROW, IN_A_RESULT, UNSETTLED)).noneMatch(content::contains);
        assertThat(Folders.list(backup.getParent())).containsExactly(backup);
        Restore.from(() -> backup, data.resolve("restored"), 0, _ -> {});
        try (Database restored = new StoreFolder(data.resolve("restored"), StoreKind.TABLES, MEMORY_BYTES).open()) {
            assertThat(restored.scan(DiskKeys.tableStart(users.id()), DiskKeys.tableStart(users.id() + 1), 9, 999, null)
                            .rows())
                    .extracting(StoredRow::key)
                    .containsExactly(
                            DiskKeys.row(users.id(), key("settled")), DiskKeys.row(users.id(), key("unsettled")));
        }
    }

    /** Release 0.7's command wrote the head anew, without the count of commits that had shared an entry. */
    @Test
    void aRestoreMendsTablesWhoseCommitsAreAheadOfTheirLog(@TempDir Path data) throws IOException {
        makeHistory("unsettled", DROP);
        long lastEntry = 2;
        ByteSink applied = new ByteSink();
        RaftCodec.write(new Position(lastEntry, 1), applied);
        effects.put(RestoreMark.appliedKey(), applied.writeVarLong(0).toByteArray());
        Path backup = backUpEffects(Long.MAX_VALUE, FeatureLevel.HIGHEST, data);

        Restore.from(() -> backup, data.resolve("restored"), 0, _ -> {});

        try (Database restored = new StoreFolder(data.resolve("restored"), StoreKind.TABLES, MEMORY_BYTES).open()) {
            byte[] from = {StoreKeys.ENGINE};
            state.load(restored.scan(from, new byte[] {StoreKeys.ENGINE + 1}, 99, 1 << 20, null)
                    .rows());
        }
        assertThat(state.diskIndexOf(lastEntry))
                .isEqualTo(state.settledThrough())
                .isGreaterThan(lastEntry);
    }

    @Test
    void aBackupThatOnlyCountsItsLastCommitsMustHaveWhatTheyWrote(@TempDir Path data) throws IOException {
        Path backup = backUp(Long.MAX_VALUE, data);
        makeHistory("another", DROP);
        assertThatIOException()
                .isThrownBy(() -> restorePresuming(backup, data))
                .withMessageContaining("different histories");
        makeHistory("unsettled", DROP.rename("k", "id"));
        assertThatIOException()
                .isThrownBy(() -> restorePresuming(backup, data))
                .withMessageContaining("different histories");
        makeHistory("unsettled", DROP);
        restorePresuming(backup, data);
    }

    /** Two histories part only at a reset, and may then write the same rows. */
    @Test
    void andNoResetMayLieBeforeThem(@TempDir Path data) throws IOException {
        Path backup = backUp(Long.MAX_VALUE, data);
        makeHistory("unsettled", DROP);
        state.reset(state.applied() + 1, 1, effects);
        RedoRecord afterReset = new RedoRecord(emptyCommitOfThisEpoch(), List.of());

        assertThatIOException()
                .isThrownBy(() -> Restore.from(presuming(backup, List.of(afterReset)), data.resolve("new"), 0, _ -> {}))
                .withMessageContaining("different histories");
    }

    @Test
    void aRestoreMarksItsFolderForTheCommitsThatItRepeats(@TempDir Path data) throws IOException {
        makeHistory("unsettled", DROP);
        Path backup = backUpEffects(Long.MAX_VALUE, FeatureLevel.RELEASE_0_7, data);
        state.reset(state.applied() + 1, 1, effects);
        apply(new DiskCommand.Register(2));
        apply(new DiskCommand.TendChangeLog(2, 500, new Version(1, 0), false, 0, BackupProgress.NONE, 1, false));
        ByteSink writes = new ByteSink();
        Writes.append(writes, TableRef.AUDIT_TRAIL, new Version(1, 1).toBytes(), new byte[1], null);
        apply(new DiskCommand.Commit(2, new CallId(0, 0), new byte[0], null, writes.toByteArray()));
        apply(new DiskCommand.Settle(2, List.of(1L), List.of(), List.of()));
        List<byte[]> newestFirst = changeLogNewestFirst();
        RedoRecord ofLevel7 = new RedoRecord(
                LoggedCommit.read(new ByteSource(newestFirst.getFirst())),
                List.of(TableWrites.newRowsOf(newestFirst.get(1))));
        RestoreSource source = new RestoreSource() {
            @Override
            public Path fullBackup() {
                return backup;
            }

            @Override
            public void forEachCommit(Visitor visitor) throws IOException {
                visitor.visit(ofLevel7);
            }
        };

        Restore.from(source, data.resolve("new"), 0, _ -> {});

        assertThat(DataFolder.hasFamiliesMark(data.resolve("new")))
                .as("the mark that release 0.7 refuses")
                .isTrue();
    }

    private LoggedCommit emptyCommitOfThisEpoch() {
        apply(new DiskCommand.Register(2));
        apply(new DiskCommand.TendChangeLog(2, 500, new Version(1, 0), false, 0, BackupProgress.NONE, 1, false));
        ByteSink writes = new ByteSink();
        Writes.append(writes, TableRef.of(users), key("absent"), null, null);
        apply(new DiskCommand.Commit(2, new CallId(0, 0), new byte[0], null, writes.toByteArray()));
        apply(new DiskCommand.Settle(2, List.of(1L), List.of(), List.of()));
        return LoggedCommit.read(new ByteSource(changeLogNewestFirst().getFirst()));
    }

    private List<byte[]> changeLogNewestFirst() {
        return effects.changes().reversed().stream()
                .filter(change -> change instanceof WriteBatch.Put put && put.key()[0] == StoreKeys.CHANGES)
                .map(change -> ((WriteBatch.Put) change).value())
                .toList();
    }

    /** The files of changes have the two commits that are now unsettled. */
    private void restorePresuming(Path backup, Path data) throws IOException {
        apply(new DiskCommand.TendChangeLog(1, 500, new Version(0, 2), false, 0, BackupProgress.NONE, 1, false));
        apply(new DiskCommand.Settle(1, List.of(3L, 4L), List.of(), List.of()));
        List<byte[]> newestFirst = changeLogNewestFirst();
        List<RedoRecord> commits = List.of(
                new RedoRecord(
                        LoggedCommit.read(new ByteSource(newestFirst.get(1))),
                        List.of(TableWrites.newRowsOf(newestFirst.get(2)))),
                new RedoRecord(LoggedCommit.read(new ByteSource(newestFirst.getFirst())), List.of()));
        Restore.from(presuming(backup, commits), data.resolve("restored"), 0, _ -> {});
    }

    private static RestoreSource presuming(Path backup, List<RedoRecord> commits) {
        return new RestoreSource() {
            @Override
            public Path fullBackup() {
                return backup;
            }

            @Override
            public List<RedoRecord> presumedCommits() {
                return commits;
            }
        };
    }

    private static byte[] key(String name) {
        return Keys.encode(List.of(Value.of(name)));
    }

    private void put(String name, String secret, String result) {
        byte[] value = new ByteSink().writeVarLong(0).toByteArrayWith(Values.encode(List.of(Value.of(secret))));
        ByteSink writes = new ByteSink();
        Writes.append(writes, TableRef.of(users), key(name), value, null);
        CallId call = new CallId(1, state.applied());
        apply(new DiskCommand.Commit(1, call, result.getBytes(ISO_8859_1), null, writes.toByteArray()));
    }

    private void changeSchema(Schema before, Schema after) {
        SchemaChange change = new SchemaChange.Edit(SchemaEdit.between(before, after), "");
        apply(new DiskCommand.Commit(1, new CallId(0, 0), new byte[0], change, new byte[0]));
    }

    private void apply(DiskCommand command) {
        state.apply(state.applied() + 1, command.encode(), effects);
    }
}
