package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cli.Main;
import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Jvm;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.server.admin.Operator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class VerifyFailoverTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aComparisonOutlivesItsLockManagersTerm(boolean killed, @TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder, 3);
                Twinlog db = Fixtures.connect(cluster)) {
            createTables(db);
            // The pauses between the slices of these rows add up to over half a second.
            for (int i = 0; i < 600; i++) {
                db.put("clients", Columns.with("k", "device" + i).and("v", "x".repeat(70_000)));
            }
            String first = cluster.awaitLockManager();
            Operator operator = new Operator(
                    db.onNode(cluster.node(first.equals("n1") ? "n2" : "n1").seat()));
            long before = memoryIndex(operator);

            CompletableFuture<VerifyReport> report = operator.verify();
            // Each slice is an entry.
            assertThat(Waiting.until(() -> memoryIndex(operator) > before + 20, Duration.ofMinutes(1)))
                    .isTrue();
            if (killed) {
                cluster.kill(first);
            } else {
                cluster.pause(first);
                db.put("clients", row("after the failover"));
                cluster.resume(first);
            }

            assertThat(report.join().nodes())
                    .filteredOn(node -> !node.node().equals(first))
                    .extracting(VerifyReport.NodeResult::outcome)
                    .containsExactly(VerifyReport.Outcome.SAME, VerifyReport.Outcome.SAME);
        }
    }

    @Test
    void theCommandSaysThatItIsAtWork(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder, 3)) {
            String leader = cluster.awaitLockManager();
            // A silent seat is awaited for 5 s.
            cluster.kill(leader.equals("n1") ? "n2" : "n1");
            List<String> words =
                    List.of("verify", "--connect", cluster.node(leader).seat());

            Process command = Jvm.process(List.of(), List.of(), Main.class.getName(), words)
                    .start();

            assertThat(command.getErrorStream()).asString(UTF_8).contains("s: the nodes are reading their tables");
            assertThat(command.waitFor()).isEqualTo(4);
        }
    }

    private static long memoryIndex(Operator operator) {
        return operator.lockManagerStatus().join().memoryLog().commitIndex();
    }
}
