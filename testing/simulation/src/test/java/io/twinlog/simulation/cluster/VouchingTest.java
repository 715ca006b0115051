package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bugs.KnownBug;
import io.twinlog.ports.Coverage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may vouch for a disk, and what the check of a rebooted node costs the others. */
class VouchingTest {
    @ParameterizedTest
    @CsvSource({"5,2", "9,2", "9,4"})
    void oldDisksOnRebootedMachinesDoNotVouchForEachOther(int seats, int copies) {
        ToyCluster all = ToyCluster.running(1, seats);
        List<ToyNode> stale = all.nodes.subList(0, seats / 2);
        List<ToyNode> old = all.nodes.subList(seats / 2, seats / 2 + copies);
        List<ToyNode> knowing = all.nodes.subList(seats / 2 + copies, seats);
        all.isolate(stale);
        all.world.runFor(3 * SECOND);
        List<Runnable> snapshots = old.stream().map(ToyNode::snapshot).toList();
        all.world.runFor(2 * SECOND);
        old.forEach(ToyNode::cutPower);
        snapshots.forEach(Runnable::run);
        // Otherwise beacons that are still on their way would expose the copies.
        stale.forEach(ToyNode::kill);
        all.network.heal();
        all.isolate(knowing);
        stale.forEach(ToyNode::start);
        old.forEach(ToyNode::start);

        all.world.runFor(15 * SECOND);

        assertThat(stale).allMatch(node -> node.cluster.status().disk().leader() == null);
        assertThat(stale.getFirst().cluster.status().awaitedSeats()).isEqualTo(names(knowing));
        all.network.heal();
        all.expectAgreement(all.nodes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void machinesThatReturnOneByOneDeposeNoLeader(boolean idle) {
        ToyCluster all = ToyCluster.running(1, 9);
        ToyNode leader = all.leader();
        List<ToyNode> rebooted = all.followers().subList(0, 4);
        long term = leader.cluster.status().disk().term();
        all.quiet = idle;
        rebooted.forEach(ToyNode::cutPower);

        for (ToyNode node : rebooted) {
            all.world.runFor(3 * SECOND);
            node.start();
            all.awaitReady(List.of(node));
        }

        assertThat(leader.cluster.status().disk().term()).isEqualTo(term);
    }

    /** A candidate that it cannot hear may hold its forgotten vote, and could still be elected by such a witness. */
    @Test
    void aWitnessCountsOnlyOnceItHoldsAnEntryFromAfterTheReboot() {
        ToyCluster all = ToyCluster.running(1, 5);
        List<ToyNode> followers = all.followers();
        ToyNode rebooted = followers.getFirst();
        all.quiet = true;
        rebooted.cutPower();
        all.network.cut(rebooted.host, followers.get(1).host);
        all.network.cut(all.leader().host, followers.getLast().host);
        // Otherwise the leader would have a majority to speak for.
        followers.get(1).logDisk.hang(20 * SECOND, false);
        all.world.runFor(SECOND / 10);
        rebooted.start();

        all.await("it takes part", () -> rebooted.cluster.status().disk().term() != 0, 20 * SECOND);

        assertThat(all.world.trace().count(Coverage.DISK_TERM_FENCED)).isEqualTo(1);
    }

    @Test
    void endingARebootedDisksWaitKeepsMemoryTablesThatAMajorityStillHolds() {
        ToyCluster all = ToyCluster.running(1, 5);
        List<ToyNode> followers = all.followers();
        ToyNode rebooted = followers.getFirst();
        ToyNode lost = followers.getLast();
        lost.cutPower();
        rebooted.cutPower();
        followers.get(1).logDisk.corrupt();
        all.world.runFor(2 * SECOND);
        rebooted.start();
        all.world.runFor(5 * SECOND);

        all.order(done -> rebooted.cluster.seatCommands().declareLost(names(List.of(lost)), done), rebooted);

        all.expectAgreement(all.nodes.stream().filter(node -> node != lost).toList());
        assertThat(rebooted.epoch()).isEqualTo(1);
    }

    @Test
    void anEraThatBeginsBeforeTheFirstEpochResetsNothing() {
        ToyCluster all = new ToyCluster(1, 3);
        all.nodes.forEach(ToyNode::start);
        all.world.runUntil(() -> all.world.trace().count(Coverage.EPOCH_PROPOSED) > 0, 5 * SECOND);
        all.nodes.forEach(ToyNode::cutPower);
        List<ToyNode> left = all.nodes.subList(0, 2);
        left.forEach(ToyNode::start);
        all.world.runFor(5 * SECOND);
        all.order(done -> left.getFirst().cluster.seatCommands().declareLost(List.of("n3"), done), left.getFirst());
        all.expectAgreement(left);

        assertThat(left.getFirst().epoch()).isGreaterThan(1_000_000);
        assertThat(all.world.trace().count(Coverage.EPOCH_PROPOSED)).isEqualTo(2);
    }

    @Test
    void foldersThatWereLeftBehindByAMoveAreOld() {
        ToyCluster all = ToyCluster.running(1, 3);
        all.nodes.forEach(ToyNode::kill);
        List<Runnable> leftBehind = all.nodes.stream().map(ToyNode::snapshot).toList();
        all.nodes.forEach(node -> node.host.setDataPath("moved"));
        all.nodes.forEach(ToyNode::start);
        all.expectAgreement(all.nodes);
        all.nodes.forEach(ToyNode::kill);
        List<Runnable> moved = all.nodes.stream().map(ToyNode::snapshot).toList();

        leftBehind.forEach(Runnable::run);
        all.nodes.forEach(node -> node.host.setDataPath(""));
        all.nodes.forEach(ToyNode::start);
        all.world.runFor(10 * SECOND);
        assertThat(all.nodes).allMatch(node -> node.cluster.whyUnavailable().contains("it is an old copy"));

        all.nodes.forEach(ToyNode::kill);
        moved.forEach(Runnable::run);
        all.nodes.forEach(node -> node.host.setDataPath("moved"));
        all.nodes.forEach(ToyNode::start);
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void foldersThatAMoveLeftBehindWaitEvenIfTheMovedOnesWereReplaced(int times) {
        ToyCluster all = ToyCluster.running(1, 3);
        List<ToyNode> moved = all.nodes.subList(0, 2);
        all.nodes.forEach(ToyNode::kill);
        List<Runnable> leftBehind = moved.stream().map(ToyNode::snapshot).toList();
        moved.forEach(node -> node.host.setDataPath("moved"));
        all.nodes.forEach(ToyNode::start);
        all.expectAgreement(all.nodes);
        for (int i = 0; i < times * moved.size(); i++) {
            ToyNode node = moved.get(i % moved.size());
            node.kill();
            node.wipe();
            node.start();
            all.expectAgreement(all.nodes);
        }
        all.nodes.forEach(ToyNode::kill);
        leftBehind.forEach(Runnable::run);
        moved.forEach(node -> node.host.setDataPath(""));

        moved.forEach(ToyNode::start);
        all.world.runFor(10 * SECOND);

        assertThat(moved.getFirst().cluster.status().awaitedSeats()).containsExactly("n3");
    }

    @Test
    void foldersFromBeforeTheDisksWereReplacedAreOld() {
        ToyCluster all = ToyCluster.running(1, 3);
        List<Runnable> snapshots = all.nodes.stream().map(ToyNode::snapshot).toList();
        for (ToyNode node : all.nodes) {
            node.kill();
            node.wipe();
            node.start();
            all.expectAgreement(all.nodes);
        }
        all.nodes.forEach(ToyNode::kill);
        snapshots.forEach(Runnable::run);
        all.nodes.forEach(ToyNode::start);

        all.world.runFor(10 * SECOND);

        assertThat(all.nodes).allMatch(node -> node.cluster.whyUnavailable().contains("it is an old copy"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theFolderOfAClusterOfOneSeatIsNeverServedInALargerOne(boolean othersInReach) {
        ToyCluster all = ToyCluster.running(1, 1);
        ToyNode node = all.nodes.getFirst();
        node.kill();
        Runnable trial = node.snapshot();
        node.wipe();
        all.ledger = new Ledger();
        node.host.setDataPath("real");
        all.addNode().kill();
        all.addNode().kill();
        all.nodes.forEach(seated -> ToyCluster.configure(seated, all.nodes));
        all.nodes.forEach(ToyNode::start);
        all.expectAgreement(all.nodes);
        node.kill();
        trial.run();
        node.host.setDataPath("");

        if (!othersInReach) {
            all.isolate(List.of(node));
        }
        node.start();
        if (!othersInReach) {
            all.world.runFor(10 * SECOND);
            assertThat(node.cluster.status().awaitedSeats()).containsExactly("n2", "n3");
            all.network.heal();
        }

        assertThatThrownBy(() -> all.world.runFor(5 * SECOND))
                .hasStackTraceContaining("the data folder of n1 belongs to cluster");
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aMachineThatIsRolledBackWithItsCountOfFlushesWaits(boolean stoppedForTheSnapshot) {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode holder = all.leader();
        ToyNode stale = all.followers().getFirst();
        ToyNode old = all.followers().getLast();
        stale.kill();
        if (stoppedForTheSnapshot) {
            old.kill();
        }
        Runnable snapshot = old.snapshot();
        byte[] count = old.host.flushCounter().read();
        if (stoppedForTheSnapshot) {
            old.start();
            all.world.runFor(10 * SECOND);
            assertThat(old.cluster.status().disk().term())
                    .as("it waits already, so no commit rests on it")
                    .isZero();
        } else {
            all.expectAgreement(List.of(holder, old));
        }
        holder.kill();
        old.kill();
        snapshot.run();
        old.host.flushCounter().write(count);

        old.start();
        stale.start();
        all.world.runFor(10 * SECOND);

        assertThat(stale.cluster.status().disk().leader()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aFounderThatServedAloneGivesWayToTheClusterThatGrew(boolean trustDisks) {
        ToyCluster all = ToyCluster.running(1, 1);
        ToyNode founder = all.nodes.getFirst();
        Ledger ofTheMajority = startFounderFromBeforeTheGrowth(all);
        all.quiet = true;
        all.world.runFor(SECOND);
        all.ledger = ofTheMajority;
        all.nodes.forEach(node -> node.settings = node.settings.withTrustDisks(trustDisks));

        all.nodes.subList(1, 3).forEach(ToyNode::start);
        assertThatThrownBy(() -> all.world.runFor(5 * SECOND)).hasStackTraceContaining("before the cluster grew");
        founder.kill();
        all.quiet = false;
        if (trustDisks) {
            all.expectAgreement(all.nodes.subList(1, 3));
        } else {
            all.world.runFor(5 * SECOND);
            assertThat(all.nodes.getLast().cluster.status().awaitedSeats()).containsExactly("n1");
        }
        founder.start();

        all.expectAgreement(all.nodes);
        all.world.runFor(2 * SECOND);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isEqualTo(1);
        assertThat(founder.logDisk.kept()).hasSize(1);
    }

    @Test
    @KnownBug(journal = "h10-folder-from-before-the-cluster-grew", failsWith = "the founder serves")
    void aFounderFromBeforeTheGrowthDoesNotServeAlone() {
        ToyCluster all = ToyCluster.running(1, 1);
        startFounderFromBeforeTheGrowth(all);

        assertThat(all.nodes.getFirst().cluster.status().ready())
                .as("the founder serves")
                .isFalse();
    }

    /** Returns the history of the cluster that grew, whose other nodes are down. */
    private static Ledger startFounderFromBeforeTheGrowth(ToyCluster all) {
        ToyNode founder = all.nodes.getFirst();
        Runnable snapshot = founder.snapshot();
        all.addNode();
        all.addNode();
        assertThat(all.changeSeats(founder, all.nodes).done()).isTrue();
        all.expectAgreement(all.nodes);
        all.nodes.forEach(ToyNode::kill);
        founder.cutPower();
        snapshot.run();
        Ledger grown = all.ledger;
        all.ledger = new Ledger();
        founder.start();
        all.world.runFor(15 * SECOND);
        return grown;
    }

    private static List<String> names(List<ToyNode> nodes) {
        return nodes.stream().map(node -> node.host.name()).toList();
    }
}
