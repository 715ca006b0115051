package io.twinlog.simulation.engine;

import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One piece of work keeps a node's loop away for longer than a leader may be silent. */
class LongPassesTest extends EngineScenario {
    private static final int STEPS = 9990;

    private CompletableFuture<Result> runLargeRequest(String table) {
        return db.withTimeout(Duration.ofMinutes(1))
                .runAsync(steps(steps -> many(
                        STEPS, _ -> steps.add(table, id("a"), "count", value(1)).quiet())));
    }

    /** Makes the large request cost so much wherever it runs. */
    private void setCost(long nanos) {
        long rows = manager().node().workers().stream()
                .mapToLong(worker -> -worker.workDone())
                .sum();
        await(runLargeRequest(MEMORY));
        rows += manager().node().workers().stream()
                .mapToLong(worker -> worker.workDone())
                .sum();
        for (SimulatedNode node : cluster.nodes()) {
            node.setNanosPerRow(nanos / rows);
        }
    }

    private long tenureOf(SimulatedNode node) {
        return node.node().cluster().leadership();
    }

    @ParameterizedTest
    @CsvSource({"3, in_memory", "3, on_disk", "9, in_memory"})
    void requestsThatRunForThreeSecondsCauseNoElection(int seats, String table) {
        restartWith(seats, FeatureLevel.HIGHEST);
        setCost(3 * SECOND);
        SimulatedNode leader = manager();
        long tenure = tenureOf(leader);
        long start = cluster.world().now();

        many(3, _ -> await(runLargeRequest(table)));

        assertThat(cluster.world().now() - start).isGreaterThan(8 * SECOND);
        assertThat(tenureOf(leader)).as("the first leader's tenure").isEqualTo(tenure);
    }

    @Test
    void norDoFollowersThatAllTakeAsLongToApplyOne() {
        SimulatedNode leader = manager();
        long tenure = tenureOf(leader);

        cluster.nodesExcept(List.of(leader)).forEach(node -> node.life().task().spend(3 * SECOND));

        await(increment(db, "a", MEMORY));
        assertThat(tenureOf(leader)).as("the first leader's tenure").isEqualTo(tenure);
    }

    @Test
    void aLockManagerThatComputesForEverIsReplaced() {
        SimulatedNode leader = manager();

        leader.life().task().spend(FOR_EVER);

        assertIsReplacedWithin(leader, 6 * SECOND);
    }

    @Test
    void oneThatFreezesInTheMiddleIsReplacedAsSoonAsEver() {
        SimulatedNode leader = manager();
        leader.life().task().spend(FOR_EVER);
        cluster.runFor(SECOND);

        leader.pause();

        assertIsReplacedWithin(leader, 700 * MILLISECOND);
    }

    private void assertIsReplacedWithin(SimulatedNode leader, long nanos) {
        cluster.runFor(nanos);
        assertThat(cluster.nodesExcept(List.of(leader))).anyMatch(node -> tenureOf(node) != 0);
    }

    @Test
    @KnownBug(journal = "small-steps-on-wide-rows-froze-every-node", failsWith = "the small call's milliseconds")
    void aSmallCallDoesNotWaitForALargeRequest() {
        Twinlog other = cluster.connect();
        await(increment(other, "b", MEMORY));
        setCost(2 * SECOND);
        var _ = runLargeRequest(MEMORY);
        cluster.runFor(100 * MILLISECOND);
        long start = cluster.world().now();

        await(increment(other, "b", MEMORY));

        assertThat((cluster.world().now() - start) / MILLISECOND)
                .as("the small call's milliseconds")
                .isLessThan(500);
    }
}
