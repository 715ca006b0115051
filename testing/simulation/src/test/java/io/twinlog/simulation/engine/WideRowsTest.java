package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small steps on rows that are wide, large or in many indexes. The simulator has one thread, so its costs are those of all nodes. */
class WideRowsTest extends EngineScenario {
    private static final int STEPS = 2000;
    private static final int ROUNDS = 5;

    private void createWide(TableBuilder table, IntFunction<List<String>> columnsOfIndex) {
        table.key("c0", INT64);
        many(255, column -> table.column("c" + (column + 1), INT64));
        create(table);
        many(
                16,
                index -> await(db.tables()
                        .createIndexAsync(
                                table.build().name(),
                                new IndexDefinition("i" + index, columnsOfIndex.apply(index), false))));
    }

    private Prepared addsTo(String table, String column) {
        return steps(steps -> many(
                        STEPS,
                        _ -> steps.add(table, with("c0", 1), column, value(1)).quiet()))
                .prepare();
    }

    private void runIn(OpenTransaction open, Consumer<Steps> writer) {
        await(open.tx().runAsync(steps(writer).prepare(), Arguments.none()));
    }

    private long cpuNanosOf(Prepared program) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadCpuTime();
        await(db.runAsync(program, Arguments.none()));
        cluster.runFor(SECOND / 10);
        return threads.getCurrentThreadCpuTime() - before;
    }

    /** It compares the best of several turns, so the machine's speed does not matter. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wideIndexesOfLateColumnsCostAboutAsMuchAsNarrowOnes(boolean onDisk) {
        createWide(onDisk ? diskTable("wide") : memoryTable("wide"), index -> many(16, i -> "c" + (255 - index - i)));
        createWide(onDisk ? diskTable("narrow") : memoryTable("narrow"), index -> List.of("c" + (2 + index)));
        Prepared wide = addsTo("wide", "c1");
        Prepared narrow = addsTo("narrow", "c1");
        long leastOfWide = Long.MAX_VALUE;
        long leastOfNarrow = Long.MAX_VALUE;

        for (int round = 0; round < ROUNDS; round++) {
            leastOfWide = Math.min(leastOfWide, cpuNanosOf(wide));
            leastOfNarrow = Math.min(leastOfNarrow, cpuNanosOf(narrow));
        }

        assertThat(leastOfWide).isLessThan(8 * leastOfNarrow);
        assertThat(list(Scan.of("wide").index("i7")))
                .extracting(row -> row.getLong("c1"))
                .containsExactly((long) ROUNDS * STEPS);
    }

    @Test
    void aBuildTakesFewRowsAtATimeIfTheirEntriesHoldLongDefaults() {
        load(256, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        List<String> columns = many(16, number -> "d" + number);
        TableChange change = TableChange.NONE;
        for (String column : columns) {
            change = change.add(column, STRING, Value.of("x".repeat(480)));
        }
        await(db.tables().changeAsync(MEMORY, change));
        many(
                3,
                number ->
                        await(db.tables().createIndexAsync(MEMORY, new IndexDefinition("i" + number, columns, false))));
        long before = await(increment(db, "a", MEMORY)).version().position();

        await(db.tables().createIndexAsync(MEMORY, new IndexDefinition("last", columns, false)));

        long commits = await(increment(db, "a", MEMORY)).version().position() - before;
        assertThat(commits).isGreaterThan(16);
        assertThat(ids(Scan.of(MEMORY).index("last"))).hasSize(257);
    }

    @Test
    void theStepsOfKeptResultsCountEachTimeThatTheyAreRedacted() {
        Steps absentRows = steps(steps -> {
            steps.put(MEMORY, id("a"));
            many(9900, _ -> steps.get(MEMORY, id("none")));
        });
        await(db.keyed("k", new byte[0]).runAsync(absentRows.prepare(), Arguments.none()));
        IntFunction<Steps> reads = times -> steps(steps -> many(
                times, _ -> steps.scan(Scan.of(KeyedRequests.IN_MEMORY.name())).quiet()));

        await(db.runAsync(reads.apply(100)));

        assertFails(db.runAsync(reads.apply(250)), ErrorCode.TOO_LARGE, "values computed or compared");
    }

    @Test
    void aScanOfAHashedTableCopiesNoPrivateRowThatItDoesNotReach() {
        create(counters(memoryTable("hashed")).unordered());
        load(2000, (steps, number) -> steps.put("hashed", id(numbered(number))));
        List<String> last = ids(Scan.of("hashed")).reversed().subList(0, 10);
        last.forEach(id -> run(steps -> steps.put("hashed", id(id).and("data", new byte[1_000_000]))));
        OpenTransaction open = begin();
        runIn(open, steps -> last.forEach(id -> steps.delete("hashed", id(id)).quiet()));

        long allocated = HeapTest.allocatedBy(() ->
                runIn(open, steps -> many(50, _ -> steps.scan(Scan.of("hashed").limit(1)))));

        assertThat(allocated).isLessThan(16 << 20);
    }

    @Test
    void pagesOfAHashedTableShowPrivateRowsWhereTheCommitPutsThem() {
        create(memoryTable("groups")
                .key("a", INT64)
                .key("b", INT64)
                .column("n", INT64)
                .unordered());
        load(
                300,
                (steps, number) -> steps.put(
                        "groups",
                        with("a", number / 3).and("b", 2L * (number % 3)).and("n", 0)));
        OpenTransaction open = begin();
        runIn(open, steps -> {
            many(
                    200,
                    i -> steps.put(
                            "groups", with("a", 7 * i % 150).and("b", i % 7).and("n", 1)));
            many(100, i -> steps.delete("groups", with("a", 11 * i % 150).and("b", i % 5)));
        });
        Scan scan = Scan.of("groups").limit(7);
        List<String> seen = new ArrayList<>();

        for (Scan next = scan; next != null; ) {
            var page = await(open.tx().scanAsync(next));
            page.rows().forEach(row -> seen.add(row.toString()));
            next = page.more() ? page.next(scan) : null;
        }
        await(open.commit());

        assertThat(seen)
                .hasSizeGreaterThan(300)
                .isEqualTo(list(scan).stream().map(Object::toString).toList());
    }
}
