package io.twinlog.cluster.health;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.FlowControl;
import io.twinlog.cluster.membership.Intervals;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.membership.RaftGroup;
import io.twinlog.cluster.membership.RecentSamples;
import io.twinlog.cluster.messages.HealthReport;
import io.twinlog.cluster.messages.PeerMessage.LinkTrial;
import io.twinlog.cluster.messages.PeerMessage.Probe;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Finds out whether the lock manager's machine is sick: slow for seconds on end, in a way that its followers are not, even
 * when they do the same work. It also remembers which machines were, so that the lead does not return to them.
 */
public final class SlowLeaderDetector {
    private static final Logger LOG = NodeLog.of(SlowLeaderDetector.class);

    /** A symptom must show in this many slices of time in a row. */
    static final int SLICES = 4;

    /** How many times better than the leader the followers must be. */
    private static final int CONTRAST = 4;

    private static final int LEAST_STALLS = 6;
    private static final int LEAST_MOMENTS = 12;

    /** A load that sends less than this in a trial's time fills only the narrowest links. */
    private static final int LEAST_TRIAL_BYTES = 32 << 10;

    /** A shaped link lets about this much pass at once, whatever its rate. A trial sends that on top, and does not count it. */
    static final int BURST_BYTES = 128 << 10;

    public enum Symptom {
        DELAY("its network is slow", HealthReport::pathNanos),
        LOSS("its network stalls or loses packets", HealthReport::stallsPerThousand),
        STARVED("it is short of processor time", HealthReport::lateNanos);

        public final String words;

        @SuppressWarnings("ImmutableEnumChecker") // Each is a reference to an accessor.
        private final ToLongFunction<HealthReport> measure;

        Symptom(String words, ToLongFunction<HealthReport> measure) {
            this.words = words;
            this.measure = measure;
        }
    }

    public final Probes probes;
    private final ClusterContext context;
    private final Peers peers;
    private final Intervals intervals;
    private final ZoneDelays zones;

    /** The time that the loop's thread did not spend working, for each second. */
    private final RecentSamples spareTime = new RecentSamples();

    private final RecentSamples sentPerSecond = new RecentSamples();
    private long sentBytes;
    private long workedNanos;
    private long workReadAt;
    private long seenIndex;
    private boolean overdue;
    private long usedAt = Peer.NEVER;
    private long leadingSince = Long.MAX_VALUE;

    /** When it last led with a trouble that came with the load, or heard of a leader that had any. */
    private long inheritedAt = Peer.NEVER;

    private long triedAt = Peer.NEVER;
    private long lossyFollowers;
    private long lossSpreadAt = Peer.NEVER;

    /** This leader's own measures, each zero unless it is a symptom. */
    private HealthReport own = new HealthReport(0, 0, 0);

    /** Found once for each judgement, since the process may be frozen half way through one. */
    private List<Peer> followers = List.of();

    /** Those that the stalls of this leader's zone cut it off from; empty unless the rest are no majority. */
    private List<Peer> beyondReach = List.of();

    private double neededBytesPerNano;
    private @Nullable Symptom symptom;
    private long foundAt;
    private long sickAt = Peer.NEVER;
    private long falteredAt = Peer.NEVER;

    public SlowLeaderDetector(ClusterContext context, Peers peers) {
        this.context = context;
        this.peers = peers;
        this.intervals = context.intervals;
        this.probes = new Probes(context, peers);
        this.zones = new ZoneDelays(context);
    }

    /**
     * Returns when it next has work.
     *
     * @param led the memory group, if this node is the lock manager
     */
    public long poll(@Nullable RaftGroup led) {
        long now = context.now();
        leadingSince = led == null ? Long.MAX_VALUE : Math.min(leadingSince, now);
        symptom = led == null ? null : symptom;
        if (led != null && led.raft.log().lastIndex() != seenIndex) {
            seenIndex = led.raft.log().lastIndex();
            usedAt = now;
        }
        // A new leader is left in peace while it works off what waited for it.
        boolean probing = now - intervals.silence() > leadingSince
                && context.config().seats().size() > 2;
        boolean busy = probing && now - usedAt < intervals.silence();
        if (busy) {
            context.freezes.keepPulse(peers, now);
        }
        if (led != null && busy && led.control().overdueAt() <= now && !overdue) {
            probes.hurry(now);
        }
        overdue = led != null && led.control().overdueAt() <= now;
        if (probes.poll(pauseBetweenRounds(probing, busy, now), busy, now)) {
            boolean suspicious = led != null && probing && judge(led.control(), now);
            List<String> faltering = suspicious ? zones.faltering(followers, now) : List.of();
            noteFaltering(faltering);
            probes.sendRound(
                    new Probe(now, suspicious, symptom != null, probing && inheritedAt == now, faltering), probing);
        }
        return probes.nextDeadline(now);
    }

