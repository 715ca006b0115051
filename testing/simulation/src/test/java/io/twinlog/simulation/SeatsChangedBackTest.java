package io.twinlog.simulation;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A seat is added and removed again below the feature level that marks such changes. */
class SeatsChangedBackTest {
    @AutoClose
    private final SimulatedCluster cluster = SimulatedCluster.start(
            1,
            3,
            node -> new NodeSettings(
                    node.with(OldFolders.FLUSHING_EACH_ENTRY).withHighestLevel(FeatureLevel.LOWEST_LIVE),
                    EngineSettings.DEFAULT));

    @Test
    void aSeatThatMissedTheRemovalRejoinsAfterAnEra() {
        expectToRejoin(missTheRemovalAndTheMigration());
    }

    @Test
    void soDoesOneThatComesWhileThereIsNoLockManager() {
        SimulatedNode lost = missTheRemovalAndTheMigration();
        SimulatedNode away = cluster.nodes().getFirst();
        away.kill();
        cluster.runFor(5 * SECOND);
        lost.start();
        cluster.runFor(10 * SECOND);
        lost.kill();
        away.start();
        cluster.runFor(5 * SECOND);

        expectToRejoin(lost);
    }

    private SimulatedNode missTheRemovalAndTheMigration() {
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
        return lost;
    }

    private void expectToRejoin(SimulatedNode lost) {
        lost.start();
        cluster.runFor(30 * SECOND);

        assertThat(lost.ready()).as("the lost seat has rejoined").isTrue();
        assertThat(lost.tableDisk().kept()).hasSize(1);
    }

    /** To the seats that are left, this looks just like a change back. */
    @Test
    void aSeatKeepsItsFilesBesideFoundersThatRanOnFromBeforeTheGrowth() {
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

        assertThat(first.getLast().tableDisk().kept())
                .as("the files of the other history")
                .hasSize(1);
        assertThat(first.getLast().ready()).isTrue();
        Twinlog db = cluster.connect();
        assertThat(cluster.await(Scripts.count(db, "restored", Scripts.DISK))).isEqualTo(100);
        assertThat(cluster.verify().outcome()).isEqualTo(VerifyReport.Outcome.SAME);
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
