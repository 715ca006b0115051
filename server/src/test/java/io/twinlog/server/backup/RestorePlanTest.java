package io.twinlog.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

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
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.CommitTime;
import io.twinlog.transactions.state.DiskCommand;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.StoredState;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.TableWrites;
import io.twinlog.transactions.state.UnsettledCommit;
import io.twinlog.transactions.state.Writes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder of changes gives exactly the commits up to a point, or a refusal. */
class RestorePlanTest {
    private static final long CLUSTER = 77;
    private static final int COMMITS = 30;
    private static final int FILE_BYTES = 1000;
    private static final long EXPIRY_LEAD = 700_000;
    private static final long DAY_MILLIS = 86_400_000;

    @TempDir
    Path folder;

    private final DiskState disk = new DiskState();
    private final List<RedoRecord> records = new ArrayList<>();
    /** After so many commits. */
    private final List<ChangePosition> positions = new ArrayList<>();

    private final List<UnsettledCommit> whileUnsettled = new ArrayList<>();

    private Random random = new Random(0);
    private long startMillis;

    private List<byte[]> apply(DiskCommand command) {
        WriteBatch effects = new WriteBatch();
        disk.apply(disk.applied() + 1, command.encode(), effects);
        if (command instanceof DiskCommand.Commit && effects.changes().getFirst() instanceof WriteBatch.Put outbox) {
            StoredState stored = new StoredState();
            stored.add(new StoredRow(
                    new byte[] {StoreKeys.ENGINE, 's'}, disk.schema().encode()));
            stored.add(new StoredRow(outbox.key(), outbox.value()));
            whileUnsettled.addAll(stored.unsettledCommits());
        }
        return effects.changes().stream()
                .filter(change -> change instanceof WriteBatch.Put put && put.key()[0] == StoreKeys.CHANGES)
                .map(change -> ((WriteBatch.Put) change).value())
                .toList();
    }

    private byte[] someBytes() {
        byte[] bytes = new byte[random.nextInt(30)];
        random.nextBytes(bytes);
        return bytes;
    }

    private SchemaChange newTable() {
        Schema schema = disk.schema();
        TableDefinition definition = new TableDefinition(
                "t" + schema.nextId(), Storage.DISK, List.of(new Column("k", ColumnType.STRING)), List.of("k"), true);
        List<Table> made = List.of(new Table(schema.nextId(), definition, List.of()));
        return new SchemaChange.Edit(
                new SchemaEdit(schema.revision(), schema.revision() + 1, schema.nextId() + 1, List.of(), made), "");
    }

    /** Commit number N, from one, has the position 10 N unless it is the last, and a time of N seconds. */
    private void commit(int number) {
        ByteSink writes = new ByteSink();
        for (int left = random.nextInt(4); left > 0; left--) {
            TableRef table = new TableRef(random.nextInt(8, 11), true);
            Writes.append(writes, table, someBytes(), random.nextBoolean() ? someBytes() : null, someBytes());
        }
        SchemaChange change = random.nextInt(4) == 0 ? newTable() : null;
        apply(new DiskCommand.Commit(
                disk.registration(),
                new CallId(0, 0),
                new byte[0],
                change,
                writes.toByteArray(),
                new CommitTime(startMillis + number * 1000L, EXPIRY_LEAD + number * 1000L, 0)));
        long position = number >= COMMITS ? Version.END_OF_EPOCH + 1 + number - COMMITS : 10L * number;
        List<byte[]> stored =
                apply(new DiskCommand.Settle(disk.registration(), List.of(position), List.of(), List.of()));
        records.add(new RedoRecord(
                LoggedCommit.read(new ByteSource(stored.getLast())),
                stored.stream()
                        .limit(stored.size() - 1)
                        .map(TableWrites::newRowsOf)
                        .toList()));
        positions.add(disk.changeLog().head());
    }

