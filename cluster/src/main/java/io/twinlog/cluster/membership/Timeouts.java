package io.twinlog.cluster.membership;

import io.twinlog.protocol.LinkHealth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The waits of elections, which follow what this node has seen of its links. A leader that falls silent and is then heard
 * again was only slow, whether or not it has been replaced meanwhile. So it and its successors get that much more time.
 */
public final class Timeouts {
    /** A full queue drops packets. To find a loss and make it good takes two more passages, and the copy may be lost too. */
    private static final int PASSAGES_TO_MEND_A_LOSS = 4;

    private final ClusterContext context;
    private final Intervals intervals;

    /** The link to whichever node leads. */
    private final LinkHealth leaders = new LinkHealth();

    /** When each node that leads a log, or led it until it fell silent, was last heard. */
    private final Map<String, Long> heardAt = new HashMap<>();

    private final QueueDelay leadersQueue = new QueueDelay();
    private final Map<String, Long> tails = new HashMap<>();
    private @Nullable String diskLeader;
    private @Nullable String memoryLeader;
    private long awakeAt;
    private long awakeSince;
    private long ledAt;
    private long roundTrip;
    private long lateness;
    private long silence;
    private long silenceSetAt;
    private long cloggedAt = Peer.NEVER;

    Timeouts(ClusterContext context) {
        this.context = context;
        this.intervals = context.intervals;
        this.silence = intervals.silence();
        this.ledAt = context.now();
    }

    /** How long a leader may be silent before this node looks for another. */
    public long silence() {
        return silence;
    }

    /** The time in which this node hears from a majority. */
    public long roundTrip() {
        return roundTrip;
    }

    /** How much later than on quick links this node may hear from a majority. */
    public long lateness() {
        return lateness;
    }

    /** Whether a leader's link, or this node's own, has lately held messages for long. */
    boolean sawALongQueue() {
        return context.now() - cloggedAt < 4 * intervals.patience();
    }

    /** How long an answer from the seat may take: its round trip, and its recent stalls. */
    long tailOf(String seat) {
        return tails.getOrDefault(seat, 0L);
    }

    /** Takes what the probes have shown of the links to the other seats. */
    public void learn(List<Peer> present) {
        long now = context.now();
        tails.clear();
        present.forEach(peer -> tails.put(peer.seat, peer.path.link.tailNanos(now)));
        roundTrip = Math.min(toMajority(present, LinkHealth::roundTrip), 2 * intervals.patience());
        cloggedAt = roundTrip > intervals.longestQueue() ? now : cloggedAt;
        // A queue on this node's own link holds up all answers, and those that have lost a packet say nothing of it.
        long newlyLate = present.stream()
                .map(peer -> peer.path.link)
                .filter(LinkHealth::isInDoubt)
                .mapToLong(LinkHealth::delayNanos)
                .reduce(0, Math::max);
        long majorityDelay = Math.max(newlyLate, toMajority(present, LinkHealth::delayNanos));
        long stalled = toMajority(present, link -> link.stalledNanos(now));
        lateness = Math.min(PASSAGES_TO_MEND_A_LOSS * majorityDelay + stalled, 2 * intervals.patience());
        for (Peer peer : present) {
            long delay = Math.max(majorityDelay, peer.path.link.delayNanos());
            context.ports.network().expectDelay(context.addressOf(peer.seat), delay);
        }
    }

    private long toMajority(List<Peer> present, ToLongFunction<LinkHealth> measure) {
        return present.stream()
                .map(peer -> peer.path.link)
                .filter(LinkHealth::isKnown)
                .mapToLong(measure)
                .sorted()
                .limit(context.config().seats().size() / 2)
                .reduce(0, Math::max);
    }

    /** @param sentAt by the sender's clock */
    public void onProbe(String from, long sentAt) {
        if (from.equals(diskLeader)) {
            leadersQueue.onArrival(from, sentAt, context.now());
            cloggedAt = leadersQueue.nanosOf(from) > intervals.longestQueue() ? context.now() : cloggedAt;
            setSilence(context.now());
        }
    }

    /** Whether an election is taking longer than it does on quick links. */
    public boolean lacksLeader(long now) {
        return now - ledAt > 2 * intervals.heartbeat();
    }

    /** Each group calls this at least every second heartbeat, with the seat that it knows to lead it. */
    void poll(boolean diskLog, @Nullable String leader) {
        long now = context.now();
        noteAwake(now);
        if (diskLog) {
            diskLeader = leader;
        } else {
            memoryLeader = leader;
        }
        ledAt = leader != null && Objects.equals(diskLeader, memoryLeader) ? now : ledAt;
        if (leader != null && !leader.equals(context.name())) {
            heardAt.putIfAbsent(leader, now);
        }
        if (now - silenceSetAt >= intervals.heartbeat()) {
            setSilence(now);
        }
    }

    /** A process that has ended was not slow. */
    void onDisconnected(String seat) {
        heardAt.remove(seat);
    }

    /** For every message. */
    public void onHeard(String seat) {
        Long before = heardAt.get(seat);
        if (before == null) {
            return;
        }
        long now = context.now();
        noteAwake(now);
        long gap = now - Math.max(before, awakeSince);
        if (gap > 2 * intervals.heartbeat() && gap <= intervals.patience()) {
            leaders.onStall(gap - intervals.heartbeat(), now);
            setSilence(now);
        }
        if (seat.equals(diskLeader) || seat.equals(memoryLeader)) {
            heardAt.put(seat, now);
        } else {
            heardAt.remove(seat);
        }
    }

    /** Time for which this node was itself stopped says nothing about its leader. */
    private void noteAwake(long now) {
        awakeSince = now - awakeAt > 2 * intervals.heartbeat() ? now : awakeSince;
        awakeAt = now;
    }

    private void setSilence(long now) {
        long queued = diskLeader == null ? 0 : leadersQueue.nanosOf(diskLeader) - intervals.heartbeat();
        silence = Math.min(intervals.silence() + leaders.stalledNanos(now), intervals.patience())
                + Math.clamp(PASSAGES_TO_MEND_A_LOSS * queued, 0, 2 * intervals.patience());
        silenceSetAt = now;
    }
}
