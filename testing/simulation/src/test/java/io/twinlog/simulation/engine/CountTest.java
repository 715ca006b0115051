package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.RangeStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CountTest extends EngineScenario {
    private long count(Scan scan) {
        return await(db.reads().countAsync(scan));
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aCountHasTheBoundsOfAScanAndSeesItsOwnTransactionsWrites(String table) {
        await(db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false)));
        load(
                2501,
                (steps, number) ->
                        steps.put(table, row(numbered(number), number % 10)).quiet());

        assertThat(count(Scan.of(table).limit(5))).isEqualTo(2501);
        assertThat(count(Scan.of(table).from(id(numbered(100))).to(id(numbered(300)))))
                .isEqualTo(200);
        assertThat(count(Scan.of(table).index("by_count").prefix(with("count", 0))))
                .isEqualTo(251);
        assertThat(count(Scan.of(table).prefix(id("absent")))).isZero();

        Steps steps = new Steps();
        steps.put(table, row("new", 0));
        RangeStep count = steps.count(Scan.of(table));
        assertThat(await(db.runAsync(steps)).count(count)).isEqualTo(2502);
        assertThat(await(db.transactAsync(tx -> {
                            tx.delete(table, id("new"));
                            return tx.countAsync(Scan.of(table));
                        }))
                        .value())
                .isEqualTo(2501);
        assertFails(db.reads().countAsync(Scan.of(table).index("none")), ErrorCode.NO_SUCH_INDEX, "none");
    }

    @Test
    void moreRowsThanOneRequestMayReadAreCountedInPagesButNeverInPart() {
        int rows = Limits.READ_ROWS + 1;
        create(counters(memoryTable("hashed")).unordered());
        await(db.tables().createIndexAsync("hashed", new IndexDefinition("by_count", List.of("count", "id"), false)));
        load(
                rows,
                (steps, number) ->
                        steps.put("hashed", row(numbered(number), number % 3)).quiet());

        assertThat(count(Scan.of("hashed"))).isEqualTo(rows);
        assertThat(count(Scan.of("hashed").index("by_count"))).isEqualTo(rows);
        assertFails(db.runAsync(steps(steps -> steps.count(Scan.of("hashed")))), ErrorCode.TOO_LARGE, "rows read");
    }
}
