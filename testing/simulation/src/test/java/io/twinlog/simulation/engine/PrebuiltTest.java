package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * From its second call on, a prepared program's keys, hashes and rows are built before they reach the loop. What such
 * calls write is read back here by programs that are sent once, which build their own.
 */
class PrebuiltTest extends EngineScenario {
    private static final String PAIRS = "pairs";
    private static final Columns ARGUMENTS_AS_ROW =
            with("group", arg(0)).and("id", arg(1)).and("count", arg(2));

    @ParameterizedTest
    @ValueSource(strings = {"hashed ordered stored", "stored hashed ordered", "ordered stored hashed"})
    void oneKeyServesEveryKindOfTableThoughEachHashesItDifferently(String order) {
        List<String> tables = List.of(order.split(" "));
        create(groupFirst(memoryTable("hashed").unordered()));
        create(groupFirst(memoryTable("ordered")));
        create(groupFirst(diskTable("stored")));
        Columns key = with("group", arg(0)).and("id", arg(1));
        Prepared add = steps(steps -> tables.forEach(table -> steps.add(table, key, "count", arg(2))))
                .prepare();

        for (int call = 0; call < 5; call++) {
            await(db.runAsync(add, Arguments.of("g", "a").add(1)));
        }

        tables.forEach(table -> assertThat(countOf(table, "a")).as(table).contains(5L));
    }

    @Test
    void aCallBuiltForADroppedTableIsBuiltAgainForTheNextOfThatName() {
        Prepared put = steps(steps -> steps.put(PAIRS, ARGUMENTS_AS_ROW)).prepare();
        Twinlog other = cluster.connect();
        List<TableBuilder> successors = List.of(
                groupFirst(memoryTable(PAIRS).unordered()),
                idFirst(memoryTable(PAIRS).unordered()),
                groupFirst(diskTable(PAIRS)),
                idFirst(memoryTable(PAIRS)));

        for (TableBuilder table : successors) {
            create(table);
            await(db.runAsync(put, Arguments.of("g", "a").add(1)));
            await(other.runAsync(put, Arguments.of("g", "b").add(2)));

            assertThat(countOf(PAIRS, "a")).contains(1L);
            assertThat(countOf(PAIRS, "b")).contains(2L);
            await(db.tables().dropAsync(PAIRS));
        }
    }

    @Test
    void aRowThatCannotBeBuiltFailsItsOwnCallAlone() {
        create(groupFirst(memoryTable(PAIRS).unordered()));
        Prepared put = steps(steps -> steps.put(PAIRS, ARGUMENTS_AS_ROW)).prepare();
        await(db.runAsync(put, Arguments.of("g", "a").add(1)));

        var wrong = db.runAsync(put, Arguments.of("g", "b", "two"));
        var missing = db.runAsync(put, Arguments.of("g", "c"));
        await(db.runAsync(put, Arguments.of("g", "d").add(4)));

        assertFails(wrong, ErrorCode.WRONG_TYPE, "count");
        assertFails(missing, ErrorCode.BAD_REQUEST, "argument 2");
        assertThat(ids(Scan.of(PAIRS))).containsExactlyInAnyOrder("a", "d");
        assertThat(countOf(PAIRS, "d")).contains(4L);
    }

    private static TableBuilder groupFirst(TableBuilder table) {
        return table.key("group", STRING).key("id", STRING).column("count", INT64);
    }

    private static TableBuilder idFirst(TableBuilder table) {
        return table.key("id", STRING).key("group", STRING).column("count", INT64);
    }

    private Optional<Long> countOf(String table, String id) {
        return await(db.reads().getAsync(table, id(id).and("group", "g"))).map(row -> row.getLong("count"));
    }
}
