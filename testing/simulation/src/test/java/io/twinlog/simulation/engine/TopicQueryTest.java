package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.compare;
import static io.twinlog.client.Terms.not;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.protocol.program.Condition.Relation.MATCHES_FILTER;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Page;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.schema.PlainTopics;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Conditions on topics, chosen columns, and deletes by a beginning. */
class TopicQueryTest extends EngineScenario {
    private void createRoutes(String kind) {
        TableBuilder table = kind.equals("disk") ? diskTable("t") : memoryTable("t");
        create((kind.equals("unordered") ? table.unordered() : table)
                .key("group", INT64)
                .key("name", STRING)
                .key("copy", INT64)
                .column("other", STRING));
        await(db.tables().createIndexAsync("t", new IndexDefinition("by_other", List.of("other"), false)));
    }

    private void fillRoutes(Random random, int rows) {
        load(
                rows,
                (steps, _) -> steps.put(
                        "t",
                        with("group", random.nextInt(3))
                                .and("name", PlainTopics.anything(random))
                                .and("copy", random.nextInt(2))
                                .and(
                                        "other",
                                        random.nextInt(20) == 0
                                                ? Value.NULL
                                                : Value.of(PlainTopics.anything(random)))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ordered", "unordered", "disk"})
    void scansAndCountsFindWhatThePlainRulesDo(String kind) {
        createRoutes(kind);
        Random random = new Random(kind.length());
        fillRoutes(random, 3000);
        Scan group = Scan.of("t").prefix(with("group", 1));
        List<Scan> scans = List.of(
                Scan.of("t"),
                group,
                group.descending(),
                group.from(with("name", "a/")).to(with("name", "b/b")),
                group.startsWith(with("name", "a")).descending(),
                Scan.of("t").index("by_other"),
                Scan.of("t").index("by_other").descending());
        int found = 0;
        for (Scan scan : scans) {
            // On disk, some rows are thus in the store and others only among the recent writes.
            fillRoutes(random, 50);
            run(steps -> steps.deletePrefix("t", with("group", 1), with("name", PlainTopics.topic(random) + "/")));
            List<Row> all = list(scan);
            for (int round = 0; round < 30; round++) {
                boolean byFilter = random.nextBoolean();
                String column = (scan.index() == null) == (random.nextInt(5) > 0) ? "name" : "other";
                String pattern = byFilter ? PlainTopics.filter(random) : PlainTopics.topic(random);
                List<Row> expected = all.stream()
                        .filter(row -> !row.isNull(column))
                        .filter(row -> byFilter
                                ? PlainTopics.matches(row.getString(column), pattern)
                                : PlainTopics.matches(pattern, row.getString(column)))
                        .toList();
                Scan matching = (byFilter
                                ? scan.matchesFilter(with(column, pattern))
                                : scan.matchesTopic(with(column, pattern)))
                        .limit(List.of(7, 100, 1000).get(random.nextInt(3)));

                assertThat(list(matching)).as(matching::toString).isEqualTo(expected);
                assertThat(await(db.reads().countAsync(matching))).isEqualTo(expected.size());
                found += expected.size();
            }
        }
        assertThat(found).isGreaterThan(3000);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void onePageSkipsFarMoreRowsThanItMayTest(String table) {
        load(15_000, (steps, n) -> steps.put(table, row("acme/d" + n % 50 + "/" + (n / 50 == 7 ? "m5" : "m" + n), n)));
        run(steps -> List.of("#", "acme/+/m5", "acme/d7/#", "+/d8/#").forEach(id -> steps.put(table, row(id, 0))));
        cluster.runFor(30 * SECOND);
        SimulatedNode replica = cluster.addReplica();
        replica.start();
        cluster.awaitReady(List.of(replica));
        for (Twinlog reader : List.of(db, on(replica))) {
            for (Scan scan : List.of(
                    Scan.of(table).limit(60), Scan.of(table).descending().limit(60))) {
                Page topics = await(reader.reads().scanAsync(scan.matchesFilter(with("id", "acme/+/m5"))));
                Page filters = await(reader.reads().scanAsync(scan.matchesTopic(with("id", "acme/d7/m5"))));

                assertThat(topics.rows()).hasSize(50);
                assertThat(filters.rows().stream().map(row -> row.getString("id")))
                        .containsExactlyInAnyOrder("#", "acme/+/m5", "acme/d7/#", "acme/d7/m5");
                assertThat(List.of(topics.more(), filters.more())).containsOnly(false);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void pagesThatFindNothingStillGetToTheEnd(String table) {
        load(5000, (steps, n) -> steps.put(table, row(numbered(n) + (n % 2400 == 2399 ? "/x" : "/y"), n)));
        await(db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false)));
        for (Scan all : List.of(Scan.of(table), Scan.of(table).index("by_count"))) {
            Scan rare = all.matchesFilter(with("id", "+/x")).limit(5);

            assertThat(await(db.reads().scanAsync(rare)).rows()).isEmpty();
            assertThat(ids(rare)).containsExactly(numbered(2399) + "/x", numbered(4799) + "/x");
            assertThat(ids(rare.descending())).isEqualTo(ids(rare).reversed());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aLockedScanKeepsOutNewMatchesAndSeesItsOwn(String table) {
        load(300, (steps, n) -> steps.put(table, row("acme/d" + n % 3 + "/m" + n, n)));
        Scan alarms = Scan.of(table).matchesFilter(with("id", "acme/+/alarm"));
        CompletableFuture<List<Row>> seen = new CompletableFuture<>();
        CompletableFuture<Boolean> mayCommit = new CompletableFuture<>();
        var holder = db.transactAsync(tx -> {
            tx.takeLocks();
            tx.put(table, row("acme/d1/alarm", 1));
            return tx.scanAsync(alarms)
                    .thenAccept(page -> seen.complete(page.rows()))
                    .thenCompose(_ -> mayCommit);
        });
        assertThat(await(seen)).extracting(row -> row.getString("id")).containsExactly("acme/d1/alarm");

        Twinlog other = cluster.connect();
        await(increment(other, "other/d0/alarm", table));
        CompletableFuture<Result> phantom = increment(other, "acme/d05/alarm", table);
        assertWaits(phantom);

        mayCommit.complete(true);
        assertThat(await(phantom).version()).isGreaterThan(await(holder).version());
    }

    @Test
    void aBadPatternIsAnErrorEvenIfThereAreNoRows() {
        Scan all = Scan.of(MEMORY);
        for (List<String> bad : List.of(
                List.of("a/#/b", "goes on after a #"),
                List.of("a+/b", "not a whole level"),
                List.of("", "is empty"),
                List.of("a\0", "null character"),
                List.of("a".repeat(65_536), "longer than 65535"))) {
            assertFails(
                    db.reads().scanAsync(all.matchesFilter(with("id", bad.getFirst()))),
                    ErrorCode.BAD_REQUEST,
                    bad.getLast());
        }
        assertFails(db.reads().countAsync(all.matchesTopic(with("id", "a/+"))), ErrorCode.BAD_REQUEST, "only a filter");
        assertFails(
                db.reads()
                        .scanAsync(
                                all.where(not(compare(new Expression.RowColumn("id"), MATCHES_FILTER, value("#a"))))),
                ErrorCode.BAD_REQUEST);
        assertFails(db.reads().scanAsync(all.matchesFilter(with("id", Value.NULL))), ErrorCode.WRONG_TYPE);
        assertFails(
                db.runAsync(steps(steps -> steps.when(
                        compare(value("a"), MATCHES_FILTER, value("a/#")), () -> steps.abort("it matches")))),
                ErrorCode.ABORTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aScanReturnsOnlyTheChosenColumns(String table) {
        load(30, (steps, n) -> steps.put(table, row(numbered(n), -n).and("data", new byte[1000])));
        await(db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false)));
        Scan byCount = Scan.of(table).index("by_count").limit(7).columns("id");

        Row first = list(Scan.of(table).columns("count")).get(1);

        assertThat(first).hasToString(table + "{id=" + Value.of(numbered(1)) + ", count=" + Value.of(-1) + "}");
        assertThat(first.stored().value().length).isLessThan(20);
        assertThatThrownBy(() -> first.isNull("data")).hasMessageContaining("not among the columns");
        assertThat(ids(byCount)).isEqualTo(many(30, EngineScenario::numbered).reversed());
        assertThatThrownBy(() -> byCount.after(list(byCount).getFirst())).hasMessageContaining("count is not among");
        assertFails(db.reads().scanAsync(Scan.of(table).columns("nothing")), ErrorCode.NO_SUCH_COLUMN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ordered", "unordered", "disk"})
    void aDeleteTakesExactlyTheRowsThatBeginSo(String kind) {
        createRoutes(kind);
        fillRoutes(new Random(3), 1000);
        Scan byOther = Scan.of("t").index("by_other");
        for (String start : List.of("a\0", "a/", "é", "a", "")) {
            List<Row> kept = list(byOther).stream()
                    .filter(row ->
                            row.getLong("group") != 1 || !row.getString("name").startsWith(start))
                    .toList();
            assertThat(kept.size()).isLessThan(list(byOther).size());

            run(steps -> steps.deletePrefix("t", with("group", 1), with("name", start)));

            assertThat(list(byOther)).isEqualTo(kept);
        }
        assertFails(
                db.runAsync(steps(steps -> steps.deletePrefix("t", Columns.NONE, with("name", "a")))),
                ErrorCode.BAD_REQUEST);
    }

    @Test
    void aClusterAtLevel6RefusesWhatIsNewAndNamesIt() {
        restartWith(3, 6);
        await(increment(db, "a", MEMORY));
        Scan matching = Scan.of(MEMORY).matchesFilter(with("id", "#"));
        var delete = steps(steps -> steps.deletePrefix(MEMORY, Columns.NONE, with("id", "a")));

        assertFails(db.reads().scanAsync(matching), ErrorCode.INCOMPATIBLE, "topics", "level 7");
        assertFails(db.reads().scanAsync(Scan.of(MEMORY).columns("id")), ErrorCode.INCOMPATIBLE, "chosen columns");
        assertFails(db.runAsync(delete.prepare(), Arguments.none()), ErrorCode.INCOMPATIBLE, "in a delete");
        assertFails(db.transactAsync(tx -> tx.scanAsync(matching)), ErrorCode.INCOMPATIBLE);
        assertFails(
                db.watchAsync(Scan.of(MEMORY).startsWith(id("a")), null, _ -> {}),
                ErrorCode.INCOMPATIBLE,
                "in a watch");

        await(increment(db, "a", MEMORY));
        assertThat(count(MEMORY, "a")).isEqualTo(2);
    }
}
