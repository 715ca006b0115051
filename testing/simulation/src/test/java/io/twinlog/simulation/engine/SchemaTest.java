package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.world.Time;
import io.twinlog.transactions.state.ChangeLog;
import io.twinlog.transactions.state.TableRef;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables and indexes that come and go while they are in use. */
class SchemaTest extends EngineScenario {
    private static final IndexDefinition BY_COUNT = new IndexDefinition("by_count", List.of("count"), false);
    private static final IndexDefinition UNIQUE = new IndexDefinition("by_count", List.of("count"), true);

    private EngineSettings settings = EngineSettings.DEFAULT;

    @Override
    EngineSettings settings() {
        return settings;
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aDropWaitsForOlderLocksAndTheNextTableOfThatNameIsEmpty(String table) {
        OpenTransaction open = begin();
        open.tx().put(table, row("a", 1));
        await(open.tx().getAsync(table, id("a")));
        cluster.runFor(2 * MILLISECOND);

        CompletableFuture<Version> drop = db.tables().dropAsync(table);
        assertWaits(drop);
        assertThat(await(open.commit()).version()).isLessThan(await(drop));

        assertFails(increment(db, "a", table), ErrorCode.NO_SUCH_TABLE, table);
        create(counters(table.equals(DISK) ? diskTable(table) : memoryTable(table)));
        assertThat(list(Scan.of(table))).isEmpty();
        reset();
        assertThat(list(Scan.of(table))).isEmpty();
    }

    @Test
    void aDroppedDiskTableLeavesOnlyItsNamesAndTheNotesOfItsCommitsInTheStore() {
        assertThatADropLeavesNoKey(key -> !isNoteOfCommit(key) && !isFormerDefinition(key) && !isOfAuditTrail(key));
    }

    @Test
    void andNothingOnceTheChangeLogHasPassedIt() {
        settings = settings.with(new ChangeRetention(Duration.ofSeconds(1), 1 << 30));
        restartWith(3, FeatureLevel.HIGHEST);
        assertThatADropLeavesNoKey(key -> !isOfAuditTrail(key));
    }

    private void assertThatADropLeavesNoKey(Predicate<byte[]> counts) {
        cluster.runFor(3 * SECOND);
        long before =
                manager().tableDisk().rows().keySet().stream().filter(counts).count();
        await(db.tables().createIndexAsync(DISK, BY_COUNT));
        load(100, (steps, number) -> steps.put(DISK, row(numbered(number), number)));

        await(db.tables().dropAsync(DISK));
        cluster.runFor(3 * SECOND);

        // The row that held its definition goes too.
        cluster.nodes()
                .forEach(node -> assertThat(node.tableDisk().rows().keySet().stream()
                                .filter(counts)
                                .count())
                        .isEqualTo(before - 1));
    }

    private static boolean isNoteOfCommit(byte[] key) {
        return key[0] == StoreKeys.CHANGES && ByteBuffer.wrap(key).getInt(1 + Integer.BYTES) == ChangeLog.COMMITS;
    }

    /** As a row, or in the change log. */
    private static boolean isOfAuditTrail(byte[] key) {
        int tableAt = key[0] == StoreKeys.CHANGES ? 1 + Integer.BYTES : 1;
        return (key[0] == StoreKeys.ROWS || key[0] == StoreKeys.CHANGES)
                && ByteBuffer.wrap(key).getInt(tableAt) == TableRef.AUDIT_TRAIL.id();
    }

    private static boolean isFormerDefinition(byte[] key) {
        return key[0] == StoreKeys.ENGINE && key[1] == 'p';
    }

    @Test
    void changesInFlightTogetherAllTakeEffectWheneverTheManagerDies() {
        Set<String> expected = new HashSet<>(Set.of(MEMORY, DISK));
        for (int round = 0; round < 12; round++) {
            List<CompletableFuture<?>> calls = new ArrayList<>();
            for (int number = 0; number < 3; number++) {
                String name = "t" + round + "_" + number;
                expected.add(name);
                calls.add(db.tables()
                        .createAsync(counters(number == 0 ? diskTable(name) : memoryTable(name))
                                .build())
                        .thenCompose(_ -> increment(db, "a", name, MEMORY)));
            }
            if (expected.remove("t" + (round - 1) + "_1")) {
                calls.add(db.tables().dropAsync("t" + (round - 1) + "_1"));
            }
            cluster.runFor(round * 700L * Time.MICROSECOND);
            failOver();
            await(allOf(calls));
        }

        assertThat(await(db.tables().schemaAsync()).tables())
                .extracting(Table::name)
                .hasSameElementsAs(expected);
        assertThat(count(MEMORY, "a")).isEqualTo(36);
        assertThat(expected.stream().filter(name -> name.startsWith("t")).map(name -> count(name, "a")))
                .containsOnly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK, "unordered"})
    void anIndexBuiltUnderWritesAndAFailoverHoldsExactlyTheRows(String table) {
        create(counters(memoryTable("unordered").unordered()));
        int rows = table.equals(DISK) ? 45_000 : 15_000;
        load(rows, (steps, number) -> steps.put(table, row(numbered(number), number % 50)));
        Random random = new Random(1);

        await(db.tables().startIndexAsync(table, BY_COUNT));
        assertFails(
                db.runAsync(steps(steps -> steps.scan(Scan.of(table).index("by_count")))),
                ErrorCode.INDEX_NOT_READY,
                "by_count");
        int rounds = 0;
        for (; indexOf(table).state() == Index.State.BUILDING; rounds++) {
            List<CompletableFuture<Result>> writes = many(
                    20,
                    _ -> db.runAsync(steps(steps -> {
                        steps.delete(table, id(numbered(random.nextInt(rows))));
                        steps.put(table, row(numbered(random.nextInt(rows + 1000)), random.nextInt(50)));
                    })));
            if (rounds == 5) {
                manager().kill();
            }
            await(allOf(writes));
        }

        assertThat(rounds).as("rounds, of which the sixth has the failover").isGreaterThan(5);
        Comparator<Row> order =
                Comparator.<Row>comparingLong(row -> row.getLong("count")).thenComparing(row -> row.getString("id"));
        assertThat(list(Scan.of(table).index("by_count")))
                .isEqualTo(list(Scan.of(table)).stream().sorted(order).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewIndexIsWholeOnANodeWhoseDiskLags(boolean descending) {
        load(100, (steps, number) -> steps.put(DISK, row(numbered(number), number)));
        follower().tableDisk().hang(3 * SECOND, false);
        await(db.tables().createIndexAsync(DISK, BY_COUNT));

        Scan scan = Scan.of(DISK).index("by_count").limit(100);
        var page = on(follower()).reads().scanAsync(descending ? scan.descending() : scan);
        cluster.runFor(SECOND / 10);
        follower().tableDisk().hang(0, false);
        assertThat(await(page).rows()).hasSize(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aUniqueIndexOverDuplicatesFailsHarmlesslyAndCanBeBuiltAgain(String table) {
        load(1000, (steps, number) -> steps.put(table, row(numbered(number), number % 999)));

        assertFails(db.tables().createIndexAsync(table, UNIQUE), ErrorCode.UNIQUE_VIOLATION, "another row has 0");
        run(steps -> steps.put(table, row("twin", 5)));
        assertFails(
                db.reads().scanAsync(Scan.of(table).index("by_count")), ErrorCode.NO_SUCH_INDEX, "could not be built");

        run(steps ->
                List.of("twin", numbered(999)).forEach(id -> steps.update(table, id(id).and("count", Value.NULL))));
        await(db.tables().createIndexAsync(table, UNIQUE));
        assertFails(
                db.runAsync(steps(steps -> steps.put(table, row("twin", 5)))), ErrorCode.UNIQUE_VIOLATION, "by_count");

        await(db.tables().dropIndexAsync(table, "by_count"));
        run(steps -> steps.put(table, row("twin", 5)));
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aUniqueValueThatATransactionHasTakenPrivatelyIsNotGivenTwice(String table) {
        await(db.tables().createIndexAsync(table, UNIQUE));
        OpenTransaction open = begin();
        open.tx().put(table, row("first", 1));
        await(open.tx().getAsync(table, id("first")));
        cluster.runFor(2 * MILLISECOND);

        CompletableFuture<Result> second = increment(db, "second", table);
        assertWaits(second);
        await(open.commit());

        assertFails(second, ErrorCode.UNIQUE_VIOLATION);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aRowTooLargeToIndexFailsTheBuildButCanBeDeletedDuringIt(String table) {
        load(3000, (steps, number) -> steps.put(table, id(numbered(number))));
        run(steps -> List.of("y", "z").forEach(id -> steps.put(table, id(id).and("data", new byte[1 << 20]))));
        await(db.tables().startIndexAsync(table, new IndexDefinition("by_data", List.of("data"), false)));

        run(steps -> steps.delete(table, id("z")));

        cluster.await(
                "the build ends",
                () -> db.tables()
                                .lastKnownSchema()
                                .table(table)
                                .indexes()
                                .getFirst()
                                .state()
                        != Index.State.BUILDING);
        assertFails(
                db.reads().scanAsync(Scan.of(table).index("by_data")),
                ErrorCode.NO_SUCH_INDEX,
                "bytes in an index entry");
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void theSchemaDoesNotQuoteTheRowThatFailedAnIndex(String table) {
        run(steps -> List.of("a", "b").forEach(id -> steps.put(table, row(id, 8675309))));
        assertFails(db.tables().createIndexAsync(table, UNIQUE), ErrorCode.UNIQUE_VIOLATION, "8675309");

        Twinlog newcomer = connectWithoutRetries();
        await(increment(newcomer, "c", table));
        for (Schema schema : List.of(
                newcomer.tables().lastKnownSchema(), await(newcomer.tables().schemaAsync()))) {
            Index index = schema.table(table).indexes().getFirst();
            assertThat(index.state()).isEqualTo(Index.State.FAILED);
            assertThat(index.problem()).isNotEmpty().doesNotContain("8675309");
        }
    }

    @Test
    void indexesOutliveAResetAndABuildThatItInterruptsGoesOn() {
        await(db.tables().createIndexAsync(MEMORY, UNIQUE));
        await(increment(db, "old", MEMORY));
        load(3000, (steps, number) -> steps.put(DISK, row(numbered(number), -number)));
        await(db.tables().startIndexAsync(DISK, UNIQUE));

        reset();

        await(increment(db, "new", MEMORY));
        assertFails(increment(db, "newer", MEMORY), ErrorCode.UNIQUE_VIOLATION);
        await(db.tables().createIndexAsync(DISK, UNIQUE));
        assertThat(ids(Scan.of(DISK).index("by_count")))
                .isEqualTo(many(3000, EngineScenario::numbered).reversed());
    }

    private Index indexOf(String table) {
        return await(db.tables().schemaAsync()).table(table).indexes().getFirst();
    }
}
