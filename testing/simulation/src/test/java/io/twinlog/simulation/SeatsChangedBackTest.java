package io.twinlog.simulation;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.core.cluster.ClusterSettings.Sizes;
import io.twinlog.core.manager.EngineSettings;
import io.twinlog.core.node.NodeSettings;
import io.twinlog.core.port.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A seat is added and removed again below the feature level that marks such changes. */
class SeatsChangedBackTest {
    private static final Sizes FLUSHING_EACH_ENTRY = new Sizes(1 << 20, 1 << 16, 1 << 20, 1 << 20, 1, 1 << 20);

    @AutoClose
    private final SimulatedCluster cluster = SimulatedCluster.start(
            1,
            3,
            node -> new NodeSettings(
                    node.with(FLUSHING_EACH_ENTRY).withHighestLevel(FeatureLevel.RELEASE_0_4), EngineSettings.DEFAULT));

    @Test
    @KnownBug(journal = "seats-that-changed-back-on-0-4", failsWith = "the lost seat has rejoined")
    void aSeatThatMissedTheRemovalRejoinsAfterAnEra() {
        List<SimulatedNode> first = cluster.nodes();
        List<SimulatedNode> left = first.subList(0, 2);
        SimulatedNode lost = first.getLast();
        cluster.addJoiner(first).start();
        cluster.await(cluster.changeSeats(first.getFirst(), cluster.nodes()));
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(SECOND);
        lost.kill();
        cluster.await(cluster.changeSeats(first.getFirst(), first));
        cluster.nodes().forEach(SimulatedNode::cutPower);
        for (SimulatedNode node : first) {
            node.setSettings(new NodeSettings(
                    node.settings().cluster().withHighestLevel(FeatureLevel.HIGHEST), EngineSettings.DEFAULT));
        }
        left.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        cluster.await(cluster.declareLost(left.getFirst(), List.of(lost)));
        cluster.awaitReady(left);

        lost.start();
        cluster.runFor(30 * SECOND);

        assertThat(lost.ready()).as("the lost seat has rejoined").isTrue();
    }
}
