package io.twinlog.cluster.membership;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.raft.Tuning;

/** Every interval of this layer, in nanoseconds. All follow from the one setting for a leader's silence. */
public record Intervals(long silence) {
    public long heartbeat() {
        return silence / 4;
    }

    /** Between beacons, and between looks at the cluster, while all is well. */
    public long calm() {
        return 7 * heartbeat();
    }

    /**
     * The time between beacons while there is no lock manager or a node is joining. It is also the pause before another
     * source is asked.
     */
    public long urgent() {
        return silence / 16;
    }

    /** A node that has not been heard for this long is silent, and a request that is not answered is repeated. */
    public long patience() {
        return silence * 4;
    }

    /** The longest pass of a node's loop that costs no election, if it is spent computing. */
    public long longestPass() {
        return silence * 12;
    }

    /** How long news that nobody waits for may be held, so that more can share its message. */
    public long notice() {
        return silence / 400;
    }

    /** The longest that a follower which the majority does not need waits for its entries. */
    public long batch() {
        return silence / 100;
    }

    /** A commit that takes this much longer than the quickest has waited in a queue. */
    public long tolerableQueue() {
        return silence / 50;
    }

    /** A link that holds a message for longer than this is clogged, or very long. */
    public long longestQueue() {
        return silence / 2;
    }

    /** A round trip or a wake-up that takes this long may be a sign of a sick machine. */
    public long sluggish() {
        return silence / 40;
    }

    /** Between a loop's looks at the clock, while it is being examined. */
    public long glance() {
        return silence / 80;
    }

    /** The stretch of time for which the timings of an examination are judged together. */
    public long slice() {
        return silence * 2;
    }

    /** For how long a zone that faltered must be well before it gets readers or the lead again. */
    public long probation() {
        return silence * 75;
    }

    /** For how long a machine that was sick is the last choice for the lead. */
    public long quarantine() {
        return silence * 1500;
    }

    Tuning tuning(ClusterSettings.Sizes sizes, long commitNotice) {
        return new Tuning(heartbeat(), silence, silence / 40, commitNotice, sizes.appendBytes(), sizes.inFlightBytes());
    }
}
