package io.twinlog.raft;

/**
 * How a leader sends its entries. The host decides, and none of it bears on safety.
 *
 * @param rotating whether each append goes to one follower, which passes it on to the rest. They take turns, so every
 *     member sends about one copy. Otherwise the leader sends to each follower itself.
 * @param relayedBytes the size of an append that goes through another follower
 * @param commitNanos how long an entry usually takes to commit
 * @param batchNanos the pause between direct appends to a follower that the majority does not need
 */
public record Flow(boolean rotating, int relayedBytes, long commitNanos, long batchNanos) {
    public static final Flow DIRECT = new Flow(false, Integer.MAX_VALUE, 0, 0);

    /** Whether entries follow each other so closely that the next will soon carry any news. */
    boolean isSteady() {
        return rotating || batchNanos > 0;
    }
}
