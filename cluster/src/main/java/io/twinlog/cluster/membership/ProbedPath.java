package io.twinlog.cluster.membership;

import io.twinlog.cluster.messages.HealthReport;
import io.twinlog.cluster.messages.PeerMessage.ProbeReply;
import io.twinlog.protocol.LinkHealth;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this node's probes have shown of the network between it and one peer. */
public final class ProbedPath {
    private static final int MOST_UNANSWERED = 64;
    private static final int MOST_STALLS = 32;

    /** How long a loop's absence makes stalls of about its length doubtful. */
    private static final long AWAY_HALF_LIFE = TimeUnit.SECONDS.toNanos(1);

    private static final long REPORT_HALF_LIFE = TimeUnit.SECONDS.toNanos(30);

    /** @param watched whether both ends were watching their loops, so that it is known to be the link's */
    public record Stall(long nanos, long endedAt, boolean watched) {}

    /** By every probe, less the time for which a loop is known to have been away. */
    public final LinkHealth link = new LinkHealth();

    /** The round trips of the present examination, less the time for which the loop at either end was away. */
    public final RecentSamples roundTrips = new RecentSamples();

    /** For each unanswered probe, by when it was sent: for how long our own loop has been away since. */
    private final TreeMap<Long, Long> unanswered = new TreeMap<>();

    private final Deque<Stall> stalls = new ArrayDeque<>();

    /** What its link carried at its last trial. */
    public double triedBytesPerNano;

    /** Whether the last large probe has yet to be answered. */
    public boolean owesLargeAnswer;

    private @Nullable HealthReport health;
    private long sentAt = Peer.NEVER;
    private long repliedAt = Peer.NEVER;
    private long lastAnswered = Peer.NEVER;
    private long lastAwayNanos;
    private double reportedStalls;
    private long untimedAt = Peer.NEVER;

    /** The longest that a loop at either end has lately been away, as of the last reply. */
    private long longestAway;

    public void onSent(long now) {
        if (unanswered.size() == MOST_UNANSWERED) {
            unanswered.pollFirstEntry();
        }
        unanswered.put(now, 0L);
        sentAt = now;
    }

    /** When the last probe was sent. */
    public long sentAt() {
        return sentAt;
    }

    public void onLoopAway(long nanos) {
        unanswered.replaceAll((_, away) -> away + nanos);
    }

    /**
     * Returns false for a reply that is repeated or overtaken. A repeat may own up to a longer absence than the first.
     *
     * @param timed whether both ends were watching their loops, without which a pause would pass for a slow network
     */
    public boolean take(ProbeReply reply, boolean timed, long awayNanos, long now) {
        if (reply.sentAt() == lastAnswered && reply.awayNanos() > lastAwayNanos) {
            roundTrips.shorten(repliedAt, reply.awayNanos() - lastAwayNanos);
            lastAwayNanos = reply.awayNanos();
        }
        if (!unanswered.containsKey(reply.sentAt())) {
            return false;
        }
        // Earlier probes that are still unanswered were lost with a connection. They are timed as if this reply
        // answered them too.
        var settled = unanswered.headMap(reply.sentAt(), true);
        long ownAway = settled.lastEntry().getValue() + awayNanos;
        untimedAt = timed ? untimedAt : now;
        noteAnswer(reply.sentAt(), ownAway + reply.awayNanos(), now);
        if (timed) {
            settled.forEach((at, away) -> roundTrips.add(now, now - at - away - awayNanos - reply.awayNanos()));
        }
        settled.clear();
        health = reply.health();
        reportedStalls =
                Math.max(worstStallsPerThousand(now), health == null ? 0 : (double) health.stallsPerThousand());
        repliedAt = now;
        lastAnswered = reply.sentAt();
        lastAwayNanos = reply.awayNanos();
        return true;
    }

    /** A host that holds up a loop holds up the threads which carry its messages too, and nothing times those. */
    private void noteAnswer(long askedAt, long awayNanos, long now) {
        double fading = StrictMath.pow(0.5, (now - repliedAt) / (double) AWAY_HALF_LIFE);
        longestAway = Math.max(awayNanos, (long) (longestAway * fading));
        long lastEnd = link.stallEndedAt();
        link.onAnswer(askedAt, now - askedAt - awayNanos, now);
        if (link.stallEndedAt() > lastEnd && link.lastStallNanos() > 2 * longestAway) {
            if (stalls.size() == MOST_STALLS) {
                stalls.removeFirst();
            }
            stalls.add(new Stall(link.lastStallNanos(), link.stallEndedAt(), untimedAt < link.stallEndedAt()));
        }
    }

    /** The latest that have ended after this time, apart from those that a host's own pauses may explain. */
    public Stream<Stall> stallsSince(long time) {
        return stalls.stream().filter(stall -> stall.endedAt() > time);
    }

    /** For how long the oldest probe that has no answer has waited, less the time for which this node's loop was away. */
    public long owedNanos(long now) {
        var oldest = unanswered.firstEntry();
        return oldest == null ? 0 : now - oldest.getKey() - oldest.getValue();
    }

    public void forgetTimings() {
        roundTrips.clear();
    }

    /** What the peer last said of itself; null if it had too little to go by. */
    public @Nullable HealthReport health() {
        return health;
    }

    /** The most stalls that the peer has lately reported among its links to the other followers. */
    public double worstStallsPerThousand(long now) {
        return reportedStalls * StrictMath.pow(0.5, (now - repliedAt) / (double) REPORT_HALF_LIFE);
    }

    public long repliedAt() {
        return repliedAt;
    }

    /** When the last probe that it answered was sent. */
    public long lastAnswered() {
        return lastAnswered;
    }
}
