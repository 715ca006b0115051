package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.LifelineEnd;
import io.twinlog.simulation.world.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What counts as evidence that a silent seat has lost its memory, and what only looks like it. The nodes trust their disks,
 * since a bare majority with a restarted member could otherwise decide nothing.
 */
class DeathsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFirewallThatRejectsCausesNoReset(boolean bothWays) {
        ToyCluster all = settled(1, 3, Proxy.NONE);
        List<ToyNode> walledOff = all.followers().subList(0, 1);
        ToyNode restarted = all.followers().getLast();
        reject(all, others(all, walledOff), walledOff, true);
        if (bothWays) {
            reject(all, walledOff, others(all, walledOff), true);
        }
        restarted.restart();
        expectEpochKept(all);
    }

    @Test
    void nodesThatTrustNoDiskWaitForTheSeatBehindTheFirewallAndKeepTheEpoch() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode walledOff = all.followers().getFirst();
        ToyNode restarted = all.followers().getLast();
        reject(all, others(all, List.of(walledOff)), List.of(walledOff), true);
        restarted.restart();
        all.world.runFor(5 * SECOND);
        assertThat(restarted.cluster.status().awaitedSeats()).containsExactly(walledOff.host.name());
        expectEpochKept(all);
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDINARY", "TRANSPARENT", "ROUTER"})
    void theDeathOfProxiesCausesNoReset(Proxy proxy) {
        IntStream.range(0, 8).forEach(seed -> expectNoResetWhenProxiesDie(settled(seed, 3, proxy)));
    }

    private static void expectNoResetWhenProxiesDie(ToyCluster all) {
        List<ToyNode> hidden = all.followers().subList(0, 1);
        all.network.stopProxy(hidden.getFirst().host);
        reject(all, hidden, others(all, hidden), true);
        all.followers().getLast().restart();
        expectEpochKept(all);
    }

    /** The three see four processes die, and never hear of those that took their seats. */
    @Test
    void deathsThatWereMadeGoodOutOfSightCauseNoReset() {
        ToyCluster all = settled(3, 9, Proxy.NONE);
        List<ToyNode> three = all.followers().subList(0, 3);
        List<ToyNode> four = all.followers().subList(3, 7);
        List<ToyNode> six = others(all, three);
        List<ToyNode> two = six.stream().filter(node -> !four.contains(node)).toList();
        two.forEach(node -> three.forEach(other -> all.network.cut(node.host, other.host)));
        reject(all, four, three, false);
        reject(all, three, four, false);
        for (ToyNode node : four) {
            node.restart();
            all.await("its vote", () -> node.cluster.up(), 10 * SECOND);
        }
        two.forEach(ToyNode::kill);
        all.network.heal();
        reject(all, four, others(all, four), true);
        reject(all, others(all, four), four, true);
        two.forEach(ToyNode::start);
        expectEpochKept(all);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 9})
    void aKilledMajorityOfWhichOneReturnsIsResetAtOnce(int seats) {
        for (int seed = 0; seed < 6; seed++) {
            ToyCluster all = settled(seed, seats, Proxy.NONE);
            List<ToyNode> killed = all.world.dice().some(all.nodes, seats / 2 + 1);
            killed.forEach(ToyNode::kill);
            killed.getFirst().start();
            long millis = all.await("a reset", () -> killed.getFirst().epoch() == 2, 30 * SECOND);
            assertThat(millis).isLessThan(2000);
            all.awaitCommits();
        }
    }

    @Test
    void theSeatsThatAResetFoundEmptyCountTowardsTheNext() {
        ToyCluster all = settled(4, 9, Proxy.NONE);
        List<ToyNode> five = all.followers().subList(0, 5);
        five.forEach(ToyNode::kill);
        ToyNode returning = five.getFirst();
        returning.start();
        all.awaitReady(List.of(returning));
        all.leader().restart();
        all.await("a second reset", () -> returning.epoch() == 3, 5 * SECOND);
    }

    @Test
    void oneWitnessIsEnoughAndDeathsMayBeFarApart() {
        ToyCluster all = settled(5, 9, Proxy.NONE);
        ToyNode witness = all.followers().getLast();
        List<ToyNode> five = all.followers().subList(0, 5);
        for (ToyNode node : five) {
            others(all, List.of(witness)).forEach(other -> all.network.reject(other.host, node.host, true));
            node.kill();
            all.world.runFor(5 * SECOND);
        }
        all.network.heal();
        five.getFirst().start();
        all.await("a reset", () -> witness.epoch() == 2, 2 * SECOND);
    }

    @Test
    void hostsThatRebootUnseenAreWaitedForByNameUntilDeclaredLost() {
        ToyCluster all = settled(6, 9, Proxy.NONE);
        ToyNode leader = all.leader();
        List<ToyNode> five = all.followers().subList(0, 5);
        five.forEach(node -> node.host.setPowered(false));
        five.forEach(node -> node.host.setPowered(true));
        five.getLast().start();
        all.world.runFor(30 * SECOND);
        List<String> four = five.stream().limit(4).map(node -> node.host.name()).toList();
        assertThat(leader.epoch()).isEqualTo(1);
        assertThat(leader.cluster.status().awaitedSeats()).isEqualTo(four);
        assertThat(leader.cluster.whyUnavailable()).contains("twinlog seats lost " + String.join(" ", four));

        assertThat(all.order(done -> leader.cluster.seatCommands().declareLost(four, done), leader)
                        .done())
                .isTrue();
        all.awaitCommits();
        assertThat(leader.cluster.status().awaitedSeats()).isEmpty();
    }

    @Test
    void aProcessThatIsHeardAgainWasNotDead() {
        ToyCluster all = settled(7, 3, Proxy.NONE);
        ToyNode witness = all.leader();
        ToyNode supposedDead = all.followers().getFirst();
        ToyNode restarted = all.followers().getLast();
        LifelineEnd forged = new LifelineEnd(true, LifelineEnd.Close.ORDERLY, LifelineEnd.Close.ABRUPT);
        witness.task.deliver(() -> witness.cluster.onLifelineEnded(supposedDead.cluster.process(), forged));
        all.world.runFor(2 * SECOND);
        all.isolate(List.of(supposedDead));
        restarted.restart();
        expectEpochKept(all);
    }

    private static ToyCluster settled(long seed, int seats, Proxy proxy) {
        ToyCluster all = new ToyCluster(seed, seats);
        all.trustDisks();
        all.nodes.forEach(node -> all.network.setProxy(node.host, proxy));
        all.nodes.forEach(ToyNode::start);
        all.awaitReady(all.nodes);
        all.world.runFor(2 * SECOND);
        return all;
    }

    private static List<ToyNode> others(ToyCluster all, List<ToyNode> these) {
        return all.nodes.stream().filter(node -> !these.contains(node)).toList();
    }

    private static void reject(ToyCluster all, List<ToyNode> callers, List<ToyNode> called, boolean resetOpenOnes) {
        callers.forEach(from -> called.forEach(to -> all.network.reject(from.host, to.host, resetOpenOnes)));
    }

    private static void expectEpochKept(ToyCluster all) {
        // Twice the ten seconds after which release 0.2 took refused connections for a death.
        all.world.runFor(20 * SECOND);
        all.network.heal();
        all.expectAgreement(all.nodes);
        assertThat(all.nodes.stream().map(ToyNode::epoch)).containsOnly(1L);
    }
}
