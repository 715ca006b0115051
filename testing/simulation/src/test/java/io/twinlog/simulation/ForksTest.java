package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ForeignFolderException;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import io.twinlog.simulation.checks.Agreement;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.PeerPort;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A history goes on from machines that were put back in secret, and later meets the seats that know the other. */
class ForksTest {
    private SimulatedCluster cluster;
    private Twinlog db;
    private Dice dice;

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** {@code -Dforks.seeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("forks.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSeatThatReturnsGivesWayToTheWorkingMajorityWhateverTheTerms(long seed) {
        returnToAnotherHistory(seed, 0);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void andHoweverManyResetsThatHasHadSince(long seed) {
        returnToAnotherHistory(seed, 40);
    }

    private void returnToAnotherHistory(long seed, int moreResets) {
        start(seed, 3, true);
        List<SimulatedNode> order = dice.some(cluster.nodes(), 3);
        SimulatedNode old = order.get(1);
        List<SimulatedNode> majority = order.subList(0, 2);
        List<SimulatedNode> holders = order.subList(1, 3);
        order.getFirst().kill();
        commit(1);
        Runnable snapshot = OldCopies.take(old);
        byte[] flushes = old.host().flushCounter().read();
        work(holders, dice.nextInt(3));

        holders.forEach(SimulatedNode::kill);
        snapshot.run();
        old.host().flushCounter().write(flushes);
        cluster.runFor(SECOND);
        long count = work(majority, dice.pick(1, 2, 3) + moreResets);

        order.getLast().start();
        expectToGiveWay(List.of(order.getLast()), count);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theMajorityGoesOnThoughAnotherLeadersEntriesComeBeforeItsBeacon(long seed) {
        start(seed, 3, true);
        List<SimulatedNode> majority = cluster.nodesExcept(List.of(cluster.awaitLeader()));
        SimulatedNode old = majority.getFirst();
        SimulatedNode holder = cluster.awaitLeader();
        majority.forEach(SimulatedNode::kill);
        Runnable snapshot = OldCopies.take(old);
        byte[] flushes = old.host().flushCounter().read();
        // The longer log wins the next election.
        var _ = increment(db, "b", DISK);
        cluster.runFor(2 * SECOND);
        old.start();
        cluster.awaitReady(List.of(old, holder));
        commit(1);
        long term = holder.node().cluster().status().disk().term();
        holder.pause();
        cluster.isolate(List.of(holder));
        old.kill();
        snapshot.run();
        old.host().flushCounter().write(flushes);
        long count = work(majority, 1);
        assertThat(old.node().cluster().status().disk().term()).isEqualTo(term);

        PeerPort port = holder.life().peers();
        port.setBlocked(Lane.CONTROL, true);
        cluster.world().after(SECOND / 2, () -> port.setBlocked(Lane.CONTROL, false));
        cluster.heal();
        holder.resume();

        expectToGiveWay(List.of(holder), count);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void foundersThatServedAloneGiveWayToTheClusterThatGrew(long seed) {
        start(seed, seed % 4 == 0 ? 2 : 1, false);
        List<SimulatedNode> founders = cluster.nodes();
        List<SimulatedNode> added = IntStream.rangeClosed(0, founders.size())
                .mapToObj(_ -> cluster.addJoiner(cluster.nodes()))
                .toList();
        added.forEach(SimulatedNode::start);
        cluster.runFor(dice.pick(0, 2) * SECOND);
        List<Runnable> snapshots = founders.stream().map(OldCopies::take).toList();
        assertThat(cluster.await(cluster.changeSeats(founders.getFirst(), cluster.nodes()))
                        .done())
                .isTrue();
        long count = work(cluster.nodes(), dice.nextInt(3));

        founders.forEach(SimulatedNode::cutPower);
        cluster.isolate(added);
        if (dice.nextBoolean()) {
            added.forEach(SimulatedNode::kill);
        }
        cluster.runFor(SECOND);
        snapshots.forEach(Runnable::run);
        work(founders, dice.pick(1, 2, 6));

        cluster.heal();
        added.forEach(SimulatedNode::start);
        expectToGiveWay(founders, count);
    }

    private void start(long seed, int seats, boolean trustDisks) {
        cluster = SimulatedCluster.start(seed, seats, trustDisks);
        dice = cluster.world().dice().fork();
        db = connectAndCreateTables(cluster);
        commit(1);
        cluster.runFor(SECOND);
    }

    /** Each restart raises the term and the epoch. Returns the count on disk. */
    private long work(List<SimulatedNode> nodes, int restarts) {
        for (int i = 0; i < restarts; i++) {
            nodes.forEach(SimulatedNode::kill);
            nodes.forEach(SimulatedNode::start);
            cluster.awaitReady(nodes);
        }
        db = cluster.connect();
        commit(dice.pick(2, 5, 30));
        cluster.runFor(2 * SECOND);
        return cluster.await(count(db, "a", DISK));
    }

    private void commit(int times) {
        for (int i = 0; i < times; i++) {
            cluster.await(increment(db, "a", DISK, MEMORY));
        }
    }

    static void runAndRestartThoseThatExit(SimulatedCluster cluster, List<SimulatedNode> losers) {
        for (long end = cluster.world().now() + 10 * SECOND; cluster.world().now() < end; ) {
            try {
                cluster.runFor(SECOND);
            } catch (ForeignFolderException exit) {
                assertThat(exit).hasMessageContaining("forked");
                losers.stream().filter(ForksTest::hasClosedItsDisk).forEach(node -> {
                    node.kill();
                    cluster.world().after(SECOND, node::start);
                });
            }
        }
    }

    private void expectToGiveWay(List<SimulatedNode> losers, long count) {
        runAndRestartThoseThatExit(cluster, losers);
        cluster.awaitReady(cluster.nodes());
        assertThat(cluster.await(count(cluster.connect(), "a", DISK))).isEqualTo(count);
        assertThat(cluster.nodes())
                .filteredOn(node -> !node.logDisk().kept().isEmpty())
                .containsExactlyInAnyOrderElementsOf(losers);
        assertThat(cluster.world().trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isEqualTo(losers.size());
        Agreement.checkAtRest(cluster, cluster.nodes());
    }

    private static boolean hasClosedItsDisk(SimulatedNode node) {
        return node.running() && node.node().cluster().status().waitingFor().contains("reading its disk");
    }
}
