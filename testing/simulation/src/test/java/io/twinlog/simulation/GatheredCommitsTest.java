package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import org.junit.jupiter.api.Test;

class GatheredCommitsTest {
    @Test
    void followersKeepUpWhenTheCommitsThatTheyGatherNeedSeveralWrites() {
        Sizes smallWrites = new Sizes(1 << 20, 200, 4000, 1 << 20, 1 << 20, 200 << 20);
        try (SimulatedCluster cluster = SimulatedCluster.start(
                1, 3, node -> new NodeSettings(node.with(smallWrites), EngineSettings.DEFAULT))) {
            Twinlog db = connectAndCreateTables(cluster);
            for (int commit = 0; commit < 30; commit++) {
                cluster.await(increment(db, "a", DISK));
            }

            cluster.runFor(300 * MILLISECOND);

            assertThat(cluster.nodes())
                    .map(node -> node.node().cluster().status().disk())
                    .allMatch(log -> log.appliedIndex() == log.lastIndex());
        }
    }
}
