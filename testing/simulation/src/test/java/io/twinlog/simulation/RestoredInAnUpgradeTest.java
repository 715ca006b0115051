package io.twinlog.simulation;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.cluster.ClusterStatus;
import io.twinlog.core.manager.EngineSettings;
import io.twinlog.core.node.NodeSettings;
import io.twinlog.core.port.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredInAnUpgradeTest {
    /** The simulated old node knows eras, where a real one does not. So this looks for the era itself. */
    @Test
    void noEraBeginsWhileASeatRunsAReleaseThatKnowsNone() {
        try (SimulatedCluster cluster = SimulatedCluster.start(
                1,
                3,
                settings -> new NodeSettings(
                        settings.name().equals("n3") ? settings.withHighestLevel(FeatureLevel.RELEASE_0_4) : settings,
                        EngineSettings.DEFAULT))) {
            List<SimulatedNode> all = cluster.nodes();
            cluster.runFor(SECOND);
            List<Runnable> snapshots = all.stream().map(OldCopies::take).toList();
            restart(cluster);
            long seen = all.getFirst().node().cluster().status().epoch();

            all.forEach(SimulatedNode::kill);
            snapshots.forEach(Runnable::run);
            all.forEach(node -> OldCopies.flag(node, true));
            restart(cluster);

            ClusterStatus status = all.getFirst().node().cluster().status();
            assertThat(status.resetCause()).contains("lost its majority");
            assertThat(status.epoch()).isGreaterThan(seen);
        }
    }

    private static void restart(SimulatedCluster cluster) {
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
    }
}
