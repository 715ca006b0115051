package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.node.activity.Sample;
import io.twinlog.node.activity.Samples;
import io.twinlog.node.activity.SlowCall;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.transactions.execute.RunOutline.Kind;
import io.twinlog.transactions.execute.RunOutline.Use;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** What the lock manager samples of its calls, and what it says of the slow ones. */
class ActivityTest extends EngineScenario {
    private List<Sample> samples() {
        List<Sample> all = new ArrayList<>();
        manager().node().activity().recentSamples().forEach(all::add);
        return all;
    }

    private double estimate(Predicate<Use> test) {
        return samples().stream()
                .filter(sample ->
                        sample.isFirst() && sample.outline().uses().stream().anyMatch(test))
                .mapToDouble(Sample::weight)
                .sum();
    }

    private List<SlowCall> slowCalls(String program) {
        return manager().node().activity().slowCalls.all().stream()
                .filter(call -> call.outline().program().equals(program))
                .toList();
    }

    private static String longestWaitOf(SlowCall call) {
        return Collections.max(call.spentNanos().entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    @Test
    void fewCallsAreCountedExactlyAndForgottenInTime() {
        cluster.runFor(2 * Samples.SECONDS * SECOND);
        for (int i = 0; i < 7; i++) {
            await(increment(db, "a", MEMORY, DISK));
        }

        assertThat(estimate(use -> use.equals(new Use(DISK, Kind.WRITE, 1, "\"a\""))))
                .isEqualTo(7);
        cluster.runFor((Samples.SECONDS + 1) * SECOND);
        assertThat(estimate(use -> use.table().equals(DISK))).isZero();
    }

    @Test
    void aBusyKeyAndARareScanStandOutOfAFloodInBoundedRoom() {
        load(5000, (steps, number) -> steps.put(MEMORY, row(numbered(number), 0)));
        cluster.runFor(2 * Samples.SECONDS * SECOND);
        for (int round = 0; round < 60; round++) {
            int base = 1000 * round;
            await(allOf(many(1000, i -> increment(db, i % 4 == 0 ? "busy" : numbered((base + i) % 5000), MEMORY))));
            if (round % 20 == 10) {
                run(steps -> steps.count(Scan.of(MEMORY)));
            }
            cluster.runFor(100 * MILLISECOND);
        }

        assertThat(estimate(use -> use.key().equals("\"busy\""))).isCloseTo(15_000, withinPercentage(25));
        assertThat(estimate(use -> use.kind() == Kind.RANGE)).isCloseTo(3, withinPercentage(25));
        assertThat(samples()).hasSizeLessThan(5000);
    }

    @Test
    void aLongProgramIsNamedInShort() {
        load(1000, (steps, number) -> steps.put(MEMORY, row(numbered(number), 0)));

        Sample sample = samples().stream()
                .filter(one -> one.outline().program().equals("put in_memory ×1000"))
                .findAny()
                .orElseThrow();
        assertThat(sample.outline().uses()).hasSizeLessThan(20);
        assertThat(sample.outline().uses().stream().mapToInt(Use::steps).sum()).isEqualTo(1000);
    }

    @Test
    void aCallThatWaitedForALockNamesItsHolder() {
        OpenTransaction holder = begin();
        await(holder.tx().getForUpdateAsync(MEMORY, id("a")));
        Twinlog other = cluster.connect();
        CompletableFuture<Result> waiting = increment(other, "a", MEMORY);
        assertWaits(waiting);
        assertFails(increment(other.withTimeout(Duration.ofMillis(50)), "a", MEMORY, MEMORY), ErrorCode.TIMED_OUT);
        await(holder.commit());
        await(waiting);

        assertThat(manager().node().activity().slowCalls.all().stream().filter(call -> call.blocker() != null))
                .allSatisfy(call -> {
                    assertThat(longestWaitOf(call)).isEqualTo("a lock");
                    assertThat(call.blocker()).isNotEqualTo(call.origin());
                    assertThat(call.spentNanos().values().stream()
                                    .mapToLong(nanos -> nanos)
                                    .sum())
                            .isEqualTo(call.nanos());
                })
                .extracting(SlowCall::outcome)
                .containsExactlyInAnyOrder("ok", "timed_out");
    }

    @Test
    void aSlowFlushIsBlamedOnTheDiskLog() {
        hangFlushes(300 * MILLISECOND);
        run(steps -> steps.put(DISK, row("a", 1)));

        assertThat(slowCalls("put on_disk")).singleElement().satisfies(call -> {
            assertThat(longestWaitOf(call)).isEqualTo("the disk log");
            assertThat(call.nanos()).isGreaterThan(200 * MILLISECOND);
        });
    }

    @Test
    void slowFollowersAreBlamedOnTheMemoryLog() {
        run(steps -> steps.put(MEMORY, row("a", 1)));
        assertThat(slowCalls("put in_memory")).isEmpty();
        var followers = cluster.nodesExcept(List.of(manager()));
        followers.forEach(node -> node.pause());
        CompletableFuture<Result> late = db.runAsync(steps(steps -> steps.put(MEMORY, row("a", 2))));
        cluster.runFor(40 * MILLISECOND);
        followers.forEach(node -> node.resume());
        await(late);

        assertThat(slowCalls("put in_memory")).map(ActivityTest::longestWaitOf).containsExactly("the memory log");
    }

    @Test
    void onlyTheFirstStepsOfALongRunHaveTheirKeysShown() {
        cluster.runFor(2 * Samples.SECONDS * SECOND);
        run(steps -> {
            many(5000, _ -> steps.get(MEMORY, id("same")).quiet());
            steps.put(MEMORY, row("last", 1));
        });

        assertThat(samples().stream().flatMap(sample -> sample.outline().uses().stream()))
                .contains(new Use(MEMORY, Kind.READ, 32, "\"same\""), new Use(MEMORY, Kind.READ, 4968, ""));
    }
}
