package io.twinlog.simulation.engine;

import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static java.util.stream.Collectors.averagingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.core.manager.EngineSettings;
import io.twinlog.core.port.HeapGauge;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is refused, and what is still served, while large requests crowd a node. */
class FullHeapTest extends EngineScenario {
    private static final byte[] LARGE = new byte[100_000];

    private long largestTaken = Long.MAX_VALUE;

    @Override
    EngineSettings settings() {
        return EngineSettings.DEFAULT.with(bytes -> bytes <= largestTaken);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void largeWorkIsRefusedWholeAndSmallWorkIsTaken(String table) {
        run(steps -> steps.put(table, id("large").and("data", LARGE)));
        Twinlog client = connectWithoutRetries();
        Steps get = steps(steps -> steps.get(table, id("large")));
        largestTaken = HeapGauge.SMALL_BYTES;

        assertFails(client.runAsync(largeIncrement(table)), ErrorCode.OVERLOADED, "heap");
        assertFails(client.runAsync(get), ErrorCode.OVERLOADED, "heap");
        assertFails(client.reads().getAsync(table, id("large")), ErrorCode.OVERLOADED, "heap");
        await(increment(client, "a", table));

        assertThat(count(table, "a")).isOne();
        assertNothingIsLocked();
    }

    @Test
    void aRefusedCallIsRetriedUntilThereIsRoom() {
        largestTaken = -1;
        CompletableFuture<Result> small = increment(db, "a", MEMORY);
        assertWaits(small);

        largestTaken = Long.MAX_VALUE;

        await(small);
        assertThat(count(MEMORY, "a")).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aCallThatHasCommittedIsNeverRefused(String table) {
        stallReplies(FOR_EVER);
        CompletableFuture<Result> call = db.withTimeout(Duration.ofSeconds(5)).runAsync(largeIncrement(table));
        cluster.runFor(100 * MILLISECOND);
        assertThat(call).isNotDone();

        largestTaken = -1;
        process().openSockets().forEach(socket -> socket.sever(0));

        await(call);
        largestTaken = Long.MAX_VALUE;
        assertThat(count(table, "a")).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShortCallDoesNotWaitForARoundOfLongOnes(boolean asReads) {
        load(10_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        Prepared scan = steps(steps ->
                        many(7, _ -> steps.scan(Scan.of(MEMORY).limit(10_000)).quiet()))
                .prepare();
        Prepared get = steps(steps -> steps.get(MEMORY, id("a"))).prepare();
        SimulatedNode manager = manager();
        List<Twinlog> crowd = many(40, _ -> connectWithoutRetries());
        crowd.forEach(client -> await(call(client, scan, manager, asReads)));
        Twinlog modest = connectWithoutRetries();
        await(call(modest, get, manager, asReads));
        // A simulated scan takes no time, so a slow answer would count as dozens of them.
        cluster.network().setWeather(new Network.Weather(20 * MICROSECOND, 0, 0, 0));

        List<Long> runsUntilAnswer = many(5, _ -> {
            manager.pause();
            var scans = crowd.stream()
                    .flatMap(client -> many(3, _ -> call(client, scan, manager, asReads)).stream())
                    .toList();
            cluster.runFor(5 * MILLISECOND);
            long runs = resumeAndCountRunsUntil(call(modest, get, manager, asReads), manager);
            await(allOf(scans));
            return runs;
        });

        assertThat(runsUntilAnswer).allMatch(runs -> runs >= 1 && runs <= 14);
        assertThat(runsUntilAnswer.stream().collect(averagingLong(runs -> runs)))
                .isLessThanOrEqualTo(11);
    }

    private long resumeAndCountRunsUntil(CompletableFuture<Result> answer, SimulatedNode paused) {
        cluster.runFor(5 * MILLISECOND);
        assertThat(answer).isNotDone();
        long before = status(paused).totals().reads();
        paused.resume();
        assertThat(cluster.world().runUntil(answer::isDone, SECOND)).isTrue();
        long runs = status(paused).totals().reads() - before;
        await(answer);
        return runs;
    }

    private static CompletableFuture<Result> call(
            Twinlog client, Prepared program, SimulatedNode manager, boolean asRead) {
        return asRead
                ? client.onNode(manager.seat().address()).reads().runAsync(program, Arguments.none())
                : client.runAsync(program, Arguments.none());
    }

    private static Steps largeIncrement(String table) {
        return steps(steps -> {
            steps.add(table, id("a"), "count", value(1));
            steps.put(table, id("other").and("data", LARGE));
        });
    }
}
