package io.twinlog.simulation;

import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.EpochBound;
import io.twinlog.cluster.disklog.Era;
import io.twinlog.ports.Coverage;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.simulation.checks.Agreement;
import io.twinlog.simulation.world.Dice;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories that go back on the operator's word, and meet the seats, clients and replicas that knew the one before. */
class ErasTest {
    private static final long DAY_MILLIS = 86_400_000;

    private SimulatedCluster cluster;
    private Twinlog db;
    private List<SimulatedNode> all;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void anEraOutranksOneThatIsAheadOfTheClocksAndOnlyInTheLogs(long seed) {
        start(seed, 3);
        all.forEach(node -> OldCopies.giveEpochAbove(node, 3_000_000_000_000L));
        for (int era = 0; era < 2; era++) {
            List<Runnable> copies = all.stream().map(OldCopies::take).toList();
            long before = status(all.getFirst()).epoch();
            all.forEach(SimulatedNode::cutPower);
            copies.forEach(Runnable::run);
            all.forEach(OldCopies::startRestored);
            all.forEach(node -> OldCopies.giveEpochAbove(node, 0));
            cluster.awaitReady(all);

            assertThat(status(all.getFirst()).epoch()).isGreaterThan(before);
            assertThat(status(all.getFirst()).resetCause()).isEqualTo(Era.CAUSE);
        }
    }

