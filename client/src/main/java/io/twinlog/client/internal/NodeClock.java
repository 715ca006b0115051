package io.twinlog.client.internal;

/**
 * The least that a node's steady clock can show at a moment of the client's. A reading is older than its arrival, so
 * each gives such a bound, and the one that travelled fastest gives the best.
 */
final class NodeClock {
    /** The clocks may drift apart by one part in this many. Each may be slewed by half as much. */
    private static final long DRIFT = 1000;

    private static final long NANOS_PER_MICRO = 1000;

    private long reading;
    private long arrivedAt = Timing.NEVER;
    private long askedAt = Timing.NEVER;

    boolean isKnown() {
        return arrivedAt != Timing.NEVER;
    }

    void onAsked(long now) {
        askedAt = Math.min(askedAt, now);
    }

    void onReading(long nodeMicros, long now) {
        long nanos = nodeMicros * NANOS_PER_MICRO;
        // A reading below the bound for the moment of its question disproves that bound: the node's clock stood still.
        if (!isKnown()
                || nanos >= nanosAt(now)
                || (askedAt != Timing.NEVER && nanos + NANOS_PER_MICRO < nanosAt(askedAt))) {
            reading = nanos;
            arrivedAt = now;
        }
        askedAt = Timing.NEVER;
    }

    long microsAt(long time) {
        return Math.floorDiv(nanosAt(time), NANOS_PER_MICRO);
    }

    private long nanosAt(long time) {
        long elapsed = time - arrivedAt;
        return reading + elapsed - Math.abs(elapsed) / DRIFT;
    }
}
