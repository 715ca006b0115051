package io.twinlog.raft;

/**
 * Says that the log up to the index holds all that was committed anywhere before this round of questions was asked for. That
 * is so for every earlier round too.
 */
public record ReadIndex(long round, long index) {
    public static final ReadIndex NONE = new ReadIndex(0, 0);
}
