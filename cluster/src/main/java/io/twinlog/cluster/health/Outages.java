package io.twinlog.cluster.health;

import io.twinlog.cluster.membership.Intervals;
import io.twinlog.cluster.membership.Peer;
import java.util.List;

/**
 * Finds a leader's <em>outages</em>: so many of its links stalled and came back together that the rest were no majority.
 * Lost packets stall one link at a time, so two outages are proof enough where loss takes seconds to prove.
 */
final class Outages {
    private final Intervals intervals;
    private long lastAt = Peer.NEVER;
    private long previousAt = Peer.NEVER;

    Outages(Intervals intervals) {
        this.intervals = intervals;
    }

    /** @param spare how many of the followers a majority can do without */
    void review(List<Peer> followers, int spare) {
        long[] ends = followers.stream()
                .mapToLong(peer -> peer.path.link.stallEndedAt())
                .filter(end -> end > lastAt + intervals.sluggish())
                .sorted()
                .toArray();
        for (int last = ends.length - 1; last >= spare; last--) {
            if (ends[last] - ends[last - spare] <= intervals.sluggish()) {
                previousAt = lastAt;
                lastAt = ends[last];
                return;
            }
        }
    }

    /** Whether another may come soon, which the followers must then be watching for. */
    boolean mayRecur(long now) {
        return now - lastAt < (isRepeated() ? memory() : SlowLeaderDetector.SLICES * intervals.slice());
    }

    /** Whether one has just ended that was not the first, and came after this time. */
    boolean hasRecurredSince(long time, long now) {
        return isRepeated() && lastAt > time && now - lastAt < intervals.patience();
    }

    private boolean isRepeated() {
        return lastAt - previousAt < memory();
    }

    private long memory() {
        return intervals.quarantine() / 20;
    }
}
