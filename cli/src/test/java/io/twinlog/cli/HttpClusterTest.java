package io.twinlog.cli;

import static io.twinlog.cli.Http.json;
import static io.twinlog.client.Terms.value;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.json.WatchLines;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** HTTP on three real nodes, while schemas change and nodes fail. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpClusterTest {
    private static final String TABLE = """
            {"storage": "memory", "key": ["id"],
             "columns": [{"name": "id", "type": "string"}, {"name": "v", "type": "%s"}]}""";
    private static final String PUT = """
            {"op": "put", "table": "%s", "row": {"id": "a", "v": %s}}""";

    private static LocalCluster cluster;
    private String manager;
    private String follower;
    private String third;
    private Http http;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 3);
    }

    @BeforeEach
    void chooseAFollower() {
        cluster.resume();
        cluster.start();
        cluster.awaitReady();
        manager = cluster.awaitLockManager();
        List<String> others = Stream.of("n1", "n2", "n3")
                .filter(name -> !name.equals(manager))
                .toList();
        follower = others.get(0);
        third = others.get(1);
        http = new Http(cluster.node(follower).http());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aTableMadeAgainElsewhereIsReadWithItsNewTypes() {
        Http other = new Http(cluster.node(third).http());
        List<List<String>> typesAndValues = List.of(
                List.of("string", "\"AP8=\""),
                List.of("bytes", "\"AP8=\""),
                List.of("string", "\"not base64\""),
                List.of("double", "1.5"),
                List.of("int64", "9007199254740993"));
        for (List<String> next : typesAndValues) {
            other.send("PUT", "/v1/tables/changing", TABLE.formatted(next.get(0)))
                    .ok();
            String put = PUT.formatted("changing", next.get(1));
            assertThat(http.tx(put + "," + put).ok().at("/results/1/row/v")).isEqualTo(json(next.get(1)));
            other.send("DELETE", "/v1/tables/changing", "").ok();
        }
    }

    @Test
    void aScanDoesNotGoOnInANewTableOfTheSameName() {
        String scan = "{\"op\": \"scan\", \"table\": \"paged\", \"limit\": 1, \"after\": %s}";
        String rows =
                PUT.formatted("paged", 1) + "," + PUT.formatted("paged", 1).replace("\"a\"", "\"b\"");
        http.send("PUT", "/v1/tables/paged", TABLE.formatted("int64")).ok();
        String rest =
                scan.formatted(http.tx(rows + "," + scan.formatted("{}")).ok().at("/results/2/next"));
        assertThat(http.tx(rest).ok().at("/results/0/rows/0/id").asText()).isEqualTo("b");

        Http other = new Http(cluster.node(third).http());
        other.send("DELETE", "/v1/tables/paged", "").ok();
        other.send("PUT", "/v1/tables/paged", TABLE.formatted("int64")).ok();

        assertThat(http.tx(rest).refused(404, "no_such_table")).contains("made again");
    }

    @Test
    void aWatchedDeleteNamesItsCause() {
        http.send("PUT", "/v1/tables/leased", TABLE.formatted("int64")).ok();
        String lease = http.send("POST", "/v1/leases", "{\"ttlMs\": 60000}")
                .ok()
                .get("lease")
                .asText();
        String put = "{\"op\": \"put\", \"table\": \"leased\", \"row\": {\"id\": \"a\"}, \"lease\": \"" + lease + "\"}";
        try (Stream<JsonNode> watch = http.watch("table=leased")) {
            http.tx(put).ok();
            http.tx("{\"op\": \"delete\", \"table\": \"leased\", \"key\": {\"id\": \"a\"}}")
                    .ok();
            http.tx(put).ok();
            http.send("DELETE", "/v1/leases/" + lease, "").ok();

            assertThat(watch.limit(4).map(event -> event.path("cause").asText()))
                    .containsExactly("", "delete", "", "lease");
        }
    }

    @Test
    void aRequestAndAWatchOutliveTheLockManager() {
        http.send("PUT", "/v1/tables/kept", TABLE.formatted("int64")).ok();
        try (Stream<JsonNode> watch = http.watch("table=kept")) {
            http.tx(PUT.formatted("kept", 1)).ok();
            cluster.kill(manager);
            String patient = "{\"timeoutMs\": 30000, \"steps\": [" + PUT.formatted("kept", 2) + "]}";
            assertThat(http.send("POST", "/v1/tx", patient)
                            .ok()
                            .at("/results/0/row/v")
                            .asInt())
                    .isOne();
            assertThat(watch.limit(2).map(event -> event.at("/row/v").asInt())).containsExactly(1, 2);
        }
    }

    @ParameterizedTest
    @CsvSource({"X-No-Key, 500", "Idempotency-Key, 503"})
    void anUnknownOutcomeInvitesARepeatOnlyIfAKeyMakesThatSafe(String header, int status) {
        http.send("PUT", "/v1/tables/unknown", TABLE.formatted("int64")).ok();
        String put = PUT.formatted("unknown", 1);
        Http.Reply reply;
        // On a slow machine the lock manager may find itself alone before the request arrives, and refuse it.
        do {
            chooseAFollower();
            Http warm = new Http(
                    cluster.node(manager).http(), header, UUID.randomUUID().toString());
            Http caller = new Http(
                    cluster.node(manager).http(), header, UUID.randomUUID().toString());
            warm.tx(put);
            cluster.pause(follower, third);
            reply = caller.tx(put);
        } while (reply.body().at("/error/outcome").asText().equals("not_applied"));

        assertThat(reply.body().at("/error/code").asText()).isEqualTo("unknown_outcome");
        assertThat(reply.status()).isEqualTo(status);
    }

    @Test
    void aStoppingNodeRefusesNewRequestsAndGivesTheOthersTheirTime() throws InterruptedException {
        http.send("PUT", "/v1/tables/held", TABLE.formatted("int64")).ok();
        http.tx(PUT.formatted("held", 1)).ok();
        Http other = new Http(cluster.node(follower).http());
        cluster.pause(manager, third);
        // Only a large request shows in the metrics.
        String large = PUT.formatted("held", 2) + " ".repeat(100_000);
        var held = CompletableFuture.supplyAsync(() -> other.tx(large), Thread::startVirtualThread);
        assertThat(Waiting.until(this::holdsARequest, Duration.ofMinutes(1))).isTrue();
        // This opens the connection that is still there when the node no longer listens.
        Http.Reply status = http.get("/v1/status");

        var stopped = CompletableFuture.runAsync(() -> cluster.stop(follower), Thread::startVirtualThread);
        while (status.status() == 200) {
            // With the others silent, only a second signal makes the node go.
            Thread.sleep(20);
            cluster.handle(follower).ifPresent(ProcessHandle::destroy);
            status = http.get("/v1/status");
        }

        stopped.join();
        assertThat(status.refused(503, "unavailable")).contains("stopping");
        assertThat(held.join().body().at("/error/message").asText()).contains("in time");
    }

    private boolean holdsARequest() {
        return http.text("/metrics")
                .lines()
                .filter(line -> line.startsWith("twinlog_http_held_bytes{stage=\"requests\""))
                .anyMatch(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))) > 0);
    }

    @Test
    void aNodeLeftAloneRefusesCleanlyThenReportsTheReset() throws InterruptedException {
        http.send("PUT", "/v1/tables/lost", TABLE.formatted("int64")).ok();
        String scan = "{\"op\": \"scan\", \"table\": \"lost\"}";
        try (Stream<JsonNode> watch = http.watch("table=lost")) {
            Iterator<JsonNode> events = watch.iterator();
            long epoch = http.tx(PUT.formatted("lost", 1)).ok().get("epoch").asLong();
            assertThat(events.next().get("type").asText()).isEqualTo("put");

            cluster.kill(manager, third);
            while (cluster.isReady(follower)) {
                Thread.sleep(20);
            }
            http.get("/v1/ready").refused(503, "unavailable");
            assertThat(http.get("/v1/status").ok().get("lockManager").isNull()).isTrue();
            http.tx(PUT.formatted("lost", 2)).refused(503, "unavailable");
            JsonNode stale = http.send("POST", "/v1/tx", "{\"read\": \"stale\", \"steps\": [" + scan + "]}")
                    .ok();
            assertThat(stale.get("epoch").asLong()).isEqualTo(epoch);
            assertThat(stale.at("/results/0/rows")).hasSize(1);

            // The node cannot tell dead peers from peers that go on without it, so its reader must look elsewhere.
            JsonNode end = events.next();
            assertThat(end.get("type").asText()).isEqualTo("error");
            assertThat(end.get("retryable").asBoolean()).isTrue();
            assertThat(events.hasNext()).isFalse();

            cluster.start();
            cluster.awaitReady();
            try (Stream<JsonNode> resumed =
                    http.watch("table=lost&after=" + end.get("version").asText())) {
                JsonNode reset = resumed.iterator().next();
                assertThat(reset.get("type").asText()).isEqualTo("reset");
                assertThat(reset.get("epoch").asLong()).isGreaterThan(epoch);
            }
            assertThat(http.tx(scan).ok().at("/results/0/rows")).isEmpty();
        }
    }

    @Test
    void aSilentSeatCanBeDeclaredLost() throws InterruptedException {
        long epoch = http.get("/v1/status").ok().get("epoch").asLong();
        http.send("POST", "/v1/seats/lost", "{\"seats\": [\"n9\"]}").refused(400, "bad_request");
        http.send("PUT", "/v1/seats", "{\"seats\": []}").refused(400, "bad_request");
        cluster.pause(third);
        cluster.restart(manager);
        while (!http.get("/v1/status").ok().get("waitingFor").asText().contains("seats lost")) {
            Thread.sleep(50);
        }
        http.send("POST", "/v1/seats/lost", "{\"seats\": [\"" + third + "\"]}").ok();
        cluster.awaitReady(follower);
        assertThat(http.get("/v1/ready").ok().get("epoch").asLong()).isGreaterThan(epoch);
    }

    @Test
    void aNodeThatStopsSendsItsWatchersElsewhere() throws IOException, InterruptedException {
        http.send("PUT", "/v1/tables/watched", TABLE.formatted("int64")).ok();
        // On a real stop the connection may close before the last line, so this plays the node's part.
        Twinlog own = Twinlog.options(cluster.seatAddresses()).connect();
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        try (WatchLines lines =
                WatchLines.open(own, "watched", null, null).join().servedBy(() -> true)) {
            own.close();
            while (lines.writeNext(written)) {}
        }
        JsonNode last = json(written.toString(UTF_8).lines().toList().getLast());
        assertThat(last.path("retryable").asBoolean()).isTrue();
        assertThat(last.get("message").asText()).contains("stopping");
    }

    @Test
    void aWatchThatNoNodeServesEndsAfterFiveSecondsOfSearch() throws IOException, InterruptedException {
        http.send("PUT", "/v1/tables/slow", TABLE.formatted("int64")).ok();
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        try (Twinlog own = cluster.client().timeout(Duration.ofMinutes(1)).connect();
                WatchLines lines = WatchLines.open(own, "slow", null, null).join()) {
            cluster.pause();
            // Each turn with no line takes a quarter of a second. The last node is trusted for 1.5 s.
            for (int silentTurns = 0, before = 0; lines.writeNext(written); before = written.size()) {
                silentTurns = written.size() == before ? silentTurns + 1 : 0;
                assertThat(silentTurns).isLessThan(40);
            }
        }
        assertThat(written.toString(UTF_8).lines().toList().getLast()).contains("in touch with a lock manager");
    }

    @Test
    void theFirstStaleReadOnANodeThatIsLeftAloneWorks() {
        new Http(cluster.node(third).http())
                .send("PUT", "/v1/tables/unread", TABLE.formatted("int64"))
                .ok();
        cluster.restart(follower);
        cluster.awaitReady();
        cluster.pause(manager, third);

        String read = "{\"read\": \"stale\", \"steps\": [{\"op\": \"scan\", \"table\": \"unread\"}]}";
        assertThat(http.send("POST", "/v1/tx", read).ok().at("/results/0/rows")).isEmpty();
    }
}
