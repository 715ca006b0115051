package io.twinlog.cluster.health;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Intervals;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.membership.ProbedPath;
import io.twinlog.cluster.messages.HealthReport;
import io.twinlog.cluster.messages.PeerMessage.LargeProbe;
import io.twinlog.cluster.messages.PeerMessage.LinkTrial;
import io.twinlog.cluster.messages.PeerMessage.Probe;
import io.twinlog.cluster.messages.PeerMessage.ProbeReply;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Times the network and this node's own loop. A leader probes its followers now and then, and so does a node that waits for one. If anything looks slow
 * it calls an <em>examination</em>, during which all nodes probe each other, and wake often enough to know when their own
 * loops were away. {@link SlowLeaderDetector} judges the results.
 */
public final class Probes {
    /** Makes a large probe longer than one Ethernet packet. */
    private static final byte[] PADDING = new byte[2 << 10];

    final LoopStallMonitor loop;

    private final ClusterContext context;
    private final Peers peers;
    private final Intervals intervals;
    private long examinedUntil = Peer.NEVER;
    private long examinedSince;
    private boolean watching;
    private boolean judging;
    private long roundAt = Peer.NEVER;
    private long slowAt = Peer.NEVER;
    private long delayedAt = Peer.NEVER;
    private long largeSentAt = Peer.NEVER;
    private long dueAt = Long.MAX_VALUE;

    /** From zero to one, and new for each round. */
    private double luck;

    private @Nullable Trial trial;

    /** This follower's burst to the others, which is timed at each answer. */
    private record Trial(String leader, long sentAt, int bytesEach, Set<String> answered) {}

    Probes(ClusterContext context, Peers peers) {
        this.context = context;
        this.peers = peers;
        this.intervals = context.intervals;
        this.loop = new LoopStallMonitor(intervals, context.ports.random());
    }

    boolean examining() {
        return context.now() < examinedUntil;
    }

    /** Whether the loop's absences are known, so that they do not pass for stalls of the links. */
    boolean watching() {
        return watching;
    }

    private void watch(boolean wanted, long now) {
        if (wanted && !watching) {
            loop.begin(now);
        }
        watching = wanted;
    }

    /** For how long the present examination has lasted. */
    long examinedFor() {
        return examining() ? context.now() - examinedSince : 0;
    }

    /** When a probe or this node's loop was last slow enough to deserve a closer look. */
    long slowAt() {
        return slowAt;
    }

    /** A healthy machine pauses now and then, so a short delay counts only if another ended shortly before it began. */
    private void noteDelay(long nanos, long now) {
        if (!judging) {
            return;
        } else if (nanos >= intervals.heartbeat()) {
            slowAt = now;
        } else if (nanos > intervals.sluggish() && delayedAt <= now - nanos) {
            slowAt = now - delayedAt < intervals.silence() ? now : slowAt;
            delayedAt = now;
        }
    }

    /** Begins an examination, or makes it last a little longer. */
    void examine() {
        long now = context.now();
        if (!examining()) {
            Coverage.EXAMINATION_BEGUN.mark();
            examinedSince = now;
            dueAt = now;
            watch(true, now);
            peers.seated().forEach(peer -> peer.path.forgetTimings());
        }
        examinedUntil = now + 2 * intervals.silence();
    }

    /**
     * To be called on every pass of the loop. Returns whether a round of probes is due.
     *
     * @param pause between rounds outside an examination; zero for none
     * @param busy whether this node leads and has calls, and so watches its loop outside an examination too
     */
    boolean poll(long pause, boolean busy, long now) {
        boolean examining = now < examinedUntil;
        watch(examining || busy, now);
        if (!examining) {
            dueAt = pause == 0 ? Long.MAX_VALUE : Math.min(dueAt, now + uneven(pause));
        }
        long absence = watching ? loop.poll(now) : 0;
        if (absence > 0) {
            peers.seated().forEach(peer -> peer.path.onLoopAway(absence));
            if (examining) {
                noteDelay(absence, now);
            }
        }
        return now >= dueAt;
    }

    /** For when a commit is late, since regular rounds would miss most short stalls. */
    void hurry(long now) {
        if (now - roundAt >= intervals.urgent()) {
            dueAt = Math.min(dueAt, now);
        }
    }

    long nextDeadline(long now) {
        return watching ? Math.min(dueAt, loop.nextDeadline(now)) : dueAt;
    }

    /** @param leading otherwise, outside an examination, it only finds out how far away the others are */
    void sendRound(Probe probe, boolean leading) {
        long now = probe.sentAt();
        judging = leading || examining();
        roundAt = now;
        noteDelay(now - dueAt, now);
        boolean large = judging && now - largeSentAt >= intervals.calm();
        List<Peer> present = peers.present();
        context.timeouts.learn(present);
        for (Peer peer : present) {
            // Its cause may be a narrow link, of which the usual probes would take almost half.
            boolean clogged = peer.path.link.roundTrip() > intervals.longestQueue();
            if (!clogged || now - peer.path.sentAt() >= intervals.longestQueue()) {
                peer.path.onSent(now);
                context.send(peer.seat, Lane.CONTROL, probe);
            }
            if (clogged) {
                peer.path.owesLargeAnswer = false;
            } else if (large) {
                sendLarge(peer, now);
            }
        }
        largeSentAt = large ? now : largeSentAt;
        luck = context.ports.random().nextDouble();
        dueAt = examining() ? now + uneven(pauseFor(4, intervals.heartbeat() * 7 / 16)) : Long.MAX_VALUE;
    }

