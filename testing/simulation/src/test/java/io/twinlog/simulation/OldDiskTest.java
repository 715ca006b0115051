package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.simulation.world.Disk;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that come back as old copies, and the restarts that must not be mistaken for that. */
class OldDiskTest {
    private static final int COMMITS = 50;

    private long seed = 1;
    private SimulatedCluster cluster;
    private Twinlog db;
    private List<SimulatedNode> all;
    /** The largest minority, which misses the commits. */
    private List<SimulatedNode> stale;

    private SimulatedNode old;
    /** The rest, which hold the commits. */
    private List<SimulatedNode> knowing;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"3,true,true", "5,true,true", "5,false,true", "9,true,false", "9,false,false", "9,true,true"})
    void anOldDiskWhoseWitnessesAreCutOffWaitsForThem(int seats, boolean reboot, boolean restartTheStale) {
        bringBackAnOldDiskAmongTheStale(seats, reboot, restartTheStale);

        for (SimulatedNode node : cluster.nodesExcept(knowing)) {
            assertThat(status(node).disk().leader()).isNull();
            assertThat(status(node).awaitedSeats()).isEqualTo(names(knowing));
            assertThat(node.node().cluster().whyUnavailable())
                    .contains("twinlog seats lost " + String.join(" ", names(knowing)));
        }
        cluster.heal();

        expectCount(COMMITS);
    }

    @ParameterizedTest
    @CsvSource({"24,3,true,false", "1,5,true,true", "1,5,false,true", "1,5,false,false", "26,9,true,true"})
    void oneCommandEndsTheWaitAndTheOtherHistoryIsKeptWhenItReturns(
            long chosenSeed, int seats, boolean reboot, boolean restartTheStale) {
        seed = chosenSeed;
        bringBackAnOldDiskAmongTheStale(seats, reboot, restartTheStale);

        assertThat(cluster.await(cluster.declareLost(stale.getFirst(), knowing)).done())
                .isTrue();
        db = cluster.connect();
        // A message that was still on its way may have saved the first few commits.
        long saved = cluster.await(count(db, "a", DISK));
        assertThat(saved).isLessThan(COMMITS);
        cluster.heal();
        for (int i = 0; i < COMMITS; i++) {
            cluster.await(increment(db, "a", DISK, MEMORY));
            assertThat(status(old).disk().term())
                    .as("the old disk still takes part")
                    .isPositive();
        }

        expectCount(saved + COMMITS);
        cluster.runFor(2 * SECOND);
        assertThat(knowing)
                .allMatch(node ->
                        node.disks().stream().allMatch(disk -> disk.kept().size() == 1));
    }

    @Test
    void theOtherHistoryIsKeptEvenIfItsTablesNeverFlushedIt() {
        bringBackAnOldDiskAmongTheStale(5, true, true);
        cluster.await(cluster.declareLost(old, knowing));
        for (SimulatedNode node : knowing) {
            node.cutPower();
            node.tableDisk().wipe();
            node.start();
        }
        cluster.heal();

        expectCount(0);
        cluster.runFor(2 * SECOND);
        assertThat(knowing).allMatch(node -> node.logDisk().kept().size() == 1);
    }

    @Test
    void aForkedDiskThatCannotBeRebuiltSaysSoAfterEveryRestart() {
        bringBackAnOldDiskAmongTheStale(5, true, true);
        cluster.await(cluster.declareLost(old, knowing));
        SimulatedNode leader = cluster.awaitLeader();
        SimulatedNode forked = knowing.getFirst();
        cluster.heal();
        cluster.nodesExcept(List.of(leader, forked))
                .forEach(node -> cluster.network().cut(node.host(), forked.host()));
        cluster.isolate(List.of(knowing.getLast()));
        cluster.runFor(5 * SECOND);
        assertThat(status(forked).waitingFor()).contains("forked", leader.name());

        cluster.isolate(List.of(forked));
        forked.cutPower();
        forked.start();
        cluster.runFor(5 * SECOND);

        assertThat(status(forked).waitingFor()).contains("forked", leader.name());
    }

    @Test
    void aBareMajorityOfKilledProcessesComesBackByItself() {
        start(9);
        commit();
        knowing.forEach(SimulatedNode::kill);
        for (int round = 0; round < 3; round++) {
            cluster.nodesExcept(knowing).forEach(SimulatedNode::kill);
            cluster.nodesExcept(knowing).forEach(SimulatedNode::startTrustingDisks);
            cluster.await("the disk log has a leader", () -> status(old).disk().leader() != null);
        }
    }

    @Test
    void fiveIntactDisksComeBackBesideFourBlankOnesAfterAPowerCut() {
        start(9);
        commit();
        all.forEach(SimulatedNode::cutPower);
        knowing.forEach(node -> node.disks().forEach(Disk::wipe));
        all.forEach(SimulatedNode::start);

        expectCount(COMMITS);
    }

    @Test
    void afterAPowerCutOfAMajorityEverySeatIsNeeded() {
        start(9);
        commit();
        all.forEach(SimulatedNode::cutPower);
        all.subList(0, 5).forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        assertThat(status(old).awaitedSeats()).isEqualTo(names(knowing));
        assertThat(status(old).waitingFor())
                .contains(
                        "Bringing back n6, n7, n8, n9",
                        "loses nothing unless",
                        "only the root token",
                        "RabbitMQ loses its connections");
        assertThat(cluster.world().trace().count(Coverage.CLUSTER_WAITS)).isPositive();

        all.subList(5, 8).forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        assertThat(status(old).awaitedSeats()).containsExactly("n9");

        knowing.getLast().start();

        cluster.await("the disk log has a leader", () -> status(old).disk().leader() != null);
    }

    @Test
    void oneCommandBringsBackABareMajorityAfterAPowerCut() {
        start(5);
        commit();
        all.forEach(SimulatedNode::cutPower);
        cluster.nodesExcept(knowing).forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);

        assertThat(cluster.await(cluster.declareLost(old, knowing)).done()).isTrue();

        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(COMMITS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nobodyIsToldToDeclareSeatsLostOnceTheyBeginToReturn(boolean reboot) {
        start(9);
        cluster.isolate(knowing);
        List<SimulatedNode> waiting = cluster.nodesExcept(knowing);
        List<SimulatedNode> restarted = reboot ? waiting : List.of(old);
        restarted.forEach(reboot ? SimulatedNode::cutPower : SimulatedNode::kill);
        restarted.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        assertThat(status(old).awaitedSeats()).isEqualTo(names(knowing));

        cluster.heal();
        for (int look = 0; look < 2000; look++) {
            cluster.runFor(MILLISECOND);
            for (SimulatedNode node : waiting) {
                ClusterStatus status = status(node);
                boolean anyReturned = status.seats().stream()
                        .anyMatch(seat ->
                                names(knowing).contains(seat.name()) && seat.contact() == ClusterStatus.Contact.HEARD);
                assertThat(anyReturned ? status.awaitedSeats() : List.of()).isEmpty();
            }
        }
        cluster.awaitReady(all);
    }

    @Test
    void aRebootNoLongerWaitsForLostSeatsOnceTheyAreRemoved() {
        start(5);
        commit();
        List<SimulatedNode> left = cluster.nodesExcept(knowing);
        all.forEach(SimulatedNode::cutPower);
        left.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        assertThat(cluster.await(cluster.declareLost(old, knowing)).message()).contains("remove or replace them");
        assertThat(cluster.await(cluster.changeSeats(old, left)).done()).isTrue();

        old.cutPower();
        old.start();

        cluster.awaitReady(left);
        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(COMMITS);
    }

    @Test
    void aBlankDiskIsNoWitness() {
        start(5);
        Runnable putBack = commitWithoutTheStale();
        all.forEach(SimulatedNode::cutPower);
        putBack.run();
        knowing.getFirst().disks().forEach(Disk::wipe);
        cluster.heal();
        all.subList(0, 4).forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);
        assertThat(status(old).awaitedSeats()).containsExactly("n5");

        knowing.getLast().start();

        expectCount(COMMITS);
    }

    @Test
    void aRebootCostsNoElectionWhileEverySeatAnswers() {
        start(5);
        SimulatedNode leader = cluster.awaitLeader();
        long term = status(leader).disk().term();
        for (SimulatedNode node : cluster.nodesExcept(List.of(leader))) {
            node.cutPower();
            commit();
            node.start();
            cluster.awaitReady(all);
        }
        assertThat(status(leader).disk().term()).isEqualTo(term);
    }

    /** Otherwise that leader could add a witness's acknowledgement to one that the old disk has forgotten. */
    @Test
    void witnessesLeaveTheTermOfALeaderThatTheOldDiskCannotHear() {
        start(5);
        SimulatedNode leader = cluster.awaitLeader();
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
        SimulatedNode forgetful = followers.getFirst();
        List<SimulatedNode> witnesses = followers.subList(1, 4);
        long term = status(leader).disk().term();
        forgetful.cutPower();
        cluster.network().cut(forgetful.host(), leader.host());
        forgetful.start();

        cluster.await("it takes part", () -> status(forgetful).disk().term() != 0);

        assertThat(witnesses).allMatch(node -> status(node).disk().term() > term);
    }

    /** Until then the witness could lose power, return to the old term, and acknowledge that leader's entries after all. */
    @Test
    void aWitnessCountsOnlyOnceItHasFlushedTheFence() {
        start(5);
        SimulatedNode leader = cluster.awaitLeader();
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
        SimulatedNode forgetful = followers.getFirst();
        SimulatedNode slow = followers.getLast();
        long term = status(leader).disk().term();
        forgetful.cutPower();
        cluster.network().cut(forgetful.host(), leader.host());
        forgetful.start();
        cluster.runFor(300 * MILLISECOND);
        slow.logDisk().hang(5 * SECOND, false);
        // Otherwise its successor would have a majority to speak for.
        leader.logDisk().hang(5 * SECOND, false);

        cluster.runFor(4 * SECOND);
        assertThat(status(slow).disk().term()).as("the fence was set").isGreaterThan(term);
        assertThat(status(forgetful).disk().term()).isZero();

        cluster.await("it takes part", () -> status(forgetful).disk().term() != 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void withEveryDiskRestoredTheNewestServesAgainUnderAHigherEpoch(int seats) {
        start(seats);
        List<Runnable> snapshots = all.stream()
                .map(node -> {
                    commit();
                    cluster.runFor(2 * SECOND);
                    return OldCopies.take(node);
                })
                .toList();
        commit();
        restartAll();
        long epoch = status(old).epoch();

        for (int round = 0; round < 2; round++) {
            all.forEach(SimulatedNode::kill);
            snapshots.forEach(Runnable::run);
            all.forEach(node -> OldCopies.flag(node, true));
            all.forEach(SimulatedNode::start);
            expectCount((long) seats * COMMITS);
            assertThat(status(old).epoch()).isGreaterThan(epoch);
            epoch = status(old).epoch();
        }
        all.forEach(node -> OldCopies.flag(node, false));
        restartAll();
        expectCount((long) seats * COMMITS);
    }

    @Test
    void disksThatAreAllKnownToBeOldWaitForTheOperatorsWord() {
        start(3);
        commit();
        cluster.runFor(SECOND);
        List<Runnable> snapshots = all.stream().map(OldCopies::take).toList();
        commit();
        all.forEach(SimulatedNode::kill);
        snapshots.forEach(Runnable::run);
        all.forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);
        assertThat(all).allMatch(node -> status(node).waitingFor().contains("--disk-restored"));

        all.forEach(node -> OldCopies.flag(node, true));
        restartAll();

        expectCount(COMMITS);
    }

    private void start(int seats) {
        cluster = SimulatedCluster.start(seed, seats);
        db = connectAndCreateTables(cluster);
        all = cluster.nodes();
        stale = all.subList(0, seats / 2);
        old = all.get(seats / 2);
        knowing = all.subList(seats / 2 + 1, seats);
        cluster.runFor(SECOND);
    }

    private void commit() {
        for (int i = 0; i < COMMITS; i++) {
            cluster.await(increment(db, "a", DISK, MEMORY));
        }
    }

    /** Returns what takes those commits from the old disk. */
    private Runnable commitWithoutTheStale() {
        cluster.isolate(stale);
        cluster.runFor(3 * SECOND);
        Runnable putBack = OldCopies.take(old);
        commit();
        return putBack;
    }

    private void bringBackAnOldDiskAmongTheStale(int seats, boolean reboot, boolean restartTheStale) {
        start(seats);
        Runnable putBack = commitWithoutTheStale();
        if (reboot) {
            old.cutPower();
        } else {
            old.kill();
        }
        if (restartTheStale) {
            stale.forEach(SimulatedNode::kill);
        }
        putBack.run();
        cluster.heal();
        cluster.isolate(knowing);
        all.forEach(SimulatedNode::start);
        cluster.runFor(15 * SECOND);
    }

    private void restartAll() {
        all.forEach(SimulatedNode::kill);
        all.forEach(SimulatedNode::start);
        cluster.awaitReady(all);
    }

    private void expectCount(long expected) {
        cluster.awaitReady(all);
        db = cluster.connect();
        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(expected);
    }

    private static ClusterStatus status(SimulatedNode node) {
        return node.node().cluster().status();
    }

    private static List<String> names(List<SimulatedNode> nodes) {
        return nodes.stream().map(SimulatedNode::name).toList();
    }

    @Test
    void aReplicaFollowsARestoreToALowerLevel() {
        cluster = SimulatedCluster.start(1, 1, settings -> atLevel(settings, FeatureLevel.LOWEST_LIVE));
        SimulatedNode seat = cluster.awaitLeader();
        Runnable snapshot = OldCopies.take(seat);
        NodeSettings held = seat.settings();
        SimulatedNode replica = cluster.addReplica();
        seat.kill();
        cluster.nodes().forEach(node -> node.setSettings(atLevel(node.settings().cluster(), FeatureLevel.HIGHEST)));
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        cluster.await("the level rises", () -> replica.node().cluster().featureLevel() == FeatureLevel.HIGHEST);

        seat.kill();
        snapshot.run();
        seat.setSettings(held);
        OldCopies.startRestored(seat);
        cluster.awaitReady(List.of(seat));
        cluster.runFor(30 * SECOND);

        assertThat(replica.ready()).as("the replica follows").isTrue();
        assertThat(replica.node().cluster().featureLevel()).isEqualTo(FeatureLevel.LOWEST_LIVE);
    }

    private static NodeSettings atLevel(ClusterSettings settings, int level) {
        return new NodeSettings(settings.withHighestLevel(level), EngineSettings.DEFAULT);
    }
}
