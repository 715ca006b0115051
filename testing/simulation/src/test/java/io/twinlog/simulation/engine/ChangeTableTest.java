package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.protocol.TableChange.NONE;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.client.Mirror;
import io.twinlog.client.Options;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.schema.WideTables;
import io.twinlog.simulation.world.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeTableTest extends EngineScenario {
    private static final TableChange ADD_TIER = NONE.add("tier", INT64, Value.of(7));

    private EngineSettings settings = EngineSettings.DEFAULT;

    /** The place of {@link #db} among the cluster's clients. */
    private int client;

    @Override
    EngineSettings settings() {
        return settings;
    }

    @Override
    SimulatedClient process() {
        return cluster.clients().get(client);
    }

    private CompletableFuture<Version> change(String table, TableChange change) {
        return db.tables().changeAsync(table, change);
    }

    private Row get(String table, String id) {
        return await(db.reads().getAsync(table, id(id))).orElseThrow();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void anOlderBuildGoesOnAfterAnAddAndEveryRowHasTheDefault(String table) {
        TableDefinition created = await(db.tables().schemaAsync()).table(table).definition();
        Prepared put = steps(steps -> steps.put(table, with("id", arg(0)).and("count", 1)))
                .prepare();
        await(db.runAsync(put, Arguments.of("before")));
        Mirror mirror = await(db.mirrorAsync(table, List.of()));

        await(change(table, ADD_TIER));
        await(change(table, ADD_TIER));
        await(db.tables().createAsync(created));
        await(db.runAsync(put, Arguments.of("after")));
        run(steps -> {
            steps.get(table, id("before")).expect(with("tier", 7));
            steps.upsert(table, row("upserted", 1));
            steps.put(table, id("null").and("tier", Value.NULL));
        });
        cluster.runFor(SECOND);

        for (String id : List.of("before", "after", "upserted")) {
            assertThat(get(table, id).getLong("tier")).isEqualTo(7);
            assertThat(mirror.get(id).orElseThrow().getLong("tier")).isEqualTo(7);
        }
        assertThat(get(table, "null").isNull("tier")).isTrue();
        run(steps -> steps.add(table, id("before"), "tier", value(1)));
        failOver();
        assertThat(get(table, "before"))
                .hasToString(table
                        + "{id=%s, count=%s, data=%s, tier=%s}"
                                .formatted(Value.of("before"), Value.of(1), Value.NULL, Value.of(8)));
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void anIndexOnAnAddedColumnHoldsTheOlderRowsAndFollowsARename(String table) {
        load(300, (steps, number) -> steps.put(table, row(numbered(number), 0)));
        await(change(table, ADD_TIER));
        await(db.tables().createIndexAsync(table, new IndexDefinition("by_tier", List.of("tier"), false)));
        await(change(table, NONE.rename("tier", "level").rename("id", "name")));
        run(steps -> {
            steps.update(table, with("name", numbered(0)).and("level", 8));
            steps.delete(table, with("name", numbered(1)));
            steps.deletePrefix(table, with("name", numbered(2)));
        });

        assertThat(list(Scan.of(table).index("by_tier").prefix(with("level", 7)).limit(100)))
                .hasSize(297);
        assertThat(await(db.reads().countAsync(Scan.of(table).index("by_tier"))))
                .isEqualTo(298);
        assertFails(change(table, NONE.drop("level")), ErrorCode.BAD_REQUEST, "by_tier");
        assertFails(db.reads().getAsync(table, id("x")), ErrorCode.NO_SUCH_COLUMN, "id");
    }

    @Test
    void aDroppedColumnsValuesDoNotComeBackWithItsNameAndTheChangeOutlivesAReset() {
        run(steps -> steps.put(DISK, row("a", 5).and("data", new byte[] {1})));
        await(change(DISK, NONE.drop("count").add("count", STRING, Value.of("new"))));
        reset();
        assertThat(get(DISK, "a").getString("count")).isEqualTo("new");
        assertThat(get(DISK, "a").getBytes("data")).containsExactly(1);

        run(steps -> steps.update(DISK, id("a").and("data", new byte[] {2})));
        assertThat(get(DISK, "a").stored().columns()).doesNotContain(Value.of(5));
    }

    @ParameterizedTest
    @CsvSource({MEMORY + ",false", MEMORY + ",true", DISK + ",false", DISK + ",true"})
    void aTransactionsReadsHaveAnAddedColumnIfItsVersionHas(String table, boolean locks) {
        await(increment(db, "a", table));
        CompletableFuture<Boolean> goOn = new CompletableFuture<>();
        int[] attemptsWithLocks = {0};
        var transaction = db.transactAsync(tx -> {
            if (locks) {
                attemptsWithLocks[0]++;
                tx.takeLocks();
            }
            tx.put(table, row("b", 1));
            return tx.getAsync(table, id("a")).thenCombine(goOn, (row, _) -> row.orElseThrow());
        });
        assertWaits(transaction);
        var added = change(table, ADD_TIER);
        cluster.runFor(100 * MILLISECOND);
        goOn.complete(true);

        boolean cameLater = await(transaction).version().compareTo(await(added)) > 0;
        assertThat(await(transaction).value().toString().contains("tier")).isEqualTo(cameLater);
        assertThat(get(table, "b").getLong("tier")).isEqualTo(7);
        assertThat(attemptsWithLocks[0]).isEqualTo(locks ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostAnswerLacksAColumnThatWasAddedAfterIt(boolean resets) {
        await(increment(db, "a", DISK));
        Row row = lostAnswer(DISK, () -> {
            await(cluster.connect().tables().changeAsync(DISK, ADD_TIER));
            if (resets) {
                reset();
            }
        });
        assertThat(row.toString()).contains("count").doesNotContain("tier");
    }

    @Test
    void aRowKeepsTheColumnsThatItHadWhenAMirrorGaveItOut() {
        putOneAndAHundredCents();
        Mirror mirror = await(db.mirrorAsync(MEMORY, List.of()));
        Collection<Row> view = mirror.rows();
        List<Row> given = List.of(mirror.get("a").orElseThrow(), view.iterator().next());

        giveCentsTheNameOfCount(db);

        assertThat(given).allMatch(row -> row.getLong("count") == 1 && row.getLong("cents") == 100);
        assertThat(view.stream().map(row -> row.getLong("count"))).containsExactly(100L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransactionDoesNotCarryAValueFromOneColumnToAnotherThatTookItsName(boolean locks) {
        putOneAndAHundredCents();
        CompletableFuture<Boolean> goOn = new CompletableFuture<>();
        var transaction = db.transactAsync(tx -> {
            if (locks) {
                tx.takeLocks();
            }
            return tx.getAsync(MEMORY, id("a")).thenCompose(row -> {
                tx.update(MEMORY, row("a", row.orElseThrow().getLong("count") + 1));
                return goOn;
            });
        });
        assertWaits(transaction);
        var changed = change(MEMORY, NONE.drop("count").rename("cents", "count"));
        cluster.runFor(100 * MILLISECOND);
        goOn.complete(true);

        boolean cameFirst = await(transaction).version().compareTo(await(changed)) < 0;
        assertThat(get(MEMORY, "a").getLong("count")).isEqualTo(cameFirst ? 100 : 101);
    }

    private void putOneAndAHundredCents() {
        await(change(MEMORY, NONE.add("cents", INT64)));
        run(steps -> steps.put(MEMORY, row("a", 1).and("cents", 100)));
    }

    private void giveCentsTheNameOfCount(Twinlog client) {
        await(client.tables().changeAsync(MEMORY, NONE.drop("count").rename("cents", "count")));
        cluster.runFor(100 * MILLISECOND);
    }

    @Test
    void aRowThatWasReadOrWatchedKeepsItsNamesWhileAMirrorTakesTheNewOnes() {
        putOneAndAHundredCents();
        Mirror mirror = await(db.mirrorAsync(MEMORY, List.of()));
        List<Row> watched = new ArrayList<>();
        await(db.watchAsync(MEMORY, List.of(), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().forEach(change -> watched.add(change.row()));
            }
        }));
        run(steps -> steps.update(MEMORY, row("a", 2)));
        Row read = get(MEMORY, "a");
        cluster.runFor(100 * MILLISECOND);

        giveCentsTheNameOfCount(db);

        assertThat(List.of(read, watched.getFirst()))
                .allMatch(row -> row.getLong("count") == 2 && row.getLong("cents") == 100);
        assertThat(mirror.get("a").orElseThrow().getLong("count")).isEqualTo(100);
    }

    @Test
    void aTransactionOfOneReadReturnsWhatWasTrueAtItsVersion() {
        putOneAndAHundredCents();
        CompletableFuture<Boolean> goOn = new CompletableFuture<>();
        var transaction = db.transactAsync(tx -> tx.getAsync(MEMORY, id("a"))
                .thenCombine(goOn, (row, _) -> row.orElseThrow().getLong("count")));
        assertWaits(transaction);
        Version changed = await(change(MEMORY, NONE.drop("count").rename("cents", "count")));
        goOn.complete(true);

        assertThat(await(transaction).value())
                .isEqualTo(await(transaction).version().compareTo(changed) < 0 ? 1 : 100);
    }

    @Test
    void aStaleReadFromANodeThatIsBehindHasTheNamesThatItsCallerKnew() {
        putOneAndAHundredCents();
        cluster.runFor(100 * MILLISECOND);
        SimulatedNode behind = follower();
        cluster.isolate(List.of(behind));
        giveCentsTheNameOfCount(db);

        assertThat(await(on(behind).staleReads().getAsync(MEMORY, id("a")))
                        .orElseThrow()
                        .getLong("count"))
                .isEqualTo(100);
    }

    @Test
    void unlessThatNodeTookOneOfItsNamesForAnotherColumn() {
        putOneAndAHundredCents();
        cluster.runFor(100 * MILLISECOND);
        SimulatedNode behind = follower();
        cluster.isolate(List.of(behind));
        giveCentsTheNameOfCount(db);

        Steps steps = new Steps();
        RowStep get = steps.get(MEMORY, id("a")).expect(with("count", 1));
        Result stale = await(on(behind).staleReads().runAsync(steps.prepare(), Arguments.none()));
        assertThat(stale.row(get).orElseThrow().getLong("count")).isOne();
    }

    @Test
    void aDiskCommitsAnswerLacksAColumnThatWasAddedJustAfterIt() {
        await(increment(db, "a", DISK));
        hangFlushes(100 * MILLISECOND);
        var _ = increment(db, "takes the first flush", DISK);
        cluster.runFor(20 * MILLISECOND);
        Steps steps = new Steps();
        RowStep old = steps.put(DISK, row("a", 2));
        CompletableFuture<Result> put = db.runAsync(steps);
        cluster.runFor(20 * MILLISECOND);

        assertThat(await(change(DISK, ADD_TIER))).isGreaterThan(await(put).version());
        assertThat(await(put).row(old).orElseThrow().toString()).doesNotContain("tier");
    }

    @Test
    void aKeyedRepeatHasAColumnThatWasAddedJustBeforeItsCommit() {
        await(increment(db, "a", DISK));
        Steps steps = new Steps();
        RowStep old = steps.put(DISK, row("a", 2));
        Prepared put = steps.prepare();
        await(db.keyed("makes the tables", new byte[0]).runAsync(put, Arguments.none()));
        hangFlushes(100 * MILLISECOND);
        var _ = change(DISK, ADD_TIER);
        cluster.runFor(20 * MILLISECOND);

        Result first = await(db.keyed("key", new byte[0]).runAsync(put, Arguments.none()));
        Result repeat = await(db.keyed("key", new byte[0]).runAsync(put, Arguments.none()));
        assertThat(repeat.row(old).toString())
                .as("the repeated row")
                .isEqualTo(first.row(old).toString());
    }

    @Test
    void aReadIsAnsweredOnlyUnderASchemaThatItAssumes() {
        putOneAndAHundredCents();
        Prepared get = steps(steps -> steps.get(MEMORY, id("a")))
                .prepare()
                .assuming(MEMORY, schema -> schema.table(MEMORY).slotOf("cents"));
        await(db.reads().runAsync(get, Arguments.none()));
        giveCentsTheNameOfCount(cluster.connect());

        assertFails(db.reads().runAsync(get, Arguments.none()), ErrorCode.NO_SUCH_COLUMN, "cents");
        CompletableFuture<ErrorCode> told = new CompletableFuture<>();
        db.staleReads().run(get, Arguments.none(), (_, error) -> told.complete(error == null ? null : error.code()));
        assertThat(await(told)).isEqualTo(ErrorCode.NO_SUCH_COLUMN);
    }

    @Test
    void aPageThatWasLostWhileItsIndexWasReplacedHasTheOrderOfItsTime() {
        putOneAndAHundredCents();
        await(db.tables().createIndexAsync(MEMORY, new IndexDefinition("by", List.of("cents"), false)));
        Row row = lostAnswer(MEMORY, () -> {
            Twinlog other = cluster.connect();
            await(other.tables().dropIndexAsync(MEMORY, "by"));
            await(other.tables().createIndexAsync(MEMORY, new IndexDefinition("by", List.of("count"), false)));
        });
        assertFails(db.reads().scanAsync(Scan.of(MEMORY).index("by").after(row)), ErrorCode.BAD_REQUEST, "cents");
    }

    @Test
    void anAnswerThatWasLostWhileANameMovedHasTheNamesOfItsTime() {
        putOneAndAHundredCents();
        Row row = lostAnswer(MEMORY, () -> giveCentsTheNameOfCount(cluster.connect()));
        assertThat(row.getLong("count")).isOne();
        assertThat(row.getLong("cents")).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itHasThemThoughTheNodeThatItReadsFromIsFrozen(boolean retryRefusals) {
        putOneAndAHundredCents();
        SimulatedNode reader = follower();
        connectAnew(
                options -> options.readFrom(List.of(reader.seat().address())).retryRefusals(retryRefusals));
        Row row = lostAnswer(MEMORY, () -> {
            giveCentsTheNameOfCount(cluster.connect());
            reader.pause();
        });
        assertThat(row.getLong("count")).isOne();
    }

    @Test
    void andThoughNoNodeAnswersForAWhile() {
        restartWithAShortChangeLog();
        assertThat(answerWhoseNamesAreOutOfReach(3 * SECOND, true).getLong("count"))
                .isOne();
    }

    @Test
    void andThoughNoneDoesUntilItsDeadline() {
        assertThat(answerWhoseNamesAreOutOfReach(70 * SECOND, false).getLong("count"))
                .isOne();
    }

    @Test
    void butIsUnreadableIfTheLockManagerHasForgottenThemToo() {
        restartWithAShortChangeLog();
        Row row = answerWhoseNamesAreOutOfReach(70 * SECOND, true);

        assertThatThrownBy(() -> row.getLong("count")).hasMessageContaining("its rows cannot be read");
    }

    /** A restarted node knows former names for as long as its change log has their commits. */
    private void restartWithAShortChangeLog() {
        settings = settings.with(new ChangeRetention(Duration.ofSeconds(1), 1 << 30));
        restartWith(3, FeatureLevel.HIGHEST);
    }

    @Test
    void withTheDefaultChangeLogARestartedLockManagerStillKnowsThem() {
        putOneAndAHundredCents();
        Row row = lostAnswer(MEMORY, () -> {
            giveCentsTheNameOfCount(cluster.connect());
            passTheLeadToARestartedNode();
        });
        assertThat(row.getLong("count")).isOne();
    }

    /** Every node freezes when the client first asks for the names. It need not if the lock manager knows them. */
    private Row answerWhoseNamesAreOutOfReach(long nanos, boolean managerForgets) {
        putOneAndAHundredCents();
        CompletableFuture<Boolean> asked = new CompletableFuture<>();
        cluster.observeClients(new SimulatedClient.Observer() {
            @Override
            public void sent(Task from, long clientId, Request.Call call) {
                if (call.command() instanceof Command.ReadPastTables && asked.complete(true)) {
                    cluster.nodes().forEach(SimulatedNode::pause);
                    cluster.world().after(nanos, () -> cluster.nodes().forEach(SimulatedNode::resume));
                }
            }

            @Override
            public void done(long clientId, long sequence) {}
        });
        connectAnew(options -> options);
        Row row = lostAnswer(MEMORY, () -> {
            giveCentsTheNameOfCount(cluster.connect());
            if (managerForgets) {
                passTheLeadToARestartedNode();
            }
        });
        assertThat(asked.isDone()).isEqualTo(managerForgets);
        return row;
    }

    private void passTheLeadToARestartedNode() {
        cluster.runFor(5 * SECOND);
        SimulatedNode old = manager();
        for (SimulatedNode node : cluster.nodesExcept(List.of(old))) {
            node.kill();
            node.start();
            cluster.awaitReady(cluster.nodes());
        }
        cluster.isolate(List.of(old));
        cluster.runFor(2 * SECOND);
        cluster.heal();
        cluster.awaitReady(cluster.nodes());
    }

    private void connectAnew(UnaryOperator<Options> adjust) {
        client = cluster.clients().size();
        db = cluster.connect(adjust);
        await(db.tables().schemaAsync());
    }

    @Test
    void aLostAnswerIsNotReadWithTheWrongNamesIfTheyWereTradedAndTradedBack() {
        Row row = answerLostBetweenTwoTrades(() -> {
            WideTables.crowdOutFormerTables(cluster);
            reset();
        });
        assertThatThrownBy(() -> row.getLong("data")).hasMessageContaining("was changed");
    }

    @Test
    void inANewEraItHasTheRightOnes() {
        Row row = answerLostBetweenTwoTrades(() -> {
            cluster.runFor(SECOND);
            beginEra();
        });

        assertThat(row.getLong("data")).isOne();
    }

    @Test
    void aLostAnswerIsReadInANewEraIfItsTableHasOnlyGainedAColumn() {
        Twinlog other = cluster.connect();
        await(increment(db, "a", DISK));
        Row row = lostAnswer(DISK, () -> {
            await(other.tables().changeAsync(DISK, ADD_TIER));
            beginEra();
        });

        assertThatCode(() -> assertThat(row.getLong("count")).isOne()).doesNotThrowAnyException();
    }

    private void beginEra() {
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(OldCopies::startRestored);
        cluster.awaitReady(cluster.nodes());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostAnswerOfAnUnchangedTableIsReadWhateverTheNodesHaveForgotten(boolean inNewEra) {
        await(increment(db, "a", DISK));
        Row row = lostAnswer(DISK, () -> {
            WideTables.crowdOutFormerTables(cluster);
            reset();
            if (inNewEra) {
                beginEra();
            }
        });

        assertThat(row.getLong("count")).isOne();
    }

    /** A row whose count was called data when it was read. Its client has heard of neither change. */
    private Row answerLostBetweenTwoTrades(Runnable afterwards) {
        Twinlog other = cluster.connect();
        await(increment(db, "a", DISK));
        TableChange trade = NONE.rename("count", "data").rename("data", "count");
        Steps steps = new Steps();
        RowStep old = steps.delete(DISK, id("a"));
        process().openSockets().forEach(socket -> socket.stall(300 * MILLISECOND));
        return lostAnswer(steps, old, () -> {
            await(other.tables().changeAsync(DISK, trade));
            cluster.runFor(400 * MILLISECOND);
            assertThat(await(other.reads().getAsync(DISK, id("a")))).isEmpty();
            await(other.tables().changeAsync(DISK, trade));
            afterwards.run();
        });
    }

    @Test
    void anAnswerThatWasLostWhileItsTableCameAndWentCanBeRead() {
        Twinlog other = cluster.connect();
        process().openSockets().forEach(socket -> socket.stall(300 * MILLISECOND));
        Row row = lostAnswer("late", () -> {
            await(other.tables().createAsync(counters(diskTable("late")).build()));
            await(increment(other, "a", "late"));
            cluster.runFor(300 * MILLISECOND);
            await(other.tables().dropAsync("late"));
            cluster.runFor(SECOND);
        });
        assertThat(row.getLong("count")).isOne();
    }

    @Test
    void aLostAnswerWhoseNamesNoNodeRemembersIsNotReadWithTheWrongOnes() {
        Row row = answerLostOverARenameAndAReset(() -> WideTables.crowdOutFormerTables(cluster));
        assertThatThrownBy(() -> row.getLong("count"))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContainingAll("the call succeeded", "was changed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneWhoseTableOrColumnsItsClientHadNotHeardOf(boolean knewTheTable) {
        Row row = answerLostOverUnheardNames(knewTheTable, () -> WideTables.crowdOutFormerTables(cluster));
        assertThatThrownBy(() -> row.value(knewTheTable ? "one" : "count")).hasMessageContaining("the call succeeded");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suchAnAnswerIsReadRightWhileTheNodesRemember(boolean knewTheTable) {
        Row row = answerLostOverUnheardNames(knewTheTable, () -> {});
        assertThat(row.getLong("count")).isOne();
        assertThat(row.isNull(knewTheTable ? "one" : "data")).isTrue();
    }

    private Row answerLostOverUnheardNames(boolean knewTheTable, Runnable beforeTheReset) {
        Twinlog other = cluster.connect();
        String table = knewTheTable ? DISK : "late";
        String first = knewTheTable ? "one" : "count";
        String second = knewTheTable ? "two" : "data";
        process().openSockets().forEach(socket -> socket.stall(300 * MILLISECOND));
        return lostAnswer(table, () -> {
            await(
                    knewTheTable
                            ? other.tables()
                                    .changeAsync(table, NONE.add(first, INT64).add(second, INT64))
                            : other.tables()
                                    .createAsync(counters(diskTable(table)).build()));
            await(increment(other, "a", table));
            cluster.runFor(300 * MILLISECOND);
            await(other.tables().changeAsync(table, NONE.rename(first, second).rename(second, first)));
            beforeTheReset.run();
            reset();
        });
    }

    @Test
    void aLostAnswerKeepsItsNamesOverAReset() {
        assertThat(answerLostOverARenameAndAReset(() -> {}).getLong("count")).isOne();
    }

    @Test
    void soDoesOneWhoseTableCameAndWentBeforeTheReset() {
        Twinlog other = cluster.connect();
        process().openSockets().forEach(socket -> socket.stall(300 * MILLISECOND));
        Row row = lostAnswer("late", () -> {
            await(other.tables().createAsync(counters(diskTable("late")).build()));
            await(increment(other, "a", "late"));
            cluster.runFor(300 * MILLISECOND);
            await(other.tables().dropAsync("late"));
            reset();
        });
        assertThat(row.getLong("count")).isOne();
    }

    private Row answerLostOverARenameAndAReset(Runnable between) {
        await(increment(db, "a", DISK));
        return lostAnswer(DISK, () -> {
            await(cluster.connect()
                    .tables()
                    .changeAsync(DISK, NONE.rename("count", "data").rename("data", "count")));
            between.run();
            reset();
        });
    }

    /** The row that a put replaced. Its client gets the answer only after the other things have happened. */
    private Row lostAnswer(String table, Runnable meanwhile) {
        Steps steps = new Steps();
        return lostAnswer(steps, steps.put(table, row("a", 2)), meanwhile);
    }

    private Row lostAnswer(Steps steps, RowStep old, Runnable meanwhile) {
        stallReplies(FOR_EVER);
        CompletableFuture<Result> call = db.withTimeout(Duration.ofMinutes(1)).runAsync(steps);
        cluster.runFor(MILLISECOND);
        process().task().pause();
        cluster.runFor(50 * MILLISECOND);
        meanwhile.run();
        process().openSockets().forEach(socket -> socket.sever(0));
        process().task().resume();
        return await(call).row(old).orElseThrow();
    }

    @Test
    void aBadChangeIsNamedAndNoPartOfItIsMade() {
        assertFails(change(DISK, NONE), ErrorCode.BAD_REQUEST, "give a column");
        assertFails(change("none", ADD_TIER), ErrorCode.NO_SUCH_TABLE, "none");
        assertFails(change(DISK, ADD_TIER.drop("id")), ErrorCode.BAD_REQUEST, "key");
        assertFails(change(DISK, ADD_TIER.drop("absent")), ErrorCode.NO_SUCH_COLUMN, "absent");
        assertFails(change(DISK, ADD_TIER.rename("count", "data")), ErrorCode.BAD_REQUEST, "two columns");
        assertFails(change(DISK, ADD_TIER.rename("count", "-1")), ErrorCode.BAD_REQUEST, "-1");
        assertFails(change(DISK, NONE.add("count", STRING)), ErrorCode.ALREADY_DEFINED, "count");
        assertFails(change(DISK, NONE.add("x", INT64, Value.of("7"))), ErrorCode.WRONG_TYPE, "default");
        assertFails(
                change(DISK, NONE.add("x", STRING, Value.of("x".repeat(Limits.DEFAULT_BYTES)))),
                ErrorCode.TOO_LARGE,
                "default");
        assertThat(await(db.tables().schemaAsync()).table(DISK).slotCount()).isEqualTo(3);

        TableDefinition created = await(db.tables().schemaAsync()).table(DISK).definition();
        await(change(DISK, NONE.drop("data")));
        assertFails(db.tables().createAsync(created), ErrorCode.ALREADY_DEFINED);
    }

    @Test
    void oneChangeCanRenameAColumnAndAddAnotherUnderItsName() {
        run(steps -> steps.put(DISK, row("a", 5)));
        await(change(DISK, NONE.rename("count", "old").add("count", INT64)));

        assertThat(get(DISK, "a").getLong("old")).isEqualTo(5);
        assertThat(get(DISK, "a").isNull("count")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void anAddThatMakesItsRowStartsFromTheDefault(String table) {
        run(steps -> steps.put(table, id("old")));
        await(change(table, ADD_TIER));
        run(steps -> {
            steps.add(table, id("old"), "tier", value(-1));
            RowStep made = steps.add(table, id("new"), "tier", value(-1));
            steps.put(table, id("later").and("tier", made.column("tier")));
        });

        assertThat(get(table, "old").getLong("tier")).isEqualTo(6);
        assertThat(get(table, "new").getLong("tier")).isEqualTo(6);
        assertThat(get(table, "later").isNull("tier")).isTrue();
    }
}
