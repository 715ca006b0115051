package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.ports.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders of a level at which no cluster runs any more. {@code scripts/test-upgrade} adds the running nodes of such a release. */
class OldFoldersTest {
    @AutoClose
    private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);

    private final Twinlog db = Scripts.connectAndCreateTables(cluster);

    @BeforeEach
    void stopOnRelease04() {
        cluster.await(Scripts.increment(db, "a", DISK));
        cluster.runFor(30 * SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(OldFolders::age);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aMajorityRaisesThemBeforeAnyNodeLeads(int seats) {
        List<SimulatedNode> back = cluster.nodes().subList(0, seats);
        back.forEach(SimulatedNode::start);
        cluster.await("the level has risen", () -> {
            assertThat(back).noneMatch(node -> node.node().cluster().up());
            return back.stream().allMatch(node -> StoredIdentity.of(node).level() == FeatureLevel.LOWEST_LIVE);
        });
        cluster.nodesExcept(back).forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());

        assertThat(cluster.await(Scripts.count(db, "a", DISK))).isOne();
    }

    @Test
    void aNodeAloneLeavesItsFolderToTheOldReleaseAndBindsNoClient() {
        SimulatedNode alone = cluster.nodes().getFirst();
        alone.start();
        cluster.runFor(60 * SECOND);

        assertThat(StoredIdentity.of(alone).level()).isEqualTo(FeatureLevel.RELEASE_0_4);
        assertThat(alone.node().cluster().clusterId()).isZero();
    }
}
