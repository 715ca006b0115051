package io.twinlog.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the followers that pass entries on. Each is charged the bytes that it is given, and some of those that had to wait for
 * them, and the one with the least charges goes next. So they share the work evenly, but a slow one gets less.
 */
final class Routes {
    /** A follower, and those that it passes the append to. */
    record Stop(FollowerPipeline feed, List<Stop> onward) {
        Stop(FollowerPipeline feed) {
            this(feed, new ArrayList<>(0));
        }

        List<Route> onwardRoutes() {
            List<Route> routes = new ArrayList<>(onward.size());
            onward.forEach(stop -> routes.add(new Route(stop.feed.member, stop.onwardRoutes())));
            return routes;
        }
    }

    private record Turn(FollowerPipeline relay, long lastIndex, long bytes) {}

    /** On full links every relay is waited for now and then. Charging that in full would make their turns uneven. */
    private static final int WAITING_DISCOUNT = 8;

    /** Of the log, that a follower in the leader's rack sends to spare the others a second crossing. */
    private static final int MOST_COPIES = 2;

    private final Member leader;
    private final RaftHost host;
    private final Collection<FollowerPipeline> feeds;
    private final ArrayDeque<Turn> uncommitted = new ArrayDeque<>();

    /** A follower that has had no turns for a while starts from here, or it would have all of the next. */
    private long leastCharge;

    Routes(Member leader, RaftHost host, Collection<FollowerPipeline> feeds) {
        this.leader = leader;
        this.host = host;
        this.feeds = feeds;
    }

    /** Plans the way of one append, which enters each rack once. Returns the followers that the leader itself sends to. */
    List<Stop> plan(List<FollowerPipeline> targets, List<Entry> entries, long patience, long now) {
        long bytes = Entry.sizeInBytes(entries);
        long longestWait = medianWait(targets, now) + patience;
        Predicate<FollowerPipeline> fit =
                relay -> relay.waitNanos(now) <= longestWait && 2 * avoiding(relay, targets, now) < targets.size();
        String ownRack = host.rackOf(leader);
        List<Stop> near = new ArrayList<>();
        Map<String, List<Stop>> otherRacks = new LinkedHashMap<>();
        for (FollowerPipeline feed : targets) {
            String rack = host.rackOf(feed.member);
            (rack.equals(ownRack) ? near : otherRacks.computeIfAbsent(rack, _ -> new ArrayList<>()))
                    .add(new Stop(feed));
        }
        List<Stop> entrances = new ArrayList<>();
        otherRacks.values().forEach(rack -> entrances.addAll(join(rack, List.of(), fit, bytes, now)));
        // Followers take entries in order, so a way from one rack to the next would make all wait for two crossings.
        boolean nearCanServeAll = near.size() - 1 + otherRacks.size() <= MOST_COPIES * near.size() && !near.isEmpty();
        List<Stop> beyond = nearCanServeAll ? entrances : join(entrances, List.of(), fit, bytes, now);
        List<Stop> first = join(near, beyond, fit, bytes, now);
        uncommitted.add(new Turn(first.getFirst().feed, entries.getLast().index(), bytes));
        return first;
    }

    /** Appends that are committed together were all waiting for the first. */
    void onCommitted(long commitIndex) {
        FollowerPipeline awaited = null;
        while (!uncommitted.isEmpty() && uncommitted.getFirst().lastIndex <= commitIndex) {
            Turn turn = uncommitted.removeFirst();
            if (awaited == null) {
                awaited = turn.relay;
            } else {
                awaited.charge += turn.bytes / WAITING_DISCOUNT;
            }
        }
    }

    /** The follower that sends committed entries, up to an index, to one that is behind. Those of its rack come first. */
    @Nullable
    FollowerPipeline tutorOf(FollowerPipeline pupil, long lastIndex, long bytes, long patience, long now) {
        List<FollowerPipeline> able = new ArrayList<>();
        for (FollowerPipeline feed : feeds) {
            if (feed.acknowledged() >= lastIndex && feed.keepsUp(patience, now) && !pupil.avoids(feed, now)) {
                able.add(feed);
            }
        }
        FollowerPipeline near =
                takeTurn(able, feed -> host.rackOf(feed.member).equals(host.rackOf(pupil.member)), bytes);
        return near != null ? near : takeTurn(able, _ -> true, bytes);
    }

    /** Has one of the stops pass on to the others and to those beyond. Returns that one first, then any that it cannot serve. */
    private List<Stop> join(
            List<Stop> stops, List<Stop> beyond, Predicate<FollowerPipeline> fit, long bytes, long now) {
        // Copies leave one after another, so those with the longer way go first.
        List<Stop> all = new ArrayList<>(beyond);
        all.addAll(stops);
        FollowerPipeline relay =
                all.size() < 2 ? null : takeTurn(stops.stream().map(Stop::feed).toList(), fit, bytes);
        if (relay == null) {
            return all;
        }
        Stop head = all.stream().filter(stop -> stop.feed == relay).findFirst().orElseThrow();
        List<Stop> heads = new ArrayList<>(List.of(head));
        for (Stop stop : all) {
            if (stop.feed != relay) {
                (stop.feed.avoids(relay, now) ? heads : head.onward).add(stop);
            }
        }
        // The relay is charged for the extra copies that the leader must send to the followers that cannot use it.
        relay.charge += (heads.size() - 1) * bytes;
        return heads;
    }

    private @Nullable FollowerPipeline takeTurn(
            List<FollowerPipeline> candidates, Predicate<FollowerPipeline> fit, long bytes) {
        FollowerPipeline chosen = null;
        for (FollowerPipeline feed : candidates) {
            if ((chosen == null || goesBefore(feed, chosen)) && fit.test(feed)) {
                chosen = feed;
            }
        }
        if (chosen != null) {
            leastCharge = Math.max(leastCharge, chosen.charge);
            chosen.charge = leastCharge + bytes;
        }
        return chosen;
    }

    private boolean goesBefore(FollowerPipeline one, FollowerPipeline other) {
        boolean otherIsBusy = host.isBusy(other.member);
        return host.isBusy(one.member) == otherIsBusy ? one.charge < other.charge : otherIsBusy;
    }

    static int avoiding(FollowerPipeline relay, List<FollowerPipeline> targets, long now) {
        int avoiding = 0;
        for (FollowerPipeline feed : targets) {
            avoiding += feed.avoids(relay, now) ? 1 : 0;
        }
        return avoiding;
    }

    static long medianWait(List<FollowerPipeline> targets, long now) {
        long[] waits = new long[targets.size()];
        Arrays.setAll(waits, i -> targets.get(i).waitNanos(now));
        Arrays.sort(waits);
        return waits[(waits.length - 1) / 2];
    }
}
