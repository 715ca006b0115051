package io.twinlog.raft;

/**
 * How a leader sends its entries. The host decides, and none of it bears on safety.
 *
 * @param relayedBytes the size of an append that goes through another follower
 * @param commitNanos how long an entry usually takes to commit
 * @param batchNanos the pause between direct appends to a follower that the majority does not need
 */
public record Flow(Delivery delivery, int relayedBytes, long commitNanos, long batchNanos) {
    public static final Flow DIRECT = direct(0, 0);

    /** Who sends an append to whom. */
    public enum Delivery {
        /** The leader sends to each follower itself. */
        DIRECT,
        /** The leader sends to a majority, with a follower of each rack, and those pass it on within their racks. */
        BY_RACK,
        /** One follower passes it on to the rest. They take turns, so every member sends about one copy. */
        ROTATING
    }

    public static Flow direct(long commitNanos, long batchNanos) {
        return new Flow(Delivery.DIRECT, Integer.MAX_VALUE, commitNanos, batchNanos);
    }

    public boolean rotating() {
        return delivery == Delivery.ROTATING;
    }

    boolean usesRelays() {
        return delivery != Delivery.DIRECT;
    }

    /** Whether entries follow each other so closely that the next will soon carry any news. */
    boolean isSteady() {
        return usesRelays() || batchNanos > 0;
    }
}
