package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Result;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers that misbehave within every limit hold a bounded amount, give all of it back, and hold up no bystander. */
class BudgetTest extends EngineScenario {
    private static final int LONG_MS = 60_000;
    private static final byte[] MEBIBYTE = new byte[1 << 20];

    private long mostHeldDuring(SimulatedNode node, long nanos) {
        long[] most = {0};
        var _ = cluster.world()
                .runUntil(() -> (most[0] = Math.max(most[0], status(node).callerBytes())) < 0, nanos);
        return most[0];
    }

    private Steps getLarge() {
        return steps(steps -> steps.get(MEMORY, id("large")));
    }

    @Test
    void aClientThatDoesNotReadIsPausedAndThenGetsEveryAnswer() {
        run(steps -> steps.put(MEMORY, id("large").and("data", new byte[256 << 10])));
        SimulatedNode manager = manager();
        RawSession deaf = new RawSession(cluster, manager).attach(77);
        long before = status(manager).totals().reads();

        deaf.setDeaf(true);
        deaf.send(many(1000, _ -> deaf.call(LONG_MS, getLarge())));
        cluster.runFor(SECOND);
        await(increment(db, "a", MEMORY));
        assertThat(status(manager).totals().reads() - before).isBetween(1L, 300L);

        deaf.setDeaf(false);
        cluster.await("all have run", () -> status(manager).totals().reads() - before == 1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 100_000, 1 << 20})
    void aCrowdThatDoesNotReadStaysWithinTheBudget(int rowBytes) {
        run(steps -> steps.put(MEMORY, id("large").and("data", new byte[rowBytes])));
        SimulatedNode manager = manager();
        List<RawSession> crowd = many(300, number -> new RawSession(cluster, manager).attach(100 + number));

        for (RawSession deaf : crowd) {
            deaf.setDeaf(true);
            deaf.send(many(100, _ -> deaf.call(LONG_MS, getLarge())));
        }
        CompletableFuture<Result> bystander = increment(connectWithoutRetries(), "a", MEMORY);

        assertThat(mostHeldDuring(manager, 2 * SECOND))
                .isBetween(1L, 2 * settings().pendingBytes());
        await(bystander);
        crowd.forEach(RawSession::hangUp);
        cluster.runFor(50 * MILLISECOND);
        assertThat(status(manager).callerBytes()).isZero();
    }

    @Test
    void watchersThatDoNotReadStayWithinTheBudget() {
        SimulatedNode node = follower();
        List<RawSession> watchers = many(64, _ -> new RawSession(cluster, node));
        for (RawSession watcher : watchers) {
            assertThat(watcher.ask(watcher.call(LONG_MS, new Command.Watch(MEMORY, List.of(), null))))
                    .isInstanceOf(Reply.Done.class);
            watcher.setDeaf(true);
        }

        long most = 0;
        for (int round = 0; round < 3; round++) {
            String prefix = "round" + round;
            CompletableFuture<Result> tenMebibytes = db.runAsync(steps(steps -> many(
                    10,
                    number -> steps.put(MEMORY, id(prefix + number).and("data", MEBIBYTE))
                            .quiet())));
            most = Math.max(most, mostHeldDuring(node, 300 * MILLISECOND));
            await(tenMebibytes);
        }

        assertThat(most).isBetween(10L << 20, settings().pendingBytes() + (11 << 20));
        await(on(node).reads().getAsync(MEMORY, id("a")));
    }

    @Test
    void theSmallestFramesCountForTheHeapThatTheyTake() {
        SimulatedNode manager = manager();
        RawSession client = new RawSession(cluster, manager).attach(77);
        cluster.nodesExcept(List.of(manager)).forEach(SimulatedNode::pause);
        client.send(many(
                3,
                number -> client.call(
                        LONG_MS,
                        steps(steps -> steps.put(MEMORY, id("large" + number).and("data", MEBIBYTE))))));
        cluster.runFor(10 * MILLISECOND);
        long before = status(manager).callerBytes();

        var _ = many(10_000, _ -> {
            client.send(new Request.Unwatch(1));
            return 0;
        });
        cluster.runFor(10 * MILLISECOND);

        assertThat(status(manager).callerBytes() - before).isGreaterThan(10_000L * 100);
    }

