package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.program.Condition.Relation.GE;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Version;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What has been dropped is in nothing that a node sends, though it is still in stored rows. */
class DroppedValuesTest extends EngineScenario {
    private static final String SECRET = "4111-1111";

    private void putSecret(String table) {
        run(steps -> steps.put(table, row("a", 1).and("data", SECRET.getBytes(StandardCharsets.US_ASCII))));
    }

    private void dropSecret(String table) {
        await(db.tables().changeAsync(table, TableChange.NONE.drop("data")));
    }

    private CompletableFuture<Result> keyedUpdate(String table) {
        return db.keyed("update", new byte[0])
                .runAsync(steps(steps -> steps.update(table, row("a", 2))).prepare(), Arguments.none());
    }

    private void assertNoRecordHasIt() {
        assertThat(run(steps -> {
                            steps.scan(Scan.of(KeyedRequests.IN_MEMORY.name()));
                            steps.scan(Scan.of(KeyedRequests.ON_DISK.name()));
                        })
                        .encoded())
                .asString()
                .contains("update")
                .doesNotContain(SECRET);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void noStepReturnsADroppedColumn(String table) {
        await(db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false)));
        putSecret(table);
        dropSecret(table);
        var reads = steps(steps -> {
                    steps.get(table, id("a"));
                    steps.scan(Scan.of(table));
                    steps.scan(Scan.of(table).index("by_count"));
                })
                .prepare();
        for (Twinlog node : List.of(on(manager()), on(follower()))) {
            assertThat(await(node.reads().runAsync(reads, Arguments.none())).encoded())
                    .asString()
                    .doesNotContain(SECRET);
        }
        assertThat(run(steps -> steps.delete(table, id("a"))).encoded())
                .asString()
                .doesNotContain(SECRET);
        assertThat(cluster.verify().flawless()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void noWatchShowsADroppedColumn(String table) {
        Version before = run(steps -> steps.get(table, id("a"))).version();
        putSecret(table);
        dropSecret(table);
        List<Row> shown = new ArrayList<>();
        await(db.watchAsync(table, List.of(), before, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes()
                        .forEach(change -> shown.add(change.newRow() != null ? change.newRow() : change.oldRow()));
            }
        }));
        run(steps -> steps.delete(table, id("a")));
        cluster.await("both changes come", () -> shown.size() == 2);
        assertThat(shown)
                .allSatisfy(row -> assertThat(row.stored().value()).asString().doesNotContain(SECRET));
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aKeptAnswerLosesADroppedColumn(String table) {
        putSecret(table);
        assertThat(await(keyedUpdate(table)).encoded()).asString().contains(SECRET);
        dropSecret(table);
        Result again = await(keyedUpdate(table));
        StepResult.OneRow old = (StepResult.OneRow) again.steps().getFirst();
        assertThat(again.toRow(old.tableId(), old.row()).toString())
                .contains("count")
                .doesNotContain("data");
        assertNoRecordHasIt();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aKeptAnswerWithRowsOfADroppedTableIsWithheld(String table) {
        putSecret(table);
        Result first = await(keyedUpdate(table));
        await(db.tables().dropAsync(table));
        assertFails(
                keyedUpdate(table), ErrorCode.UNKNOWN_OUTCOME, "has committed before, at version " + first.version());
        assertNoRecordHasIt();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aFilterSeesOnlyWhatAScanShowsOfAKeptAnswer(String table) {
        putSecret(table);
        await(keyedUpdate(table));
        Scan records = Scan.of((table.equals(DISK) ? KeyedRequests.ON_DISK : KeyedRequests.IN_MEMORY).name());
        byte[] stored = list(records).getFirst().getBytes("results");
        dropSecret(table);
        byte[] shown = list(records).getFirst().getBytes("results");

        assertThat(list(records.where(with("results", stored)))).isEmpty();
        assertThat(await(db.reads().countAsync(records.where(with("results", stored)))))
                .isZero();
        assertThat(list(records.where(with("results", shown)))).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"count", "data"})
    void aKeptPageLosesOnlyTheEndThatHasADroppedColumn(String index) {
        for (String column : List.of("count", "data")) {
            await(db.tables().createIndexAsync(DISK, new IndexDefinition(column, List.of(column), false)));
        }
        putSecret(DISK);
        run(steps -> steps.put(DISK, row("b", 2).and("data", new byte[] {Byte.MAX_VALUE})));
        var program = steps(steps -> {
                    steps.scan(Scan.of(DISK)
                            .index(index)
                            .where(GE, with("count", 0))
                            .limit(1));
                    steps.put(DISK, row("c", 3));
                })
                .prepare();
        Supplier<byte[]> end =
                () -> ((StepResult.Rows) await(db.keyed("count", new byte[0]).runAsync(program, Arguments.none()))
                                .steps()
                                .getFirst())
                        .last();
        byte[] first = end.get();
        await(db.tables().dropIndexAsync(DISK, "data"));
        dropSecret(DISK);

        assertThat(Keys.decode(first)).hasSize(2);
        assertThat(Keys.decode(end.get())).isEqualTo(Keys.decode(first).subList(index.equals("data") ? 1 : 0, 2));
    }
}
