package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lock manager and a bare majority die together, just after a disk commit that only they may have. */
class PowerCutTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void whicheverMajorityDiesTheSurvivorThatWarmsUpTakesTheLead(long seed) {
        try (SimulatedCluster cluster = SimulatedCluster.start(seed, 9)) {
            for (int cut = 0; cut < 2; cut++) {
                cluster.runFor(2 * SECOND);
                List<SimulatedNode> dying = cluster.world().dice().some(cluster.nodes(), 5);
                dying.forEach(SimulatedNode::kill);
                cluster.runFor(2 * SECOND);
                List<SimulatedNode> warming = firstSurvivors(cluster, dying);
                dying.forEach(SimulatedNode::start);
                cluster.awaitReady(cluster.nodes());

                assertThat(warming).containsExactly(cluster.awaitLeader());
            }
        }
    }

    private static List<SimulatedNode> firstSurvivors(SimulatedCluster cluster, List<SimulatedNode> dead) {
        return cluster.nodesExcept(dead).stream()
                .filter(node -> node.node().isFirstSurvivor())
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 5", "4, 5", "5, 9", "6, 9"})
    void aNodeThatKeptRunningLeadsTheNewEpoch(long seed, int seats) {
        try (SimulatedCluster cluster = SimulatedCluster.start(seed, seats)) {
            Twinlog db = Scripts.connectAndCreateTables(cluster);
            List<SimulatedNode> dying = new ArrayList<>(List.of(cluster.awaitLeader()));
            dying.addAll(cluster.nodesExcept(dying).subList(0, seats / 2));
            cluster.isolate(cluster.nodesExcept(dying));
            cluster.await(increment(db, "row", DISK));
            dying.forEach(SimulatedNode::kill);
            cluster.heal();
            cluster.runFor(2 * SECOND);

            List<SimulatedNode> warming = firstSurvivors(cluster, dying);
            long restarted = cluster.world().now();
            dying.forEach(SimulatedNode::start);
            cluster.await(increment(db, "row", MEMORY));
            assertThat(cluster.world().now() - restarted).isLessThan(SECOND);
            assertThat(cluster.awaitLeader()).isNotIn(dying);
            assertThat(warming).containsExactly(cluster.awaitLeader());
        }
    }
}
