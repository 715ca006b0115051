package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A planned stop never costs the memory tables, unless the whole cluster is stopped. */
class PlannedStopTest {
    private static void stop(ToyCluster all, ToyNode node) {
        node.task.deliver(() -> node.cluster.awaitTurnToStop(
                () -> node.cluster.handOver(() -> all.world.after(MILLISECOND, node.task::kill))));
    }

    private static void awaitStopped(ToyCluster all, List<ToyNode> nodes, long limit) {
        all.await("nodes to stop", () -> nodes.stream().noneMatch(ToyNode::running), limit);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeWaitsForAnAbsentSeatHoweverLongItTakes(boolean silent) {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode away = all.followers().getFirst();
        ToyNode leaving = all.followers().getLast();
        if (silent) {
            away.cutPower();
        } else {
            away.kill();
        }
        stop(all, leaving);
        all.world.runFor(100 * SECOND);
        assertThat(leaving.running()).isTrue();
        away.start();
        awaitStopped(all, List.of(leaving), 30 * SECOND);
        all.awaitCommits();
        assertThat(away.epoch()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void ofManyThatAreToStopAtOnceOnlyAMinorityGoesAtATime(int seats) {
        for (long seed = 0; seed < 10; seed++) {
            ToyCluster all = ToyCluster.running(seed, seats);
            List<ToyNode> leaving = all.nodes.subList(1, seats);
            for (ToyNode node : leaving) {
                all.world.after(all.world.dice().between(0, MILLISECOND), () -> stop(all, node));
            }
            all.world.runFor(5 * SECOND);
            List<ToyNode> gone =
                    leaving.stream().filter(node -> !node.running()).toList();
            assertThat(gone).hasSize(seats / 2);
            gone.forEach(ToyNode::start);
            awaitStopped(
                    all, leaving.stream().filter(node -> !gone.contains(node)).toList(), 30 * SECOND);
            all.awaitCommits();
            assertThat(all.leader().epoch()).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, MILLISECOND, 2 * SECOND})
    void allGoOnceAllAreToStop(long between) {
        for (long seed = 0; seed < 10; seed++) {
            ToyCluster all = ToyCluster.running(seed, seed % 2 == 0 ? 3 : 5);
            for (ToyNode node : all.nodes) {
                stop(all, node);
                all.world.runFor(between);
            }
            awaitStopped(all, all.nodes, 5 * SECOND);
        }
    }

    @Test
    void aSeatThatHasJustFallenSilentMayBeRunning() {
        ToyCluster all = ToyCluster.running(1, 3);
        List<ToyNode> leaving = all.nodes.subList(1, 3);
        all.nodes.getFirst().cutPower();
        all.world.runFor(5 * SECOND);
        leaving.forEach(node -> stop(all, node));
        all.world.runFor(30 * SECOND);
        assertThat(leaving).allMatch(ToyNode::running);
        awaitStopped(all, leaving, 40 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFirewallThatRejectsConnectionsIsNoReasonToGo(boolean bothWays) {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode staying = all.leader();
        ToyNode away = all.followers().getFirst();
        ToyNode leaving = all.followers().getLast();
        away.kill();
        stop(all, leaving);
        all.world.runFor(SECOND);
        all.network.reject(leaving.host, staying.host, true);
        if (bothWays) {
            all.network.reject(staying.host, leaving.host, true);
        }
        all.world.runFor(100 * SECOND);
        assertThat(leaving.running()).isTrue();

        all.network.heal();
        away.start();
        awaitStopped(all, List.of(leaving), 30 * SECOND);
        all.awaitCommits();
        assertThat(away.epoch()).isOne();
    }

    @Test
    void aSeatBehindAFirewallThatRejectsConnectionsMayBeRunning() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode hidden = all.nodes.getFirst();
        List<ToyNode> leaving = all.nodes.subList(1, 3);
        for (ToyNode node : leaving) {
            all.network.reject(node.host, hidden.host, true);
            all.network.reject(hidden.host, node.host, true);
        }
        all.world.runFor(5 * SECOND);
        leaving.forEach(node -> stop(all, node));
        all.world.runFor(30 * SECOND);
        assertThat(leaving).allMatch(ToyNode::running);
    }

    @Test
    void aSeatThatWasSeenToDieHoldsUpNoStopOfAll() {
        ToyCluster all = ToyCluster.running(1, 3);
        all.nodes.getFirst().kill();
        all.nodes.subList(1, 3).forEach(node -> stop(all, node));
        awaitStopped(all, all.nodes, 5 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"0,700", "20,20", "200,0", "700,0", "200,700"})
    void aStopWaitsUntilANewDiskHasItsVote(long newFlushMillis, long flushMillis) {
        ToyCluster all = ToyCluster.running(1, 3);
        List<ToyNode> staying = List.of(all.leader(), all.followers().getFirst());
        ToyNode leaving = all.followers().getLast();
        all.quiet = true;
        staying.getLast().kill();
        staying.getLast().wipe();
        all.world.runFor(3 * SECOND);
        staying.getLast().logDisk.setSlowness(newFlushMillis * MILLISECOND);
        leaving.logDisk.setSlowness(flushMillis * MILLISECOND);

        stop(all, leaving);
        staying.getLast().start();
        awaitStopped(all, List.of(leaving), 30 * SECOND);

        all.quiet = false;
        all.expectAgreement(staying);
    }

    @Test
    void theLastNodeHasNothingToWaitFor() {
        ToyCluster all = ToyCluster.running(1, 3);
        all.nodes.subList(1, 3).forEach(ToyNode::kill);
        stop(all, all.nodes.getFirst());
        awaitStopped(all, all.nodes, 5 * SECOND);
    }

    @Test
    void theOnlyLinkBetweenTheOthersIsNotSpare() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode leader = all.leader();
        all.network.cut(all.followers().getFirst().host, all.followers().getLast().host);
        all.world.runFor(5 * SECOND);
        assertThat(leader.cluster.status().mayLoseOne()).isFalse();
        stop(all, leader);
        all.world.runFor(20 * SECOND);
        assertThat(leader.running()).isTrue();
    }
}
