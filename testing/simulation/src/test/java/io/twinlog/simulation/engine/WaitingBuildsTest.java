package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Scan;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes of a memory table that wait behind another build take no room until their own builds have checked it. */
class WaitingBuildsTest extends EngineScenario {
    private static final int ROWS = 600;
    private static final long LIMIT = 1 << 20;

    @Override
    EngineSettings settings() {
        return EngineSettings.withBudgets(1 << 20, 1 << 20, 1 << 20);
    }

    private void startIndex(String table, String name, String column) {
        await(db.tables().startIndexAsync(table, new IndexDefinition(name, List.of(column), false)));
    }

    private List<Index.State> states() {
        return await(db.tables().schemaAsync()).table("later").indexes().stream()
                .filter(index -> !index.definition().name().equals("old"))
                .map(Index::state)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherACopyNorADroppedIndexMakesTheirEntries(boolean copy) {
        create(counters(memoryTable("later")));
        await(db.tables().createIndexAsync("later", new IndexDefinition("old", List.of("count"), false)));
        load(
                ROWS,
                (steps, number) ->
                        steps.put("later", row(numbered(number), number).and("data", new byte[500])));
        load(10_000, (steps, number) -> steps.put(DISK, id(numbered(number))).quiet());
        startIndex(DISK, "slow", "count");
        OpenTransaction obstacle = begin();
        await(obstacle.tx().getForUpdateAsync(DISK, id(numbered(9999))));
        startIndex("later", "fits", "count");
        for (int i = 0; i < 4; i++) {
            startIndex("later", "large" + i, "data");
        }
        run(steps -> steps.put("later", row(numbered(0), -1)));
        SimulatedNode node = follower();

        if (copy) {
            node.kill();
            node.start();
            cluster.awaitReady(cluster.nodes());
        } else {
            await(db.tables().dropIndexAsync("later", "old"));
            cluster.runFor(300 * MILLISECOND);
        }

        assertThat(states()).containsOnly(Index.State.BUILDING);
        assertThat(status(node).memoryUsedBytes()).isLessThan(LIMIT);
        await(obstacle.commit());
        cluster.runFor(3 * SECOND);
        assertThat(states())
                .startsWith(Index.State.READY)
                .endsWith(Index.State.FAILED)
                .doesNotContain(Index.State.BUILDING);
        assertThat(await(on(node).reads()
                                .scanAsync(Scan.of("later").index("fits").limit(2 * ROWS)))
                        .rows())
                .hasSize(ROWS);
    }
}
