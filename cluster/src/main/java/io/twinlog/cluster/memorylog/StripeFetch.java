package io.twinlog.cluster.memorylog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.PeerMessage.Declined;
import io.twinlog.cluster.messages.PeerMessage.Part;
import io.twinlog.cluster.messages.PeerMessage.Place;
import io.twinlog.cluster.messages.PeerMessage.Pull;
import io.twinlog.cluster.messages.PeerMessage.Pulled;
import io.twinlog.ports.Lane;
import io.twinlog.raft.Entry;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one stripe from one source at a time. Its replies wait here for the other stripes' entries. They are acknowledged as
 * they come, so that a quick source is not held to the pace of a slow one, until too many wait.
 */
final class StripeFetch {
    /** A replica that was sent on to this many others without an answer probably cannot reach any. */
    private static final int MOST_VAIN_REFERRALS = 3;

    /** The bound on the replies that wait, as a multiple of {@code inFlightBytes}. Half of that may be on its way too. */
    private static final int MOST_WAITING_IN_FLIGHTS = 2;

    private final ClusterContext context;
    private final ArrayDeque<Pulled> waiting = new ArrayDeque<>();

    @Nullable
    String source;

    /** The source that it has traded away. After a late reply from that, the new source's would not fit. */
    private @Nullable String formerSource;

    /** What has arrived. */
    private Place place;

    /** How many entries of the first reply that waits have been taken. */
    private int entriesTaken;

    private long waitingBytes;
    private long stream;
    private int taken;
    private int unacknowledged;
    private long askAt;
    private boolean asked;
    /** The node that the last source sent us on to. */
    private @Nullable String referral;

    private int vainReferrals;

    StripeFetch(ClusterContext context, Place from) {
        this.context = context;
        this.place = from;
        restart(0);
    }

    Place place() {
        return place;
    }

    boolean hasPartsToCome() {
        return place.cursor() != null || waiting.stream().anyMatch(reply -> reply.part() != null);
    }

    /** Whether its next part may yet have to be installed before the next entry. */
    boolean holdsUpEntries() {
        return place.cursor() != null && waiting.isEmpty();
    }

    boolean fits(Pulled pulled) {
        return pulled.from().sameAs(place)
                && (formerSource == null
                        || !formerSource.equals(
                                context.addressOf(pulled.upstream().getLast())));
    }

    void add(Pulled pulled) {
        vainReferrals = 0;
        referral = null;
        waiting.add(pulled);
        waitingBytes += pulled.sizeInBytes();
        unacknowledged++;
        place = pulled.to();
        dropIfUsed(false);
    }

    /** Its next part, if that is the first of a copy, or shows the tables after this entry. */
    @Nullable
    Part takePartAt(long index) {
        Pulled first = waiting.peekFirst();
        Part part = first == null || entriesTaken < first.entries().size() ? null : first.part();
        if (first == null
                || part == null
                || (first.from().after() >= 0 && part.position().index() != index)) {
            return null;
        }
        dropIfUsed(true);
        return part;
    }

    @Nullable
    Entry takeEntry(long index) {
        Pulled first = waiting.peekFirst();
        if (first == null
                || entriesTaken == first.entries().size()
                || first.entries().get(entriesTaken).index() != index) {
            return null;
        }
        Entry entry = first.entries().get(entriesTaken++);
        dropIfUsed(false);
        return entry;
    }

    private void dropIfUsed(boolean partTaken) {
        Pulled first = waiting.getFirst();
        if (entriesTaken < first.entries().size() || (first.part() != null && !partTaken)) {
            return;
        }
        waiting.removeFirst();
        entriesTaken = 0;
        waitingBytes -= first.sizeInBytes();
        if (first.part() == null && first.entries().isEmpty() && !context.settings.replica()) {
            // Its source may have lost its seat, and the other stripes wait for these entries.
            turnTo(null);
        } else if (first.to().cursor() == null) {
            // A short pause lets entries gather, so that a busy source is not woken for each.
            restart(place.after() >= first.applied() ? context.intervals.notice() : 0);
        }
        if (!waiting.isEmpty()) {
            // Nothing is ever taken from an empty reply.
            dropIfUsed(false);
        }
    }

    boolean isAnsweredBy(Declined declined) {
        return declined.stream() == stream;
    }

    void onDeclined(@Nullable String askInstead) {
        if (referral != null && !referral.equals(source)) {
            vainReferrals++;
        }
        referral = askInstead;
        turnTo(askInstead);
    }

    void tradeSourceWith(StripeFetch other) {
        String mine = source;
        String theirs = other.source;
        if (mine != null && theirs != null && !mine.equals(theirs)) {
            turnTo(theirs);
            formerSource = mine;
            other.turnTo(mine);
            other.formerSource = theirs;
        }
    }

    void turnTo(@Nullable String next) {
        source = next;
        formerSource = null;
        restart(next == null ? context.intervals.urgent() : 0);
    }

    void restart(long pause) {
        stream = context.newId();
        taken = 0;
        unacknowledged = 0;
        asked = false;
        askAt = context.now() + pause;
    }

    /** Once it has all of its rows, each pull gets one reply, which may be large. */
    private boolean hasRoom() {
        long mostBytes =
                (long) MOST_WAITING_IN_FLIGHTS * context.settings.sizes().inFlightBytes();
        return waiting.isEmpty() || (place.cursor() != null && waitingBytes <= mostBytes);
    }

    /** Asks if that is due, and returns when it next has work. */
    long poll(Supplier<@Nullable String> chooseSource, long epoch, long atLeast) {
        long now = context.now();
        if (!hasRoom()) {
            return Long.MAX_VALUE;
        }
        if (unacknowledged > 0) {
            taken += unacknowledged;
            unacknowledged = 0;
            asked = false;
        } else if (now < askAt) {
            return askAt;
        }
        if (source == null || asked) {
            source = chooseSource.get();
            formerSource = null;
            restart(0);
        }
        asked = source != null;
        askAt = now + (asked ? context.intervals.patience() : context.intervals.urgent());
        if (source != null) {
            long revision =
                    context.bootstrapConfig() == null ? -1 : context.config().revision();
            context.sendTo(
                    source,
                    Lane.CONTROL,
                    new Pull(
                            context.settings.self().address(),
                            stream,
                            taken,
                            context.settings.replica(),
                            revision,
                            epoch,
                            atLeast,
                            place,
                            context.levels.highestWithPullers(),
                            vainReferrals >= MOST_VAIN_REFERRALS,
                            context.settings.replica()
                                    ? context.config().epoch().fingerprint()
                                    : 0,
                            context.intervals.silence()));
        }
        return askAt;
    }
}
