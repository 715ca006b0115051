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
import org.junit.jupiter.params.provider.CsvSource;

/** Folders of a level at which no cluster runs any more. {@code scripts/test-upgrade} opens those that the releases really wrote. */
class OldFoldersTest {
    @AutoClose
    private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);

    private final Twinlog db = Scripts.connectAndCreateTables(cluster);

    @BeforeEach
    void stop() {
        cluster.await(Scripts.increment(db, "a", DISK));
        cluster.runFor(30 * SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
    }

    @ParameterizedTest
    @CsvSource({"3, 3", "4, 2", "4, 3", "5, 2", "5, 3"})
    void enoughSeatsRaiseThemBeforeAnyNodeLeads(int level, int seats) {
        cluster.nodes()
                .forEach(
                        level == FeatureLevel.RELEASE_0_4 ? OldFolders::age : node -> OldFolders.setLevel(node, level));
        List<SimulatedNode> back = cluster.nodes().subList(0, seats);
        back.forEach(SimulatedNode::start);
        cluster.await("the level has risen", () -> {
            assertThat(back).noneMatch(node -> node.node().cluster().up());
            return back.stream().allMatch(node -> StoredIdentity.of(node).level() == FeatureLevel.LOWEST_LIVE);
        });
        cluster.nodesExcept(back).forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());

        assertThat(cluster.await(Scripts.count(db, "a", DISK))).isOne();
        assertThat(cluster.nodes()).allMatch(node -> node.tableDisk().kept().isEmpty());
    }

    @Test
    void thoseOfRelease04WaitForEverySeatAndSaySo() {
        List<SimulatedNode> back = startAllButTheLastOnRelease04();

        for (SimulatedNode node : back) {
            assertThat(StoredIdentity.of(node).level()).isEqualTo(FeatureLevel.RELEASE_0_4);
            assertThat(node.node().cluster().status().waitingFor()).contains("every seat", "twinlog seats lost n3");
            assertThat(node.node().cluster().clusterId())
                    .as("the id without which no command is sent")
                    .isNotZero();
        }
        cluster.nodes().getLast().start();
        cluster.awaitReady(cluster.nodes());
        assertThat(cluster.nodes()).allMatch(node -> node.tableDisk().kept().isEmpty());
    }

    @Test
    void theirTablesAreThenComparedUnasked() {
        cluster.nodes().forEach(OldFolders::age);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(30 * SECOND);

        assertThat(cluster.nodes())
                .allMatch(node -> node.node().integrity().status().diskComparisons() > 0);
    }

    @Test
    void oneCommandEndsThatWaitAndTheLateSeatRejoinsEmptyWithItsFilesKept() {
        List<SimulatedNode> back = startAllButTheLastOnRelease04();
        SimulatedNode late = cluster.nodes().getLast();

        assertThat(cluster.await(cluster.declareLost(back.getLast(), List.of(late)))
                        .done())
                .isTrue();
        cluster.await(Scripts.increment(db, "a", DISK));
        late.start();
        cluster.awaitReady(cluster.nodes());

        cluster.await("its files are kept", () -> late.tableDisk().kept().size() == 1);
        assertThat(cluster.await(Scripts.count(db, "a", DISK))).isEqualTo(2);
    }

    @Test
    void seatsThatAPowerCutKeptFromStoringTheLevelAreNotLate() {
        cluster.nodes().forEach(OldFolders::age);
        OldFolders.setLevel(cluster.nodes().getFirst(), FeatureLevel.LOWEST_LIVE);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());

        assertThat(cluster.nodes()).allMatch(node -> node.tableDisk().kept().isEmpty());
        assertThat(cluster.await(Scripts.count(db, "a", DISK))).isOne();
    }

    private List<SimulatedNode> startAllButTheLastOnRelease04() {
        cluster.nodes().forEach(OldFolders::age);
        List<SimulatedNode> back = cluster.nodes().subList(0, 2);
        back.forEach(SimulatedNode::start);
        cluster.runFor(30 * SECOND);
        return back;
    }

    @Test
    void aNodeAloneLeavesItsFolderToTheOldReleaseAndBindsNoClient() {
        cluster.nodes().forEach(OldFolders::age);
        SimulatedNode alone = cluster.nodes().getFirst();
        alone.start();
        cluster.runFor(60 * SECOND);

        assertThat(StoredIdentity.of(alone).level()).isEqualTo(FeatureLevel.RELEASE_0_4);
        assertThat(alone.node().cluster().clusterId()).isZero();
    }
}
