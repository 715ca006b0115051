package io.twinlog.cluster.health;

import io.twinlog.cluster.membership.Pace;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Timings;
import java.util.random.RandomGenerator;

/** Watches this node's own loop during an examination: when it was away, and how late it would be for a call. */
final class LoopWatch {
    /** How long after each of a series of random moments the loop ran. */
    final Timings lateness = new Timings();

    private final Pace pace;
    private final RandomGenerator random;
    private long polledAt;
    private long earlierAbsence;
    private long lastAbsence;
    private long lastAbsenceEndedAt = Peer.NEVER;
    private long nextMoment;
    private long lateAt = Peer.NEVER;

    LoopWatch(Pace pace, RandomGenerator random) {
        this.pace = pace;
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
        for (nextMoment = Math.max(nextMoment, now - pace.silence());
                nextMoment <= now;
                nextMoment += random.nextLong(pace.sluggish(), 3 * pace.sluggish())) {
            lateness.add(now, now - nextMoment);
            lateAt = now - nextMoment > pace.sluggish() ? now : lateAt;
        }
        long absence = now - polledAt > pace.glance() * 3 / 2 ? now - polledAt : 0;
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
        return Math.min(nextMoment, now + pace.glance());
    }

    /** When the loop was last sluggish. */
    long lateAt() {
        return lateAt;
    }

    /** The longest that a message which is read now can have waited. It may have come before the last poll. */
    long awayNanos(long now) {
        return now - polledAt + (justEnded() ? earlierAbsence + lastAbsence : 0);
    }

    private boolean justEnded() {
        return polledAt - lastAbsenceEndedAt < pace.glance();
    }
}
