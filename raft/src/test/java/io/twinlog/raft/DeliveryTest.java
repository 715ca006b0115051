package io.twinlog.raft;

import static io.twinlog.raft.TestGroup.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine members, and one entry a millisecond. On the simulated clock a hop takes 0.2 ms, and a write 1 ms. */
class DeliveryTest {
    private static final int ENTRY_BYTES = 10_000;
    private static final Tuning TUNING = new Tuning(100 * MS, 400 * MS, 10 * MS, MS, 128 << 10, 2 << 20);
    private static final Flow ROTATING = new Flow(Flow.Delivery.ROTATING, 16 << 10, 8 * MS / 5, 0);
    private static final Flow BY_RACK = new Flow(Flow.Delivery.BY_RACK, 16 << 10, 7 * MS / 5, 0);
    private static final Flow BATCHED = Flow.direct(7 * MS / 5, 8 * MS);

    private final byte[] payload = new byte[ENTRY_BYTES - 64];
    private TestGroup group = new TestGroup(1, 9, 0, TUNING);
    private TestMember leader = group.members.getFirst();

    @Test
    void inRotationEveryMemberSendsAboutOneCopy() {
        start(ROTATING);
        load(400);
        expectAllLevel();
        assertThat(copies(400, link -> link.from().equals(leader.id))).isEqualTo(1);
        for (TestMember member : followers()) {
            assertThat(copies(400, link -> link.from().equals(member.id))).isEqualTo(7 / 8.0);
        }
    }

    @Test
    void aBusyFollowerPassesEntriesOnOnlyIfAllAreBusy() {
        TestMember busy = loadWithOneBusy(ROTATING);
        assertThat(copies(400, link -> link.from().equals(busy.id))).isZero();
        assertThat(copies(400, link -> link.from().equals(leader.id))).isEqualTo(1);

        followers().forEach(member -> group.busy.add(member.id));
        group.entryBytes.clear();
        load(400);
        assertThat(copies(400, link -> link.from().equals(busy.id))).isBetween(0.8, 1.0);
        assertThat(copies(400, link -> link.from().equals(leader.id))).isEqualTo(1);
    }

    @Test
    void aBusyFollowerIsNotItsRacksWayIn() {
        group.racks = 3;
        TestMember busy = loadWithOneBusy(BY_RACK);
        assertThat(copies(400, link -> link.from().equals(busy.id))).isZero();
    }

    /** An overfull link loses its connection again and again, and with it each append that is not yet whole. */
    @Test
    void whatWasLostAfterALongWaitIsSentAgainALittleAtATime() {
        start(Flow.DIRECT);
        TestMember follower = followers().getFirst();
        group.cut(leader, follower);
        load(100);
        group.run(500 * MS);
        group.intakes.put(follower.id, 100L);
        group.entryBytes.clear();

        group.heal();
        group.run(250 * MS);

        assertThat(group.entryBytes.get(new TestGroup.Link(leader.id, follower.id)))
                .isBetween(1L, 4L * ENTRY_BYTES);
        group.intakes.clear();
        group.run(500 * MS);
        expectAllLevel();
    }

    /** Returns that follower, which had passed entries on before. */
    private TestMember loadWithOneBusy(Flow flow) {
        start(flow);
        load(50);
        TestMember relay = followers().stream()
                .filter(member -> copies(50, link -> link.from().equals(member.id)) > 0)
                .findFirst()
                .orElseThrow();
        group.busy.add(relay.id);
        load(5);
        group.entryBytes.clear();
        load(400);
        expectAllLevel();
        return relay;
    }

    @Test
    void inRotationAnEntryGoesToNoRackByWayOfAnother() {
        group.racks = 3;
        start(ROTATING);
        load(50);
        String own = leader.rackOf(leader.id);
        assertThat(copies(
                        50,
                        link -> leader.rackOf(link.from()).equals(own)
                                && !leader.rackOf(link.to()).equals(own)))
                .isEqualTo(2);
    }

