package io.twinlog.cli;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.security.Credential;
import io.twinlog.server.security.Tokens;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * HTTP callers who keep within the limits, and yet could stop a node or each other. After each test every node must still
 * run, the memory tables must be whole, and all that the callers held must have been given back.
 *
 * <p>Run with {@code -Dtwinlog.fullSize=true} for the largest schemas, which takes some minutes.
 */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpLimitsTest {
    private static final boolean FULL_SIZE = Boolean.getBoolean("twinlog.fullSize");
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String ROOT = Tokens.generate();
    private static final String GET = "{\"op\": \"get\", \"table\": \"%s\", \"key\": {\"id\": %d}}";
    private static final String PUT = "{\"op\": \"put\", \"table\": \"small\", \"row\": {\"id\": %d}}";

    private static LocalCluster cluster;
    private static Twinlog db;
    private final List<Socket> sockets = new ArrayList<>();
    private String manager;
    private String follower;
    private long epoch;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        Path hash = Files.writeString(folder.resolve("root.hash"), Tokens.hash(ROOT));
        List<String> flags = List.of("--root-hash", hash.toString());
        cluster = LocalCluster.up(
                folder.resolve("cluster"),
                NodeSpec.onLoopback(3).stream()
                        .map(node -> node.withFlags(flags))
                        .toList());
        db = Twinlog.options(cluster.seatAddresses())
                .token(ROOT)
                .timeout(PATIENCE)
                .connect();
        db.tables().create(Credential.TABLE);
        db.tables().create(memoryTable("small").key("id", INT64));
    }

    @AfterAll
    static void stop() {
        db.close();
        cluster.close();
    }

    @BeforeEach
    void findTheLockManager() {
        cluster.awaitReady();
        JsonNode status = as(ROOT, "n1").get("/v1/status").ok();
        epoch = status.get("epoch").asLong();
        manager = status.at("/lockManager/node").asText();
        follower = manager.equals("n1") ? "n2" : "n1";
    }

    @AfterEach
    void nothingWasLostOrKept() throws IOException {
        cluster.resume();
        for (Socket socket : sockets) {
            socket.close();
        }
        for (NodeSpec node : cluster.nodes()) {
            Http http = as(ROOT, node.name());
            assertThat(patiently(http, PUT.formatted(0)).ok().get("epoch").asLong())
                    .isEqualTo(epoch);
            Waiting.until(() -> metric(http, "http_held_bytes") == 0, PATIENCE);
            assertThat(metric(http, "http_held_bytes")).isZero();
        }
    }

    private static Http as(String token, String node) {
        return new Http(cluster.node(node).http(), "Authorization", "Bearer " + token);
    }

    private static Http.Reply patiently(Http http, String step) {
        return http.send("POST", "/v1/tx", "{\"timeoutMs\": 60000, \"steps\": [" + step + "]}");
    }

    /** The sum of the series whose names start like this. */
    private static double metric(Http http, String name) {
        String text = http.text("/metrics");
        List<String> lines =
                text.lines().filter(line -> line.startsWith("twinlog_" + name)).toList();
        assertThat(lines).as("%s in %s", name, text).isNotEmpty();
        return lines.stream()
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** Returns once every node knows them. */
    private static List<String> newReaders(String name, int count) {
        List<String> tokens = Stream.generate(Tokens::generate).limit(count).toList();
        Steps steps = new Steps();
        for (int i = 0; i < count; i++) {
            steps.put(
                    Credential.TABLE.name(),
                    with("name", name + i)
                            .and("hash", Tokens.hash(tokens.get(i)))
                            .and("rights", "read:*"));
        }
        db.run(steps);
        for (NodeSpec node : cluster.nodes()) {
            Http http = as(tokens.getLast(), node.name());
            assertThat(Waiting.until(() -> http.get("/v1/status").status() == 200, PATIENCE))
                    .isTrue();
        }
        return tokens;
    }

    private static TableBuilder wide(String name, int columns, String columnName) {
        TableBuilder table = memoryTable(name).key("id", INT64);
        for (int column = 1; column < columns; column++) {
            table = table.column(columnName + column, INT64);
        }
        return table;
    }

    /** Sends a request, and reads nothing. */
    private Socket send(String node, String token, String target, String body) throws IOException {
        String request = "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s";
        return send(node, request.formatted(target, token, body.length(), body));
    }

    private Socket send(String node, String text) throws IOException {
        URI address = URI.create("http://" + cluster.node(node).http());
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(64 << 10);
        socket.connect(new InetSocketAddress(address.getHost(), address.getPort()));
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    /** The connection stays open. */
    private static void put(Socket socket, int id, int timeoutMillis) {
        String body = "{\"timeoutMs\": %d, \"steps\": [%s]}".formatted(timeoutMillis, PUT.formatted(id));
        String request = "POST /v1/tx HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s";
        try {
            socket.getOutputStream()
                    .write(request.formatted(ROOT, body.length(), body).getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads the next answer, which must be an error. */
    private static boolean isRefusedUnsent(Socket socket) {
        try {
            return new Scanner(socket.getInputStream(), UTF_8)
                    .findWithinHorizon("\"outcome\": ?\"\\w+\"", 0)
                    .contains("not_applied");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String statusOf(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8).substring(9);
    }

    /** There may be 10,000 of them, and a large commit is delivered only while half of the pool is free. */
    @Test
    void idleWatchesTakeNoRoomFromAnswersAndChanges() throws IOException {
        db.tables().create(memoryTable("quiet").key("id", INT64));
        for (int i = 0; i < 20; i++) {
            assertThat(statusOf(send(follower, ROOT, "GET /v1/watch?table=quiet", "")))
                    .isEqualTo("200");
        }

        assertThat(Waiting.until(() -> metric(as(ROOT, follower), "http_held_bytes") == 0, Duration.ofSeconds(30)))
                .isTrue();
    }

    @Test
    void watchersThatStopReadingHoldUpNobody() throws IOException {
        db.tables().create(memoryTable("watched").key("id", INT64).column("text", STRING));
        List<String> tokens = newReaders("watcher", 16);
        for (String node : List.of(manager, follower)) {
            for (int i = 0; i < 4 * tokens.size(); i++) {
                assertThat(statusOf(send(node, tokens.get(i / 4), "GET /v1/watch?table=watched", "")))
                        .isEqualTo("200");
            }
        }
        Http bystander = as(tokens.getFirst(), follower);
        try (Stream<JsonNode> watch = bystander.watch("table=watched")) {
            var seen = CompletableFuture.supplyAsync(
                    () -> watch.limit(90)
                            .<Object>map(event ->
                                    event.has("key") ? event.at("/key/id").asInt() : event)
                            .toList(),
                    Thread::startVirtualThread);
            for (int transaction = 0; transaction < 9; transaction++) {
                Steps steps = new Steps();
                for (int row = 0; row < 10; row++) {
                    steps.put("watched", with("id", 10 * transaction + row).and("text", "x".repeat(1_000_000)));
                }
                db.run(steps);
                patiently(bystander, GET.formatted("small", 1)).ok();
                assertThat(metric(bystander, "http_held_bytes")).isLessThan(64 << 20);
            }
            assertThat(seen.join()).isEqualTo(IntStream.range(0, 90).boxed().toList());
        }
        db.tables().drop("watched");
    }

    /** For three seconds it reads at a tenth of the rate that a reader must keep up while others wait for its memory. */
    @Test
    void aSlowWatcherThatHoldsUpNobodyGetsPastALargeTransaction() throws IOException {
        db.tables().create(memoryTable("large").key("id", INT64).column("text", STRING));
        Socket watcher = send(follower, ROOT, "GET /v1/watch?table=large", "");
        assertThat(statusOf(watcher)).isEqualTo("200");
        Steps steps = new Steps();
        IntStream.range(0, 9900).forEach(id -> steps.put("large", with("id", id).and("text", "x".repeat(1600))));
        db.run(steps);

        for (int piece = 0; piece < 30; piece++) {
            watcher.getInputStream().skipNBytes(2 << 10);
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
        watcher.getInputStream().skipNBytes(9900 * 1600);
        assertThat(watcher.getInputStream().read()).isNotNegative();
        db.tables().drop("large");
    }

    @Test
    void theFirstReadThatNeedsTheRoomOfAStalledReaderGetsIt() throws IOException {
        db.tables().create(memoryTable("bulky").key("id", INT64).column("text", STRING));
        IntStream.range(0, 15).forEach(id -> db.put("bulky", with("id", id).and("text", "x".repeat(1_000_000))));
        String gets = IntStream.range(0, 15)
                .mapToObj(id -> GET.formatted("bulky", id))
                .collect(Collectors.joining(","));
        Http http = as(ROOT, follower);
        assertThat(statusOf(send(follower, ROOT, "POST /v1/tx", "{\"timeoutMs\": 60000, \"steps\": [" + gets + "]}")))
                .isEqualTo("200");
        assertThat(Waiting.until(() -> metric(http, "http_slow_readers") == 1, PATIENCE))
                .isTrue();

        assertThat(patiently(http, gets).ok().get("results")).hasSize(15);
        assertThat(metric(http, "http_slow_readers")).isZero();
        db.tables().drop("bulky");
    }

    @Test
    void credentialsShareOneWideSchema() {
        List<String> names = IntStream.range(0, FULL_SIZE ? 800 : 200)
                .mapToObj(number -> "wide" + number)
                .toList();
        names.stream()
                .map(name -> db.tables().createAsync(wide(name, 200, "c").build()))
                .toList()
                .forEach(CompletableFuture::join);
        for (String token : newReaders("sharer", 48)) {
            for (NodeSpec node : cluster.nodes()) {
                patiently(as(token, node.name()), GET.formatted(names.getLast(), 1))
                        .ok();
            }
        }
        names.stream().map(db.tables()::dropAsync).toList().forEach(CompletableFuture::join);
    }

    @Test
    void anyNumberOfCredentialsMayBeUsedInTurn() throws IOException {
        for (String token : newReaders("many", 1100)) {
            try (Socket socket = send(
                    follower,
                    token,
                    "POST /v1/tx",
                    "{\"timeoutMs\": 60000, \"steps\": [" + GET.formatted("small", 1) + "]}")) {
                assertThat(statusOf(socket)).isEqualTo("200");
            }
        }
    }

    @Test
    void aWideTableMayBeMadeAndDroppedWithoutEnd() {
        Http http = as(ROOT, follower);
        for (int round = 0; round < (FULL_SIZE ? 6000 : 300); round++) {
            db.tables().create(wide("brief", 256, "c".repeat(120)));
            db.put("brief", with("id", round));
            assertThat(patiently(http, GET.formatted("brief", round)).ok().at("/results/0/row"))
                    .hasSize(256);
            db.tables().drop("brief");
        }
    }

    @Test
    void aHugeAnswerIsMadeOnlyAsFastAsItIsRead() throws IOException {
        db.tables().create(wide("sparse", 256, "c".repeat(120)));
        for (int batch = 0; batch < 8; batch++) {
            Steps steps = new Steps();
            IntStream.range(1000 * batch, 1000 * batch + 1000)
                    .forEach(id -> steps.put("sparse", with("id", id)).quiet());
            db.run(steps);
        }
        String scan = "{\"op\": \"scan\", \"table\": \"sparse\", \"limit\": 10000}";
        Socket reader =
                send(follower, ROOT, "POST /v1/tx", "{\"timeoutMs\": 60000, \"steps\": [" + scan + "," + scan + "]}");
        assertThat(statusOf(reader)).isEqualTo("200");

        Http bystander = as(ROOT, follower);
        patiently(bystander, PUT.formatted(1)).ok();
        assertThat(metric(bystander, "http_held_bytes")).isBetween(1.0, 16.0 * (1 << 20));
        assertThat(reader.getInputStream().transferTo(OutputStream.nullOutputStream()))
                .isGreaterThan(450 << 20);
        db.tables().drop("sparse");
    }

    @Test
    void sendersThatStallMakeWayForOthers() throws IOException {
        for (int i = 0; i < 2; i++) {
            send(
                    follower,
                    "POST /v1/tx HTTP/1.1\r\nContent-Length: 8000000\r\nAuthorization: Bearer " + ROOT + "\r\n\r\n{");
        }
        Http http = as(ROOT, follower);
        patiently(http, PUT.formatted(2)).ok();
        String padded = PUT.formatted(2) + " ".repeat(8 << 20);
        assertThat(Waiting.until(() -> patiently(http, padded).status() == 200, PATIENCE))
                .isTrue();
    }

    @Test
    void aRequestLeftInAFrozenNodeDoesNotRun() throws IOException {
        Http http = as(ROOT, follower);
        patiently(http, PUT.formatted(3)).ok();
        cluster.pause(follower);
        for (int id = 100; id < 108; id++) {
            send(follower, ROOT, "POST /v1/tx", "{\"steps\": [" + PUT.formatted(id) + "]}")
                    .close();
        }
        Socket waits =
                send(follower, ROOT, "POST /v1/tx", "{\"timeoutMs\": 60000, \"steps\": [" + PUT.formatted(108) + "]}");
        waits.shutdownOutput();
        cluster.resume(follower);

        assertThat(statusOf(waits)).isEqualTo("200");
        String scan = "{\"op\": \"scan\", \"table\": \"small\", \"from\": {\"id\": 100}, \"to\": {\"id\": 200}}";
        assertThat(patiently(http, scan).ok().at("/results/0/rows").findValuesAsText("id"))
                .containsExactly("108");
    }

    @Test
    void aWriteThatWaitsForALockManagerIsDroppedWithItsCaller() throws IOException {
        Http http = as(newReaders("prober", 1).getFirst(), follower);
        patiently(as(ROOT, follower), PUT.formatted(4)).ok();
        String[] others = Stream.of("n1", "n2", "n3")
                .filter(name -> !name.equals(follower))
                .toArray(String[]::new);
        cluster.pause(others);
        double refused;
        // Each HTTP thread has its own connection to the lock manager, and finds it silent in its own time. One socket
        // stays with one thread, so once a write on it is refused unsent, the next is kept back too.
        try (Socket caller = send(follower, "")) {
            BooleanSupplier probe = () -> {
                put(caller, 4, 500);
                return isRefusedUnsent(caller);
            };
            assertThat(Waiting.until(probe, PATIENCE)).isTrue();
            // The second begins as the first is answered, so it is running when its caller leaves.
            put(caller, 4, 500);
            put(caller, 200, 60_000);
            assertThat(isRefusedUnsent(caller)).isTrue();
            refused = metric(http, "failures_total{code=\"unavailable\"}");
            http.send("POST", "/v1/tx", "{\"timeoutMs\": 500, \"steps\": []}").refused(503, "unavailable");
        }
        http.send("POST", "/v1/tx", "{\"timeoutMs\": 1000, \"steps\": []}").refused(503, "unavailable");
        assertThat(metric(http, "failures_total{code=\"unavailable\"}")).isGreaterThanOrEqualTo(refused + 2);
        cluster.resume(others);

        assertThat(Waiting.until(() -> metric(http, "failures_total{code=\"unavailable\"}") >= refused + 3, PATIENCE))
                .isTrue();
        assertThat(patiently(http, GET.formatted("small", 200))
                        .ok()
                        .at("/results/0/row")
                        .isNull())
                .isTrue();
    }

    @Test
    void aTimeoutCountsWhileTheRequestWaitsBehindAnother() throws IOException {
        String request = "POST /v1/tx HTTP/1.1\r\nAuthorization: Bearer " + ROOT + "\r\nContent-Length: %d\r\n%s\r\n%s";
        String blocked = "{\"timeoutMs\": 500, \"steps\": [" + PUT.formatted(300) + "]}";
        String behind = "{\"timeoutMs\": 300, \"steps\": [" + PUT.formatted(301) + "]}";
        String requests = request.formatted(blocked.length(), "", blocked)
                + request.formatted(behind.length(), "Connection: close\r\n", behind);
        String answers = db.transact(tx -> {
                    tx.takeLocks();
                    var _ = tx.get("small", with("id", 300));
                    try (Socket socket = send(follower, requests)) {
                        return new String(socket.getInputStream().readAllBytes(), UTF_8);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .value();

        assertThat(answers.substring(answers.lastIndexOf("HTTP/1.1"))).contains("\"timed_out\"", "\"not_applied\"");
        assertThat(db.get("small", with("id", 301))).isEmpty();
    }
}
