package io.twinlog.core.cluster.roles;

import io.twinlog.core.cluster.membership.Context;
import io.twinlog.core.cluster.membership.Pace;
import io.twinlog.core.cluster.membership.Peer;
import io.twinlog.core.cluster.membership.Peers;
import io.twinlog.core.cluster.membership.ProbedPath;
import io.twinlog.core.cluster.membership.Timings;
import io.twinlog.core.cluster.messages.PeerMessage.Probe;
import io.twinlog.core.cluster.messages.PeerMessage.ProbeReply;
import io.twinlog.core.cluster.messages.Vitals;
import io.twinlog.core.port.Lane;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Times the network and this node's own loop. A working leader probes its followers now and then. If anything looks slow
 * it calls an <em>examination</em>, during which all nodes probe each other, and wake often enough to know when their own
 * loops were away. {@link Checkup} judges the results.
 */
final class Probes {
    /** How long after it was due each round of probes was sent. */
    final Timings lateness = new Timings();

    private final Context context;
    private final Peers peers;
    private final Pace pace;
    private long examinedUntil = Peer.NEVER;
    private long examinedSince;
    private long slowAt = Peer.NEVER;
    private long dueAt = Long.MAX_VALUE;
    private long polledAt;
    private long lastAbsence;
    private long lastAbsenceEndedAt = Peer.NEVER;

    Probes(Context context, Peers peers) {
        this.context = context;
        this.peers = peers;
        this.pace = context.pace;
        this.polledAt = context.now();
    }

    boolean examining() {
        return context.now() < examinedUntil;
    }

    /** For how long the present examination has lasted. */
    long examinedFor() {
        return examining() ? context.now() - examinedSince : 0;
    }

    /** When a probe or this node's loop was last slow enough to deserve a closer look. */
    long slowAt() {
        return slowAt;
    }

    /** Begins an examination, or makes it last a little longer. */
    void examine() {
        long now = context.now();
        if (!examining()) {
            examinedSince = now;
            polledAt = now;
            dueAt = now;
            lateness.clear();
            peers.seated().forEach(peer -> peer.path.forgetTimings());
        }
        examinedUntil = now + 2 * pace.silence();
    }

    /** To be called on every pass of the loop. Returns whether a round of probes is due. */
    boolean poll(boolean wanted, long now) {
        if (now < examinedUntil && now - polledAt > pace.glance() * 3 / 2) {
            lastAbsence = now - polledAt;
            lastAbsenceEndedAt = now;
            peers.seated().forEach(peer -> peer.path.onLoopAway(lastAbsence));
        }
        polledAt = now;
        dueAt = wanted || now < examinedUntil ? Math.min(dueAt, now + pace.heartbeat()) : Long.MAX_VALUE;
        return now >= dueAt;
    }

    long nextDeadline(long now) {
        return now < examinedUntil ? Math.min(dueAt, now + pace.glance()) : dueAt;
    }

    void sendRound(Probe probe) {
        long now = probe.sentAt();
        lateness.add(now, now - dueAt);
        if (now - dueAt > pace.sluggish()) {
            slowAt = now;
        }
        for (Peer peer : peers.present()) {
            peer.path.onSent(now);
            context.send(peer.seat, Lane.CONTROL, probe);
        }
        // An uneven pause keeps the rounds out of step with a processor that is rationed by the clock.
        long pause = examining() ? pace.heartbeat() / 2 : pace.heartbeat();
        dueAt = now + pause * 3 / 4 + context.ports.random().nextLong(pause / 4 + 1);
    }

    void onProbe(String from, Probe probe) {
        boolean timed = examining();
        Vitals vitals = probe.callsExamination() ? vitalsWithout(from) : null;
        context.send(from, Lane.CONTROL, new ProbeReply(probe.sentAt(), timed, timed ? awayNanos() : 0, vitals));
        if (probe.callsExamination()) {
            examine();
        }
    }

    void onReply(String from, ProbeReply reply) {
        long now = context.now();
        if (peers.get(from).path.take(reply, reply.timed() && examining(), awayNanos(), now)
                && now - reply.sentAt() > pace.sluggish()) {
            slowAt = now;
        }
    }

    /** The longest that a message which is read now can have waited for the loop. */
    private long awayNanos() {
        long now = context.now();
        return now - polledAt + (now - lastAbsenceEndedAt < pace.glance() ? lastAbsence : 0);
    }

    private @Nullable Vitals vitalsWithout(String leader) {
        long now = context.now();
        long since = now - Checkup.SLICES * pace.slice();
        List<ProbedPath> paths = peers.present().stream()
                .filter(peer -> !peer.seat.equals(leader) && peer.path.roundTrips.count(now - pace.slice()) > 0)
                .map(peer -> peer.path)
                .toList();
        int needed = context.roster().seats().size() / 2;
        if (examinedFor() < 2 * pace.slice() || needed == 0 || paths.size() < needed) {
            return null;
        }
        return new Vitals(
                lateness.usual(since, Long.MAX_VALUE),
                worstOfBest(needed, paths, path -> path.roundTrips.usual(since, Long.MAX_VALUE)),
                // All that it remembers, since a few quiet seconds on lossy links are no proof of health.
                worstOfBest(needed, paths, path -> stallsPerThousand(path, Peer.NEVER)));
    }

    long stallsPerThousand(ProbedPath path, long since) {
        return 1000L
                * path.roundTrips.stalls(since, 2 * pace.sluggish()).size()
                / Math.max(1, path.roundTrips.count(since));
    }

    private static long worstOfBest(int count, List<ProbedPath> paths, ToLongFunction<ProbedPath> measure) {
        return paths.stream().mapToLong(measure).sorted().toArray()[count - 1];
    }
}
