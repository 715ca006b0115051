package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.ReplacedRows;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WatchTest extends EngineScenario {
    /** A watch's events in words: {@code a: 1 to 2}, with {@code none} for no row. */
    private final List<String> heard = new ArrayList<>();

    private final List<Version> versions = new ArrayList<>();

    @Override
    EngineSettings settings() {
        return EngineSettings.withBudgets(64 << 20, 1 << 20, 1 << 20);
    }

    @ParameterizedTest
    @CsvSource({"in_memory, true", "in_memory, false", "on_disk, true", "on_disk, false"})
    void changesComeInCommitOrderWithOldAndNewRows(String table, boolean onManager) {
        await(db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false)));
        await(increment(db, "a", table));
        watch(on(onManager ? manager() : follower()), table, null);

        Version first = await(increment(db, "a", MEMORY, DISK)).version();
        assertFails(
                db.runAsync(steps(steps -> {
                    steps.put(table, row("undone", 1));
                    steps.abort("no");
                })),
                ErrorCode.ABORTED);
        Version second = run(steps -> {
                    steps.delete(table, id("a"));
                    steps.delete(table, id("absent"));
                    steps.put(table, row("b", 7));
                })
                .version();

        assertHeard("a: 1 to 2", "a: 2 to none", "b: none to 7");
        assertThat(versions).containsExactly(first, second, second);
    }

    @ParameterizedTest
    @CsvSource({"in_memory, false", "in_memory, true", "on_disk, false", "on_disk, true"})
    void aRowThatATransactionWritesSeveralTimesChangesOnce(String table, boolean fromHistory) {
        Version before = run(steps -> List.of("a", "c", "d").forEach(id -> steps.put(table, row(id, 1))))
                .version();
        if (!fromHistory) {
            watch(db, table, null);
        }
        run(steps -> {
            steps.put(table, row("a", 2));
            steps.put(table, row("b", 2));
            steps.delete(table, id("c"));
            steps.put(table, row("d", 2));
            steps.put(table, row("a", 3));
            steps.delete(table, id("b"));
            steps.put(table, row("c", 3));
            steps.delete(table, id("d"));
            steps.put(table, row("e", 3));
        });
        if (fromHistory) {
            watch(db, table, before);
        }

        assertHeard("a: 1 to 3", "c: 1 to 3", "d: 1 to none", "e: none to 3");
    }

    @Test
    void aWatchOfReplacedRowsSeesNoRowThatWasNeverCommitted() {
        create(memoryTable("owned").key("id", STRING).column("owner", STRING).column("count", INT64));
        run(steps -> steps.put("owned", row("a", 1).and("owner", "first")));
        List<String> replaced = new ArrayList<>();
        for (String owner : List.of("first", "passing")) {
            await(db.watchAsync(
                    "owned",
                    new ReplacedRows("owner", owner).toPrefix(),
                    null,
                    event -> ((WatchEvent.Changes) event)
                            .changes()
                            .forEach(change ->
                                    replaced.add(owner + " by " + change.row().getString("owner")))));
        }
        run(steps -> {
            steps.put("owned", row("a", 2).and("owner", "passing"));
            steps.put("owned", row("a", 3).and("owner", "last"));
        });
        cluster.runFor(SECOND);

        assertThat(replaced).containsExactly("first by last");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aDeleteNamesItsCause(boolean onManager, boolean fromHistory) {
        List<String> causes = new ArrayList<>();
        Consumer<WatchEvent> listener = event -> ((WatchEvent.Changes) event)
                .changes()
                .forEach(change -> causes.add(change.row().getString("id") + " " + change.cause()));
        Twinlog reader = on(onManager ? manager() : follower());
        LeaseId lease = await(db.leases().grantAsync(Duration.ofSeconds(1)));
        Version start = run(steps -> {
                    List.of("deleted", "mixed", "swept")
                            .forEach(id -> steps.put(MEMORY, id(id)).lease(lease));
                })
                .version();
        if (!fromHistory) {
            await(reader.watchAsync(MEMORY, List.of(), start, listener));
        }

        run(steps -> {
            steps.delete(MEMORY, id("deleted"));
            steps.put(MEMORY, id("put"));
        });
        run(steps -> {
            steps.delete(MEMORY, id("mixed"));
            steps.put(DISK, id("a"));
        });
        cluster.runFor(2 * SECOND);
        if (fromHistory) {
            await(reader.watchAsync(MEMORY, List.of(), start, listener));
            cluster.runFor(SECOND);
        }

        assertThat(causes).containsExactly("deleted DELETE", "put null", "mixed DELETE", "swept LEASE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"follower", "manager", "replica", "follower and its replica"})
    void aWatchOnANodeThatIsCutOffMovesOrSaysThatItIsNotFollowing(String role) {
        SimulatedNode replica = cluster.addReplica();
        replica.start();
        cluster.awaitReady(List.of(replica));
        List<SimulatedNode> side = switch (role) {
            case "follower" -> List.of(follower());
            case "manager" -> List.of(manager());
            case "replica" -> List.of(replica);
            default -> List.of(replica, sourceOf(replica));
        };
        String address = side.getFirst().seat().address();
        Watch pinned = await(db.onNode(address).watchAsync(MEMORY, List.of(), null, _ -> {}));
        Watch free = watch(cluster.connect(options -> options.readFrom(List.of(address))), MEMORY, null);
        for (int turn = 0; turn < 100; turn++) {
            assertThat(pinned.isFollowing()).isTrue();
            cluster.runFor(50 * MILLISECOND);
        }

        cluster.isolate(side);
        await(increment(db, "a", MEMORY));
        cluster.runFor(3 * SECOND);

        assertThat(heard).containsExactly("a: none to 1");
        assertThat(free.isFollowing()).isTrue();
        assertThat(pinned.isFollowing()).isFalse();
        cluster.heal();
        cluster.await("the pinned watch follows again", pinned::isFollowing);
    }

    @Test
    void aWatchLeavesANodeThatHearsItsLeaderButCannotProveThatItIsCurrent() {
        SimulatedNode mute = follower();
        watch(cluster.connect(options -> options.readFrom(List.of(mute.seat().address()))), MEMORY, null);

        cluster.network().cutOneWay(mute.host(), manager().host());
        cluster.runFor(3 * SECOND);
        await(increment(db, "a", MEMORY));

        assertThat(status(mute).watches()).isZero();
        assertHeard("a: none to 1");
    }

    private SimulatedNode sourceOf(SimulatedNode replica) {
        String address = replica.node().cluster().replicaSource();
        return cluster.nodes().stream()
                .filter(node -> node.seat().address().equals(address))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aPrefixMatchesWholeColumns() {
        create(counters(memoryTable("pairs").key("group", STRING)));
        await(db.watchAsync("pairs", List.of(Value.of("g")), null, this::hear));

        run(steps -> List.of("", "g", "g\0", "gg")
                .forEach(group -> steps.put("pairs", row("in " + group, 1).and("group", group))));

        assertHeard("in g: none to 1");
    }

    @Test
    void aWatchResumesAfterAnyVersionEvenInsideABatch() {
        List<CompletableFuture<Result>> writes = many(20, _ -> increment(db, "a", MEMORY));
        await(allOf(writes));
        cluster.runFor(61 * SECOND);

        watch(db, MEMORY, await(writes.get(17)).version());
        await(increment(db, "a", MEMORY));

        assertHeard("a: 18 to 19", "a: 19 to 20", "a: 20 to 21");
    }

    @Test
    void failoversNeitherSkipNorRepeatAChange() {
        watch(db, MEMORY, null);

        for (int round = 0; round < 6; round++) {
            CompletableFuture<Void> writes = allOf(many(
                    10, number -> number % 2 == 0 ? increment(db, "a", MEMORY) : increment(db, "a", MEMORY, DISK)));
            cluster.runFor(round * MILLISECOND);
            failOver();
            await(writes);
            cluster.runFor(SECOND);
        }

        assertHeard(many(60, count -> "a: " + (count == 0 ? "none" : count) + " to " + (count + 1))
                .toArray(String[]::new));
    }

    @Test
    void aWriteThatADeposedManagerUndoesIsNeverShown() {
        SimulatedNode old = manager();
        watch(cluster.connect().onNode(old.seat().address()), MEMORY, null);
        cluster.isolate(List.of(old));
        var _ = increment(db, "undone", MEMORY);
        cluster.runFor(5 * MILLISECOND);
        process().task().kill();
        db = cluster.connect();

        await(increment(db, "kept", MEMORY));
        cluster.heal();

        assertHeard("kept: none to 1");
    }

    @Test
    void aResetIsAnEventAndTheWatchGoesOn() {
        watch(db, MEMORY, null);
        await(increment(db, "a", MEMORY));
        assertHeard("a: none to 1");

        reset();
        await(increment(db, "a", MEMORY));

        assertHeard("a: none to 1", "reset to 2.0", "a: none to 1");
    }

    @Test
    void aVersionThatHasLeftTheHistoryIsAGap() {
        Version old = await(increment(db, "a", MEMORY)).version();
        overflowTheHistory();

        watch(db, MEMORY, old);
        assertHeard("gap");
        await(increment(db, "a", MEMORY));

        assertHeard("gap", "a: 1 to 2");
    }

    @Test
    void aDropEndsTheWatchAfterItsLastChange() {
        Version start = await(increment(db, "a", MEMORY)).version();
        watch(db, MEMORY, null);

        await(increment(db, "a", MEMORY));
        await(db.tables().dropAsync(MEMORY));
        create(counters(memoryTable(MEMORY)));
        await(increment(db, "b", MEMORY));
        assertHeard("a: 1 to 2", "ended: NO_SUCH_TABLE");

        heard.clear();
        watch(db, MEMORY, start);
        assertHeard("a: 1 to 2", "ended: NO_SUCH_TABLE");
    }

    @Test
    void aSlowWatcherCatchesUpFromTheHistory() {
        Twinlog writer = cluster.connect();
        watch(on(follower()), MEMORY, null);
        stallReplies(500 * MILLISECOND);

        many(200, number -> await(increment(writer, numbered(number), MEMORY)));

        assertHeard(many(200, number -> numbered(number) + ": none to 1").toArray(String[]::new));
    }

    @Test
    void aWatcherThatIsTooSlowIsToldAndHoldsNoMemory() {
        watch(on(follower()), MEMORY, null);
        SimulatedClient watcher = process();
        stallReplies(SECOND);
        db = cluster.connect();

        overflowTheHistory();

        assertThat(queuedFor(watcher)).isLessThan(300_000);
        cluster.await("the watcher is told", () -> heard.contains("gap"));
    }

    @Test
    void manyWatchesOnAStalledConnectionDoNotEachQueueACopy() {
        many(100, _ -> watch(on(follower()), MEMORY, null));
        stallReplies(SECOND);

        await(cluster.connect()
                .runAsync(steps(steps -> steps.put(MEMORY, row("a", 1).and("data", new byte[100_000])))));
        cluster.runFor(200 * MILLISECOND);

        assertThat(queuedFor(process())).isLessThan(300_000);
        assertHeard(many(100, _ -> "a: none to 1").toArray(String[]::new));
    }

    @Test
    void badWatchesAreRefused() {
        assertFails(db.watchAsync("nowhere", List.of(), null, this::hear), ErrorCode.NO_SUCH_TABLE, "nowhere");
        assertFails(db.watchAsync(MEMORY, List.of(Value.of(1)), null, this::hear), ErrorCode.WRONG_TYPE, "id");
        assertFails(
                db.watchAsync(MEMORY, List.of(Value.of("a"), Value.of("b")), null, this::hear),
                ErrorCode.BAD_REQUEST,
                "prefix");
        assertFails(db.watchAsync(MEMORY, List.of(), new Version(1, 999), this::hear), ErrorCode.BAD_REQUEST, "future");
        Twinlog pinned = on(follower());
        await(allOf(many(Limits.WATCHES_PER_CONNECTION, _ -> pinned.watchAsync(MEMORY, List.of(), null, this::hear))));
        assertFails(pinned.watchAsync(MEMORY, List.of(), null, this::hear), ErrorCode.TOO_LARGE, "watches");
    }

    @Test
    void aWatchTiedToAnotherEpochIsRefused() {
        assertFails(db.inEpoch(7).watchAsync(MEMORY, List.of(), null, this::hear), ErrorCode.WRONG_EPOCH, "7");
    }

    @Test
    void closingAWatchOrItsConnectionFreesIt() {
        Watch closed = watch(on(follower()), MEMORY, null);
        watch(on(follower()), DISK, null);

        closed.close();
        cluster.await("one is left", () -> status(follower()).watches() == 1);
        var _ = on(follower()).watchAsync(MEMORY, List.of(), null, this::hear);
        cluster.runFor(100 * Time.MICROSECOND);
        process().task().kill();
        cluster.runFor(SECOND);

        assertThat(status(follower()).watches()).isZero();
    }

    private static long queuedFor(SimulatedClient client) {
        return client.openSockets().stream()
                .mapToLong(socket -> socket.otherEnd().unsentBytes())
                .sum();
    }

    private void overflowTheHistory() {
        many(
                30,
                number -> run(steps -> steps.put(MEMORY, row("large", number).and("data", new byte[100_000]))
                        .quiet()));
    }

    private Watch watch(Twinlog client, String table, @Nullable Version after) {
        return await(client.watchAsync(table, List.of(), after, this::hear));
    }

    private void hear(WatchEvent event) {
        switch (event) {
            case WatchEvent.Changes batch ->
                batch.changes().forEach(change -> {
                    heard.add(change.row().getString("id") + ": " + countOf(change.oldRow()) + " to "
                            + countOf(change.newRow()));
                    versions.add(change.version());
                });
            case WatchEvent.Reset reset -> heard.add("reset to " + reset.start());
            case WatchEvent.Gap _ -> heard.add("gap");
            case WatchEvent.Ended ended -> heard.add("ended: " + ended.cause().code());
        }
    }

    private static String countOf(@Nullable Row row) {
        return row == null ? "none" : Long.toString(row.getLong("count"));
    }

    private void assertHeard(String... events) {
        cluster.world().runUntil(() -> heard.size() >= events.length, 10 * SECOND);
        cluster.runFor(300 * MILLISECOND);
        assertThat(heard).containsExactly(events);
    }
}
