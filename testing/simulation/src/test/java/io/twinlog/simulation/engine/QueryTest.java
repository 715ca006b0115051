package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.program.Condition.Relation.EQ;
import static io.twinlog.protocol.program.Condition.Relation.GE;
import static io.twinlog.protocol.program.Condition.Relation.LT;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Page;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Descending scans, beginnings of strings and filters, on more rows than a page tests. {@link LanguageTest} has small tables. */
class QueryTest extends EngineScenario {
    private void fill(String table, int rows) {
        load(rows, (steps, number) -> steps.put(table, row(numbered(number), number)));
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aFilteredPageTestsOnlySomeRowsAndTheNextGoesOnFromThere(String table) {
        fill(table, 3500);
        await(db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false)));
        for (Scan all : List.of(Scan.of(table), Scan.of(table).index("by_count"))) {
            Scan rare = all.where(GE, with("count", 2200))
                    .where(LT, with("count", 2203))
                    .limit(2);

            Page first = await(db.reads().scanAsync(rare));

            assertThat(first.rows()).isEmpty();
            assertThat(first.more()).isTrue();
            assertThat(ids(rare)).containsExactly(numbered(2200), numbered(2201), numbered(2202));
            assertThat(ids(rare.descending())).isEqualTo(ids(rare).reversed());
            assertThat(await(db.reads().countAsync(rare))).isEqualTo(3);
            assertThat(ids(all.descending().limit(333)))
                    .isEqualTo(many(3500, EngineScenario::numbered).reversed());
        }
    }

    @Test
    void aLargeFilterGetsShorterPagesAndDoesNotFail() {
        fill(MEMORY, 2000);
        Condition listed = new Condition.Any(many(
                3000,
                number -> new Condition.Compare(
                        new Expression.RowColumn("id"),
                        EQ,
                        new Expression.Literal(Value.of(numbered(1990 + number))))));

        assertThat(ids(Scan.of(MEMORY).where(listed))).hasSize(10);
        assertThat(await(db.reads().countAsync(Scan.of(MEMORY).where(listed)))).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ordered", "unordered", "disk"})
    void bytesAreFoundByTheirBeginningInBothDirections(String kind) {
        TableBuilder table = kind.equals("disk") ? TableBuilder.diskTable("t") : TableBuilder.memoryTable("t");
        create((kind.equals("unordered") ? table.unordered() : table)
                .key("group", ColumnType.INT64)
                .key("id", ColumnType.BYTES));
        Random random = new Random(1);
        HexFormat hex = HexFormat.of();
        TreeSet<String> keys = new TreeSet<>(many(
                3000,
                _ -> String.join(
                        "",
                        many(
                                random.nextInt(8),
                                _ -> List.of("00", "01", "fe", "ff").get(random.nextInt(4))))));
        List<String> all = List.copyOf(keys);
        load(
                2 * all.size(),
                (steps, number) ->
                        steps.put("t", with("group", number % 2).and("id", hex.parseHex(all.get(number / 2)))));

        for (String start : all.stream().filter(key -> key.length() <= 4).toList()) {
            Scan scan = Scan.of("t")
                    .prefix(with("group", 0))
                    .startsWith(with("id", hex.parseHex(start)))
                    .limit(97);
            List<String> expected =
                    all.stream().filter(key -> key.startsWith(start)).toList();
            assertThat(list(scan).stream().map(row -> hex.formatHex(row.getBytes("id"))))
                    .isEqualTo(expected);
            assertThat(list(scan.descending()).stream().map(row -> hex.formatHex(row.getBytes("id"))))
                    .isEqualTo(expected.reversed());
        }
    }

    @Test
    void aLongLiteralInAFilterIsNotChargedForEachRow() {
        fill(MEMORY, 3000);
        Scan scan = Scan.of(MEMORY).where(LT, with("id", "z".repeat(40_000))).where(GE, with("count", 2998));

        assertThat(await(db.reads().countAsync(scan))).isEqualTo(2);
        assertThat(ids(scan)).containsExactly(numbered(2998), numbered(2999));
    }

    @Test
    void aFilterSeesTheDefaultOfAColumnThatIsNewerThanTheRow() {
        fill(MEMORY, 3);
        await(db.tables().changeAsync(MEMORY, TableChange.NONE.add("tier", ColumnType.INT64, Value.of(7))));
        run(steps -> steps.put(MEMORY, id(numbered(1)).and("tier", 8)));

        assertThat(ids(Scan.of(MEMORY).where(with("tier", 7)))).containsExactly(numbered(0), numbered(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aDescendingPageLocksWhatItSawAndNotTheRest(String table) {
        fill(table, 10);
        OpenTransaction open = begin();
        await(open.tx().getForUpdateAsync(table, id("")));
        await(open.tx().scanAsync(Scan.of(table).descending().limit(2)));

        await(increment(db, numbered(2), table));
        var above = increment(db, "z", table);
        assertWaits(above);
        await(open.commit());
        await(above);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void racingCallsKeepToAQuotaThatACountChecks(String table) {
        await(allOf(many(
                20,
                number -> db.runAsync(steps(steps -> {
                    Expression used = steps.count(Scan.of(table).where(with("count", 1)))
                            .quiet()
                            .count();
                    steps.when(
                            new Condition.Compare(used, LT, new Expression.Literal(Value.of(5))),
                            () -> steps.put(table, row(numbered(number), 1)));
                })))));

        assertThat(ids(Scan.of(table))).hasSize(5);
    }

    @Test
    void whatNeedsAnOrderSaysSo() {
        create(counters(TableBuilder.memoryTable("unordered").unordered()));

        assertFails(db.reads().scanAsync(Scan.of("unordered").descending()), ErrorCode.BAD_REQUEST, "needs a prefix");
        assertFails(
                db.reads().scanAsync(Scan.of(MEMORY).startsWith(with("data", new byte[1]))),
                ErrorCode.BAD_REQUEST,
                "A filter can");
    }

    @Test
    void longDefaultsEndAFilteredPageSooner() {
        load(20_000, (steps, number) -> steps.put(MEMORY, row(numbered(number), 1)));
        TableChange wider = TableChange.NONE;
        for (int column = 0; column < 6; column++) {
            wider = wider.add("long" + column, ColumnType.STRING, Value.of("x".repeat(700)));
        }
        await(db.tables().changeAsync(MEMORY, wider));

        assertThat(await(db.reads().countAsync(Scan.of(MEMORY).where(with("count", 1)))))
                .isEqualTo(20_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIndexIsNotOvertakenByLaterOnes(boolean reversed) {
        List<String> tables = List.of("a", "b");
        for (String table : tables) {
            create(counters(TableBuilder.diskTable(table)));
            load(20_000, (steps, number) -> steps.put(table, row(numbered(number), number)));
        }
        List<String> asked = reversed ? tables.reversed() : tables;
        for (String table : asked) {
            var _ = db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false));
            cluster.await("its build begins", () -> !statesOfIndexes(table).isEmpty());
        }
        assertThat(statesOfIndexes(asked.getFirst())).containsExactly(Index.State.BUILDING);

        cluster.await(
                "the later is ready", () -> statesOfIndexes(asked.getLast()).contains(Index.State.READY));
        assertThat(statesOfIndexes(asked.getFirst())).containsExactly(Index.State.READY);
    }

    private List<Index.State> statesOfIndexes(String table) {
        return cluster.nodes().getFirst().node().disk().schema().table(table).indexes().stream()
                .map(Index::state)
                .toList();
    }
}
