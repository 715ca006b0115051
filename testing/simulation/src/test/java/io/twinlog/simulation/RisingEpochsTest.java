package io.twinlog.simulation;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.EpochBound;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repairs that meet a reboot, wrong clocks or a mistaken order, and must still end in the right epoch. */
class RisingEpochsTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private SimulatedCluster cluster;
    private List<SimulatedNode> all;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"2,false", "3,false", "3,true"})
    void restoredFoldersStayOldThroughAReboot(int seats, boolean trustDisks) {
        start(seats, trustDisks);
        long seen = goBackToBeforeAnEra(all);
        for (SimulatedNode node : all) {
            OldCopies.startRestored(node);
            cluster.runFor(SECOND);
            node.cutPower();
        }

        all.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);

        assertThat(all).allSatisfy(node -> assertThat(status(node).waitingFor()).contains("--disk-restored"));
        assertThat(beginEra()).isGreaterThan(seen);
    }

    @Test
    void foldersThatHaveGoneOnNeedNoFlagAfterAReboot() {
        start(3, false);
        long seen = goBackToBeforeAnEra(all);
        all.forEach(OldCopies::startRestored);
        cluster.await(
                "the disks go on",
                () -> all.stream().anyMatch(node -> status(node).disk().term() != 0));

        all.forEach(SimulatedNode::cutPower);
        all.forEach(SimulatedNode::start);

        cluster.awaitReady(all);
        assertThat(status(all.getFirst()).epoch()).isGreaterThan(seen);
    }

    @ParameterizedTest
    @CsvSource({"5,2", "6,3", "9,3"})
    void slowClocksDoNotNumberAnEraByOutvotingTheOthersThatAnswer(int seats, int slow) {
        start(seats, false);
        List<SimulatedNode> left = all.subList(0, seats / 2 + 1);
        long seen = goBackToBeforeAnEra(left);
        left.subList(0, slow).forEach(node -> node.host().jumpWallClock(-HOUR_MILLIS));
        left.forEach(OldCopies::startRestored);
        cluster.runFor(2 * SECOND);

        AdminResult refusal = cluster.await(cluster.declareLost(left.getLast(), cluster.nodesExcept(left)));

        assertThat(refusal.message()).contains("--epoch-above");
        assertThat(left).noneMatch(SimulatedNode::ready);
        cluster.await(cluster.declareLost(left.getLast(), cluster.nodesExcept(left), seen));
        cluster.awaitReady(left);
        assertThat(status(left.getFirst()).epoch()).isGreaterThan(seen);
    }

    @Test
    void aNodeWithACurrentDiskSaysWhatTheOldOnesWaitFor() {
        start(3, false);
        all.forEach(SimulatedNode::cutPower);
        all.get(0).host().jumpWallClock(HOUR_MILLIS);
        all.get(1).host().jumpWallClock(-HOUR_MILLIS);

        all.subList(0, 2).forEach(OldCopies::startRestored);
        all.getLast().start();
        cluster.runFor(5 * SECOND);

        assertThat(status(all.getLast()).waitingFor()).contains("n1, n2", "--disk-restored", "--epoch-above");
    }

    @Test
    void anOrderThatFailedLeavesNoBoundBehind() {
        start(3, false);
        all.forEach(SimulatedNode::kill);
        all.getFirst().start();
        cluster.runFor(2 * SECOND);
        AdminResult refusal = cluster.await(cluster.declareLost(all.getFirst(), all.subList(1, 3), EpochBound.HIGHEST));
        assertThat(refusal.done()).isFalse();

        all.forEach(SimulatedNode::start);

        cluster.awaitReady(all);
        assertThat(status(all.getFirst()).epoch()).isEqualTo(2);
    }

    @Test
    void anOrderSucceedsIfTheEpochThatItNamesGoesOn() {
        start(3, false);
        SimulatedNode leader = cluster.awaitLeader();
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
        SimulatedNode lost = followers.getLast();
        followers.getFirst().kill();
        lost.logDisk().hang(4 * SECOND, false);
        followers.getFirst().start();
        cluster.await(
                "it holds the memory tables",
                () -> followers.getFirst().node().cluster().up());
        lost.cutPower();
        cluster.runFor(3 * SECOND);

        AdminResult result = cluster.await(cluster.declareLost(leader, List.of(lost), 1));

        assertThat(result.done()).as(result.message()).isTrue();
        assertThat(status(leader).epoch()).isOne();
    }

    private void start(int seats, boolean trustDisks) {
        cluster = SimulatedCluster.start(1, seats, trustDisks);
        all = cluster.nodes();
        cluster.runFor(SECOND);
    }

    /** Leaves every machine off, and returns the epoch that those nodes' folders have missed. */
    private long goBackToBeforeAnEra(List<SimulatedNode> nodes) {
        List<Runnable> snapshots = nodes.stream().map(OldCopies::take).toList();
        long seen = beginEra();
        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        return seen;
    }

    private long beginEra() {
        all.forEach(SimulatedNode::kill);
        all.forEach(OldCopies::startRestored);
        cluster.awaitReady(all);
        return status(all.getFirst()).epoch();
    }

    private static ClusterStatus status(SimulatedNode node) {
        return node.node().cluster().status();
    }
}
