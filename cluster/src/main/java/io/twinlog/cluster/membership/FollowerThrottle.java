package io.twinlog.cluster.membership;

import io.twinlog.raft.Progress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Pauses an overloaded log for followers that are falling behind. Callers that queue anyway would otherwise run the quickest majority flat out, until
 * the others had to copy the tables again. The pauses take at most a third of the time and end with the callers' queue, so a
 * follower that is sick cannot hold the cluster to its pace. See journal/fair-shares.md.
 */
final class FollowerThrottle {
    private static final long NONE = Long.MAX_VALUE;

    private record Commit(long index, long at) {}

    private final Intervals intervals;
    private final Supplier<List<Progress>> followers;

    /** Samples of the commit index. A follower that is behind the oldest is not waited for. */
    private final ArrayDeque<Commit> recent = new ArrayDeque<>();

    /** The links are busy until this entry has committed, so the pause counts from then. */
    private long drainsThrough = NONE;

    private long runsFrom = Peer.NEVER;
    private long pauseNanos;

    FollowerThrottle(Intervals intervals, Supplier<List<Progress>> followers) {
        this.intervals = intervals;
        this.followers = followers;
    }

    /** When calls may run again; {@code Long.MAX_VALUE} until more has committed. */
    long resumesAt() {
        return drainsThrough == NONE ? runsFrom : Long.MAX_VALUE;
    }

    /**
     * Calls are queuing, and this entry is the last that was proposed.
     *
     * @param commitNanos how long a commit takes with no queue
     */
    void onBacklog(long lastIndex, long commitNanos, long now) {
        long runNanos = 2 * intervals.tolerableQueue() + 2 * commitNanos;
        if (drainsThrough == NONE && now - runsFrom >= runNanos) {
            runsFrom = now;
            // The links are idle already during the last commit.
            pauseNanos = runNanos / 2 - 3 * commitNanos / 2;
            drainsThrough = isAnyFallingBehind(now) ? lastIndex : NONE;
        }
    }

    /** Whether a follower that takes entries lacks old ones, even if it is too far behind to be waited for. */
    boolean isAnyBehind(long now) {
        return behind(now).findAny().isPresent();
    }

    private boolean isAnyFallingBehind(long now) {
        return behind(now).anyMatch(follower -> follower.acknowledged() >= recent.getFirst().index);
    }

    private Stream<Progress> behind(long now) {
        long due = recent.stream()
                .takeWhile(commit -> now - commit.at >= 2 * intervals.heartbeat())
                .mapToLong(Commit::index)
                .max()
                .orElse(0);
        return followers.get().stream()
                .filter(follower -> !follower.copying() && now - follower.heardAtNanos() < 2 * intervals.heartbeat())
                .filter(follower -> follower.acknowledged() < due);
    }

    void onCommitted(long index, long now) {
        if (index >= drainsThrough) {
            drainsThrough = NONE;
            runsFrom = now + Math.min(pauseNanos + (now - runsFrom) / 2, intervals.urgent());
        }
        if (recent.isEmpty() || now - recent.getLast().at >= intervals.urgent()) {
            recent.add(new Commit(index, now));
            recent.removeIf(commit -> now - commit.at > intervals.patience());
        }
    }
}
