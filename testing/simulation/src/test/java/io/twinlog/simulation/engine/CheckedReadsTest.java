package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.concat;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An interactive transaction keeps nothing on the lock manager, and commits only if all that it read is still true. */
class CheckedReadsTest extends EngineScenario {
    private static final String OUT = "written";

    /** What a transaction reads, and a write by somebody else that changes it. */
    @SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
    enum Seen {
        ROW((tx, table) -> tx.getAsync(table, id("b")), (steps, table) -> steps.put(table, row("b", 9))),
        END_OF_A_LONG_ROW(
                (tx, table) -> tx.getAsync(table, id("long")),
                (steps, table) -> steps.put(table, id("long").and("data", filler(1)))),
        ABSENT_KEY((tx, table) -> tx.getForUpdateAsync(table, id("c")), (steps, table) -> steps.put(table, id("c"))),
        RANGE((tx, table) -> tx.scanAsync(Scan.of(table).to(id("e"))), (steps, table) -> steps.put(table, id("c"))),
        END_OF_A_PAGE(
                (tx, table) -> tx.scanAsync(Scan.of(table).from(id("long")).limit(1)),
                (steps, table) -> steps.put(table, id("z"))),
        INDEX(
                (tx, table) -> tx.scanAsync(Scan.of(table).index("by_count").prefix(with("count", 1))),
                (steps, table) -> steps.put(table, row("d", 1))),
        PROGRAM(
                (tx, table) -> tx.runAsync(
                        steps(steps -> steps.get(table, with("id", arg(0))).expect(with("count", 1)))
                                .prepare(),
                        Arguments.of("b")),
                (steps, table) -> steps.update(table, id("b").and("data", filler(1))));

        final BiFunction<Transaction, String, CompletableFuture<?>> read;
        final BiConsumer<Steps, String> change;

        Seen(BiFunction<Transaction, String, CompletableFuture<?>> read, BiConsumer<Steps, String> change) {
            this.read = read;
            this.change = change;
        }
    }

    private static byte[] filler(int last) {
        byte[] bytes = new byte[300];
        bytes[bytes.length - 1] = (byte) last;
        return bytes;
    }

