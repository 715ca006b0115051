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

    /** What only the leader of a term says. */
    sealed interface FromLeader extends Message {}

    /**
     * Entries that follow {@code previous}. With no entries it is a heartbeat, which is answered without waiting for
     * the disk.
     *
     * @param attempt echoed by a rejection, so that a pipeline full of rejections rewinds the leader only once
     */
    record Append(long term, int attempt, Position previous, List<Entry> entries, long commit) implements FromLeader {
        /** A heartbeat that any log matches, for when the ordinary one is stuck behind entries on a slow link. */
        static Append signOfLife(long term, int attempt) {
            return new Append(term, attempt, Position.START, List.of(), 0);
        }

        public boolean mayOvertake() {
            return previous.index() == 0 && entries.isEmpty() && commit == 0;
        }
    }

    /**
     * An append that may come from another follower, or overtake one that does. So it is never rejected: the receiver
     * holds it until it has the entries before. With no entries, it asks whether those are {@link Missing}.
     *
     * @param onward those that the receiver passes it to
     */
    record Relayed(long term, Member leader, Position previous, List<Entry> entries, long commit, List<Route> onward)
            implements FromLeader {}

    /** Asks a follower to send committed entries from its own log to one that is behind. */
    record Forward(long term, Member to, long after, long through, long commit) implements FromLeader {}

    /** The commit index, when there is no append for it to ride on. It gets no reply. */
    record Commit(long term, long commit) implements FromLeader {}

    /** A follower's answer to its leader. */
    sealed interface Reply extends Message {}

    /** The sender's log equals the leader's up to {@code matched}. Only {@code durable} is an acknowledgement. */
    record Accepted(long term, long matched, long durable) implements Reply {}

    /** The sender lacks the entry at {@code previousIndex}, and suggests going on after {@code hint}. */
    record Rejected(long term, int attempt, long previousIndex, long hint) implements Reply {}

    /** The sender was asked, and no relay has brought it the entry after {@code matched}. */
    record Missing(long term, long matched) implements Reply {}

    /** The heartbeat for a follower that cannot be served from the log, unless it holds {@code windowStart}. */
    record FetchCopy(long term, Position windowStart) implements FromLeader {}

    /** The sender is alive, but takes no entries until it has a copy of the state at or after its commit index. */
    record Copying(long term, long commit) implements Reply {}

    /** A follower asks whether its term is still the receiver's; see {@link ReadRounds}. */
    record ReadQuestion(long term, long round) implements Message {}

    /** @param commit the commit index, from a leader that has committed an entry of its own; zero from any other member */
    record ReadAnswer(long term, long round, long commit) implements Message {}

    /** The leader hands over: the receiver holds its whole log and should stand at once. */
    record TakeOver(long term) implements Message {}
}
