package io.twinlog.cli;

import static io.twinlog.cli.Http.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

/** The HTTP interface of a real node. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpApiTest {
    private static LocalCluster cluster;
    private static Http http;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 1);
        http = new Http(cluster.httpAddresses().getFirst());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** The key is the first column. Columns are written {@code name:type}. */
    private static void create(String table, String storage, String... columns) {
        String described = Stream.of(columns)
                .map(column -> column.replaceAll("(.*):(.*)", "{\"name\": \"$1\", \"type\": \"$2\"}"))
                .collect(Collectors.joining(","));
        http.send("PUT", "/v1/tables/" + table, """
                {"storage": "%s", "key": ["%s"], "columns": [%s]}""".formatted(
                                storage, columns[0].split(":", 2)[0], described))
                .ok();
    }

    private static String put(String table, String row) {
        return "{\"op\": \"put\", \"table\": \"%s\", \"row\": %s}".formatted(table, row);
    }

    private static String get(String table, String key) {
        return "{\"op\": \"get\", \"table\": \"%s\", \"key\": %s}".formatted(table, key);
    }

    @ParameterizedTest
    @ValueSource(strings = {"memory", "disk"})
    void everyTypeComesBackAsItWasWritten(String storage) {
        String table = "types_" + storage;
        create(table, storage, "id:string", "raw:bytes", "n:int64", "x:double", "on:bool");
        for (String key : List.of("", "\\u0000".repeat(1024), "é😀\\n\\\"")) {
            String row = """
                    {"id": "%s", "raw": "AP8=", "n": -9223372036854775808, "x": 0.1, "on": null}""".formatted(key);
            http.tx(put(table, row)).ok();
            assertThat(http.tx(get(table, "{\"id\": \"" + key + "\"}")).ok().at("/results/0/row"))
                    .isEqualTo(json(row));
        }
    }

    @Test
    void stepsUseEarlierResults() {
        create("counters", "memory", "id:string", "n:int64", "note:string");
        JsonNode results = http.tx("""
                {"op": "add", "table": "counters", "key": {"id": "a"}, "by": {"n": 5}, "quiet": true},
                {"op": "update", "table": "counters", "key": {"id": "a"}, "name": "a",
                 "set": {"n": {"sum": [{"ref": "a.n"}, 1]}, "note": "seen"}},
                {"op": "if", "condition": {"ge": [{"ref": "a.n"}, 5]},
                 "then": [{"op": "insert", "table": "counters", "row": {"id": {"concat": [{"ref": "a.id"}, "2"]}}}],
                 "else": [{"op": "abort", "reason": "too small"}]},
                {"op": "upsert", "table": "counters", "key": {"id": "b"}, "set": {"n": 1}},
                {"op": "delete_prefix", "table": "counters", "prefix": {"id": "b"}},
                {"op": "scan", "table": "counters"}""").ok().get("results");
        assertThat(results).isEqualTo(json("""
                [null, {"row": {"id": "a", "n": 5, "note": null}}, {"then": [{"row": null}], "else": [null]},
                 {"row": null}, {"deleted": 1},
                 {"rows": [{"id": "a", "n": 6, "note": "seen"}, {"id": "a2", "n": null, "note": null}], "more": false}]"""));
    }

    @Test
    void aFailedTransactionLeavesNothing() {
        create("guarded", "memory", "id:int64", "on:bool");
        http.tx(put("guarded", "{\"id\": 1, \"on\": false}")).ok();
        String first = put("guarded", "{\"id\": 2}") + ",";

        http.tx(first + "{\"op\": \"insert\", \"table\": \"guarded\", \"row\": {\"id\": 1}}")
                .refused(409, "row_exists");
        http.tx(first + get("guarded", "{\"id\": 1}, \"expect\": {\"on\": true}"))
                .refused(409, "condition_failed");
        assertThat(http.tx(first + "{\"op\": \"abort\", \"reason\": \"no\"}").refused(409, "aborted"))
                .isEqualTo("no");
        http.tx(first + put("absent", "{}")).refused(404, "no_such_table");
        http.tx(first + put("guarded", "{\"id\": \"3\"}")).refused(400, "wrong_type");
        assertThat(http.tx(first + put("guarded", "{\"on\": true}")).status()).isEqualTo(400);
        http.send("POST", "/v1/tx", "{\"epoch\": 99, \"steps\": [" + first + get("guarded", "{\"id\": 1}") + "]}")
                .refused(409, "wrong_epoch");

        assertThat(http.tx(get("guarded", "{\"id\": 2}"))
                        .ok()
                        .at("/results/0/row")
                        .isNull())
                .isTrue();
    }

    @Test
    void refusalsOfTheGatewayCarryTheEpoch() {
        Http.Reply reply = http.send("POST", "/v1/tx", "{\"steps\": [");
        reply.refused(400, "bad_request");
        assertThat(reply.body().get("epoch"))
                .isEqualTo(http.get("/v1/ready").ok().get("epoch"));
        http.get("/v1/nothing").refused(404, "bad_request");
        http.get("/v1/tx").refused(405, "bad_request");
        assertThat(http.get("/v1/watch?table=t&aftr=1.1").refused(400, "bad_request"))
                .contains("aftr");
        http.get("/v1/watch?table=absent").refused(404, "no_such_table");
    }

    @Test
    void aRowMayBeAMebibyteButNotTwo() {
        create("large", "memory", "id:int64", "text:string");
        String text = "x".repeat(1 << 20);
        http.tx(put("large", "{\"id\": 1, \"text\": \"" + text + "\"}")).ok();
        assertThat(http.tx(get("large", "{\"id\": 1}"))
                        .ok()
                        .at("/results/0/row/text")
                        .asText())
                .isEqualTo(text);
        for (int mebibytes : List.of(2, 17)) {
            http.tx(put("large", "{\"id\": 2, \"text\": \"" + text.repeat(mebibytes) + "\"}"))
                    .refused(413, "too_large");
        }
    }

    @Test
    void pagesOfAnIndexHoldEveryRowOnce() throws InterruptedException {
        create("paged", "disk", "id:int64", "group:int64");
        http.tx(IntStream.range(0, 1000)
                        .mapToObj(id -> put("paged", "{\"id\": %d, \"group\": %d}".formatted(id, id % 3)))
                        .collect(Collectors.joining(",")))
                .ok();
        http.send("PUT", "/v1/tables/paged/indexes/by_group", "{\"columns\": [\"group\"]}")
                .ok();
        while (http.get("/v1/tables/paged").ok().at("/indexes/0/state").asText().equals("building")) {
            Thread.sleep(20);
        }
        List<Integer> ids = new ArrayList<>();
        for (JsonNode after = json("{}"); after != null; ) {
            JsonNode page =
                    http.send("POST", "/v1/tx", """
                    {"read": "local", "steps": [{"op": "scan", "table": "paged", "index": "by_group",
                     "prefix": {"group": 1}, "limit": 100, "after": %s}]}""".formatted(after)).ok().at("/results/0");
            page.get("rows").forEach(row -> ids.add(row.get("id").asInt()));
            after = page.get("next");
        }
        assertThat(ids)
                .isEqualTo(IntStream.range(0, 1000)
                        .filter(id -> id % 3 == 1)
                        .boxed()
                        .toList());

        http.send("DELETE", "/v1/tables/paged/indexes/by_group", "").ok();
        http.tx("{\"op\": \"scan\", \"table\": \"paged\", \"index\": \"by_group\"}")
                .refused(404, "no_such_index");
    }

    @Test
    void tablesAreListedAndDropped() {
        create("brief", "disk", "id:string");
        create("brief", "disk", "id:string");
        http.send("PUT", "/v1/tables/brief", """
                {"storage": "memory", "key": ["id"], "columns": [{"name": "id", "type": "string"}]}""").refused(409, "already_defined");
        assertThat(http.get("/v1/tables").ok().get("tables"))
                .map(table -> table.get("name").asText())
                .contains("brief");
        http.send("DELETE", "/v1/tables/brief", "").ok();
        http.get("/v1/tables/brief").refused(404, "no_such_table");
    }

    @Test
    void aWatchResumesFromTheCursorOfAnAnswerOrOfAnEvent() {
        create("resumed", "disk", "id:string");
        List<JsonNode> answers = Stream.of("a", "b", "c")
                .map(id -> http.tx(put("resumed", "{\"id\": \"" + id + "\"}")).ok())
                .toList();
        JsonNode last = answers.getFirst();
        for (JsonNode answer : answers.subList(1, 3)) {
            try (Stream<JsonNode> watch =
                    http.watch("table=resumed&after=" + last.get("cursor").asText())) {
                last = watch.filter(event -> event.has("row")).findFirst().orElseThrow();
            }
            assertThat(last.get("cursor")).isEqualTo(answer.get("cursor"));
        }
        http.get("/v1/watch?table=resumed&after=1.2.3.4").refused(400, "bad_request");
    }

    @Test
    void aWatchOfSeveralTablesNamesEachChangesTableAndTime() {
        create("left", "disk", "id:string");
        create("right", "disk", "id:string");
        String before =
                http.tx(put("left", "{\"id\": \"a\"}")).ok().get("version").asText();
        http.tx(put("left", "{\"id\": \"b\"}") + "," + put("right", "{\"id\": \"b\"}"))
                .ok();
        try (Stream<JsonNode> watch = http.watch("tables=left,right&after=" + before)) {
            assertThat(watch.filter(event -> event.has("row")).limit(2))
                    .allMatch(change ->
                            !Instant.parse(change.get("time").asText()).isAfter(Instant.now()))
                    .map(change -> change.get("table").asText() + " " + change.get("last"))
                    .containsExactly("left false", "right true");
        }
        http.get("/v1/watch?tables=left,right&table=left").refused(400, "bad_request");
        http.get("/v1/watch?tables=left,").refused(404, "no_such_table");
    }

    @Test
    void aWatchSeesALeaseTakeItsRows() {
        create("leased", "memory", "id:string", "n:int64");
        String lease = http.send("POST", "/v1/leases", "{\"ttlMs\": 60000}")
                .ok()
                .get("lease")
                .asText();
        String before = http.tx(put("leased", "{\"id\": \"a\", \"n\": 1}"))
                .ok()
                .get("version")
                .asText();
        http.tx(put("leased", "{\"id\": \"other\"}") + ","
                        + put("leased", "{\"id\": \"a\", \"n\": 2}, \"lease\": \"" + lease + "\""))
                .ok();
        assertThat(http.send("POST", "/v1/leases/" + lease + "/renew", "")
                        .ok()
                        .get("ttlMs")
                        .asInt())
                .isEqualTo(60_000);
        assertThat(http.get("/v1/leases").ok().findValuesAsText("lease")).contains(lease);

        String prefix = URLEncoder.encode("{\"id\": \"a\"}", UTF_8);
        try (Stream<JsonNode> watch = http.watch("table=leased&after=" + before + "&prefix=" + prefix)) {
            Iterator<JsonNode> events = watch.iterator();
            JsonNode put = events.next();
            assertThat(put.get("old")).isEqualTo(json("{\"id\": \"a\", \"n\": 1}"));
            assertThat(put.get("row")).isEqualTo(json("{\"id\": \"a\", \"n\": 2}"));
            assertThat(put.get("lease").asText()).isEqualTo(lease);

            http.send("DELETE", "/v1/leases/" + lease, "").ok();
            JsonNode delete = events.next();
            assertThat(delete.get("type").asText()).isEqualTo("delete");
            assertThat(delete.get("key")).isEqualTo(json("{\"id\": \"a\"}"));

            http.send("DELETE", "/v1/tables/leased", "").ok();
            assertThat(events.next().get("type").asText()).isEqualTo("dropped");
            assertThat(events.hasNext()).isFalse();
        }
        http.send("POST", "/v1/leases/" + lease + "/renew", "").refused(404, "lease_ended");
    }

    @Test
    void heldLocksAndMetricsAreShown() {
        create("locked", "memory", "id:string");
        try (Twinlog db = Twinlog.options(cluster.seatAddresses()).connect()) {
            JsonNode locks = db.transact(tx -> {
                        tx.takeLocks();
                        var _ = tx.get("locked", Columns.with("id", "busy"));
                        return http.get("/v1/locks").ok();
                    })
                    .value();
            assertThat(locks.findValuesAsText("key")).anyMatch(key -> key.contains("busy"));
        }
        http.tx(put("locked", "{\"id\": \"a\"}")).ok();
        assertThat(http.get("/v1/activity").ok().get("memoryCommits").asLong()).isPositive();
        assertThat(http.get("/v1/status").ok().at("/lockManager/node").asText()).isEqualTo("n1");
        assertThat(http.text("/metrics")).contains("twinlog_ready 1", "twinlog_table_rows{table=\"locked\"} 1");
    }

    @Test
    void theExampleAlertsUseMetricsThatExist() throws IOException {
        Matcher names = Pattern.compile("twinlog_\\w+").matcher(Files.readString(Path.of("../deploy/alerts.yml")));
        List<String> exported = http.text("/metrics")
                .lines()
                .map(line -> line.split("[ {]", 2)[0])
                .toList();
        assertThat(names.results().map(name -> name.group())).isNotEmpty().isSubsetOf(exported);
    }

    @Test
    void theExamplesRun() throws IOException, InterruptedException {
        assertThat(run("claim.sh").lines().toList().getLast()).contains("\"owner\":\"conn-1\"");
        assertThat(run("lease.py")).isEqualTo("displaced: None\ngone: conn-3\n");
    }

    private static String run(String example) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        "../examples/http/" + example,
                        "http://" + cluster.httpAddresses().getFirst())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
