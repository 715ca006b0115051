package io.twinlog.raft;

/** Chooses the delivery by load. It turns to a thriftier one within milliseconds, and back only after a calm period. */
final class DeliveryChoice {
    private static final Delivery[] DELIVERIES = Delivery.values();
    private static final double NANOS_PER_SECOND = 1e9;

    /** A delivery is returned to only if it would stay this far within the allowance. */
    private static final double RETURN_SHARE = 0.9;

    /** Of the traffic at which the link was seen to queue. */
    private static final double NARROW_SHARE = 0.7;

    /** Bytes that cross between racks count this many times. */
    private static final int RACK_WEIGHT = 8;

    /** Pairs are hardly quicker than rotation, and so not worth a link that is nearly full. */
    private static final double PAIRED_WEIGHT = 1.5;

    private final long burstNanos;
    private final long periodNanos;
    private final long narrowForNanos;
    private Delivery delivery = Delivery.DIRECT;

    /** The bytes that a link as fast as the allowance would still hold. */
    private double excessBytes;

    private long lastAt;
    private long periodBegan;
    private long periodBytes;
    private double narrowBytesPerNano;
    private long narrowUntil;

    DeliveryChoice(Tuning tuning, long now) {
        burstNanos = tuning.heartbeatNanos() / 5;
        periodNanos = tuning.silenceNanos();
        narrowForNanos = 150 * tuning.silenceNanos();
        lastAt = now;
        periodBegan = now;
        narrowUntil = now;
    }

    Delivery delivery() {
        return delivery;
    }

    /** Counts new entries that are about to be sent, or none. */
    void count(long bytes, int followers, boolean acrossRacks, LinkPolicy policy, long now) {
        double allowance = policy.bytesPerSecond() / NANOS_PER_SECOND;
        if (now < narrowUntil) {
            allowance = Math.min(allowance, narrowBytesPerNano);
        }
        periodBytes += bytes;
        excessBytes =
                Math.max(0, excessBytes - allowance * (now - lastAt)) + bytes * cost(delivery, followers, acrossRacks);
        lastAt = now;
        if (excessBytes > allowance * burstNanos && delivery != Delivery.ROTATING) {
            change(DELIVERIES[delivery.ordinal() + 1], now);
        } else if (now - periodBegan >= periodNanos) {
            double rate = periodBytes / (double) (now - periodBegan);
            Delivery calm = delivery;
            while (calm != Delivery.DIRECT
                    && rate * cost(DELIVERIES[calm.ordinal() - 1], followers, acrossRacks) < RETURN_SHARE * allowance) {
                calm = DELIVERIES[calm.ordinal() - 1];
            }
            if (calm != delivery) {
                excessBytes = 0;
            }
            delivery = calm;
            beginPeriod(now);
        }
        delivery = DELIVERIES[
                Math.clamp(
                        delivery.ordinal(),
                        policy.first().ordinal(),
                        policy.last().ordinal())];
    }

    /** Entries queue at this rate, so the link is narrower than the allowance. */
    void onQueue(double bytesPerNano, int followers, long now) {
        if (delivery != Delivery.ROTATING) {
            narrowBytesPerNano = NARROW_SHARE * bytesPerNano * delivery.copies(followers);
            narrowUntil = now + narrowForNanos;
        }
    }

    private static double cost(Delivery of, int followers, boolean acrossRacks) {
        return of.copies(followers)
                * switch (of) {
                    case DIRECT -> acrossRacks ? RACK_WEIGHT : 1;
                    case PAIRED -> PAIRED_WEIGHT;
                    case ROTATING -> 1;
                };
    }

    private void change(Delivery next, long now) {
        delivery = next;
        excessBytes = 0;
        beginPeriod(now);
    }

    private void beginPeriod(long now) {
        periodBegan = now;
        periodBytes = 0;
    }
}
