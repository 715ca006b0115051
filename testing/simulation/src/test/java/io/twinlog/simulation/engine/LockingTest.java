package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Committed;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.node.replica.EngineStatus;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LockingTest extends EngineScenario {
    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aDeadlockWoundsTheYoungerWhichKeepsItsAge(String table) {
        OpenTransaction older = begin();
        OpenTransaction younger = begin();
        await(older.tx().getForUpdateAsync(table, id("a")));
        await(younger.tx().getForUpdateAsync(table, id("b")));
        CompletableFuture<Optional<Row>> blocked = younger.tx().getAsync(table, id("a"));
        assertWaits(blocked);

        await(older.tx().getAsync(table, id("b")));
        assertFails(blocked, ErrorCode.CONFLICT, "older");
        await(older.commit());

        OpenTransaction youngest = begin();
        await(youngest.tx().getForUpdateAsync(table, id("c")));
        assertWaits(younger.commit());
        assertThat(younger.attempts()).isEqualTo(2);
        await(younger.tx().getAsync(table, id("c")));
        assertFails(youngest.tx().getAsync(table, id("d")), ErrorCode.CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void readersOfBothKindsSeeNoPrivateWriteAndDoNotWait(String table) {
        OpenTransaction open = begin();
        open.tx().put(table, row("a", 5));
        await(open.tx().getAsync(table, id("a")));

        assertThat(count(table, "a")).isZero();
        run(steps -> {
            steps.when(steps.get(table, id("a")).found(), () -> steps.abort("saw a private row"));
            steps.put(MEMORY, row("other", 1));
        });
        await(open.commit());
        assertThat(count(table, "a")).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void nothingAppearsInARangeOrUnderAnAbsentKeyThatWasRead(String table) {
        run(steps -> List.of("c", "e", "g").forEach(id -> steps.put(table, id(id))));
        OpenTransaction open = begin();
        await(open.tx().scanAsync(Scan.of(table).from(id("b")).limit(1)));
        await(open.tx().getAsync(table, id("x")));
        cluster.runFor(2 * MILLISECOND);

        List<CompletableFuture<Result>> inside = Stream.of("b", "c", "d", "x")
                .map(id -> increment(db, id, table))
                .toList();
        Stream.of("a", "f", "y").forEach(id -> await(increment(db, id, table)));
        inside.forEach(this::assertWaits);

        Version version = await(open.commit()).version();
        inside.forEach(write -> assertThat(await(write).version()).isGreaterThan(version));
        assertNothingIsLocked();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void noRowEntersOrLeavesAnIndexRangeThatWasRead(String table) {
        await(db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false)));
        run(steps ->
                List.of(row("enters", 4), row("leaves", 5), row("outside", 7)).forEach(row -> steps.put(table, row)));
        OpenTransaction open = begin();
        await(open.tx().scanAsync(Scan.of(table).index("by_count").prefix(with("count", 5))));
        cluster.runFor(2 * MILLISECOND);

        List<CompletableFuture<Result>> inside =
                List.of(increment(db, "enters", table), increment(db, "leaves", table));
        await(increment(db, "outside", table));
        inside.forEach(this::assertWaits);

        await(open.commit());
        await(allOf(inside));
        assertThat(ids(Scan.of(table).index("by_count"))).containsExactly("enters", "leaves", "outside");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableLockStopsWritersAndIfExclusiveLockingReadersToo(boolean exclusive) {
        OpenTransaction holder = begin();
        holder.tx().lockTable(MEMORY, exclusive);
        await(holder.tx().getAsync(DISK, id("a")));
        OpenTransaction reader = begin();

        CompletableFuture<Optional<Row>> read = reader.tx().getAsync(MEMORY, id("a"));
        CompletableFuture<Result> write = increment(db, "b", MEMORY);
        assertWaits(write);
        assertThat(read.isDone()).isEqualTo(!exclusive);

        await(holder.commit());
        await(allOf(List.of(read, write)));
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aFrozenClientLosesItsLocksInTheStatedTimeAndCannotCommit(String table) {
        OpenTransaction frozen = begin();
        frozen.tx().put(table, row("a", 100));
        await(frozen.tx().getAsync(table, id("a")));
        process().task().pause();
        long frozenAt = cluster.world().now();

        await(increment(cluster.connect(), "a", table));
        assertThat((cluster.world().now() - frozenAt) / MILLISECOND)
                .isBetween(Limits.TRANSACTION_IDLE_MS - 10L, Limits.TRANSACTION_IDLE_MS + 100L);

        process().task().resume();
        assertWaits(frozen.commit());
        assertThat(frozen.attempts()).isEqualTo(2);
        assertThat(count(table, "a")).isOne();
    }

    @Test
    void aDeadClientsLocksGoAtOnce() {
        await(begin().tx().getForUpdateAsync(MEMORY, id("a")));
        assertThat(status(manager()).locks()).isOne();

        process().task().kill();
        cluster.runFor(10 * MILLISECOND);

        assertNothingIsLocked();
    }

    @Test
    void aBusyClientLosesItsLocksAtTheEndOfTheirLifetime() {
        OpenTransaction open = begin(db.withTimeout(Duration.ofMinutes(1)));
        for (int elapsedMs = 0; elapsedMs < Limits.TRANSACTION_LIFETIME_MS; elapsedMs += 1000) {
            await(open.tx().getAsync(MEMORY, id("a")));
            cluster.runFor(1010 * MILLISECOND);
        }

        assertFails(open.tx().getAsync(MEMORY, id("a")), ErrorCode.CONFLICT, "time limit");
    }

    @Test
    void theListOfLocksHasNoValueNoKeyOfTheStoresTablesAndNoLongKey() {
        for (String table : List.of("cards", "_secrets")) {
            await(db.tables()
                    .createAsync(TableBuilder.diskTable(table)
                            .key("id", ColumnType.STRING)
                            .column("number", ColumnType.STRING)
                            .build()));
        }
        await(db.tables().createIndexAsync("cards", new IndexDefinition("by_number", List.of("number"), true)));
        hangFlushes(FOR_EVER);
        var _ = db.runAsync(steps(steps -> {
            steps.put("cards", id("k".repeat(150)).and("number", "4111"));
            steps.put("_secrets", id("hash"));
        }));
        cluster.runFor(SECOND / 10);

        assertThat(manager().node().engine().inspect().locks(100))
                .filteredOn(lock -> !lock.table().startsWith("("))
                .map(lock -> lock.table() + ":" + lock.key())
                .contains("cards (by_number):", "_secrets:", "cards:\"" + "k".repeat(99) + "...")
                .noneMatch(line -> line.contains("4111") || line.contains("hash"));
    }

    @Test
    void aWaiterWhoseTimeRunsOutIsRefusedForGoodAndForgotten() {
        OpenTransaction holder = begin();
        await(holder.tx().getAsync(MEMORY, id("a")));

        assertFails(increment(db.withTimeout(Duration.ofMillis(500)), "a", MEMORY), ErrorCode.TIMED_OUT, "a lock");

        assertThat(manager().node().engine().inspect().locks(10))
                .extracting(EngineStatus.LockView::waiters)
                .containsExactly(0);
        await(holder.commit());
        assertThat(count(MEMORY, "a")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void eachHolderIsListedFirstWithTheWholeLineBehindIt(int holders) {
        for (int i = 0; i < holders; i++) {
            await(begin().tx().getAsync(DISK, id("a")));
        }
        for (int i = 0; i < 60; i++) {
            var _ = increment(cluster.connect(), "a", DISK);
        }
        cluster.runFor(SECOND);

        assertThat(manager().node().engine().inspect().locks(1000))
                .filteredOn(lock -> lock.granted() && lock.table().equals(DISK))
                .extracting(EngineStatus.LockView::waiters)
                .containsExactlyElementsOf(Collections.nCopies(holders, 60));
        assertThat(manager().node().engine().inspect().locks(holders)).allMatch(EngineStatus.LockView::granted);
    }

    @ParameterizedTest
    @ValueSource(longs = {60_000, -60_000})
    void theEarlierTransactionWinsWhateverItsClientsClockSays(long leadMillis) {
        Twinlog skewed = cluster.connect(options -> {
            cluster.clients().getLast().task().host().jumpWallClock(leadMillis);
            return options;
        });
        await(skewed.tables().schemaAsync());

        for (List<Twinlog> order : List.of(List.of(skewed, db), List.of(db, skewed))) {
            OpenTransaction earlier = begin(order.getFirst());
            await(earlier.tx().getForUpdateAsync(DISK, id("a")));
            OpenTransaction later = begin(order.getLast());
            CompletableFuture<Optional<Row>> blocked = later.tx().getForUpdateAsync(DISK, id("a"));
            assertWaits(blocked);
            CompletableFuture<Result> oneShot = increment(db, "a", DISK);
            assertWaits(oneShot);

            await(earlier.commit());
            await(blocked);
            await(later.commit());
            await(oneShot);
            assertThat(earlier.attempts()).isOne();
        }
    }

    @Test
    void settingAClientsClockBackDoesNotMakeItsTransactionsOlder() {
        OpenTransaction before = begin();
        await(before.tx().getAsync(DISK, id("a")));
        await(before.commit());
        process().task().host().jumpWallClock(-60_000);

        OpenTransaction earlier = begin(cluster.connect());
        await(earlier.tx().getForUpdateAsync(DISK, id("a")));
        assertWaits(begin().tx().getForUpdateAsync(DISK, id("a")));

        await(earlier.commit());
        assertThat(earlier.attempts()).isOne();
    }

    @Test
    void aStreamOfLockingReadersDoesNotStarveAOneShotWriter() {
        OpenTransaction reader = begin();
        await(reader.tx().getAsync(MEMORY, id("a")));
        CompletableFuture<Result> write = increment(db, "a", MEMORY);

        for (int turn = 0; turn < 15 && !write.isDone(); turn++) {
            OpenTransaction next = begin();
            CompletableFuture<Optional<Row>> read = next.tx().getAsync(MEMORY, id("a"));
            cluster.runFor(5 * MILLISECOND);
            await(reader.commit());
            await(read);
            reader = next;
        }

        assertThat(write).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void contendedTransfersOfEveryKindAllCommitAndKeepTheTotal(boolean locks) {
        Random random = new Random(1);
        List<String> tables = List.of(MEMORY, DISK);
        Twinlog patient = db.withTimeout(Duration.ofSeconds(50));
        long[] expected = new long[6];
        List<CompletableFuture<?>> transfers = many(600, number -> {
            int from = random.nextInt(6);
            int to = (from + 1 + random.nextInt(5)) % 6;
            expected[from]--;
            expected[to]++;
            if (number % 2 == 0) {
                return patient.runAsync(steps(steps -> {
                    steps.add(tables.get(from % 2), id(numbered(from)), "count", value(-1));
                    steps.add(tables.get(to % 2), id(numbered(to)), "count", value(1));
                }));
            }
            return patient.transactAsync(tx -> {
                if (locks) {
                    tx.takeLocks();
                }
                return readThenAdd(tx, tables.get(from % 2), numbered(from), -1)
                        .thenCompose(_ -> readThenAdd(tx, tables.get(to % 2), numbered(to), 1));
            });
        });

        await(allOf(transfers));

        assertThat(many(6, account -> count(tables.get(account % 2), numbered(account))))
                .isEqualTo(many(6, account -> expected[account]));
        assertThat(status(manager()).totals().wounds()).isPositive();
        assertNothingIsLocked();
    }

    @ParameterizedTest
    @CsvSource({
        "in_memory, true",
        "on_disk, true",
        "in_memory on_disk, true",
        "in_memory, false",
        "on_disk, false",
        "in_memory on_disk, false"
    })
    void aHolderFromAnOldRegistrationNeverCommits(String written, boolean frozen) {
        List<String> tables = List.of(written.split(" "));
        OpenTransaction holder = begin();
        tables.forEach(table -> holder.tx().put(table, row("a", 100)));
        await(holder.tx().getAsync(MEMORY, id("b")));
        SimulatedNode old = manager();
        // The client can reach only the old lock manager, so that is where its commit goes.
        cluster.nodesExcept(List.of(old))
                .forEach(node -> cluster.network().cut(process().task().host(), node.host()));
        if (frozen) {
            old.pause();
        } else {
            cluster.isolate(List.of(old));
        }

        CompletableFuture<Committed<Boolean>> outcome = holder.commit();
        await(increment(cluster.connect(), "a", MEMORY, DISK));
        old.resume();
        cluster.heal();
        cluster.await("the function runs again", () -> holder.attempts() == 2);

        assertThat(outcome).isNotDone();
        for (SimulatedNode node : cluster.nodes()) {
            cluster.awaitReady(List.of(node));
            for (String table : List.of(MEMORY, DISK)) {
                assertThat(await(on(node).reads().getAsync(table, id("a")))
                                .orElseThrow()
                                .getLong("count"))
                        .isOne();
            }
        }
    }

    private static CompletableFuture<RowStep> readThenAdd(Transaction tx, String table, String id, long amount) {
        return tx.getAsync(table, id(id))
                .thenApply(found -> tx.put(
                        table,
                        row(id, amount + found.map(row -> row.getLong("count")).orElse(0L))));
    }
}
