package io.twinlog.raft;

import static io.twinlog.raft.TestGroup.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.raft.Message.Accepted;
import io.twinlog.raft.Message.Append;
import io.twinlog.raft.Message.Commit;
import io.twinlog.raft.Message.FetchCopy;
import io.twinlog.raft.Message.Vote;
import io.twinlog.raft.Message.VoteGranted;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One member, in a group where some storage has forgotten votes or entries. It has dropped 10 entries and holds 2. */
class ForgettingTest implements RaftHost {
    private static final Member SELF = new Member("a", 1);
    private static final Member B = new Member("b", 2);
    private static final Member C = new Member("c", 3);
    private static final Position LAST = new Position(12, 4);

    private final List<Message> sent = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private long now;
    private final Raft raft = new Raft(
            SELF,
            new Ballot(4, null),
            new RaftLog(
                    new Position(10, 3), Configuration.of(List.of(SELF, B, C)), List.of(entry(11, 4), entry(12, 4))),
            LogStorage.NONE,
            this,
            new Tuning(100 * MS, 400 * MS, 10 * MS, MS, 200, 1000));

    @ParameterizedTest
    @CsvSource({"7,5", "10,2", "11,5", "12,3", "20,3"})
    void anotherEntryCommittedInThePlaceOfOursIsAFork(long index, long term) {
        commitAll();
        receive(C, new Append(5, 0, new Position(index, term), List.of(), index));
        assertThat(raft.fork()).contains("entry " + Math.min(index, 12), "c leads");
        receive(C, new Append(5, 0, LAST, List.of(entry(13, 5)), 13));
        assertThat(raft.log().last()).isEqualTo(LAST);
        assertThat(sent).isEmpty();
    }

    @Test
    void aLeaderThatLacksWhatWeSawCommittedIsAForkEvenIfItCanCommitNothing() {
        commitAll();
        receive(C, new Append(5, 0, new Position(11, 4), List.of(entry(12, 5)), 0));
        assertThat(raft.fork()).isNotNull();
    }

    @Test
    void aConflictWithTheBaseIsRefusedAtOnceAndIsAForkWhenTheLeaderCommitsIt() {
        receive(C, new Append(5, 0, new Position(9, 3), List.of(entry(10, 5), entry(11, 5)), 9));
        assertThat(raft.fork()).isNull();
        receive(C, new Commit(5, 10));
        assertThat(raft.fork()).isNotNull();
        assertThat(raft.log().last()).isEqualTo(LAST);
        assertThat(sent).isEmpty();
    }

    @Test
    void noCopyIsTakenOfAnotherHistory() {
        commitAll();
        receive(C, new FetchCopy(5, new Position(11, 5)));
        assertThat(raft.fork()).isNotNull();
        assertThat(raft.needsCopy()).isFalse();
    }

    @Test
    void twoLeadersInOneTermAreAFork() {
        commitAll();
        receive(C, new Append(4, 0, LAST, List.of(entry(13, 4)), 12));
        assertThat(raft.fork()).contains("b and c", "term 4");
        assertThat(raft.log().last()).isEqualTo(LAST);
    }

    @Test
    void anOldAppendOfTheSameHistoryIsNoFork() {
        commitAll();
        receive(B, new Append(4, 0, new Position(7, 2), List.of(entry(8, 3)), 8));
        assertThat(raft.fork()).isNull();
        assertThat(sent).singleElement().isInstanceOf(Accepted.class);
    }

    @Test
    void aMemberInDoubtVotesOnlyInLaterTermsAndFromItsFloor() {
        raft.abstainThrough(6);
        raft.setVotingFloor(new Position(15, 4));
        receive(B, new Vote(6, new Position(15, 4)));
        receive(B, new Vote(7, new Position(14, 4)));
        now += 5000 * MS;
        raft.standFirst();
        raft.flush();
        assertThat(sent).isEmpty();
        receive(C, new Vote(7, new Position(15, 4)));
        assertThat(sent).containsExactly(new VoteGranted(7));
    }

    @Test
    void aLeaderSendsAgainWhatAFollowerAcknowledgedAndLost() {
        raft.receive(B, new Message.TakeOver(4));
        raft.flush();
        receive(B, new VoteGranted(5));
        receive(B, new Accepted(5, 13, 13));
        sent.clear();
        receive(B, new Message.Rejected(5, 0, 13, 11));
        assertThat(sent)
                .anyMatch(message ->
                        message instanceof Append append && append.previous().index() == 11);
    }

    private void commitAll() {
        receive(B, new Append(4, 0, LAST, List.of(), 12));
        sent.clear();
    }

    private void receive(Member from, Message message) {
        raft.receive(from, message);
        raft.flush();
    }

    private static Entry entry(long index, long term) {
        return new Entry(index, term, null, null);
    }

    @Override
    public long nowNanos() {
        return now;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void send(Member to, Message message) {
        sent.add(message);
    }
}
