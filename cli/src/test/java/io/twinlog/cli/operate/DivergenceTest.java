package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twinlog.cli.Main;
import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.Jvm;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.transactions.state.DiskKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

@Timeout(300)
class DivergenceTest {
    private static final String VICTIM = "n3";

    /** At a higher level the seats compare their disks by themselves, at any moment, and may find a stray row first. */
    private static final int LEVEL_WITHOUT_ROUTINE = FeatureLevel.RELEASE_0_7;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {LEVEL_WITHOUT_ROUTINE, FeatureLevel.HIGHEST})
    void aNodeThatGoesWrongInEachWayIsFoundAndRebuilt(int level) throws Exception {
        int firstPort = FreePorts.find(7);
        String held = "--max-feature-level=" + level;
        List<NodeSpec> nodes = new ArrayList<>(NodeSpec.onLoopback(3, firstPort));
        nodes.replaceAll(node -> node.withFlags(List.of(held)));
        nodes.set(2, nodes.get(2).withFlags(List.of(held, "--listen=127.0.0.1:" + (firstPort + 6))));
        try (GarblingProxy proxy = new GarblingProxy(firstPort + 4, firstPort + 6);
                LocalCluster cluster = LocalCluster.up(folder, nodes);
                Twinlog db = Fixtures.connect(cluster)) {
            if (cluster.awaitLockManager().equals(VICTIM)) {
                cluster.stop(VICTIM);
                cluster.start(VICTIM);
                cluster.awaitReady();
            }
            createTables(db);
            long epoch = db.epoch();
            verify(cluster, 0);

            proxy.garbleNext("value of device");
            db.put("clients", row("device"));
            awaitRebuild(cluster, 1, "memory");
            expectRow(db, cluster, "clients", "device");

            proxy.garbleNext("value of ada");
            db.put("users", row("ada"));
            awaitRebuild(cluster, 2, "disk");
            expectRow(db, cluster, "users", "ada");

            cluster.stop(VICTIM);
            addStrayRow(cluster, VICTIM, db.tables().schema().table("users").id());
            cluster.start(VICTIM);
            cluster.awaitReady();
            if (level == LEVEL_WITHOUT_ROUTINE) {
                assertThat(verify(cluster, 3).findValues("differing").stream()
                                .flatMap(JsonNode::valueStream)
                                .map(JsonNode::asText))
                        .containsExactly(VICTIM);
            }
            awaitRebuild(cluster, 1, "disk");

            verify(cluster, 0);
            db.put("clients", row("last"));
            assertThat(db.epoch()).isEqualTo(epoch);
        }
    }

    @Test
    void aWrongSeatAndItsCopyTieWithTheRightOneUntilTheOperatorNamesIt() throws Exception {
        List<NodeSpec> nodes = NodeSpec.onLoopback(3).stream()
                .map(node -> node.withFlags(List.of("--disk-log=1m", "--max-feature-level=" + LEVEL_WITHOUT_ROUTINE)))
                .toList();
        try (LocalCluster cluster = LocalCluster.up(folder, nodes);
                Twinlog db = Fixtures.connect(cluster)) {
            createTables(db);
            db.put("users", row("ada"));
            // An empty disk copies the tables only if the log no longer reaches back.
            for (int i = 0; i < 64; i++) {
                db.put("users", Columns.with("k", "filler").and("v", "x".repeat(500_000 + i)));
            }
            cluster.stop(VICTIM);
            addStrayRow(cluster, VICTIM, db.tables().schema().table("users").id());
            cluster.start(VICTIM);
            cluster.awaitReady();
            String right = cluster.awaitLockManager();
            String replaced = right.equals("n1") ? "n2" : "n1";
            cluster.stop(replaced);
            cluster.wipe(replaced);
            cluster.start(replaced);
            cluster.awaitReady();
            String backup = "--connect " + cluster.node(VICTIM).seat() + " --to " + folder.resolve("backup");

            assertThat(verify(cluster, 3).findValuesAsText("detail")).allMatch(detail -> detail.contains("--trust"));
            assertThatThrownBy(() -> Fixtures.keys(db.withTimeout(Duration.ofSeconds(3)), "users"))
                    .hasMessageContaining("verify --trust");
            assertThatThrownBy(() -> Fixtures.run(new BackupCommand(), backup)).hasMessageContaining("in doubt");
            assertThat(integrity(cluster).path("waitingFor").asText()).contains("table users waits");
            db.put("clients", row("device"));

            verify(cluster, 3, "--trust", replaced.equals("n1") ? "n2" : "n1");
            assertThat(Fixtures.keys(db, "users")).containsExactly("ada", "filler");
            awaitEndOfDispute(cluster);
            verify(cluster, 0);
            Fixtures.run(new BackupCommand(), backup);
        }
    }

    /** No comparison can settle this, so it does not matter whether a routine one comes first. */
    @Test
    void threeSeatsThatAllDifferWaitForTheOperatorBesideRoutineComparisons() throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder, 3);
                Twinlog db = Fixtures.connect(cluster)) {
            createTables(db);
            db.put("users", row("ada"));
            int users = db.tables().schema().table("users").id();
            cluster.stop();
            addStrayRow(cluster, "n2", users);
            addStrayRow(cluster, VICTIM, users);
            cluster.start();
            cluster.awaitReady();

            assertThat(verify(cluster, 3).findValuesAsText("detail")).allMatch(detail -> detail.contains("--trust"));
            verify(cluster, 3, "--trust", "n1");

            awaitEndOfDispute(cluster);
            verify(cluster, 0);
            assertThat(Fixtures.keys(db, "users")).containsExactly("ada");
        }
    }

    private static void awaitEndOfDispute(LocalCluster cluster) {
        assertThat(Waiting.until(
                        () -> integrity(cluster)
                                .path("waitingFor")
                                .asText("no answer")
                                .isEmpty(),
                        PATIENCE))
                .isTrue();
    }

    private static void awaitRebuild(LocalCluster cluster, int divergences, String tables) {
        assertThat(Waiting.until(() -> integrity(cluster).path("divergences").asInt() == divergences, PATIENCE))
                .as("the node reports its divergence")
                .isTrue();
        assertThat(integrity(cluster).path("lastDivergence").asText()).contains(tables);
        cluster.awaitReady();
    }

    private static JsonNode integrity(LocalCluster cluster) {
        return Fixtures.status(cluster, VICTIM).path("integrity");
    }

    private static void expectRow(Twinlog db, LocalCluster cluster, String table, String key) {
        assertThat(db.onNode(cluster.node(VICTIM).seat()).reads().get(table, Columns.with("k", key)))
                .hasValueSatisfying(row -> assertThat(row.getString("v")).isEqualTo("value of " + key));
    }

    private static void addStrayRow(LocalCluster cluster, String node, int tableId) throws RocksDBException {
        String path = cluster.dataFolder(node).resolve("tables/current").toString();
        List<ColumnFamilyDescriptor> families;
        try (Options options = new Options()) {
            families = RocksDB.listColumnFamilies(options, path).stream()
                    .map(ColumnFamilyDescriptor::new)
                    .toList();
        }
        try (RocksDB tables = RocksDB.open(path, families, new ArrayList<>());
                FlushOptions flush = new FlushOptions()) {
            tables.put(DiskKeys.row(tableId, node.getBytes(UTF_8)), new byte[] {0});
            tables.flush(flush.setWaitForFlush(true));
        }
    }

    private static JsonNode verify(LocalCluster cluster, int exitCode, String... options)
            throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(
                List.of("verify", "--json", "--connect", cluster.node("n1").seat()));
        arguments.addAll(List.of(options));
        Process command = Jvm.process(List.of(), List.of(), Main.class.getName(), arguments)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        // Given the stream, Jackson would close it after the last brace, and the command could not end its line.
        JsonNode report = new ObjectMapper().readTree(command.getInputStream().readAllBytes());
        assertThat(command.waitFor()).as("%s", report).isEqualTo(exitCode);
        return report;
    }
}