    /** Any node needs to know how far away the others are while an election drags on, and to unlearn a long way afterwards. */
    private long pauseBetweenRounds(boolean probing, boolean busy, long now) {
        if (!context.levels.isLive()) {
            // The others would take a probe at this level for a sign of a release that is too old.
            return 0;
        } else if (busy) {
            return Math.min(intervals.heartbeat() / 2, probes.pauseFor(8, intervals.heartbeat()));
        } else if (context.timeouts.lacksLeader(now)) {
            return intervals.heartbeat();
        }
        return probing || context.timeouts.roundTrip() > intervals.sluggish() ? intervals.calm() : 0;
    }

    public void onProbe(String from, Probe probe) {
        if (probe.sick()) {
            peers.get(from).noteSick();
        }
        if (probe.sick() || probe.overloaded()) {
            inheritedAt = context.now();
        }
        noteFaltering(probe.faltering());
        probes.onProbe(from, probe);
    }

    private void noteFaltering(List<String> seats) {
        if (seats.contains(context.name())) {
            if (!isOnProbation()) {
                LOG.warn("{} sends its readers to other nodes, because its links keep stalling", context.name());
            }
            falteredAt = context.now();
        }
        peers.seated().stream().filter(peer -> seats.contains(peer.seat)).forEach(Peer::noteFaltering);
    }

    /** Whether a leader has lately found that this node's zone falters. */
    public boolean isOnProbation() {
        return context.now() - falteredAt < intervals.probation();
    }

    /** Why this node should not lead; null if it is well. */
    @Nullable
    public Symptom symptom() {
        return symptom;
    }

    /** Whether the peer is much better than this sick node, and knows that the lead is not to come back. */
    public boolean wouldCure(Peer peer) {
        return symptom != null && isBetter(peer, symptom) && peer.path.lastAnswered() >= foundAt;
    }

    /** Whether this node has just given up the lead because its machine is sick. */
    public boolean isSick() {
        return context.now() - sickAt < intervals.patience();
    }

    public boolean wasSick() {
        return context.now() - sickAt < intervals.quarantine();
    }

    /** Returns whether there is reason for an examination. */
    private boolean judge(FlowControl flow, long now) {
        followers = answeringAt(now);
        boolean suspicious = now - probes.slowAt() < SLICES * intervals.slice()
                || zones.mayRecur(followers, now)
                || isOftenLate(now);
        if (suspicious) {
            probes.examine();
        }
        noteWork(now);
        Symptom found = null;
        long watchedSince = Math.max(lossCountsSince(now), now - probes.examinedFor() + intervals.heartbeat());
        beyondReach = probes.examining() ? zones.cutOffFrom(followers, watchedSince, now) : List.of();
        boolean cutOff = !beyondReach.isEmpty();
        if ((cutOff || probes.examinedFor() >= SLICES * intervals.slice()) && followers.size() > 1) {
            own = cutOff
                    ? new HealthReport(0, 0, meanStallsPerThousand(beyondReach, now))
                    : new HealthReport(lateness(now), delay(flow.isQueued(), now), loss(now));
            found = Stream.of(Symptom.values())
                    .filter(this::standsOut)
                    .findFirst()
                    .orElse(null);
        }
        if (found != null && now - inheritedAt < 2 * SLICES * intervals.slice()) {
            // A trouble that has followed the lead from a sick machine comes with the load, and is borne while it
            // lasts.
            inheritedAt = now;
            found = null;
        } else if (found != null) {
            tryLinks(flow, now);
        }
        Symptom shown = found;
        if (shown == null || followers.stream().noneMatch(peer -> isBetter(peer, shown))) {
            symptom = null;
        } else {
            foundAt = symptom == null ? now : foundAt;
            symptom = shown;
            sickAt = now;
            context.requestReview();
        }
        return suspicious;
    }