    /** A loss shows only in a probe that it hits. So with fewer peers than these, the pause is shorter in proportion. */
    long pauseFor(int peerCount, long pause) {
        return pause * Math.clamp(context.config().seats().size() - 1L, 2, peerCount) / peerCount;
    }

    /** An uneven pause keeps the rounds out of step with a processor that is rationed by the clock. */
    private long uneven(long pause) {
        return (long) (pause * (0.75 + luck / 2));
    }

    /** A path may drop only full packets. These go on a connection of their own, so that the others still pass. */
    private void sendLarge(Peer peer, long now) {
        if (peer.path.owesLargeAnswer && now - largeSentAt < intervals.patience()) {
            peer.path.roundTrips.add(now, now - largeSentAt);
            slowAt = now;
        }
        peer.path.owesLargeAnswer = true;
        context.send(peer.seat, Lane.BULK, new LargeProbe(now, false, PADDING));
    }

    public void onLargeProbe(String from, LargeProbe probe) {
        Trial running = trial;
        if (!probe.answer()) {
            context.send(from, Lane.BULK, new LargeProbe(probe.sentAt(), true, PADDING));
        } else if (probe.sentAt() == largeSentAt) {
            peers.get(from).path.owesLargeAnswer = false;
        } else if (running != null && probe.sentAt() == running.sentAt && running.answered.add(from)) {
            long nanos = Math.max(1, context.now() - running.sentAt);
            context.send(
                    running.leader, Lane.CONTROL, new LinkTrial(running.answered.size() * running.bytesEach, nanos));
        }
    }

    public void onLinkTrial(String from, LinkTrial order) {
        if (order.nanos() > 0) {
            ProbedPath path = peers.get(from).path;
            double carried = order.bytes() - SlowLeaderDetector.BURST_BYTES;
            path.triedBytesPerNano = Math.max(path.triedBytesPerNano, carried / order.nanos());
            return;
        }
        List<Peer> others =
                peers.present().stream().filter(peer -> !peer.seat.equals(from)).toList();
        byte[] share = new byte[Math.min(order.bytes(), LinkTrial.MOST_BYTES) / Math.max(1, others.size())];
        // The trial is dated a nanosecond early, so that its replies are not taken for those of this pass's ordinary
        // probes.
        trial = new Trial(from, context.now() - 1, share.length, new HashSet<>());
        LargeProbe burst = new LargeProbe(trial.sentAt, false, share);
        others.forEach(peer -> context.send(peer.seat, Lane.BULK, burst));
    }

    void onProbe(String from, Probe probe) {
        context.timeouts.onProbe(from, probe.sentAt());
        boolean timed = examining();
        HealthReport health = probe.callsExamination() ? vitalsWithout(from) : null;
        long away = timed ? awayNanos() : 0;
        context.send(from, Lane.CONTROL, new ProbeReply(probe.sentAt(), timed, away, health));
        if (timed) {
            // Or the rest of this pass would count as the network's delay.
            context.ports.network().flush();
            // On a busy machine the thread often loses its processor just here, to the writers that it wakes.
            if (awayNanos() - away > intervals.glance()) {
                context.send(from, Lane.CONTROL, new ProbeReply(probe.sentAt(), true, awayNanos(), health));
            }
        }
        if (probe.callsExamination()) {
            examine();
        }
    }

    public void onReply(String from, ProbeReply reply) {
        long now = context.now();
        ProbedPath path = peers.get(from).path;
        boolean timed = reply.timed() && examining() && reply.sentAt() >= examinedSince;
        if (path.take(reply, timed, watching ? awayNanos() : 0, now)) {
            noteDelay(now - reply.sentAt(), now);
        }
    }

    private long awayNanos() {
        return loop.awayNanos(context.now());
    }

    private @Nullable HealthReport vitalsWithout(String leader) {
        long now = context.now();
        long since = now - SlowLeaderDetector.SLICES * intervals.slice();
        List<Peer> others = peers.present().stream()
                .filter(peer -> !peer.seat.equals(leader) && peer.path.roundTrips.count(now - intervals.slice()) > 0)
                .toList();
        List<ProbedPath> paths = others.stream().map(peer -> peer.path).toList();
        int needed = context.config().seats().size() / 2;
        if (examinedFor() < intervals.heartbeat() || needed == 0 || paths.size() < needed) {
            return null;
        }
        // A few quiet seconds on lossy links are no proof of health, and nor is the time before a loss began.
        ToLongFunction<ProbedPath> stalls =
                path -> Math.max(stallsPerThousand(path, Peer.NEVER), stallsPerThousand(path, since));
        // Its own rack is most of a majority, but it would have callers in a third rack too.
        long stallsBeyond = others.stream()
                .filter(peer -> !context.racks.isNear(peer.seat) && !context.racks.areTogether(peer.seat, leader))
                .mapToLong(peer -> stalls.applyAsLong(peer.path))
                .sum();
        return new HealthReport(
                loop.lateness.usual(since, Long.MAX_VALUE),
                worstOfBest(needed, paths, path -> path.roundTrips.usual(since, Long.MAX_VALUE)),
                Math.max(worstOfBest(needed, paths, stalls), Math.ceilDiv(stallsBeyond, paths.size())));
    }

    long stallsPerThousand(ProbedPath path, long since) {
        return 1000L
                * path.roundTrips.stalls(since, 2 * intervals.sluggish()).size()
                / Math.max(1, path.roundTrips.count(since));
    }

    private static long worstOfBest(int count, List<ProbedPath> paths, ToLongFunction<ProbedPath> measure) {
        return paths.stream().mapToLong(measure).sorted().toArray()[count - 1];
    }
}
