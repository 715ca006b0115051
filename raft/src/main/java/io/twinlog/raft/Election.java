package io.twinlog.raft;

import io.twinlog.raft.Message.PreVote;
import io.twinlog.raft.Message.PreVoteReply;
import io.twinlog.raft.Message.Vote;
import io.twinlog.raft.Message.VoteGranted;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Votes, and stands for election. Neither depends on the voter's own configuration, which may be behind. A candidate
 * whose time runs out starts a new pre-vote but still counts late votes, so slow disks cannot starve an election.
 */
final class Election {
    private static final int MAX_BACKOFF_DOUBLINGS = 3;
    /** A new member waits this many extra turns before it stands, so that one which is told to stand has no rival. */
    private static final int IDLE_TURNS = 4;

    /**
     * A leader's end is not noticed everywhere at once, and its last entries may still be on their way. So the first pre-votes
     * are repeated this many times in a turn. Otherwise the second in line would often win, and only the first keeps warm.
     */
    private static final int ASKINGS_IN_TURN = 4;

    private static final long NEVER_HEARD = Long.MIN_VALUE;

    private final Member self;
    private final DurableState state;
    private final RaftLog log;
    private final RaftHost host;
    private final Tuning tuning;
    private final Set<Member> preVotes = new HashSet<>();
    private final Set<Member> votes = new HashSet<>();
    /** Until this time a leader is presumed alive, and pre-votes are refused. */
    private long loyalUntil = NEVER_HEARD;

    /** The silence that {@link #loyalUntil} allows for, or {@code Long.MAX_VALUE} once that is not to grow. */
    private long allowedSilence;

    /** A candidate whose log is behind this position gets no vote, even if our own log is behind it too. */
    private Position floor = Position.START;

    private boolean reluctant;
    private long standAt;
    private int termsWithoutLeader;
    private int quickAskingsLeft;
    /** Our vote is cast but not yet sent, because it is not yet durable. */
    private boolean voteUnsent;

    Election(Member self, DurableState state, RaftHost host, Tuning tuning) {
        this.self = self;
        this.state = state;
        this.log = state.log;
        this.host = host;
        this.tuning = tuning;
        this.standAt = host.nowNanos() + tuning.turnNanos() * (IDLE_TURNS + turnAfter(""));
    }

    long standAt() {
        return standAt;
    }

    void setFloor(Position position) {
        floor = position;
    }

    void setReluctant(boolean isReluctant) {
        reluctant = isReluctant;
    }

    boolean reachesFloor(Position last) {
        return last.compareTo(floor) >= 0;
    }

    boolean loyal(long now) {
        return now < loyalUntil;
    }

    void heardFrom(Member leader, long now) {
        allowedSilence = host.silenceNanos(tuning);
        loyalUntil = now + allowedSilence;
        standAt = loyalUntil + turnNanos() * turnAfter(leader.seat());
        termsWithoutLeader = 0;
        quickAskingsLeft = 2 * ASKINGS_IN_TURN;
        // End the candidacy. Votes that came later would otherwise be counted against the leader's later
        // configurations.
        voteUnsent = false;
        preVotes.clear();
        votes.clear();
    }

    void leaderGone(Member leader, long now) {
        loyalUntil = NEVER_HEARD;
        standAt = now + turnNanos() * turnAfter(leader.seat());
    }

    /** Time for which this member was itself stopped says nothing about its leader. */
    void excuse(long nanos) {
        if (loyalUntil != NEVER_HEARD) {
            loyalUntil += nanos;
        }
        standAt += nanos;
    }

    /** What the host learns of a slow link after the leader's last message counts too, unless the leader was given up by then. */
    void allowForSlowLink(long lastLookedAt) {
        long more = host.silenceNanos(tuning) - allowedSilence;
        if (more > 0 && loyal(lastLookedAt)) {
            allowedSilence += more;
            excuse(more);
        }
    }

    /** The allowance for its slow link would now be lost time. The plain silence stays, so that it is not the first to stand. */
    void leaderSteppedDown() {
        if (allowedSilence != Long.MAX_VALUE) {
            excuse(tuning.silenceNanos() - allowedSilence);
            allowedSilence = Long.MAX_VALUE;
        }
    }

