package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.keys;
import static io.twinlog.cli.operate.Fixtures.row;
import static io.twinlog.cli.operate.Fixtures.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Authority;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.security.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes, whose certificates and root token change while they run. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CertificateLifeTest {
    private Certificates files;
    private String certsArguments;
    private LocalCluster cluster;
    private Twinlog db;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException {
        files = new Certificates(folder.resolve("certs"));
        List<NodeSpec> nodes = NodeSpec.onLoopback(3);
        certsArguments = "--dir " + files.folder() + " --seats "
                + nodes.stream().map(node -> node.name() + "=" + node.seat()).collect(Collectors.joining(","));
        run(new CertsCommand(), certsArguments);
        cluster = LocalCluster.create(
                folder.resolve("cluster"), nodes.stream().map(this::secured).toList());
        cluster.start();
        db = connect();
        createTables(db);
        db.put("clients", row("kept"));
    }

    private NodeSpec secured(NodeSpec node) {
        return node.withFlags(List.of(
                "--tls-cert=" + files.certificate(node.name()),
                "--tls-key=" + files.key(node.name()),
                "--tls-ca=" + files.authority(),
                "--root-hash=" + files.rootHash()));
    }

    private Twinlog connect() throws IOException {
        return Twinlog.options(cluster.seatAddresses())
                .tls(Authority.trusting(files.authority()))
                .tokenFile(files.rootToken())
                .timeout(PATIENCE)
                .connect();
    }

    @BeforeEach
    void awaitHealth() {
        cluster.nodes().forEach(node -> await(node.name(), status -> status.ready() && status.mayLoseOne()));
    }

    @AfterAll
    void stop() {
        db.close();
        cluster.close();
    }

    private NodeStatus await(String node, Predicate<NodeStatus> wanted) {
        Operator operator = new Operator(db.onNode(cluster.node(node).seat()));
        AtomicReference<NodeStatus> last = new AtomicReference<>();
        Waiting.until(
                () -> operator.status()
                        .thenApply(status -> wanted.test(last.updateAndGet(_ -> status)))
                        .exceptionally(_ -> false)
                        .join(),
                PATIENCE);
        NodeStatus status = last.get();
        assertThat(status).matches(wanted);
        return status;
    }

    @Test
    void anExpiryIsShownOnEveryNodeAndARenewalNeedsNoRestart() throws Exception {
        files.renewNode("n2", List.of(), Duration.ofSeconds(10));
        String soon = files.expiry("n2").toString();
        await("n2", status -> soon.equals(status.certificateExpiresAt()));

        assertThat(await("n2", status -> !status.ready()).mayLoseOne()).isFalse();
        assertThat(await("n1", status -> !status.mayLoseOne()).restartObstacle())
                .contains("n2");

        assertThat(run(new CertsCommand(), certsArguments)).contains("n1 (kept)", "n2 (renewed)");
        String later = files.expiry("n2").toString();
        await("n2", status -> status.ready() && later.equals(status.certificateExpiresAt()));
        for (String node : List.of("n1", "n3")) {
            awaitHealth();
            cluster.restart(node);
        }
        awaitHealth();
        assertThat(keys(db, "clients")).containsExactly("kept");
    }

    @Test
    void aNodeWhoseKeyFileIsSpoiledServesOnButIsNotSafeToRestart() throws IOException {
        String key = Files.readString(files.key("n3"));
        for (String spoiled : List.of("", Files.readString(files.key("n1")))) {
            Files.writeString(files.key("n3"), spoiled);
            NodeStatus own = await("n3", status -> !status.mayLoseOne());
            assertThat(own.ready()).isTrue();
            assertThat(own.restartObstacle()).contains("--tls-key");
            assertThat(await("n1", status -> !status.mayLoseOne()).restartObstacle())
                    .contains("n3");

            Files.writeString(files.key("n3"), key);
            awaitHealth();
        }
    }

    @Test
    void theOldRootTokenWorksUntilItsHashIsDeleted() throws IOException {
        String old = Files.readString(files.rootToken()).strip();
        run(new CertsCommand(), certsArguments + " --rotate-root");
        assertThat(accepts(old)).isTrue();

        Files.writeString(files.rootHash(), Files.readAllLines(files.rootHash()).getFirst());
        assertThat(Waiting.until(() -> !accepts(old), PATIENCE)).isTrue();
        awaitHealth();
        assertThat(keys(db, "clients")).containsExactly("kept");
    }

    private boolean accepts(String token) {
        try (Twinlog client = Twinlog.options(cluster.seatAddresses())
                .tls(Authority.trusting(files.authority()))
                .token(token)
                .timeout(PATIENCE)
                .connect()) {
            return client.tables()
                    .schemaAsync()
                    .handle((_, error) -> error == null)
                    .join();
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }
}
