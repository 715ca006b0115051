package io.twinlog.raft;

import static io.twinlog.raft.TestGroup.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Nine members, and one entry a millisecond. On the simulated clock a hop takes 0.2 ms, and a write 1 ms. */
class DeliveryTest {
    private static final int ENTRY_BYTES = 10_000;
    private static final Tuning TUNING = new Tuning(100 * MS, 400 * MS, 10 * MS, MS, 128 << 10, 2 << 20);

    private final byte[] payload = new byte[ENTRY_BYTES - 64];
    private TestGroup group = new TestGroup(1, 9, 0, TUNING);
    private TestMember leader = group.members.getFirst();

    @Test
    void inRotationEveryMemberSendsAboutOneCopy() {
        start(LinkPolicy.always(Delivery.ROTATING));
        load(400);
        expectAllLevel();
        assertThat(copies(400, link -> link.from().equals(leader.id))).isEqualTo(1);
        for (TestMember member : followers()) {
            assertThat(copies(400, link -> link.from().equals(member.id))).isEqualTo(7 / 8.0);
        }
    }

    @Test
    void inPairsTheLeaderSendsHalfAndCommitsWithoutAnExtraHop() {
        start(LinkPolicy.always(Delivery.PAIRED));
        load(100);
        assertThat(copies(100, link -> link.from().equals(leader.id))).isEqualTo(4);
        propose();
        group.run(MS + 2 * MS / 5);
        assertThat(uncommitted()).isZero();
    }

    @Test
    void anEntryEntersEachRackOnce() {
        for (Delivery delivery : List.of(Delivery.PAIRED, Delivery.ROTATING)) {
            for (int racks = 2; racks <= 9; racks++) {
                group = new TestGroup(1, 9, 0, TUNING);
                group.racks = racks;
                start(LinkPolicy.always(delivery));
                load(50);
                expectAllLevel();
                assertThat(copies(50, link -> !leader.rackOf(link.from()).equals(leader.rackOf(link.to()))))
                        .isEqualTo(racks - 1);
            }
        }
    }

    @Test
    void theLoadChoosesTheDelivery() {
        start(LinkPolicy.byLoad(35_000_000));
        for (int gapMillis : new int[] {10, 2, 1, 2, 10}) {
            for (long end = group.now + 1500 * MS; group.now < end; group.run(gapMillis * MS)) {
                propose();
            }
            assertThat(leader.raft.flow().delivery())
                    .isEqualTo(
                            gapMillis == 10 ? Delivery.DIRECT : gapMillis == 2 ? Delivery.PAIRED : Delivery.ROTATING);
        }
        expectAllLevel();
    }