    /** {@code -Deras.from} and {@code -Deras.seeds} choose others. */
    static LongStream seeds() {
        long from = Long.getLong("eras.from", 0);
        return LongStream.range(from, from + Long.getLong("eras.seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void seatsThatWereDeclaredLostReturnWithAnotherHistory(long seed) {
        start(seed, seed % 3 == 0 ? 5 : 3);
        Dice dice = cluster.world().dice().fork();
        List<SimulatedNode> stale = dice.some(all, all.size() / 2);
        List<SimulatedNode> working = cluster.nodesExcept(stale);
        List<SimulatedNode> old = dice.some(working, 1 + dice.nextInt(working.size() - 1));
        List<SimulatedNode> lost =
                working.stream().filter(node -> !old.contains(node)).toList();
        List<SimulatedNode> left = cluster.nodesExcept(lost);
        stale.forEach(SimulatedNode::kill);
        List<Runnable> snapshots = old.stream().map(OldCopies::take).toList();
        for (int resets = dice.nextInt(4); resets > 0; resets--) {
            restart(working);
            commit(dice.nextInt(10));
        }
        commit(dice.pick(1, 1, 2, 20));
        long lostEpoch = status(lost.getFirst()).epoch();

        for (SimulatedNode node : old) {
            boolean reboot = dice.nextBoolean();
            node.host().setPowered(!reboot);
            node.kill();
            OldCopies.flag(node, dice.nextBoolean());
        }
        snapshots.forEach(Runnable::run);
        lost.stream().filter(_ -> dice.nextBoolean()).forEach(SimulatedNode::kill);
        cluster.isolate(lost);
        left.forEach(SimulatedNode::start);
        old.forEach(node -> OldCopies.flag(node, false));
        cluster.runFor(5 * SECOND);
        assertThat(cluster.await(cluster.declareLost(dice.pick(left), lost)).done())
                .isTrue();
        cluster.awaitReady(left);
        for (int resets = dice.pick(0, 0, 1, 2); resets > 0; resets--) {
            restart(left);
        }
        long epoch = status(left.getFirst()).epoch();
        assertThat(epoch).isGreaterThan(lostEpoch);
        int commits = dice.pick(1, 3, 30);
        db = cluster.connect();
        long before = cluster.await(count(db, "a", DISK));
        commit(commits);

        boolean oneLeaves = dice.chance(0.3);
        if (oneLeaves) {
            dice.pick(left).kill();
        }
        cluster.heal();
        lost.forEach(SimulatedNode::start);
        cluster.runFor(dice.spread(MILLISECOND, 5 * SECOND));
        all.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        cluster.awaitReady(all);

        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(before + commits);
        if (!oneLeaves) {
            assertThat(all).allMatch(node -> status(node).epoch() == epoch);
            assertThat(cluster.await(count(db, "a", MEMORY))).isEqualTo(commits);
        }
        cluster.runFor(2 * SECOND);
        assertThat(lost).allMatch(node -> !node.logDisk().kept().isEmpty());
        assertThat(left).allMatch(node -> node.logDisk().kept().isEmpty());
        Agreement.checkAtRest(cluster, all);
    }

    @Test
    void seatsThatMissedNothingSimplyRejoin() {
        start(1, 5);
        List<SimulatedNode> lost = all.subList(3, 5);
        all.forEach(SimulatedNode::cutPower);
        cluster.nodesExcept(lost).forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        cluster.await(cluster.declareLost(all.getFirst(), lost));
        commit(5);

        lost.forEach(SimulatedNode::start);

        cluster.awaitReady(all);
        assertThat(cluster.world().trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isZero();
        assertThat(all).allMatch(node -> node.logDisk().kept().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void theEpochRisesWhoeverLeadsAndWhicheverClockIsWrong(int wrongClock) {
        start(1, 3);
        List<SimulatedNode> restored = all.subList(0, 2);
        List<Runnable> snapshots = all.stream().map(OldCopies::take).toList();
        commit(5);
        cluster.runFor(SECOND);
        all.getLast().kill();
        Runnable newest = OldCopies.take(all.getLast());
        restart(restored);
        restart(restored);

        for (long jump : new long[] {3_600_000, -7_200_000}) {
            long seen = status(all.getFirst()).epoch();
            all.forEach(SimulatedNode::cutPower);
            snapshots.forEach(Runnable::run);
            newest.run();
            all.get(wrongClock).host().jumpWallClock(jump);
            restored.forEach(node -> OldCopies.flag(node, true));
            restart(all);
            assertThat(status(all.getFirst()).epoch()).isGreaterThan(seen);
            cluster.runFor(3 * SECOND);
        }
    }

    @Test
    void disksThatGoBackOneAtATimeResetTheMemoryTables() {
        start(1, 3);
        SimulatedNode lagging =
                cluster.nodesExcept(List.of(cluster.awaitLeader())).getFirst();
        List<SimulatedNode> restored = cluster.nodesExcept(List.of(lagging));
        List<Runnable> snapshots = restored.stream().map(OldCopies::take).toList();
        lagging.disks().forEach(disk -> disk.setFull(true));
        commit(15);
        long epoch = status(lagging).epoch();
        for (SimulatedNode node : restored) {
            node.kill();
            snapshots.get(restored.indexOf(node)).run();
            OldCopies.flag(node, true);
            node.start();
            cluster.await("it is up", () -> node.node().cluster().up());
            cluster.runFor(2 * SECOND);
        }

        lagging.disks().forEach(disk -> disk.setFull(false));

        cluster.awaitReady(all);
        assertThat(status(lagging).epoch()).isGreaterThan(epoch);
        assertThat(cluster.await(count(db, "a", MEMORY))).isZero();
        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(1);
        commit(1);
    }

    @Test
    void aRunningClientAttachesAgainAfterEveryDiskHasGoneBack() {
        start(1, 3);
        Runnable restore = snapshotAll();
        for (int failovers = 0; failovers < 4; failovers++) {
            restart(List.of(cluster.awaitLeader()));
            commit(1);
        }

        restore.run();

        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(1);
        commit(1);
    }

    @Test
    void aRunningClientForgetsTheSchemaOfTheHistoryBefore() {
        start(1, 3);
        Runnable restore = snapshotAll();
        cluster.await(db.tables().changeAsync(DISK, TableChange.NONE.drop("count")));
        cluster.await(db.tables().changeAsync(DISK, TableChange.NONE.add("count", INT64, Value.of(0L))));
        assertThat(cluster.await(count(db, "a", DISK))).isZero();
        int firstUnusedId = cluster.await(db.tables().schemaAsync()).nextId();

        restore.run();

        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(1);
        cluster.await(db.tables().createAsync(Scripts.counters(TableBuilder.memoryTable("later"))));
        cluster.await(increment(db, "a", "later"));
        assertThat(cluster.await(db.tables().schemaAsync()).table("later").id()).isGreaterThanOrEqualTo(firstUnusedId);
    }

    @Test
    void noTableIdIsUsedAgainHoweverManyTheHistoryBeforeUsed() {
        start(1, 1);
        Runnable restore = snapshotAll();
        for (int i = 0; i < 1000; i++) {
            cluster.await(db.tables().createAsync(Scripts.counters(TableBuilder.memoryTable("brief"))));
            cluster.await(db.tables().dropAsync("brief"));
        }
        int firstUnusedId = cluster.await(db.tables().schemaAsync()).nextId();
        assertThat(firstUnusedId).isGreaterThan(2000);

        restore.run();
        assertThat(cluster.await(db.tables().schemaAsync()).nextId()).isGreaterThanOrEqualTo(firstUnusedId);
    }

    @Test
    void theEpochRisesThoughEveryClockWentBackBetweenTwoRestores() {
        restoreTwiceWithClocksThatGoBack(_ -> {});
    }

    @Test
    void theEpochRisesThoughEveryClockWentBackAndEveryMachineRebooted() {
        restoreTwiceWithClocksThatGoBack(node -> {
            OldCopies.giveEpochAbove(node, status(node).epoch());
            node.cutPower();
        });
    }

    private void restoreTwiceWithClocksThatGoBack(Consumer<SimulatedNode> between) {
        start(1, 1);
        Runnable restore = snapshotAll();
        restore.run();
        long seen = status(all.getFirst()).epoch();
        all.getFirst().host().jumpWallClock(-3_600_000);
        all.forEach(between);
        restore.run();
        assertThat(status(all.getFirst()).epoch()).as("the second epoch").isGreaterThan(seen);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneMachineThatStayedUpRemembersTheEraOfFastClocks(int rebooted) {
        start(1, 3);
        Runnable restore = snapshotAll();
        List<SimulatedNode> left = rebootTwoWithClocksAhead(DAY_MILLIS, DAY_MILLIS);
        long seen = goOnWithoutTheLast(0);
        left.forEach(node -> node.host().jumpWallClock(-DAY_MILLIS));

        left.get(rebooted).cutPower();
        restore.run();

        assertThat(status(all.getFirst()).epoch()).as("the second epoch").isGreaterThan(seen);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theEpochRisesPastTheEraOfAFastClockThoughEveryMachineRebooted(boolean setFirst) {
        start(1, 3);
        Runnable restore = snapshotAll();
        List<SimulatedNode> left = rebootTwoWithClocksAhead(0, DAY_MILLIS);
        AdminResult refusal = cluster.await(cluster.declareLost(left.getFirst(), List.of(all.getLast())));
        assertThat(refusal.done()).isFalse();
        assertThat(refusal.message()).contains("wall clocks", "--epoch-above");
        assertThat(left).noneMatch(SimulatedNode::ready);

        left.getLast().host().jumpWallClock(setFirst ? -DAY_MILLIS : 0);
        long seen = goOnWithoutTheLast(setFirst ? 0 : 1);
        left.getLast().host().jumpWallClock(setFirst ? 0 : -DAY_MILLIS);
        left.forEach(SimulatedNode::cutPower);
        restore.run();

        assertThat(status(all.getFirst()).epoch()).as("the second epoch").isGreaterThan(seen);
    }

    @Test
    void anEraBeginsAboveTheHighestEpochThatAnOperatorCanName() {
        start(1, 3);
        rebootTwoWithClocksAhead(0, 0);
        long seen = goOnWithoutTheLast(EpochBound.HIGHEST);
        assertThat(EpochBound.checked(seen)).isGreaterThan(EpochBound.HIGHEST);

        List<SimulatedNode> left = rebootTwoWithClocksAhead(0, 0);
        assertThat(goOnWithoutTheLast(0)).isGreaterThan(seen);
        assertThat(left).allMatch(node -> status(node).resetCause().equals(Era.CAUSE));
        commit(1);
    }

    @Test
    void soDoesAResetThatNeedsNoEra() {
        start(1, 3);
        OldCopies.giveEpochAbove(all.getLast(), 500);
        restart(all);
        assertThat(status(all.getFirst()).epoch()).isEqualTo(501);
    }

    @Test
    void restoredFoldersWhoseClocksDisagreeWaitForOneNodeToBeGivenAnEpoch() {
        start(1, 2);
        all.forEach(SimulatedNode::cutPower);
        all.getFirst().host().jumpWallClock(-6000);
        all.forEach(node -> OldCopies.flag(node, true));
        all.forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);
        assertThat(all).allMatch(node -> status(node).waitingFor().contains("--epoch-above"));

        OldCopies.giveEpochAbove(all.getLast(), EpochBound.HIGHEST);
        restart(List.of(all.getLast()));

        assertThat(status(all.getLast()).epoch()).isGreaterThan(EpochBound.HIGHEST);
    }

    private List<SimulatedNode> rebootTwoWithClocksAhead(long firstMillis, long secondMillis) {
        List<SimulatedNode> left = all.subList(0, 2);
        all.forEach(SimulatedNode::cutPower);
        left.getFirst().host().jumpWallClock(firstMillis);
        left.getLast().host().jumpWallClock(secondMillis);
        left.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        return left;
    }

    /** Returns the new epoch. */
    private long goOnWithoutTheLast(long epochAbove) {
        AdminResult result = cluster.await(cluster.declareLost(all.getFirst(), List.of(all.getLast()), epochAbove));
        assertThat(result.done()).as(result.message()).isTrue();
        cluster.awaitReady(all.subList(0, 2));
        return status(all.getFirst()).epoch();
    }

    @Test
    void aReplicaFollowsIntoTheNewHistory() {
        start(1, 3);
        SimulatedNode replica = cluster.addReplica();
        replica.start();
        Runnable restore = snapshotAll();
        restart(all);
        cluster.await("it follows", () -> status(replica).epoch() == 2);

        restore.run();

        cluster.await(
                "it follows again",
                () -> status(replica).epoch() == status(all.getFirst()).epoch());
        cluster.awaitReady(List.of(replica));
    }

    @Test
    void anOldDiskThatAloneHoldsTheStartOfAnEraIsRebuilt() {
        start(1, 3);
        List<SimulatedNode> left = all.subList(0, 2);
        all.forEach(SimulatedNode::cutPower);
        left.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        var _ = cluster.declareLost(left.getFirst(), List.of(all.getLast()));
        // The steps are shorter than its first entry takes to arrive.
        for (int step = 0; step < 100_000 && left.stream().noneMatch(ErasTest::leadsDiskLog); step++) {
            cluster.runFor(MILLISECOND / 50);
        }
        SimulatedNode old =
                left.stream().filter(ErasTest::leadsDiskLog).findAny().orElseThrow();
        List<SimulatedNode> others = cluster.nodesExcept(List.of(old));
        others.forEach(SimulatedNode::cutPower);
        cluster.runFor(SECOND);
        old.cutPower();
        Runnable snapshot = OldCopies.take(old);
        others.forEach(witness -> runAlone(List.of(old, witness)));
        snapshot.run();

        restart(all);
        cluster.runFor(5 * SECOND);
        assertThat(cluster.world().trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isOne();
        assertThat(cluster.await(count(db, "a", DISK))).isOne();
        Agreement.checkAtRest(cluster, all);
    }

    /** The other two remember starts of the intact disk that the history before the era had. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void oldDisksDoNotOutvoteTheOnlyOneWithTheCommitsOfAnEra(long seed) {
        start(seed, 3);
        SimulatedNode lost = cluster.awaitLeader();
        List<SimulatedNode> left = cluster.nodesExcept(List.of(lost));
        SimulatedNode intact = left.getFirst();
        SimulatedNode swapped = left.getLast();
        all.forEach(SimulatedNode::cutPower);
        List<Runnable> beforeTheStarts = left.stream().map(OldCopies::take).toList();
        List.of(lost, swapped).forEach(witness -> runAlone(List.of(intact, witness)));
        List.of(lost, swapped).forEach(witness -> runAlone(List.of(intact, witness)));
        Runnable beforeTheEra = OldCopies.take(swapped);
        beforeTheStarts.forEach(Runnable::run);
        left.forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        assertThat(cluster.await(cluster.declareLost(intact, List.of(lost))).done())
                .isTrue();
        commit(5);

        left.forEach(SimulatedNode::cutPower);
        beforeTheEra.run();
        restart(all);
        assertThat(cluster.await(count(cluster.connect(), "a", DISK))).isEqualTo(6);
        cluster.runFor(5 * SECOND);
        Agreement.checkAtRest(cluster, all);
    }

    /** They record each other's starts, and wait for the other seats. */
    private void runAlone(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::start);
        cluster.runFor(2 * SECOND);
        nodes.forEach(SimulatedNode::cutPower);
    }

    private static boolean leadsDiskLog(SimulatedNode node) {
        return node.name().equals(status(node).disk().leader());
    }

    private void start(long seed, int seats) {
        cluster = SimulatedCluster.start(seed, seats);
        db = connectAndCreateTables(cluster);
        all = cluster.nodes();
        commit(1);
        cluster.runFor(SECOND);
    }

    /** Returns what restores every folder as the manual says. */
    private Runnable snapshotAll() {
        List<Runnable> snapshots = all.stream().map(OldCopies::take).toList();
        return () -> {
            all.forEach(SimulatedNode::kill);
            snapshots.forEach(Runnable::run);
            all.forEach(node -> OldCopies.flag(node, true));
            restart(all);
        };
    }

    private void commit(int times) {
        for (int i = 0; i < times; i++) {
            cluster.await(increment(db, "a", DISK, MEMORY));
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
