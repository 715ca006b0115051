package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.connect;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.keys;
import static io.twinlog.cli.operate.Fixtures.row;
import static io.twinlog.cli.operate.Fixtures.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twinlog.cli.Main;
import io.twinlog.cli.RestoreCommand;
import io.twinlog.cli.TableRestore;
import io.twinlog.client.Columns;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.backup.RestorePlan;
import io.twinlog.server.backup.RestorePoint;
import io.twinlog.server.storage.BackupFile;
import io.twinlog.server.storage.Folders;
import io.twinlog.server.storage.RestoredTables;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(400)
class ContinuousBackupTest {
    /** The disk rows after a transaction, by table and key. Its commit is the last that is not later than the time. */
    private record Point(Version version, Instant time, Map<String, String> rows) {}

    @TempDir
    Path folder;

    private final Random random = new Random(Long.getLong("seed", 1));
    private final List<Point> history = new CopyOnWriteArrayList<>();
    private final Map<String, String> rows = new TreeMap<>();
    private final List<Process> followers = new ArrayList<>();

    @AfterEach
    void killFollowers() {
        followers.forEach(follower -> follower.destroyForcibly().onExit().join());
    }

    private Path backup() {
        return folder.resolve("backup");
    }

    private void follow(LocalCluster cluster) throws IOException {
        follow(cluster, "--timeout-ms=10000");
    }

    private void follow(LocalCluster cluster, String timeout) throws IOException {
        follow(String.join(",", cluster.seatAddresses()), timeout);
    }

