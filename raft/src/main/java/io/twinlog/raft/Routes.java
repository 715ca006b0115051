package io.twinlog.raft;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans the way of one append to the followers that are level with the leader. The append enters each rack once. A
 * follower that has lately waited for its relay is sent to directly.
 */
final class Routes {
    /** A follower, and those that it passes the append to. */
    record Stop(Feed feed, List<Stop> onward) {
        Stop(Feed feed) {
            this(feed, new ArrayList<>(0));
        }

        List<Route> onwardRoutes() {
            List<Route> routes = new ArrayList<>(onward.size());
            onward.forEach(stop -> routes.add(new Route(stop.feed.member, stop.onwardRoutes())));
            return routes;
        }
    }

    private final List<Feed> targets;
    private final Predicate<Feed> mayRelay;
    private final Delivery delivery;
    private final long now;
    private final List<Stop> firstStops = new ArrayList<>();

    private Routes(List<Feed> targets, Predicate<Feed> mayRelay, Delivery delivery, long now) {
        this.targets = targets;
        this.mayRelay = mayRelay;
        this.delivery = delivery;
        this.now = now;
    }

    /** Returns the followers that the leader itself sends to. */
    static List<Stop> plan(
            List<Feed> targets, Predicate<Feed> mayRelay, Delivery delivery, Member leader, Host host, long now) {
        Routes routes = new Routes(targets, mayRelay, delivery, now);
        String ownRack = host.rackOf(leader);
        List<Stop> near = new ArrayList<>();
        Map<String, List<Stop>> otherRacks = new LinkedHashMap<>();
        for (Feed feed : targets) {
            String rack = host.rackOf(feed.member);
            (rack.equals(ownRack) ? near : otherRacks.computeIfAbsent(rack, _ -> new ArrayList<>()))
                    .add(new Stop(feed));
        }
        List<Stop> far = new ArrayList<>();
        otherRacks.values().forEach(rack -> far.addAll(routes.joined(rack)));
        if (delivery == Delivery.ROTATING) {
            routes.rotate(near, far);
        } else {
            routes.pair(near, far);
        }
        return routes.firstStops;
    }

    private void rotate(List<Stop> near, List<Stop> far) {
        List<Stop> entrances = joined(far);
        Stop head = takeRelay(near);
        if (head == null) {
            firstStops.addAll(near);
            firstStops.addAll(entrances);
        } else {
            firstStops.add(head);
            attach(near, head, firstStops);
            attach(entrances, head, firstStops);
        }
    }

    private void pair(List<Stop> near, List<Stop> far) {
        int surplus = near.size() + far.size() - delivery.copies(targets.size());
        // A far follower never passes to a near one, which would bring the bytes back across.
        for (List<Stop> stops : List.of(near, far)) {
            List<Stop> heads = new ArrayList<>();
            while (heads.size() < surplus && stops.size() > heads.size() + 1) {
                Stop head = takeRelay(stops);
                if (head == null) {
                    break;
                }
                heads.add(head);
            }
            heads.forEach(head -> attach(List.of(stops.removeLast()), head, firstStops));
            surplus -= heads.size();
            firstStops.addAll(heads);
            firstStops.addAll(stops);
        }
    }

    /** Has one of the stops pass on to the others. Returns that one, and any that it cannot serve. */
    private List<Stop> joined(List<Stop> stops) {
        Stop head = stops.size() < 2 ? null : takeRelay(stops);
        if (head == null) {
            return stops;
        }
        List<Stop> heads = new ArrayList<>(List.of(head));
        attach(stops, head, heads);
        return heads;
    }

    private void attach(List<Stop> stops, Stop relay, List<Stop> otherwise) {
        for (Stop stop : stops) {
            (stop.feed.lateRelays.contains(relay.feed.member, now) ? otherwise : relay.onward).add(stop);
        }
    }

    /** Removes the best relay: the one that the fewest have waited for, and then, in rotation, the one whose turn it is. */
    private @Nullable Stop takeRelay(List<Stop> stops) {
        int best = -1;
        int fewestComplaints = Integer.MAX_VALUE;
        for (int i = 0; i < stops.size(); i++) {
            Feed feed = stops.get(i).feed;
            if (mayRelay.test(feed)) {
                int complaints = complaintsOf(feed);
                if (complaints < fewestComplaints
                        || (complaints == fewestComplaints
                                && delivery == Delivery.ROTATING
                                && feed.lastRelayedIndex < stops.get(best).feed.lastRelayedIndex)) {
                    best = i;
                    fewestComplaints = complaints;
                }
            }
        }
        return best < 0 ? null : stops.remove(best);
    }

    private int complaintsOf(Feed relay) {
        int complaints = 0;
        for (Feed feed : targets) {
            complaints += feed.lateRelays.contains(relay.member, now) ? 1 : 0;
        }
        return complaints;
    }
}
