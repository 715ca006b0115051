package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.core.node.NodeSettings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A seat that has been removed is never needed again. */
class RemovedSeatsTest {
    /** The power cut takes the new roster from the tables, so that only the log has it. */
    @ParameterizedTest
    @CsvSource({"1,3,1", "2,3,1", "3,3,1", "1,2,1", "1,5,2", "1,5,3"})
    void aPowerCutJustAfterTheRemovalLeavesNobodyWaitingForIt(long seed, int before, int after) {
        try (SimulatedCluster cluster = SimulatedCluster.start(seed, before)) {
            Twinlog db = connectAndCreateTables(cluster);
            cluster.await(increment(db, "a", DISK));
            List<SimulatedNode> kept = cluster.nodes().subList(before - after, before);
            assertThat(cluster.await(cluster.changeSeats(kept.getFirst(), kept)).done())
                    .isTrue();

            cluster.nodes().forEach(SimulatedNode::cutPower);
            for (SimulatedNode node : kept) {
                NodeSettings was = node.settings();
                node.setSettings(new NodeSettings(was.cluster().withSeats(SimulatedCluster.seats(kept)), was.engine()));
                node.start();
            }

            cluster.awaitReady(kept);
            assertThat(cluster.await(count(cluster.connect(), "a", DISK))).isEqualTo(1);
        }
    }
}
