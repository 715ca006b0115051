package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.KeyedCall;
import io.twinlog.client.Prepared;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Expression;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.state.MemoryState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyedCallTest extends EngineScenario {
    private static final byte[] REQUEST = {1};

    private static CompletableFuture<Result> keyed(Twinlog client, String key, Consumer<Steps> writer) {
        return client.keyed(key, REQUEST).runAsync(steps(writer).prepare(), Arguments.none());
    }

    private static CompletableFuture<Result> claim(Twinlog client, String table, long owner) {
        return keyed(client, "claim-" + owner, steps -> steps.put(table, row("id", owner)));
    }

    private CompletableFuture<Result> claimAndHangTheDisksOnceItIsPublished() {
        await(claim(db, DISK, 1));
        // The note of its version is written in the background.
        cluster.runFor(SECOND);
        MemoryState memory = manager().node().engine().memory();
        long before = memory.committed().publishedDiskIndex();
        CompletableFuture<Result> call = claim(db.withTimeout(Duration.ofSeconds(1)), DISK, 2);
        assertThat(cluster.world().runUntil(() -> memory.committed().publishedDiskIndex() > before, SECOND))
                .isTrue();
        hangFlushes(FOR_EVER);
        return call;
    }

    private static void assertSame(Result again, Result first) {
        assertThat(again.version()).isEqualTo(first.version());
        assertThat(again.encoded()).isEqualTo(first.encoded());
    }

    @Test
    void theContinuedCountOfARepeatCanBeReadAfterItsOrderHasChanged() {
        load(5, (steps, number) -> steps.put(DISK, row(numbered(number), 1)));
        Scan scan = Scan.of(DISK).limit(2);
        Steps steps = new Steps();
        RangeStep rest = steps.count(await(db.reads().scanAsync(scan)).next(scan));
        steps.put(MEMORY, row("a", 1));
        Prepared program = steps.prepare();
        Result first = await(db.keyed("count", REQUEST).runAsync(program, Arguments.none()));
        await(db.tables().changeAsync(DISK, TableChange.NONE.rename("id", "name")));

        Result again = await(db.keyed("count", REQUEST).runAsync(program, Arguments.none()));

        assertThat(again.count(rest)).isEqualTo(first.count(rest)).isPositive();
    }

    @Test
    void aRepeatThatNoLongerFitsIsRefusedInTheEpochThatErasedIt() {
        Result first = await(claim(db, MEMORY, 1));
        reset();

        var repeat = db.keyed("claim-1", REQUEST).recallAsync(ErrorCode.NO_SUCH_COLUMN.failure("it was dropped"));

        Throwable refusal = await(repeat.handle((_, error) -> TwinlogException.unwrap(error)));
        assertThat(refusal).isInstanceOfSatisfying(TwinlogException.class, error -> {
            assertThat(error.code()).isEqualTo(ErrorCode.NO_SUCH_COLUMN);
            assertThat(error.epoch()).isEqualTo(first.epoch() + 1);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aLateCopyOfAClaimGetsTheFirstAnswerAndLeavesTheNewOwnerAlone(String table) {
        await(claim(db, table, 1));
        Result first = await(claim(db, table, 2));
        await(claim(db, table, 3));
        failOver();

        assertSame(await(claim(cluster.connect(), table, 2)), first);
        assertThat(count(table, "id")).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void theVersionIsFoundThoughTheFirstClientAndTheLockManagerDiedAtTheCommit(String table) {
        await(claim(db, table, 1));
        Version first = claimAndDieAtTheCommit(table, 2);
        await(claim(db, table, 3));
        failOver();
        String records = (table.equals(DISK) ? KeyedRequests.ON_DISK : KeyedRequests.IN_MEMORY).name();
        assertThat(list(Scan.of(records)))
                .filteredOn(row -> row.isNull("answer"))
                .hasSize(table.equals(DISK) ? 1 : 0);

        Result again = await(claim(db, table, 2));
        assertThat(again.version()).isEqualTo(first);
        StepResult.OneRow displaced = (StepResult.OneRow) again.steps().getFirst();
        assertThat(again.toRow(displaced.tableId(), displaced.row()).getLong("count"))
                .isEqualTo(1);
        assertThat(count(table, "id")).isEqualTo(3);
    }

    /** Returns the version that the claim committed at. Its client dies before it hears of that. */
    private Version claimAndDieAtTheCommit(String table, long owner) {
        CompletableFuture<Version> seen = new CompletableFuture<>();
        await(db.watchAsync(table, List.of(), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().stream().findFirst().ifPresent(change -> seen.complete(change.version()));
            }
        }));
        Twinlog dying = cluster.connect();
        var process = cluster.clients().getLast().task();
        await(claim(dying, table, 1));
        cluster.runFor(10 * MILLISECOND);
        cluster.nodes().forEach(node -> cluster.network().cutOneWay(node.host(), process.host()));
        var _ = claim(dying, table, owner);
        Version version = await(seen);
        process.kill();
        cluster.network().heal();
        return version;
    }

    @Test
    void aRecordThatRelease06LeftWithoutItsVersionStillStopsARepeat() {
        await(claim(db, MEMORY, 1));
        await(claim(db, MEMORY, 2));
        run(steps -> steps.update(
                KeyedRequests.IN_MEMORY.name(),
                with("key", "claim-1")
                        .and(KeyedRequests.CALLER, Expression.Context.CALLER)
                        .and("answer", Value.NULL)));

        assertFails(claim(db, MEMORY, 1), ErrorCode.UNKNOWN_OUTCOME, "has committed before");
        assertThat(count(MEMORY, "id")).isEqualTo(2);
    }

    @Test
    void anAnsweredDiskRequestKeepsItsVersionThoughItsClientDiesAndTheTablesAreReset() {
        Twinlog dying = cluster.connect();
        var process = cluster.clients().getLast().task();
        Result first = await(claim(dying, DISK, 1).whenComplete((_, _) -> process.kill()));
        await(claim(db, DISK, 2));
        reset();

        assertSame(await(claim(db, DISK, 1)), first);
    }

    @Test
    void theVersionIsFoundThoughTheFirstClientDiedAtTheCommitAndTheTablesWereReset() {
        await(claim(db, DISK, 1));
        Version first = claimAndDieAtTheCommit(DISK, 2);
        await(claim(db, DISK, 3));
        reset();

        assertThat(await(claim(db, DISK, 2)).version()).isEqualTo(first);
        assertThat(count(DISK, "id")).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 400, 700, 1000, 1500, 2000, 3000, 5000})
    void everyAskingGetsOneAnswerWheneverAResetStrikes(int afterMicros) {
        await(claim(db, DISK, 1));
        CompletableFuture<Result> first = claim(db, DISK, 2);
        cluster.runFor(afterMicros * 1000L);
        reset();

        Result again = await(claim(cluster.connect(), DISK, 2));
        assertSame(again, await(first));
        assertThat(await(claim(db, DISK, 3)).version()).isGreaterThan(again.version());
    }

    @Test
    void oneProgramServesManyKeysAndNeverTakesItsKeyForAnArgument() {
        Prepared put = steps(steps -> steps.put(MEMORY, with("id", arg(1)).and("count", arg(0))))
                .prepare();
        Supplier<Arguments> one = () -> new Arguments().add(1);
        assertFails(db.keyed("short", REQUEST).runAsync(put, one.get()), ErrorCode.BAD_REQUEST, "argument 1");

        Result first = await(db.keyed("a", REQUEST).runAsync(put, one.get().add("id")));
        await(db.keyed("b", REQUEST).runAsync(put, new Arguments().add(2).add("id")));
        assertSame(await(db.keyed("a", REQUEST).runAsync(put, one.get().add("id"))), first);
        assertSame(
                await(db.keyed("a", REQUEST).runAsync(put, one.get().add("id").add("spare"))), first);
        assertFails(db.keyed("shorter", REQUEST).runAsync(put, one.get()), ErrorCode.BAD_REQUEST, "argument 1");
        assertThat(count(MEMORY, "id")).isEqualTo(2);
    }

    @Test
    void aFailedConditionIsTheAnswerForGoodAndASuccessIsNotFailedByItsOwnEffect() {
        Consumer<Steps> insert = steps -> steps.insert(MEMORY, row("id", 1));
        Result first = await(keyed(db, "winner", insert));
        assertSame(await(keyed(db, "winner", insert)), first);
        assertFails(keyed(db, "loser", insert), ErrorCode.ROW_EXISTS, MEMORY);

        run(steps -> steps.delete(MEMORY, id("id")));
        assertFails(keyed(db, "loser", insert), ErrorCode.ROW_EXISTS, MEMORY);
        assertThat(count(MEMORY, "id")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeptErrorQuotesNothingThatHasBeenDropped(boolean wholeTable) {
        create(diskTable("cards").key("id", STRING).column("number", STRING));
        await(db.tables().createIndexAsync("cards", new IndexDefinition("by_number", List.of("number"), true)));
        run(steps -> steps.put("cards", id("a").and("number", "secret")));
        Consumer<Steps> copy = steps -> steps.put(
                "cards", id("b").and("number", steps.get("cards", id("a")).column("number")));
        assertFails(keyed(db, "copy", copy), ErrorCode.UNIQUE_VIOLATION, "secret");
        await(db.tables().dropIndexAsync("cards", "by_number"));
        assertFails(keyed(db, "copy", copy), ErrorCode.UNIQUE_VIOLATION, "secret");

        await(
                wholeTable
                        ? db.tables().dropAsync("cards")
                        : db.tables().changeAsync("cards", TableChange.NONE.drop("number")));
        assertFails(keyed(db, "copy", copy), ErrorCode.UNIQUE_VIOLATION, "withheld");
        assertThat(list(Scan.of(KeyedRequests.ON_DISK.name())))
                .singleElement()
                .matches(record -> !record.getString("answer").contains("secret"));
    }

    @Test
    void norDoesTheKeptErrorOfOtherWork() {
        IndexDefinition unique = createTwoCardsWithOneNumber();
        Supplier<CompletableFuture<String>> build = () -> db.keyed("build", new byte[0])
                .callAsync(own -> own.tables().createIndexAsync("cards", unique).thenApply(Object::toString));
        assertFails(build.get(), ErrorCode.UNIQUE_VIOLATION, "secret");
        await(db.tables().dropIndexAsync("cards", "by_number"));
        assertFails(build.get(), ErrorCode.UNIQUE_VIOLATION, "secret");

        await(db.tables().changeAsync("cards", TableChange.NONE.drop("number")));

        assertFails(build.get(), ErrorCode.UNIQUE_VIOLATION, "withheld");
    }

    @Test
    void norThatOfAScanByAFailedIndex() {
        IndexDefinition unique = createTwoCardsWithOneNumber();
        assertFails(db.tables().createIndexAsync("cards", unique), ErrorCode.UNIQUE_VIOLATION);
        Consumer<Steps> scanning = steps -> {
            steps.put("cards", id("c"));
            steps.scan(Scan.of("cards").index("by_number"));
        };
        assertFails(keyed(db, "scan", scanning), ErrorCode.NO_SUCH_INDEX, "secret");

        await(db.tables().dropAsync("cards"));

        assertFails(keyed(db, "scan", scanning), ErrorCode.NO_SUCH_INDEX, "withheld");
    }

    /** Returns an index that cannot be built. */
    private IndexDefinition createTwoCardsWithOneNumber() {
        create(diskTable("cards").key("id", STRING).column("number", STRING));
        run(steps -> List.of("a", "b").forEach(id -> steps.put("cards", id(id).and("number", "secret"))));
        return new IndexDefinition("by_number", List.of("number"), true);
    }

    @Test
    void aKeyServesOneRequestInEitherKindOfTableAndIsForgottenInTime() {
        await(claim(db, MEMORY, 1));
        var other = steps(steps -> steps.put(DISK, row("id", 9))).prepare();
        assertFails(
                db.keyed("claim-1", new byte[] {2}).runAsync(other, Arguments.none()),
                ErrorCode.BAD_REQUEST,
                "another request");
        assertThat(count(DISK, "id")).isZero();

        cluster.runFor(Limits.REQUEST_KEY_TTL_MS * MILLISECOND + SECOND);
        assertThat(list(Scan.of(KeyedRequests.IN_MEMORY.name()))).isEmpty();
    }

    @Test
    void aDiskRequestIsRememberedThroughAReset() {
        Result first = await(claim(db, DISK, 1));
        await(claim(db, DISK, 2));
        reset();
        assertSame(await(claim(db, DISK, 1)), first);
        assertThat(count(DISK, "id")).isEqualTo(2);
    }

    @Test
    void aDiskRecordLastsFiveSteadyMinutesAfterAResetWhateverTheClocksSay() {
        Result first = await(claim(db, DISK, 1));
        cluster.nodes().forEach(node -> node.host().jumpWallClock(2L * Limits.REQUEST_KEY_TTL_MS));
        reset();
        cluster.runFor(100 * SECOND);
        failOver();
        cluster.runFor(190 * SECOND);
        assertSame(await(claim(db, DISK, 1)), first);
        cluster.runFor(20 * SECOND);
        assertThat(list(Scan.of(KeyedRequests.ON_DISK.name()))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aRepeatGetsTheFirstAnswerThoughItsOwnEffectGivesItTheWrongType(String table) {
        create(memoryTable("jobs").key("id", STRING).column("job", STRING));
        run(steps -> steps.put("jobs", id("next").and("job", "seven")));
        Consumer<Steps> take = steps ->
                steps.put(table, with("id", steps.delete("jobs", id("next")).column("job")));
        Result first = await(keyed(db, "take", take));
        assertSame(await(keyed(db, "take", take)), first);
        assertFails(keyed(db, "another", take), ErrorCode.WRONG_TYPE);
    }

    @Test
    void aClientThatKnowsATableAsItWasInMemoryStillKeepsItsRecordOnDisk() {
        Twinlog idle = cluster.connect();
        await(claim(idle, MEMORY, 1));
        cluster.runFor(SECOND);
        cluster.clients()
                .getLast()
                .openSockets()
                .forEach(socket -> socket.otherEnd().stall(SECOND));
        await(db.tables().dropAsync(MEMORY));
        create(counters(diskTable(MEMORY)));
        Result first = await(claim(idle, MEMORY, 2));
        reset();
        assertSame(await(claim(db, MEMORY, 2)), first);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aRepeatNamesTheColumnsAsTheFirstAnswerDid(String table) {
        await(claim(db, table, 1));
        await(claim(db, table, 2));
        cluster.runFor(SECOND);
        await(db.tables()
                .changeAsync(table, TableChange.NONE.rename("count", "data").rename("data", "count")));
        Result again = await(claim(cluster.connect(), table, 2));
        StepResult.OneRow displaced = (StepResult.OneRow) again.steps().getFirst();
        assertThat(again.toRow(displaced.tableId(), displaced.row()).getLong("count"))
                .isOne();
    }

    @Test
    void aRepeatNamesTheColumnsAsTheyWereThoughTheFirstClientDiedAtTheCommit() {
        await(claim(db, DISK, 1));
        claimAndDieAtTheCommit(DISK, 2);
        await(db.tables().changeAsync(DISK, TableChange.NONE.rename("count", "total")));
        Result again = await(claim(db, DISK, 2));
        StepResult.OneRow displaced = (StepResult.OneRow) again.steps().getFirst();
        assertThat(again.table(displaced.tableId()).columnAt(1).name())
                .as("the name of the first answer")
                .isEqualTo("count");
    }

    @Test
    void resultsThatLeaveNoRoomForTheirNamesAreNeverGivenWithOthers() {
        TableBuilder wide = counters(memoryTable("wide"));
        many(250, column -> wide.column("c".repeat(125) + column, STRING));
        create(wide);
        run(steps -> steps.put("wide", row("id", 1).and("data", new byte[(1 << 20) + (8 << 10)])));
        Result first = await(claim(db, "wide", 2));
        assertSame(await(claim(db, "wide", 2)), first);

        await(db.tables()
                .changeAsync("wide", TableChange.NONE.rename("count", "data").rename("data", "count")));
        assertFails(
                claim(db, "wide", 2), ErrorCode.UNKNOWN_OUTCOME, "has committed before, at version " + first.version());
    }

    @Test
    void aRepeatWhoseRecordCannotBeLookedUpIsNotToldThatItWasNotApplied() {
        await(claim(db, MEMORY, 1));
        AtomicInteger sends = new AtomicInteger();
        assertFails(
                claim(db.onlyWhile(() -> sends.getAndIncrement() == 0), MEMORY, 1),
                ErrorCode.UNKNOWN_OUTCOME,
                "has run before");
    }

    @Test
    void aRequestThatAbortsInTheWordsOfAUsedKeyGetsItsOwnError() {
        String words = "the request's key has been used";
        Consumer<Steps> abort = steps -> {
            steps.put(MEMORY, id("a"));
            steps.abort(words);
        };
        CompletableFuture<Result> call = keyed(db, "abort", abort);
        cluster.runFor(SECOND);
        assertThat(call).isDone();
        assertFails(call, ErrorCode.ABORTED, words);
    }

    @Test
    void aCallThatIsRunAgainHasItsWholeTimeAgain() {
        await(claim(db, MEMORY, 1));
        KeyedCall call = db.withTimeout(Duration.ofSeconds(1)).keyed("claim-2", REQUEST);
        cluster.runFor(2 * SECOND);
        Version first = claimAndDieAtTheCommit(MEMORY, 2);
        Prepared claim = steps(steps -> steps.put(MEMORY, row("id", 2))).prepare();
        assertThat(await(call.runAsync(claim, Arguments.none())).version()).isEqualTo(first);

        cluster.runFor(2 * SECOND);
        process().openSockets().forEach(socket -> socket.stall(300 * MILLISECOND));
        assertThat(await(call.runAsync(claim, Arguments.none())).version()).isEqualTo(first);
    }

    @Test
    void aDiskRequestEndsNearItsDeadlineThoughTheDisksHangJustAfterItsCommit() {
        CompletableFuture<Result> call = claimAndHangTheDisksOnceItIsPublished();
        cluster.runFor(1500 * MILLISECOND);
        assertThat(call).isDone();
        assertFails(call, ErrorCode.UNKNOWN_OUTCOME, "did not answer in time");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 70})
    void otherWorkThatNeverBeganForAStallOfTheDisksRunsWhenItIsAskedAgain(int seconds) {
        await(claim(db, DISK, 1));
        Supplier<CompletableFuture<String>> ask = () -> db.withTimeout(Duration.ofMillis(300))
                .keyed("work", REQUEST)
                .callAsync(_ -> CompletableFuture.completedFuture("done"));
        hangFlushes(seconds * SECOND);
        CompletableFuture<String> stalled = ask.get();
        cluster.runFor((seconds + 4) * SECOND);
        assertThat(stalled).isCompletedExceptionally();
        assertThat(await(ask.get())).isEqualTo("done");
    }

    @ParameterizedTest
    @ValueSource(ints = {40_000, 1 << 20})
    void aLongAnswerOfOtherWorkIsRepeated(int length) {
        String answer = "x".repeat(length);
        await(db.keyed("work", REQUEST).callAsync(_ -> CompletableFuture.completedFuture(answer)));

        assertThat(await(db.keyed("work", REQUEST).callAsync(_ -> CompletableFuture.completedFuture("again"))))
                .isEqualTo(answer);
    }

    @Test
    void otherWorkRunsOnceAndACopyThatComesMeanwhileWaitsForItsAnswer() {
        AtomicInteger runs = new AtomicInteger();
        CompletableFuture<String> work = new CompletableFuture<>();
        var calls = many(
                2,
                _ -> cluster.connect().keyed("work", REQUEST).callAsync(_ -> {
                    runs.incrementAndGet();
                    return work;
                }));
        cluster.runFor(SECOND);
        work.complete("done");

        assertThat(calls).allSatisfy(call -> assertThat(await(call)).isEqualTo("done"));
        assertThat(runs).hasValue(1);
    }

    @Test
    void aDiskWriteIsAnsweredThoughASecondTransactionCouldNotRunInTime() {
        await(claim(db, DISK, 1));
        cluster.runFor(SECOND);
        hangFlushes(SECOND / 10);
        var answer = claim(db.withTimeout(Duration.ofMillis(400)), DISK, 2);
        cluster.runFor(SECOND / 50);
        OpenTransaction inTheWay = begin(cluster.connect());
        inTheWay.tx().lockTable(KeyedRequests.ON_DISK.name(), true);
        var _ = inTheWay.tx().getForUpdateAsync(MEMORY, id("any"));

        Result first = await(answer);

        reset();
        assertSame(await(claim(db, DISK, 2)), first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResetStraightAfterTheAnswerToADiskWriteLeavesItsVersion(boolean throughAFailover) {
        await(claim(db, DISK, 1));
        cluster.runFor(SECOND);
        var answer = claim(db, DISK, 2);
        if (throughAFailover) {
            long before = manager().node().cluster().status().disk().commitIndex();
            SimulatedNode first = manager();
            cluster.await(
                    "the commit", () -> first.node().cluster().status().disk().commitIndex() > before);
            first.kill();
        }
        Result first = await(answer);
        cluster.nodes().stream().filter(SimulatedNode::running).forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());

        assertSame(await(claim(db, DISK, 2)), first);
    }

    @Test
    void aCopyRunsAgainAsOftenAsTheRecordThatStoppedItGoes() {
        Twinlog slow = cluster.connect();
        await(claim(slow, MEMORY, 1));
        cluster.runFor(SECOND);
        var process = cluster.clients().getLast();
        AtomicInteger sends = new AtomicInteger();
        CompletableFuture<Result> copy = claim(
                slow.onlyWhile(() -> {
                    process.openSockets().forEach(socket -> socket.otherEnd().stall(50 * MILLISECOND));
                    return sends.incrementAndGet() > 0;
                }),
                MEMORY,
                1);
        for (int send = 1; send <= 3; send++) {
            int awaited = send;
            cluster.await("the next send", () -> sends.get() == awaited);
            cluster.runFor(10 * MILLISECOND);
            if (send == 2) {
                await(claim(db, MEMORY, 1));
            } else {
                run(steps -> steps.delete(
                        KeyedRequests.IN_MEMORY.name(),
                        with("key", "claim-1").and(KeyedRequests.CALLER, Expression.Context.CALLER)));
            }
        }

        assertSame(await(copy), await(claim(db, MEMORY, 1)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusalForAMissingTableIsTheAnswerForGood(boolean wasAProgram) {
        assertFails(
                wasAProgram
                        ? claim(db, "late", 1)
                        : db.keyed("claim-1", REQUEST).recallAsync(ErrorCode.NO_SUCH_TABLE.failure("no table late")),
                ErrorCode.NO_SUCH_TABLE);
        create(counters(diskTable("late")));
        reset();

        assertFails(claim(db, "late", 1), ErrorCode.NO_SUCH_TABLE);
        assertThat(count("late", "id")).isZero();
    }

    @Test
    void theFirstKeyedCallEndsByItsDeadlineThoughItsTablesAreSlowToMake() {
        hangFlushes(800 * MILLISECOND);
        CompletableFuture<Result> first = claim(db.withTimeout(Duration.ofSeconds(1)), MEMORY, 1);
        assertThat(cluster.world()
                        .runUntil(
                                () -> db.tables()
                                        .lastKnownSchema()
                                        .find(KeyedRequests.IN_MEMORY.name())
                                        .isPresent(),
                                SECOND))
                .isTrue();
        hangFlushes(FOR_EVER);
        cluster.runFor(400 * MILLISECOND);

        assertThat(first).isCompletedExceptionally();
    }

    @Test
    void aDiskRequestThatIsPublishedButNotSettledSaysThatItHasCommitted() {
        assertFails(claimAndHangTheDisksOnceItIsPublished(), ErrorCode.UNKNOWN_OUTCOME, "committed");
    }

    @Test
    void aRepeatIsAnsweredThoughItsFirstCallerDiedLongBefore() {
        await(claim(db, MEMORY, 1));
        cluster.runFor(SECOND);
        stallReplies(FOR_EVER);
        var _ = claim(db, MEMORY, 2);
        cluster.runFor(20 * MILLISECOND);
        process().task().pause();
        db = cluster.connect();
        for (int write = 0; write < 100; write++) {
            run(steps -> steps.put(MEMORY, id("large").and("data", new byte[1 << 20]))
                    .quiet());
        }

        assertThatCode(() -> await(claim(db, MEMORY, 2))).doesNotThrowAnyException();
    }

    @Test
    void aRecordInMemoryHasItsVersionFromItsOwnCommit() {
        await(claim(db, MEMORY, 0));
        List<WatchEvent.Change> inserts = new ArrayList<>();
        await(db.watchAsync(KeyedRequests.IN_MEMORY.name(), List.of(), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().stream()
                        .filter(change -> change.oldRow() == null)
                        .forEach(inserts::add);
            }
        }));
        List<Twinlog> clients = many(8, _ -> cluster.connect());

        await(allOf(many(
                400,
                call -> call % 3 == 0
                        ? increment(clients.get(call % 8), "other" + call, MEMORY)
                        : keyed(
                                clients.get(call % 8),
                                "key" + call,
                                steps -> steps.put(MEMORY, row("id" + call % 20, call))))));
        cluster.runFor(SECOND);

        assertThat(inserts)
                .hasSize(266)
                .allSatisfy(change -> assertThat(change.newRow().value("answer"))
                        .isEqualTo(Value.of(change.version().toString())));
    }

    @ParameterizedTest
    @ValueSource(strings = {"CONDITION_FAILED", "ROW_EXISTS", "TOO_LARGE"})
    void workThatRefusedWhatItFoundDoesNotRunAgain(ErrorCode code) {
        CompletableFuture<String> first =
                db.keyed("work", REQUEST).callAsync(_ -> CompletableFuture.failedFuture(code.failure("no such user")));
        Throwable refusal = await(first.handle((_, error) -> error));
        assertThat(refusal).hasMessageContaining("no such user");

        assertFails(db.keyed("work", REQUEST).callAsync(_ -> CompletableFuture.completedFuture("removed")), code);
    }

    @Test
    void aRecordCanNeitherOutliveItsKeyNorHoldMuch() {
        await(claim(db, DISK, 1));
        String table = KeyedRequests.ON_DISK.name();
        Columns key = Columns.with("key", "junk").and("caller", Expression.Context.CALLER);

        assertFails(db.runAsync(steps(steps -> steps.put(table, key).ttl(Duration.ofDays(1)))), ErrorCode.BAD_REQUEST);
        assertFails(
                db.runAsync(steps(steps -> steps.update(
                        table,
                        Columns.with("key", "claim-1")
                                .and("caller", Expression.Context.CALLER)
                                .and(Table.TTL, Value.NULL)))),
                ErrorCode.BAD_REQUEST);
        for (String column : List.of("digest", "results")) {
            assertFails(
                    db.runAsync(steps(steps -> steps.put(table, key.and(column, new byte[100_000])))),
                    ErrorCode.TOO_LARGE);
        }
    }
}
