package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowerReadsTest extends EngineScenario {
    @Override
    EngineSettings settings() {
        return EngineSettings.withBudgets(100 << 20, 1 << 10, 1 << 20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"healthy", "stale", "dead", "hung"})
    void followersServeMissesForASlowDiskThoughOneOfThemIs(String state) {
        load(3_000, (steps, number) -> steps.put(DISK, row(numbered(number), 1)));
        cluster.runFor(SECOND);
        SimulatedNode troubled = follower();
        switch (state) {
            case "stale" -> troubled.tableDisk().hang(FOR_EVER, false);
            case "dead" -> troubled.kill();
            case "hung" -> troubled.tableDisk().hang(FOR_EVER, true);
            default -> {}
        }
        load(3_000, (steps, number) -> steps.put(DISK, row(numbered(number), 2)));
        // Until the recent writes are forgotten.
        cluster.runFor(2 * SECOND);
        manager().tableDisk().hang(3 * SECOND, true);

        List<CompletableFuture<Result>> reads = many(
                3_000,
                number -> db.runAsync(steps(steps -> {
                    steps.get(DISK, id(numbered(number))).expect(with("count", 2));
                    steps.put(MEMORY, row(numbered(number), 1));
                })));
        cluster.runFor(SECOND);

        assertThat(reads).filteredOn(read -> !read.isDone()).hasSizeBetween(1, 512);
        await(allOf(reads));
    }
}
