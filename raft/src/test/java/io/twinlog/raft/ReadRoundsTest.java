package io.twinlog.raft;

import static io.twinlog.raft.TestGroup.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReadRoundsTest {
    @Test
    void aFollowerThatIsCutOffWithItsDeposedLeaderReadsOnlyOnceItHasTheNewCommits() {
        TestGroup group = new TestGroup(1, 5, 0);
        group.run(2000 * MS);
        TestMember deposed = group.leader().orElseThrow();
        List<TestMember> followers =
                group.members.stream().filter(member -> !member.equals(deposed)).toList();
        TestMember reader = followers.getLast();
        for (TestMember other : followers.subList(0, 3)) {
            for (TestMember inside : List.of(deposed, reader)) {
                group.cut(inside, other);
                group.cut(other, inside);
            }
            other.step(() -> other.raft.seatDisconnected(deposed.id.seat()));
        }
        int before = group.committed.size();
        group.run(100 * MS);
        assertThat(group.committed).hasSizeGreaterThan(before);
        assertThat(deposed.raft.isLeader()).isTrue();

        reader.read();
        group.run(100 * MS);

        assertThat(group.reads).isZero();
        group.heal();
        group.run(500 * MS);
        assertThat(group.reads).isOne();
    }
}
