package io.twinlog.simulation;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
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
                    node.with(FLUSHING_EACH_ENTRY).withHighestLevel(FeatureLevel.LOWEST_LIVE), EngineSettings.DEFAULT));

    @Test
    @KnownBug(journal = "seats-that-changed-back-on-0-4", failsWith = "the lost seat has rejoined")
    void aSeatThatMissedTheRemovalRejoinsAfterAnEra() {
        List<SimulatedNode> first = cluster.nodes();
        SimulatedNode lost = first.getLast();
        cluster.addJoiner(first).start();
        cluster.await(cluster.changeSeats(first.getFirst(), cluster.nodes()));
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(SECOND);
        lost.kill();
        cluster.await(cluster.changeSeats(first.getFirst(), first));
        cluster.nodes().forEach(SimulatedNode::cutPower);
        cluster.nodes().forEach(OldFolders::age);
        upgradeAndGoOnWithout(lost);

        lost.start();
        cluster.runFor(30 * SECOND);

        assertThat(lost.ready()).as("the lost seat has rejoined").isTrue();
    }

    /** To the seats that are left, this looks just like a change back. */
    @Test
    void seatsDoNotFollowFoundersThatRanOnFromBeforeTheGrowth() {
        List<SimulatedNode> first = cluster.nodes();
        List<SimulatedNode> restored = first.subList(0, 2);
        var _ = Scripts.connectAndCreateTables(cluster);
        List<Runnable> snapshots = restored.stream().map(OldCopies::take).toList();
        cluster.addJoiner(first).start();
        cluster.await(cluster.changeSeats(first.getFirst(), cluster.nodes()));
        cluster.awaitReady(cluster.nodes());
        write("grown", 1);
        cluster.runFor(SECOND);
        List<SimulatedNode> intact = cluster.nodesExcept(restored);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        cluster.nodes().forEach(OldFolders::age);
        restored.forEach(SimulatedNode::startTrustingDisks);
        cluster.runFor(5 * SECOND);
        cluster.await(cluster.declareLost(restored.getFirst(), List.of(first.getLast())));
        cluster.awaitReady(restored);
        write("restored", 100);
        assertThat(restored.getFirst().node().cluster().status().resetCause())
                .as("they ran on with no era, as on release 0.4")
                .contains("lost its majority");
        restored.forEach(SimulatedNode::cutPower);
        restored.forEach(OldFolders::age);
        upgradeAndGoOnWithout(first.getLast());

        intact.forEach(SimulatedNode::start);
        cluster.runFor(30 * SECOND);

        assertThat(intact).noneMatch(SimulatedNode::ready);
    }

    private void write(String key, int times) {
        Twinlog db = cluster.connect();
        for (int i = 0; i < times; i++) {
            cluster.await(Scripts.increment(db, key, Scripts.DISK));
        }
    }

    private void upgradeAndGoOnWithout(SimulatedNode lost) {
        List<SimulatedNode> left = cluster.nodes().subList(0, 2);
        for (SimulatedNode node : cluster.nodes()) {
            node.setSettings(new NodeSettings(
                    node.settings().cluster().withHighestLevel(FeatureLevel.HIGHEST), EngineSettings.DEFAULT));
        }
        left.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        cluster.await(cluster.declareLost(left.getFirst(), List.of(lost)));
        cluster.awaitReady(left);
    }
}