    /** A full link looks sick, and an idle one healthy. So the followers are made to send what this leader does. */
    private void tryLinks(FlowControl flow, long now) {
        // While entries go directly and do not queue, a successor could get by with one copy of each.
        int copies = flow.isQueued() || flow.isClogged() || flow.flow().rotating() ? 1 : followers.size();
        double sent = sentPerSecond.usual(now - SLICES * intervals.slice(), Long.MAX_VALUE) / 1e9 / copies;
        long trialNanos = intervals.silence() / 2;
        int bytes = (int) Math.min(LinkTrial.MOST_BYTES - BURST_BYTES, sent * trialNanos);
        if (bytes < LEAST_TRIAL_BYTES && (flow.isClogged() || context.timeouts.lateness() > intervals.patience())) {
            // Answers take so long that even this little may have filled the link.
            bytes = LEAST_TRIAL_BYTES;
            sent = bytes / (double) trialNanos;
        }
        boolean worthIt = bytes >= LEAST_TRIAL_BYTES;
        neededBytesPerNano = worthIt ? sent : 0;
        if (worthIt && now - triedAt > intervals.quarantine() / 20) {
            triedAt = now;
            for (Peer peer : followers) {
                peer.path.triedBytesPerNano = 0;
                context.send(peer.seat, Lane.CONTROL, new LinkTrial(bytes + BURST_BYTES, 0));
            }
        }
    }

    private void noteWork(long now) {
        if (now - workReadAt >= intervals.slice() / 2) {
            long worked = context.ports.clock().workNanos();
            spareTime.add(now, (long) (1e9 * (1 - (worked - workedNanos) / (double) (now - workReadAt))));
            sentPerSecond.add(now, (long) (1e9 * (context.sentBytes() - sentBytes) / (now - workReadAt)));
            sentBytes = context.sentBytes();
            workedNanos = worked;
            workReadAt = now;
        }
    }

    private long delay(boolean queued, long now) {
        long delay = followers.stream()
                .mapToLong(peer -> lasting(queued ? peer.path.roundTrips::usual : peer.path.roundTrips::standing, now))
                .min()
                .orElseThrow();
        return delay > Math.max(queued ? intervals.sluggish() / 2 : intervals.sluggish(), crowding()) ? delay : 0;
    }

    /** Rounds of probes can keep step with a processor that is rationed by the clock, and then are seldom late. */
    private boolean isOftenLate(long now) {
        long since = now - intervals.silence();
        return probes.watching()
                && probes.loop.lateness.count(since) >= LEAST_MOMENTS
                && probes.loop.lateness.usual(since, Long.MAX_VALUE) > intervals.sluggish();
    }

    private long lateness(long now) {
        long late = probes.loop.lateness.usual(now - SLICES * intervals.slice(), Long.MAX_VALUE);
        // One slice has so few wake-ups that it may look better than it was.
        boolean throughout =
                late > intervals.sluggish() && lasting(probes.loop.lateness::usual, now) > intervals.sluggish() / 2;
        // A loop that is late because it has much to do would be as late on any machine.
        boolean isIdle = lasting(spareTime::usual, now) > 1e9 * 2 / 3;
        return throughout && isIdle && crowding() < Math.min(late, 2 * intervals.sluggish()) ? late : 0;
    }

    /**
     * How late a follower's threads might be if it led. A crowded host serves first the threads that sleep most, so under a
     * leader's load they would wait several times as long as they do now.
     */
    private long crowding() {
        return 2 * CONTRAST * Math.min(usualAmongFollowers(Symptom.STARVED), intervals.silence());
    }