    private static Request.Prepare longProgram(int id, String name, int bytes) {
        return new Request.Prepare(
                id,
                steps(steps -> steps.put(MEMORY, id(name).and("data", new byte[bytes])))
                        .toProgram());
    }

    private void fillProgramsOf(SimulatedNode node) {
        for (int bytes = 1 << 20; bytes > 200; bytes /= 2) {
            for (int number = 0; number < (bytes == 1 << 20 ? 16 : 3); number++) {
                new RawSession(cluster, node).send(longProgram(1, "hoarder" + number, bytes));
            }
        }
        cluster.runFor(100 * MILLISECOND);
    }

    @Test
    void aResentWriteLearnsItsOutcomeThoughTheNextLockManagerHasNoRoomForItsProgram() {
        cluster.nodesExcept(List.of(manager())).forEach(this::fillProgramsOf);
        var add = steps(steps -> {
                    steps.put(MEMORY, id("padding").and("data", new byte[5_000]))
                            .quiet();
                    steps.add(MEMORY, id("a"), "count", value(1));
                })
                .prepare();
        await(db.runAsync(add, Arguments.none()));
        stallReplies(FOR_EVER);
        var committed = db.runAsync(add, Arguments.none());
        cluster.runFor(10 * MILLISECOND);
        var neverRan = db.runAsync(add, Arguments.none());
        manager().kill();
        await(allOf(List.of(committed, neverRan)));
        assertThat(count(MEMORY, "a")).isEqualTo(3);
    }

    @Test
    void aProgramForWhichOthersLeftNoRoomIsSentWhole() {
        fillProgramsOf(manager());
        RawSession probe = new RawSession(cluster, manager());
        probe.send(longProgram(1, "probe", 5_000));
        cluster.await("a refusal", () -> !probe.all(Reply.Unprepared.class).isEmpty());

        await(db.runAsync(
                steps(steps -> steps.put(MEMORY, id("a").and("data", new byte[5_000])))
                        .prepare(),
                Arguments.none()));
    }

