package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.connect;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.keys;
import static io.twinlog.cli.operate.Fixtures.row;
import static io.twinlog.cli.operate.Fixtures.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.twinlog.cli.RestoreCommand;
import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Version;
import io.twinlog.server.admin.Metrics;
import io.twinlog.server.admin.Operator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BackupTest {
    @TempDir
    Path folder;

    /** Transaction {@code number} writes two disk rows, far apart, and a memory row. */
    private static Version commit(Twinlog db, int number) {
        Steps steps = new Steps();
        steps.put("users", row("a%06d".formatted(number)));
        steps.put("users", row("b%06d".formatted(number)));
        steps.put("clients", row("c" + number));
        return db.run(steps).version();
    }

    /** Returns how many transactions the tables hold, which must be the first ones, each whole. */
    private static int transactionsIn(Twinlog db) {
        List<String> keys = keys(db, "users");
        int count = keys.size() / 2;
        assertThat(keys)
                .isEqualTo(IntStream.range(0, 2 * count)
                        .mapToObj(i -> (i < count ? "a%06d" : "b%06d").formatted(i % count))
                        .toList());
        assertThat(keys(db, "clients")).isEmpty();
        return count;
    }

    @Test
    void oneThatLosesItsClusterAtTheEndIsNotMarkedAsPaired() throws IOException {
        int firstPort = FreePorts.find(3);
        Path backup = folder.resolve("backup");
        NodeSpec node = NodeSpec.onLoopback(1, firstPort)
                .getFirst()
                .withFlags(List.of("--listen=127.0.0.1:" + (firstPort + 2)));
        try (GarblingProxy proxy = new GarblingProxy(firstPort, firstPort + 2);
                LocalCluster _ = LocalCluster.up(folder.resolve("old"), List.of(node))) {
            proxy.cutWhile(() -> Files.exists(backup));
            run(new BackupCommand(), "--connect " + node.seat() + " --to " + backup);
        }

        run(new RestoreCommand(), "--from " + backup + " --data " + folder.resolve("new"));
    }

    @Test
    void aBackupTakenUnderWritesFoundsANewClusterAtOnePoint() {
        Path backup = folder.resolve("backup");
        int acknowledgedBefore;
        Version lastOfOld;
        try (LocalCluster old = LocalCluster.up(folder.resolve("old"), 3);
                Twinlog db = connect(old)) {
            createTables(db);
            AtomicInteger acknowledged = new AtomicInteger();
            while (acknowledged.get() < 20) {
                commit(db, acknowledged.getAndIncrement());
            }
            backUpAndAwaitItsAge(old, db, "earlier");
            AtomicBoolean stop = new AtomicBoolean();
            CompletableFuture<Version> writer = CompletableFuture.supplyAsync(() -> {
                Version last;
                do {
                    last = commit(db, acknowledged.get());
                    acknowledged.incrementAndGet();
                } while (!stop.get());
                return last;
            });
            String follower = old.awaitLockManager().equals("n1") ? "n2" : "n1";
            String arguments = "--connect " + old.node(follower).seat() + " --to " + backup;
            acknowledgedBefore = acknowledged.get();
            assertThat(run(new BackupCommand(), arguments))
                    .contains(old.node(follower).seat());
            stop.set(true);
            lastOfOld = writer.join();
            assertThatThrownBy(() -> run(new BackupCommand(), arguments)).hasMessageContaining("exists already");
        }

        try (LocalCluster restored = LocalCluster.create(folder.resolve("new"), NodeSpec.onLoopback(3));
                Twinlog db = connect(restored)) {
            for (NodeSpec node : restored.nodes()) {
                run(new RestoreCommand(), "--from " + backup + " --data " + restored.dataFolder(node.name()));
            }
            restored.start();
            restored.awaitReady();
            int count = transactionsIn(db);
            assertThat(count).isGreaterThanOrEqualTo(acknowledgedBefore);
            assertThat(fullBackupAge(db)).isInfinite();
            backUpAndAwaitItsAge(restored, db, "own");
            assertThat(commit(db, count).epoch()).isGreaterThan(lastOfOld.epoch());
        }
    }

    @Test
    void aBackupHoldsNothingThatWasDropped() throws IOException {
        Path backup = folder.resolve("backup");
        // These do not compress, so they would be in the file as they are.
        Random random = new Random(1);
        List<String> secrets = Stream.generate(() -> Long.toHexString(random.nextLong()))
                .limit(4)
                .toList();
        try (LocalCluster old = LocalCluster.up(folder.resolve("old"), 1);
                Twinlog db = connect(old)) {
            createTables(db);
            db.tables()
                    .create(TableBuilder.diskTable("cards")
                            .key("k", ColumnType.STRING)
                            .column("v", ColumnType.STRING));
            db.put("users", Columns.with("k", "kept").and("v", secrets.get(0)));
            db.put("users", Columns.with("k", "rewritten").and("v", secrets.get(1)));
            db.put("cards", Columns.with("k", secrets.get(2)).and("v", secrets.get(3)));
            Steps delete = new Steps();
            delete.put("cards", row(secrets.get(2)));
            db.keyed("key", new byte[0]).run(delete.prepare(), Arguments.none());
            run(new BackupCommand(), "--connect " + old.node("n1").seat() + " --to " + folder.resolve("before"));
            assertThat(Files.readString(folder.resolve("before"), StandardCharsets.ISO_8859_1))
                    .contains(secrets);

            db.tables().drop("cards");
            db.tables().change("users", TableChange.NONE.drop("v"));
            db.put("users", Columns.with("k", "rewritten"));
            db.put("users", Columns.with("k", "last"));
            run(new BackupCommand(), "--connect " + old.node("n1").seat() + " --to " + backup);
        }
        String content = Files.readString(backup, StandardCharsets.ISO_8859_1);
        assertThat(secrets).noneMatch(content::contains);
        try (LocalCluster restored = LocalCluster.create(folder.resolve("new"), NodeSpec.onLoopback(1));
                Twinlog db = connect(restored)) {
            run(new RestoreCommand(), "--from " + backup + " --data " + restored.dataFolder("n1"));
            restored.start();
            assertThat(keys(db, "users")).containsExactly("kept", "last", "rewritten");
        }
    }

    @Test
    void oneSurvivingDiskStartsANewCluster() {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), 3)) {
            Version lastOfOld;
            try (Twinlog db = connect(cluster)) {
                createTables(db);
                lastOfOld = IntStream.range(0, 20)
                        .mapToObj(number -> commit(db, number))
                        .toList()
                        .getLast();
            }
            String survivor = cluster.awaitLockManager();
            String arguments = "--accept-data-loss --data " + cluster.dataFolder(survivor);
            assertThatThrownBy(() -> run(new RecoverCommand(), arguments)).hasMessageContaining("in use");

            cluster.kill();
            List<NodeSpec> lost = cluster.nodes().stream()
                    .filter(node -> !node.name().equals(survivor))
                    .toList();
            for (NodeSpec node : lost) {
                cluster.wipe(node.name());
                cluster.forget(node.name());
            }
            run(new RecoverCommand(), arguments);
            cluster.start();
            cluster.awaitReady();
            try (Twinlog db = connect(cluster)) {
                assertThat(transactionsIn(db)).isEqualTo(20);
                assertThat(commit(db, 20).epoch()).isGreaterThan(lastOfOld.epoch());
            }
        }
    }

    private void backUpAndAwaitItsAge(LocalCluster cluster, Twinlog db, String name) {
        run(new BackupCommand(), "--connect " + cluster.node("n1").seat() + " --to " + folder.resolve(name));
        assertThat(Waiting.until(() -> Double.isFinite(fullBackupAge(db)), Duration.ofMinutes(1)))
                .isTrue();
    }

    private static double fullBackupAge(Twinlog db) {
        return Metrics.of(new Operator(db).status().join(), List.of()).stream()
                .filter(metric -> metric.getMetadata().getName().equals("twinlog_backup_age_seconds"))
                .flatMap(metric -> ((GaugeSnapshot) metric).getDataPoints().stream())
                .filter(point -> "full".equals(point.getLabels().get("kind")))
                .findFirst()
                .orElseThrow()
                .getValue();
    }
}
