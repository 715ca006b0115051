package io.twinlog.protocol;

import java.util.concurrent.TimeUnit;

/**
 * What round trips have shown of the way to one node: how long it is, and how much it has lately stalled. Nodes and clients
 * choose routes, leaders, readers and timeouts by it. See journal/link-health.md.
 *
 * <p>One late answer may mean a stall or a longer way. The next question that is asked after that answer tells which.
 */
public final class LinkHealth {
    private static final long NEVER = Long.MIN_VALUE / 2;

    /** What an answer may take beyond twice the round trip. A healthy machine pauses for about this long now and then. */
    private static final long MARGIN = TimeUnit.MILLISECONDS.toNanos(20);

    /** A longer stall is an outage, which others deal with. */
    private static final long LONGEST_STALL = TimeUnit.SECONDS.toNanos(2);

    private static final long STALLED_HALF_LIFE = TimeUnit.SECONDS.toNanos(10);
    private static final long STRIKES_HALF_LIFE = TimeUnit.SECONDS.toNanos(60);
    private static final long FIRST_BAN = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long LONGEST_BAN = TimeUnit.SECONDS.toNanos(60);
    private static final int BAN_GROWTH = 4;

    private boolean known;
    private long roundTrip;

    /** When the first late answer came that has yet to be explained, and how long the slowest since then took. */
    private long lateAt = NEVER;

    private long lateNanos;

    // The sum and the strikes are as of the end of the last stall.
    private long stallEndedAt = NEVER;
    private long lastStallNanos;
    private double stalledNanos;
    private double strikes;
    private long bannedUntil = NEVER;

    /** @param nanos the time from the question to the answer, less any that is known not to be the link's */
    public void onAnswer(long askedAt, long nanos, long now) {
        long taken = Math.max(0, nanos);
        boolean explains = lateAt != NEVER && askedAt >= lateAt;
        if (!known || taken <= patience()) {
            roundTrip = known && taken > roundTrip ? roundTrip + (taken - roundTrip) / 8 : taken;
            known = true;
            if (explains) {
                onStall(lateNanos - roundTrip, lateAt);
                lateAt = NEVER;
            }
        } else if (lateAt == NEVER) {
            lateAt = now;
            lateNanos = taken;
        } else if (explains) {
            roundTrip = Math.min(taken, lateNanos);
            lateAt = NEVER;
        } else {
            lateNanos = Math.max(lateNanos, taken);
        }
    }

    /** For a stall that was seen in another way than by an answer. */
    public void onStall(long nanos, long endedAt) {
        long at = Math.max(endedAt, stallEndedAt);
        double earlier = faded(strikes, STRIKES_HALF_LIFE, at);
        bannedUntil =
                at + (long) Math.min((double) LONGEST_BAN, (double) FIRST_BAN * StrictMath.pow(BAN_GROWTH, earlier));
        strikes = earlier + 1;
        stalledNanos = (double) (stalledNanos(at) + Math.min(nanos, LONGEST_STALL));
        stallEndedAt = at;
        lastStallNanos = nanos;
    }

    public boolean isKnown() {
        return known;
    }

    /** It is near the quickest of the latest answers, and zero before the first. */
    public long roundTrip() {
        return roundTrip;
    }

    /** An answer that takes longer is late. */
    public long patience() {
        return 2 * roundTrip + MARGIN;
    }

    /** Whether an answer was late, and no later question has been answered. */
    public boolean isInDoubt() {
        return lateAt != NEVER;
    }

    /** Far in the past if there has been none. */
    public long stallEndedAt() {
        return stallEndedAt;
    }

    public long lastStallNanos() {
        return lastStallNanos;
    }

    /** The sum of its stalls, each of which counts half as much every ten seconds. */
    public long stalledNanos(long now) {
        return (long) faded(stalledNanos, STALLED_HALF_LIFE, now);
    }

    /** The round trip, or a late one that is yet to be explained. */
    public long delayNanos() {
        return isInDoubt() ? lateNanos : roundTrip;
    }

    /** How long an answer may take: the delay, and the recent stalls. */
    public long tailNanos(long now) {
        return delayNanos() + stalledNanos(now);
    }

    /** Whether it is better left alone. That lasts for half a second after one stall, and four times as long after each further one. */
    public boolean falters(long now) {
        return now < bannedUntil;
    }

    private double faded(double value, long halfLife, long now) {
        return value == 0 ? 0 : value * StrictMath.pow(0.5, Math.max(0, now - stallEndedAt) / (double) halfLife);
    }
}
