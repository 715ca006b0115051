package io.twinlog.raft;

import static io.twinlog.raft.TestGroup.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two groups with one seed are a machine's snapshot and what follows it, once before it is rolled back and once after. */
class RolledBackLeaderTest {
    private static List<TestMember> followersOf(TestGroup group) {
        TestMember leader = group.leader().orElseThrow();
        return group.members.stream().filter(member -> member != leader).toList();
    }

    private static TestGroup commitWithout(int follower, byte value) {
        TestGroup group = new TestGroup(1, 3, 0);
        group.run(1000 * MS);
        followersOf(group).get(follower).crash();
        TestMember leader = group.leader().orElseThrow();
        leader.step(() -> leader.raft.propose(ByteBuffer.wrap(new byte[] {value})));
        group.run(100 * MS);
        return group;
    }

    @Test
    @KnownBug(journal = "h10-two-histories-meet", failsWith = "to refer to the same object")
    void theHolderOfALostCommitNoticesThatItsLeaderHasAnotherInItsPlace() {
        List<Entry> before = commitWithout(0, (byte) 1).committed;
        TestGroup after = commitWithout(1, (byte) 2);
        TestMember holder = followersOf(after).get(1);

        holder.addToDisk(before.get(before.size() - 1));
        holder.start();
        after.run(1000 * MS);

        assertThat(holder.raft.fork()).isNotNull();
    }
}
