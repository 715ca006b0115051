package io.twinlog.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.LinkStatus;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.server.storage.RocksStore;
import io.twinlog.server.storage.StoreKind;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.admission.SessionBinding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BackupSourceTest implements ClientConnection {
    private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    private final List<Reply> replies = new ArrayList<>();
    private long applied = 10;
    private boolean ready = true;
    private boolean isFull;
    private int level = FeatureLevel.RELEASE_0_6;
    private int storeSteps;
    private String doubt = "";
    private final List<LongConsumer> unconfirmed = new ArrayList<>();

    @Test
    void tablesThatWentBackWhileTheyWereCheckedGiveNoBackup(@TempDir Path data)
            throws IOException, InterruptedException {
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            BackupSource source = sourceOf(tables);
            source.handle(this, 1, new Command.Admin(BackupSource.BEGIN, "10"));
            applied = 3;
            assertThat(nextReply()).isInstanceOf(Reply.Failed.class);

            applied = 10;
            source.handle(this, 2, new Command.Admin(BackupSource.BEGIN, "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);
        }
    }

    @Test
    void aCallerThatAsksAgainWaitsForTheSameWork(@TempDir Path data) throws IOException, InterruptedException {
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            BackupSource source = sourceOf(tables);
            source.handle(this, 1, new Command.Admin(BackupSource.BEGIN, "10"));
            source.handle(this, 2, new Command.Admin(BackupSource.BEGIN, "10"));
            assertThat(nextReply())
                    .isInstanceOfSatisfying(
                            Reply.Done.class,
                            done -> assertThat(done.sequence()).isEqualTo(2));
        }
    }

    @Test
    void aStoreThatFailsRefusesTheBackupAtOnceAndEveryLaterOne(@TempDir Path data)
            throws IOException, InterruptedException {
        Files.createDirectories(data.resolve("tables/current"));
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            BackupSource source = sourceOf(tables);
            for (int sequence = 1; sequence <= 2; sequence++) {
                source.handle(this, sequence, new Command.Admin(BackupSource.BEGIN, "10"));
                assertThat(nextReply()).isInstanceOf(Reply.Failed.class);
            }

            tables.setAside(() -> {});
            source.handle(this, 3, new Command.Admin(BackupSource.BEGIN, "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);
        }
    }

    @Test
    void backupsThatAreBrokenOffDoNotEachReadTheTables(@TempDir Path data) throws IOException, InterruptedException {
        int brokenOff = 30;
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            BackupSource source = sourceOf(tables);
            for (int sequence = 1; sequence <= brokenOff; sequence++) {
                source.handle(this, sequence, new Command.Admin(BackupSource.BEGIN, "10"));
                source.onClosed(this);
            }
            source.handle(this, brokenOff + 1, new Command.Admin(BackupSource.BEGIN, "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);
            assertThat(storeSteps).isLessThan(brokenOff);
        }
    }

    @Test
    void aNodeWithoutRoomLeavesDroppedValuesOnlyToACallerThatTakesThemOut(@TempDir Path data)
            throws IOException, InterruptedException {
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {}, _ -> 0)) {
            tables.write(new WriteBatch().put(new byte[] {StoreKeys.ROWS}, new byte[1]), true, () -> {});
            BackupSource source = sourceOf(tables);
            source.handle(this, 1, new Command.Admin(BackupSource.BEGIN, "10"));
            assertThat(nextReply())
                    .isInstanceOfSatisfying(
                            Reply.Failed.class,
                            refusal -> assertThat(refusal.message()).contains("n1 lacks the room"));

            source.handle(this, 2, new Command.Admin(BackupSource.BEGIN_AND_REDACT, "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);
        }
    }

    /** The loop is not run, so the store never calls back. */
    @Test
    void aBackupEndsOnceItsNodeHasLongBeenUnready(@TempDir Path data) throws IOException {
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            BackupSource source = sourceOf(tables);
            source.handle(this, 1, new Command.Admin(BackupSource.BEGIN, "10"));
            for (int look = 0; look < 3 * BackupSource.MOST_UNREADY_LOOKS; look++) {
                assertThat(replies).noneMatch(Reply.Failed.class::isInstance);
                ready = look < 2 * BackupSource.MOST_UNREADY_LOOKS && look % 2 == 1;
                source.handle(this, 2 + look, new Command.Admin(BackupSource.POSITION, "0"));
            }
            assertThat(replies)
                    .filteredOn(Reply.Failed.class::isInstance)
                    .singleElement()
                    .extracting(reply -> ((Reply.Failed) reply).sequence())
                    .isEqualTo(1L);
        }
    }

    /** Opening a pipe waits for a writer, as a read of a hung disk waits. */
    @Test
    void aBackupThatWaitsMakesItsNodeNoticeThatReadsHang(@TempDir Path data) throws IOException, InterruptedException {
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            BackupSource source = sourceOf(tables);
            source.handle(this, 1, new Command.Admin(BackupSource.BEGIN, "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);
            Path pipe = data.resolve("tables/current/999999.sst");
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();

            source.handle(this, 2, new Command.Admin(BackupSource.POSITION, "0"));
            while (tables.slowestReadNanos() == 0) {
                Thread.sleep(10);
            }
            Files.newOutputStream(pipe).close();
            while (tables.slowestReadNanos() != 0) {
                loop.take().run();
            }
            assertThat(tables.interruption().toCompletableFuture()).isNotDone();
        }
    }

    @Test
    void aNodeInDoubtNeitherBeginsNorContinuesABackup(@TempDir Path data) throws IOException, InterruptedException {
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            BackupSource source = sourceOf(tables);
            source.handle(this, 1, new Command.Admin(BackupSource.BEGIN, "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);

            doubt = "table users waits";
            for (String action : List.of(BackupSource.READ, BackupSource.BEGIN)) {
                source.handle(this, 2, new Command.Admin(action, "0"));
                assertThat(nextReply())
                        .isInstanceOfSatisfying(
                                Reply.Failed.class,
                                refusal -> assertThat(refusal.message()).contains(doubt));
            }
        }
    }

    @Test
    void aLockManagerGivesItsPositionOnlyOnceAMajorityConfirmsIt(@TempDir Path data) throws IOException {
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            sourceOf(tables).handle(this, 1, new Command.Admin(BackupSource.POSITION, "0"));
            assertThat(replies).isEmpty();

            unconfirmed.getFirst().accept(12);
            assertThat(((Reply.Done) replies.getFirst()).result()).asString().isEqualTo("12");
        }
    }

    @Test
    void aNodeWithAFullDiskGivesItsRows(@TempDir Path data) throws IOException, InterruptedException {
        ready = false;
        isFull = true;
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            BackupSource source = sourceOf(tables);
            source.handle(this, 1, new Command.Admin(BackupSource.POSITION, "0"));
            assertThat(unconfirmed).hasSize(1);
            source.handle(this, 2, new Command.Admin(BackupSource.BEGIN_AND_REDACT, "10"));
            assertThat(((Reply.Failed) nextReply()).message()).contains(BackupSource.CANNOT_WRITE);
            source.handle(this, 3, new Command.Admin(BackupSource.BEGIN_ROWS, "11"));
            assertThat(((Reply.Failed) nextReply()).message()).contains(BackupSource.BEHIND);
            source.handle(this, 4, new Command.Admin(BackupSource.BEGIN_ROWS, "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);
        }
    }

    @Test
    void theCommandOfTheLastReleaseIsToldALevelThatItCanRead(@TempDir Path data)
            throws IOException, InterruptedException {
        level = FeatureLevel.HIGHEST;
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            BackupSource source = sourceOf(tables);
            assertThat(source.highestLevelFor(this)).isEqualTo(level);
            source.handle(this, 1, new Command.Admin(BackupSource.BEGIN_AND_REDACT, "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);
            assertThat(source.highestLevelFor(this)).isEqualTo(FeatureLevel.RELEASE_0_6);
            source.handle(this, 2, new Command.Admin(BackupSource.BEGIN_AT_LEVEL_6, "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);
            assertThat(source.highestLevelFor(this)).isEqualTo(FeatureLevel.RELEASE_0_7);
            source.handle(this, 3, new Command.Admin(BackupSource.BEGIN_AT_LEVEL_7, "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);
            assertThat(source.highestLevelFor(this)).isEqualTo(FeatureLevel.RELEASE_0_8);
            source.handle(this, 4, new Command.Admin(BackupSource.beginAt(level), "10"));
            assertThat(nextReply()).isInstanceOf(Reply.Done.class);
            assertThat(source.highestLevelFor(this)).isEqualTo(level);
        }
    }

    @Test
    void onlyACommandThatKnowsTheClustersLevelGetsTheRowsOfAFullDisk(@TempDir Path data)
            throws IOException, InterruptedException {
        ready = false;
        isFull = true;
        try (RocksStore tables = new RocksStore(data, StoreKind.TABLES, 16 << 20, loop::add, (_, _, _) -> {})) {
            BackupSource source = sourceOf(tables);
            for (level = FeatureLevel.LOWEST_LIVE; level <= FeatureLevel.HIGHEST; level++) {
                for (int known = FeatureLevel.LOWEST_LIVE; known <= FeatureLevel.HIGHEST; known++) {
                    source.handle(this, 1, new Command.Admin(BackupSource.beginAt(known), "10"));
                    assertThat(((Reply.Failed) nextReply()).message())
                            .endsWith(known >= level ? BackupSource.CANNOT_WRITE : BackupSource.NEEDS_LATER_COMMAND);
                    source.handle(this, 2, new Command.Admin(BackupSource.BEGIN_ROWS, "10"));
                    assertThat(nextReply()).isInstanceOf(known >= level ? Reply.Done.class : Reply.Failed.class);
                    source.onClosed(this);
                }
            }
        }
    }

    private BackupSource sourceOf(RocksStore tables) {
        return new BackupSource(
                tables, this::status, () -> isFull, () -> doubt, unconfirmed::add, () -> 0, () -> level);
    }

    private Reply nextReply() throws InterruptedException {
        while (replies.isEmpty()) {
            loop.take().run();
            storeSteps++;
        }
        return replies.removeFirst();
    }

    private ClusterStatus status() {
        ClusterStatus.Log log = new ClusterStatus.Log("n1", 1, applied, applied, applied);
        return new ClusterStatus(
                "n1",
                1,
                ready,
                1,
                0,
                "",
                "",
                List.of(),
                log,
                log,
                List.of(),
                List.of(),
                true,
                0,
                null,
                LinkStatus.UNKNOWN);
    }

    @Override
    public void send(Reply reply) {
        replies.add(reply);
    }

    @Override
    public boolean congested() {
        return false;
    }

    @Override
    public String principal() {
        return "";
    }

    @Override
    public boolean isAdmin() {
        return true;
    }

    @Override
    public void close() {}

    @Override
    public void bind(SessionBinding binding, Reply.Attached answer) {
        throw new UnsupportedOperationException();
    }
}
