package io.twinlog.cluster.membership;

import io.twinlog.cluster.ClusterSettings.Timing;
import io.twinlog.cluster.messages.PeerMessage.WarmUp;
import io.twinlog.ports.FeatureLevel;
import java.util.List;

/**
 * Finds a lock manager whose whole process has stopped, in under half of the time that a silent leader gets. One with calls is
 * heard from every few hundredths of a second, and another of its threads stands in while its loop is busy. So after seconds
 * without any gap, a long one is no mere slowness. See journal/link-health.md.
 */
public final class FreezeDetector {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int STEADY_SILENCES = 12;

    private final ClusterContext context;
    private final Intervals intervals;
    private String leader = "";
    private long heardAt;
    private long awakeAt;
    private long steadySince;
    private long pulseKeptAt = Peer.NEVER;

    FreezeDetector(ClusterContext context) {
        this.context = context;
        this.intervals = context.intervals;
    }

    /** For each pass of a lock manager that has calls. */
    public void keepPulse(Peers peers, long now) {
        if (now - pulseKeptAt >= intervals.heartbeat()) {
            pulseKeptAt = now;
            List<String> seats = peers.seated().stream().map(peer -> peer.seat).toList();
            context.sendWhileBusy(seats, new WarmUp(), intervals.heartbeat() * 2 / 5, 2 * intervals.silence());
        }
    }

    /** For every message. */
    public void onHeard(String seat) {
        if (seat.equals(leader)) {
            long now = context.now();
            steadySince = now - heardAt > longestSteadyGap() ? now : steadySince;
            heardAt = now;
        }
    }

    /**
     * Returns whether the node that this one follows has just been found frozen.
     *
     * @param followed empty if there is none
     */
    public boolean poll(String followed, long now) {
        if (!followed.equals(leader) || now - awakeAt > longestSteadyGap()) {
            leader = followed;
            steadySince = now;
        }
        awakeAt = now;
        boolean frozen = isArmed() && now - heardAt >= frozenAfter();
        steadySince = frozen ? now : steadySince;
        return frozen;
    }

    /** It wakes often enough to tell its own pauses, and those of a machine that it shares with the leader. */
    public long nextDeadline(long now) {
        return isArmed() ? Math.min(heardAt + frozenAfter(), now + longestSteadyGap() * 3 / 4) : NEVER;
    }

    /** An operator who sets the silence knows of pauses that no steady spell rules out. */
    private boolean isArmed() {
        return heardAt - steadySince >= STEADY_SILENCES * intervals.silence()
                && context.timeouts.silence() - intervals.silence() < intervals.sluggish()
                && context.levels.current() >= FeatureLevel.RELEASE_0_8
                && intervals.silence() == Timing.DEFAULT.silence().toNanos();
    }

    /** It is under a heartbeat, so an idle leader, which keeps no pulse, is never steady. */
    private long longestSteadyGap() {
        return intervals.heartbeat() * 7 / 10;
    }

    private long frozenAfter() {
        return intervals.silence() * 7 / 16;
    }
}
