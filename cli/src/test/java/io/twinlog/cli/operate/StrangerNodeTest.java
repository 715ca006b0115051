package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.keys;
import static io.twinlog.cli.operate.Fixtures.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.cli.Main;
import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.Jvm;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.launcher.command.ServerMain;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.protocol.Version;
import io.twinlog.server.activity.Audit;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.security.Certificates;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A seat that asks for credentials without TLS, and read replicas that do or do not ask for the same. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StrangerNodeTest {
    private Certificates ours;
    private Certificates theirs;
    private LocalCluster cluster;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException {
        ours = new Certificates(folder.resolve("ours"));
        theirs = new Certificates(folder.resolve("theirs"));
        ours.createRootToken();
        theirs.createRootToken();
        NodeSpec seat = NodeSpec.onLoopback(1).getFirst().withFlags(List.of("--root-hash=" + ours.rootHash()));
        cluster = LocalCluster.up(folder.resolve("cluster"), List.of(seat));
        try (Twinlog root = connect(seat.seat(), ours)) {
            createTables(root);
            root.put("users", row("secret"));
        }
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    private static Twinlog connect(String address, Certificates files) {
        return Twinlog.options(address)
                .tokenFile(files.rootToken())
                .timeout(PATIENCE)
                .connect();
    }

    /** Which of its nodes a new client asks is a race, so it is tried with several. */
    @Test
    void theTrailIsReadWhicheverNodeAnswersFirst() throws IOException {
        NodeSpec at = NodeSpec.onLoopback(1).getFirst();
        Process replica = startReplica(at, List.of("--root-hash=" + ours.rootHash()));
        try (Twinlog direct = connect(at.seat(), ours)) {
            assertThat(Waiting.until(() -> new Operator(direct).status().join().ready(), PATIENCE))
                    .isTrue();
            for (int client = 0; client < 30; client++) {
                try (Twinlog db = Twinlog.options(
                                List.of(at.seat(), cluster.node("n1").seat()))
                        .tokenFile(ours.rootToken())
                        .timeout(PATIENCE)
                        .connect()) {
                    AuditReads.Query all = new AuditReads.Query(Version.ZERO, 0, true, "", "", 10);
                    assertThat(new Audit(db).read(all).join().entries()).isNotEmpty();
                }
            }
        } finally {
            replica.destroyForcibly().onExit().join();
        }
    }

    /** The seat refuses a replica without its root hash, so that never loads the tables. */
    @Test
    void theTrailIsReadThoughTheNodeThatAnswersHasYetToLoad() throws IOException {
        NodeSpec at = NodeSpec.onLoopback(1).getFirst();
        Process replica = startReplica(at, List.of());
        try (Twinlog db = connect(at.seat(), ours)) {
            awaitStatus(db.onNode(at.seat()), status -> !status.ready());
            AuditReads.Query all = new AuditReads.Query(Version.ZERO, 0, true, "", "", 10);
            assertThat(new Audit(db.onNode(at.seat())).read(all).join().entries())
                    .isNotEmpty();
        } finally {
            replica.destroyForcibly().onExit().join();
        }
    }

    private interface Outage {
        void meet(NodeSpec replica, Twinlog there) throws Exception;
    }

    private void whileOnlyAReplicaAnswers(Outage outage) throws Exception {
        NodeSpec at = NodeSpec.onLoopback(1).getFirst();
        Process replica = startReplica(at, List.of("--root-hash=" + ours.rootHash()));
        try (Twinlog db = connect(at.seat(), ours)) {
            awaitStatus(db.onNode(at.seat()), NodeStatus::ready);
            cluster.pause("n1");
            outage.meet(at, db.onNode(at.seat()));
        } finally {
            cluster.resume("n1");
            replica.destroyForcibly().onExit().join();
        }
    }

    @Test
    void aReplicaHoldsAnOrdersAnswerWhileItsEntryCannotBeCommitted() throws Exception {
        whileOnlyAReplicaAnswers((_, there) -> {
            long begun = System.nanoTime();

            there.admin("close-client", "{\"client\":\"r1.zz\"}");

            assertThat(Duration.ofNanos(System.nanoTime() - begun)).isGreaterThan(Duration.ofMillis(900));
        });
    }

    @Test
    void aFollowerOfTheTrailWaitsOutAnOutageAtItsStart() throws Exception {
        whileOnlyAReplicaAnswers((replica, _) -> {
            List<String> words = List.of(
                    "audit",
                    "--follow",
                    "--since=1h",
                    "--json",
                    "--timeout-ms=3000",
                    "--token-file=" + ours.rootToken(),
                    "--connect=" + replica.seat());
            Process follower = Jvm.process(List.of(), List.of(), Main.class.getName(), words)
                    .start();
            try {
                assertThat(follower.waitFor(15, TimeUnit.SECONDS))
                        .as("whether it has given up")
                        .isFalse();
                cluster.resume("n1");

                assertThat(follower.inputReader(UTF_8).readLine()).contains("\"action\"");
            } finally {
                follower.destroyForcibly().onExit().join();
            }
        });
    }

    private Process startReplica(NodeSpec at, List<String> flags) throws IOException {
        List<String> arguments = new ArrayList<>(flags);
        arguments.addAll(List.of(
                "--name=r1",
                "--replica=" + at.seat(),
                "--http=" + at.http(),
                "--seats=n1=" + cluster.node("n1").seat()));
        return Jvm.process(List.of(), List.of(), ServerMain.class.getName(), arguments)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        cluster.folder().resolve("replica.log").toFile()))
                .start();
    }

    private static void awaitStatus(Twinlog node, Predicate<NodeStatus> wanted) {
        Operator operator = new Operator(node);
        assertThat(Waiting.until(
                        () -> operator.status()
                                .thenApply(wanted::test)
                                .exceptionally(_ -> false)
                                .join(),
                        PATIENCE))
                .isTrue();
    }

    @Test
    void oneWithTheSameRootHashServes() throws Exception {
        NodeSpec at = NodeSpec.onLoopback(1).getFirst();
        Process replica = startReplica(at, List.of("--root-hash=" + ours.rootHash()));
        try (Twinlog db = connect(at.seat(), ours)) {
            awaitStatus(db.onNode(at.seat()), NodeStatus::ready);
            assertThat(keys(db.onNode(at.seat()), "users")).containsExactly("secret");
        } finally {
            replica.destroyForcibly().waitFor();
        }
    }

    @Test
    void oneWithNoneOrWithItsOwnIsRefusedAndSaysWhy() throws Exception {
        for (List<String> flags : List.of(List.<String>of(), List.of("--root-hash=" + theirs.rootHash()))) {
            NodeSpec at = NodeSpec.onLoopback(1).getFirst();
            Process replica = startReplica(at, flags);
            try (Twinlog db = connect(at.seat(), theirs)) {
                awaitStatus(db.onNode(at.seat()), status -> status.waitingFor().contains("--root-hash"));
                Twinlog brief = db.onNode(at.seat()).withTimeout(Duration.ofSeconds(1));
                assertThatThrownBy(() -> brief.staleReads().get("users", Columns.with("k", "secret")))
                        .isInstanceOf(TwinlogException.class);
            } finally {
                replica.destroyForcibly().waitFor();
            }
        }
    }
}
