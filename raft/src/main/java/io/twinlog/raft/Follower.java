package io.twinlog.raft;

import io.twinlog.raft.Message.Accepted;
import io.twinlog.raft.Message.Append;
import io.twinlog.raft.Message.Rejected;

/** Takes the entries of one leader in one term, and acknowledges them once they are durable. */
final class Follower {
    final Member leader;
    private final DurableState state;
    private final RaftLog log;
    private final Host host;
    /** Up to here our log is known to equal this leader's. */
    private long matched;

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
        log.commitUpTo(Math.min(commit, matched));
    }

    /** Tells the leader that our log holds its entries up to the index, or as far as we have committed. */
    void report(long matchedIndex) {
        matched = Math.max(matched, Math.max(matchedIndex, log.commitIndex()));
        replyDue = true;
    }

    void flush() {
        // Until the term is durable, a crash could hand these entries back to an older leader.
        long durable = state.ballotDurable() ? Math.min(matched, state.durableIndex()) : 0;
        if (replyDue || durable > acknowledged) {
            replyDue = false;
            acknowledged = Math.max(acknowledged, durable);
            host.send(leader, new Accepted(state.term(), matched, acknowledged));
        }
    }
}
