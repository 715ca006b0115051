package io.twinlog.cli;

import static io.twinlog.cli.Http.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.IndexDefinition;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of tables, counts, expiry and safe retries, over HTTP on three real nodes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpFeaturesTest {
    private static final String TABLE = """
            {"storage": "%s", "key": ["id"],
             "columns": [{"name": "id", "type": "int64"}, {"name": "old", "type": "string"}]}""";

    private static LocalCluster cluster;
    private static Http http;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 3);
        http = new Http(cluster.node("n1").http());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static String create(String purpose, String storage) {
        String table = purpose + "_" + storage;
        http.send("PUT", "/v1/tables/" + table, TABLE.formatted(storage)).ok();
        return table;
    }

    /** The fields are written with single quotes. */
    private static String step(String op, String table, String fields) {
        return "{'op': '%s', 'table': '%s'%s}"
                .formatted(op, table, fields.isEmpty() ? "" : ", " + fields)
                .replace('\'', '"');
    }

    private static Http keyed(String node, String key) {
        return new Http(cluster.node(node).http(), "Idempotency-Key", key);
    }

    @ParameterizedTest
    @ValueSource(strings = {"memory", "disk"})
    void aTableChangesUnderItsWatchAndItsOldDefinitionStillSucceedsAfterAnAdd(String storage) {
        String table = create("changed", storage);
        String path = "/v1/tables/" + table;
        String put = step("put", table, "'row': {'id': 1, 'old': 'x'}");
        http.tx(put).ok();
        try (Stream<JsonNode> events = http.watch("table=" + table)) {
            new Http(cluster.node("n2").http())
                    .send("PATCH", path, "{\"add\": [{\"name\": \"tier\", \"type\": \"int64\", \"default\": 7}]}")
                    .ok();
            http.send("PUT", path, TABLE.formatted(storage)).ok();
            JsonNode whole = json("{\"id\": 1, \"old\": \"x\", \"tier\": 7}");
            assertThat(http.tx(put).ok().at("/results/0/row")).isEqualTo(whole);
            JsonNode event = events.findFirst().orElseThrow();
            assertThat(List.of(event.get("row"), event.get("old"))).containsOnly(whole);
        }

        http.send("PATCH", path, "{\"drop\": [\"old\"], \"rename\": {\"tier\": \"level\"}}")
                .ok();
        assertThat(http.tx(step("scan", table, "")).ok().at("/results/0/rows/0"))
                .isEqualTo(json("{\"id\": 1, \"level\": 7}"));
        assertThat(http.get(path).ok().at("/columns/1"))
                .isEqualTo(json("{\"name\": \"level\", \"type\": \"int64\", \"default\": 7}"));
        http.tx(put).refused(400, "no_such_column");
        String mistyped = "{\"add\": [{\"name\": \"n\", \"type\": \"int64\", \"default\": \"7\"}]}";
        assertThat(http.send("PATCH", path, mistyped).refused(400, "wrong_type"))
                .contains("add[0].default");
    }

    @ParameterizedTest
    @ValueSource(strings = {"memory", "disk"})
    void rowsAreCountedWholeOrInPagesAndExpire(String storage) {
        String table = create("counted", storage);
        http.tx(IntStream.range(0, 2501)
                        .mapToObj(id -> step("put", table, "'quiet': true, 'row': {'id': " + id + "}"))
                        .collect(Collectors.joining(",")))
                .ok();
        assertThat(http.tx(step("count", table, "")).ok().at("/results/0")).isEqualTo(json("{\"count\": 2501}"));
        JsonNode next = http.tx(step("count", table, "'limit': 2000")).ok().at("/results/0/next");
        assertThat(http.tx(step("count", table, "'limit': 2000, 'after': " + next))
                        .ok()
                        .at("/results/0"))
                .isEqualTo(json("{\"count\": 501, \"more\": false}"));

        try (Stream<JsonNode> events = http.watch("table=" + table)) {
            http.tx(step("update", table, "'key': {'id': 5}, 'set': {}, 'ttlMs': 300"))
                    .ok();
            assertThat(events.skip(1).findFirst().orElseThrow().get("cause").asText())
                    .isEqualTo("expiry");
        }
        assertThat(http.tx(step("count", table, "'to': {'id': 10}"))
                        .ok()
                        .at("/results/0/count")
                        .asInt())
                .isEqualTo(9);
        assertThat(http.tx(step("put", table, "'row': {'id': 1}, 'ttlMs': 0")).refused(400, "bad_request"))
                .contains("ttlMs");
        assertThat(http.get("/v1/tables/" + table).ok().toString()).doesNotContain("ttl");
    }

    @Test
    void aKeyedRequestRunsOnceOnAnyNodeAndAcrossAFailover() {
        String table = create("claimed", "memory");
        String claim = step("put", table, "'row': {'id': 1, 'old': 'first'}");
        String manager = cluster.awaitLockManager();
        String other = manager.equals("n2") ? "n3" : "n2";
        JsonNode first = keyed(manager, "claim").tx(claim).ok();
        JsonNode lease = keyed(manager, "grant")
                .send("POST", "/v1/leases", "{\"ttlMs\": 9000}")
                .ok();
        http.tx(claim.replace("first", "second")).ok();
        cluster.restart(manager);
        cluster.awaitReady();

        assertThat(keyed(other, "claim").tx(claim).ok()).isEqualTo(first);
        assertThat(keyed(other, "grant")
                        .send("POST", "/v1/leases", "{\"ttlMs\": 9000}")
                        .ok())
                .isEqualTo(lease);
        assertThat(keyed(other, "claim").tx(claim.replace("first", "third")).refused(400, "bad_request"))
                .contains("another request");
        keyed(other, "x".repeat(256)).tx(claim).refused(400, "bad_request");
        assertThat(http.tx(step("get", table, "'key': {'id': 1}"))
                        .ok()
                        .at("/results/0/row/old")
                        .asText())
                .isEqualTo("second");
    }

    @ParameterizedTest
    @ValueSource(strings = {"renamed", "dropped", "gone"})
    void aRepeatGetsTheFirstAnswerThoughItsBodyNoLongerFitsTheTable(String fate) {
        String table = create(fate, "disk");
        String steps = step("put", table, "'row': {'id': 1, 'old': 'x'}")
                + ", {\"op\": \"if\", \"condition\": {\"eq\": [1, 1]}, \"then\": [" + step("count", table, "") + "]}";
        JsonNode first = keyed("n1", fate).tx(steps).ok();
        String path = "/v1/tables/" + table;
        switch (fate) {
            case "renamed" ->
                http.send("PATCH", path, "{\"rename\": {\"old\": \"new\"}}").ok();
            case "dropped" -> http.send("PATCH", path, "{\"drop\": [\"old\"]}").ok();
            default -> http.send("DELETE", path, "").ok();
        }
        assertThat(keyed("n1", fate).tx(steps).ok()).isEqualTo(first);
        assertThat(keyed("n1", fate + " anew").tx(steps).body().toString()).contains("no_such_");
    }

    @Test
    void aKeyInQuotesIsTheSameKey() {
        String put = step("put", create("quoted", "memory"), "'row': {'id': 1}");
        JsonNode first = keyed("n1", "a\\1").tx(put).ok();
        assertThat(keyed("n2", "\"a\\\\1\"").tx(put).ok()).isEqualTo(first);
    }

    @Test
    void aKeyInQuotesThatAnOlderNodeHasServedIsNotRunAgain() {
        String table = create("upgraded", "memory");
        String body = "{\"steps\": [" + step("put", table, "'row': {'id': 1}") + "]}";
        String first = runAsAnOlderNode("\"older\"", body, table);
        assertThat(keyed("n1", "\"older\"")
                        .send("POST", "/v1/tx", body)
                        .ok()
                        .get("version")
                        .asText())
                .isEqualTo(first);
    }

    @ParameterizedTest
    @ValueSource(strings = {"memory", "disk"})
    void aKeyIsFiledAsItCameWhereAnOlderNodeLooksForIt(String storage) {
        String table = create("filed", storage);
        String body = "{\"steps\": [" + step("put", table, "'row': {'id': 1}") + "]}";
        JsonNode first =
                keyed("n1", '"' + table + '"').send("POST", "/v1/tx", body).ok();
        assertThat(keyed("n2", table).send("POST", "/v1/tx", body).ok()).isEqualTo(first);
        assertThat(runAsAnOlderNode('"' + table + '"', body, table))
                .isEqualTo(first.get("version").asText());
    }

    /** Returns the version. A node of release 0.4 takes a key as it came. */
    private static String runAsAnOlderNode(String key, String body, String table) {
        byte[] request =
                new ByteSink().writeString("POST /v1/tx").toByteArrayWith(body.getBytes(StandardCharsets.UTF_8));
        Steps put = new Steps();
        put.put(table, Columns.with("id", 1));
        try (Twinlog older = cluster.client().timeout(Duration.ofMinutes(1)).connect()) {
            return older.keyed(key, request)
                    .run(put.prepare(), Arguments.none())
                    .version()
                    .toString();
        }
    }

    @Test
    void aPagedCountIsRepeatedThoughItsIndexAndColumnHaveBeenDropped() {
        String table = create("tallied", "memory");
        String path = "/v1/tables/" + table;
        try (Twinlog db = cluster.client().timeout(Duration.ofMinutes(1)).connect()) {
            db.tables().createIndex(table, new IndexDefinition("by_old", List.of("old"), false));
        }
        String steps = String.join(
                ",",
                step("put", table, "'row': {'id': 1, 'old': 'x'}"),
                step("put", table, "'row': {'id': 2, 'old': 'y'}"),
                step("count", table, "'index': 'by_old', 'limit': 1"));
        JsonNode first = keyed("n1", "tally").tx(steps).ok();
        http.send("DELETE", path + "/indexes/by_old", "").ok();
        assertThat(keyed("n1", "tally").tx(steps).ok()).isEqualTo(first);

        http.send("PATCH", path, "{\"drop\": [\"old\"]}").ok();
        JsonNode again = keyed("n1", "tally").tx(steps).ok();
        assertThat(List.of("/version", "/results/2/count", "/results/2/more", "/results/2/next/id"))
                .allSatisfy(field -> assertThat(again.at(field)).isEqualTo(first.at(field)));
        assertThat(again.at("/results/2/next").has("old")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"vanished", "remade", "rekeyed"})
    void aWatchWithAPrefixResumesUnderTheKeyOfItsTime(String fate) {
        String table = create(fate, "disk");
        String path = "/v1/tables/" + table;
        String before = http.tx(step("put", table, "'row': {'id': 1}"))
                .ok()
                .get("version")
                .asText();
        http.tx(step("put", table, "'row': {'id': 2}") + "," + step("put", table, "'row': {'id': 1, 'old': 'last'}"))
                .ok();
        if (fate.equals("rekeyed")) {
            http.send("PATCH", path, "{\"rename\": {\"id\": \"number\"}}").ok();
        }
        http.send("DELETE", path, "").ok();
        if (fate.equals("remade")) {
            http.send("PUT", path, TABLE.formatted("disk").replace("int64", "string"))
                    .ok();
        }
        try (Stream<JsonNode> events = http.watch("table=" + table + "&after=" + before + "&prefix=%7B%22id%22:1%7D")) {
            assertThat(events.map(event ->
                            event.get("type").asText() + event.at("/row/old").asText()))
                    .containsExactly("putlast", "dropped");
        }
    }

    @Test
    void aRenewalIsNeverAnsweredFromItsKey() {
        String lease = "/v1/leases/"
                + http.send("POST", "/v1/leases", "{\"ttlMs\": 60000}")
                        .ok()
                        .get("lease")
                        .asText();
        keyed("n1", "renewal").send("POST", lease + "/renew", "").ok();
        http.send("DELETE", lease, "").ok();
        keyed("n1", "renewal").send("POST", lease + "/renew", "").refused(404, "lease_ended");
    }

    @Test
    void aBodyThatCannotBeReadLeavesItsKeyFree() {
        String whole = TABLE.formatted("disk");
        keyed("n1", "cut").send("PUT", "/v1/tables/cut", whole.substring(0, 20)).refused(400, "bad_request");
        keyed("n1", "cut").send("PUT", "/v1/tables/cut", whole).ok();
    }

    @ParameterizedTest
    @ValueSource(strings = {"memory", "disk"})
    void aFilteredScanGoesOnPastAnEmptyPageAndACountDecidesABranch(String storage) {
        String table = create("asked", storage);
        http.tx(IntStream.range(0, 1500)
                        .mapToObj(id ->
                                step("put", table, "'quiet': true, 'row': {'id': %d, 'old': 'v%d.'}".formatted(id, id)))
                        .collect(Collectors.joining(",")))
                .ok();
        String scan = "'descending': true, 'limit': 1, 'where': {'startsWith': [{'column': 'old'}, 'v7.']}";

        JsonNode first = http.tx(step("scan", table, scan)).ok().at("/results/0");
        JsonNode second = http.tx(step("scan", table, scan + ", 'after': " + first.get("next")))
                .ok()
                .at("/results/0");

        assertThat(first.get("rows")).isEmpty();
        assertThat(second).isEqualTo(json("{\"rows\": [{\"id\": 7, \"old\": \"v7.\"}], \"more\": false}"));
        String quota = step("count", table, "'name': 'n', 'where': {'lt': [{'column': 'id'}, %d]}") + """
                , {"op": "if", "condition": {"ge": [{"count": "n"}, 5]}, "then": [{"op": "abort", "reason": "full"}]}""";
        http.tx(quota.formatted(4)).ok();
        http.tx(quota.formatted(5)).refused(409, "aborted");
        assertThat(http.tx(step("get", table, "'key': {'id': {'column': 'id'}}"))
                        .refused(400, "bad_request"))
                .contains("where");
    }
}
