package io.twinlog.cli;

import static io.twinlog.cli.Http.json;
import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TopicMatcher;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Queries and watches by topic on a real node: over HTTP, and on RocksDB. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TopicsTest {
    private static LocalCluster cluster;
    private static Twinlog db;
    private static Http http;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 1);
        db = cluster.client().timeout(Duration.ofMinutes(1)).connect();
        http = new Http(cluster.node("n1").http());
    }

    @AfterAll
    static void stop() {
        db.close();
        cluster.close();
    }

    private static void create(String table, String... topics) {
        db.tables()
                .create(memoryTable(table)
                        .key("topic", STRING)
                        .column("size", INT64)
                        .column("payload", STRING));
        for (String topic : topics) {
            db.put(table, with("topic", topic).and("size", topic.length()).and("payload", "…"));
        }
    }

    private static String quoted(String json) {
        return json.replace('\'', '"');
    }

    @Test
    void aScanChoosesRowsAndColumnsAndADeleteTakesABeginning() {
        create("kept", "a/1/x", "a/1/y", "a/22/x", "ab/1/x", "a/#");
        String scan = quoted("{'op': 'scan', 'table': 'kept', 'limit': 1, 'columns': ['size'],"
                + " 'where': {'matchesFilter': [{'column': 'topic'}, '%s']}%s}");

        JsonNode first = http.tx(scan.formatted("a/+/x", "")).ok().at("/results/0");
        JsonNode second = http.tx(scan.formatted("a/+/x", ", \"after\": " + first.get("next")))
                .ok()
                .at("/results/0");

        assertThat(first.get("rows")).isEqualTo(json(quoted("[{'size': 5}]")));
        assertThat(second).isEqualTo(json(quoted("{'rows': [{'size': 6}], 'more': false}")));
        assertThat(http.tx(scan.formatted("a/#/x", "")).refused(400, "bad_request"))
                .contains("a/#/x", "after a #");
        assertThat(http.tx(
                                quoted(
                                        "{'op': 'count', 'table': 'kept', 'where': {'matchesTopic': [{'column': 'topic'}, 'a/1/x']}}"))
                        .ok()
                        .at("/results/0/count")
                        .asInt())
                .isEqualTo(2);
        String delete = quoted("{'op': 'delete_prefix', 'table': 'kept', 'startsWith': %s}");
        http.tx(delete.formatted("{}")).refused(400, "bad_request");
        assertThat(http.tx(delete.formatted(quoted("{'topic': 'a/'}")))
                        .ok()
                        .at("/results/0/deleted")
                        .asInt())
                .isEqualTo(4);
    }

    @Test
    void aRepeatedKeyedRequestGetsTheSameChosenColumns() {
        create("keyed", "a", "b");
        Http keyed = new Http(cluster.node("n1").http(), "Idempotency-Key", "once");
        String steps = quoted("{'op': 'scan', 'table': 'keyed', 'columns': ['size'], 'limit': 1},"
                + "{'op': 'delete_prefix', 'table': 'keyed', 'startsWith': {'topic': 'a'}}");

        JsonNode results = keyed.tx(steps).ok().get("results");

        assertThat(results.at("/0/rows")).isEqualTo(json(quoted("[{'size': 1}]")));
        assertThat(keyed.tx(steps).ok().get("results")).isEqualTo(results);
    }

    @Test
    void aWatchBeginsWithThePresentRows() {
        create("watched", "a/1/x", "a/1/y", "b/1/x");
        String filter = URLEncoder.encode(quoted("{'topic': 'a/+/x'}"), UTF_8);
        try (Stream<JsonNode> lines = http.watch("table=watched&present=true&matchesFilter=" + filter)) {
            Iterator<JsonNode> next = lines.iterator();
            JsonNode row = next.next();
            assertThat(row.get("type").asText() + row.at("/row/topic").asText()).isEqualTo("rowa/1/x");
            assertThat(next.next().get("type").asText()).isEqualTo("listed");

            List.of("a/2/y", "a/2/x").forEach(topic -> db.put("watched", with("topic", topic)));

            assertThat(next.next().at("/key/topic").asText()).isEqualTo("a/2/x");
        }
        assertThat(http.get("/v1/watch?table=watched&present=true&after=1.1").refused(400, "bad_request"))
                .contains("not both");
        assertThat(http.get("/v1/watch?table=watched&matchesFilter=a/%2B").refused(400, "bad_request"))
                .contains("matchesFilter is a JSON object", "topic");
    }

    @Test
    void aWatchOfTwoMemoryTablesHasEachTransactionWhole() {
        create("left");
        create("right");
        try (Stream<JsonNode> lines = http.watch("tables=left,right")) {
            Steps both = new Steps();
            both.put("right", with("topic", "a"));
            both.put("left", with("topic", "a"));
            db.run(both);

            assertThat(lines.limit(2).map(line -> line.get("table").asText() + " " + line.get("last")))
                    .containsExactly("left false", "right true");
        }
    }

    @Test
    void theStoreSkipsNoMatchAmongDeletedRows() {
        db.tables().create(diskTable("stored").key("name", STRING).column("other", STRING));
        db.tables().createIndex("stored", new IndexDefinition("by_other", List.of("other"), false));
        Random random = new Random(1);
        for (int batch = 0; batch < 20; batch++) {
            Steps steps = new Steps();
            for (int row = 0; row < 1000; row++) {
                steps.put("stored", with("name", levels(random, true)).and("other", levels(random, true)))
                        .quiet();
            }
            db.run(steps);
        }
        Steps deletes = new Steps();
        List.of("b", "a/a", "a/c").forEach(start -> deletes.deletePrefix("stored", Columns.NONE, with("name", start)));
        db.run(deletes);
        // That leaves no rows among the recent writes.
        cluster.stop();
        cluster.start();
        cluster.awaitReady();

        Scan byKey = Scan.of("stored");
        int found = 0;
        for (Scan scan : List.of(
                byKey,
                byKey.descending(),
                byKey.index("by_other"),
                byKey.index("by_other").descending())) {
            List<Row> all = db.reads().list(scan).toList();
            String column = scan.index() == null ? "name" : "other";
            for (int round = 0; round < 30; round++) {
                boolean byFilter = round % 2 == 0;
                String pattern = levels(random, byFilter);
                TopicMatcher matcher = TopicMatcher.of(byFilter, pattern);
                List<Row> expected = all.stream()
                        .filter(row -> matches(matcher, row.getString(column).getBytes(UTF_8)))
                        .toList();
                Scan matching =
                        byFilter ? scan.matchesFilter(with(column, pattern)) : scan.matchesTopic(with(column, pattern));

                assertThat(db.reads().list(matching.limit(40))).as(pattern).isEqualTo(expected);
                found += expected.size();
            }
        }
        assertThat(found).isGreaterThan(1000);
    }

    private static boolean matches(TopicMatcher matcher, byte[] text) {
        return matcher.matches(text, 0, text.length);
    }

    private static String levels(Random random, boolean wild) {
        List<String> names = wild ? List.of("a", "b", "c", "a0", "!", "+", "+") : List.of("a", "b", "c", "a0", "!");
        return Stream.generate(() -> names.get(random.nextInt(names.size())))
                        .limit(2 + random.nextInt(5))
                        .collect(Collectors.joining("/"))
                + (wild && random.nextInt(4) == 0 ? "/#" : "");
    }
}