    @Test
    void aRelayThatDiesCostsMillisecondsAndOneResend() {
        for (int racks : new int[] {1, 3}) {
            for (int victim = 0; victim < 8; victim++) {
                group = new TestGroup(1, 9, 0, TUNING);
                group.racks = racks;
                start(LinkPolicy.always(Delivery.ROTATING));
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
        start(LinkPolicy.always(Delivery.ROTATING));
        followers().getFirst().crash();
        propose();
        group.run(3 * MS);
        assertThat(uncommitted()).isOne();
        group.run(7 * MS);
        assertThat(uncommitted()).isZero();
    }

    @Test
    void aFollowerThatOnlyTheLeaderReachesKeepsUp() {
        start(LinkPolicy.always(Delivery.ROTATING));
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
    void aFollowerThatWasAwayCatchesUpFromAnother() {
        start(LinkPolicy.always(Delivery.ROTATING));
        group.isolate(followers().getLast());
        load(1000);
        group.members.forEach(member -> member.step(() -> member.compact(false)));
        group.heal();
        load(1000);
        expectAllLevel();
        assertThat(copies(2000, link -> link.from().equals(leader.id))).isLessThan(1.05);
    }

    @Test
    void theLeaderSlowsDownForItsOnlySpare() {
        assertThat(commitsBesideSlowFollowers(4, 8_000)).isBetween(2800L, 3300L);
        assertThat(followers().getFirst().raft.log().lastIndex()).isGreaterThan(group.committed.size() - 400);
    }

    @Test
    void itDoesNotWhileAnotherSpareKeepsUpOrForOneThatIsFarSlower() {
        assertThat(commitsBesideSlowFollowers(3, 8_000)).isEqualTo(4000);
        assertThat(commitsBesideSlowFollowers(4, 3_000)).isEqualTo(4000);
    }

    @Test
    void norForOneThatHasOnlyPaused() {
        for (int before = 1000; before < 1400; before += 50) {
            group = new TestGroup(1, 3, 0, TUNING);
            start(LinkPolicy.always(Delivery.DIRECT));
            group.intakes.put(followers().getFirst().id, 12_000L);
            load(before);
            group.isolate(followers().getFirst());
            long most = load(250);
            group.heal();
            assertThat(Math.max(most, load(1000))).isLessThan(3);
        }
    }

    @Test
    void aFullLinkKeepsItsQueueShortAndStaysFull() {
        start(LinkPolicy.always(Delivery.DIRECT));
        followers().forEach(member -> group.intakes.put(member.id, 50_000L));
        long before = 0;
        for (int millis = 0; millis < 2000; millis++) {
            before = millis == 1000 ? group.committed.size() : before;
            for (int i = 0;
                    i < 6 && uncommitted() * ENTRY_BYTES < leader.raft.flow().uncommittedBytes();
                    i++) {
                propose();
            }
            group.run(MS);
            assertThat(uncommitted()).isLessThan(millis < 1000 ? 500 : 125);
        }
        assertThat(group.committed.size() - before).isGreaterThan(4900);
    }

    @Test
    void theQueueIsShortAgainAfterAPause() {
        for (int pauseAt = 1000; pauseAt < 1050; pauseAt += 10) {
            group = new TestGroup(1, 9, 0, TUNING);
            start(LinkPolicy.always(Delivery.DIRECT));
            followers().forEach(member -> group.intakes.put(member.id, 50_000L));
            long before = 0;
            for (int millis = 0; millis < 3000; millis++) {
                before = millis == 2000 ? group.committed.size() : before;
                if (millis == pauseAt) {
                    followers().forEach(member -> group.pauseIntake(member, 150 * MS));
                }
                for (int i = 0;
                        i < 6
                                && uncommitted() * ENTRY_BYTES
                                        < leader.raft.flow().uncommittedBytes();
                        i++) {
                    propose();
                }
                group.run(MS);
                if (millis >= 2000) {
                    assertThat(uncommitted()).isLessThan(125);
                }
            }
            assertThat(group.committed.size() - before).isGreaterThan(4900);
        }
    }

    @Test
    void aSpellOfDelayOnALinkWithRoomCostsNoThroughput() {
        start(LinkPolicy.always(Delivery.DIRECT));
        int refused = 0;
        for (int millis = 0; millis < 2000; millis++) {
            group.hopNanos = millis < 1000 ? MS : 7 * MS;
            for (int i = 0; i < 6; i++) {
                if (uncommitted() * ENTRY_BYTES < leader.raft.flow().uncommittedBytes()) {
                    propose();
                } else {
                    refused++;
                }
            }
            group.run(MS);
        }
        assertThat(refused).isZero();
    }

    /** In four seconds, after two to settle. */
    private long commitsBesideSlowFollowers(int slow, long bytesPerMilli) {
        group = new TestGroup(1, 9, 0, TUNING);
        start(LinkPolicy.always(Delivery.DIRECT));
        followers().subList(0, slow).forEach(member -> group.intakes.put(member.id, bytesPerMilli));
        long before = 0;
        for (int millis = 0; millis < 6000; millis++) {
            before = millis == 2000 ? group.committed.size() : before;
            if (uncommitted() < 20) {
                propose();
            }
            group.run(MS);
        }
        return group.committed.size() - before;
    }

    private void start(LinkPolicy policy) {
        group.policy = policy;
        group.run(2000 * MS);
        leader = group.leader().orElseThrow();
        group.entryBytes.clear();
    }

    private void propose() {
        leader.step(() -> leader.raft.propose(payload));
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
