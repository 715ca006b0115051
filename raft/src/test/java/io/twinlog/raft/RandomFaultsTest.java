package io.twinlog.raft;

import static io.twinlog.raft.TestGroup.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random faults, with safety checked at every step and progress once they end. {@code -Dseeds=N} runs more. */
class RandomFaultsTest {
    @ParameterizedTest
    @EnumSource(names = {"ROTATING", "BY_RACK"})
    void staysSafeAndRecovers(Flow.Delivery delivery) {
        Flow relayed = new Flow(delivery, 100, 2 * MS, 0);
        List<Flow> flows = List.of(Flow.DIRECT, Flow.direct(2 * MS, 4 * MS), relayed, relayed);
        int copies = 0;
        long reads = 0;
        int archiveReads = 0;
        long changes = 0;
        long missed = 0;
        long forwards = 0;
        for (int seed = 0; seed < Integer.getInteger("seeds", 300); seed++) {
            TestGroup group = new TestGroup(seed, 1 + seed % 5, 2);
            try {
                group.mischief = seed % 3 * 0.05;
                group.racks = 1 + group.random.nextInt(3);
                for (int step = 0; step < 1500; step++) {
                    if (step % 100 == 0) {
                        group.flow = flows.get(group.random.nextInt(flows.size()));
                    }
                    disturb(group);
                    any(group).read();
                    group.run(group.random.nextLong(seed % 2 == 0 ? 4 * MS : 60 * MS));
                }
                expectRecovery(group);
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed " + seed + group.members, failure);
            }
            copies += group.copies;
            reads += group.reads;
            missed += group.sent.stream()
                    .filter(Message.Missing.class::isInstance)
                    .count();
            forwards += group.sent.stream()
                    .filter(Message.Forward.class::isInstance)
                    .count();
            archiveReads += group.archiveReads;
            changes += group.committed.stream()
                    .filter(entry -> entry.configuration() != null)
                    .count();
        }
        assertThat(List.of((long) copies, (long) archiveReads, changes, missed, forwards, reads))
                .as("the rare paths ran")
                .allMatch(count -> count > 100);
    }

    private static void disturb(TestGroup group) {
        TestMember one = any(group);
        TestMember other = any(group);
        TestMember leader = group.leader().orElse(one);
        switch (group.random.nextInt(60)) {
            case 0 -> one.crash();
            case 1 -> {
                leader.crash();
                group.members.forEach(member -> member.step(() -> member.raft.seatDisconnected(leader.id.seat())));
            }
            case 2, 3, 4, 5, 6, 7, 8, 9, 10, 11 -> restart(one);
            case 12, 13 -> group.cut(one, other);
            case 14 -> group.isolate(group.random.nextBoolean() ? one : leader);
            case 15, 16 -> group.heal();
            case 17 -> one.diskStalled = true;
            case 18, 19, 20, 21, 22, 23 -> one.resumeDisk();
            case 24 -> leader.step(() -> leader.raft.handOver(other.id));
            case 25, 26 -> changeVoters(group, leader);
            case 27, 28 -> leader.step(() -> leader.raft.setLearners(List.of(one.id, other.id)));
            case 29, 30, 31 -> leader.step(() -> leader.compact(group.random.nextBoolean()));
            case 32 -> one.step(() -> one.compact(true));
            case 33 -> one.step(() -> one.raft.seatDisconnected(leader.id.seat()));
            case 34, 35, 36, 37, 38, 39 -> copy(one, other);
            default -> group.members.forEach(group::propose);
        }
    }

    private static void changeVoters(TestGroup group, TestMember leader) {
        List<Member> voters = group.members.stream()
                .filter(_ -> group.random.nextInt(3) > 0)
                .map(member -> member.id)
                .toList();
        if (!voters.isEmpty()) {
            leader.step(() -> leader.raft.changeVoters(voters));
        }
    }

    private static void expectRecovery(TestGroup group) {
        group.mischief = 0;
        group.heal();
        group.members.forEach(TestMember::resumeDisk);
        group.members.forEach(RandomFaultsTest::restart);
        for (int round = 0; round < 30; round++) {
            group.run(200 * MS);
            // A new leader may be unable to commit anything until its followers have their copies.
            group.members.stream()
                    .filter(member -> member.raft.isLeader())
                    .forEach(source -> group.members.forEach(member -> copy(member, source)));
        }
        TestMember leader = group.leader().orElseThrow();
        int before = group.committed.size();
        group.propose(leader);
        group.run(20 * MS);
        assertThat(group.committed).hasSize(before + 1);
        for (Member voter : leader.raft.log().configuration().members()) {
            assertThat(group.members.get((int) voter.id()).applied).isEqualTo(before + 1);
        }
    }

    private static void copy(TestMember to, TestMember from) {
        if (to.running && to.raft.needsCopy() && from.running && !from.raft.needsCopy()) {
            to.step(() -> to.copyFrom(from));
        }
    }

    private static void restart(TestMember member) {
        if (!member.running) {
            member.start();
        }
    }

    private static TestMember any(TestGroup group) {
        return group.members.get(group.random.nextInt(group.members.size()));
    }
}
