package io.twinlog.core.cluster.roles;

import io.twinlog.core.cluster.membership.Context;
import io.twinlog.core.cluster.membership.Group;
import io.twinlog.core.cluster.membership.Pace;
import io.twinlog.core.cluster.membership.Peer;
import io.twinlog.core.cluster.membership.Peers;
import io.twinlog.core.cluster.membership.Timings;
import io.twinlog.core.cluster.messages.PeerMessage.Probe;
import io.twinlog.core.cluster.messages.Vitals;
import java.util.List;
import java.util.Objects;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the lock manager's machine is sick: slow for seconds on end, in a way that its followers are not among
 * themselves. It also remembers which machines were, so that the lead does not return to them.
 */
final class Checkup {
    /** A symptom must show in this many slices of time in a row. */
    static final int SLICES = 4;

    /** How many times better than the leader the followers must be. */
    private static final int CONTRAST = 4;

    private static final int LEAST_STALLS = 6;

    enum Symptom {
        DELAY("its network is slow", Vitals::pathNanos),
        LOSS("its network loses packets", Vitals::stallsPerThousand),
        NARROW_LINK("messages queue on its link", Vitals::pathNanos),
        STARVED("it is short of processor time", Vitals::lateNanos);

        final String words;

        @SuppressWarnings("ImmutableEnumChecker") // Each is a reference to an accessor.
        private final ToLongFunction<Vitals> measure;

        Symptom(String words, ToLongFunction<Vitals> measure) {
            this.words = words;
            this.measure = measure;
        }
    }

    /** @param size in the unit of the symptom's measure */
    private record Finding(Symptom symptom, long size) {}

    final Probes probes;
    private final Context context;
    private final Peers peers;
    private final Pace pace;

    /** The time that the loop's thread did not spend working, for each second. */
    private final Timings spareTime = new Timings();

    private long workedNanos;
    private long workReadAt;
    private long seenIndex;
    private long usedAt = Peer.NEVER;
    private long backlogAt = Peer.NEVER;
    private long leadingSince = Long.MAX_VALUE;
    private long symptomAt;
    private long leaderTroubledAt = Peer.NEVER;

    /** Whether it took over from a troubled leader and has not been well since. The trouble then came with the load. */
    private boolean onTrial;

    /** The round trip that came with the load; zero until a symptom has shown. */
    private long delayOnTrial;

    private @Nullable Finding finding;
    private long foundAt;
    private long sickAt = Peer.NEVER;

    Checkup(Context context, Peers peers) {
        this.context = context;
        this.peers = peers;
        this.pace = context.pace;
        this.probes = new Probes(context, peers);
    }

    /**
     * Returns when it next has work.
     *
     * @param led the memory group, if this node is the lock manager
     */
    long poll(@Nullable Group led) {
        long now = context.now();
        if (led == null) {
            leadingSince = Long.MAX_VALUE;
            finding = null;
        } else {
            noteLeading(led, now);
        }
        // An idle cluster is left in peace, and so is a new leader while it works off what waited for it.
        boolean wanted = led != null && now - usedAt <= 2 * pace.heartbeat() && now - leadingSince > pace.silence();
        if (probes.poll(wanted, now)) {
            boolean suspicious = led != null && isSuspicious(led, now);
            if (suspicious) {
                probes.examine();
            }
            if (led != null) {
                judge(now);
            }
            probes.sendRound(new Probe(now, suspicious, finding != null, led != null && onTrial && delayOnTrial > 0));
        }
        return probes.nextDeadline(now);
    }

    void onProbe(String from, Probe probe) {
        if (probe.sick()) {
            peers.get(from).noteSick();
        }
        if (probe.sick() || probe.overloaded()) {
            leaderTroubledAt = context.now();
        }
        probes.onProbe(from, probe);
    }

    /** Why this node should not lead; null if it is well. */
    @Nullable
    Symptom symptom() {
        return finding == null ? null : finding.symptom();
    }

    /** Whether the peer is much better than this sick node, and knows that the lead is not to come back. */
    boolean wouldCure(Peer peer) {
        return finding != null && isBetter(peer, finding) && peer.path.lastAnswered() >= foundAt;
    }

    /** Whether it has just given up the lead for that reason. */
    boolean isSick() {
        return context.now() - sickAt < pace.patience();
    }

    boolean wasSick() {
        return context.now() - sickAt < pace.quarantine();
    }

    private void noteLeading(Group led, long now) {
        if (leadingSince == Long.MAX_VALUE) {
            leadingSince = now;
            symptomAt = now;
            onTrial |= now - leaderTroubledAt < 4 * pace.patience();
            delayOnTrial = 0;
        }
        if (led.raft.log().lastIndex() != seenIndex) {
            seenIndex = led.raft.log().lastIndex();
            usedAt = now;
        }
    }

    private boolean isSuspicious(Group led, long now) {
        if (led.raft.flow().uncommittedBytes() < context.settings.sizes().inFlightBytes()) {
            backlogAt = now;
        }
        return context.roster().seats().size() > 2
                && now - usedAt < pace.patience()
                && now - probes.slowAt() < SLICES * pace.slice();
    }

    private void judge(long now) {
        noteWork(now);
        Finding found = probes.examinedFor() >= SLICES * pace.slice() ? findSymptom(now) : null;
        if (found != null) {
            symptomAt = now;
        } else if (now - symptomAt > 2 * SLICES * pace.slice()) {
            onTrial = false;
        }
        if (found == null || cameWithTheLoad(found) || !standsOut(found)) {
            finding = null;
            return;
        }
        if (finding == null) {
            foundAt = now;
        }
        finding = found;
        sickAt = now;
        context.requestReview();
    }

