package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.ports.Coverage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that fill at the worst moment. */
class FillingDisksTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 10, 12, 15, 20, 30, 50, 100, 200, 400, 420, 450})
    void aRestartedNodeDeposesNoLeaderWhileAWitnessCannotFlush(int delayMillis) {
        try (SimulatedCluster cluster = SimulatedCluster.start(delayMillis, 5)) {
            Twinlog db = connectAndCreateTables(cluster);
            List<SimulatedNode> followers = cluster.nodesExcept(List.of(cluster.awaitLeader()));
            followers.subList(0, 2).forEach(SimulatedNode::kill);
            cluster.runFor(SECOND);

            followers.getFirst().start();
            cluster.runFor(delayMillis * MILLISECOND);
            followers.getLast().logDisk().setFull(true);
            cluster.runFor(15 * SECOND);

            cluster.await(increment(db, "a", MEMORY));
            assertThat(cluster.await(count(db, "a", MEMORY))).isOne();
        }
    }

    /** A negative delay stands for a moment before the hand-over. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1, 2, 3, 4, 5, 6, 8, 10, 15, 30})
    void memoryTransactionsGoOnIfTheOtherDisksFillDuringTheHandOver(int delayMillis) {
        try (SimulatedCluster cluster = SimulatedCluster.start(delayMillis, 3)) {
            Twinlog db = connectAndCreateTables(cluster);
            cluster.await(increment(db, "a", DISK, MEMORY));
            cluster.nodes().forEach(node -> node.logDisk().setReserve(32));

            cluster.awaitLeader().logDisk().setFull(true);
            var _ = increment(db, "b", DISK);
            if (delayMillis >= 0) {
                assertThat(cluster.world()
                                .runUntil(() -> cluster.world().trace().count(Coverage.LEAD_HANDED_OVER) > 0, SECOND))
                        .isTrue();
                cluster.runFor(delayMillis * MILLISECOND);
            }
            cluster.nodes().forEach(node -> node.logDisk().setFull(true));
            cluster.runFor(20 * SECOND);

            cluster.await(increment(db, "a", MEMORY));
            assertThat(cluster.await(count(db, "a", DISK))).isOne();
            cluster.nodes().forEach(node -> node.logDisk().setFull(false));
            cluster.awaitReady(cluster.nodes());
            assertThat(cluster.await(count(db, "a", MEMORY))).isEqualTo(2);
            assertThat(cluster.verify().flawless()).isTrue();
        }
    }
}
