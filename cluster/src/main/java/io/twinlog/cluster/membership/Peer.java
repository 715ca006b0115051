package io.twinlog.cluster.membership;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.cluster.messages.NodeReport;
import io.twinlog.cluster.messages.NodeState;
import io.twinlog.cluster.messages.PeerMessage.Beacon;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.raft.Member;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What this node knows of the process in another seat. */
public final class Peer {
    public static final long NEVER = Long.MIN_VALUE / 2;
    private static final long SLOWEST_HANDSHAKE = Duration.ofSeconds(3).toNanos();

    public final String seat;
    private final ClusterContext context;
    private @Nullable Beacon beacon;
    private @Nullable NodeReport report;
    private long firstHeardAt = NEVER;
    private long heardAt = NEVER;
    /** Of the last beacon, believed or not. A new process at another address cannot answer ours, and so is not. */
    private String claimedAddress = "";

    private long claimedAt = NEVER;
    private long returnedAt = NEVER;
    private long answeredAfter = NEVER;
    private long toldLineageSince = Long.MAX_VALUE;
    private long disconnectedAt = NEVER;
    private long brokenAt = NEVER;
    private long connectedAt = NEVER;
    private long refusedAt = NEVER;
    private long foreignAt = NEVER;
    private long takenByCluster;
    /** When it is next sent a beacon. */
    private long beaconDueAt;

    private PeerLead lead = PeerLead.NONE;

    public final ProbedPath path = new ProbedPath();

    /** When it last said that its machine is too sick to lead. */
    private long sickAt = NEVER;

    private long falteredAt = NEVER;

    Peer(String seat, ClusterContext context) {
        this.seat = seat;
        this.context = context;
    }

    /**
     * Takes a beacon unless it is out of date. Another process replaces the known one only by answering something that
     * we sent after hearing from that one, which proves it to be the later of the two.
     */
    public boolean take(Beacon next, NodeReport told) {
        claimedAddress = next.fromAddress();
        claimedAt = context.now();
        boolean answersUs = next.echoProcess() == context.process.id();
        if (beacon != null && beacon.process() == next.process()) {
            if (next.sentAt() < beacon.sentAt()) {
                return false;
            }
        } else if (beacon == null || (answersUs && next.echoAt() > firstHeardAt)) {
            firstHeardAt = context.now();
            answeredAfter = NEVER;
        } else {
            return false;
        }
        if (!heard() && (beacon == null || beacon.process() == next.process())) {
            returnedAt = context.now();
        }
        beacon = next;
        report = told;
        heardAt = context.now();
        if (answersUs) {
            answeredAfter = next.echoAt();
        }
        return true;
    }

    public NodeReport decode(byte[] encoded) {
        return beacon != null && Arrays.equals(beacon.report(), encoded) ? report() : NodeReport.decode(encoded);
    }

    void forgetUnlessOf(long clusterId) {
        BootstrapConfig theirs = report == null ? null : report.bootstrapConfig();
        if (theirs != null && theirs.clusterId() != clusterId) {
            beacon = null;
            report = null;
            heardAt = NEVER;
        }
    }

    public void connected() {
        disconnectedAt = NEVER;
        connectedAt = context.now();
        refusedAt = NEVER;
    }

    public void closed() {
        disconnectedAt = context.now();
        brokenAt = disconnectedAt;
        connectedAt = NEVER;
    }

    public void refused() {
        refusedAt = context.now();
        closed();
    }

    public void sawForeign() {
        foreignAt = context.now();
    }

    /** Whether a node of another cluster answers under this name. */
    public boolean foreign() {
        return context.now() - foreignAt < context.intervals.patience();
    }

    /** Notes that a node of another cluster has this seat's name and its very address. */
    public void takenBy(long clusterId) {
        takenByCluster = clusterId;
    }

    public boolean isTakenBy(long clusterId) {
        return takenByCluster == clusterId && foreign() && !heard();
    }

    /** A refused connection only hints that the peer's process is gone, since firewalls refuse connections too. */
    public boolean refusing() {
        return context.now() - refusedAt < context.intervals.patience();
    }

    /** Says once that our connections were accepted and nothing has answered: another node may have its old address. */
    public boolean takeSignOfWrongAddress() {
        long unanswered = context.now() - Math.max(connectedAt, answeredAfter);
        if (connectedAt == NEVER || unanswered < Math.max(SLOWEST_HANDSHAKE, 2 * context.intervals.patience())) {
            return false;
        }
        connectedAt = NEVER;
        return true;
    }

    /** The process was running at this time of ours. */
    public long firstHeardAt() {
        return firstHeardAt;
    }

    public long heardAt() {
        return heardAt;
    }

    /** The last report was made after this time of ours. */
    public long answeredAfter() {
        return answeredAfter;
    }

    public @Nullable Beacon lastBeacon() {
        return beacon;
    }

    /** Whether it has been heard lately, and since its connection last broke. */
    public boolean heard() {
        return context.now() - heardAt < context.intervals.patience() && heardAt > disconnectedAt;
    }

    /** Whether it has just come within reach. A restart does not count, nor does a beacon between refusals, since both may repeat without end. */
    boolean justReturned() {
        return context.now() - returnedAt < context.intervals.patience() && !refusing();
    }

    /** The address that it has lately sent from, if it is answered at another. */
    public Optional<String> otherAddress() {
        return Optional.of(claimedAddress)
                .filter(own -> context.now() - claimedAt < context.intervals.patience()
                        && !own.equals(context.addressOf(seat)));
    }

    public long brokenAt() {
        return brokenAt;
    }

    /** Whether its last report still stands. A connection that is made again may lead to another process. */
    public boolean heardSinceBreak() {
        return heard() && heardAt > brokenAt;
    }

