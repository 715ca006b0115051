package io.twinlog.raft;

import org.jspecify.annotations.Nullable;

/** A member's current term and its vote in that term: with the log, all that it must never forget. */
public record Ballot(long term, @Nullable Member votedFor) {
    public static final Ballot NONE = new Ballot(0, null);
}
