package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.Coverage;
import io.twinlog.simulation.checks.Agreement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's word for restored folders ends the wait where a majority is left, and otherwise changes nothing. */
class RestoredFoldersTest {

    private SimulatedCluster cluster;
    private Twinlog db;
    private List<SimulatedNode> all;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aMinorityThatIsToldToGoOnLeavesTheMajorityAlone() {
        start(1, 3);
        SimulatedNode old = all.getFirst();
        old.kill();
        cluster.isolate(List.of(old));
        commit();
        OldCopies.startRestored(old);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.await(cluster.declareLost(old, all.subList(1, 3))))
                .matches(result -> !result.done() && !result.underWay());

        assertThat(erasBegun()).isZero();
        cluster.heal();
        expectCounts(2, 2);
    }

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,false", "1,true", "2,true", "3,true"})
    void anEraThatNobodyHeardOfDoesNotResetTheClusterLater(long seed, boolean duringAnElection) {
        start(seed, 5);
        SimulatedNode old = all.getFirst();
        beginAnEraThatNobodyHearsOf(old, all.subList(3, 5));
        old.cutPower();
        cluster.heal();
        commit();
        cluster.runFor(SECOND);
        SimulatedNode leader = cluster.awaitLeader();

        if (duringAnElection) {
            leader.pause();
        }
        old.start();
        cluster.runFor(3 * SECOND);
        leader.resume();

        expectCounts(2, 2);
    }

    @Test
    void anOrderOfUnknownOutcomeMayStillTakeEffectAndLosesNothingOnDisk() {
        letALateEraArrive();

        expectCounts(1, 0);
    }

    @Test
    @KnownBug(journal = "a-failed-order-leaves-an-era", failsWith = "expected: 1L")
    void anOrderThatRanOutOfTimeEmptiesNoMemoryTableLater() {
        letALateEraArrive();

        expectCounts(1, 1);
    }

    private void letALateEraArrive() {
        start(Long.getLong("seed", 1), 5);
        List<SimulatedNode> lost = all.subList(3, 5);
        beginAnEraThatNobodyHearsOf(all.getFirst(), lost);

        cluster.heal();
        cluster.isolate(lost);
        cluster.runFor(10 * SECOND);
        cluster.heal();
    }

    private void beginAnEraThatNobodyHearsOf(SimulatedNode old, List<SimulatedNode> lost) {
        old.kill();
        cluster.runFor(2 * SECOND);
        cluster.isolate(lost);
        OldCopies.startRestored(old);
        cluster.runFor(5 * SECOND);
        cluster.world()
                .trace()
                .onMark(
                        Coverage.OLD_DISKS_ACCEPTED,
                        () -> all.subList(1, 3)
                                .forEach(other -> cluster.network().cut(old.host(), other.host())));
        assertThat(cluster.await(cluster.declareLost(old, lost)).underWay()).isTrue();
        assertThat(erasBegun()).isOne();
    }

    @Test
    void noEraBeginsWhileOtherSeatsFollowOneThatWasDeclaredLost() {
        start(1, 5);
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(cluster.awaitLeader()));
        SimulatedNode old = followers.getFirst();
        List<SimulatedNode> lost = List.of(cluster.awaitLeader(), followers.getLast());
        old.kill();
        lost.forEach(node -> cluster.network().cut(node.host(), old.host()));
        OldCopies.startRestored(old);
        cluster.runFor(5 * SECOND);

        cluster.await(cluster.declareLost(old, lost));

        assertThat(erasBegun()).isZero();
        cluster.heal();
        expectCounts(1, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void copiesFromBeforeTheirDisksWereRebuiltGoOnFromTheNewestFolder(int seats) {
        start(1, seats);
        List<SimulatedNode> old = all.subList(0, seats / 2 + 1);
        List<Runnable> snapshots = old.stream().map(OldCopies::take).toList();
        for (SimulatedNode node : old) {
            node.kill();
            OldCopies.startRestored(node);
            cluster.awaitReady(all);
        }
        commit();
        cluster.runFor(SECOND);

        old.forEach(SimulatedNode::kill);
        snapshots.forEach(Runnable::run);
        old.forEach(OldCopies::startRestored);

        expectCounts(2, 0);
        all.getLast().kill();
        commit();
    }

    @Test
    void anOldDiskWhoseTablesHoldNoEpochTakesOrdersFromAClient() {
        start(1, 3);
        List<Runnable> snapshots = all.stream().map(OldCopies::take).toList();
        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        all.subList(0, 2).forEach(OldCopies::startRestored);
        cluster.runFor(5 * SECOND);

        assertThat(all.getFirst().node().cluster().status().epoch()).isZero();
        assertThatThrownBy(() -> cluster.await(cluster.connect().adminAsync("any", "{}")))
                .as("the answer of the node itself")
                .hasMessageContaining("takes no operator's requests");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aReplicaStopsAndSaysWhyIfEveryFolderGoesBackInSecret(int resets) {
        start(1, 3);
        SimulatedNode replica = cluster.addReplica();
        replica.start();
        List<Runnable> snapshots = all.stream().map(OldCopies::take).toList();
        for (int i = 0; i < resets; i++) {
            all.forEach(SimulatedNode::kill);
            all.forEach(SimulatedNode::start);
            cluster.awaitReady(all);
        }
        commit();
        cluster.runFor(SECOND);

        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        all.forEach(SimulatedNode::start);

        assertThatThrownBy(() -> cluster.runFor(15 * SECOND)).hasMessageContaining("Start this replica again");
        replica.kill();
        replica.start();
        cluster.awaitReady(cluster.nodes());
    }

    @Test
    void aReplicaDoesNotStopForTwoReportsThatAreFarApart() {
        start(1, 3);
        SimulatedNode replica = cluster.addReplica();
        replica.start();
        List<Runnable> snapshots = all.stream().map(OldCopies::take).toList();
        all.forEach(SimulatedNode::kill);
        all.forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        all.forEach(SimulatedNode::start);
        cluster.awaitReady(all);
        cluster.runFor(2 * SECOND);
        cluster.isolate(List.of(replica));
        cluster.runFor(10 * SECOND);
        cluster.heal();

        assertThatCode(() -> cluster.runFor(3 * SECOND)).doesNotThrowAnyException();
        assertThatThrownBy(() -> cluster.runFor(15 * SECOND)).hasMessageContaining("Start this replica again");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300, 2000})
    void aSeatCanBeDeclaredLostAsSoonAsTheOthersHaveRebootedAndTheAnswerSaysWhatIsLeftToDo(int millis) {
        start(1, 3);
        all.forEach(SimulatedNode::cutPower);
        all.subList(0, 2).forEach(SimulatedNode::start);
        cluster.runFor(millis * MILLISECOND);

        assertThat(cluster.await(cluster.declareLost(all.getFirst(), all.subList(2, 3))))
                .satisfies(
                        result -> assertThat(result.done()).as(result.message()).isTrue())
                .satisfies(result -> assertThat(result.message()).contains("twinlog credentials confirm"));
    }

    private void start(long seed, int seats) {
        cluster = SimulatedCluster.start(seed, seats);
        db = connectAndCreateTables(cluster);
        all = cluster.nodes();
        commit();
        cluster.runFor(SECOND);
    }

    private void commit() {
        cluster.await(increment(db, "a", DISK, MEMORY));
    }

    private long erasBegun() {
        return cluster.world().trace().count(Coverage.OLD_DISKS_ACCEPTED);
    }

    private void expectCounts(long onDisk, long inMemory) {
        cluster.awaitReady(all);
        cluster.runFor(2 * SECOND);
        assertThat(cluster.await(count(db, "a", DISK))).as("the count on disk").isEqualTo(onDisk);
        assertThat(cluster.await(count(db, "a", MEMORY)))
                .as("the count in memory")
                .isEqualTo(inMemory);
        Agreement.checkAtRest(cluster, all);
    }
}