    void termChanged(long now) {
        loyalUntil = NEVER_HEARD;
        termsWithoutLeader++;
        voteUnsent = false;
        preVotes.clear();
        votes.clear();
        waitForResult(now);
    }

    void hurry(long now) {
        standAt = Math.max(now, loyalUntil);
    }

    void postpone(long now) {
        standAt = now + tuning.heartbeatNanos();
    }

    void startPreVote(long now) {
        long turn = turnNanos();
        standAt = now
                + (quickAskingsLeft > 0
                        ? turn / ASKINGS_IN_TURN
                        : 2 * turn + host.random().nextLong(4 * turn));
        quickAskingsLeft = Math.max(0, quickAskingsLeft - 1);
        preVotes.add(self);
        broadcast(new PreVote(state.term(), log.last()));
    }

    void onPreVote(Member from, PreVote request, boolean leading, long now) {
        int order = request.last().compareTo(log.last());
        // A member whose last ballot has not reached the disk could not follow up with a vote.
        boolean granted = request.term() == state.term()
                && !leading
                && !loyal(now)
                && order >= 0
                && reachesFloor(request.last())
                && state.ballotDurable();
        host.send(from, new PreVoteReply(state.term(), granted));
        if (granted && (preVotes.isEmpty() || order > 0 || from.compareTo(self) < 0)) {
            // Of two that stand together, exactly one gives way, which avoids most split votes.
            preVotes.clear();
            standAt = Math.max(standAt, now + 2 * turnNanos());
        }
    }

    void onPreVoteReply(Member from, PreVoteReply reply) {
        if (!reply.granted()) {
            preVotes.remove(from);
        } else if (preVotes.contains(self)) {
            preVotes.add(from);
        }
    }

    boolean wonPreVote() {
        return !preVotes.isEmpty() && log.configuration().hasQuorum(preVotes::contains);
    }

    /** Casts the vote of this term, for ourselves or another, unless it is taken or the log is behind ours. */
    void vote(Member candidate, Position last) {
        Member votedFor = state.ballot().votedFor();
        if (!loyal(host.nowNanos())
                && (votedFor == null || votedFor.equals(candidate))
                && last.compareTo(log.last()) >= 0
                && reachesFloor(last)) {
            state.setBallot(new Ballot(state.term(), candidate));
            voteUnsent = true;
        }
    }

    void onVoteGranted(Member from) {
        if (votes.contains(self)) {
            votes.add(from);
        }
    }

    boolean wonVote() {
        return !votes.isEmpty() && log.configuration().hasQuorum(votes::contains);
    }

    void flush(long now) {
        Member votedFor = state.ballot().votedFor();
        if (!voteUnsent || votedFor == null || !state.ballotDurable()) {
            return;
        }
        voteUnsent = false;
        waitForResult(now);
        if (votedFor.equals(self)) {
            votes.add(self);
            broadcast(new Vote(state.term(), log.last()));
        } else {
            host.send(votedFor, new VoteGranted(state.term()));
        }
    }

    private void waitForResult(long now) {
        long wait = tuning.heartbeatNanos() << Math.clamp(termsWithoutLeader - 1, 0, MAX_BACKOFF_DOUBLINGS);
        standAt = now + 2 * host.roundTripNanos() + wait + host.random().nextLong(wait + host.roundTripNanos());
    }

    /** A head start is worth nothing unless the pre-votes can come back within it. */
    private long turnNanos() {
        return Math.max(tuning.turnNanos(), host.roundTripNanos());
    }

    private void broadcast(Message message) {
        for (Member member : log.configuration().members()) {
            if (!member.equals(self)) {
                host.send(member, message);
            }
        }
    }

    /** How many voters stand before us, going round the seats from the given one. */
    private int turnAfter(String seat) {
        List<Member> members = log.configuration().members();
        boolean selfWraps = self.seat().compareTo(seat) <= 0;
        int turn = reluctant ? members.size() : 0;
        for (Member member : members) {
            boolean wraps = member.seat().compareTo(seat) <= 0;
            if (wraps == selfWraps
                    ? member.compareTo(self) < 0 && !member.seat().equals(seat)
                    : selfWraps) {
                turn++;
            }
        }
        return turn;
    }
}