    /**
     * Stalls towards a few followers say only that those are lossy. So the loss counts from when most had met a stall, and
     * must have lasted from then on.
     */
    private long loss(long now) {
        long since = lossCountsSince(now);
        long margin = Math.max(2 * intervals.sluggish(), crowding());
        List<List<Long>> stalls = followers.stream()
                .map(peer -> peer.path.roundTrips.stalls(since, margin))
                .toList();
        long began = median(stalls.stream().map(starts -> starts.size() > 1 ? starts.getFirst() : now), 1);
        List<Long> slices = stalls.stream()
                .flatMap(List::stream)
                .map(at -> (now - at) / intervals.slice())
                .toList();
        // Stalls are few, so followers whose own loss began a little later need time to show it.
        long lossy = followers.stream()
                .map(peer -> peer.path.health())
                .filter(health -> health != null && health.stallsPerThousand() > 0)
                .count();
        lossSpreadAt = lossy > lossyFollowers ? now : lossSpreadAt;
        lossyFollowers = lossy;
        long wait = (SLICES - 1) * intervals.slice();
        boolean lasting = now - began >= (lossy > 0 ? 2 : 1) * wait
                && now - lossSpreadAt >= wait
                && slices.size() >= LEAST_STALLS
                && slices.contains(0L)
                && slices.stream().distinct().count() >= SLICES;
        return lasting && !isUsualHere(stallsPerThousand(now), now) ? stallsPerThousand(now) : 0;
    }

    /** Where all hosts stall, the leader's worst spell is held against the followers' worst, and not against their present one. */
    private boolean isUsualHere(long stallsPerThousand, long now) {
        long worst = median(followers.stream().map(peer -> (long) peer.path.worstStallsPerThousand(now)), 1);
        return stallsPerThousand <= CONTRAST * worst && zones.doAllHostsStall(followers, now);
    }

    private long lossCountsSince(long now) {
        return Math.max(leadingSince, now - 2 * SLICES * intervals.slice());
    }

    private long stallsPerThousand(long now) {
        return median(followers.stream().map(peer -> probes.stallsPerThousand(peer.path, lossCountsSince(now))), 0);
    }

    private long meanStallsPerThousand(List<Peer> some, long now) {
        return some.stream()
                        .mapToLong(peer -> probes.stallsPerThousand(peer.path, lossCountsSince(now)))
                        .sum()
                / some.size();
    }

    /** The least that a measure has been in any of the last slices. */
    private long lasting(LongBinaryOperator measureBetween, long now) {
        long least = Long.MAX_VALUE;
        for (long end = now + 1; end > now + 1 - SLICES * intervals.slice(); end -= intervals.slice()) {
            least = Math.min(least, measureBetween.applyAsLong(end - intervals.slice(), end));
        }
        return least;
    }

    private boolean standsOut(Symptom candidate) {
        return usualAmongFollowers(candidate) < Math.ceilDiv(candidate.measure.applyAsLong(own), CONTRAST);
    }

    /** It must also carry twice the load, and have no trouble of its own that most of the others do not share. */
    private boolean isBetter(Peer peer, Symptom found) {
        HealthReport health = peer.path.health();
        return health != null
                && (beyondReach.isEmpty() ? !peer.wasSick() : beyondReach.contains(peer) && !peer.wasJustSick())
                && peer.path.triedBytesPerNano >= 2 * neededBytesPerNano
                && CONTRAST * found.measure.applyAsLong(health) < found.measure.applyAsLong(own)
                && Stream.of(Symptom.values())
                        .allMatch(any -> any.measure.applyAsLong(health) / CONTRAST
                                <= Math.max(
                                        any == Symptom.LOSS ? 0 : intervals.sluggish() / 2 / CONTRAST,
                                        usualAmongFollowers(any)));
    }

    /** What most of them are no worse than. One that has yet to tell counts as the worst. */
    private long usualAmongFollowers(Symptom of) {
        return median(
                followers.stream()
                        .map(peer -> peer.path.health())
                        .map(health -> health == null ? Long.MAX_VALUE : of.measure.applyAsLong(health)),
                1);
    }

    /** @param upper one for the higher of two middle values, and zero for the lower */
    private static long median(Stream<Long> values, int upper) {
        List<Long> sorted = values.sorted().toList();
        return sorted.isEmpty() ? 0 : sorted.get((sorted.size() - 1 + upper) / 2);
    }

    private List<Peer> answeringAt(long now) {
        return peers.present().stream()
                .filter(peer -> peer.path.repliedAt() > now - intervals.patience())
                .toList();
    }
}
