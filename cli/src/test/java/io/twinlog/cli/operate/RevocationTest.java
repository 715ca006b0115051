package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.row;
import static io.twinlog.cli.operate.Fixtures.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.cli.RestoreCommand;
import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.Seat;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.Version;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.embedded.TwinlogServer;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.security.Tokens;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A token that has been ended works on no node, or the command says where it may. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RevocationTest {
    private final HttpClient http =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    private Path folder;
    private LocalCluster cluster;
    private Twinlog root;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException {
        folder = temporary;
        cluster = Fixtures.upWithCredentials(folder, 3);
        root = Twinlog.options(cluster.seatAddresses())
                .tokenFile(folder.resolve("root.token"))
                .timeout(PATIENCE)
                .connect();
        createTables(root);
    }

    @AfterAll
    void stop() {
        root.close();
        cluster.close();
        http.shutdownNow();
    }

    private String credentials(String arguments) {
        return run(new CommandLine(new CredentialsCommand()), arguments + asRoot(cluster));
    }

    private String asRoot(LocalCluster of) {
        return " --connect %s --token-file %s --timeout-ms 60000"
                .formatted(String.join(",", of.seatAddresses()), folder.resolve("root.token"));
    }

    private NodeSpec follower() {
        String manager = new Operator(root).lockManagerStatus().join().node();
        return cluster.node(manager.equals("n3") ? "n2" : "n3");
    }

    private record Answer(int status, String body) {}

    private int staleRead(NodeSpec node, String token) {
        return ask(node, token).status();
    }

    private Answer ask(NodeSpec node, String token) {
        String body = """
                {"read": "stale", "steps": [{"op": "get", "table": "clients", "key": {"k": "a"}}]}""";
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + node.http() + "/v1/tx"))
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .handle((got, _) -> got == null ? new Answer(0, "") : new Answer(got.statusCode(), got.body()))
                .join();
    }

    private void await(NodeSpec node, String token, int status) {
        assertThat(Waiting.until(() -> staleRead(node, token) == status, PATIENCE))
                .as("%s answers %d", node.name(), status)
                .isTrue();
    }

    @Test
    @Order(0)
    void aNodeDoesNotConfirmForAnotherWhoseNameLeadsToIt() {
        String own = cluster.seatAddresses().getFirst();
        Operator operator = new Operator(root);
        assertThat(operator.obeyCredentials(own, "any", Version.ZERO).join()).isTrue();
        assertThat(operator.obeyCredentials(own.replace("127.0.0.1", "localhost"), "any", Version.ZERO)
                        .join())
                .isFalse();
    }

    @Test
    @Order(1)
    void aCredentialThatExpiresLeavesLaterOnesWorking() {
        credentials("add visitor read:*");
        Steps expire = new Steps();
        expire.update("_credentials", Columns.with("name", "visitor")).ttl(Duration.ofHours(1));
        root.run(expire);
        await(follower(), credentials("add later read:*"), 200);
    }

    @Test
    @Order(2)
    void aTokenIsNotLeftInAFileThatEveryoneCanReadThoughAGroupMayBeGivenIt() throws IOException {
        Path file = Files.createFile(folder.resolve("touched.token"));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        credentials("add touched read:* --to " + file);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));

        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        credentials("rotate touched --to " + file);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
    }

    @Test
    @Order(3)
    void theCommandFailsAndNamesASeatThatHasNotConfirmedAndThatSeatShowsNoLaterRow() {
        NodeSpec silent = follower();
        String token = credentials("add unheard read:*");
        await(silent, token, 200);
        cluster.pause(silent.name());
        try {
            assertThatThrownBy(() -> credentials("revoke unheard"))
                    .hasMessageContaining("not confirmed by " + silent.name());
            root.put("clients", Columns.with("k", "a").and("v", "after the revocation"));
        } finally {
            cluster.resume(silent.name());
        }
        long end = System.nanoTime() + PATIENCE.toNanos();
        for (Answer answer = ask(silent, token); answer.status() != 401; answer = ask(silent, token)) {
            assertThat(answer.body()).doesNotContain("after the revocation");
            assertThat(System.nanoTime() - end).as("the token is refused").isNegative();
        }
        cluster.awaitReady();
    }

    @Test
    @Order(3)
    void aNodeThatIsToldOfAChangeThatItLacksRefusesThatCredentialUntilItHasCaughtUp() {
        NodeSpec behind = follower();
        String named = credentials("add named read:*");
        String bystander = credentials("add bystander read:*");
        await(behind, bystander, 200);
        Steps write = new Steps();
        write.put("clients", row("a"));
        Version now = root.run(write).version();
        Version lacked = new Version(now.epoch(), now.position() + 100);

        assertThat(new Operator(root)
                        .obeyCredentials(behind.seat(), "named", lacked)
                        .join())
                .isTrue();
        assertThat(staleRead(behind, named)).isEqualTo(503);
        assertThat(staleRead(behind, bystander)).isEqualTo(200);
        IntStream.range(0, 100).forEach(_ -> root.put("clients", row("a")));
        await(behind, named, 200);
    }

    @Test
    @Order(3)
    void theCommandWaitsForAReplicaUntilItHasLeftOrIsForgotten() throws Exception {
        NodeSpec at = NodeSpec.onLoopback(1).getFirst();
        String named = "r1=" + at.seat();
        String token = credentials("add roaming read:*");
        try (TwinlogServer _ = startReplica(at)) {
            assertThat(staleRead(at, token)).isEqualTo(200);
            assertThat(credentials("holders")).isEqualTo(named);
            credentials("grant roaming read:users");
            assertThat(staleRead(at, token)).isIn(403, 503);
        }
        assertThat(Waiting.until(() -> credentials("holders").isEmpty(), PATIENCE))
                .isTrue();

        startReplica(at).kill();
        assertThatThrownBy(() -> credentials("retire roaming"))
                .hasMessageContainingAll("not confirmed by " + named, "credentials forget");
        assertThatThrownBy(() -> credentials("forget n1")).hasMessageContaining("no replica or former seat n1");
        credentials("forget r1");
        credentials("revoke roaming");
    }

    @Test
    @Order(3)
    void aRepeatedRevocationWaitsForTheConfirmationsAgain() {
        NodeSpec silent = follower();
        String token = credentials("add repeated read:*");
        await(silent, token, 200);
        cluster.pause(silent.name());
        try {
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> credentials("revoke repeated"))
                        .hasMessageContaining("not confirmed by " + silent.name());
            }
        } finally {
            cluster.resume(silent.name());
        }
        cluster.awaitReady();
        assertThatThrownBy(() -> credentials("revoke repeated"))
                .hasMessageContaining("there is no credential repeated, and every node has confirmed that");
        assertThat(staleRead(silent, token)).isIn(401, 503);
    }

    private TwinlogServer startReplica(NodeSpec at) throws Exception {
        String seats = cluster.nodes().stream()
                .map(node -> node.name() + "=" + node.seat())
                .collect(Collectors.joining(","));
        TwinlogServer replica = TwinlogServer.start(TwinlogServer.settings("r1", seats)
                .replica(at.seat())
                .http(at.http())
                .workers(1)
                .rootHash(folder.resolve("root.hash"))
                .build());
        replica.awaitReady(PATIENCE);
        return replica;
    }

    @Test
    @Order(3)
    void aCredentialCanRevokeItself() throws IOException {
        Path file = folder.resolve("own.token");
        credentials("add own admin:* --to " + file);
        String token = Files.readString(file).strip();
        cluster.nodes().forEach(node -> await(node, token, 200));
        run(
                new CommandLine(new CredentialsCommand()),
                "revoke own" + asRoot(cluster).replace("root.token", "own.token"));
        assertThat(cluster.nodes()).allMatch(node -> staleRead(node, token) != 200);
    }

    @Test
    @Order(4)
    void aNodeThatCannotReadAChangeTakesOnlyRoot() throws IOException, InterruptedException {
        NodeSpec full = follower();
        String token = credentials("add leaked read:*");
        String other = credentials("add other read:*");
        await(full, other, 200);
        limitFileSize(full, "8192");
        try {
            for (int row = 0; row < 120; row++) {
                root.put("users", Columns.with("k", "large" + row).and("v", "v".repeat(500_000)));
            }
            await(full, token, 200);
            credentials("revoke leaked");
            root.put("clients", row("a"));
            assertThat(staleRead(full, token)).isIn(401, 503);
            await(full, Files.readString(folder.resolve("root.token")), 200);
        } finally {
            limitFileSize(full, "unlimited");
        }
        await(full, other, 200);
        await(full, token, 401);
        cluster.awaitReady();
    }

    private void limitFileSize(NodeSpec node, String bytes) throws IOException, InterruptedException {
        long process = cluster.handle(node.name()).orElseThrow().pid();
        assertThat(new ProcessBuilder("prlimit", "--pid=" + process, "--fsize=" + bytes + ":")
                        .start()
                        .waitFor())
                .isZero();
    }

    @Test
    @Order(5)
    void restoredCredentialsWorkOnlyOnceTheyAreConfirmed() {
        String leaked = credentials("add revoked-later read:*");
        String good = credentials("add good read:*");
        Path backup = folder.resolve("backup");
        run(new BackupCommand(), "--to " + backup + asRoot(cluster));
        credentials("revoke revoked-later");
        List<NodeSpec> seat = List.of(
                NodeSpec.onLoopback(1).getFirst().withFlags(cluster.node("n1").flags()));
        try (LocalCluster restored = LocalCluster.create(folder.resolve("restored"), seat)) {
            String said = run(new RestoreCommand(), "--from " + backup + " --data " + restored.dataFolder("n1"));
            restored.start();
            restored.awaitReady();
            // This returns only when the node has read the credentials.
            run(new CommandLine(new CredentialsCommand()), "grant good read:clients" + asRoot(restored));
            assertThat(staleRead(seat.getFirst(), leaked)).isEqualTo(503);
            assertThat(said).contains("credentials confirm");
            try (Twinlog asked = Twinlog.options(restored.seatAddresses())
                    .tokenFile(folder.resolve("root.token"))
                    .timeout(PATIENCE)
                    .connect()) {
                Operator operator = new Operator(asked);
                assertThat(Waiting.until(
                                () -> operator.status().join().waitingFor().contains("credentials confirm"), PATIENCE))
                        .as("the status names the command")
                        .isTrue();
            }

            for (String command : List.of("revoke revoked-later", "confirm")) {
                run(new CommandLine(new CredentialsCommand()), command + asRoot(restored));
            }
            await(seat.getFirst(), good, 200);
            await(seat.getFirst(), leaked, 401);
        }
    }

    @Test
    @Order(6)
    void aRemovedSeatTakesOnlyRoot() {
        NodeSpec removed = follower();
        String token = credentials("add stranded read:*");
        await(removed, token, 200);
        List<Seat> staying = cluster.nodes().stream()
                .filter(node -> !node.equals(removed))
                .map(node -> new Seat(node.name(), node.seat()))
                .toList();
        new Operator(root)
                .changeSeats(Json.text(Records.json(Map.of("seats", staying))))
                .join();
        await(removed, token, 503);
    }

    @Test
    @Order(7)
    void credentialsPastTheirLimitAreRefusedAndStopNoNode() {
        String token = credentials("add first read:*");
        String rights = IntStream.range(0, 256)
                .mapToObj(grant -> "read:t" + grant + "*")
                .collect(Collectors.joining(","));
        for (int batch = 0; batch < 120; batch++) {
            Steps steps = new Steps();
            for (int row = 0; row < 100; row++) {
                String name = "many-" + batch + "-" + row;
                steps.put(
                                "_credentials",
                                Columns.with("name", name)
                                        .and("hash", Tokens.hash(name))
                                        .and("rights", rights))
                        .quiet();
            }
            root.run(steps);
        }
        assertThatThrownBy(() -> credentials("add another read:*")).hasMessageContaining("bytes of credentials");
        NodeSpec manager =
                cluster.node(new Operator(root).lockManagerStatus().join().node());
        await(manager, "many-0-0", 403);
        await(manager, token, 200);
        assertThat(cluster.handles()).hasSize(3);
    }

    @Test
    @Order(8)
    void aNodeThatHasNotReadTheCredentialsStillTellsAScraperWhomItAwaits() {
        cluster.kill("n1", "n2", "n3");
        cluster.start("n1");
        HttpRequest scrape = HttpRequest.newBuilder(
                        URI.create("http://" + cluster.node("n1").http() + "/metrics"))
                .header("Authorization", "Bearer " + Tokens.generate())
                .build();
        Supplier<String> metrics = () -> http.sendAsync(scrape, HttpResponse.BodyHandlers.ofString())
                .handle((response, _) -> response == null ? "" : response.body())
                .join();
        assertThat(Waiting.until(() -> metrics.get().contains("twinlog_awaited_seat{"), PATIENCE))
                .isTrue();
        assertThat(metrics.get()).contains("twinlog_ready 0").doesNotContain("twinlog_table");
    }
}
