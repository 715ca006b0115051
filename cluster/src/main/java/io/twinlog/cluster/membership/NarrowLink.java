package io.twinlog.cluster.membership;

/**
 * What the leader's link carried when entries last queued on their direct way. Busy processors cause such a queue too, as while
 * tables are loaded. So the finding is dropped soon after the overload, and kept for longer each time that it proves true again.
 */
final class NarrowLink {
    private static final int FIRST_SILENCES = 5;

    private final Intervals intervals;
    private double bytesPerNano;
    private long seenAt = Peer.NEVER;
    private long keptNanos;

    NarrowLink(Intervals intervals) {
        this.intervals = intervals;
    }

    /** Entries queue while the leader sends this much. */
    void onQueue(double sentBytesPerNano, long now) {
        long first = FIRST_SILENCES * intervals.silence();
        if (now - seenAt >= keptNanos + first) {
            keptNanos = first;
        } else if (now - seenAt >= keptNanos) {
            keptNanos = Math.min(2 * keptNanos, intervals.quarantine() / 10);
        }
        bytesPerNano = sentBytesPerNano;
        seenAt = now;
    }

    /** Calls queue for the log however it travels, so this is no time to try the direct way again. */
    void onOverload(long now) {
        if (now - seenAt < keptNanos) {
            seenAt = now;
        }
    }

    /** The direct way has carried more than rotation, so its queue had another cause. */
    void forget() {
        seenAt = Peer.NEVER;
    }

    /** How much the leader may send before its link counts as full. */
    double allowedBytesPerNano(long now) {
        return now - seenAt < keptNanos ? bytesPerNano / 2 : Double.POSITIVE_INFINITY;
    }
}
