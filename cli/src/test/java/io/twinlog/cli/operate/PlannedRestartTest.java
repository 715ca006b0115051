package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.keys;
import static io.twinlog.cli.operate.Fixtures.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class PlannedRestartTest {
    @TempDir
    Path folder;

    @Test
    void restartingEveryNodeWithNoWaitBetweenThemKeepsTheMemoryTables() {
        try (LocalCluster cluster = LocalCluster.up(folder, 3);
                Twinlog db = Fixtures.connect(cluster)) {
            createTables(db);
            db.put("clients", row("kept"));
            for (String node : List.of("n1", "n2", "n3")) {
                cluster.stop(node);
                cluster.start(node);
            }
            cluster.awaitReady();
            assertThat(keys(db, "clients")).containsExactly("kept");
        }
    }

    @Test
    void stoppingEachLockManagerInTurnFailsNoCallAndKeepsEveryRow() throws IOException {
        try (LocalCluster cluster = LocalCluster.up(folder, 3);
                Twinlog db = Fixtures.connect(cluster)) {
            createTables(db);
            long epoch = db.epoch();
            AtomicBoolean stop = new AtomicBoolean();
            CompletableFuture<Integer> writer = CompletableFuture.supplyAsync(() -> {
                int count = 0;
                do {
                    assertThat(db.put("clients", row("c" + count))).isEmpty();
                    assertThat(db.put("users", row("u" + count))).isEmpty();
                    count++;
                } while (!stop.get());
                return count;
            });
            for (int round = 0; round < 3; round++) {
                String leader = cluster.awaitLockManager();
                cluster.stop(leader);
                assertThat(Files.readString(cluster.logFile(leader)))
                        .endsWith(leader + " stops\n")
                        .doesNotContain("No other node took over");
                cluster.start(leader);
                cluster.awaitReady();
            }
            stop.set(true);
            int count = writer.join();
            assertThat(keys(db, "clients")).hasSize(count);
            assertThat(keys(db, "users")).hasSize(count);
            assertThat(db.epoch()).isEqualTo(epoch);
        }
    }

    @Test
    void aNodeThatHoldsTheMajorityStopsOnlyAtASecondSignal() {
        try (LocalCluster cluster = LocalCluster.up(folder, 3)) {
            cluster.kill("n3");
            ProcessHandle node = cluster.handle("n2").orElseThrow();
            node.destroy();
            assertThat(Waiting.until(() -> logOf(cluster, "n2").contains("waits for n3"), Duration.ofMinutes(1)))
                    .isTrue();
            assertThat(Waiting.until(() -> !node.isAlive(), Duration.ofSeconds(1)))
                    .isFalse();
            cluster.stop("n2");
            assertThat(logOf(cluster, "n2")).contains("A second signal").endsWith("n2 stops\n");
        }
    }

    private static String logOf(LocalCluster cluster, String node) {
        return Assertions.contentOf(cluster.logFile(node).toFile());
    }
}