    private void begin(long seed) {
        random = new Random(seed);
        records.clear();
        positions.clear();
        whileUnsettled.clear();
        disk.unload();
        disk.reset(1, 1, new WriteBatch());
        apply(new DiskCommand.Register(1));
        apply(new DiskCommand.TendChangeLog(1, 500, new Version(1, 0), false, 0, BackupProgress.NONE, 1, false));
        positions.add(disk.changeLog().head());
    }

    private void backUp(long seed) throws IOException {
        begin(seed);
        for (int number = 1; number <= COMMITS; number++) {
            commit(number);
            try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER, FILE_BYTES)) {
                if (writer.end() == null) {
                    writer.restartAt(positions.getFirst());
                }
                ChangePosition head = positions.getLast();
                RedoPage page = new RedoPage(false, head.version(), head, 0, List.of(records.getLast()));
                writer.append(RedoPage.decode(page.encode()), head.timeMillis());
            }
            // A crash in the middle of the next append.
            Files.write(files().getLast(), someBytes(), StandardOpenOption.APPEND);
        }
    }

    private List<Path> files() throws IOException {
        return ChangeFile.allIn(folder).stream().map(ChangeFile::path).toList();
    }

    private RestorePlan.Full fullAfter(int settled, int unsettled) {
        return new RestorePlan.Full(
                Path.of("full-" + settled),
                new BackupPosition(
                        CLUSTER,
                        positions.get(settled),
                        unsettled,
                        0,
                        List.copyOf(whileUnsettled.subList(settled, settled + unsettled))));
    }

    private static String text(RedoRecord record) {
        return HexFormat.of().formatHex(record.write(new ByteSink()).toByteArray());
    }

    private List<String> commits(int after, int through) {
        return records.subList(after, through).stream()
                .map(RestorePlanTest::text)
                .toList();
    }

    private List<String> restore(RestorePoint point, RestorePlan.Full... fulls) throws IOException {
        List<String> repeated = new ArrayList<>();
        RestorePlan.of(folder, List.of(fulls), point).forEachCommit(record -> repeated.add(text(record)));
        return repeated;
    }

    private void assertRefused(String reason, RestorePoint point, RestorePlan.Full... fulls) {
        assertThatIOException().isThrownBy(() -> restore(point, fulls)).withMessageContaining(reason);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachPointComesFromTheNewestFullBackupThatIsNotPastIt(long seed) throws IOException {
        backUp(seed);
        for (int last = 0; last < COMMITS - 1; last++) {
            int settled = random.nextInt(1, COMMITS - 3);
            int unsettled = random.nextInt(3);
            List<String> expected = commits(settled + unsettled <= last ? settled + unsettled : 0, last);
            for (String point : List.of(
                    "1." + 10 * last,
                    "1." + (10 * last + 9),
                    Instant.ofEpochMilli(last * 1000L + 999).toString())) {
                assertThat(restore(RestorePoint.parse(point), fullAfter(0, 0), fullAfter(settled, unsettled)))
                        .isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noDamageChangesWhatIsRestored(long seed) throws IOException {
        backUp(seed);
        List<Path> files = files();
        int refusals = 0;
        for (int trial = 0; trial < 1000; trial++) {
            Path file = files.get(random.nextInt(files.size()));
            byte[] sound = Files.readAllBytes(file);
            Files.write(file, damaged(sound));
            try {
                assertThat(restore(RestorePoint.LATEST, fullAfter(0, 0))).isEqualTo(commits(0, COMMITS));
            } catch (IOException refusal) {
                assertThat(refusal).hasMessageContaining(file.toString());
                refusals++;
            }
            Files.write(file, sound);
        }
        assertThat(refusals).isGreaterThan(900);
    }

    @ParameterizedTest
    @CsvSource({"1.50, 5000", "1.59, 6000", "1970-01-01T00:00:05.400Z, 5400"})
    void rowsHaveAgedUpToThePoint(String point, long millis) throws IOException {
        backUp(1);
        RestorePlan plan = RestorePlan.of(folder, List.of(fullAfter(0, 0)), RestorePoint.parse(point));
        assertThat(plan.expiryMillis()).isEqualTo(EXPIRY_LEAD + millis);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.19", "1970-01-01T12:00:00Z"})
    void aWallClockThatJumpsDoesNotAgeThem(String point) throws IOException {
        begin(1);
        commit(1);
        startMillis = DAY_MILLIS;
        commit(2);
        assertThat(expiryMillisAt(RestorePoint.parse(point))).isEqualTo(EXPIRY_LEAD + 2000);
    }

    @Test
    void norDoesOneThatJumpsAfterTheLastCommit() throws IOException {
        begin(1);
        commit(1);
        assertThat(expiryMillisAt(RestorePoint.LATEST)).isEqualTo(EXPIRY_LEAD + 3000);
    }

    /** The commits are saved in the third second, when the wall clock is days ahead. */
    private long expiryMillisAt(RestorePoint point) throws IOException {
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            writer.restartAt(positions.getFirst());
            ChangePosition head = positions.getLast();
            writer.append(new RedoPage(false, head.version(), head, EXPIRY_LEAD + 3000, records), 2 * DAY_MILLIS);
        }
        return RestorePlan.of(folder, List.of(fullAfter(0, 0)), point).expiryMillis();
    }

    private byte[] damaged(byte[] sound) {
        int at = random.nextInt(sound.length);
        byte[] bytes = sound.clone();
        switch (random.nextInt(3)) {
            case 0 -> bytes = Arrays.copyOf(sound, at);
            case 1 -> bytes[at] = (byte) (bytes[at] ^ (1 << random.nextInt(8)));
            default -> Arrays.fill(bytes, at, Math.min(at + 20, bytes.length), (byte) random.nextInt(256));
        }
        return bytes;
    }

    @Test
    void aMissingFileIsNoticedUnlessTheFullBackupIsLater() throws IOException {
        backUp(1);
        for (Path file : files()) {
            Path aside = Files.move(file, folder.resolve("aside"));
            assertRefused("missing", RestorePoint.LATEST, fullAfter(0, 0));
            Files.move(aside, file);
        }
        Files.delete(files().getFirst());
        assertThat(restore(RestorePoint.LATEST, fullAfter(20, 0))).isEqualTo(commits(20, COMMITS));
    }

    @Test
    void aCutBackupGivesWhatItsRefusalSaysIsWhole() throws IOException {
        backUp(1);
        Path second = files().get(1);
        Files.write(second, Arrays.copyOf(Files.readAllBytes(second), ChangeFile.HEADER_BYTES + 9));
        Version whole = ChangeFile.allIn(folder).getFirst().end().version();
        assertRefused("is cut short. It is whole up to version " + whole, RestorePoint.LATEST, fullAfter(0, 0));
        assertThat(restore(RestorePoint.of(whole), fullAfter(0, 0))).isEqualTo(commits(0, (int) whole.position() / 10));
    }

    @Test
    void aPointThatTheFolderCannotGiveExactlyIsRefused() throws IOException {
        backUp(1);
        assertRefused("before the oldest full backup", RestorePoint.parse("1.50"), fullAfter(5, 1));
        assertRefused("the backup ends at", RestorePoint.parse("2.1"), fullAfter(0, 0));
        assertRefused("the backup ends at", RestorePoint.parse("1970-01-01T01:01+01:00"), fullAfter(0, 0));
        assertRefused("Restore until 1.290 to leave them out", RestorePoint.parse("1.300"), fullAfter(0, 0));
        assertRefused("no full backup", RestorePoint.LATEST);
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            writer.restartAt(new ChangePosition(new Version(5, 5), 99_000, 0, 1));
        }
        assertRefused("has a gap", RestorePoint.parse("3.1"), fullAfter(0, 0));
        assertRefused("has a gap", RestorePoint.LATEST, fullAfter(0, 0));
    }

    @Test
    void anotherClusterOrHistoryIsRefused() throws IOException {
        backUp(1);
        ChangePosition own = positions.get(5);
        ChangePosition forked =
                new ChangePosition(own.version(), own.timeMillis(), own.expiryMillis(), own.chain() + 1);
        assertRefused(
                "different histories",
                RestorePoint.LATEST,
                new RestorePlan.Full(folder, new BackupPosition(CLUSTER, forked, 0, 0, List.of())));
        assertRefused(
                "different clusters",
                RestorePoint.LATEST,
                new RestorePlan.Full(folder, new BackupPosition(1, own, 0, 0, List.of())));
        assertThatIOException()
                .isThrownBy(() -> new ChangeWriter(folder, 1))
                .withMessageContaining("Use another folder");

        RedoPage next = new RedoPage(false, positions.get(6).version(), positions.getLast(), 0, records.subList(5, 6));
        RedoPage idle = new RedoPage(false, new Version(9, 0), own, 0, List.of());
        assertThat(List.of(next, idle)).allMatch(page -> page.continues(own) && !page.continues(forked));
    }

    @Test
    void historiesWhoseVersionsOverlapAreKeptApart() throws IOException {
        backUp(1);
        RestorePlan.Full[] fulls = {fullAfter(0, 0), fullAfter(20, 0), fullAfter(5, 0)};
        List<String> givenUp = commits(0, 12);

        // The disks go back to the fifth commit, and the cluster does not know it.
        begin(1);
        for (int number = 1; number <= 5; number++) {
            commit(number);
            var _ = someBytes();
        }
        assertThat(fullAfter(5, 0)).isEqualTo(fulls[2]);
        startMillis = 100_000;
        IntStream.rangeClosed(6, 8).forEach(this::commit);
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            writer.restartAt(positions.get(5));
            ChangePosition head = positions.getLast();
            writer.append(new RedoPage(false, head.version(), head, 0, records.subList(5, 8)), head.timeMillis());
        }

        assertThat(restore(RestorePoint.LATEST, fulls)).isEqualTo(commits(5, 8));
        assertThat(restore(atSecond(107), fulls)).isEqualTo(commits(5, 7));
        assertThat(restore(atSecond(12), fulls)).isEqualTo(givenUp.subList(5, 12));
        assertThat(restore(RestorePoint.parse("1.120"), fulls)).isEqualTo(givenUp.subList(5, 12));
        assertThat(restore(RestorePoint.parse("1.30"), fulls)).isEqualTo(commits(0, 3));
        assertRefused("Give a time", RestorePoint.parse("1.70"), fulls);
        assertRefused("has a gap", atSecond(50), fulls);
        assertRefused("no full backup", RestorePoint.LATEST, fulls[0], fulls[1]);

        for (Path file : files().subList(0, files().size() - 1)) {
            Files.delete(file);
        }
        assertRefused("different histories", RestorePoint.LATEST, fulls);
    }

    private void save(ChangeWriter writer, int after, int through) throws IOException {
        if (!positions.get(after).equals(writer.end())) {
            writer.restartAt(positions.get(after));
        }
        ChangePosition head = positions.get(through);
        writer.append(new RedoPage(false, head.version(), head, 0, records.subList(after, through)), head.timeMillis());
    }

    /** Nine commits in three files, of which the second has the wrong clock. */
    private void saveWithAClockOffBy(long millis) throws IOException {
        begin(1);
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER, 1)) {
            for (int after = 0; after < 9; after += 3) {
                startMillis = 100_000 + (after == 3 ? millis : 0);
                IntStream.rangeClosed(after + 1, after + 3).forEach(this::commit);
                save(writer, after, after + 3);
            }
        }
    }

    @Test
    void aFullBackupUnderASlowClockDoesNotPassForAnEarlierOne() throws IOException {
        saveWithAClockOffBy(-50_000);
        assertRefused("after version 1.20, and after version 1.60", atSecond(102), fullAfter(0, 0), fullAfter(6, 0));
        assertThat(restore(atSecond(108), fullAfter(0, 0), fullAfter(6, 0))).isEqualTo(commits(6, 8));

        Files.delete(files().getFirst());
        Files.delete(files().getFirst());
        assertRefused("before the oldest", atSecond(102), fullAfter(6, 0));
    }

    @Test
    void aFastClockDoesNotHideTheCommitsAfterIt() throws IOException {
        saveWithAClockOffBy(DAY_MILLIS);
        assertRefused("after version 1.30, and after version 1.80", atSecond(108), fullAfter(0, 0));
    }

    @Test
    void aFullBackupWithAnUnsettledCommitOfAnotherHistoryIsPassedOver() throws IOException {
        begin(1);
        commit(1);
        startMillis = 100_000;
        commit(2);
        RestorePlan.Full forked = fullAfter(1, 1);
        RestorePlan.Full ofTheLastRelease =
                new RestorePlan.Full(forked.path(), new BackupPosition(CLUSTER, positions.get(1), 1, 0, List.of()));
        startMillis = 0;
        backUp(1);

        assertThat(restore(atSecond(3), fullAfter(0, 0), forked)).isEqualTo(commits(0, 3));
        assertThat(restore(atSecond(3), fullAfter(0, 0), ofTheLastRelease)).isEqualTo(commits(0, 3));
        assertRefused("different histories", atSecond(3), forked);
    }

    @Test
    void aFullBackupOfTheLastReleaseIsNotMixedWithAnotherHistory() throws IOException {
        begin(1);
        commit(1);
        startMillis = 100_000;
        commit(2);
        RestorePlan.Full forked =
                new RestorePlan.Full(folder, new BackupPosition(CLUSTER, positions.get(1), 1, 0, List.of()));
        startMillis = 0;
        backUp(1);
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            writer.restartAt(positions.get(1));
        }
        assertRefused("different histories", atSecond(3), forked);
    }

    @Test
    void aMissingLastFileIsNoticedAfterAGap() throws IOException {
        begin(1);
        IntStream.rangeClosed(1, 9).forEach(this::commit);
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            save(writer, 0, 3);
            save(writer, 6, 9);
        }
        Files.delete(files().getLast());
        assertRefused("is missing", RestorePoint.LATEST, fullAfter(0, 0), fullAfter(6, 0));
    }

    @Test
    void aFollowerStopsIfItsLockWasDeletedAndAnotherHasCome() throws IOException {
        begin(1);
        IntStream.rangeClosed(1, 9).forEach(this::commit);
        try (ChangeWriter first = new ChangeWriter(folder, CLUSTER, 1)) {
            save(first, 0, 3);
            Files.delete(folder.resolve(".lock"));
            try (ChangeWriter second = new ChangeWriter(folder, CLUSTER, 1)) {
                save(second, 3, 9);
                assertThatIOException().isThrownBy(() -> save(first, 3, 5)).withMessageContaining("another process");
            }
        }
        assertThat(restore(RestorePoint.LATEST, fullAfter(0, 0))).isEqualTo(commits(0, 9));
    }

    @Test
    void aCopyWithAnEarlierSizeThanItsHeaderGivesTheEarlierCommits() throws IOException {
        begin(1);
        IntStream.rangeClosed(1, 9).forEach(this::commit);
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            save(writer, 0, 3);
            Path file = files().getLast();
            int size = (int) Files.size(file);
            save(writer, 3, 9);
            Files.write(file, Arrays.copyOf(Files.readAllBytes(file), size));
        }
        assertThat(restore(RestorePoint.LATEST, fullAfter(0, 0))).isEqualTo(commits(0, 3));
        assertRefused("the backup ends at version 1.30", RestorePoint.parse("1.40"), fullAfter(0, 0));
    }

    private static RestorePoint atSecond(int second) {
        return RestorePoint.parse(Instant.ofEpochSecond(second).toString());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "yesterday", "3", "-3.1", "2027-01-08", "2027-01-08T14:30:00", "+999999999-01-01T00:00Z"})
    void aPointIsAVersionOrATimeWithItsZone(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> RestorePoint.parse(text))
                .withMessageContaining("with its zone");
    }

    @Test
    void aCopyOfAFolderWhoseNumbersBeganAgainIsRefused(@TempDir Path emptied) throws IOException {
        backUp(1);
        commit(COMMITS + 1);
        try (ChangeWriter writer = new ChangeWriter(emptied, CLUSTER, FILE_BYTES)) {
            writer.restartAt(positions.get(COMMITS));
            ChangePosition head = positions.getLast();
            writer.append(new RedoPage(false, head.version(), head, 0, List.of(records.getLast())), 0);
        }
        Files.write(files().getFirst(), Files.readAllBytes(ChangeFile.pathOf(emptied, 1)));
        assertRefused("the numbers have begun again", RestorePoint.LATEST, fullAfter(COMMITS, 0));
    }

    @Test
    void aCommitUnderASlowClockDoesNotPassForAnEarlierOne() throws IOException {
        saveWithAClockOffBy(-50_000);
        assertRefused("after version 1.30, up to 1.60, may be later", atSecond(105), fullAfter(0, 0));
    }

    @ParameterizedTest
    @ValueSource(longs = {2400, 50_000})
    void aTimeThatWasCoveredNeverGetsAnotherCommit(long millis) throws IOException {
        begin(1);
        IntStream.rangeClosed(1, 2).forEach(this::commit);
        RestorePoint point = RestorePoint.parse(Instant.ofEpochMilli(millis).toString());
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            for (int number = 1; number <= 2; number++) {
                save(writer, number - 1, number);
                ChangePosition head = positions.get(number);
                writer.append(new RedoPage(false, head.version(), head, 0, List.of()), millis + number);
                if (number == 1 || millis < 3000) {
                    assertThat(restore(point, fullAfter(0, 0))).isEqualTo(commits(0, 1));
                } else {
                    assertRefused("Give a version", point, fullAfter(0, 0));
                }
            }
        }
    }

    @Test
    void aFastClockIsForgottenWithItsFile() throws IOException {
        saveWithAClockOffBy(System.currentTimeMillis() + 365 * DAY_MILLIS);
        startMillis = System.currentTimeMillis() + DAY_MILLIS;
        IntStream.rangeClosed(10, 11).forEach(this::commit);
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            save(writer, 9, 11);
        }
        for (Path file : files().subList(0, files().size() - 1)) {
            Files.delete(file);
        }
        RestorePoint point =
                RestorePoint.parse(Instant.ofEpochMilli(startMillis + 10_500).toString());
        assertThat(restore(point, fullAfter(9, 0))).isEqualTo(commits(9, 10));
    }

    @Test
    void aCopyOfTheLockUnderTheSamePathIsAnotherFollower() throws IOException, InterruptedException {
        long original;
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            original = writer.followerId();
        }
        // Files are dated by a coarse clock.
        Thread.sleep(1100);
        Files.copy(Files.move(folder.resolve(".lock"), folder.resolve("aside")), folder.resolve(".lock"));
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            assertThat(writer.followerId()).isNotEqualTo(original);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFullBackupThatTheFollowerSawLostIsNotTheLatest(int unsettled) throws IOException {
        loseAFullBackup(DAY_MILLIS, () -> List.of(fullAfter(2 - unsettled, unsettled)));
        RestorePlan.Full lost = fullAfter(2 - unsettled, unsettled);
        assertThat(restore(RestorePoint.LATEST, fullAfter(0, 0), lost)).isEqualTo(commits(0, 1));

        // The follower stops, and the cluster goes on.
        begin(1);
        startMillis = 0;
        commit(1);
        startMillis = 200_000;
        IntStream.rangeClosed(2, 3).forEach(this::commit);
        assertRefused("give --from full-3", RestorePoint.LATEST, fullAfter(0, 0), lost, fullAfter(3, 0));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, DAY_MILLIS})
    void noClockDecidesAboutAFullBackupThatNoFollowerHasSeen(long clockLeadMillis) throws IOException {
        loseAFullBackup(clockLeadMillis, List::of);
        assertRefused("give --from full-2", RestorePoint.LATEST, fullAfter(0, 0), fullAfter(2, 0));
        assertRefused("add --until 1.10", RestorePoint.LATEST, fullAfter(0, 0), fullAfter(2, 0));
        assertRefused("give --from full-1", RestorePoint.LATEST, fullAfter(0, 0), fullAfter(1, 1));
        assertThat(restore(RestorePoint.parse("1.10"), fullAfter(0, 0), fullAfter(2, 0)))
                .isEqualTo(commits(0, 1));
    }

    @Test
    void theChangesMayBeTheLostHistoryThoughTheirVersionsAreHigher() throws IOException {
        begin(2);
        IntStream.rangeClosed(1, 5).forEach(this::commit);
        RestorePlan.Full ofOtherHistory = fullAfter(5, 0);
        backUp(1);
        assertRefused("give --from full-5", RestorePoint.LATEST, fullAfter(0, 0), ofOtherHistory);

        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            writer.noteCaughtUpSince(List.of(ofOtherHistory));
        }
        assertThat(restore(RestorePoint.LATEST, fullAfter(0, 0), ofOtherHistory))
                .isEqualTo(commits(0, COMMITS));
    }

    @Test
    void aCopyWhoseChangesAreOlderThanItsListOfFullBackupsDoesNotTrustTheList() throws IOException {
        begin(1);
        IntStream.rangeClosed(1, 9).forEach(this::commit);
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            save(writer, 0, 3);
            byte[] copied = Files.readAllBytes(files().getLast());
            save(writer, 3, 9);
            writer.noteCaughtUpSince(List.of(fullAfter(6, 0)));
            Files.write(files().getLast(), copied);
        }
        assertRefused("give --from full-6", RestorePoint.LATEST, fullAfter(0, 0), fullAfter(6, 0));
    }

    @Test
    void aDamagedListOfFullBackupsVouchesForNone() throws IOException {
        loseAFullBackup(DAY_MILLIS, () -> List.of(fullAfter(2, 0)));
        Path list = folder.resolve(".seen");
        byte[] sound = Files.readAllBytes(list);
        for (int trial = 0; trial < 200; trial++) {
            byte[] bytes = damaged(sound);
            if (!Arrays.equals(bytes, sound)) {
                Files.write(list, bytes);
                assertRefused("give --from full-2", RestorePoint.LATEST, fullAfter(0, 0), fullAfter(2, 0));
            }
        }
    }

    /** The disks go back to the first commit, where the follower finds them in the hundredth second. */
    private void loseAFullBackup(long clockLeadMillis, Supplier<List<RestorePlan.Full>> seen) throws IOException {
        begin(1);
        commit(1);
        startMillis = clockLeadMillis;
        commit(2);
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            save(writer, 0, 1);
            writer.append(new RedoPage(false, positions.get(1).version(), positions.get(1), 0, List.of()), 100_000);
            writer.noteCaughtUpSince(seen.get());
        }
    }

    @Test
    void aFullBackupThatOnlyCountsItsCommitsIsNotTrustedAcrossAReset() throws IOException {
        begin(1);
        commit(1);
        disk.reset(disk.applied() + 1, 2, new WriteBatch());
        apply(new DiskCommand.Register(2));
        IntStream.rangeClosed(2, 3).forEach(this::commit);
        try (ChangeWriter writer = new ChangeWriter(folder, CLUSTER)) {
            save(writer, 0, 3);
        }
        RestorePlan.Full counting =
                new RestorePlan.Full(folder, new BackupPosition(CLUSTER, positions.get(1), 1, 0, List.of()));

        assertRefused("may be of different histories", RestorePoint.LATEST, counting);
        assertThat(restore(RestorePoint.LATEST, fullAfter(0, 0), counting)).isEqualTo(commits(0, 3));
    }
}
