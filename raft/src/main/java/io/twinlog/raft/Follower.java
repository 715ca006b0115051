package io.twinlog.raft;

import io.twinlog.raft.Message.Accepted;
import io.twinlog.raft.Message.Append;
import io.twinlog.raft.Message.Forward;
import io.twinlog.raft.Message.Missing;
import io.twinlog.raft.Message.Rejected;
import io.twinlog.raft.Message.Relayed;
import java.util.List;
import java.util.TreeMap;

/** Takes the entries of one leader in one term, and acknowledges them once they are durable. */
final class Follower {
    private static final long NO_CONFLICT = Long.MAX_VALUE;

    final Member leader;
    final Relay relay;
    private final DurableState state;
    private final RaftLog log;
    private final RaftHost host;
    private final Tuning tuning;

    /** Relayed appends that came before their predecessors, by the index of the entry before them. */
    private final TreeMap<Long, Relayed> early = new TreeMap<>();

    private long earlyBytes;

    /** The leader has asked whether everything up to here has arrived. */
    private long askedIndex;

    /** Up to here our log is known to equal this leader's. */
    private long matched;

    /** The first entry that is committed here and known to differ from this leader's. */
    private long conflictIndex = NO_CONFLICT;

    /** What earlier leaders sent must be stored up to here before more is taken; zero if it need not. */
    private long backlogEnd;

    private long leaderCommit;
    private long acknowledged;
    private boolean replyDue;
    private long doubtedUntil = Long.MIN_VALUE;

    Follower(Member leader, DurableState state, RaftHost host, Tuning tuning) {
        this.leader = leader;
        this.relay = new Relay(leader, state, host, tuning);
        this.tuning = tuning;
        this.state = state;
        this.log = state.log;
        this.host = host;
        long unstored = Entry.sizeInBytes(log.entriesAfter(state.durableIndex(), log.lastIndex(), Long.MAX_VALUE));
        this.backlogEnd = unstored > tuning.inFlightBytes() ? log.lastIndex() : 0;
    }

    /** Each leader sends a window of entries ahead, so a disk that stores nothing would otherwise get one more in each term. */
    private boolean backlogged() {
        if (state.durableIndex() >= Math.min(backlogEnd, log.lastIndex())) {
            backlogEnd = 0;
        }
        return backlogEnd != 0;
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
        if (backlogged()) {
            // A rejection would only have the leader send the same again.
            replyDue = true;
            return;
        }
        if (!log.matches(previous)) {
            long hint = previous.index() > log.lastIndex() ? log.lastIndex() : log.commitIndex();
            host.send(leader, new Rejected(state.term(), append.attempt(), previous.index(), hint));
            return;
        }
        take(previous, append.entries());
        takeHeld();
        onCommit(append.commit());
    }

    void onRelayed(Relayed relayed) {
        long after = relayed.previous().index();
        if (backlogged()) {
            replyDue = true;
        } else if (after <= matched) {
            takeIfMatching(relayed);
            takeHeld();
        } else if (relayed.entries().isEmpty()) {
            askedIndex = Math.max(askedIndex, after);
            replyDue = true;
        } else if (earlyBytes < tuning.inFlightBytes()) {
            // The leader sends no further ahead than this, so only repeats are ever dropped.
            Relayed replaced = early.put(after, relayed);
            earlyBytes += Entry.sizeInBytes(relayed.entries());
            earlyBytes -= replaced == null ? 0 : Entry.sizeInBytes(replaced.entries());
        }
        onCommit(relayed.commit());
    }

    void onForward(Forward order) {
        onCommit(order.commit());
        if (conflictIndex == NO_CONFLICT && order.through() <= matched) {
            relay.forward(order);
        }
    }

    private void takeHeld() {
        while (!early.isEmpty() && early.firstKey() <= matched) {
            Relayed held = early.pollFirstEntry().getValue();
            earlyBytes -= Entry.sizeInBytes(held.entries());
            takeIfMatching(held);
        }
    }

    private void takeIfMatching(Relayed relayed) {
        if (!conflictsAt(relayed.previous()) && log.matches(relayed.previous())) {
            take(relayed.previous(), relayed.entries());
        }
    }

    private void take(Position previous, List<Entry> entries) {
        for (Entry entry : entries) {
            if (entry.index() <= log.lastIndex()) {
                if (log.matches(entry.position())) {
                    continue;
                }
                if (conflictsAt(entry.position())) {
                    return;
                }
                state.truncateAfter(entry.index() - 1);
            }
            log.append(entry);
        }
        long end = previous.index() + entries.size();
        // New entries are answered once they are stored. An append with nothing new must be answered now.
        replyDue |= entries.isEmpty() || end <= acknowledged;
        matched = Math.max(matched, end);
    }

    void onCommit(long commit) {
        leaderCommit = Math.max(leaderCommit, commit);
        if (conflictIndex == NO_CONFLICT) {
            log.commitUpTo(Math.min(leaderCommit, matched));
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
        takeHeld();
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
        if (askedIndex > matched) {
            host.send(leader, new Missing(state.term(), matched));
        }
        askedIndex = 0;
    }
}
