package io.twinlog.cluster.membership;

import io.twinlog.ports.Coverage;
import io.twinlog.raft.Progress;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Pauses an overloaded log for followers that are falling behind. Callers that queue anyway would otherwise run the quickest
 * majority flat out, until the others had to copy the tables again. The pauses end with the callers' queue, and take at most
 * a third of the time, so a sick follower cannot hold the cluster to its pace. They are longer for the <i>last spare</i>, the
 * quickest follower that the majority does not need, or else a {@link StarvedCopy}. See journal/bugs/a-much-slower-follower-falls-out.md.
 */
final class FollowerThrottle {
    private static final long NONE = Long.MAX_VALUE;
    /** The last spare is waited for if the log, left to itself, would be at most this many times as fast. */
    private static final int MOST_SLOWDOWN = 4;

    /**
     * @param spareIndex what the last spare had acknowledged
     * @param pausedNanos all pauses until then
     */
    private record Commit(long index, long at, long spareIndex, long pausedNanos) {}

    private final Intervals intervals;
    private final Supplier<List<Progress>> followers;
    private final IntSupplier neededFollowers;
    private final StarvedCopy starvedCopy;
    /** Samples of the commit index. Only the last spare is waited for when it is behind the oldest. */
    private final ArrayDeque<Commit> recent = new ArrayDeque<>();

    /** The links are busy until this entry has committed, so the pause counts from then. */
    private long drainsThrough = NONE;

    private long runsFrom = Peer.NEVER;
    private long pauseNanos;
    private long lastRunNanos;
    private double sparePauses;
    private long pausedNanos;
    private long spareIndex;

    /** @param neededFollowers how many make a majority with the leader */
    FollowerThrottle(Intervals intervals, Supplier<List<Progress>> followers, IntSupplier neededFollowers) {
        this.intervals = intervals;
        this.followers = followers;
        this.starvedCopy = new StarvedCopy(intervals);
        this.neededFollowers = neededFollowers;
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
        // The pause has a limit, so only a short run leaves a copy its share.
        long runNanos = 2 * intervals.tolerableQueue() + (starvedCopy.isHeldFor() ? 0 : 2 * commitNanos);
        if (drainsThrough != NONE || now - runsFrom < runNanos) {
            return;
        }
        runsFrom = now;
        List<Long> acknowledged = acknowledged(now);
        sparePauses = acknowledged.size() > neededFollowers.getAsInt()
                ? pausesFor(acknowledged.get(neededFollowers.getAsInt()), now)
                : pausesForACopy(lastIndex, now);
        // The links are idle already during the last commit.
        pauseNanos = runNanos / 2 - 3 * commitNanos / 2;
        lastRunNanos = runNanos;
        if (sparePauses > 0 || acknowledged.stream().anyMatch(index -> isFallingBehind(index, now))) {
            drainsThrough = lastIndex;
        }
    }

    /** One that is silent gains nothing from a pause. */
    private Stream<Progress> heardSince(long time) {
        return followers.get().stream().filter(follower -> follower.heardAtNanos() > time);
    }

    /** A copy fills its link, so its answers come late. */
    private Optional<Progress> furthestCopy(long now) {
        return heardSince(now - intervals.patience())
                .filter(follower -> follower.copied() > 0)
                .max(Comparator.comparing(Progress::copied));
    }

    private double pausesForACopy(long lastIndex, long now) {
        Progress copy = furthestCopy(now).orElse(null);
        if (copy == null || recent.isEmpty()) {
            return 0;
        }
        return starvedCopy.isAwaited(copy, lagNanos(copy.copied(), now), canSpareKeepUp(), lastIndex, now)
                ? MOST_SLOWDOWN
                : 0;
    }

    /** Of each follower that takes entries, the quickest first. */
    private List<Long> acknowledged(long now) {
        return heardSince(now - 2 * intervals.heartbeat())
                .filter(follower -> !follower.copying())
                .map(Progress::acknowledged)
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    private boolean isFallingBehind(long acknowledged, long now) {
        return lagNanos(acknowledged, now) >= 2 * intervals.heartbeat() && acknowledged >= recent.getFirst().index;
    }

    /** Beyond the samples it counts as their age. */
    private long lagNanos(long acknowledged, long now) {
        return recent.stream()
                .filter(commit -> commit.index > acknowledged)
                .mapToLong(commit -> now - commit.at)
                .findFirst()
                .orElse(0);
    }

    /** The pause for the last spare as a multiple of the run, or zero if it gets the usual one. It grows with the lag. */
    private double pausesFor(long acknowledged, long now) {
        double pauses = lagNanos(acknowledged, now) / (double) intervals.heartbeat() - 2;
        return pauses >= 1 && canSpareKeepUp() ? Math.min(pauses, MOST_SLOWDOWN) : 0;
    }

    /** Pauses for one that falls out anyway would only cost the callers. */
    private boolean canSpareKeepUp() {
        Commit first = recent.getFirst();
        Commit last = recent.getLast();
        double paused = (last.pausedNanos - first.pausedNanos) / (last.at - first.at + 1.0);
        return MOST_SLOWDOWN * (last.spareIndex - first.spareIndex) * (1 - paused) >= last.index - first.index;
    }

    void onCommitted(long index, long now) {
        if (recent.isEmpty() || now - recent.getLast().at >= intervals.urgent()) {
            spareIndex = acknowledged(now).stream()
                    .skip(neededFollowers.getAsInt())
                    .findFirst()
                    .or(() -> furthestCopy(now).map(Progress::copied))
                    .orElse(spareIndex);
            starvedCopy.forgetIfEnded(followers.get());
            recent.add(new Commit(index, now, spareIndex, pausedNanos));
            recent.removeIf(commit -> now - commit.at > intervals.patience());
        }
        if (index >= drainsThrough) {
            drainsThrough = NONE;
            long drainNanos = now - runsFrom;
            if (sparePauses > 0) {
                Coverage.LOG_HELD_FOR_LAST_SPARE.mark();
                runsFrom = now + Math.min((long) (sparePauses * (lastRunNanos + drainNanos)), intervals.silence());
            } else {
                runsFrom = now + Math.min(pauseNanos + drainNanos / 2, intervals.urgent());
            }
            pausedNanos += Math.max(0, runsFrom - now);
        }
    }
}
