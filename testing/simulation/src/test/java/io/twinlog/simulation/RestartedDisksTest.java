package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.simulation.world.Disk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a restarted disk counts again, by default and with {@code --trust-disks}. */
class RestartedDisksTest {
    private SimulatedCluster cluster;
    private List<SimulatedNode> majority;
    private List<SimulatedNode> minority;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"3,1,false", "3,2,false", "3,1,true", "3,2,true", "5,1,true", "5,3,false", "9,1,false", "9,5,false"})
    void aBareMajorityWithARestartedMemberWaitsUntilTheRestIsDeclaredLost(int seats, int restarts, boolean planned) {
        use(SimulatedCluster.start(1, seats));
        List<SimulatedNode> restarted = majority.subList(0, restarts);
        minority.forEach(SimulatedNode::kill);
        restarted.forEach(planned ? SimulatedNode::stop : SimulatedNode::kill);
        cluster.await("they have stopped", () -> restarted.stream().noneMatch(SimulatedNode::running));
        restarted.forEach(SimulatedNode::start);

        expectWaitForTheMinority();

        assertThat(cluster.await(cluster.declareLost(majority.getLast(), minority))
                        .done())
                .isTrue();
        assertThat(read(DISK)).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20})
    void aDeclarationKeepsTheMemoryTablesOfAMajorityThatHasYetToElectALeader(long seed) {
        use(SimulatedCluster.start(seed, 5));
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(cluster.awaitLeader()));
        SimulatedNode lost = followers.get(0);
        SimulatedNode first = followers.get(1);
        SimulatedNode second = followers.get(2);
        lost.cutPower();
        // With only two working disks beside it, the first comes up but is not confirmed.
        second.logDisk().setFull(true);
        first.kill();
        first.start();
        cluster.await("it is up", () -> first.node().cluster().up());
        cluster.isolate(List.of(first));
        second.kill();
        second.logDisk().setFull(false);
        second.start();
        cluster.runFor(SECOND);

        var declaration = cluster.declareLost(second, List.of(lost));
        cluster.heal();

        assertThat(cluster.await(declaration).done()).isTrue();
        cluster.awaitReady(cluster.nodesExcept(List.of(lost)));
        assertThat(status(first).epoch()).isOne();
        assertThat(read(MEMORY)).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aDeclarationKeepsTheMemoryTablesOfAMajorityBesideARestoredDiskThatIsAhead(long seed) {
        use(SimulatedCluster.start(seed, 5));
        SimulatedNode restored = cluster.awaitLeader();
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(restored));
        List<SimulatedNode> lost = followers.subList(0, 1);
        List<SimulatedNode> full = followers.subList(1, 4);
        lost.forEach(SimulatedNode::kill);
        full.forEach(node -> node.logDisk().setFull(true));
        var _ = increment(cluster.connect(), "b", DISK);
        cluster.runFor(SECOND);
        restored.kill();
        OldCopies.startRestored(restored);
        cluster.await("it is up", () -> restored.node().cluster().up());
        for (SimulatedNode node : full) {
            node.kill();
            node.logDisk().setFull(false);
            node.start();
            cluster.await("it is up", () -> node.node().cluster().up());
        }
        cluster.runFor(3 * SECOND);

        assertThat(cluster.await(cluster.declareLost(full.getFirst(), lost)).done())
                .isTrue();

        cluster.awaitReady(cluster.nodesExcept(lost));
        assertThat(read(MEMORY)).isOne();
    }

    @ParameterizedTest
    @CsvSource({"1,5", "2,5", "3,5", "4,5", "5,7", "6,7", "7,9", "8,9"})
    void aDeclarationGoesOnFromARestoredDiskThatIsAheadOfAMajorityOfUndeclaredCopies(long seed, int seats) {
        use(SimulatedCluster.start(seed, seats));
        List<Runnable> copies = majority.stream().map(OldCopies::take).toList();
        SimulatedNode newest = minority.getFirst();
        List<SimulatedNode> lost = minority.subList(1, minority.size());
        cluster.await(increment(cluster.connect(), "a", DISK));
        // Time for every disk to flush the commit, but not to note that the others have.
        cluster.runFor(SECOND / 10);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        copies.forEach(Runnable::run);
        majority.forEach(SimulatedNode::start);
        OldCopies.startRestored(newest);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.await(cluster.declareLost(seed % 2 == 0 ? newest : majority.getFirst(), lost))
                        .done())
                .isTrue();

        assertThat(read(DISK)).isEqualTo(2);
        cluster.awaitReady(cluster.nodesExcept(lost));
    }

    @ParameterizedTest
    @CsvSource({"1,5", "2,5", "3,5", "4,5", "5,7", "6,7", "7,7", "8,7"})
    void aSlowRestoredDiskJoinsAfterTheDeclarationHasEnded(long seed, int seats) {
        use(SimulatedCluster.start(seed, seats));
        List<SimulatedNode> lost = List.of(minority.getLast());
        List<SimulatedNode> restored = cluster.nodesExcept(lost);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        restored.forEach(OldCopies::startRestored);
        cluster.runFor(3 * SECOND);
        restored.getLast().logDisk().setSlowness(SECOND / 3);

        assertThat(cluster.await(cluster.declareLost(restored.getFirst(), lost)).done())
                .isTrue();
        restored.getLast().logDisk().setSlowness(0);

        cluster.awaitReady(restored);
        assertThat(read(DISK)).isOne();
    }

    @Test
    void theReturnOfTheLastSeatEndsTheWaitWithNoEra() {
        use(SimulatedCluster.start(1, 3, RestartedDisksTest::losingSilentSeats));
        cluster.nodes().forEach(SimulatedNode::kill);
        majority.forEach(SimulatedNode::start);
        expectWaitForTheMinority();

        minority.forEach(SimulatedNode::start);

        cluster.awaitReady(cluster.nodes());
        assertThat(status(majority.getFirst()).epoch()).isEqualTo(2);
    }

    @Test
    void removedSeatsThatAreStillListedAreWaitedFor() {
        use(SimulatedCluster.start(1, 5));
        cluster.await(cluster.changeSeats(majority.getFirst(), majority));
        cluster.runFor(2 * SECOND);
        cluster.nodes().forEach(SimulatedNode::cutPower);

        majority.forEach(SimulatedNode::start);

        expectWaitForTheMinority();
    }

    @Test
    void aNodeThatSawASeatLeaveMakesNobodyWaitForIt() {
        use(SimulatedCluster.start(1, 5));
        cluster.await(cluster.changeSeats(majority.getFirst(), majority));
        cluster.runFor(2 * SECOND);
        restartOthersWithTheNewList();
    }

    private void restartOthersWithTheNewList() {
        cluster.nodesExcept(majority.subList(0, 1)).forEach(SimulatedNode::kill);

        for (SimulatedNode node : majority.subList(1, 3)) {
            node.setSettings(new NodeSettings(
                    ClusterSettings.defaults(node.name(), SimulatedCluster.seats(majority)), EngineSettings.DEFAULT));
            node.start();
        }

        cluster.awaitReady(majority);
        assertThat(read(DISK)).isOne();
    }

    @Test
    void norDoesOneThatStartedWithTheOldListAndMissedTheRemoval() {
        use(SimulatedCluster.start(1, 5));
        SimulatedNode late = majority.getFirst();
        late.kill();
        cluster.isolate(List.of(late));
        late.start();
        assertThat(cluster.await(cluster.changeSeats(majority.getLast(), majority))
                        .done())
                .isTrue();
        cluster.heal();
        cluster.runFor(10 * SECOND);
        assertThat(late.ready()).isTrue();
        restartOthersWithTheNewList();
    }

    @Test
    void fiveOfNineThatRestartNeedNoCommand() {
        use(SimulatedCluster.start(1, 9));
        majority.forEach(SimulatedNode::kill);
        cluster.runFor(2 * SECOND);

        majority.forEach(SimulatedNode::start);
        cluster.runFor(SECOND / 2);

        assertThat(cluster.findLeader().map(leader -> status(leader).epoch())).contains(2L);
        assertThat(read(DISK)).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aCutLinkBetweenFollowersKeepsNoRestartedNodeOut(int seats) {
        use(SimulatedCluster.start(1, seats));
        SimulatedNode leader = cluster.awaitLeader();
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
        SimulatedNode restarted = followers.getFirst();
        long term = status(leader).disk().term();
        followers.subList(1, seats / 2).forEach(SimulatedNode::kill);
        restarted.kill();
        cluster.network().cut(restarted.host(), followers.getLast().host());

        restarted.start();

        cluster.runFor(2 * SECOND);
        followers.getLast().kill();
        cluster.await(increment(cluster.connect(), "a", DISK));
        assertThat(status(restarted).disk().term()).isEqualTo(term);
        assertThat(read(MEMORY)).isOne();
    }

    @Test
    void aLeaderThatHasLostItsMajoritySpeaksForNobody() {
        use(SimulatedCluster.start(1, 3));
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(cluster.awaitLeader()));
        SimulatedNode restarted = followers.getFirst();
        restarted.kill();
        cluster.network().cut(restarted.host(), followers.getLast().host());
        followers.getLast().logDisk().hang(10 * SECOND, false);

        restarted.start();
        cluster.runFor(8 * SECOND);

        assertThat(status(restarted).disk().term()).isZero();
    }

    @Test
    void aPlannedStopWaitsUntilTheDisksThatStayAreConfirmed() {
        use(SimulatedCluster.start(1, 3));
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(cluster.awaitLeader()));
        SimulatedNode restarted = followers.getFirst();
        SimulatedNode leaving = followers.getLast();
        restarted.kill();
        leaving.logDisk().hang(4 * SECOND, false);
        restarted.start();
        cluster.await("it is up", () -> restarted.node().cluster().up());

        leaving.life().task().deliver(() -> leaving.node().cluster().awaitTurnToStop(leaving::stop));

        cluster.await("it has stopped", () -> !leaving.running());
        cluster.awaitReady(cluster.nodesExcept(List.of(leaving)));
        assertThat(read(MEMORY)).isOne();
    }

    @ParameterizedTest
    @CsvSource({"3,1", "3,2", "9,5"})
    void aMajorityThatTrustsItsDisksRecoversUnattendedWithNoEra(int seats, int reboots) {
        use(SimulatedCluster.start(1, seats, node -> losingSilentSeats(node.withTrustDisks(true))));
        minority.forEach(SimulatedNode::cutPower);
        majority.subList(0, reboots).forEach(SimulatedNode::cutPower);

        majority.forEach(SimulatedNode::start);

        cluster.awaitReady(majority);
        assertThat(read(DISK)).isOne();
        assertThat(status(majority.getFirst()).epoch()).isBetween(2L, 100L);
    }

    @Test
    void oneAnsweringSeatThatTrustsNoDiskMakesAllWait() {
        use(SimulatedCluster.start(1, 5));
        List<SimulatedNode> four = cluster.nodes().subList(0, 4);
        cluster.nodes().forEach(SimulatedNode::kill);

        four.getLast().start();
        majority.forEach(SimulatedNode::startTrustingDisks);
        cluster.runFor(5 * SECOND);

        assertThat(four)
                .allSatisfy(node -> assertThat(status(node).awaitedSeats()).containsExactly("n5"));
    }

    enum BadDisk {
        BLANK,
        BEHIND_ITS_COUNT,
        RESTORED
    }

    @ParameterizedTest
    @EnumSource
    void aDiskThatIsKnownToBeBadIsNotTrustedEvenAfterAReboot(BadDisk how) {
        use(SimulatedCluster.start(1, 3, true));
        SimulatedNode bad = majority.getLast();
        majority.getFirst().kill();
        Runnable snapshot = OldCopies.take(bad);
        cluster.await(increment(cluster.connect(), "a", DISK));
        cluster.nodes().forEach(SimulatedNode::kill);
        snapshot.run();
        if (how == BadDisk.BLANK) {
            bad.disks().forEach(Disk::wipe);
        }
        if (how == BadDisk.RESTORED) {
            bad.cutPower();
            OldCopies.startRestored(bad);
        }
        bad.start();
        cluster.runFor(SECOND);
        bad.cutPower();

        majority.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);

        assertThat(majority).allMatch(node -> status(node).disk().leader() == null);
        minority.forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        assertThat(read(DISK)).isEqualTo(2);
    }

    private static NodeSettings losingSilentSeats(ClusterSettings node) {
        return new NodeSettings(node.with(new ClusterSettings.Loss(Duration.ofSeconds(2))), EngineSettings.DEFAULT);
    }

    private void use(SimulatedCluster started) {
        cluster = started;
        majority = cluster.nodes().subList(0, cluster.nodes().size() / 2 + 1);
        minority = cluster.nodesExcept(majority);
        cluster.await(increment(connectAndCreateTables(cluster), "a", DISK, MEMORY));
        cluster.runFor(SECOND);
    }

    private void expectWaitForTheMinority() {
        cluster.runFor(6 * SECOND);
        for (SimulatedNode node : majority) {
            assertThat(status(node).disk().leader()).isNull();
            assertThat(status(node).awaitedSeats())
                    .isEqualTo(minority.stream().map(SimulatedNode::name).toList());
        }
    }

    private long read(String table) {
        return cluster.await(count(cluster.connect(), "a", table));
    }

    private static ClusterStatus status(SimulatedNode node) {
        return node.node().cluster().status();
    }
}