    @Test
    void anEntryEntersEachRackOnce() {
        for (int racks = 2; racks <= 9; racks++) {
            group = new TestGroup(1, 9, 0, TUNING);
            group.racks = racks;
            start(ROTATING);
            load(50);
            expectAllLevel();
            assertThat(copies(50, link -> !leader.rackOf(link.from()).equals(leader.rackOf(link.to()))))
                    .isEqualTo(racks - 1);
        }
    }

    /** A commit with no relay takes 1.4 ms, and one that waits for a relay 1.6. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void aMajorityGetsEntriesDirectlyThoughEachEntersEachRackOnce(int racks) {
        group.racks = racks;
        start(BY_RACK);
        load(50);
        for (int i = 0; i < 50; i++) {
            propose();
            group.run(3 * MS / 2);
            assertThat(uncommitted()).isZero();
        }
        expectAllLevel();
        long near = followers().stream()
                .filter(member -> leader.rackOf(member.id).equals(leader.rackOf(leader.id)))
                .count();
        assertThat(copies(100, link -> !leader.rackOf(link.from()).equals(leader.rackOf(link.to()))))
                .isEqualTo((double) Math.max(racks - 1, 4 - near));
    }

    @Test
    void noCommitWaitsForTheRepairWhenAFollowerInARackDies() {
        for (int victim = 0; victim < 8; victim++) {
            group = new TestGroup(1, 9, 0, TUNING);
            group.racks = 3;
            start(BY_RACK);
            load(20);
            followers().get(victim).crash();
            assertThat(load(500)).isOne();
            expectAllLevel();
            assertThat(copies(520, link -> link.from().equals(leader.id))).isLessThan(5.1);
        }
    }

    @Test
    void aFollowerThatHasStalledIsNoLongerItsRacksWayIn() {
        group.racks = 3;
        start(BY_RACK);
        load(20);
        TestMember relay = followers().stream()
                .filter(member -> copies(20, link -> link.from().equals(member.id)) > 0)
                .findFirst()
                .orElseThrow();
        group.tails.put(relay.id, 20 * MS);
        load(5);
        group.entryBytes.clear();

        assertThat(load(500)).isOne();
        assertThat(copies(500, link -> link.from().equals(relay.id))).isZero();
        assertThat(copies(500, link -> link.from().equals(leader.id))).isEqualTo(4);
    }

    @Test
    void followersThatTheMajorityDoesNotNeedGetFewerAppendsAtNoCostToCommits() {
        start(BATCHED);
        group.sent.clear();
        assertThat(load(800)).isOne();
        group.run(8 * MS);
        expectAllLevel();
        long appends =
                group.sent.stream().filter(Message.Append.class::isInstance).count();
        assertThat(appends).as("of 6,400 appends").isBetween(5L * 800, 11L * 800 / 2);
    }

    @Test
    void anotherTakesThePlaceOfANeededFollowerThatDies() {
        for (int victim = 0; victim < 8; victim++) {
            group = new TestGroup(1, 9, 0, TUNING);
            start(BATCHED);
            load(21);
            followers().get(victim).crash();
            assertThat(load(20)).isLessThan(5);
            assertThat(load(100)).isOne();
        }
    }

    @Test
    void theFirstInLineToLeadIsNeverLeftBehind() {
        start(BATCHED);
        TestMember next = group.members.get((int) (leader.id.id() + 1) % 9);
        next.diskStalled = true;
        for (int i = 0; i < 50; i++) {
            load(1);
            assertThat(next.raft.log().lastIndex()).isEqualTo(leader.raft.log().lastIndex());
        }
    }

    @Test
    void aRelayThatDiesCostsMillisecondsAndOneResend() {
        for (int racks : new int[] {1, 3}) {
            for (int victim = 0; victim < 8; victim++) {
                group = new TestGroup(1, 9, 0, TUNING);
                group.racks = racks;
                start(ROTATING);
                load(20);
                followers().get(victim).crash();
                assertThat(load(500)).isLessThan(10);
                expectAllLevel();
                assertThat(copies(520, link -> link.from().equals(leader.id))).isLessThan(1.1);
            }
        }
    }

    @Test
    void theLastEntryCommitsAlthoughItsRelayHasDied() {
        start(ROTATING);
        followers().getFirst().crash();
        propose();
        group.run(3 * MS);
        assertThat(uncommitted()).isOne();
        group.run(7 * MS);
        assertThat(uncommitted()).isZero();
    }

    @Test
    void aFollowerThatOnlyTheLeaderReachesKeepsUp() {
        start(ROTATING);
        TestMember apart = followers().getLast();
        followers().forEach(other -> {
            group.cut(apart, other);
            group.cut(other, apart);
        });
        assertThat(load(3000)).isLessThan(10);
        group.run(100 * MS);
        expectAllLevel();
        assertThat(copies(3000, link -> link.from().equals(leader.id))).isLessThan(2.2);
    }

    @Test
    void aFollowerThatWasAwayCatchesUpFromAllTheOthers() {
        start(ROTATING);
        group.isolate(followers().getLast());
        load(1000);
        group.members.forEach(member -> member.step(() -> member.compact(false)));
        group.heal();
        load(1000);
        expectAllLevel();
        assertThat(copies(2000, link -> link.from().equals(leader.id))).isLessThan(1.05);
        TestMember pupil = followers().getLast();
        for (TestMember tutor : followers().subList(0, 7)) {
            assertThat(copies(2000, new TestGroup.Link(tutor.id, pupil.id)::equals))
                    .isBetween(0.1, 0.2);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {9500, 8000, 4000, 500})
    void aMinorityThatTakesEntriesSlowlyDelaysNoCommit(long bytesPerMilli) {
        for (Flow flow : List.of(Flow.DIRECT, BATCHED, ROTATING, BY_RACK)) {
            group = new TestGroup(1, 9, 0, TUNING);
            group.racks = flow.equals(BY_RACK) ? 3 : 1;
            start(flow);
            followers().subList(0, 4).forEach(member -> group.intakes.put(member.id, bytesPerMilli));
            load(500);
            assertThat(load(3000)).as("%s", flow).isLessThan(5);
            assertThat(copies(3500, link -> link.from().equals(leader.id))).isLessThan(flow.rotating() ? 1.3 : 8.01);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {8000, 4000, 500})
    void aMinorityThatPassesEntriesOnSlowlyIsGivenFewer(long bytesPerMilli) {
        start(ROTATING);
        followers().subList(0, 3).forEach(member -> group.outputs.put(member.id, bytesPerMilli));
        assertThat(load(4000)).isLessThan(15);
        assertThat(copies(4000, link -> link.from().equals(leader.id))).isLessThan(1.5);
    }

    private void start(Flow flow) {
        group.flow = flow;
        group.run(2000 * MS);
        leader = group.leader().orElseThrow();
        group.entryBytes.clear();
    }

    private void propose() {
        leader.step(() -> leader.raft.propose(ByteBuffer.wrap(payload)));
    }

    /** Returns the most entries that were uncommitted at once, which is the longest wait in milliseconds. */
    private long load(int entries) {
        long most = 0;
        for (int i = 0; i < entries; i++) {
            propose();
            group.run(MS);
            most = Math.max(most, uncommitted());
        }
        return most;
    }

    private long uncommitted() {
        return leader.raft.log().lastIndex() - leader.raft.log().commitIndex();
    }

    private double copies(int entries, Predicate<TestGroup.Link> counted) {
        long bytes = group.entryBytes.entrySet().stream()
                .filter(link -> counted.test(link.getKey()))
                .mapToLong(link -> link.getValue())
                .sum();
        return bytes / (double) (entries * ENTRY_BYTES);
    }

    private List<TestMember> followers() {
        return group.members.stream().filter(member -> !member.equals(leader)).toList();
    }

    private void expectAllLevel() {
        group.run(5 * MS);
        assertThat(group.members)
                .filteredOn(member -> member.running)
                .allMatch(member -> member.applied == leader.raft.log().lastIndex());
    }
}
