package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.server.cluster.ClusterSettings.Sizes;
import io.twinlog.server.manager.EngineSettings;
import io.twinlog.server.node.NodeSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes and clients that have been left behind. */
class CatchUpTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void votersBeyondTheWindowCatchUpWhenNothingCanCommitWithoutThem(int seats) {
        try (SimulatedCluster cluster = SimulatedCluster.start(
                1,
                seats,
                node -> new NodeSettings(
                        node.with(new Sizes(2000, 200, 4000, 1 << 20, 1 << 20, 1 << 20)), EngineSettings.DEFAULT))) {
            Twinlog db = connectAndCreateTables(cluster);
            SimulatedNode leader = cluster.awaitLeader();
            List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
            cluster.isolate(followers.subList(0, seats / 2));
            for (int i = 0; i < 300; i++) {
                cluster.await(increment(db, "a", MEMORY));
            }
            cluster.runFor(SECOND);
            followers.subList(seats / 2, seats - 1).forEach(SimulatedNode::cutPower);
            var uncommitted = increment(db, "a", MEMORY);
            cluster.runFor(SECOND / 100);
            cluster.network().heal();

            assertThat(cluster.await(uncommitted).epoch()).isEqualTo(1);
            assertThat(cluster.await(count(db, "a", MEMORY))).isEqualTo(301);
            assertThat(cluster.world().trace().counts()).containsKey("Copying the memory tables from {}");
        }
    }

    @Test
    void aConnectedClientOutlivesEverySeatThatItWasToldOf() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3)) {
            Twinlog db = connectAndCreateTables(cluster);
            List<SimulatedNode> old = cluster.nodes();
            SimulatedNode leader = cluster.awaitLeader();
            List<SimulatedNode> next = List.of(leader, cluster.addJoiner(old), cluster.addJoiner(old));
            next.forEach(SimulatedNode::start);
            assertThat(cluster.await(cluster.changeSeats(leader, next)).done()).isTrue();
            cluster.runFor(SECOND);
            old.forEach(SimulatedNode::kill);

            assertThat(cluster.await(increment(db, "a", MEMORY)).epoch()).isEqualTo(1);
        }
    }
}