    /** Whether it is heard, and hears us. */
    public boolean inTouch() {
        return heard() && context.now() - answeredAfter < context.intervals.patience();
    }

    /** Whether the peer is giving up the lead because its machine is sick, or has just done so. */
    public boolean isSick() {
        return context.now() - sickAt < 2 * context.intervals.patience();
    }

    public boolean wasSick() {
        return context.now() - sickAt < context.intervals.quarantine();
    }

    /** For a trouble of its zone, which is over sooner than a machine's. */
    public boolean wasJustSick() {
        return context.now() - sickAt < context.intervals.probation();
    }

    public void noteFaltering() {
        falteredAt = context.now();
    }

    /** Whether a leader has lately found that the peer's zone falters. */
    public boolean isOnProbation() {
        return context.now() - falteredAt < context.intervals.probation();
    }

    /** The highest feature level that its last process said it can follow. */
    public int highestLevel() {
        return report == null ? FeatureLevel.LOWEST : report.highestLevel();
    }

    /** The peer's latest report. This method and those after it need a peer that has been heard at some time. */
    public NodeReport report() {
        return Objects.requireNonNull(report);
    }

    public NodeState standing() {
        return report().standing();
    }

    public Member process() {
        return new Member(seat, Objects.requireNonNull(beacon).process());
    }

    public Member disk() {
        return new Member(seat, report().disk().diskId());
    }

    /** False for a node of another history too, so that nothing of it is believed. */
    public boolean inOurCluster() {
        return hasOurBootstrapConfig() && !mayHaveOtherHistory();
    }

    /** A peer that is far ahead can be compared only once it has heard where our history ends. */
    public boolean mayHaveOtherHistory() {
        return hasOtherHistory()
                || (beacon != null
                        && answeredAfter < toldLineageSince
                        && beacon.lineage().beginsBeyond(context.lineage()));
    }

    public void noteToldLineage(Lineage told) {
        toldLineageSince = told.isKnown() ? Math.min(toldLineageSince, context.now()) : Long.MAX_VALUE;
    }

    /** Whether it has committed entries that contradict this node's. Any peer may be asked. */
    public boolean hasOtherHistory() {
        if (beacon == null) {
            return false;
        }
        Lineage theirs = beacon.lineage();
        boolean eraOfFormerSeats =
                theirs.era() > Math.max(context.history().era(), context.acceptedEra()) && lacksOurSeats();
        return (eraOfFormerSeats || theirs.contradicts(context.history())) && hasOurBootstrapConfig();
    }

    /** Whether the sender would be found to {@linkplain #hasOtherHistory have another history} if its beacon were taken. */
    public boolean showsOtherHistory(Beacon next) {
        Peer sender = new Peer(seat, context);
        return sender.take(next, decode(next.report())) && sender.hasOtherHistory();
    }

    /** Whether its history lacks our latest change of seats, and that is not among the entries that an era took over. */
    public boolean lacksOurSeats() {
        Lineage ours = context.history();
        Lineage theirs = Objects.requireNonNull(beacon).lineage();
        long changedAt = ours.seating().index();
        boolean pending = theirs.era() > ours.era()
                && changedAt > theirs.through()
                && report().vouching().eraEnds().stream().anyMatch(end -> end.index() >= changedAt);
        return !pending && changedSeatsWithout(ours, context.config(), theirs, report().config());
    }

    /** Whether each of the two histories has a change of seats that the other lacks. */
    public boolean isRival() {
        return hasOurBootstrapConfig() && hasSeatsThatWeLack() && lacksOurSeats();
    }

    /** Whether our history lacks its latest change of seats. */
    public boolean hasSeatsThatWeLack() {
        return changedSeatsWithout(
                Objects.requireNonNull(beacon).lineage(), report().config(), context.history(), context.config());
    }

    /**
     * A change from before feature level 4 has no mark, and a long lineage loses its start. The first seats show even then,
     * unless a later change has brought them back.
     */
    private boolean changedSeatsWithout(Lineage one, ClusterConfig ones, Lineage other, ClusterConfig others) {
        boolean changedBack =
                other.seating().index() >= Math.max(1, one.seating().index());
        return one.changedSeatsWithout(other)
                || (one.isKnown() && other.isKnown() && !hasFirstSeats(ones) && hasFirstSeats(others) && !changedBack);
    }

    private boolean hasFirstSeats(ClusterConfig config) {
        BootstrapConfig bootstrapConfig = context.bootstrapConfig();
        return bootstrapConfig != null
                && config.joiners().isEmpty()
                && Seat.names(config.seats()).equals(Seat.names(bootstrapConfig.seats()));
    }

    /** Takes its configuration, unless that may have come from another history. */
    public void shareConfig() {
        if (inOurCluster() && !report().vouching().hearsay()) {
            context.learn(report().config());
        }
    }

    public boolean hasOurBootstrapConfig() {
        BootstrapConfig theirs = report().bootstrapConfig();
        return theirs != null && theirs.clusterId() == context.clusterId();
    }

    public boolean inOurEpoch() {
        return inOurCluster() && standing().epoch() == context.config().epoch().number();
    }

    /** Whether it is up in the epoch of our configuration. */
    public boolean up() {
        return context.config().names(process()) || (inOurEpoch() && standing().up());
    }

    public void noteSick() {
        sickAt = context.now();
    }

    /** How long its last report took to answer our beacon, counting only from this time. */
    public long answerLagSince(long time) {
        return heardAt - Math.max(answeredAfter, time);
    }

    public long beaconDueAt() {
        return beaconDueAt;
    }

    /** Zero means at once. */
    public void sendBeaconAt(long time) {
        beaconDueAt = time;
    }

    public PeerLead lead() {
        return lead;
    }

    public void noteLead(PeerLead measured) {
        lead = measured;
    }
}
