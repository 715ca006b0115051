package io.twinlog.cluster.health;

import io.twinlog.cluster.membership.Intervals;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.RecentSamples;
import java.util.random.RandomGenerator;

/** Watches this node's own loop during an examination: when it was away, and how late it would be for a call. */
final class LoopStallMonitor {
    /** How long after each of a series of random moments the loop ran. */
    final RecentSamples lateness = new RecentSamples();

    private final Intervals intervals;
    private final RandomGenerator random;
    private long polledAt;
    private long earlierAbsence;
    private long lastAbsence;
    private long lastAbsenceEndedAt = Peer.NEVER;
    private long nextMoment;

    LoopStallMonitor(Intervals intervals, RandomGenerator random) {
        this.intervals = intervals;
        this.random = random;
    }

    void begin(long now) {
        polledAt = now;
        nextMoment = now;
        lateness.clear();
    }

    /** To be called on every pass. Returns for how long the loop has just been away, or zero. */
    long poll(long now) {
        // Each moment counts from the one before. Counted from a pass, they would keep step with a rationed processor.
        for (nextMoment = Math.max(nextMoment, now - intervals.silence());
                nextMoment <= now;
                nextMoment += random.nextLong(intervals.sluggish(), 3 * intervals.sluggish())) {
            lateness.add(now, now - nextMoment);
        }
        long absence = now - polledAt > intervals.glance() * 3 / 2 ? now - polledAt : 0;
        if (absence > 0) {
            // One pass may have two, and a message can have waited through both.
            earlierAbsence = justEnded() ? lastAbsence : 0;
            lastAbsence = absence;
            lastAbsenceEndedAt = now;
        }
        polledAt = now;
        return absence;
    }

    long nextDeadline(long now) {
        return Math.min(nextMoment, now + intervals.glance());
    }

    /** The longest that a message which is read now can have waited. It may have come before the last poll. */
    long awayNanos(long now) {
        return now - polledAt + (justEnded() ? earlierAbsence + lastAbsence : 0);
    }

    private boolean justEnded() {
        return polledAt - lastAbsenceEndedAt < intervals.glance();
    }
}
