package io.twinlog.raft;

import java.util.List;

/** What members say to each other. Any message may be lost, repeated or overtaken. */
public sealed interface Message {
    /** The sender's current term. */
    long term();

    /** Asks whether the receiver would vote for the sender in the next term. It changes nobody's vote. */
    record PreVote(long term, Position last) implements Message {}

    record PreVoteReply(long term, boolean granted) implements Message {}

    record Vote(long term, Position last) implements Message {}

    record VoteGranted(long term) implements Message {}

    /**
     * Entries that follow {@code previous}. With no entries it is a heartbeat, which is answered without waiting for
     * the disk.
     *
     * @param attempt echoed by a rejection, so that a pipeline full of rejections rewinds the leader only once
     */
    record Append(long term, int attempt, Position previous, List<Entry> entries, long commit) implements Message {
        /** A heartbeat that any log matches, for when the ordinary one is stuck behind entries on a slow link. */
        static Append signOfLife(long term, int attempt) {
            return new Append(term, attempt, Position.START, List.of(), 0);
        }

        public boolean mayOvertake() {
            return previous.index() == 0 && entries.isEmpty() && commit == 0;
        }
    }

    /** The commit index, when there is no append for it to ride on. It gets no reply. */
    record Commit(long term, long commit) implements Message {}

    /** A follower's answer to its leader. */
    sealed interface Reply extends Message {}

    /** The sender's log equals the leader's up to {@code matched}. Only {@code durable} is an acknowledgement. */
    record Accepted(long term, long matched, long durable) implements Reply {}

    /** The sender lacks the entry at {@code previousIndex}, and suggests going on after {@code hint}. */
    record Rejected(long term, int attempt, long previousIndex, long hint) implements Reply {}

    /** The heartbeat for a follower that cannot be served from the log, unless it holds {@code windowStart}. */
    record FetchCopy(long term, Position windowStart) implements Message {}

    /** The sender is alive, but takes no entries until it has a copy of the state at or after its commit index. */
    record Copying(long term, long commit) implements Reply {}

    /** The leader hands over: the receiver holds its whole log and should stand at once. */
    record TakeOver(long term) implements Message {}
}
