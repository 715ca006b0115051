package io.twinlog.raft;

import static io.twinlog.raft.TestGroup.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the core promises beyond safety, on a simulated clock. */
class ScenarioTest {
    private final TestGroup group = new TestGroup(1, 5, 1);
    private TestMember leader;
    private List<TestMember> followers;
    private long term;

    @BeforeEach
    void elect() {
        group.run(1000 * MS);
        leader = group.leader().orElseThrow();
        term = leader.raft.term();
        followers = group.members.stream()
                .limit(5)
                .filter(member -> member != leader)
                .toList();
    }

    @Test
    void closedConnectionsElectTheNextLeaderInOneTerm() {
        leader.crash();
        followers.forEach(member -> member.step(() -> member.raft.seatDisconnected(leader.id.seat())));
        group.run(10 * MS);
        assertThat(group.leader().orElseThrow().raft.term()).isEqualTo(term + 1);
    }

    @Test
    void theFirstInLineWinsAlthoughTheOthersNoticeTheEndLater() {
        TestMember first = group.members.get((int) (leader.id.id() + 1) % 5);
        leader.crash();
        for (TestMember member : followers) {
            long delay = member.equals(first) ? 0 : 4 * MS;
            group.after(delay, () -> member.step(() -> member.raft.seatDisconnected(leader.id.seat())));
        }
        group.run(100 * MS);
        assertThat(group.leader()).contains(first);
    }

    @Test
    void oneBrokenLinkDeposesNobody() {
        TestMember estranged = followers.getFirst();
        group.cut(leader, estranged);
        estranged.step(() -> estranged.raft.seatDisconnected(leader.id.seat()));
        group.run(5000 * MS);
        group.heal();
        group.run(1000 * MS);
        assertThat(leader.raft.term()).isEqualTo(term);
    }

    @Test
    void aCutOffLeaderIsReplacedAndStepsDown() {
        group.isolate(leader);
        group.run(800 * MS);
        assertThat(leader.raft.isLeader()).isFalse();
        assertThat(group.leader()).isPresent();
    }

    @Test
    void stalledDisksStopCommitsButNotHeartbeats() {
        group.members.forEach(member -> member.diskStalled = true);
        int before = group.committed.size();
        group.propose(leader);
        group.run(5000 * MS);
        assertThat(leader.raft.isLeader()).isTrue();
        assertThat(group.committed).hasSize(before);
        followers.forEach(TestMember::resumeDisk);
        group.run(10 * MS);
        assertThat(group.committed).hasSize(before + 1);
    }

    @Test
    void handsOver() {
        group.propose(leader);
        leader.step(() -> leader.raft.handOver(followers.getLast().id));
        group.run(15 * MS);
        assertThat(group.leader()).contains(followers.getLast());
    }

    @Test
    void aVoterBehindTheWindowStillVotesButDoesNotStand() {
        List<TestMember> behind = followers.subList(0, 2);
        behind.forEach(group::isolate);
        proposeMany();
        leader.step(() -> leader.compact(true));
        group.heal();
        group.run(300 * MS);
        assertThat(behind).allMatch(member -> member.raft.needsCopy());

        leader.crash();
        followers.get(2).crash();
        group.run(1000 * MS);
        assertThat(followers.getLast().raft.isLeader()).isTrue();
    }

    @Test
    void aCandidateThatHasFoundALeaderAsksForNoVotes() {
        TestMember slow = followers.getFirst();
        slow.diskStalled = true;
        slow.step(() -> slow.raft.receive(leader.id, new Message.TakeOver(term)));
        leader.step(() -> leader.raft.handOver(followers.getLast().id));
        group.run(50 * MS);
        assertThat(slow.raft.leader()).isEqualTo(followers.getLast().id);
        assertThat(slow.raft.ballot()).isEqualTo(new Ballot(term + 1, slow.id));

        group.sent.clear();
        slow.resumeDisk();
        group.run(50 * MS);
        assertThat(group.sent).noneMatch(Message.Vote.class::isInstance);
    }

    @Test
    void aCopyThatTheArchiveContinuesIsNotAskedForAgain() {
        TestMember behind = followers.getFirst();
        group.isolate(behind);
        proposeMany();
        leader.step(() -> leader.compact(true));
        group.heal();
        group.run(300 * MS);
        assertThat(behind.raft.needsCopy()).isTrue();

        group.cut(behind, leader);
        behind.step(() -> behind.copyFrom(leader));
        proposeMany();
        leader.step(() -> leader.compact(false));
        group.run(200 * MS);
        group.heal();
        group.run(300 * MS);
        assertThat(behind.raft.needsCopy()).isFalse();
        assertThat(behind.applied).isEqualTo(group.committed.size());
    }

    @Test
    void anAbandonedCopyIsAskedForAgainOnlyByALeaderWhoseLogIsTooShort() {
        TestMember behind = followers.getFirst();
        group.isolate(behind);
        proposeMany();
        leader.step(() -> leader.compact(true));
        group.heal();
        group.run(300 * MS);
        behind.step(() -> behind.raft.abandonCopy());
        group.run(300 * MS);
        assertThat(behind.raft.needsCopy()).isTrue();

        group.isolate(leader);
        group.run(2000 * MS);
        behind.step(() -> behind.raft.abandonCopy());
        group.run(300 * MS);
        assertThat(behind.raft.needsCopy()).isFalse();
        assertThat(behind.applied).isEqualTo(group.committed.size());
    }

    @Test
    void aCopyOlderThanAVotersLogLosesNothingThatItAcknowledged() {
        TestMember copier = followers.get(0);
        TestMember holder = followers.get(1);
        List<TestMember> stale = followers.subList(2, 4);
        stale.forEach(group::isolate);
        int before = group.committed.size();
        group.propose(leader);
        // It has acknowledged the entry, and never hears that it is committed.
        group.run(MS / 2);
        group.cut(leader, copier);
        group.run(10 * MS);
        assertThat(group.committed).hasSize(before + 1);
        assertThat(copier.applied).isEqualTo(before);

        leader.crash();
        holder.crash();
        copier.step(() -> copier.raft.awaitCopy());
        copier.step(() -> copier.copyFrom(stale.getFirst()));
        assertThat(group.copies).isEqualTo(1);
        group.heal();
        group.run(2000 * MS);
        assertThat(group.leader()).contains(copier);
        assertThat(stale).allMatch(member -> member.applied > before + 1);
    }

    private void proposeMany() {
        for (int i = 0; i < 50; i++) {
            group.propose(leader);
        }
        group.run(100 * MS);
    }

    @Test
    void anIdleGroupSendsOnlyHeartbeatsAndTheirReplies() {
        group.sent.clear();
        group.run(1000 * MS);
        assertThat(group.sent).hasSize(10 * 4 * 2);
    }
}
