package io.twinlog.simulation;

import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories that go back to folders of release 0.5, or of 0.4, which had no eras. */
class RestoredInAnUpgradeTest {
    private SimulatedCluster cluster;
    private List<SimulatedNode> all;
    private Twinlog db;

    @BeforeEach
    void startAtTheOldLevel() {
        cluster = SimulatedCluster.start(
                1,
                3,
                settings ->
                        new NodeSettings(settings.withHighestLevel(FeatureLevel.LOWEST_LIVE), EngineSettings.DEFAULT));
        all = cluster.nodes();
        db = connectAndCreateTables(cluster);
        cluster.await(increment(db, "a", DISK));
        cluster.runFor(SECOND);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunningClientForgetsTheSchemaThoughTheFoldersAreFromBeforeTheUpgrade(boolean ofRelease04) {
        Runnable restore = snapshotAll(ofRelease04);
        upgrade(all);
        restart(all);
        replaceTheColumn();

        restore.run();

        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunningClientForgetsTheSchemaThoughTheSeatsAreHeldToTheOldLevel(boolean ofRelease04) {
        Runnable restore = snapshotAll(ofRelease04);
        replaceTheColumn();

        restore.run();

        assertThat(cluster.await(count(db, "a", DISK))).as("the restored count").isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void theEpochRisesPastThatOfALostSeat(boolean theOthersAreUpgraded, boolean ofRelease04) {
        List<SimulatedNode> left = all.subList(0, 2);
        all.getFirst().kill();
        Runnable snapshot = OldCopies.take(all.get(1));
        restart(all.subList(1, 3));
        long lostEpoch = status(all.getLast()).epoch();

        all.forEach(SimulatedNode::cutPower);
        snapshot.run();
        if (ofRelease04) {
            all.forEach(OldFolders::age);
        }
        cluster.runFor(SECOND);
        if (theOthersAreUpgraded) {
            upgrade(left);
        }
        left.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        cluster.await(cluster.declareLost(all.getFirst(), List.of(all.getLast())));
        cluster.awaitReady(left);

        long epoch = status(all.getFirst()).epoch();
        assertThat(epoch).isGreaterThan(lostEpoch);
        if (theOthersAreUpgraded) {
            all.getLast().start();
            cluster.runFor(5 * SECOND);
            upgrade(List.of(all.getLast()));
            restart(List.of(all.getLast()));
            assertThat(all).allMatch(node -> status(node).epoch() == epoch);
        }
    }

    private void replaceTheColumn() {
        cluster.await(db.tables().changeAsync(DISK, TableChange.NONE.drop("count")));
        cluster.await(db.tables().changeAsync(DISK, TableChange.NONE.add("count", INT64, Value.of(0L))));
        assertThat(cluster.await(count(db, "a", DISK))).isZero();
    }

    /** Returns what restores every folder as the manual says. */
    private Runnable snapshotAll(boolean ofRelease04) {
        List<Runnable> snapshots = all.stream().map(OldCopies::take).toList();
        return () -> {
            all.forEach(SimulatedNode::kill);
            snapshots.forEach(Runnable::run);
            if (ofRelease04) {
                all.forEach(OldFolders::age);
            }
            all.forEach(node -> OldCopies.flag(node, true));
            restart(all);
        };
    }

    /** It takes effect at their next start. */
    private static void upgrade(List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            node.setSettings(new NodeSettings(
                    node.settings().cluster().withHighestLevel(FeatureLevel.HIGHEST), EngineSettings.DEFAULT));
        }
    }

    private void restart(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::kill);
        nodes.forEach(nodes.size() < all.size() ? SimulatedNode::startTrustingDisks : SimulatedNode::start);
        cluster.awaitReady(nodes);
    }

    private static ClusterStatus status(SimulatedNode node) {
        return node.node().cluster().status();
    }
}
