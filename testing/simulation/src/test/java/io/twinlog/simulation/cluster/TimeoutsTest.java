package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.simulation.world.Uplink.Condition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The waits of elections follow what the nodes have seen. */
class TimeoutsTest {
    /** Whoever leads stalls, as when the clients' return is too much for starved machines. */
    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void leadersThatAreOnlySlowAreSoonLeftInPeace(int seats) {
        ToyCluster all = ToyCluster.running(1, seats);
        int elections = 0;
        for (int stall = 0; stall < 20; stall++) {
            ToyNode leader = all.leader();
            leader.task.pause();
            all.world.runFor(700 * MILLISECOND);
            leader.task.resume();
            all.world.runFor(800 * MILLISECOND);
            elections += all.leader() == leader ? 0 : 1;
        }
        assertThat(elections).isBetween(1, 2);
    }

    @Test
    void theirPatienceWearsOff() {
        ToyCluster all = ToyCluster.running(1, 5);
        ToyNode slow = all.leader();
        slow.task.pause();
        all.world.runFor(SECOND);
        slow.task.resume();
        all.world.runFor(40 * SECOND);

        all.leader().task.pause();

        assertThat(all.awaitCommits()).isLessThan(550);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 9})
    void aSteadyLeaderThatFreezesIsReplacedWithinAQuarterOfASecond(int seats) {
        ToyCluster all = ToyCluster.running(1, seats);
        all.world.runFor(7 * SECOND);

        all.leader().task.pause();

        assertThat(all.awaitCommits()).isLessThan(250);
    }

    @Test
    void oneThatHasLatelyPausedGetsTheWholeSilence() {
        ToyCluster all = ToyCluster.running(1, 5);
        all.world.runFor(7 * SECOND);
        ToyNode leader = all.leader();
        long tenure = leader.cluster.leadership();
        for (long millis : new long[] {100, 290}) {
            leader.task.pause();
            all.world.runFor(millis * MILLISECOND);
            leader.task.resume();
            all.world.runFor(3 * SECOND);
        }
        assertThat(leader.cluster.leadership()).isEqualTo(tenure);
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 120, 170, 190, 300})
    void aPauseOfTheMachineThatAllShareIsNoFreeze(int millis) {
        ToyCluster all = ToyCluster.running(1, 5);
        all.world.runFor(7 * SECOND);
        ToyNode leader = all.leader();
        long tenure = leader.cluster.leadership();

        all.nodes.forEach(node -> node.task.pause());
        all.world.runFor(millis * MILLISECOND);
        all.nodes.forEach(node -> node.task.resume());
        all.world.runFor(SECOND);

        assertThat(leader.cluster.leadership()).isEqualTo(tenure);
    }

    @ParameterizedTest
    @CsvSource({"3,300", "3,1000", "5,600", "5,1000", "9,1000"})
    void distantNodesKeepALeaderAndReplaceOneThatDies(int seats, int roundTripMillis) {
        ToyCluster all = ToyCluster.running(Long.getLong("seed", 1), seats);
        long roundTrip = roundTripMillis * MILLISECOND;
        all.nodes.forEach(node -> node.host.uplink().set(Condition.delayed(roundTrip / 2)));
        all.world.runFor(15 * SECOND);
        ToyNode leader = all.leader();
        long tenure = leader.cluster.leadership();

        all.world.runFor(30 * SECOND);

        assertThat(leader.cluster.leadership()).isEqualTo(tenure);
        leader.kill();
        assertThat(all.awaitCommits()).isLessThan(12L * roundTripMillis);
    }
}