    @Test
    void aClientThatOnlyPreparesHoldsUpNoLargeCall() {
        RawSession idle = new RawSession(cluster, manager());
        idle.send(longProgram(1, "first", 1 << 20), longProgram(2, "second", 1 << 20));
        cluster.runFor(100 * MILLISECOND);

        assertThat(status(manager()).callerBytes()).isGreaterThanOrEqualTo(2L << 20);
        run(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
    }

    @Test
    void theIdsOfASharedProgramAreCounted() {
        RawSession client = new RawSession(cluster, manager());
        client.send(many(1000, number -> longProgram(number + 1, "same", 1)));
        cluster.runFor(100 * MILLISECOND);

        assertThat(status(manager()).callerBytes()).isGreaterThan(30_000);
    }

    @Test
    void everyFailureIsCountedOnce() {
        RawSession client = new RawSession(cluster, manager()).attach(77);
        client.ask(client.call(LONG_MS, steps(steps -> steps.get("none", id("a")))));
        client.ask(client.call(LONG_MS, new Command.DropTable("none")));
        client.ask(client.call(LONG_MS, new Command.Watch("none", List.of(), null)));
        client.ask(client.call(LONG_MS, new Command.Admin("none", "{}")));

        assertThat(status(manager()).totals().failures().values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isEqualTo(client.all(Reply.Failed.class).size())
                .isEqualTo(4);
    }

    @Test
    void clientsThatSayGoodbyeLeaveNoRecord() {
        run(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        int before = status(manager()).sessions();

        for (int number = 0; number < 47; number++) {
            RawSession client = new RawSession(cluster, manager()).attach(100 + number);
            Steps swap = steps(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
            assertThat(client.ask(client.call(LONG_MS, swap))).isInstanceOf(Reply.Done.class);
            client.send(new Request.Goodbye());
        }
        cluster.runFor(50 * MILLISECOND);

        assertThat(status(follower()).sessions()).isEqualTo(before);
    }

    @Test
    void theRecordsOfDeadClientsHoldUpOnlyLargeResultsAndOnlyUntilTheirSessionsEnd() {
        run(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        Steps swap = steps(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        Reply last = null;
        for (int number = 0; !(last instanceof Reply.Failed); number++) {
            RawSession doomed = new RawSession(cluster, manager()).attach(100 + number);
            last = doomed.ask(doomed.call(LONG_MS, swap));
            doomed.hangUp();
        }

        Twinlog live = connectWithoutRetries();
        await(increment(live, "a", MEMORY));
        assertFails(live.runAsync(swap), ErrorCode.OVERLOADED, "confirm");
        cluster.runFor(settings().sessionTimeout().toNanos());
        await(db.withTimeout(Duration.ofSeconds(4)).runAsync(swap));
    }

    @Test
    void smallWritesKeepTheirPaceThoughDeadClientsHaveOverdrawnTheRoomForResults() {
        run(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        for (int mebibytes : List.of(7, 15)) {
            RawSession doomed = new RawSession(cluster, manager()).attach(100 + mebibytes);
            Steps large = steps(steps -> {
                many(mebibytes, _ -> steps.get(MEMORY, id("large")));
                steps.put(MEMORY, id("b"));
            });
            assertThat(doomed.ask(doomed.call(LONG_MS, large))).isInstanceOf(Reply.Done.class);
            doomed.hangUp();
        }

        Twinlog live = connectWithoutRetries();
        await(allOf(many(1000, _ -> increment(live, "a", MEMORY))));
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aCallThatHasCommittedIsNeverRefused(String table) {
        run(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        stallReplies(FOR_EVER);
        CompletableFuture<Result> call = increment(db.withTimeout(Duration.ofSeconds(5)), "a", table);
        cluster.runFor(20 * MILLISECOND);
        Steps swap = steps(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        for (int number = 0; number < 40; number++) {
            RawSession hoarder = new RawSession(cluster, manager()).attach(100 + number);
            hoarder.setDeaf(true);
            hoarder.send(many(4, _ -> hoarder.call(LONG_MS, swap)));
        }
        assertThat(call).isNotDone();

        process().openSockets().forEach(socket -> socket.sever(0));
        await(call);

        assertThat(count(table, "a")).isOne();
    }

    @Test
    void largeResentWritesLearnTheirOutcomesThoughTheyFindNoRoomToWait() {
        List<Twinlog> loaders = many(64, _ -> cluster.connect().withTimeout(Duration.ofMinutes(2)));
        loaders.forEach(loader -> await(allOf(many(100, _ -> increment(loader, "a", MEMORY)))));
        var put = steps(steps -> steps.put(DISK, with("id", arg(0))).quiet()).prepare();
        cluster.clients().forEach(client -> client.openSockets().forEach(socket -> socket.stall(FOR_EVER)));
        var batches = many(
                1000,
                number -> loaders.get(number % 64)
                        .runAsync(put, new Arguments().add(numbered(number)).add(new byte[66_000 + number])));
        cluster.runFor(100 * MILLISECOND);
        reset();

        assertThat(batches).allSatisfy(batch -> assertThat(await(batch).epoch()).isPositive());
    }

    @Test
    void aResentDiskWriteIsNotErasedForLackOfRoomForItsProgram() {
        Twinlog writer = cluster.connect().withTimeout(Duration.ofMinutes(1));
        var process = cluster.clients().getLast();
        await(increment(writer, "a", DISK));
        cluster.nodes()
                .forEach(node ->
                        cluster.network().cutOneWay(node.host(), process.task().host()));
        cluster.nodes()
                .forEach(node -> cluster.network().cutOneWay(process.task().host(), node.host()));
        var put = writer.runAsync(
                steps(steps -> steps.put("fresh", row("a", 7).and("data", new byte[5_000])))
                        .prepare(),
                Arguments.none());
        create(counters(TableBuilder.diskTable("fresh")));
        reset();
        fillProgramsOf(manager());
        cluster.network().heal();

        await(put);
        assertThat(count("fresh", "a")).isEqualTo(7);
    }
}