    /** A delay far beyond what the load brought is a new trouble. */
    private boolean cameWithTheLoad(Finding found) {
        long delay = found.symptom() == Symptom.DELAY || found.symptom() == Symptom.NARROW_LINK ? found.size() : 0;
        if (onTrial && delayOnTrial == 0) {
            delayOnTrial = Math.max(delay, 2 * pace.sluggish());
        }
        return onTrial && delay <= CONTRAST * delayOnTrial;
    }

    private void noteWork(long now) {
        if (now - workReadAt >= pace.slice() / 2) {
            long worked = context.ports.clock().workNanos();
            spareTime.add(now, (long) (1e9 * (1 - (worked - workedNanos) / (double) (now - workReadAt))));
            workedNanos = worked;
            workReadAt = now;
        }
    }

    private @Nullable Finding findSymptom(long now) {
        List<Peer> followers = followers();
        if (followers.size() < 2) {
            return null;
        }
        boolean backlog = now - backlogAt < pace.slice();
        long delay = followers.stream()
                .mapToLong(peer -> lasting(backlog ? peer.path.roundTrips::usual : peer.path.roundTrips::standing, now))
                .min()
                .orElseThrow();
        if (delay > (backlog ? pace.sluggish() / 2 : pace.sluggish())) {
            return new Finding(backlog ? Symptom.NARROW_LINK : Symptom.DELAY, delay);
        }
        long late = probes.lateness.usual(now - SLICES * pace.slice(), Long.MAX_VALUE);
        // One slice has so few wake-ups that it may look better than it was.
        boolean lateThroughout = lasting(probes.lateness::usual, now) > pace.sluggish() / 2;
        // A loop that is late because it works most of the time would be as late on any machine.
        if (late > pace.sluggish() && lateThroughout && lasting(spareTime::usual, now) > 1e9 / 2) {
            return new Finding(Symptom.STARVED, late);
        }
        return findLoss(followers, now);
    }

    private @Nullable Finding findLoss(List<Peer> followers, long now) {
        long since = Math.max(leadingSince, now - 2 * SLICES * pace.slice());
        List<List<Long>> stalls = followers.stream()
                .map(peer -> peer.path.roundTrips.stalls(since, 2 * pace.sluggish()))
                .filter(starts -> starts.size() > 1)
                .toList();
        List<Long> ages =
                stalls.stream().flatMap(List::stream).map(at -> now - at).toList();
        boolean lasting = ages.size() >= LEAST_STALLS
                && ages.stream().anyMatch(age -> age < pace.slice())
                && ages.stream().map(age -> age / pace.slice()).distinct().count() >= SLICES;
        if (!lasting || 2 * stalls.size() <= followers.size()) {
            return null;
        }
        long[] rates = followers.stream()
                .mapToLong(peer -> probes.stallsPerThousand(peer.path, since))
                .sorted()
                .toArray();
        return new Finding(Symptom.LOSS, rates[(rates.length - 1) / 2]);
    }

    /** The least that a measure has been in any of the last slices. */
    private long lasting(LongBinaryOperator measureBetween, long now) {
        long least = Long.MAX_VALUE;
        for (long end = now + 1; end > now + 1 - SLICES * pace.slice(); end -= pace.slice()) {
            least = Math.min(least, measureBetween.applyAsLong(end - pace.slice(), end));
        }
        return least;
    }

    /** Whether most followers are far better off, and one of them could take over. */
    private boolean standsOut(Finding found) {
        List<Peer> followers = followers();
        long better = followers.stream()
                .map(peer -> peer.path.vitals())
                .filter(Objects::nonNull)
                .filter(vitals -> isFarBetter(vitals, found))
                .count();
        return 2 * better > followers.size() && followers.stream().anyMatch(peer -> isBetter(peer, found));
    }

    private boolean isBetter(Peer peer, Finding found) {
        Vitals vitals = peer.path.vitals();
        return vitals != null && !peer.wasSick() && isFarBetter(vitals, found) && !isAiling(vitals);
    }

    private static boolean isFarBetter(Vitals vitals, Finding found) {
        return CONTRAST * found.symptom().measure.applyAsLong(vitals) < found.size();
    }

    /** Whether a follower has a trouble of its own, which most of the others do not share. */
    private boolean isAiling(Vitals vitals) {
        return isOutlier(vitals, Vitals::lateNanos, pace.sluggish())
                || isOutlier(vitals, Vitals::pathNanos, pace.sluggish())
                || isOutlier(vitals, Vitals::stallsPerThousand, 0);
    }

    private boolean isOutlier(Vitals vitals, ToLongFunction<Vitals> measure, long harmless) {
        long[] all = followers().stream()
                .map(peer -> peer.path.vitals())
                .filter(Objects::nonNull)
                .mapToLong(measure)
                .sorted()
                .toArray();
        return all.length > 0 && measure.applyAsLong(vitals) > Math.max(harmless, CONTRAST * all[(all.length - 1) / 2]);
    }

    private List<Peer> followers() {
        long since = context.now() - pace.patience();
        return peers.present().stream()
                .filter(peer -> peer.path.repliedAt() > since)
                .toList();
    }
}
