package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Reads;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.AdminResult;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes fail in the instants between two steps of a change of voters, where a reset is easiest to get wrong. */
class ResetRacesTest {
    private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
    private final Twinlog db = connectAndCreateTables(cluster);
    private final SimulatedNode leader = cluster.awaitLeader();
    private final List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
    private final List<SimulatedNode> old = cluster.nodes();

    @BeforeEach
    void write() {
        cluster.await(increment(db, "a", MEMORY, DISK));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void oldNewsOfOneRestartIsNotAddedToTheNext() {
        SimulatedNode first = followers.getFirst();
        restart(first);
        stopAtTheInstant(() -> first.node().cluster().up());
        cluster.network().cutOneWay(first.host(), leader.host());
        restart(followers.getLast());
        cluster.runFor(3 * SECOND);
        cluster.heal();

        expectEpoch(1, cluster.nodes());
    }

    @Test
    void aResetEndsTheTenureOfANodeThatStillLeadsBothLogs() {
        long tenure = leader.node().cluster().leadership();
        followers.forEach(ResetRacesTest::restart);
        stopAtTheInstant(() -> cluster.world().trace().count(Coverage.EPOCH_PROPOSED) == 2);
        assertThat(leader.node().cluster().leadership()).isEqualTo(tenure);
        stopAtTheInstant(() -> leader.node().cluster().status().epoch() == 2);

        assertThat(leader.node().cluster().leadership()).isNotEqualTo(tenure);
        expectEpoch(2, cluster.nodes());
    }

    @Test
    void aClientThatConnectsBetweenTwoEpochsIsToldOfTheTables() {
        followers.forEach(ResetRacesTest::restart);
        stopAtTheInstant(() -> leader.node().engine().epoch() == 2);
        leader.life().peers().setBlocked(Lane.MEMORY_LOG, true);
        Twinlog late = cluster.connect();
        for (SimulatedNode follower : followers) {
            cluster.network().cut(cluster.clients().getLast().task().host(), follower.host());
        }
        Reads reads = late.onNode(leader.seat().address()).reads();
        var tooEarly = reads.getAsync(DISK, with("id", "a"));
        cluster.runFor(20 * MILLISECOND);
        assertThat(tooEarly).isCompletedExceptionally();
        leader.life().peers().setBlocked(Lane.MEMORY_LOG, false);
        cluster.awaitReady(old);

        var row = cluster.await(reads.getAsync(DISK, with("id", "a")));
        assertThat(row.orElseThrow().getLong("count")).isEqualTo(1);
    }

    @Test
    void aNewVoterVotesBeforeItsOwnLogNamesIt() {
        SimulatedNode stranger = followers.getFirst();
        stranger.logDisk().corrupt();
        var _ = increment(db, "b", DISK);
        stopAtTheInstant(() -> cluster.world().trace().count(Coverage.VOTERS_CHANGED) > 0);
        cluster.network().cutOneWay(leader.host(), stranger.host());
        cluster.runFor(100 * MILLISECOND);
        leader.cutPower();

        expectEpoch(1, followers);
    }

    @Test
    void caughtUpJoinersCountAsUpBeforeTheMemoryGroupHasThem() {
        List<SimulatedNode> next = List.of(leader, cluster.addJoiner(old), cluster.addJoiner(old));
        var change = beginChangeButNotInMemory(next);
        cluster.runFor(200 * MILLISECOND);
        leader.life().peers().setBlocked(Lane.MEMORY_LOG, false);

        assertThat(cluster.await(change).done()).isTrue();
        expectEpoch(1, next);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whileSeatsChangeLosingEitherMajorityResets(boolean ofTheOldSeats) {
        List<SimulatedNode> next = List.of(leader, cluster.addJoiner(old), cluster.addJoiner(old));
        var change = beginChangeButNotInMemory(next);
        (ofTheOldSeats ? followers : next.subList(1, 3)).forEach(ResetRacesTest::restart);
        leader.life().peers().setBlocked(Lane.MEMORY_LOG, false);

        assertThat(cluster.await(change).done()).isTrue();
        expectEpoch(2, next);
    }

    /** Returns once the disk log has committed the change, while the memory log can make no progress. */
    private CompletableFuture<AdminResult> beginChangeButNotInMemory(List<SimulatedNode> next) {
        next.forEach(SimulatedNode::start);
        var change = cluster.changeSeats(leader, next);
        stopAtTheInstant(() -> cluster.world().trace().count(Coverage.SEATS_CHANGE_BEGUN) > 0);
        leader.life().peers().setBlocked(Lane.MEMORY_LOG, true);
        stopAtTheInstant(() -> !leader.node().cluster().status().outgoingSeats().isEmpty());
        return change;
    }

    private void stopAtTheInstant(BooleanSupplier condition) {
        assertThat(cluster.world().runUntil(condition, 10 * SECOND)).isTrue();
    }

    private static void restart(SimulatedNode node) {
        node.kill();
        node.start();
    }

    private void expectEpoch(long epoch, List<SimulatedNode> seated) {
        cluster.awaitReady(seated);
        assertThat(cluster.await(increment(db, "c", MEMORY, DISK)).epoch()).isEqualTo(epoch);
        assertThat(cluster.await(count(db, "a", MEMORY))).isEqualTo(epoch == 1 ? 1 : 0);
        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(1);
    }
}