    private void follow(String seats, String timeout) throws IOException {
        String java = ProcessHandle.current().info().command().orElseThrow();
        followers.add(new ProcessBuilder(
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "backup",
                        "--follow",
                        timeout,
                        "--connect=" + seats,
                        "--to=" + backup())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        folder.resolve("follower.log").toFile()))
                .start());
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }

    /** The audit trail records the full backup by a commit, so a version that is read before it may be older than the backup. */
    private void awaitFirstBackup(Twinlog db) throws InterruptedException {
        awaitBackup(RestorePoint.LATEST);
        awaitBackup(db.reads().version());
    }

    private void awaitBackup(Version version) throws InterruptedException {
        awaitBackup(RestorePoint.of(version));
    }

    private void awaitBackup(RestorePoint point) throws InterruptedException {
        await(() -> {
            assertThat(followers.getLast().isAlive()).as("the follower runs").isTrue();
            return catchIOException(() -> RestorePlan.of(backup(), point)) == null;
        });
    }

    private String restore(Object until, String arguments) {
        return run(new RestoreCommand(), "--from " + backup() + " --until " + until + " " + arguments);
    }

    @Test
    void anUpgradeBringsAFullBackupOfTheNewLevelAndNoGap() throws Exception {
        NodeSpec node = NodeSpec.onLoopback(1).getFirst();
        try (LocalCluster cluster = LocalCluster.up(
                        folder.resolve("cluster"), List.of(node.withFlags(List.of("--max-feature-level", "7"))));
                Twinlog db = Fixtures.connect(cluster)) {
            createTables(db);
            follow(cluster);
            awaitFirstBackup(db);

            cluster.define(node);
            cluster.restart();
            cluster.awaitReady();
            await(() -> new Operator(db).status().join().features().level() == FeatureLevel.HIGHEST);
            awaitBackup(putForAnHour(db, "after"));
        }

        assertThat(folder.resolve("follower.log")).content().doesNotContain("has a gap");
        try (Stream<Path> files = Files.list(backup())) {
            assertThat(files.filter(file -> file.toString().endsWith(RestorePlan.FULL_SUFFIX)))
                    .extracting(BackupFile::levelOf)
                    .containsExactlyInAnyOrder(FeatureLevel.RELEASE_0_8, FeatureLevel.HIGHEST);
        }
    }

    private static Version putForAnHour(Twinlog db, String key) {
        Steps steps = new Steps();
        steps.put("users", row(key)).ttl(Duration.ofHours(1));
        return db.run(steps).version();
    }

    private static long expiryTime(Twinlog db, String table) {
        return db.tables().expiryTimeMillis(db.tables().schema().table(table));
    }

    private static long guestsMillisLeft(Twinlog db, String table) {
        return db.get(table, Columns.with("k", "guest")).orElseThrow().getLong(Table.TTL) - expiryTime(db, table);
    }

    private static void createCards(Twinlog db) {
        db.tables()
                .create(TableBuilder.diskTable("cards")
                        .key("k", ColumnType.STRING)
                        .column("v", ColumnType.STRING));
    }

    private void commit(Twinlog db) {
        if (random.nextInt(25) == 0) {
            db.tables().drop("cards");
            rows.keySet().removeIf(name -> name.startsWith("cards/"));
            createCards(db);
        }
        Steps steps = new Steps();
        steps.put("clients", row("in memory"));
        for (int write = random.nextInt(5); write >= 0; write--) {
            String table = random.nextBoolean() ? "users" : "cards";
            String key = "k" + random.nextInt(1 + random.nextInt(60));
            if (write > 0 && random.nextInt(3) == 0) {
                steps.delete(table, Columns.with("k", key));
                rows.remove(table + "/" + key);
            } else {
                steps.put(table, Columns.with("k", key).and("v", "v" + history.size()));
                rows.put(table + "/" + key, "v" + history.size());
            }
        }
        Version version = db.run(steps).version();
        long millis = System.currentTimeMillis();
        while (System.currentTimeMillis() == millis) {
            Thread.onSpinWait();
        }
        history.add(new Point(version, Instant.ofEpochMilli(millis), Map.copyOf(rows)));
    }

    private void awaitCommits(CompletableFuture<?> writer) throws InterruptedException {
        int wanted = history.size() + 25;
        await(() -> history.size() >= wanted || writer.isDone());
    }

    private void recordUnderFaults() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("old"), 3);
                Twinlog db = connect(cluster)) {
            createTables(db);
            createCards(db);
            follow(cluster);
            awaitFirstBackup(db);
            AtomicBoolean stop = new AtomicBoolean();
            CompletableFuture<Void> writer = CompletableFuture.runAsync(
                    () -> {
                        while (!stop.get()) {
                            commit(db);
                        }
                    },
                    Thread::startVirtualThread);
            awaitCommits(writer);
            db.tables().createIndex("users", new IndexDefinition("by_v", List.of("v"), false));
            String manager = cluster.awaitLockManager();
            cluster.kill(manager);
            awaitCommits(writer);
            killFollowers();
            cluster.wipe(manager);
            cluster.start(manager);
            cluster.awaitReady();
            follow(cluster);
            run(
                    new BackupCommand(),
                    "--connect " + cluster.node(manager).seat() + " --to " + backup().resolve("later.backup"));
            manager = cluster.awaitLockManager();
            cluster.pause(manager);
            awaitCommits(writer);
            cluster.kill();
            cluster.start();
            awaitCommits(writer);
            stop.set(true);
            writer.join();
            awaitBackup(db.tables().drop("users"));
        }
        assertThat(folder.resolve("follower.log")).content().doesNotContain("gap");
    }

    private static Map<String, String> rowsIn(Path data) throws IOException {
        Map<String, String> found = new TreeMap<>();
        try (RestoredTables tables = new RestoredTables(data)) {
            for (Table table : tables.state().schema().tables()) {
                tables.forEachRow(
                        table,
                        row -> found.put(
                                table.name() + "/" + ((Value.Text) row.column(0, 1)).value(),
                                ((Value.Text) row.column(1, 1)).value()));
            }
        }
        return found;
    }

    @Test
    void aHistoryRecordedUnderFaultsIsRestoredExactlyToTwentyRandomPoints() throws IOException, InterruptedException {
        recordUnderFaults();
        for (int trial = 0; trial < 20; trial++) {
            int number = (trial * (history.size() - 1) + random.nextInt(history.size() - 1)) / 20;
            Point point = history.get(number);
            // The reset may have given the last commit before it another version.
            boolean byTime = trial % 2 == 0
                    || history.get(number + 1).version().epoch()
                            != point.version().epoch()
                    || history.get(number + 1).version().position() >= Version.END_OF_EPOCH;
            Path data = folder.resolve("point-" + trial);
            restore(byTime ? point.time() : point.version(), "--data " + data);
            assertThat(rowsIn(data)).as("at %s", point.version()).isEqualTo(point.rows());
        }

        Point last = history.getLast();
        try (LocalCluster restored = LocalCluster.create(folder.resolve("new"), NodeSpec.onLoopback(2));
                Twinlog db = connect(restored)) {
            restore(last.version(), "--data " + restored.dataFolder("n1"));
            restore(history.get(history.size() - 2).version(), "--data " + restored.dataFolder("n2"));
            restored.start();
            await(() -> restored.status("n1").toString().contains("were not restored from one backup"));
            restored.kill("n2");
            restored.wipe("n2");
            restore(last.time(), "--data " + restored.dataFolder("n2"));
            restored.start("n2");
            restored.awaitReady();
            assertThat(db.reads().list(Scan.of("users").index("by_v")).map(row -> "users/" + row.getString("k")))
                    .containsExactlyInAnyOrderElementsOf(last.rows().keySet().stream()
                            .filter(name -> name.startsWith("users/"))
                            .toList());
            assertThat(db.tables().drop("cards").epoch())
                    .isGreaterThan(last.version().epoch());
        }
    }

    @Test
    void aFollowerThatStartsInAnOutageWaitsAndRestoredRowsHaveTheTimeThatWasLeft()
            throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.create(folder.resolve("live"), NodeSpec.onLoopback(1));
                Twinlog db = connect(cluster)) {
            follow(cluster, "--timeout-ms=2000");
            while (!Files.readString(folder.resolve("follower.log")).contains("waits for the cluster")) {
                assertThat(followers.getLast().waitFor(Duration.ofMillis(20)))
                        .as("the follower has ended")
                        .isFalse();
            }
            cluster.start();
            createTables(db);
            putForAnHour(db, "guest");
            long writtenBy = System.nanoTime();
            awaitFirstBackup(db);
            Thread.sleep(1500);
            long mostLeft = Duration.ofHours(1)
                    .minusNanos(System.nanoTime() - writtenBy)
                    .toMillis();
            Instant time = Instant.now();
            String seat = " --connect " + cluster.node("n1").seat();
            run(new BackupCommand(), "--to " + folder.resolve("single") + seat);
            db.put("clients", row("in memory"));
            Version beforeTheMistake = db.reads().version();
            awaitBackup(db.tables().drop("users"));

            restore(time, "--table users --as by_time" + seat);
            restore(beforeTheMistake, "--table users --as by_version" + seat);
            run(new RestoreCommand(), "--from " + folder.resolve("single") + " --table users --as single" + seat);
            long leastLeft = Duration.ofHours(1)
                    .minusNanos(System.nanoTime() - writtenBy)
                    .toMillis();
            for (String name : List.of("by_time", "by_version", "single")) {

                // The time that a client can read is noted ten times a second.
                assertThat(guestsMillisLeft(db, name)).as(name).isBetween(leastLeft - 60_000, mostLeft + 500);
            }
        }
    }

    @Test
    void aDroppedTableComesBackInTheLiveClusterUnderAnotherName() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("live"), 1);
                Twinlog db = connect(cluster)) {
            follow(cluster);
            awaitFirstBackup(db);
            createTables(db);
            Steps steps = new Steps();
            steps.put("users", row("ada"));
            steps.put("users", row("guest")).ttl(Duration.ofHours(1));
            db.run(steps);
            db.tables()
                    .change(
                            "users",
                            TableChange.NONE
                                    .add("tier", ColumnType.INT64, Value.of(7))
                                    .rename("v", "note"));
            db.tables().createIndex("users", new IndexDefinition("by_note", List.of("note"), true));
            Table before = db.tables().schema().table("users");
            Version point = db.reads().version();
            Version dropped = db.tables().drop("users");
            awaitBackup(dropped);

            String arguments = "--connect " + cluster.node("n1").seat() + " --table users --as ";
            assertThatThrownBy(() -> restore(dropped, arguments + "again")).hasMessageContaining("no disk table");
            assertThatThrownBy(() -> restore(point, arguments + "clients")).hasMessageContaining("exists");
            assertThat(restore(point, arguments + "again")).contains("2 rows");

            Table again = db.tables().schema().table("again");
            assertThat(again.definition().columns())
                    .isEqualTo(before.definition().columns());
            assertThat(again.index("by_note").orElseThrow().definition().unique())
                    .isTrue();
            db.put("again", Columns.with("k", "new"));
            assertThat(keys(db, "again")).containsExactly("ada", "guest", "new");
            assertThat(db.reads().list(Scan.of("again"))).allMatch(row -> row.getLong("tier") == 7);

            assertThat(guestsMillisLeft(db, "again")).isBetween(3_000_000L, 4_000_000L);
            await(() -> Fixtures.status(cluster, "n1").get("backupAgeSeconds").size() == 2);
            String beside = "--connect " + cluster.node("n1").seat() + " --to " + folder.resolve("beside");
            assertThat(run(new BackupCommand(), beside)).contains("Wrote");

            killFollowers();
            Path changes = backup().resolve("00000001.changes");
            byte[] bytes = Files.readAllBytes(changes);
            bytes[300]++;
            Files.write(changes, bytes);
            assertThatThrownBy(() -> restore(point, arguments + "third")).hasMessageContaining("is damaged at byte");
            assertThatThrownBy(() -> restore(point, "--data " + folder.resolve("data")))
                    .hasMessageContaining("is damaged");
            assertThat(db.tables().schema().find("third")).isEmpty();
            assertThat(folder.resolve("data")).doesNotExist();
        }
    }

    @Test
    void aFollowerReplacesAFullBackupThatIsDeletedThoughItsFirstSeatIsGone() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("live"), 3);
                Twinlog db = connect(cluster)) {
            follow(cluster.node("n3").seat().toString(), "--timeout-ms=10000");
            awaitFirstBackup(db);
            cluster.kill("n3");
            for (Path file : Folders.list(backup())) {
                if (file.toString().endsWith(RestorePlan.FULL_SUFFIX)) {
                    Files.delete(file);
                }
            }
            await(() -> catchIOException(() -> RestorePlan.of(backup(), RestorePoint.LATEST)) == null);
            assertThat(folder.resolve("follower.log")).content().contains("it has no full backup");
        }
    }

    @Test
    void aTableComesBackAsItWasWhateverCameLater() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("live"), 1);
                Twinlog db = connect(cluster)) {
            createTables(db);
            follow(cluster);
            awaitFirstBackup(db);
            putForAnHour(db, "guest");
            Version building = db.tables()
                    .startIndexAsync("users", new IndexDefinition("by_v", List.of("v"), true))
                    .join();
            awaitBackup(building);
            restore(building, "--data " + folder.resolve("data"));

            // The tables have stored a time that is an hour past the point, as those of a later full backup do.
            long point = expiryTime(db, "users") - 3_600_000;
            try (RestoredTables tables = new RestoredTables(folder.resolve("data"));
                    TableRestore restore = new TableRestore(db, "again")) {
                assertThat(restore.copy(tables, "users", point)).isOne();
            }
            Table again = db.tables().schema().table("again");

            assertSoftly(all -> {
                all.assertThat(again.index("by_v").map(Index::state)).contains(Index.State.READY);
                all.assertThat(guestsMillisLeft(db, "again")).isGreaterThan(6_000_000);
            });
        }
    }

    @Test
    void theRowsOfARestoredClusterHaveAgedByTheTimeBetween() throws IOException, InterruptedException {
        long before;
        long readAtNanos;
        Version point;
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("old"), 1);
                Twinlog db = connect(cluster)) {
            createTables(db);
            follow(cluster);
            awaitFirstBackup(db);
            point = putForAnHour(db, "guest");
            await(() -> Files.exists(backup().resolve(".clock")));
            Thread.sleep(5000);
            awaitBackup(point);
            before = expiryTime(db, "users");
            readAtNanos = System.nanoTime();
        }
        killFollowers();
        try (LocalCluster restored = LocalCluster.create(folder.resolve("new"), NodeSpec.onLoopback(1));
                Twinlog db = connect(restored)) {
            restore(point, "--data " + restored.dataFolder("n1"));
            restored.start();
            restored.awaitReady();
            putForAnHour(db, "later");
            long passedMillis =
                    Duration.ofNanos(System.nanoTime() - readAtNanos).toMillis();
            assertThat(expiryTime(db, "users")).isGreaterThan(before + passedMillis - 4500);
        }
    }

    @Test
    void aFollowerLeavesADamagedFileOfChangesBehind() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("live"), 1);
                Twinlog db = connect(cluster)) {
            follow(cluster);
            awaitFirstBackup(db);
            createTables(db);
            awaitBackup(db.reads().version());
            await(() -> new Operator(db).status().join().backupAgeSeconds().containsKey("continuous"));
            Path last = Folders.list(backup()).stream()
                    .filter(path -> path.toString().endsWith(".changes"))
                    .toList()
                    .getLast();
            try (RandomAccessFile file = new RandomAccessFile(last.toFile(), "rw")) {
                file.seek(256);
                file.writeInt(-1);
            }
            await(() -> catchIOException(() -> RestorePlan.of(backup(), RestorePoint.LATEST)) == null);
            assertThat(folder.resolve("follower.log")).content().contains("is damaged");
        }
    }
}
