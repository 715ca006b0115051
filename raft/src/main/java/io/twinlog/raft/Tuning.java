package io.twinlog.raft;

/**
 * The timing and flow control of a group.
 *
 * @param silenceNanos how long a leader may be silent before its followers look for another
 * @param turnNanos the head start that each follower has over the next when they lose their leader together
 * @param commitNoticeNanos how long a new commit index waits for an append to ride on; twice that in a steady flow
 * @param appendBytes the size of one append, which holds at least one entry however large
 * @param inFlightBytes how much a follower may be sent beyond what it has acknowledged
 */
public record Tuning(
        long heartbeatNanos,
        long silenceNanos,
        long turnNanos,
        long commitNoticeNanos,
        int appendBytes,
        int inFlightBytes) {
    /** Between the heartbeats that this member sends while it leads. */
    long sentHeartbeatNanos(RaftHost host) {
        return Math.min(heartbeatNanos, host.longestHeartbeatNanos());
    }

    /** The least time for which a leader waits for a relay. */
    long relayPatienceNanos() {
        return silenceNanos / 100;
    }

    /** Between a follower's rounds of questions for its readers, while they come faster than the answers. */
    long readPauseNanos() {
        return commitNoticeNanos / 2;
    }

    /** The largest append that goes through another follower. */
    int relayedBytes() {
        return appendBytes / 4;
    }
}
