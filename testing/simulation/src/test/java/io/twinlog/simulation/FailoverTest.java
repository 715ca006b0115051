package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5, 9})
    void killingTheLockManagerLosesNothingAndKeepsTheEpoch(int seats) {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, seats)) {
            Twinlog db = connectAndCreateTables(cluster);
            cluster.await(increment(db, "a", MEMORY, DISK));
            cluster.awaitLeader().kill();
            assertThat(cluster.await(increment(db, "a", MEMORY)).epoch()).isEqualTo(1);
            assertThat(cluster.await(count(db, "a", MEMORY))).isEqualTo(2);
            assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 9})
    void restartingAMajorityEmptiesOnlyTheMemoryTables(int seats) {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, seats)) {
            Twinlog db = connectAndCreateTables(cluster);
            cluster.await(increment(db, "a", MEMORY, DISK));
            cluster.nodes().subList(0, seats / 2 + 1).forEach(SimulatedNode::cutPower);
            cluster.nodes().forEach(SimulatedNode::start);
            assertThat(cluster.await(count(db, "a", MEMORY))).isZero();
            assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(1);
            assertThat(db.epoch()).isEqualTo(2);
        }
    }
}
