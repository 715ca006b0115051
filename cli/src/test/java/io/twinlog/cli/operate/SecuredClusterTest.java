package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.keys;
import static io.twinlog.cli.operate.Fixtures.row;
import static io.twinlog.cli.operate.Fixtures.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Arguments;
import io.twinlog.client.Authority;
import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.program.Expression;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import io.twinlog.server.security.Certificates;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Three real nodes with TLS and credentials, set up as the manual says. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SecuredClusterTest {
    private Path folder;
    private Certificates files;
    private SSLContext tls;
    private LocalCluster cluster;
    private HttpClient http;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException {
        folder = temporary;
        files = new Certificates(folder.resolve("certs"));
        List<NodeSpec> nodes = NodeSpec.onLoopback(3);
        String seats =
                nodes.stream().map(node -> node.name() + "=" + node.seat()).collect(Collectors.joining(","));
        String printed = run(new CertsCommand(), "--dir " + files.folder() + " --seats " + seats);
        tls = Authority.trusting(files.authority());
        http = HttpClient.newBuilder()
                .sslContext(tls)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build();
        cluster = LocalCluster.create(
                folder.resolve("cluster"),
                nodes.stream()
                        .map(node -> node.withFlags(flagsOf(node, printed)))
                        .toList());
        cluster.start();
        for (NodeSpec node : nodes) {
            assertThat(Waiting.until(() -> status(node, "/v1/ready", "", "") == 200, PATIENCE))
                    .isTrue();
        }
        try (Twinlog root = connect(Files.readString(files.rootToken()).strip())) {
            createTables(root);
        }
    }

    private static List<String> flagsOf(NodeSpec node, String printed) {
        String start = node.name() + " (new): ";
        String line =
                printed.lines().filter(text -> text.startsWith(start)).findAny().orElseThrow();
        return List.of(line.substring(start.length()).split(" "));
    }

    @AfterAll
    void stop() {
        cluster.close();
        http.shutdownNow();
    }

    private Twinlog connect(String token) {
        return Twinlog.options(cluster.seatAddresses())
                .tls(tls)
                .token(token)
                .timeout(PATIENCE)
                .connect();
    }

    private String asRoot() {
        return " --connect %s --tls-ca %s --token-file %s --timeout-ms 60000"
                .formatted(String.join(",", cluster.seatAddresses()), files.authority(), files.rootToken());
    }

    private String credentials(String arguments) {
        return run(new CommandLine(new CredentialsCommand()), arguments + asRoot());
    }

    /** Zero if there is no answer. */
    private int status(NodeSpec node, String path, String token, String body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("https://" + node.http() + path));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        if (!body.isEmpty()) {
            request.header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body));
        }
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                .handle((response, _) -> response == null ? 0 : response.statusCode())
                .join();
    }

    private int putOverHttp(NodeSpec node, String token, String table) {
        String body = """
                {"steps": [{"op": "put", "table": "%s", "row": {"k": "http"}}]}""";
        return status(node, "/v1/tx", token, body.formatted(table));
    }

    private void awaitEveryNode(String token, String table, int wanted) {
        for (NodeSpec node : cluster.nodes()) {
            Waiting.until(() -> putOverHttp(node, token, table) == wanted, PATIENCE);
            assertThat(putOverHttp(node, token, table)).isEqualTo(wanted);
        }
    }

    private static void assertFails(ErrorCode code, ThrowingCallable call) {
        assertThat(TwinlogException.unwrap(catchThrowable(call)))
                .isInstanceOfSatisfying(
                        TwinlogException.class,
                        error -> assertThat(error.code()).isEqualTo(code));
    }

    @Test
    void aRegistryOutlastsATokenThatComesLate() {
        AtomicReference<String> token = new AtomicReference<>(credentials("add registry admin:*"));
        try (Twinlog db = Twinlog.options(cluster.seatAddresses())
                        .tls(tls)
                        .tokenFrom(token::get)
                        .timeout(PATIENCE)
                        .connect();
                Registry registry = Registry.of(db, "east").open()) {
            Registration device =
                    registry.admit("device", Arguments.none(), _ -> {}).registration();
            String next = credentials("rotate registry --retire");
            assertFails(ErrorCode.UNAUTHENTICATED, () -> registry.owner("device"));
            token.set(next);

            assertThat(Waiting.until(
                            () -> catchThrowable(() -> registry.admit("next", Arguments.none(), _ -> {})) == null,
                            PATIENCE))
                    .isTrue();
            assertThat(device.isLive()).isTrue();
        }
    }

    @Test
    void rightsHoldOverBothProtocolsAndChangeOnALiveCluster() {
        String token = credentials("add broker read:users,write:clients");
        awaitEveryNode(token, "clients", 200);
        awaitEveryNode(token, "users", 403);
        awaitEveryNode("", "clients", 401);
        try (Twinlog broker = connect(token)) {
            broker.put("clients", row("a"));
            assertThat(keys(broker, "clients")).contains("a");
            assertFails(ErrorCode.FORBIDDEN, () -> broker.put("users", row("a")));
            assertFails(ErrorCode.FORBIDDEN, () -> keys(broker, "_credentials"));

            credentials("grant broker write:*");
            awaitEveryNode(token, "users", 200);
            broker.put("users", row("a"));
            assertThat(credentials("list")).containsPattern("broker +write:\\*");

            String next = credentials("rotate broker --retire");
            awaitEveryNode(token, "users", 401);
            awaitEveryNode(next, "users", 200);
            assertFails(ErrorCode.UNAUTHENTICATED, () -> broker.put("users", row("b")));

            credentials("revoke broker");
            awaitEveryNode(next, "users", 401);
        }
    }

    @Test
    @KnownBug(journal = "a-client-cannot-change-its-credential", failsWith = "a call under the new credential")
    void aClientGoesOnWithTheTokenOfAnotherCredential() throws IOException {
        String first = credentials("add former write:clients");
        String second = credentials("add latter write:clients");
        awaitEveryNode(second, "clients", 200);
        Path file = Files.writeString(folder.resolve("replaced.token"), first);
        try (Twinlog broker = Twinlog.options(cluster.seatAddresses())
                .tls(tls)
                .tokenFile(file)
                .timeout(PATIENCE)
                .connect()) {
            broker.leases().grantAsync(Duration.ofSeconds(1)).join();

            Files.writeString(file, second);
            credentials("revoke former");

            assertThat(broker.leases().grantAsync(Duration.ofSeconds(1)))
                    .as("a call under the new credential")
                    .succeedsWithin(Duration.ofSeconds(10));
        }
    }

    @Test
    void aClientKeepsItsLeaseThroughAChangeOfToken() throws IOException {
        String first = credentials("add rotating write:clients");
        awaitEveryNode(first, "clients", 200);
        Path file = Files.writeString(folder.resolve("rotating.token"), first);
        try (Twinlog broker = Twinlog.options(cluster.seatAddresses())
                .tls(tls)
                .tokenFile(file)
                .timeout(PATIENCE)
                .connect()) {
            LeaseId lease = broker.leases().grantAsync(Duration.ofMinutes(5)).join();

            String second = credentials("rotate rotating");
            String third = credentials("rotate rotating");
            awaitEveryNode(third, "clients", 200);
            credentials("grant rotating write:users");
            for (String token : List.of(first, second, third)) {
                awaitEveryNode(token, "clients", 403);
                awaitEveryNode(token, "users", 200);
            }
            assertThat(credentials("list")).containsPattern("rotating +write:users +\\(old tokens: 2\\)");
            broker.leases().renewAsync(lease).join();

            Files.writeString(file, third + "\n");
            credentials("retire rotating");
            awaitEveryNode(first, "users", 401);
            awaitEveryNode(second, "users", 401);
            broker.leases().renewAsync(lease).join();

            credentials("rotate rotating");
            credentials("revoke rotating");
            awaitEveryNode(credentials("add rotating write:users"), "users", 200);
            awaitEveryNode(third, "users", 401);
        }
    }

    @Test
    void aCredentialThatIsMadeAgainWithFewerRightsDoesNotGetTheKeptAnswersOfTheOld() {
        Steps steps = new Steps();
        steps.put("users", row("secret"));
        steps.get("users", Columns.with("k", "secret"));
        Steps harmless = new Steps();
        harmless.put("clients", row("harmless"));
        Steps record = new Steps();
        record.get(KeyedRequests.ON_DISK.name(), Columns.with("key", "k").and("caller", Expression.Context.CALLER));
        String first = credentials("add again write:users");
        awaitEveryNode(first, "users", 200);
        try (Twinlog old = connect(first)) {
            old.keyed("k", new byte[0]).run(steps.prepare(), Arguments.none());
            assertThat(old.run(record).encoded()).asString().contains("value of secret");
        }
        credentials("revoke again");
        String second = credentials("add again write:clients");
        awaitEveryNode(second, "clients", 200);
        try (Twinlog lesser = connect(second)) {
            assertThat(lesser.run(record).encoded()).asString().doesNotContain("value of secret");
            for (Steps repeat : List.of(steps, harmless)) {
                assertFails(
                        ErrorCode.UNKNOWN_OUTCOME,
                        () -> lesser.keyed("k", new byte[0]).run(repeat.prepare(), Arguments.none()));
            }
        }
    }

    @Test
    void aLeaseIsOnlyItsHolders() {
        String holderToken = credentials("add holder write:clients");
        String otherToken = credentials("add other write:clients");
        awaitEveryNode(otherToken, "clients", 200);
        try (Twinlog holder = connect(holderToken);
                Twinlog other = connect(otherToken)) {
            LeaseId lease = holder.leases().grantAsync(Duration.ofMinutes(5)).join();
            Steps steps = new Steps();
            steps.put("clients", row("leased")).lease(lease);
            assertFails(ErrorCode.FORBIDDEN, () -> other.run(steps));
            assertFails(
                    ErrorCode.FORBIDDEN, () -> other.leases().renewAsync(lease).join());
            assertFails(
                    ErrorCode.FORBIDDEN, () -> other.leases().endAsync(lease).join());
            holder.run(steps);
        }
    }

    @Test
    void noTokenReachesALogADiskOrABackup() throws IOException {
        Path tokenFile = folder.resolve("secretive.token");
        assertThat(credentials("add secretive write:clients --to " + tokenFile)).isEmpty();
        String token = Files.readString(tokenFile).strip();
        awaitEveryNode(token, "clients", 200);
        run(new BackupCommand(), "--to " + folder.resolve("cluster/backup") + asRoot());
        String all = content(folder.resolve("cluster"));
        assertThat(all.contains("secretive")).isTrue();
        assertThat(all.contains(token.substring(4, 20))).isFalse();
        assertThat(all.contains(Files.readString(files.rootToken()).substring(4, 20)))
                .isFalse();
        for (Path secret :
                List.of(files.rootToken(), files.rootHash(), tokenFile, files.authorityKey(), files.key("n1"))) {
            assertThat(Files.getPosixFilePermissions(secret)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    @Test
    void aBackupNeedsOnlyItsOwnRight() throws IOException {
        Path tokenFile = folder.resolve("saver.token");
        credentials("add saver backup:* --to " + tokenFile);
        awaitEveryNode(Files.readString(tokenFile).strip(), "clients", 403);
        String asSaver = asRoot().replace(files.rootToken().toString(), tokenFile.toString());
        assertThat(run(new BackupCommand(), "--to " + folder.resolve("saved") + asSaver))
                .startsWith("Wrote");
    }

    private static String content(Path file) {
        try {
            if (Files.isDirectory(file)) {
                try (Stream<Path> inside = Files.list(file)) {
                    return inside.map(SecuredClusterTest::content).collect(Collectors.joining());
                }
            }
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException deletedByItsNode) {
            return "";
        }
    }

    @Test
    void aWatchOverHttpOutlastsAWiderGrantAndEndsWithItsToken() throws IOException, InterruptedException {
        String token = credentials("add widening write:clients");
        awaitEveryNode(token, "clients", 200);
        URI watch = URI.create("https://" + cluster.nodes().getFirst().http() + "/v1/watch?table=clients");
        HttpRequest request = HttpRequest.newBuilder(watch)
                .header("Authorization", "Bearer " + token)
                .build();
        try (Stream<String> stream =
                http.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
            Iterator<String> lines =
                    stream.filter(line -> !line.contains("progress")).iterator();
            credentials("grant widening write:clients,write:users");
            awaitEveryNode(token, "users", 200);
            awaitEveryNode(token, "clients", 200);
            assertThat(lines.next()).contains("\"put\"");

            credentials("revoke widening");
            List<String> rest = new ArrayList<>();
            lines.forEachRemaining(rest::add);
            assertThat(rest.getLast()).contains("\"error\"").doesNotContain("retryable");
        }
    }

    @Test
    void aRegistryThatMayNotCreateItsDroppedTableWaitsForIt() throws IOException {
        String token = credentials("add narrowed write:*");
        awaitEveryNode(token, "clients", 200);
        try (Twinlog root = connect(Files.readString(files.rootToken()).strip());
                Twinlog db = connect(token)) {
            Registry.of(root, "first").name("narrowed").open().close();
            try (Registry registry = Registry.of(db, "east").name("narrowed").open()) {
                var ended = registry.ended().toCompletableFuture();
                Registration device =
                        registry.admit("device", Arguments.none(), _ -> {}).registration();
                root.tables().drop(registry.clientsTable());
                assertThat(Waiting.until(ended::isDone, Duration.ofSeconds(1))).isFalse();

                Registry.of(root, "first").name("narrowed").open().close();
                assertThat(Waiting.until(() -> registry.owner("device").isPresent(), PATIENCE))
                        .isTrue();
                assertThat(device.isLive()).isTrue();

                credentials("grant narrowed write:clients");
                assertThat(Waiting.until(ended::isDone, PATIENCE)).isTrue();
                assertThat(ended.join().code()).isEqualTo(ErrorCode.FORBIDDEN);
            }
        }
    }
}
