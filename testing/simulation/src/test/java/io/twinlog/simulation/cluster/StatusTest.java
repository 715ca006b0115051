package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterStatus.Role;
import io.twinlog.cluster.ClusterStatus.SeatStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's status rests on reports of different ages. */
class StatusTest {
    private static SeatStatus seen(ToyNode node, ToyNode from) {
        return from.cluster.status().seats().stream()
                .filter(seat -> seat.name().equals(node.host.name()))
                .findAny()
                .orElseThrow();
    }

    @Test
    void aFollowerShowsNoLagWhereThereIsNone() {
        ToyCluster all = ToyCluster.running(1, 5);
        all.world.runFor(3 * SECOND);
        ToyNode leader = all.leader();
        ToyNode follower = all.followers().getFirst();
        for (int look = 0; look < 100; look++) {
            all.world.runFor(37 * MILLISECOND);
            assertThat(seen(leader, follower).memoryLag()).isZero();
            assertThat(seen(leader, follower).diskLag()).isZero();
            assertThat(follower.cluster.status().seats())
                    .allSatisfy(seat -> assertThat(seat.memoryLag()).isLessThan(5));
        }
    }

    @Test
    void aFollowerShowsTheLagOfAnotherThatTheLeaderCannotReach() {
        ToyCluster all = ToyCluster.running(1, 5);
        ToyNode behind = all.followers().getFirst();
        ToyNode observer = all.followers().getLast();
        all.network.cut(all.leader().host, behind.host);

        all.await("the lag to show", () -> seen(behind, observer).memoryLag() > 50, 10 * SECOND);
        assertThat(seen(behind, behind).memoryLag()).isGreaterThan(25);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aRestartedNodeIsNotCountedOnByTheWordOfItsLastProcess(long seed) {
        ToyCluster all = ToyCluster.running(seed, 3);
        all.world.runFor(3 * SECOND);
        ToyNode leader = all.leader();
        ToyNode restarted = all.followers().getFirst();
        restarted.kill();
        all.await("the death to show", () -> !leader.cluster.status().mayLoseOne(), 5 * SECOND);

        restarted.start();
        while (!leader.cluster.status().mayLoseOne()) {
            all.world.runFor(MILLISECOND / 20);
        }
        assertThat(seen(restarted, restarted).memory()).isIn(Role.VOTER, Role.LEADER);
    }

    /** The change of voters needs the slow disk, since the seat's old disk is gone. */
    @ParameterizedTest
    @ValueSource(longs = {20, 200, 700})
    void aNewDiskIsNoSpareWhileItsVoteNeedsTheOldMajority(long flushMillis) {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode leader = all.leader();
        ToyNode rebuilt = all.followers().getFirst();
        ToyNode slow = all.followers().getLast();
        all.quiet = true;
        rebuilt.kill();
        rebuilt.wipe();
        all.world.runFor(3 * SECOND);
        slow.logDisk.setSlowness(flushMillis * MILLISECOND);

        rebuilt.start();
        assertThat(all.world.runUntil(() -> leader.cluster.status().mayLoseOne(), 30 * SECOND))
                .isTrue();
        slow.cutPower();

        all.quiet = false;
        all.expectAgreement(List.of(leader, rebuilt));
    }

    @Test
    void everyNodeShowsTheLagOfASeatWhoseDiskIsFull() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode full = all.followers().getFirst();
        full.logDisk.setFull(true);
        long stored = all.leader().cluster.status().disk().commitIndex();

        all.await("more commits", () -> all.leader().cluster.status().disk().commitIndex() > stored + 20, 60 * SECOND);
        all.quiet = true;
        all.world.runFor(3 * SECOND);

        for (ToyNode observer : List.of(all.leader(), all.followers().getLast(), full)) {
            assertThat(seen(full, observer).diskLag()).isGreaterThan(10);
        }
    }
}
