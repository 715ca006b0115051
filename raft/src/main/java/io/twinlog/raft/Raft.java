package io.twinlog.raft;

import io.twinlog.raft.Message.Append;
import io.twinlog.raft.Message.Commit;
import io.twinlog.raft.Message.Copying;
import io.twinlog.raft.Message.FetchCopy;
import io.twinlog.raft.Message.Forward;
import io.twinlog.raft.Message.PreVote;
import io.twinlog.raft.Message.PreVoteReply;
import io.twinlog.raft.Message.ReadAnswer;
import io.twinlog.raft.Message.ReadQuestion;
import io.twinlog.raft.Message.Relayed;
import io.twinlog.raft.Message.TakeOver;
import io.twinlog.raft.Message.Vote;
import io.twinlog.raft.Message.VoteGranted;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member of a Raft group, and the only place where its role changes.
 *
 * <p>One thread feeds it messages and proposals, and calls {@link #flush} after each batch of them, after each callback
 * of its {@link LogStorage} and at {@link #nextDeadline}. It then reads the committed entries from {@link #log}.
 */
public final class Raft {
    private final Member self;
    private final DurableState state;
    private final RaftLog log;
    private final RaftHost host;
    private final Tuning tuning;
    private final Election election;
    private final ReadRounds reads;
    private long readsDueAt = Long.MAX_VALUE;
    private @Nullable Leader leading;
    private @Nullable Follower following;
    private boolean copying;
    private long handedTerm = -1;
    private long copiedUpTo;
    private boolean willing = true;
    private long lastActiveAt;
    private @Nullable String fork;

    /** The ballot and the whole log must already be in the storage. */
    public Raft(Member self, Ballot ballot, RaftLog log, LogStorage storage, RaftHost host, Tuning tuning) {
        this.self = self;
        this.state = new DurableState(ballot, log, storage);
        this.log = log;
        this.host = host;
        this.tuning = tuning;
        this.election = new Election(self, state, host, tuning);
        this.reads = new ReadRounds(self, state, host, tuning);
        this.lastActiveAt = host.nowNanos();
    }

    public Member self() {
        return self;
    }

    public RaftLog log() {
        return log;
    }

    public Ballot ballot() {
        return state.ballot();
    }

    public long term() {
        return state.term();
    }

    public boolean ballotDurable() {
        return state.ballotDurable();
    }

    public long durableTerm() {
        return state.durableTerm();
    }

    /**
     * How this member's history was found to differ from a leader's, or null. That takes storage which has forgotten
     * something. From then on the member does nothing, so its log stays as it is.
     */
    public @Nullable String fork() {
        return fork;
    }

    public long durableIndex() {
        return state.durableIndex();
    }

    public boolean isLeader() {
        return leading != null;
    }

    /** Whether this member leads and has committed an entry of its own term. */
    public boolean isEstablishedLeader() {
        return leading != null && leading.established();
    }

    /** Whether this member leads, and at its last heartbeat did not depend on a voter that is fetching a copy. */
    public boolean canCommit() {
        return leading != null && leading.canCommit();
    }

    public boolean isHandingOver() {
        return leading != null && leading.handingOver();
    }

    /** The leader, unless it has been silent for too long. */
    public @Nullable Member leader() {
        if (leading != null) {
            return self;
        }
        return following != null && election.loyal(host.nowNanos()) ? following.leader : null;
    }

    /** The followers and learners of this leader; none if it does not lead. */
    public List<Progress> progress() {
        return leading == null ? List.of() : leading.progress();
    }

    /**
     * Whether the log cannot join the leader's. Until {@link #restore}, this member votes by the log that it had, does
     * not stand and takes no entries.
     */
    public boolean needsCopy() {
        return copying;
    }

    /** Appends an entry and returns its index. A proposal during a hand-over delays it, and may defeat it. */
    public long propose(ByteBuffer payload) {
        return requireLeading().append(payload, null);
    }

    /** Appends an entry that holds nothing, to see who can still acknowledge one. Returns its index. */
    public long proposeNothing() {
        return requireLeading().append(null, null);
    }

    private Leader requireLeading() {
        if (leading == null) {
            throw new IllegalStateException(self + " does not lead");
        }
        return leading;
    }

    /**
     * Asks for a {@link #readIndex} that covers all that is committed by now, and returns the round that will give it. That comes
     * only while this member follows a leader.
     */
    public long requestReadIndex() {
        return reads.request(host.nowNanos());
    }

    /** The latest that was found. Its index is committed here. */
    public ReadIndex readIndex() {
        return reads.found();
    }

    /** Names the members that this leader feeds besides its voters. The next leader starts with none. */
    public void setLearners(List<Member> learners) {
        if (leading != null) {
            leading.setLearners(learners);
        }
    }

    /** Starts a change by joint consensus, and returns false if one cannot start now. */
    public boolean changeVoters(List<Member> voters) {
        if (voters.isEmpty()) {
            throw new IllegalArgumentException("a group needs a voter");
        }
        return leading != null && leading.changeVoters(voters);
    }

    /** Makes another voter the leader, once it holds the whole log. The attempt ends after one period of silence. */
    public void handOver(Member successor) {
        if (leading != null) {
            leading.handOver(successor, host.nowNanos());
        }
    }

    /** Stands without waiting for this member's turn, unless a leader is being heard. */
    public void standFirst() {
        election.hurry(host.nowNanos());
    }

    /** Moves on to a later term, which deposes any leader of an earlier one. */
    public void advanceTerm(long term) {
        if (term > term()) {
            enterTerm(term, host.nowNanos());
        }
    }

    /** For a member that may have forgotten votes: it casts no new one in this term or any before. */
    public void abstainThrough(long term) {
        advanceTerm(term);
        if (term == term() && state.ballot().votedFor() == null) {
            state.setBallot(new Ballot(term, new Member("", 0)));
        }
    }

    /** For a member that may have forgotten entries: it votes for no log behind this position, not even its own. */
    public void setVotingFloor(Position floor) {
        election.setFloor(floor);
    }

    /** Whether the last leader told this member to stand for the present term, and so was alive to the end of its own. */
    public boolean wasHandedTheLead() {
        return handedTerm == term();
    }

    /** An unwilling member still votes and takes entries, but does not stand. */
    public void setWilling(boolean willingToLead) {
        willing = willingToLead;
    }

    /** A reluctant member stands only after every other has had its turn. */
    public void setReluctant(boolean reluctant) {
        election.setReluctant(reluctant);
    }

    /**
     * Reports that the connection to a seat has closed. If the leader sat there, the election starts without waiting for
     * silence. It succeeds only if a majority has lost the leader too, so one broken connection deposes nobody.
     */
    public void seatDisconnected(String seat) {
        Member leader = leader();
        if (following != null && leader != null && leader.seat().equals(seat)) {
            long now = host.nowNanos();
            election.leaderGone(leader, now);
            following.doubtUntil(now + tuning.heartbeatNanos());
        }
    }

    /** Reports that a seat is silent only because it is at work. That puts off an election, and proves nothing else. */
    public void seatIsComputing(String seat) {
        long now = now();
        if (leading != null) {
            leading.onComputing(seat, now);
        } else if (following != null && following.leader.seat().equals(seat)) {
            follow(following.leader, now);
        }
    }

    /** Declares that the state behind the log is gone, so that only {@link #restore} can go on. */
    public void awaitCopy() {
        stopLeading();
        copying = true;
    }

    /**
     * Gives up a copy that has changed nothing yet. A later leader's log may reach further back than that of the one who
     * asked for the copy; if not, it asks again.
     */
    public void abandonCopy() {
        copying = false;
    }

    /**
     * Reports that a copy, still unfinished, has reached this committed index. It can go on only from a source that has
     * come as far, and a new leader may not know that it has.
     *
     * @param sourceTerm a leader of an earlier term may hold another entry at that index, and must not be told
     */
    public void noteCopied(long index, long sourceTerm) {
        advanceTerm(sourceTerm);
        copiedUpTo = index;
    }

    /**
     * Goes on from a copy of the state at a committed position, which the storage already holds.
     *
     * @param sourceTerm the current term of the member that gave the copy
     */
    public void restore(Position position, Configuration configuration, long sourceTerm) {
        if (position.index() < log.commitIndex()) {
            throw new IllegalArgumentException("the copy at " + position + " is older than " + log.commitIndex());
        }
        stopLeading();
        noteCopied(position.index(), sourceTerm);
        // Entries after the copy that were acknowledged must stay, if they continue it.
        List<Entry> kept =
                log.matches(position) ? log.entriesAfter(position.index(), log.lastIndex(), Long.MAX_VALUE) : List.of();
        state.restart(position, configuration);
        kept.forEach(log::append);
        copying = false;
        if (following != null) {
            following.report(position.index());
        }
    }

    /** Drops the oldest entries from memory, up to an index, while the log is larger than the given size. */
    public void trim(long upToIndex, long keepBytes) {
        long limit = Math.min(upToIndex, Math.min(log.commitIndex(), state.durableIndex()));
        while (log.baseIndex() < limit && log.sizeInBytes() > keepBytes) {
            log.dropOldest();
        }
    }

    public void receive(Member from, Message message) {
        if (fork != null) {
            return;
        }
        long now = now();
        if (message.term() > term()) {
            enterTerm(message.term(), now);
        }
        if (message instanceof PreVote request) {
            if (request.term() == term() && from.equals(leader())) {
                election.leaderSteppedDown();
            }
            election.onPreVote(from, request, isLeader(), now);
        } else if (message.term() == term()) {
            receiveCurrent(from, message, now);
            if (following != null && following.forkIndex() != 0) {
                haltAtFork("entry " + following.forkIndex() + " is committed here, and " + following.leader.seat()
                        + " leads with another in its place");
            }
        } else if (message instanceof Append || message instanceof FetchCopy || message instanceof Relayed) {
            // The reply tells a deposed leader of the newer term.
            host.send(authorOf(message, from), new PreVoteReply(term(), false));
        }
    }

    /** Does everything that has become due: writes, sends, commits and timeouts. */
    public void flush() {
        if (fork != null) {
            return;
        }
        long now = now();
        if (leading == null) {
            campaign(now);
        }
        if (leading != null) {
            lead(leading, now);
        }
        state.write();
        readsDueAt = Long.MAX_VALUE;
        if (following != null && !copying) {
            following.flush();
            readsDueAt = reads.flush(following.leader, now);
        }
    }

    /** When {@link #flush} is next due, if nothing arrives before. */
    public long nextDeadline() {
        if (fork != null) {
            return Long.MAX_VALUE;
        }
        long deadline = leading != null ? leading.nextDeadline() : Math.min(election.standAt(), readsDueAt);
        // Being woken regularly is how a member tells its own pauses from others' silence.
        return Math.min(deadline, lastActiveAt + tuning.heartbeatNanos() * 3 / 2);
    }

    private void receiveCurrent(Member from, Message message, long now) {
        Member author = authorOf(message, from);
        Member known = leading != null ? self : following == null ? author : following.leader;
        if (!known.equals(author) && message instanceof Message.FromLeader) {
            haltAtFork(known.seat() + " and " + author.seat() + " both lead in term " + term());
            return;
        }
        switch (message) {
            case Append append -> {
                Follower follower = follow(from, now);
                if (copying) {
                    host.send(from, new Copying(term(), Math.max(log.commitIndex(), copiedUpTo)));
                } else {
                    follower.onAppend(append);
                }
            }
            case Relayed relayed -> onRelayed(from, relayed, now);
            case Forward order -> {
                Follower follower = follow(from, now);
                if (!copying) {
                    follower.onForward(order);
                }
            }
            case Commit commit -> {
                Follower follower = follow(from, now);
                if (!copying) {
                    follower.onCommit(commit.commit());
                }
            }
            case FetchCopy fetch -> {
                Follower follower = follow(from, now);
                if (follower.conflictsAt(fetch.windowStart())) {
                    follower.onCommit(fetch.windowStart().index());
                    return;
                }
                copying |= !log.matches(fetch.windowStart());
                if (copying) {
                    host.send(from, new Copying(term(), Math.max(log.commitIndex(), copiedUpTo)));
                } else {
                    follower.report(fetch.windowStart().index());
                }
            }
            case Message.Reply reply -> {
                if (leading != null) {
                    leading.onReply(from, reply, now);
                }
            }
            case ReadQuestion question -> {
                long commit = leading != null ? leading.commitIndexFor(from) : 0;
                host.send(from, new ReadAnswer(term(), question.round(), commit));
            }
            case ReadAnswer answer -> {
                if (following != null && !copying) {
                    following.onCommit(from.equals(following.leader) ? answer.commit() : 0);
                    reads.onAnswer(from, answer, following.leader);
                }
            }
            case TakeOver _ -> {
                if (mayStand()) {
                    stand(now);
                    handedTerm = term();
                }
            }
            case Vote request -> election.vote(from, request.last());
            case VoteGranted _ -> election.onVoteGranted(from);
            case PreVoteReply reply -> election.onPreVoteReply(from, reply);
            case PreVote _ -> throw new IllegalStateException("a pre-vote is answered in any term");
        }
    }

    private static Member authorOf(Message message, Member from) {
        return message instanceof Relayed relayed ? relayed.leader() : from;
    }

    /** What comes through a relay may be old, so it is no sign that the leader lives. */
    private void onRelayed(Member from, Relayed relayed, long now) {
        Follower follower = from.equals(relayed.leader()) ? follow(from, now) : followerOf(relayed.leader());
        follower.relay.passOn(relayed);
        if (copying) {
            host.send(relayed.leader(), new Copying(term(), Math.max(log.commitIndex(), copiedUpTo)));
        } else {
            follower.onRelayed(relayed);
        }
    }

    private void campaign(long now) {
        if (!mayStand()) {
            if (now >= election.standAt()) {
                election.postpone(now);
            }
        } else {
            if (now >= election.standAt()) {
                election.startPreVote(now);
            }
            if (election.wonPreVote()) {
                stand(now);
            }
        }
        state.write();
        election.flush(now);
        if (following == null && !copying && election.wonVote()) {
            election.heardFrom(self, now);
            leading = new Leader(self, state, host, tuning);
        }
    }

    private void lead(Leader leader, long now) {
        long lastIndex;
        do {
            lastIndex = log.lastIndex();
            state.write();
            leader.advanceCommit();
        } while (log.lastIndex() != lastIndex);
        boolean lostQuorum = leader.lostQuorum(now);
        leader.flush(now);
        if (leader.removed()) {
            leader.nameSuccessor();
            stopLeading();
        } else if (lostQuorum) {
            stopLeading();
        }
    }

    private boolean mayStand() {
        return willing
                && !copying
                && state.ballotDurable()
                && log.mayStillNeed(self)
                && election.reachesFloor(log.last());
    }

    private void stand(long now) {
        enterTerm(term() + 1, now);
        election.vote(self, log.last());
    }

    private Follower follow(Member leader, long now) {
        Follower follower = followerOf(leader);
        if (follower.believesAlive(now)) {
            election.heardFrom(leader, now);
        }
        return follower;
    }

    private Follower followerOf(Member leader) {
        if (following == null) {
            following = new Follower(leader, state, host, tuning);
        }
        return following;
    }

    private void haltAtFork(String how) {
        stopLeading();
        following = null;
        fork = how;
    }

    private void enterTerm(long term, long now) {
        stopLeading();
        following = null;
        state.setBallot(new Ballot(term, null));
        election.termChanged(now);
        reads.onNewTerm();
    }

    private void stopLeading() {
        if (leading != null) {
            leading.close();
            leading = null;
            election.leaderGone(self, host.nowNanos());
        }
    }

    /** Reads the time, and excuses the others for any long stretch in which this member did not run. */
    private long now() {
        long now = host.nowNanos();
        long gap = now - lastActiveAt;
        election.allowForSlowLink(lastActiveAt);
        lastActiveAt = now;
        if (gap > 2 * tuning.heartbeatNanos()) {
            long excused = gap - tuning.heartbeatNanos();
            election.excuse(excused);
            if (leading != null) {
                leading.excuse(excused);
            }
        }
        return now;
    }
}