    @BeforeEach
    void fill() {
        create(counters(memoryTable(OUT)));
        for (String table : List.of(MEMORY, DISK)) {
            await(db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false)));
            run(steps -> {
                steps.put(table, row("b", 1));
                steps.put(table, row("d", 2));
                steps.put(table, id("long").and("data", filler(0)));
            });
        }
        // The builds of the indexes take locks of their own.
        cluster.runFor(SECOND);
    }

    private OpenTransaction open() {
        return new OpenTransaction(db, false);
    }

    static Stream<org.junit.jupiter.params.provider.Arguments> everyRead() {
        return Stream.of(Seen.values()).flatMap(seen -> Stream.of(arguments(seen, MEMORY), arguments(seen, DISK)));
    }

    @ParameterizedTest
    @MethodSource("everyRead")
    void aChangeFailsTheCommitAndTheException(Seen seen, String table) {
        OpenTransaction commits = open();
        OpenTransaction throwsUp = open();
        await(seen.read.apply(commits.tx(), table));
        await(seen.read.apply(throwsUp.tx(), table));
        commits.tx().put(OUT, row("first", 1));
        assertNothingIsLocked();

        run(steps -> seen.change.accept(steps, table));
        assertWaits(commits.commit());
        assertWaits(throwsUp.abort(new IllegalStateException("untrue")));

        assertThat(count(OUT, "first")).isZero();
        await(seen.read.apply(commits.tx(), table));
        await(seen.read.apply(throwsUp.tx(), table));
        commits.tx().put(table, row("a-second", 1).and("data", filler(0)));
        assertThatThrownBy(() -> await(throwsUp.abort(new IllegalStateException("true"))))
                .hasMessage("true");
        await(commits.commit());
        assertThat(List.of(commits.attempts(), throwsUp.attempts())).containsOnly(2);
        assertThat(count(table, "a-second")).isOne();
    }

    @Test
    void anErrorThatRestsOnAnUntrueReadIsNotPassedOn() {
        OpenTransaction open = open();
        await(open.tx().getAsync(MEMORY, id("b")));
        open.tx().put("nowhere", id("a"));
        run(steps -> steps.delete(MEMORY, id("b")));

        assertWaits(open.commit());

        open.tx().put("nowhere", id("a"));
        assertFails(open.commit(), ErrorCode.NO_SUCH_TABLE);
    }

    @Test
    void aConditionThatHeldOnlyWhenItWasReadConfirmsNoException() {
        OpenTransaction open = open();
        await(Seen.PROGRAM.read.apply(open.tx(), MEMORY));
        run(steps -> steps.put(MEMORY, row("b", 2)));

        assertWaits(open.abort(new IllegalStateException("untrue")));
        assertThat(open.attempts()).isEqualTo(2);
    }

    @Test
    void aNodeThatIsBehindCanFailNoRead() {
        SimulatedNode behind = follower();
        Twinlog client = cluster.connect(
                options -> options.readFrom(List.of(behind.seat().address())));
        var _ = new OpenTransaction(client, false);
        await(client.staleReads().getAsync(MEMORY, id("b")));
        cluster.isolate(List.of(behind));
        run(steps -> steps.put(MEMORY, row("new", 5)));
        Prepared expects = steps(steps -> steps.get(MEMORY, id("new")).expect(with("count", 5)))
                .prepare();

        await(client.transactAsync(tx -> tx.runAsync(expects, Arguments.none())));
        List<Boolean> found = new ArrayList<>();
        await(client.transactAsync(tx -> tx.getAsync(MEMORY, id("new")).thenApply(row -> found.add(row.isPresent()))));

        assertThat(found).containsExactly(false, true);
    }

    @Test
    void anAttemptOutlivesAFailoverButNotAReset() {
        OpenTransaction lives = open();
        OpenTransaction dies = open();
        await(lives.tx().getAsync(MEMORY, id("absent")));
        await(dies.tx().getAsync(MEMORY, id("absent")));
        lives.tx().put(DISK, row("lives", 1));
        dies.tx().put(DISK, row("dies", 1));

        failOver();
        await(lives.commit());
        reset();
        await(db.tables().schemaAsync());
        assertWaits(dies.commit());

        assertThat(List.of(lives.attempts(), dies.attempts())).containsExactly(1, 2);
        assertThat(count(DISK, "dies")).isZero();
    }

    @Test
    void aResetAfterAnAttemptHasBegunToLockIsOnlyAConflict() {
        OpenTransaction open = open();
        await(open.tx().getAsync(MEMORY, id("b")));
        open.tx().takeLocks();
        await(open.tx().getAsync(MEMORY, id("d")));
        reset();
        await(db.tables().schemaAsync());

        assertWaits(open.commit());
        assertThat(open.attempts()).isEqualTo(2);
    }

    @Test
    void aTableThatIsMadeAgainFailsTheCheck() {
        OpenTransaction open = open();
        await(open.tx().getAsync(OUT, id("absent")));
        open.tx().put(MEMORY, id("a"));
        await(db.tables().dropAsync(OUT));
        create(counters(memoryTable(OUT)));

        assertWaits(open.commit());
    }

    @Test
    void aTransactionSeesItsOwnWritesAndLocksOnlyForThat() {
        OpenTransaction open = open();
        open.tx().add(MEMORY, id("b"), "count", 10);
        await(open.tx().getAsync(MEMORY, id("d")));
        open.tx().add(MEMORY, id("d"), "count", 20);
        await(open.tx().getAsync(DISK, id("d")));
        assertNothingIsLocked();

        assertThat(await(open.tx().getAsync(MEMORY, id("b"))).orElseThrow().getLong("count"))
                .isEqualTo(11);
        await(open.commit());

        assertThat(List.of(count(MEMORY, "b"), count(MEMORY, "d"))).containsExactly(11L, 22L);
        assertThat(open.attempts()).isOne();
    }

    @Test
    void earlierReadsAreCheckedWhenItBeginsToLock() {
        OpenTransaction open = open();
        await(open.tx().getAsync(MEMORY, id("b")));
        run(steps -> steps.delete(MEMORY, id("b")));
        open.tx().lockTable(OUT, true);

        assertFails(open.tx().getAsync(OUT, id("a")), ErrorCode.CONFLICT);
    }

    @Test
    void stepsThatFollowACheckUseTheirOwnRowsAndArguments() {
        Prepared follow = steps(steps -> {
                    RowStep first = steps.get(MEMORY, with("id", arg(0)));
                    steps.get(MEMORY, with("id", first.column("id")));
                })
                .prepare();
        Prepared copy = steps(steps -> {
                    RowStep first = steps.get(MEMORY, with("id", arg(0)));
                    steps.put(MEMORY, with("id", first.column("id")).and("count", arg(1)));
                })
                .prepare();
        OpenTransaction open = open();
        await(open.tx().runAsync(follow, Arguments.of("b")));
        open.tx().put(OUT, row("a", 1));
        open.tx().runAtCommit(copy, Arguments.of("d").add(7));
        await(open.commit());

        assertThat(List.of(count(MEMORY, "b"), count(MEMORY, "d"), count(OUT, "a")))
                .containsExactly(1L, 7L, 1L);
    }

    @Test
    void aTransactionThatAlwaysLosesGetsLocksOnItsThirdAttempt() {
        OpenTransaction open = open();
        for (int attempt = 1; attempt <= 2; attempt++) {
            await(open.tx().getAsync(MEMORY, id("b")));
            await(increment(db, "b", MEMORY));
            open.tx().put(OUT, row("b", 0));
            assertWaits(open.commit());
        }
        await(open.tx().getAsync(MEMORY, id("b")));
        assertWaits(increment(db, "b", MEMORY));
        await(open.commit());
    }

    @Test
    void aTransactionWithManyReadsGetsLocksOnItsSecondAttempt() {
        OpenTransaction open = open();
        for (int number = 0; number < 20; number++) {
            await(open.tx().getAsync(MEMORY, id(numbered(number))));
        }
        await(increment(db, numbered(0), MEMORY));
        open.tx().put(OUT, row("b", 0));
        assertWaits(open.commit());

        await(open.tx().getAsync(MEMORY, id("b")));
        assertWaits(increment(db, "b", MEMORY));
        await(open.commit());
    }

    @Test
    void aRowThatWasFoughtOverIsLockedAloneAndTheOthersAreStillChecked() {
        OpenTransaction loser = open();
        await(loser.tx().getAsync(MEMORY, id("d")));
        await(loser.tx().getForUpdateAsync(MEMORY, id("b")));
        await(increment(db, "b", MEMORY));
        loser.tx().put(MEMORY, row("b", 0));
        assertWaits(loser.commit());

        for (boolean commits : List.of(true, false)) {
            OpenTransaction next = open();
            await(next.tx().getAsync(MEMORY, id("d")));
            await(next.tx().getForUpdateAsync(MEMORY, id("b")));
            assertThat(status(manager()).locks()).isOne();
            await(increment(db, "d", MEMORY));
            next.tx().put(MEMORY, row("b", 0));

            assertWaits(commits ? next.commit() : next.abort(new IllegalStateException("untrue")));
            assertNothingIsLocked();
        }
        assertThat(count(MEMORY, "b")).isEqualTo(2);
    }

    @Test
    void aWaiterWhoseEarlierReadHasChangedIsNotGivenTheRowAndInTheEndLocksBoth() {
        Twinlog other = cluster.connect();
        var manager = manager();
        int[] runsAndGrants = {0, 0};
        await(db.transactAsync(tx -> tx.getAsync(DISK, id("d"))
                .thenCompose(_ -> ++runsAndGrants[0] < 7 ? increment(other, "d", DISK) : increment(other, "e", DISK))
                .thenCompose(_ -> tx.getForUpdateAsync(MEMORY, id("b")))
                .thenApply(_ -> {
                    runsAndGrants[1]++;
                    assertThat(status(manager).locks()).isEqualTo(runsAndGrants[0] == 1 ? 0 : 2);
                    return tx.put(MEMORY, row("b", 0));
                })));

        assertThat(runsAndGrants).containsExactly(7, 2);
    }

    @Test
    void oneCurrentReadNeedsNoCheckButTwoDo() {
        OpenTransaction one = open();
        await(one.tx().getAsync(MEMORY, id("b")));
        Version changed = await(increment(db, "b", MEMORY)).version();
        assertThat(await(one.commit()).version()).isLessThan(changed);

        OpenTransaction two = open();
        await(two.tx().getAsync(MEMORY, id("b")));
        await(increment(db, "b", MEMORY));
        await(two.tx().getAsync(MEMORY, id("d")));
        assertWaits(two.commit());
    }

    @Test
    void aClientWithManyCallersBeginsWithAStaleReadForASecond() {
        OpenTransaction first = open();
        await(rewriteB(db, () -> {}));
        await(first.commit());

        assertThat(runsOfOneReadThatAWriteFollows()).isEqualTo(2);
        cluster.runFor(SECOND);
        assertThat(runsOfOneReadThatAWriteFollows()).isOne();
    }

    /** Only a stale read is checked, and so fails. */
    private int runsOfOneReadThatAWriteFollows() {
        int[] runs = {0};
        await(db.transactAsync(tx -> {
            runs[0]++;
            return tx.getAsync(MEMORY, id("d")).thenCompose(_ -> increment(db, "d", MEMORY));
        }));
        return runs[0];
    }

    @Test
    void aFunctionThatLocksAHotRowAndWritesNothingStopsQueueingForIt() {
        await(allOf(many(3, _ -> rewriteB(db, () -> {}))));
        cluster.runFor(50 * MILLISECOND);

        for (int locks : List.of(1, 0)) {
            OpenTransaction reader = open();
            await(reader.tx().getForUpdateAsync(MEMORY, id("b")));
            assertThat(status(manager()).locks()).isEqualTo(locks);
            await(reader.commit());
        }
    }

    @Test
    void manyTransactionsOnOneRowLoseNoUpdate() {
        await(allOf(many(
                200,
                _ -> db.transactAsync(tx -> tx.getForUpdateAsync(MEMORY, id("b"))
                        .thenApply(row ->
                                tx.put(MEMORY, row("b", row.orElseThrow().getLong("count") + 1)))))));

        assertThat(count(MEMORY, "b")).isEqualTo(201);
    }

    private CompletableFuture<?> rewriteB(Twinlog client, Runnable onAttempt) {
        return client.transactAsync(tx -> {
            onAttempt.run();
            return tx.getForUpdateAsync(MEMORY, id("b"))
                    .thenApply(row -> tx.put(MEMORY, row("b", row.orElseThrow().getLong("count") + 1)));
        });
    }

    @Test
    void aBacklogForOneRowWaitsInItsClientAndIsNotRunAgainAndAgain() {
        int[] attempts = {0};
        var all = allOf(many(6000, _ -> rewriteB(db.withTimeout(Duration.ofMinutes(1)), () -> attempts[0]++)));
        cluster.runFor(200 * MILLISECOND);
        assertThat(all).isNotDone();
        assertThat(status(manager()).locks()).isLessThan(10);

        await(all);
        assertThat(count(MEMORY, "b")).isEqualTo(6001);
        assertThat(attempts[0]).isLessThanOrEqualTo(2 * 6000);
    }

    @Test
    void functionsThatHangWithTheirTurnAtARowHoldUpOthersOnlyUntilTheirLocksGo() {
        // Only a conflict makes the row hot.
        int[] attempts = {0};
        int rewrites = 0;
        for (; attempts[0] == rewrites && rewrites < 20; rewrites += 2) {
            await(allOf(many(2, _ -> rewriteB(db, () -> attempts[0]++))));
        }
        var _ = many(
                4,
                _ -> db.transactAsync(
                        tx -> tx.getForUpdateAsync(MEMORY, id("b")).thenCompose(_ -> new CompletableFuture<>())));
        cluster.runFor(MILLISECOND);
        var hasty = rewriteB(db.withTimeout(Duration.ofMillis(100)), () -> {});
        var patient = rewriteB(db.withTimeout(Duration.ofMinutes(1)), () -> {});

        cluster.runFor(130 * MILLISECOND);
        assertThat(hasty).isDone();
        assertFails(hasty, ErrorCode.TIMED_OUT);
        cluster.runFor(10 * SECOND);
        assertThat(patient).isCompleted();
        assertThat(count(MEMORY, "b")).isEqualTo(rewrites + 2L);
    }

    @Test
    void thousandsOfOpenTransactionsCostTheLockManagerNothingAndEachRunsOnce() {
        List<OpenTransaction> open = many(20_000, _ -> open());
        await(allOf(many(open.size(), number -> open.get(number).tx().getAsync(OUT, id(numbered(number))))));
        assertNothingIsLocked();
        assertThat(status(manager()).callers().get("waiting").usedBytes()).isZero();

        await(allOf(many(open.size(), number -> {
            open.get(number).tx().put(OUT, id(numbered(number)));
            return open.get(number).commit();
        })));

        assertThat(open).allMatch(transaction -> transaction.attempts() == 1);
        assertThat(status(manager()).memoryRows()).containsEntry(OUT, 20_000L);
    }

    @Test
    void aHugeReadSetHoldsUpNoSmallTransaction() {
        Prepared gets = steps(steps ->
                        many(1000, number -> steps.get(MEMORY, with("id", concat(arg(0), value(numbered(number)))))))
                .prepare();
        OpenTransaction huge = open();
        many(60, part -> await(huge.tx().runAsync(gets, Arguments.of("p" + part))));
        Twinlog other = connectWithoutRetries();

        await(allOf(many(
                500,
                number -> other.transactAsync(tx ->
                        tx.getAsync(OUT, id(numbered(number))).thenApply(_ -> tx.put(OUT, id(numbered(number))))))));
        await(huge.commit());

        assertThat(huge.attempts()).isOne();
    }

    @Test
    void locksGoAtTheDeadlineThoughTheFunctionIsStillRunning() {
        OpenTransaction slow = new OpenTransaction(db.withTimeout(Duration.ofMillis(300)));
        await(slow.tx().getForUpdateAsync(MEMORY, id("b")));

        cluster.runFor(350 * MILLISECOND);

        assertNothingIsLocked();
        assertFails(slow.commit(), ErrorCode.TIMED_OUT);
    }

    @Test
    void locksGoWhenTheAnswerToATripComesTooLate() {
        OpenTransaction slow = new OpenTransaction(db.withTimeout(Duration.ofMillis(60)));
        stallReplies(90 * MILLISECOND);
        assertFails(slow.tx().getForUpdateAsync(MEMORY, id("b")), ErrorCode.UNAVAILABLE);

        cluster.runFor(100 * MILLISECOND);

        assertNothingIsLocked();
    }
}
