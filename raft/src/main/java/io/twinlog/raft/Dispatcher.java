package io.twinlog.raft;

import io.twinlog.raft.Message.Relayed;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends a leader's entries to all of its followers, in the way that the host's {@link Flow} asks for. */
final class Dispatcher {
    private static final long NEVER = Long.MAX_VALUE;

    private final Member self;
    private final long term;
    private final RaftLog log;
    private final RaftHost host;
    private final Tuning tuning;
    private final Collection<FollowerPipeline> feeds;
    private final Routes routes;
    private final RackRoutes rackRoutes;
    private long dispatchedIndex;
    private long seenCommit;
    private long relayPatience;

    /** Since when entries have waited without any being committed. */
    private long stalledSince = NEVER;

    /** @param feeds a view that follows the leader's own */
    Dispatcher(Member self, DurableState state, RaftHost host, Tuning tuning, Collection<FollowerPipeline> feeds) {
        this.self = self;
        this.term = state.term();
        this.log = state.log;
        this.host = host;
        this.tuning = tuning;
        this.feeds = feeds;
        this.routes = new Routes(self, host, feeds);
        this.rackRoutes = new RackRoutes(self, host);
        this.dispatchedIndex = log.lastIndex();
    }

    /**
     * Sends all that is due, and returns when more will be.
     *
     * @param successor the follower that is being handed the lead, if any
     */
    long dispatch(@Nullable Member successor, long now) {
        Flow flow = host.flow();
        if (seenCommit != log.commitIndex()) {
            seenCommit = log.commitIndex();
            stalledSince = NEVER;
            routes.onCommitted(seenCommit);
        }
        stalledSince = seenCommit < log.lastIndex() ? Math.min(stalledSince, now) : NEVER;
        long patience = adjustPatience(flow, now);
        int relayedBytes = Math.min(flow.relayedBytes(), tuning.relayedBytes());

        dispatchedIndex = flow.usesRelays() ? Math.max(dispatchedIndex, log.baseIndex()) : log.lastIndex();
        while (dispatchedIndex < log.lastIndex()) {
            List<Entry> entries = log.entriesAfter(dispatchedIndex, log.lastIndex(), relayedBytes);
            spread(entries, flow, patience, now);
            dispatchedIndex = entries.getLast().index();
        }
        Member heir = successor != null ? successor : firstInLine(now);
        long next = NEVER;
        for (FollowerPipeline feed : feeds) {
            long sendAt = feed.isBehind() && !feed.member.equals(heir) ? sendAt(feed, flow) : now;
            if (sendAt > now) {
                next = Math.min(next, sendAt);
            } else if (flow.usesRelays()) {
                feed.sendEntries(relayedBytes, (last, bytes) -> routes.tutorOf(feed, last, bytes, patience, now));
            } else {
                feed.sendEntries(tuning.appendBytes(), FollowerPipeline.Tutors.NONE);
            }
            next = Math.min(next, feed.repair(patience, stalledSince, now));
        }
        return next;
    }

    /**
     * The wait for a relay follows the time of a commit. That includes the waits for relays that failed, so it does not
     * grow just after one has, or each failure would make the next take longer to find.
     */
    private long adjustPatience(Flow flow, long now) {
        long longest = tuning.silenceNanos() + host.latenessNanos();
        long wanted = Math.clamp(3 * flow.commitNanos(), tuning.relayPatienceNanos(), longest);
        if (wanted <= relayPatience || !hasFailedRelaySince(now - 2 * wanted)) {
            relayPatience = wanted;
        }
        return relayPatience;
    }

    private boolean hasFailedRelaySince(long nanos) {
        return feeds.stream().anyMatch(feed -> feed.relayFailedAt() > nanos);
    }

    /**
     * Waking a follower costs more than the bytes do, so those that the majority does not need get fewer and larger
     * appends. If a commit is late they get all at once, and whichever is then ahead takes the place of the one that lags.
     */
    private long sendAt(FollowerPipeline feed, Flow flow) {
        if (flow.batchNanos() == 0 || !log.configurationSettled() || feed.keepsReadersWaiting() || isNeeded(feed)) {
            return Long.MIN_VALUE;
        }
        return Math.min(
                feed.lastSentAt() + flow.batchNanos(),
                stalledSince == NEVER ? NEVER : stalledSince + 2 * flow.commitNanos());
    }

    /** The follower that would stand first in an election, which it cannot win from behind. */
    private Member firstInLine(long now) {
        List<Member> voters = log.configuration().voters();
        for (int i = 1, own = voters.indexOf(self); i < voters.size(); i++) {
            Member next = voters.get((own + i) % voters.size());
            for (FollowerPipeline feed : feeds) {
                if (feed.member.equals(next) && now - feed.heardAt() < tuning.silenceNanos()) {
                    return next;
                }
            }
        }
        return self;
    }

    /** Whether it is among the quickest majority, or the next. With no spare, each commit would wait for the slowest. */
    private boolean isNeeded(FollowerPipeline feed) {
        List<Member> voters = log.configuration().voters();
        int ahead = 0;
        boolean earlier = true;
        for (FollowerPipeline other : feeds) {
            earlier &= other != feed;
            long lead = other.acknowledged() - feed.acknowledged();
            ahead += (lead > 0 || (lead == 0 && earlier)) && voters.contains(other.member) ? 1 : 0;
        }
        return ahead <= voters.size() / 2 && voters.contains(feed.member);
    }

    private void spread(List<Entry> entries, Flow flow, long patience, long now) {
        Position previous = log.positionAt(dispatchedIndex);
        List<FollowerPipeline> targets = new ArrayList<>(feeds.size());
        for (FollowerPipeline feed : feeds) {
            if (feed.takesNextAfter(dispatchedIndex)) {
                targets.add(feed);
            }
        }
        // A relay would take so long over a huge entry that the others would ask the leader for it too.
        if (targets.size() < 2 || Entry.sizeInBytes(entries) > 2L * tuning.relayedBytes()) {
            targets.forEach(feed -> feed.send(previous, entries));
            return;
        }
        List<Routes.Stop> stops = flow.rotating()
                ? routes.plan(targets, entries, patience, now)
                : rackRoutes.plan(targets, log.configuration().voters(), patience, now);
        for (Routes.Stop stop : stops) {
            if (stop.onward().isEmpty()) {
                stop.feed().send(previous, entries);
            } else {
                host.send(
                        stop.feed().member,
                        new Relayed(term, self, previous, entries, log.commitIndex(), stop.onwardRoutes()));
                noteSent(stop, List.of(), previous, entries);
            }
        }
    }

    private static void noteSent(
            Routes.Stop stop, List<FollowerPipeline> relays, Position previous, List<Entry> entries) {
        stop.feed().noteSent(previous, entries, relays);
        if (!stop.onward().isEmpty()) {
            List<FollowerPipeline> further = new ArrayList<>(relays);
            further.add(stop.feed());
            stop.onward().forEach(next -> noteSent(next, further, previous, entries));
        }
    }
}
