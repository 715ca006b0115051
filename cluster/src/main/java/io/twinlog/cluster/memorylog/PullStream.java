package io.twinlog.cluster.memorylog;

import io.twinlog.cluster.MemoryMachine.CopyPart;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.PeerMessage;
import io.twinlog.cluster.messages.PeerMessage.Declined;
import io.twinlog.cluster.messages.PeerMessage.Place;
import io.twinlog.cluster.messages.PeerMessage.Pull;
import io.twinlog.cluster.messages.PeerMessage.Pulled;
import io.twinlog.cluster.messages.PeerMessage.Stripe;
import io.twinlog.ports.Lane;
import io.twinlog.raft.Entry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replies to one asker's pulls. A copy runs a few parts ahead of its acknowledgements, so that the source reads while
 * the joiner installs. Losing a stream loses nothing: the next pull says where to go on.
 */
final class PullStream {
    private static final int REPLIES_AHEAD = 32;
    private static final int FIRST_REPLIES_AHEAD = 2;
    private static final long NO_WORK = Long.MAX_VALUE;

    final String asker;
    private final ClusterContext context;
    private final EpochTables tables;
    private final MemorySource.Origin origin;
    private final Pull first;
    private final Stripe stripe;
    private final int generation;
    /** The size of each reply that has not been acknowledged. */
    private final ArrayDeque<Long> inFlight = new ArrayDeque<>();

    private Place place;
    private int taken;
    private long giveUpAt;
    private boolean reading;
    private @Nullable CopyPart part;
    private boolean ended;

    PullStream(ClusterContext context, EpochTables tables, MemorySource.Origin origin, String asker, Pull pull) {
        this.context = context;
        this.tables = tables;
        this.origin = origin;
        this.asker = asker;
        this.first = pull;
        this.stripe = pull.place().stripe();
        this.generation = tables.generation();
        this.place = pull.place();
        this.taken = pull.taken();
        long silence = Math.min(context.intervals.silence(), pull.silence());
        this.giveUpAt = context.now() + (place.cursor() == null ? silence : context.intervals.patience());
    }

    boolean ended() {
        return ended;
    }

    /** Whether it is a copy that its asker has begun to take, and that has parts to come. */
    boolean underWay() {
        return place.cursor() != null && taken > first.taken();
    }

    /** Returns false if the pull is not of this stream. */
    boolean acknowledge(Pull pull) {
        if (pull.stream() != first.stream()) {
            return false;
        }
        for (; taken < pull.taken(); taken++) {
            inFlight.pollFirst();
            giveUpAt = context.now() + context.intervals.patience();
        }
        return true;
    }

    /** Sends at most one reply, so that the loop has its other work in between. Returns when it next has work. */
    long poll() {
        if (generation != tables.generation()) {
            return decline(false);
        }
        if (place.after() >= 0 && place.after() < tables.windowStart()) {
            return decline(true);
        }
        byte[] cursor = place.cursor();
        long nextEntry = stripe.firstEntryAfter(place.after());
        long needed = Math.max(first.atLeast(), cursor == null ? nextEntry : place.after());
        if (!reading && tables.applied() >= needed && hasRoom()) {
            // Entries alone first, while they are many: a part comes with all that lead up to it.
            if (cursor == null
                    || (place.after() >= 0
                            && nextEntry <= tables.applied()
                            && tables.bytesAfter(place.after()) > batchBytes() / 4)) {
                // A copy's replies are small, so that some are on their way while the joiner applies the others.
                long mostBytes = cursor == null ? batchBytes() : 2 * batchBytes() / REPLIES_AHEAD;
                return reply(tables.entriesAfter(place.after(), tables.applied(), mostBytes, stripe), null);
            }
            long rest = tables.copyRestNanos();
            if (rest > 0 && context.now() + rest < giveUpAt - context.intervals.silence()) {
                return context.now() + rest;
            }
            reading = true;
            tables.readCopy(stripe.narrow(cursor), read -> part = read);
        }
        if (part != null && part.index() <= tables.applied()) {
            return part.index() < tables.windowStart() ? decline(false) : replyWith(part);
        }
        if (context.now() < giveUpAt) {
            return giveUpAt;
        }
        // An empty reply tells a replica that its source is alive.
        return cursor == null && tables.applied() >= place.after() && tables.applied() < nextEntry
                ? reply(List.of(), null)
                : decline(false);
    }

    /** It begins slowly, since the asker may have turned to another source. What was sent in vain would hold that one up. */
    private boolean hasRoom() {
        return inFlight.size() < Math.min(REPLIES_AHEAD, FIRST_REPLIES_AHEAD + taken - first.taken())
                && inFlight.stream().mapToLong(Long::longValue).sum() < batchBytes();
    }

    private long batchBytes() {
        return context.settings.sizes().inFlightBytes() / 2;
    }

    private long replyWith(CopyPart read) {
        part = null;
        reading = false;
        long index = read.index();
        return reply(
                place.after() < 0 ? List.of() : tables.entriesAfter(place.after(), index, Long.MAX_VALUE, stripe),
                new PeerMessage.Part(
                        tables.positionAt(index), tables.configurationAt(index), read.content(), read.next()));
    }

    private long reply(List<Entry> entries, PeerMessage.@Nullable Part sent) {
        List<String> path = Stream.concat(origin.upstream().stream(), Stream.of(context.name()))
                .toList();
        Pulled pulled = new Pulled(
                tables.epoch(), place, origin.term(), tables.applied(), origin.lockManager(), path, entries, sent);
        context.send(asker, Lane.BULK, pulled);
        inFlight.addLast(pulled.sizeInBytes());
        ended = place.cursor() == null;
        place = pulled.to();
        if (place.cursor() == null && !ended) {
            // The copy is complete. The stream stays a while, so that late acknowledgements do not start it again.
            reading = true;
        }
        return ended ? NO_WORK : 0;
    }

    private long decline(boolean gone) {
        ended = true;
        context.send(asker, Lane.BULK, new Declined(first.stream(), gone, null));
        return NO_WORK;
    }
}
