package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.cluster.ForeignFolderException;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.Coverage;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Disk;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines return with folders from before the cluster grew or moved, while the intact seats run out of their reach. */
class OldMachinesTest {
    private SimulatedCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aFounderThatIsDeclaredRestoredGivesWayToTheIntactMajority() {
        SimulatedNode founder = growAndPutTheFounderBack(1);
        OldCopies.startRestored(founder);
        cluster.runFor(10 * SECOND);

        healAndRestartIfItExits(founder);

        assertThat(read("a", DISK))
                .as("the count that the intact majority holds")
                .isEqualTo(2);
        assertThat(read("a", MEMORY)).isEqualTo(2);
        cluster.awaitReady(cluster.nodes());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void formerSeatsDoNotPrevailHoweverOftenTheirConfigHasChanged(boolean bySeats) {
        start(1, 2);
        SimulatedNode former = cluster.nodes().getFirst();
        SimulatedNode visitor = cluster.nodes().getLast();
        changeSeats(former, List.of(former));
        List<SimulatedNode> old = List.of(former, visitor);
        list(former, List.of(former));
        List<Runnable> snapshots = old.stream().map(OldCopies::take).toList();
        visitor.cutPower();
        List<SimulatedNode> intact = List.of(cluster.addJoiner(List.of(former)), cluster.addJoiner(List.of(former)));
        intact.forEach(SimulatedNode::start);
        changeSeats(former, cluster.nodesExcept(List.of(visitor)));
        cluster.await(increment(cluster.connect(), "a", DISK));
        former.cutPower();
        cluster.isolate(old);
        snapshots.forEach(Runnable::run);
        OldCopies.startRestored(former);
        cluster.awaitReady(List.of(former));
        visitor.disks().forEach(Disk::wipe);
        visitor.start();
        for (int change = 0; change < 40; change++) {
            if (bySeats) {
                changeSeats(former, change % 2 == 0 ? old : List.of(former));
            } else {
                former.kill();
                former.start();
                cluster.awaitReady(List.of(former));
            }
        }

        cluster.heal();
        ForksTest.runAndRestartThoseThatExit(cluster, old);

        assertThat(intact)
                .as("the intact majority")
                .allMatch(node -> node.ready() && node.node().cluster().status().epoch() == 1)
                .allMatch(node -> node.logDisk().kept().isEmpty());
    }

    private void changeSeats(SimulatedNode asked, List<SimulatedNode> seats) {
        assertThat(cluster.await(cluster.changeSeats(asked, seats)).done()).isTrue();
        cluster.awaitReady(seats);
    }

    /** {@code -Dformer.seeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("former.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anEraOfFormerSeatsGivesWayToThePresentOnes(long seed) {
        // The number of first seats, how many of them go back, and the range of nodes that have the present seats.
        int[] shape =
                new int[][] {{1, 1, 0, 3}, {2, 2, 0, 5}, {3, 2, 0, 5}, {3, 2, 2, 5}, {3, 2, 2, 3}}[(int) (seed % 5)];
        start(seed, shape[0]);
        Dice dice = cluster.world().dice().fork();
        List<SimulatedNode> first = cluster.nodes();
        List<SimulatedNode> old = first.subList(0, shape[1]);
        List<Runnable> snapshots = old.stream().map(OldCopies::take).toList();
        while (cluster.nodes().size() < shape[3]) {
            cluster.addJoiner(cluster.nodes()).start();
        }
        List<SimulatedNode> present = cluster.nodes().subList(shape[2], shape[3]);
        List<SimulatedNode> intact = cluster.nodesExcept(old);
        assertThat(cluster.await(cluster.changeSeats(first.getLast(), present)).done())
                .isTrue();
        cluster.awaitReady(present);
        cluster.await(increment(cluster.connect(), "a", DISK, MEMORY));
        old.forEach(SimulatedNode::cutPower);
        cluster.isolate(old);
        cluster.runFor(2 * SECOND);
        boolean intactRestart = dice.nextBoolean();
        if (intactRestart) {
            intact.forEach(SimulatedNode::kill);
        }

        snapshots.forEach(Runnable::run);
        old.forEach(OldCopies::startRestored);
        cluster.runFor(4 * SECOND);
        if (old.size() < first.size()) {
            cluster.await(cluster.declareLost(old.getFirst(), List.of(first.getLast())));
        }
        cluster.awaitReady(old);
        cluster.heal();
        intact.forEach(SimulatedNode::start);
        ForksTest.runAndRestartThoseThatExit(cluster, old);

        cluster.awaitReady(present);
        assertThat(read("a", DISK)).isEqualTo(2);
        assertThat(read("a", MEMORY)).isEqualTo(intactRestart ? 0 : 2);
        assertThat(old).noneMatch(node -> node.node().cluster().status().epoch() > 2);
        assertThat(present).allMatch(node -> node.logDisk().kept().isEmpty() == intact.contains(node));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredFoundersWaitForTheSeatsThatOnlyTheirSettingsKnow(boolean declared) {
        start(1, 3);
        List<SimulatedNode> founders = cluster.nodes();
        List<Runnable> snapshots = founders.stream().map(OldCopies::take).toList();
        growToFiveAndListThemAll();
        cluster.await(increment(cluster.connect(), "a", DISK));
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);

        founders.forEach(declared ? OldCopies::startRestored : SimulatedNode::start);
        cluster.runFor(10 * SECOND);

        assertThat(founders.getFirst().node().cluster().status().awaitedSeats()).containsExactly("n4", "n5");
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);
        if (!declared) {
            // The later disks have exposed them.
            founders.forEach(SimulatedNode::kill);
            founders.forEach(OldCopies::startRestored);
        }
        cluster.awaitReady(cluster.nodes());
        assertThat(read("a", DISK)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void restoredFoundersWaitForListedSeatsThatWereRemovedAndAddedAgain(int withNewSettings) {
        List<SimulatedNode> founders = addRemovedSeatsAgainAndPutTheFoundersBack();
        founders.subList(withNewSettings, 3).forEach(node -> list(node, founders));

        founders.forEach(OldCopies::startRestored);
        cluster.runFor(5 * SECOND);

        assertThat(founders.getLast().node().cluster().status().awaitedSeats()).containsExactly("n4", "n5");
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        assertThat(read("a", DISK)).isEqualTo(2);
    }

    @Test
    void soDoFoundersThatAreRestoredInSecret() {
        List<SimulatedNode> founders = addRemovedSeatsAgainAndPutTheFoundersBack();

        founders.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);

        assertThat(founders).as("the founders in secret").noneMatch(SimulatedNode::ready);
    }

    /** Leaves every node stopped, and the founders with folders that lack the second commit. */
    private List<SimulatedNode> addRemovedSeatsAgainAndPutTheFoundersBack() {
        start(1, 3);
        List<SimulatedNode> founders = cluster.nodes();
        growToFiveAndListThemAll();
        cluster.await(cluster.changeSeats(founders.getFirst(), founders));
        cluster.runFor(2 * SECOND);
        List<Runnable> snapshots = founders.stream().map(OldCopies::take).toList();
        growToFiveAndListThemAll();
        cluster.await(increment(cluster.connect(), "a", DISK));
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        return founders;
    }

    enum Return {
        DECLARED_RESTORED,
        RESTORED_IN_SECRET,
        EMPTY
    }

    @ParameterizedTest
    @EnumSource
    void removedFoundersWaitForTheSeatsThatOnlyAnothersSettingsKnow(Return how) {
        start(1, 3);
        List<SimulatedNode> founders = cluster.nodes();
        List<Runnable> snapshots = founders.stream().map(OldCopies::take).toList();
        SimulatedNode stayed = founders.getFirst();
        List<SimulatedNode> removed = founders.subList(1, 3);
        List<SimulatedNode> added = List.of(cluster.addJoiner(founders), cluster.addJoiner(founders));
        added.forEach(SimulatedNode::start);
        List<SimulatedNode> present = cluster.nodesExcept(removed);
        assertThat(cluster.await(cluster.changeSeats(stayed, present)).done()).isTrue();
        cluster.awaitReady(present);
        cluster.await(increment(cluster.connect(), "a", DISK));
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        present.forEach(node -> list(node, present));
        if (how == Return.EMPTY) {
            stayed.disks().forEach(Disk::wipe);
        }

        removed.forEach(how == Return.RESTORED_IN_SECRET ? SimulatedNode::start : OldCopies::startRestored);
        cluster.runFor(3 * SECOND);
        OldCopies.flag(stayed, how == Return.DECLARED_RESTORED);
        stayed.start();
        cluster.runFor(5 * SECOND);

        assertThat(founders).as("the founders").noneMatch(SimulatedNode::ready);
        assertThat(removed.getFirst().node().cluster().status().awaitedSeats()).containsExactly("n4", "n5");
        added.forEach(SimulatedNode::start);
        cluster.awaitReady(present);
        cluster.runFor(5 * SECOND);
        assertThat(removed).as("the removed seats").noneMatch(SimulatedNode::ready);
        assertThat(read("a", DISK)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWaitForASeatThatOneNodeListsByMistakeCanBeEnded(boolean corrected) {
        start(1, 3);
        List<SimulatedNode> founders = cluster.nodes();
        SimulatedNode planned = cluster.addJoiner(founders);
        SimulatedNode mistaken = founders.getFirst();
        list(mistaken, cluster.nodes());
        founders.forEach(SimulatedNode::cutPower);
        founders.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        assertThat(founders).noneMatch(SimulatedNode::ready);

        if (corrected) {
            mistaken.kill();
            list(mistaken, founders);
            mistaken.start();
        } else {
            assertThat(cluster.await(cluster.declareLost(founders.getLast(), List.of(planned)))
                            .done())
                    .isTrue();
        }

        cluster.awaitReady(founders);
        assertThat(read("a", DISK)).isOne();
    }

    @Test
    void aPowerCutBringsNoWaitForRemovedSeatsThatAreStillListed() {
        startTrustingDisks(1, 3);
        List<SimulatedNode> founders = cluster.nodes();
        growToFiveAndListThemAll();
        cluster.await(cluster.changeSeats(founders.getFirst(), founders));
        cluster.runFor(2 * SECOND);
        cluster.nodes().forEach(SimulatedNode::cutPower);

        founders.forEach(SimulatedNode::start);

        cluster.awaitReady(founders);
        assertThat(read("a", DISK)).isOne();
    }

    @Test
    void aWaitForListedSeatsThatWereNeverAddedEndsOnTheOperatorsWord() {
        start(1, 3);
        List<SimulatedNode> founders = cluster.nodes();
        SimulatedNode planned = cluster.addJoiner(founders);
        listAllNodesAsSeats();
        founders.forEach(SimulatedNode::cutPower);
        founders.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);

        assertThat(cluster.await(cluster.declareLost(founders.getFirst(), List.of(planned)))
                        .done())
                .isTrue();

        cluster.awaitReady(founders);
        assertThat(read("a", DISK)).isOne();
    }

    private void growToFiveAndListThemAll() {
        while (cluster.nodes().size() < 5) {
            cluster.addJoiner(cluster.nodes()).start();
        }
        cluster.await(cluster.changeSeats(cluster.nodes().getFirst(), cluster.nodes()));
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(2 * SECOND);
        listAllNodesAsSeats();
    }

    private void listAllNodesAsSeats() {
        cluster.nodes().forEach(node -> list(node, cluster.nodes()));
    }

    private static void list(SimulatedNode node, List<SimulatedNode> seats) {
        node.setSettings(new NodeSettings(
                node.settings().cluster().withSeats(SimulatedCluster.seats(seats)), EngineSettings.DEFAULT));
    }

    @Test
    void aLostSeatRejoinsThoughTheSeatsChangedBackToTheFirstOnes() {
        Sizes flushingEachEntry = new Sizes(1 << 20, 1 << 16, 1 << 20, 1 << 20, 1, 1 << 20);
        cluster = SimulatedCluster.start(
                1, 3, node -> new NodeSettings(node.with(flushingEachEntry), EngineSettings.DEFAULT));
        List<SimulatedNode> first = cluster.nodes();
        List<SimulatedNode> left = first.subList(0, 2);
        SimulatedNode lost = first.getLast();
        SimulatedNode added = cluster.addJoiner(first);
        added.start();
        cluster.await(cluster.changeSeats(first.getFirst(), cluster.nodes()));
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(SECOND);
        lost.kill();
        assertThat(cluster.await(cluster.changeSeats(first.getFirst(), first)).done())
                .isTrue();
        cluster.nodes().forEach(SimulatedNode::cutPower);
        left.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        cluster.await(cluster.declareLost(left.getFirst(), List.of(lost)));
        cluster.awaitReady(left);

        lost.start();

        cluster.awaitReady(first);
        assertThat(lost.logDisk().kept()).isEmpty();
    }

    @Test
    void aNodeWithAnEmptyDiskCarriesNoConfigFromOneHistoryToTheOther() {
        SimulatedNode founder = growAndPutTheFounderBack(1, 5);
        SimulatedNode carrier = cluster.nodes().getLast();
        List<SimulatedNode> intact = cluster.nodesExcept(List.of(founder, carrier));
        carrier.cutPower();
        // A beacon that waits out the cut would expose the founder too soon, so all such are let go while it is off.
        cluster.heal();
        cluster.isolate(List.of(founder));
        cluster.runFor(2 * SECOND);
        OldCopies.startRestored(founder);
        cluster.awaitReady(List.of(founder));
        cluster.runFor(2 * SECOND);
        carrier.disks().forEach(Disk::wipe);
        cluster.heal();
        cluster.isolate(intact);
        carrier.start();
        cluster.await(
                "it has the era's roster",
                () -> carrier.node().cluster().status().epoch() > 1);

        founder.cutPower();
        cluster.heal();
        cluster.runFor(5 * SECOND);

        assertThat(intact)
                .allMatch(node -> node.ready() && node.node().cluster().status().epoch() == 1);
    }

    @Test
    void aRestoredFounderListensForOtherSeatsBeforeItBeginsAnEra() {
        SimulatedNode founder = growAndPutTheFounderBack(1);
        OldCopies.startRestored(founder);
        cluster.runFor(SECOND / 4);
        cluster.heal();

        cluster.awaitReady(cluster.nodes());

        assertThat(cluster.world().trace().count(Coverage.OLD_DISKS_ACCEPTED)).isZero();
        assertThat(read("a", MEMORY)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theMemoryRowsOfAFounderThatServedAloneDoNotOutliveTheNextReset(long seed) {
        SimulatedNode founder = growAndPutTheFounderBack(seed);
        List<SimulatedNode> added = cluster.nodesExcept(List.of(founder));
        founder.start();
        cluster.awaitReady(List.of(founder));
        cluster.await(increment(cluster.connect(), "alone", MEMORY));
        long epoch = founder.node().cluster().status().epoch();
        assertThat(added).allMatch(node -> node.node().cluster().status().epoch() == epoch - 1);

        healAndRestartIfItExits(founder);

        assertThat(founder.ready()).as("the founder has rejoined").isTrue();
        added.forEach(SimulatedNode::kill);
        added.forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        assertThat(founder.node().cluster().status().epoch()).isEqualTo(epoch);
        assertThat(read("alone", MEMORY)).isZero();
        assertThat(read("a", DISK)).isEqualTo(2);
    }

    @Test
    void foldersThatAMajorityLeftOnItsOldMachinesLoseNoCommit() {
        start(1, 3);
        List<SimulatedNode> moved = cluster.nodes().subList(0, 2);
        moved.forEach(SimulatedNode::kill);
        moveAndMoveBack(moved);

        assertThat(moved).noneMatch(SimulatedNode::ready);
        cluster.heal();
        moved.forEach(SimulatedNode::kill);
        moved.forEach(OldCopies::startRestored);
        assertThat(read("a", DISK)).as("the count after the move back").isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void foldersThatWereLeftAfterAPlannedStopWaitForTheOtherSeats(int seats) {
        start(1, seats);
        List<SimulatedNode> moved = cluster.nodes().subList(0, seats / 2 + 1);
        cluster.nodes().forEach(this::askToStop);
        cluster.await("all have stopped", () -> cluster.nodes().stream().noneMatch(SimulatedNode::running));
        cluster.nodesExcept(moved).forEach(SimulatedNode::start);

        moveAndMoveBack(moved);

        assertThat(moved).noneMatch(SimulatedNode::ready);
        assertThat(moved.getLast().node().cluster().status().awaitedSeats()).contains("n" + seats);
    }

    @Test
    void foldersThatWereLeftAfterASecondSignalWaitToo() {
        start(1, 3);
        List<SimulatedNode> moved = cluster.nodes().subList(0, 2);
        askToStop(moved.getFirst());
        signalTwice(moved.getLast());

        moveAndMoveBack(moved);

        assertThat(moved).as("the nodes on the old folders").noneMatch(SimulatedNode::ready);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aNodeThatWasForcedToStopGoesOnWithThoseThatOutlivedIt(int seats) {
        startTrustingDisks(1, seats);
        List<SimulatedNode> majority = cluster.nodes().subList(0, seats / 2 + 1);
        cluster.nodesExcept(majority).forEach(SimulatedNode::kill);
        signalTwice(majority.getFirst());

        majority.getFirst().start();

        cluster.awaitReady(majority);
        assertThat(read("a", DISK)).isOne();
    }

    @Test
    void aNodeThatOutlivedAForcedStopExposesTheFolderThatWasLeft() {
        start(1, 3);
        List<SimulatedNode> moved = cluster.nodes().subList(0, 2);
        SimulatedNode stayed = cluster.nodes().getLast();
        askToStop(moved.getFirst());
        signalTwice(moved.getLast());
        moveAndMoveBack(moved);
        moved.getFirst().kill();

        cluster.heal();
        cluster.runFor(10 * SECOND);

        assertThat(stayed.ready()).isFalse();
        assertThat(moved.getLast().node().cluster().status().waitingFor()).contains("old copy");
    }

    @Test
    void aNodeThatWasDeclaredLostDoesNotConfirmTheFolderThatWasLeft() {
        start(1, 3);
        List<SimulatedNode> moved = cluster.nodes().subList(0, 2);
        SimulatedNode forced = moved.getLast();
        SimulatedNode stayed = cluster.nodes().getLast();
        askToStop(moved.getFirst());
        signalTwice(forced);
        List<Runnable> oldMachines =
                moved.stream().map(OldMachinesTest::leaveMachine).toList();
        cluster.isolate(moved);
        moved.forEach(SimulatedNode::start);
        cluster.runFor(3 * SECOND);
        cluster.await(cluster.declareLost(forced, List.of(stayed)));
        cluster.awaitReady(moved);
        moved.forEach(SimulatedNode::kill);
        cluster.runFor(5 * SECOND);
        cluster.heal();

        oldMachines.getLast().run();
        forced.start();
        cluster.runFor(5 * SECOND);

        assertThat(List.of(forced, stayed))
                .as("the left folder and the lost seat")
                .noneMatch(SimulatedNode::ready);
    }

    @Test
    void foldersThatWereLeftWaitIfTheLastOfTheirNodesHadAPlannedStop() {
        start(1, 3);
        List<SimulatedNode> moved = stopTheLastNodeInAnOutage();
        cluster.nodesExcept(moved).forEach(SimulatedNode::start);

        moveAndMoveBack(moved);

        assertThat(moved).noneMatch(SimulatedNode::ready);
        assertThat(moved.getFirst().node().cluster().status().waitingFor())
                .contains("after a restart", "twinlog seats lost n3");
    }

    @Test
    void aDoubtThatEndsWhileTheNodeStopsLeavesItsFolderUntrusted() {
        start(1, 3);
        List<SimulatedNode> moved = cluster.nodes().subList(0, 2);
        SimulatedNode rebooted = moved.getLast();
        SimulatedNode absent = cluster.nodes().getLast();
        absent.kill();
        rebooted.cutPower();
        rebooted.start();
        cluster.runFor(2 * SECOND);
        rebooted.life().task().deliver(() -> {
            rebooted.node().cluster().awaitTurnToStop(() -> {});
            rebooted.node().cluster().handOver(() -> {});
        });
        cluster.runFor(SECOND);
        absent.start();
        cluster.runFor(3 * SECOND);
        moved.forEach(SimulatedNode::kill);

        moveAndMoveBack(moved);

        assertThat(moved).noneMatch(SimulatedNode::ready);
    }

    @Test
    void aNodeThatStopsBeforeItIsUpAgainCountsOnNoSilentSeat() {
        start(1, 3);
        List<SimulatedNode> moved = cluster.nodes().subList(0, 2);
        askToStop(moved.getFirst());
        SimulatedNode restarted = moved.getLast();
        restarted.kill();
        restarted.start();
        cluster.runFor(SECOND);
        askToStop(restarted);
        cluster.await("it has stopped", () -> !restarted.running());

        moveAndMoveBack(moved);

        assertThat(moved).noneMatch(SimulatedNode::ready);
    }

    @Test
    void aPlannedRestartDuringAnOutageLeavesAMajorityEnough() {
        startTrustingDisks(1, 3);
        List<SimulatedNode> back = stopTheLastNodeInAnOutage();

        back.forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);

        assertThat(back).as("the majority that is back").allMatch(SimulatedNode::ready);
    }

    /** Returns that node and one of those that were killed before it. */
    private List<SimulatedNode> stopTheLastNodeInAnOutage() {
        for (SimulatedNode node : cluster.nodes().subList(1, 3)) {
            node.kill();
            cluster.runFor(SECOND);
        }
        SimulatedNode last = cluster.nodes().getFirst();
        askToStop(last);
        cluster.await("it has stopped", () -> !last.running());
        return cluster.nodes().subList(0, 2);
    }

    private void signalTwice(SimulatedNode node) {
        askToStop(node);
        node.stop();
        cluster.await("it has stopped", () -> !node.running());
    }

    private void askToStop(SimulatedNode node) {
        node.life().task().deliver(() -> node.node().cluster().awaitTurnToStop(node::stop));
        cluster.runFor(SECOND);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 23})
    void anIntactNodeKeepsItsVoteAgainstAMajorityOfOldCopies(long seed) {
        startTrustingDisks(seed, 3);
        List<SimulatedNode> moved = cluster.nodes().subList(0, 2);
        SimulatedNode intact = cluster.nodes().getLast();
        moved.forEach(SimulatedNode::kill);
        List<Runnable> newMachines = moveAndMoveBack(moved);

        if (seed % 2 == 1) {
            // It then finds the others' entries waiting beside their beacons.
            intact.pause();
        }
        cluster.heal();
        cluster.runFor(2 * SECOND);
        intact.resume();
        cluster.runFor(10 * SECOND);

        assertThatItKeepsItsVote(intact, newMachines.getFirst());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIntactNodeKeepsItsVoteThoughEveryNodeStartsAgain(boolean metBefore) {
        startTrustingDisks(1, 3);
        List<SimulatedNode> moved = cluster.nodes().subList(0, 2);
        moved.forEach(SimulatedNode::kill);
        List<Runnable> newMachines = moveAndMoveBack(moved);
        if (metBefore) {
            cluster.heal();
            cluster.runFor(2 * SECOND);
        }

        moved.forEach(SimulatedNode::kill);
        moved.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        SimulatedNode intact = cluster.nodes().getLast();
        intact.kill();
        intact.start();
        cluster.heal();
        cluster.runFor(10 * SECOND);

        assertThatItKeepsItsVote(intact, newMachines.getFirst());
    }

    private void assertThatItKeepsItsVote(SimulatedNode intact, Runnable firstNewMachine) {
        List<SimulatedNode> moved = cluster.nodesExcept(List.of(intact));
        assertThat(intact.node().cluster().status().waitingFor()).startsWith("n1, n2 run on old copies");
        moved.forEach(SimulatedNode::kill);
        firstNewMachine.run();
        moved.getFirst().start();
        cluster.awaitReady(List.of(moved.getFirst(), intact));
        assertThat(read("a", DISK)).isEqualTo(2);
    }

    /** The stopped nodes commit on new machines, and then run cut off on the old ones. Returns what moves each on again. */
    private List<Runnable> moveAndMoveBack(List<SimulatedNode> moved) {
        List<Runnable> oldMachines =
                moved.stream().map(OldMachinesTest::leaveMachine).toList();
        moved.forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        cluster.await(increment(cluster.connect(), "a", DISK));
        cluster.runFor(SECOND);
        moved.forEach(SimulatedNode::kill);
        List<Runnable> newMachines =
                moved.stream().map(OldMachinesTest::leaveMachine).toList();
        cluster.isolate(moved);
        cluster.runFor(SECOND);

        oldMachines.forEach(Runnable::run);
        moved.forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);
        return newMachines;
    }

    private void start(long seed, int seats) {
        commitOnce(SimulatedCluster.start(seed, seats));
    }

    private void startTrustingDisks(long seed, int seats) {
        commitOnce(SimulatedCluster.start(seed, seats, true));
    }

    private void commitOnce(SimulatedCluster started) {
        cluster = started;
        cluster.await(increment(connectAndCreateTables(cluster), "a", DISK, MEMORY));
        cluster.runFor(SECOND);
    }

    private SimulatedNode growAndPutTheFounderBack(long seed) {
        return growAndPutTheFounderBack(seed, 3);
    }

    /** Leaves the founder stopped and cut off, with a folder that lacks the second commit. */
    private SimulatedNode growAndPutTheFounderBack(long seed, int seats) {
        start(seed, 1);
        SimulatedNode founder = cluster.nodes().getFirst();
        Runnable snapshot = OldCopies.take(founder);
        while (cluster.nodes().size() < seats) {
            cluster.addJoiner(cluster.nodes()).start();
        }
        assertThat(cluster.await(cluster.changeSeats(founder, cluster.nodes())).done())
                .isTrue();
        cluster.awaitReady(cluster.nodes());
        cluster.await(increment(cluster.connect(), "a", DISK, MEMORY));
        founder.cutPower();
        cluster.isolate(List.of(founder));
        cluster.runFor(2 * SECOND);
        snapshot.run();
        return founder;
    }

    private void healAndRestartIfItExits(SimulatedNode founder) {
        cluster.heal();
        try {
            cluster.runFor(15 * SECOND);
        } catch (ForeignFolderException exit) {
            assertThat(exit).hasMessageContaining("forked");
            founder.kill();
            cluster.runFor(SECOND);
            founder.start();
            cluster.runFor(15 * SECOND);
        }
    }

    /** The next machine has no count of flushes. Returns what moves the node back to the folder and count that it left. */
    private static Runnable leaveMachine(SimulatedNode node) {
        Runnable folder = OldCopies.take(node);
        byte[] flushes = node.host().flushCounter().read();
        node.cutPower();
        return () -> {
            folder.run();
            node.host().flushCounter().write(flushes);
        };
    }

    private long read(String id, String table) {
        return cluster.await(count(cluster.connect(), id, table));
    }
}
