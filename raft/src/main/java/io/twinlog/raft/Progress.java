package io.twinlog.raft;

/**
 * What a leader knows of one follower or learner.
 *
 * @param acknowledged the highest index that it holds durably
 * @param copying whether it needs, or is fetching, a copy of the state
 * @param copied the index that its copy has reached; zero if it has none under way
 */
public record Progress(Member member, long acknowledged, boolean copying, long copied, long heardAtNanos) {}
