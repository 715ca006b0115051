package io.twinlog.raft;

import io.twinlog.raft.Message.Accepted;
import io.twinlog.raft.Message.Append;
import io.twinlog.raft.Message.Rejected;

/** Takes the entries of one leader in one term, and acknowledges them once they are durable. */
final class Follower {
    private static final long NO_CONFLICT = Long.MAX_VALUE;

    final Member leader;
    private final DurableState state;
    private final RaftLog log;
    private final Host host;
    /** Up to here our log is known to equal this leader's. */
    private long matched;

    /** The first entry that is committed here and known to differ from this leader's. */
    private long conflictIndex = NO_CONFLICT;

    private long leaderCommit;
    private long acknowledged;
    private boolean replyDue;
    private long doubtedUntil = Long.MIN_VALUE;

    Follower(Member leader, DurableState state, Host host) {
        this.leader = leader;
        this.state = state;
        this.log = state.log;
        this.host = host;
    }

    /** A dead leader's last messages may arrive after the news of its death, and must not buy it another silence. */
    void doubtUntil(long time) {
        doubtedUntil = time;
    }

    boolean believesAlive(long now) {
        return now >= doubtedUntil;
    }

    void onAppend(Append append) {
        Position previous = append.previous();
        if (conflictsAt(previous)) {
            onCommit(append.commit());
            return;
        }
        if (!log.matches(previous)) {
            long hint = previous.index() > log.lastIndex() ? log.lastIndex() : log.commitIndex();
            host.send(leader, new Rejected(state.term(), append.attempt(), previous.index(), hint));
            return;
        }
        for (Entry entry : append.entries()) {
            if (entry.index() <= log.lastIndex()) {
                if (log.matches(entry.position())) {
                    continue;
                }
                if (conflictsAt(entry.position())) {
                    onCommit(append.commit());
                    return;
                }
                state.truncateAfter(entry.index() - 1);
            }
            log.append(entry);
        }
        long end = previous.index() + append.entries().size();
        // New entries are answered by their acknowledgement. Anything else would otherwise get no answer.
        replyDue |= append.entries().isEmpty() || end <= acknowledged;
        matched = Math.max(matched, end);
        onCommit(append.commit());
    }

    void onCommit(long commit) {
        leaderCommit = Math.max(leaderCommit, commit);
        if (conflictIndex == NO_CONFLICT) {
            log.commitUpTo(Math.min(commit, matched));
        }
    }

    /**
     * Compares a position of the leader's log with what is committed here. After one conflict nothing more is taken from
     * this leader, and nothing is acknowledged to it.
     */
    boolean conflictsAt(Position position) {
        if (log.contradicts(position)) {
            conflictIndex = Math.min(conflictIndex, Math.min(position.index(), log.commitIndex()));
        }
        return conflictIndex != NO_CONFLICT;
    }

    /**
     * The committed entry that this leader has replaced, or zero. Beyond the proven index a conflict alone is no fork: the
     * leader may be a deposed one, heard after a crash that lost us the newer term.
     */
    long forkIndex() {
        return Math.max(leaderCommit, log.provenIndex()) >= conflictIndex ? conflictIndex : 0;
    }

    /** Tells the leader that our log holds its entries up to the index, or as far as we have committed. */
    void report(long matchedIndex) {
        matched = Math.max(matched, Math.max(matchedIndex, log.commitIndex()));
        replyDue = true;
    }

    void flush() {
        if (conflictIndex != NO_CONFLICT) {
            return;
        }
        // Until the term is durable, a crash could hand these entries back to an older leader.
        long durable = state.ballotDurable() ? Math.min(matched, state.durableIndex()) : 0;
        if (replyDue || durable > acknowledged) {
            replyDue = false;
            acknowledged = Math.max(acknowledged, durable);
            host.send(leader, new Accepted(state.term(), matched, acknowledged));
        }
    }
}
