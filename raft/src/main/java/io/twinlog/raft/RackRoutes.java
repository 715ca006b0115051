package io.twinlog.raft;

import io.twinlog.raft.Routes.Stop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Plans appends that reach a majority directly, and yet enter each other rack only once if that is enough. The rest of a
 * rack get them from there. They are the spares: when a direct follower is late, a commit takes one short hop more.
 * See journal/direct-delivery.md.
 */
final class RackRoutes {
    /** @param avoided whether it is busy, or has lately failed to pass entries on */
    private record Candidate(FollowerPipeline feed, String rack, boolean votes, boolean avoided, long delayNanos) {}

    private static final Comparator<Candidate> BEST_FIRST = Comparator.comparing((Candidate each) -> !each.votes)
            .thenComparing(Candidate::avoided)
            .thenComparingLong(Candidate::delayNanos);

    private final Member leader;
    private final RaftHost host;

    /** They keep their places while they are quick, because a newcomer must first wait for what is still being relayed to it. */
    private Set<FollowerPipeline> direct = Set.of();

    RackRoutes(Member leader, RaftHost host) {
        this.leader = leader;
        this.host = host;
    }

    /** Returns the followers that the leader itself sends to. Copies leave one after another, so the distant come first. */
    List<Stop> plan(List<FollowerPipeline> targets, List<Member> voters, long patience, long now) {
        List<Candidate> ranked = new ArrayList<>(targets.size());
        for (FollowerPipeline feed : targets) {
            ranked.add(new Candidate(
                    feed,
                    host.rackOf(feed.member),
                    voters.contains(feed.member),
                    host.isBusy(feed.member) || Routes.avoiding(feed, targets, now) > 0,
                    delayOf(feed, now) - (direct.contains(feed) ? patience : 0)));
        }
        ranked.sort(BEST_FIRST);
        direct = chooseDirect(ranked, voters.size() / 2, Routes.medianWait(targets, now) + patience, now);
        List<Stop> stops = new ArrayList<>();
        for (Candidate each : ranked) {
            if (direct.contains(each.feed)) {
                stops.add(new Stop(each.feed));
            }
        }
        for (Candidate each : ranked) {
            if (!direct.contains(each.feed)) {
                placeOf(each, stops, now).add(new Stop(each.feed));
            }
        }
        stops.sort(Comparator.comparing(stop -> host.rackOf(stop.feed().member).equals(host.rackOf(leader))));
        return stops;
    }

    /** A slow follower keeps those behind it waiting just as long, so a wait that is its own counts twice. */
    private long delayOf(FollowerPipeline feed, long now) {
        return host.tailNanos(feed.member) + feed.waitNanos(now) * (feed.awaitsRelay() ? 1 : 2);
    }

    /** The leader's own rack, the best of each other rack, and as many more as a majority needs. */
    private Set<FollowerPipeline> chooseDirect(List<Candidate> ranked, int needed, long longestWait, long now) {
        Set<FollowerPipeline> chosen = new HashSet<>();
        Set<String> entered = new HashSet<>();
        List<FollowerPipeline> reserves = new ArrayList<>();
        String ownRack = host.rackOf(leader);
        int lacking = needed;
        for (Candidate each : ranked) {
            boolean counts = each.votes && each.feed.waitNanos(now) <= longestWait;
            if (entered.add(each.rack) || each.rack.equals(ownRack)) {
                chosen.add(each.feed);
                lacking -= counts ? 1 : 0;
            } else if (counts) {
                reserves.add(each.feed);
            }
        }
        chosen.addAll(reserves.subList(0, Math.clamp(lacking, 0, reserves.size())));
        return chosen;
    }

    /** Behind the best stop of its rack that has not failed it, or else among the leader's own. */
    private List<Stop> placeOf(Candidate spare, List<Stop> stops, long now) {
        for (Stop stop : stops) {
            if (host.rackOf(stop.feed().member).equals(spare.rack) && !spare.feed.avoids(stop.feed(), now)) {
                return stop.onward();
            }
        }
        return stops;
    }
}
