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

/** The lock manager and a bare majority die together, just after a disk commit that only they may have. */
class PowerCutTest {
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

            long restarted = cluster.world().now();
            dying.forEach(SimulatedNode::start);
            cluster.await(increment(db, "row", MEMORY));
            assertThat(cluster.world().now() - restarted).isLessThan(SECOND);
            assertThat(cluster.awaitLeader()).isNotIn(dying);
        }
    }
}
