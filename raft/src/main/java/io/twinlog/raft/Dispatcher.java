package io.twinlog.raft;

import io.twinlog.raft.Message.Relayed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spares a leader's link. Under load it sends new entries through relays, and has a follower that is behind fed by
 * another follower, its tutor. Whatever it leaves unsent, each {@link Feed} sends directly.
 */
final class Dispatcher {
    /** A relay sends an entry many times over before the last follower has it, so entries hold only this much time. */
    private static final long RELAYED_ENTRY_NANOS = 250_000;

    private static final int LEAST_RELAYED_ENTRY_BYTES = 16 << 10;

    private final Member self;
    private final long term;
    private final RaftLog log;
    private final Host host;
    private final Tuning tuning;
    private final Collection<Feed> feeds;
    private final QueueWatch queue;
    private final DeliveryChoice choice;
    private long dispatchedIndex;
    private Flow flow = Flow.UNLIMITED;

    /** @param feeds a view that follows the leader's own */
    Dispatcher(Member self, DurableState state, Host host, Tuning tuning, Collection<Feed> feeds) {
        this.self = self;
        this.term = state.term();
        this.log = state.log;
        this.host = host;
        this.tuning = tuning;
        this.feeds = feeds;
        this.queue = new QueueWatch(log, tuning, host.nowNanos());
        this.choice = new DeliveryChoice(tuning, host.nowNanos());
        this.dispatchedIndex = log.lastIndex();
    }

    Flow flow() {
        return flow;
    }

    void dispatch(LinkPolicy policy, long now) {
        if (queue.observe(now)) {
            choice.onQueue(queue.bytesPerNano(), feeds.size(), now);
        }
        dispatchedIndex = Math.max(dispatchedIndex, log.baseIndex());
        if (dispatchedIndex < log.lastIndex()) {
            queue.onSent(now);
        } else {
            choice.count(0, feeds.size(), choice.delivery() != Delivery.DIRECT && spansRacks(), policy, now);
        }
        while (dispatchedIndex < log.lastIndex()) {
            int mostBytes = Math.min(flow.entryBytes(), tuning.relayedBytes());
            List<Entry> entries = log.entriesAfter(dispatchedIndex, log.lastIndex(), mostBytes);
            long bytes = Entry.sizeInBytes(entries);
            choice.count(bytes, feeds.size(), spansRacks(), policy, now);
            if (choice.delivery() != Delivery.DIRECT) {
                spread(entries, bytes, now);
            }
            dispatchedIndex = entries.getLast().index();
        }
        for (Feed feed : feeds) {
            feed.tutor = choice.delivery() != Delivery.DIRECT && feed.wantsTutor(now) ? tutorOf(feed, now) : null;
        }
        updateFlow();
    }

    private void updateFlow() {
        int entryBytes = choice.delivery() != Delivery.DIRECT
                ? Math.max(LEAST_RELAYED_ENTRY_BYTES, (int) (queue.bytesPerNano() * RELAYED_ENTRY_NANOS))
                : Integer.MAX_VALUE;
        if (flow.delivery() != choice.delivery()
                || flow.entryBytes() != entryBytes
                || flow.uncommittedBytes() != queue.limitBytes()) {
            flow = new Flow(choice.delivery(), entryBytes, queue.limitBytes());
        }
    }

    private boolean spansRacks() {
        String own = host.rackOf(self);
        for (Feed feed : feeds) {
            if (!host.rackOf(feed.member).equals(own)) {
                return true;
            }
        }
        return false;
    }

    private void spread(List<Entry> entries, long bytes, long now) {
        Position previous = log.positionAt(dispatchedIndex);
        List<Feed> targets = new ArrayList<>(feeds.size());
        for (Feed feed : feeds) {
            if (feed.takesNextAfter(dispatchedIndex)) {
                targets.add(feed);
            }
        }
        // A relay would take so long over a huge entry that the others would ask the leader for it too.
        if (targets.size() < 2 || bytes > 2L * tuning.relayedBytes()) {
            targets.forEach(feed -> feed.send(previous, entries));
            return;
        }
        long longestWait = 2 * medianWait(targets, now) + tuning.relayPatienceNanos();
        for (Routes.Stop stop : Routes.plan(
                targets,
                feed -> feed.waitNanos(now) <= longestWait && !isTutor(feed),
                choice.delivery(),
                self,
                host,
                now)) {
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

    private static void noteSent(Routes.Stop stop, List<Feed> relays, Position previous, List<Entry> entries) {
        stop.feed().noteSent(previous, entries, relays);
        if (!stop.onward().isEmpty()) {
            stop.feed().lastRelayedIndex = entries.getLast().index();
            List<Feed> further = new ArrayList<>(relays);
            further.add(stop.feed());
            stop.onward().forEach(next -> noteSent(next, further, previous, entries));
        }
    }

    private static long medianWait(List<Feed> targets, long now) {
        long[] waits = new long[targets.size()];
        Arrays.setAll(waits, i -> targets.get(i).waitNanos(now));
        Arrays.sort(waits);
        return waits[(waits.length - 1) / 2];
    }

    private boolean isTutor(Feed candidate) {
        for (Feed feed : feeds) {
            if (feed.tutor == candidate) {
                return true;
            }
        }
        return false;
    }

    /** The present tutor while it keeps up, and otherwise a free one, in the pupil's rack if there is one. */
    private @Nullable Feed tutorOf(Feed pupil, long now) {
        if (pupil.tutor != null && mayTutor(pupil.tutor, pupil, now)) {
            return pupil.tutor;
        }
        Feed chosen = null;
        for (Feed feed : feeds) {
            if (mayTutor(feed, pupil, now)
                    && !isTutor(feed)
                    && (chosen == null || host.rackOf(feed.member).equals(host.rackOf(pupil.member)))) {
                chosen = feed;
            }
        }
        return chosen;
    }

    private boolean mayTutor(Feed tutor, Feed pupil, long now) {
        return tutor.takesNextAfter(dispatchedIndex)
                && tutor.waitNanos(now) < tuning.heartbeatNanos()
                && !pupil.lateRelays.contains(tutor.member, now)
                && feeds.contains(tutor);
    }
}
