package io.twinlog.raft;

import io.twinlog.raft.Message.ReadAnswer;
import io.twinlog.raft.Message.ReadQuestion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds a follower's {@link ReadIndex} in one round trip, and with no clock. It asks the leader for its commit index, and at the
 * same time asks a majority whether the term still stands. If it does, no later leader was elected before the questions left,
 * so that index covers every earlier commit. See journal/current-reads.md.
 */
final class ReadRounds {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int MOST_DOUBLINGS = 4;

    private final Member self;
    private final DurableState state;
    private final RaftLog log;
    private final RaftHost host;
    private final Tuning tuning;

    /** The last round that each member has answered in this term. */
    private final Map<Member, Long> answered = new HashMap<>();

    /** The leader's answers, until our log is committed as far. */
    private final ArrayDeque<ReadIndex> awaitingLog = new ArrayDeque<>();

    /** The voters in the order in which they are asked. One that has let a round down goes to the back. */
    private final List<Member> witnesses = new ArrayList<>();

    private Configuration witnessesOf = Configuration.UNKNOWN;
    private ReadIndex found = ReadIndex.NONE;
    private long wantedRound;
    private long askedRound;
    private long reachedRound;
    private long askedAt;
    private long askAt = NEVER;

    /** When the oldest open round is asked again, of every voter. */
    private long repeatAt = NEVER;

    private int repeats;

    ReadRounds(Member self, DurableState state, RaftHost host, Tuning tuning) {
        this.self = self;
        this.state = state;
        this.log = state.log;
        this.host = host;
        this.tuning = tuning;
    }

    ReadIndex found() {
        return found;
    }

    /** A lone reader is asked for at once. Those who come while a round is open share one that follows after a pause. */
    long request(long now) {
        if (askedRound == 0) {
            // Answers to this member's earlier life may still be on their way, and must match no round of this one.
            askedRound = 1 + host.random().nextLong(1L << 61);
            found = new ReadIndex(askedRound, 0);
        }
        if (askAt == NEVER) {
            askAt = found.round() < askedRound ? askedAt + tuning.readPauseNanos() : now;
        }
        wantedRound = askedRound + 1;
        return wantedRound;
    }

    /** Answers hold only for their term, so what is open is asked again as soon as there is a leader. */
    void onNewTerm() {
        answered.clear();
        awaitingLog.clear();
        reachedRound = 0;
        repeats = 0;
        repeatAt = found.round() < wantedRound ? Long.MIN_VALUE : NEVER;
    }

    void onAnswer(Member from, ReadAnswer answer, Member leader) {
        if (answer.round() > askedRound || (from.equals(leader) && answer.commit() == 0)) {
            return;
        }
        answered.merge(from, answer.round(), Math::max);
        if (from.equals(leader)) {
            awaitingLog.add(new ReadIndex(answer.round(), answer.commit()));
        }
    }

    /** Returns when it is next due. */
    long flush(Member leader, long now) {
        settle(now);
        if (now >= repeatAt) {
            List<Member> silent = new ArrayList<>(witnesses);
            silent.removeIf(witness -> answered.getOrDefault(witness, 0L) > found.round());
            witnesses.removeAll(silent);
            witnesses.addAll(silent);
            repeats++;
            host.onReadRoundRepeated();
            ask(leader, true, now);
            repeatAt = now + patience();
        } else if (now >= askAt) {
            ask(leader, false, now);
            repeatAt = Math.min(repeatAt, now + patience());
        }
        return Math.min(askAt, repeatAt);
    }

    /** A later leader has the configuration of our commit index or the one after it, and their majorities overlap. */
    private void settle(long now) {
        if (found.round() >= wantedRound) {
            awaitingLog.clear();
            return;
        }
        while (!awaitingLog.isEmpty() && awaitingLog.getFirst().index() <= log.commitIndex()) {
            reachedRound = Math.max(reachedRound, awaitingLog.removeFirst().round());
        }
        long confirmed = log.configurationAt(log.commitIndex())
                .quorumValue(member -> member.equals(self) ? askedRound : answered.getOrDefault(member, 0L));
        long round = Math.min(reachedRound, confirmed);
        if (round > found.round()) {
            found = new ReadIndex(round, log.commitIndex());
            repeats = 0;
            repeatAt = round < askedRound ? now + patience() : NEVER;
            askAt = round >= wantedRound ? NEVER : askAt;
        }
    }

    private long patience() {
        return (tuning.turnNanos() + 2 * host.roundTripNanos()) << Math.min(repeats, MOST_DOUBLINGS);
    }

    /** It asks one more than a majority needs, unless this member and the leader are one already. */
    private void ask(Member leader, boolean everyone, long now) {
        Configuration voters = log.configurationAt(log.commitIndex());
        if (!voters.equals(witnessesOf)) {
            rankWitnesses(voters, leader);
        }
        int needed = voters.voters().size() / 2 - (voters.contains(self) ? 1 : 0);
        int left = everyone || voters.isJoint() ? witnesses.size() : needed > 0 ? needed + 1 : 0;
        askedRound++;
        askedAt = now;
        askAt = NEVER;
        ReadQuestion question = new ReadQuestion(state.term(), askedRound);
        host.send(leader, question);
        for (Member witness : witnesses) {
            if (!witness.equals(leader) && left-- > 0) {
                host.send(witness, question);
            }
        }
    }

    /** Our own rack and the leader's come first, since a read depends on those anyway. Each member begins after itself. */
    private void rankWitnesses(Configuration voters, Member leader) {
        witnessesOf = voters;
        witnesses.clear();
        witnesses.addAll(voters.members());
        witnesses.remove(self);
        witnesses.sort(
                Comparator.comparing((Member member) -> !host.rackOf(member).equals(host.rackOf(self)))
                        .thenComparing(member -> !host.rackOf(member).equals(host.rackOf(leader)))
                        .thenComparing(member -> member.compareTo(self) < 0));
    }
}
