package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Moving the lead. Times are simulated, so they measure the protocol and not the machine. */
class FailoverTest {
    private final ToyCluster all = ToyCluster.running(1, 9);
    private final ToyNode leader = all.leader();
    private final List<ToyNode> followers = all.followers();

    @Test
    void aKilledLeaderIsReplacedWithoutWaitingForSilence() {
        leader.kill();
        assertThat(all.awaitCommits()).isLessThan(80);
    }

    @Test
    void aFrozenLeaderIsReplacedAndRejoins() {
        leader.task.pause();
        assertThat(all.awaitCommits()).isLessThan(550);
        all.world.runFor(10 * SECOND);
        leader.task.resume();
        all.expectAgreement(all.nodes);
        assertThat(leader.epoch()).isEqualTo(1);
    }

    @Test
    void anIdleLeaderUsesOnlyTheControlLaneAndABusyOneIsReplacedIfItsLogsCannotPass() {
        all.quiet = true;
        all.world.runFor(SECOND);
        long tenure = leader.cluster.leadership();
        leader.port.setBlocked(Lane.MEMORY_LOG, true);
        leader.port.setBlocked(Lane.DISK_LOG, true);
        all.world.runFor(5 * SECOND);
        assertThat(leader.cluster.leadership()).isEqualTo(tenure);

        all.quiet = false;
        assertThat(all.awaitCommits()).isLessThan(4000);
    }

    @Test
    void aLeaderWhoseMemoryEntriesCannotPassGivesUpTheDiskLogToo() {
        leader.port.setBlocked(Lane.MEMORY_LOG, true);
        all.world.runFor(6 * SECOND);
        assertThat(all.awaitCommits()).isLessThan(50);
    }

    @Test
    void aPauseOfTheLogThatCausesNoElectionIsReported() {
        all.world.runFor(SECOND);
        assertThat(all.world.trace().count(Coverage.COMMITS_STALLED)).isZero();
        followers.forEach(node -> node.logDisk.hang(800 * MILLISECOND, false));
        all.world.runFor(2 * SECOND);
        assertThat(all.world.trace().count(Coverage.COMMITS_STALLED)).isEqualTo(1);
    }

    @Test
    void leadersThatCannotHearEachOtherMeetOnABridge() {
        all.quiet = true;
        leader.port.setBlocked(Lane.MEMORY_LOG, true);
        leader.task.deliver(() -> leader.cluster.proposeMemory(ByteBuffer.allocate(1)));
        all.await(
                "another memory leader",
                () -> memoryLeaderOf(followers.getLast())
                        .filter(seat -> !seat.equals(leader.host.name()))
                        .isPresent(),
                2 * SECOND);
        String rival = memoryLeaderOf(followers.getLast()).orElseThrow();
        followers.stream()
                .filter(node -> node.host.name().equals(rival))
                .forEach(node -> all.network.cut(node.host, leader.host));
        leader.port.setBlocked(Lane.MEMORY_LOG, false);
        all.quiet = false;
        all.world.runFor(5 * SECOND);
        assertThat(all.awaitCommits()).isLessThan(50);
    }

    private static Optional<String> memoryLeaderOf(ToyNode node) {
        return Optional.ofNullable(node.cluster.status().memory().leader());
    }

    @Test
    void aPauseOfEveryNodeDeposesNobody() {
        long leadership = leader.cluster.leadership();
        all.nodes.forEach(node -> node.task.pause());
        all.world.runFor(3 * SECOND);
        all.nodes.forEach(node -> node.task.resume());
        all.world.runFor(3 * SECOND);
        assertThat(leader.cluster.leadership()).isEqualTo(leadership);
    }

    @Test
    void aStoppingLeaderHandsOverFirst() {
        AtomicBoolean done = new AtomicBoolean();
        leader.task.deliver(() -> leader.cluster.handOver(() -> done.set(true)));
        assertThat(all.await("the hand-over", done::get, SECOND)).isLessThan(100);
        assertThat(all.leader()).isNotSameAs(leader);
    }

    @Test
    void aLeaderWithAStalledDiskHandsOver() {
        leader.logDisk.hang(60 * SECOND, false);
        all.world.runFor(3 * SECOND);
        assertThat(all.leader()).isNotSameAs(leader);
        all.expectAgreement(followers);
    }

    @Test
    void disksThatAreAllSlowMoveNoLeaderButStillElectOne() {
        long leadership = leader.cluster.leadership();

        for (int flush = 0; flush < 20; flush++) {
            all.nodes.forEach(node -> node.logDisk.hang(all.world.dice().between(1100, 1500) * MILLISECOND, false));
            all.world.runFor(1510 * MILLISECOND);
        }
        assertThat(leader.cluster.leadership()).isEqualTo(leadership);

        all.nodes.forEach(node -> node.logDisk.setLongestFlush(SECOND));
        leader.kill();
        assertThat(all.awaitCommits()).isLessThan(8000);
    }

    @Test
    void entriesStuckOnASlowLinkDeposeNobody() {
        long leadership = leader.cluster.leadership();
        leader.port.setBlocked(Lane.MEMORY_LOG, true);
        leader.task.deliver(() -> leader.cluster.proposeMemory(ByteBuffer.allocate(4000)));
        all.world.runFor(2 * SECOND);
        leader.port.setBlocked(Lane.MEMORY_LOG, false);
        all.awaitCommits();
        assertThat(leader.cluster.leadership()).isEqualTo(leadership);
    }

    @Test
    void memoryCommitsGoOnWithEveryDiskStalled() {
        long leadership = leader.cluster.leadership();
        all.nodes.forEach(node -> node.logDisk.hang(60 * SECOND, true));
        all.world.runFor(20 * SECOND);
        assertThat(leader.cluster.leadership()).isEqualTo(leadership);
        assertThat(all.awaitCommits()).isLessThan(50);
    }
}
