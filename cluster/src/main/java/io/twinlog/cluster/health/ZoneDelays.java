package io.twinlog.cluster.health;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Intervals;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.ProbedPath.Stall;
import io.twinlog.cluster.messages.HealthReport;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells a leader which zone <em>falters</em>, by the delay that the stalls of its links have added. A zone is a rack. A node
 * that has named none stands for itself. See journal/lossy-zones.md.
 */
final class ZoneDelays {
    /** With fewer, chance could have spared the followers a loss that is everywhere. */
    private static final int LEAST_STALLS = 4;

    private final ClusterContext context;
    private final Intervals intervals;

    ZoneDelays(ClusterContext context) {
        this.context = context;
        this.intervals = context.intervals;
    }

    /** Whether a link is stalled or may soon be again, which the followers must then be watching for. */
    boolean mayRecur(List<Peer> followers, long now) {
        return followers.stream()
                .map(peer -> peer.path)
                .anyMatch(path -> path.owedNanos(now) > path.link.roundTrip() + intervals.heartbeat() * 3 / 4
                        || (path.link.falters(now) && path.link.stalledNanos(now) >= intervals.heartbeat() / 2));
    }

    /** The followers that stalls since that time keep cutting this leader off from; empty unless the rest are no majority. */
    List<Peer> cutOffFrom(List<Peer> followers, long since, long now) {
        List<Peer> stalled = followers.stream()
                .filter(peer -> zoneOf(peer, followers)
                        .anyMatch(mate -> watched(mate, since).findAny().isPresent()))
                .toList();
        List<Peer> beyond = stalled.stream()
                .filter(peer -> !context.racks.isNear(peer.seat))
                .toList();
        int spare = spareOf(followers);
        if (stalled.size() <= spare || doAllHostsStall(followers, now)) {
            return List.of();
        } else if (beyond.size() > spare && delayCallers(watched(beyond, since), now)) {
            return beyond;
        }
        return delayCommits(stalled, spare, since, now) ? stalled : List.of();
    }

    /**
     * Whether nearly every follower had stalls of its own before the present trouble, and the followers saw such among themselves.
     * Then a few seconds in which only the leader has them are chance, and a successor would soon have its turn.
     */
    boolean doAllHostsStall(List<Peer> followers, long now) {
        long steady = followers.stream()
                .filter(peer -> peer.path.worstStallsPerThousand(now) < 1 || !hadStallsOfItsOwn(peer, followers, now))
                .count();
        return steady <= followers.size() / 4;
    }

    private boolean hadStallsOfItsOwn(Peer peer, List<Peer> followers, long now) {
        long until = now - SlowLeaderDetector.SLICES * intervals.slice();
        return peer.path
                .stallsSince(until - 2 * intervals.probation())
                .filter(stall -> stall.endedAt() < until && stall.nanos() >= intervals.heartbeat() / 2)
                .filter(stall -> !isOnMostLinks(stall, followers))
                .skip(1)
                .findAny()
                .isPresent();
    }

    private static boolean isOnMostLinks(Stall stall, List<Peer> followers) {
        long links = followers.stream()
                .filter(peer -> peer.path
                        .stallsSince(stall.endedAt() - stall.nanos())
                        .anyMatch(other -> other.endedAt() - other.nanos() < stall.endedAt()))
                .count();
        return 2 * links > followers.size();
    }

    /** The callers in other zones have one connection each, so every stall on the way there stands for late calls. */
    private boolean delayCallers(List<Stall> stalls, long now) {
        return stalls.size() >= LEAST_STALLS && keepAdding(stalls, intervals.silence(), now);
    }

    /** A commit waits only when too many links stall at once. The first time may have been what began the watch. */
    private boolean delayCommits(List<Peer> stalled, int spare, long since, long now) {
        List<Stall> all = stalled.stream()
                .flatMap(peer -> peer.path.stallsSince(now - intervals.probation()))
                .sorted(Comparator.comparingLong(Stall::endedAt))
                .toList();
        List<Stall> together = IntStream.range(spare, all.size())
                .filter(last -> all.get(last).endedAt() - all.get(last - spare).endedAt() <= intervals.sluggish())
                .mapToObj(all::get)
                .toList();
        return keepAdding(together, 0, now)
                && together.stream()
                        .anyMatch(stall ->
                                stall.watched() && stall.endedAt() > Math.max(since, now - intervals.patience()));
    }

    /**
     * The followers whose reads are late for their own zone's sake: the links from here stall, and so do theirs to others. If the
     * rest were no majority, the trouble would be this leader's or everybody's.
     */
    List<String> faltering(List<Peer> followers, long now) {
        long since = now - intervals.probation();
        List<String> found = followers.stream()
                .filter(peer -> {
                    HealthReport health = peer.path.health();
                    List<Peer> hit = zoneOf(peer, followers)
                            .filter(mate -> watched(mate, since).findAny().isPresent())
                            .toList();
                    // One link that stalls says nothing of its neighbours.
                    return health != null
                            && health.stallsPerThousand() > 0
                            && keepAdding(
                                    watched(hit.size() > 1 ? hit : List.of(peer), since), intervals.silence() / 2, now);
                })
                .map(peer -> peer.seat)
                .toList();
        return found.size() > spareOf(followers) ? List.of() : found;
    }

    /** Whether they add up to so much, are more than one moment's trouble, and are not over. */
    private boolean keepAdding(List<Stall> stalls, long leastNanos, long now) {
        long firstEnd = stalls.stream().mapToLong(Stall::endedAt).min().orElse(now);
        return stalls.stream().mapToLong(Stall::nanos).sum() >= leastNanos
                && stalls.stream()
                        .anyMatch(stall -> stall.endedAt() - stall.nanos() > firstEnd
                                && now - stall.endedAt() < intervals.patience());
    }

    /** Those whose links from here cross the same border. */
    private Stream<Peer> zoneOf(Peer peer, List<Peer> followers) {
        return context.racks.isNear(peer.seat)
                ? Stream.of(peer)
                : followers.stream().filter(other -> context.racks.areTogether(peer.seat, other.seat));
    }

    private List<Stall> watched(List<Peer> peers, long since) {
        return peers.stream().flatMap(peer -> watched(peer, since)).toList();
    }

    private Stream<Stall> watched(Peer peer, long since) {
        return peer.path.stallsSince(since).filter(Stall::watched);
    }

    private int spareOf(List<Peer> followers) {
        return Math.max(0, followers.size() - context.config().seats().size() / 2);
    }
}
