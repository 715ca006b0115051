package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.concat;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Reads;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Time;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that are each within every limit, and together would fill the heap or keep the loop from its peers. */
class OverloadTest extends EngineScenario {
    private static final byte[] MEBIBYTE = new byte[1 << 20];

    @ParameterizedTest
    @ValueSource(strings = {"transaction", "read on the manager", "read on a follower"})
    void aBurstOfLongScansIsSpreadOverManyPasses(String kind) {
        load(10_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        Prepared scan = steps(steps -> steps.scan(Scan.of(MEMORY).limit(10_000)).quiet())
                .prepare();
        SimulatedNode server = kind.endsWith("follower") ? follower() : manager();
        await(on(server).reads().getAsync(MEMORY, id("a")));

        CompletableFuture<Void> scans = allOf(many(
                200,
                _ -> kind.equals("transaction")
                        ? db.runAsync(scan, Arguments.none())
                        : on(server).reads().runAsync(scan, Arguments.none())));

        assertThat(greatestRiseInAPass(server, status -> status.totals().reads(), scans::isDone))
                .isBetween(1L, 15L);
        await(scans);
    }

    @Test
    void oneLongScanFromEachOfManyClientsIsSpreadOverManyPasses() {
        load(10_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        Steps scan = steps(steps ->
                many(7, _ -> steps.scan(Scan.of(MEMORY).limit(10_000)).quiet()));
        List<Twinlog> clients = many(40, _ -> connectWithoutRetries());
        SimulatedNode manager = manager();
        manager.pause();
        CompletableFuture<Void> scans =
                allOf(clients.stream().map(client -> client.runAsync(scan)).toList());
        cluster.runFor(5 * MILLISECOND);
        manager.resume();

        assertThat(greatestRiseInAPass(manager, status -> status.totals().reads(), scans::isDone))
                .isBetween(1L, 4L);
        await(scans);
    }

    @Test
    void longTransactionsThatOneLockHeldUpAreSpreadOverManyPasses() {
        load(10_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        OpenTransaction holder = begin();
        holder.tx().add(MEMORY, id("a"), "count", 1);
        await(holder.tx().getAsync(MEMORY, id("a")));
        CompletableFuture<Void> scans =
                allOf(many(20, _ -> begin().tx().scanAsync(Scan.of(MEMORY).limit(10_000))));
        cluster.await("all wait", () -> status(manager()).waiting() == 21);

        var _ = holder.commit();

        assertThat(greatestRiseInAPass(manager(), status -> status.totals().reads(), scans::isDone))
                .isBetween(1L, 4L);
        await(scans);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resultsThatWaitForTheLogAreBounded(boolean asReads) {
        run(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        Prepared get = steps(steps -> steps.get(MEMORY, id("large"))).prepare();
        Twinlog client = connectWithoutRetries().onNode(manager().seat().address());
        SimulatedNode manager = manager();
        long before = status(manager).totals().reads();
        cluster.nodesExcept(List.of(manager)).forEach(SimulatedNode::pause);

        for (int i = 0; i < 80; i++) {
            var _ = asReads ? client.reads().runAsync(get, Arguments.none()) : client.runAsync(get, Arguments.none());
            cluster.runFor(MILLISECOND);
        }

        assertThat(status(manager).totals().reads() - before).isBetween(1L, 34L);
    }

    @Test
    void smallTransactionsAreTakenWhileLargeResultsFillTheBacklog() {
        run(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        Twinlog greedy = connectWithoutRetries();
        Twinlog modest = connectWithoutRetries();
        SimulatedNode manager = manager();
        long before = status(manager).totals().reads();
        long position = manager.node().engine().stillMemory().position();
        cluster.nodesExcept(List.of(manager)).forEach(SimulatedNode::pause);
        CompletableFuture<Void> gets = allOf(many(40, _ -> {
            cluster.runFor(MILLISECOND);
            return greedy.runAsync(steps(steps -> steps.get(MEMORY, id("large"))));
        }));

        CompletableFuture<Result> small = increment(modest, "a", MEMORY);
        cluster.runFor(5 * MILLISECOND);
        assertThat(status(manager).totals().reads() - before).isBetween(1L, 34L);
        assertThat(manager.node().engine().stillMemory().position()).isEqualTo(position + 1);
        cluster.nodes().forEach(SimulatedNode::resume);
        await(small);
        await(gets);
    }

    @Test
    void aClientsBacklogOfLongScansDoesNotHoldUpAnothersFew() {
        load(10_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        Prepared scan = steps(steps ->
                        many(7, _ -> steps.scan(Scan.of(MEMORY).limit(10_000)).quiet()))
                .prepare();
        Twinlog modest = connectWithoutRetries();
        SimulatedNode manager = manager();
        long before = status(manager).totals().reads();
        var _ = many(400, _ -> db.runAsync(scan, Arguments.none()));
        assertThat(cluster.world().runUntil(() -> status(manager).totals().reads() > before, SECOND))
                .isTrue();

        await(allOf(many(5, _ -> modest.runAsync(scan, Arguments.none()))));

        assertThat(status(manager).totals().reads() - before).isLessThan(150);
    }

    @Test
    void theManagerQueuesLittleForAClientThatIsNotReading() {
        run(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        OpenTransaction holder = begin(cluster.connect());
        await(holder.tx().getAsync(MEMORY, id("locked")));
        CompletableFuture<Void> calls = allOf(many(
                150,
                _ -> db.runAsync(steps(steps -> {
                    steps.delete(MEMORY, id("locked"));
                    steps.get(MEMORY, id("large"));
                }))));
        cluster.await("all wait", () -> status(manager()).waiting() == 151);
        stallReplies(50 * MILLISECOND);

        await(holder.commit());
        cluster.runFor(40 * MILLISECOND);

        assertThat(process().openSockets()).allMatch(socket -> socket.otherEnd().unsentBytes() < 40 << 20);
        await(calls);
    }

    @Test
    void aFollowerQueuesLittleForAClientThatIsNotReading() {
        run(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        Reads reads = on(follower()).reads();
        await(reads.getAsync(MEMORY, id("a")));
        stallReplies(50 * MILLISECOND);

        CompletableFuture<Void> gets = allOf(many(50, _ -> reads.getAsync(MEMORY, id("large"))));
        cluster.runFor(40 * MILLISECOND);

        assertThat(process().openSockets()).allMatch(socket -> socket.otherEnd().unsentBytes() < 3L * MEBIBYTE.length);
        await(gets);
    }

    @Test
    void clientsThatDieWithLargeResultsUnconfirmedNeitherFillTheHeapNorStopOthers() {
        run(steps -> steps.put(MEMORY, id("large").and("data", MEBIBYTE)));
        Steps large = steps(steps -> {
            many(10, _ -> steps.get(MEMORY, id("large")));
            steps.put(MEMORY, id("a"));
        });

        for (int i = 0; i < 12; i++) {
            var _ = connectWithoutRetries().runAsync(large);
            cluster.runFor(200 * Time.MICROSECOND);
            cluster.clients().getLast().task().pause();
            cluster.runFor(20 * MILLISECOND);
        }

        assertThat(follower().node().engine().memory().outcomes().unconfirmedBytes())
                .isBetween(10L << 20, 2 * settings().pendingBytes());
        await(increment(connectWithoutRetries(), "b", MEMORY));
    }

    @Test
    void theLocksOfAllTransactionsTogetherAreBounded() {
        Prepared gets = steps(steps -> many(
                        1000,
                        number -> steps.get(MEMORY, with("id", concat(arg(0), value(numbered(number)))))
                                .quiet()))
                .prepare();

        CompletableFuture<Void> all = allOf(many(10, number -> {
            cluster.runFor(10 * MILLISECOND);
            return begin().tx().runAsync(gets, Arguments.of(number + "x".repeat(8000)));
        }));

        assertFails(all, ErrorCode.OVERLOADED, "locks");
        cluster.runFor(3 * SECOND);
        assertNothingIsLocked();
    }

    @Test
    void theLineForOneRowIsBoundedAndAllInItCommit() {
        Twinlog client = connectWithoutRetries().withTimeout(Duration.ofMinutes(1));
        await(increment(client, "hot", DISK));
        OpenTransaction holder = begin();
        await(holder.tx().getAsync(DISK, id("hot")));

        List<CompletableFuture<Result>> calls = many(5000, _ -> increment(client, "hot", DISK));
        cluster.runFor(500 * MILLISECOND);
        await(holder.commit());

        assertFails(allOf(calls), ErrorCode.OVERLOADED, "wait");
        long committed =
                calls.stream().filter(call -> !call.isCompletedExceptionally()).count();
        assertThat(committed).isGreaterThan(1000);
        assertThat(count(DISK, "hot")).isEqualTo(1 + committed);
        assertNothingIsLocked();
    }

    @Test
    void thousandsOfWaitersForOneMemoryRowAllCommit() {
        OpenTransaction holder = begin();
        await(holder.tx().getAsync(MEMORY, id("hot")));
        CompletableFuture<Void> writes = allOf(many(10_000, _ -> increment(db, "hot", MEMORY)));
        assertWaits(writes);

        await(holder.commit());
        await(writes);

        assertThat(count(MEMORY, "hot")).isEqualTo(10_000);
    }

    @Test
    void largePreparedProgramsOfAllConnectionsTogetherAreBounded() {
        IntFunction<Prepared> large = number -> steps(steps -> many(
                        3,
                        part -> steps.put(MEMORY, id(number + "/" + part).and("data", MEBIBYTE))
                                .quiet()))
                .prepare();
        many(5, number -> await(cluster.connect().runAsync(large.apply(number), Arguments.none())));

        assertFails(
                connectWithoutRetries().runAsync(large.apply(5), Arguments.none()),
                ErrorCode.OVERLOADED,
                "prepared programs");
        await(cluster.connect().runAsync(large.apply(5), Arguments.none()));
        assertThat(status(manager()).callers().get("programs").usedBytes()).isLessThan(16L << 20);
        await(db.runAsync(steps(steps -> steps.put(MEMORY, id("a"))).prepare(), Arguments.none()));
        cluster.clients().get(1).task().kill();
        await(connectWithoutRetries().runAsync(large.apply(5), Arguments.none()));
    }

    @Test
    void aColdRowDoesNotWaitBehindLongDiskScans() {
        load(2000, (steps, number) -> steps.put(DISK, id(numbered(number))));
        reset();
        run(steps -> steps.get(MEMORY, id("a")));
        // One client's window may hold half of the scans back, and its own row behind them.
        List<Twinlog> scanners = many(4, _ -> connectWithoutRetries());
        manager().tableDisk().setLongestFlush(20 * MILLISECOND);
        Steps scan = steps(steps -> steps.scan(Scan.of(DISK)).quiet());
        var _ = many(2000, number -> scanners.get(number % scanners.size()).runAsync(scan));
        cluster.await("the scans wait for the disk", () -> status(manager()).waiting() > 1800);

        run(steps -> steps.get(DISK, id(numbered(7))));

        assertThat(status(manager()).waiting()).isGreaterThan(1500);
    }

    @Test
    void fetchesOfRequestsThatHaveEndedAreNotCarriedOut() {
        run(steps -> steps.put(DISK, id("a")));
        reset();
        run(steps -> steps.get(MEMORY, id("a")));
        manager().tableDisk().setLongestFlush(20 * MILLISECOND);
        manager().tableDisk().hang(SECOND, true);
        Steps scan = steps(steps -> steps.scan(Scan.of(DISK)));
        assertFails(allOf(many(5000, _ -> db.withTimeout(Duration.ofMillis(800)).runAsync(scan))), ErrorCode.TIMED_OUT);
        cluster.runFor(300 * MILLISECOND);

        await(db.withTimeout(Duration.ofMillis(150)).runAsync(scan));
    }

    @Test
    void coldRowsWithExpectationsAreFetchedTogether() {
        load(1000, (steps, number) -> steps.put(DISK, row(numbered(number), number)));
        reset();
        run(steps -> steps.get(MEMORY, id("a")));
        long start = cluster.world().now();

        run(steps -> many(1000, number -> steps.get(DISK, id(numbered(number))).expect(with("count", number))));

        assertThat(cluster.world().now() - start).isLessThan(20 * MILLISECOND);
    }

    @Test
    void largeDiskRowsAreFetchedAFewAtATime() {
        many(
                24,
                number -> run(
                        steps -> steps.put(DISK, row(numbered(number), number).and("data", MEBIBYTE))));
        reset();

        Result result = run(steps -> many(
                24,
                number -> steps.get(DISK, id(numbered(number)))
                        .expect(with("count", number))
                        .quiet()));

        assertThat(result.epoch()).isEqualTo(2);
        assertThat(status(manager()).cacheMisses())
                .as("some rows are asked for again")
                .isGreaterThan(24);
    }

    @Test
    void aRunThatHasToSearchThroughTooManyLocksIsRefused() {
        Prepared ranges = steps(steps -> many(
                        1000,
                        number -> steps.scan(Scan.of(MEMORY)
                                        .from(id(numbered(number)))
                                        .to(id(numbered(number + 1))))
                                .quiet()))
                .prepare();
        many(4, _ -> await(begin().tx().runAsync(ranges, Arguments.none())));

        assertFails(
                connectWithoutRetries()
                        .runAsync(steps(steps -> many(
                                5000,
                                number -> steps.put(MEMORY, id("z" + number)).quiet()))),
                ErrorCode.OVERLOADED,
                "locks");

        await(increment(db, "z", MEMORY));
    }
}
