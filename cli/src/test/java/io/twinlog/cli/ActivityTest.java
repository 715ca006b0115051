package io.twinlog.cli;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ColumnType;
import io.twinlog.server.activity.Audit;
import io.twinlog.server.security.Tokens;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Who is doing what, and who did what, on three real nodes with credentials. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ActivityTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String ALL_ACTIONS = "/v1/audit?actionsOnly=true&limit=1000";
    private static final String ODD_KEY = "hot\u001b[2J\u202e";

    private final String root = Tokens.generate();
    private final List<Process> started = new ArrayList<>();
    private Path folder;
    private LocalCluster cluster;
    private String ada;
    private String bob;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException {
        folder = temporary;
        Path hash = Files.writeString(folder.resolve("root.hash"), Tokens.hash(root) + "\n");
        cluster = LocalCluster.create(
                folder.resolve("cluster"),
                NodeSpec.onLoopback(3).stream()
                        .map(node -> node.withFlags(List.of("--root-hash=" + hash)))
                        .toList());
        cluster.start();
        cluster.awaitReady();
        try (Twinlog db = connect(root)) {
            db.tables().create(TableBuilder.memoryTable("rows").key("k", ColumnType.STRING));
            db.tables()
                    .create(TableBuilder.diskTable("cards")
                            .key("k", ColumnType.STRING)
                            .column("pin", ColumnType.STRING));
        }
        ada = run("credentials add ada write:rows,write:cards").strip();
        bob = run("credentials add bob write:rows").strip();
    }

    @AfterAll
    void stop() {
        started.forEach(process -> process.destroyForcibly().onExit().join());
        cluster.close();
    }

    private Twinlog connect(String token) {
        return Twinlog.options(cluster.seatAddresses())
                .token(token)
                .timeout(PATIENCE)
                .connect();
    }

    private Http http(String token) {
        return new Http(cluster.node("n1").http(), "Authorization", "Bearer " + token);
    }

    private Process spawn(String command) {
        List<String> line = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        line.addAll(List.of(command.split(" ")));
        line.addAll(List.of("--timeout-ms=60000", "--connect=" + String.join(",", cluster.seatAddresses())));
        ProcessBuilder builder = new ProcessBuilder(line).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("TWINLOG_TOKEN", root);
        try {
            started.add(builder.start());
            return started.getLast();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String run(String command) {
        Process process = spawn(command);
        String printed = String.join("\n", process.inputReader(UTF_8).lines().toList());
        assertThat(process.onExit().join().exitValue()).as(printed).isZero();
        return printed;
    }

    private static void await(BooleanSupplier condition) {
        assertThat(Waiting.until(condition, PATIENCE)).isTrue();
    }

    /** What the credential's own client asks may first reach a node that has yet to hear of it. */
    private static JsonNode get(Http http, String path) {
        await(() -> http.get("/v1/status").status() == 200);
        return http.get(path).ok();
    }

    private static List<String> texts(JsonNode list, String pointer) {
        return list.valueStream().map(item -> item.at(pointer).asText()).toList();
    }

    private static void put(Twinlog db, String table, String key) {
        Steps steps = new Steps();
        steps.put(table, with("k", key));
        db.run(steps);
    }

    @Test
    @Order(1)
    void topNamesABusyKeyAScanAndTheLargestTableButNotToOtherTenants() {
        try (Twinlog writer = connect(ada);
                Twinlog scanner = connect(bob)) {
            Runnable load = () -> {
                for (int i = 0; i < 10; i++) {
                    put(writer, "rows", ODD_KEY);
                }
                scanner.reads().scan(Scan.of("rows"));
            };
            await(() -> {
                load.run();
                JsonNode top = get(http(root), "/v1/top");
                return texts(top.get("keys"), "/of/credential").equals(List.of("ada"))
                        && texts(top.get("programs"), "/of/program").containsAll(List.of("put rows", "scan rows"));
            });
            await(() -> {
                load.run();
                JsonNode own = get(http(bob), "/v1/top");
                assertThat(own.toString()).doesNotContain("ada", "hot");
                assertThat(get(http(bob), "/v1/top?credential=ada")
                                .at("/total/samples")
                                .asInt())
                        .isZero();
                return texts(own.get("credentials"), "/of/credential").equals(List.of("bob"));
            });
            await(() -> {
                load.run();
                String printed = run("top");
                assertThat(printed).doesNotContain("\u001b", "\u202e").containsPattern("iB +1 +rows| B +1 +rows");
                return printed.contains("\"hot?[2J\\u202e\"");
            });
        }
        http(root).get("/v1/top?limit=0").refused(400, "bad_request");
        http(root).get("/v1/slow-calls?overMs=-1").refused(400, "bad_request");
        assertThat(http(root).text("/metrics"))
                .contains("twinlog_table_size_bytes{storage=\"memory\",table=\"rows\"}", "twinlog_disk_free_bytes")
                .containsPattern("twinlog_disk_flush_seconds_count\\{store=\"log\"} [1-9]");
    }

    @Test
    @Order(2)
    void aLocksOwnerIsNamedAndClosingItsConnectionFreesTheLock() {
        try (Twinlog holder = connect(ada);
                Twinlog waiter = connect(bob)) {
            CompletableFuture<Boolean> never = new CompletableFuture<>();
            var _ = holder.transactAsync(tx -> {
                tx.takeLocks();
                return tx.getForUpdateAsync("rows", with("k", "locked")).thenCompose(_ -> stayBusy(tx, 0, never));
            });
            Http admin = http(root);
            await(() -> !get(admin, "/v1/locks").get("locks").isEmpty());
            CompletableFuture<?> waiting = CompletableFuture.runAsync(() -> put(waiter, "rows", "locked"));
            await(() -> get(admin, "/v1/locks").at("/locks/0/waiters").asInt() > 0);
            await(() -> get(admin, "/v1/locks").at("/locks/0/ageMs").asInt() > 100);
            JsonNode lock = get(admin, "/v1/locks").at("/locks/0");
            String client = lock.get("client").asText();
            assertThat(lock.get("credential").asText()).isEqualTo("ada");
            assertThat(texts(get(admin, "/v1/clients?credential=ada").get("clients"), "/client"))
                    .contains(client);
            assertThat(texts(get(http(bob), "/v1/clients").get("clients"), "/credential"))
                    .containsOnly("bob");

            http(bob).send("DELETE", "/v1/clients/" + client, "").refused(403, "forbidden");
            assertThat(admin.send("DELETE", "/v1/clients/" + client, "")
                            .ok()
                            .get("closed")
                            .asBoolean())
                    .isTrue();
            waiting.join();
            never.complete(true);
            assertThat(admin.send("DELETE", "/v1/clients/" + client, "")
                            .ok()
                            .get("closed")
                            .asBoolean())
                    .isFalse();
            admin.send("DELETE", "/v1/clients/nobody", "").refused(400, "bad_request");

            assertThat(run("slow-calls --credential bob"))
                    .contains("a lock", "behind ada " + client, "rows \"locked\"");
            assertThat(get(http(bob), "/v1/slow-calls").toString())
                    .contains("a lock")
                    .doesNotContain("ada");
        }
    }

    /** A transaction that rests loses its locks by itself. */
    private static CompletableFuture<Boolean> stayBusy(Transaction tx, int step, CompletableFuture<Boolean> end) {
        Executor later = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);
        return end.isDone()
                ? end
                : tx.getForUpdateAsync("rows", with("k", "step " + step))
                        .thenComposeAsync(_ -> stayBusy(tx, step + 1, end), later);
    }

    @Test
    @Order(3)
    void anHttpConnectionIsListedAndClosed() throws IOException {
        String[] address = cluster.node("n2").http().split(":", -1);
        try (Socket socket = new Socket(address[0], Integer.parseInt(address[1]))) {
            String[] line = {""};
            await(() -> {
                line[0] = run("clients list --limit 1000")
                        .lines()
                        .filter(text -> text.contains(":" + socket.getLocalPort() + " "))
                        .findAny()
                        .orElse("");
                return line[0].contains("http");
            });
            assertThat(run("clients close " + line[0].split(" ", -1)[0])).endsWith("is closed");
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    @Order(4)
    void theTrailOutlastsAFailoverAndAResetIsBackedUpAndShowsNoSecret() throws IOException {
        Path backup = folder.resolve("backup");
        spawn("backup --follow --to " + backup);
        await(() ->
                get(http(root), "/v1/status").at("/backupAgeSeconds/continuous").isNumber());
        BufferedReader followed = spawn("audit --follow --since 1h --json").inputReader(UTF_8);
        assertThat(followed.readLine()).contains("create table");

        String newToken = run("credentials rotate bob").strip();
        http(ada).send("DELETE", "/v1/tables/cards", "").refused(403, "forbidden");
        String lease = http(ada)
                .send("POST", "/v1/leases", "{\"ttlMs\": 60000}")
                .ok()
                .get("lease")
                .asText();
        http(root).send("DELETE", "/v1/leases/" + lease, "").ok();
        http(ada).get("/v1/audit").refused(403, "forbidden");
        http("a-wrong-token").get("/v1/status").refused(401, "unauthenticated");
        await(() -> {
            String actions = get(http(root), "/v1/audit?actionsOnly=true").toString();
            return Stream.of("drop table", "audit read", "HTTP request", lease + " of ada")
                    .allMatch(actions::contains);
        });
        String manager = get(http(root), "/v1/status").at("/lockManager/node").asText();
        cluster.kill(manager);
        try (Twinlog db = connect(ada)) {
            Steps steps = new Steps();
            steps.put("cards", with("k", "first").and("pin", "secret-pin"));
            db.run(steps);
            assertThat(run("top")).contains("Without " + manager);
            assertThat(new Audit(db).note("kick device", "dev-1", "").join().noted())
                    .isTrue();
            cluster.kill();
            cluster.start();
            cluster.awaitReady();
            put(db, "cards", "last");
        }

        List<String> seen = new ArrayList<>();
        while (seen.isEmpty() || !seen.getLast().contains("\\\"last\\\"")) {
            seen.add(followed.readLine());
        }
        assertThat(run("audit --json").lines().skip(1)).containsExactlyElementsOf(seen);
        String trail = run("audit");
        assertThat(trail)
                .containsPattern("root .* set credential +ada: write:rows,write:cards")
                .containsPattern("root .* close client")
                .containsPattern("ada .* drop table +cards REFUSED")
                .containsPattern("ada .* client: kick device +dev-1")
                .containsPattern("ada .* commit +cards: 1 put, 0 deleted \\[\"first\"]")
                .doesNotContain("secret-pin", "a-wrong-token");
        for (String token : List.of(root, ada, bob, newToken)) {
            assertThat(trail + seen).doesNotContain(token, Tokens.hash(token));
        }
        assertThat(run("audit --table cards --credential ada").lines()).hasSize(1 + 3);
        await(() -> run("audit --from " + backup).matches("(?s).*kick device.* ada .*\"last\".*"));
        assertThat(restoredActions(backup))
                .containsExactlyInAnyOrderElementsOf(actionsIn(get(http(root), ALL_ACTIONS)));
    }

    /** A commit that a full backup caught on its way has another version there. */
    private static List<String> actionsIn(JsonNode page) {
        return page.get("entries")
                .valueStream()
                .map(entry ->
                        entry.get("time") + " " + entry.get("credential") + entry.get("action") + entry.get("target"))
                .toList();
    }

    private List<String> restoredActions(Path backup) {
        List<NodeSpec> one = NodeSpec.onLoopback(1);
        try (LocalCluster restored = LocalCluster.create(folder.resolve("restored"), one)) {
            String[] restore = {"restore", "--from=" + backup, "--data=" + restored.dataFolder("n1")};
            assertThat(Main.commandFor(restore).execute(restore)).isZero();
            restored.start();
            restored.awaitReady();
            return actionsIn(
                    new Http(restored.node("n1").http()).get(ALL_ACTIONS).ok());
        }
    }
}
