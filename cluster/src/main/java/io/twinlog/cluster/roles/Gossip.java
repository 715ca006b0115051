package io.twinlog.cluster.roles;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.disklog.Era;
import io.twinlog.cluster.disklog.Witness;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.CrashDetector;
import io.twinlog.cluster.membership.Intervals;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.PeerLead;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.Departure;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.cluster.messages.NodeReport;
import io.twinlog.cluster.messages.NodeState;
import io.twinlog.cluster.messages.PeerMessage.Beacon;
import io.twinlog.cluster.messages.PeerMessage.WarmUp;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.MalformedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Sends this node's report to the other seats, and takes theirs. */
final class Gossip {
    private static final Logger LOG = NodeLog.of(Gossip.class);

    private final ClusterContext context;
    private final Peers peers;
    private final Witness witness;
    private final CrashDetector crashDetector;
    private final Supplier<NodeReport> ownReport;
    private final Map<String, Long> unansweredSince = new HashMap<>();
    private final Map<String, Long> hurriedSince = new HashMap<>();
    private @Nullable NodeState announced;

    Gossip(
            ClusterContext context,
            Peers peers,
            Witness witness,
            CrashDetector crashDetector,
            Supplier<NodeReport> ownReport) {
        this.context = context;
        this.peers = peers;
        this.witness = witness;
        this.crashDetector = crashDetector;
        this.ownReport = ownReport;
    }

    void onBeacon(String from, Beacon beacon) {
        if (!beacon.toSeat().equals(context.name()) || from.equals(context.name())) {
            return;
        }
        context.meet(from, beacon.fromAddress());
        Peer peer = peers.get(from);
        checkAddress(peer, beacon);
        Beacon before = peer.lastBeacon();
        NodeState stood = before == null ? null : peer.standing();
        Departure departed = before == null ? Departure.NONE : peer.report().departure();
        boolean newProcess = before == null || before.process() != beacon.process();
        NodeReport report;
        try {
            report = peer.decode(beacon.report());
        } catch (MalformedException malformed) {
            LOG.debug("Dropped a malformed beacon");
            return;
        }
        if (trustedAnEarlierProcess(beacon, report) || !peer.take(beacon, report)) {
            if (newProcess) {
                // A new process is believed only once it answers a recent beacon of ours, so send it one.
                send(peer, beacon, ownReport.get().encode());
            }
            return;
        }
        peer.noteLead(PeerLead.of(report, ownReport.get()));
        if (newProcess) {
            peer.sendBeaconAt(0);
            context.send(from, Lane.MEMORY_LOG, new WarmUp());
            context.send(from, Lane.DISK_LOG, new WarmUp());
        }
        if (report.departure() != departed) {
            // It waits for a report that was made after its own.
            peer.sendBeaconAt(0);
            context.requestReview();
        }
        context.racks.learn(from, report.rack(), context.config());
        context.busySeats.note(from, report.busy());
        peer.shareConfig();
        if (peer.inOurCluster()) {
            crashDetector.onBeacon(peer, beacon);
        }
        if (newProcess || !calm(peer.standing()) || !peer.standing().equals(stood)) {
            context.requestReview();
        }
    }

    /** Such a beacon left its lineage out, and this process may have gone on with another history since. */
    private boolean trustedAnEarlierProcess(Beacon beacon, NodeReport report) {
        return beacon.echoProcess() != context.process.id()
                && !beacon.lineage().isKnown()
                && report.standing().diskCaughtUp();
    }

    /** The settings may be from before a seat was removed and added again. Then we hear it, and it never hears us. */
    private void checkAddress(Peer peer, Beacon beacon) {
        if (peer.inTouch() || !context.settingsDisagree(new Seat(peer.seat, beacon.fromAddress()))) {
            unansweredSince.remove(peer.seat);
        } else if (context.now() - unansweredSince.computeIfAbsent(peer.seat, _ -> context.now())
                > 2 * context.intervals.patience()) {
            unansweredSince.remove(peer.seat);
            context.tryOtherAddress(peer.seat);
        }
    }

    /** Whether the node's standing differs from what the others were last told. */
    boolean hasNews(NodeState standing) {
        return !standing.equals(announced);
    }

    /**
     * Sends the beacons that are due, and returns when the next are.
     *
     * @param urgent whether there has been no lock manager for a while
     */
    long send(NodeState standing, boolean urgent) {
        long now = context.now();
        boolean news = hasNews(standing);
        announced = standing;
        List<String> asked =
                standing.diskPhase() == DiskPhase.CHECKING ? askedBy(context.name(), ownReport.get()) : List.of();
        List<Peer> audience = Stream.of(
                        peers.expected().stream(),
                        peers.heard().stream().filter(this::wantsAnswer),
                        asked.stream().map(peers::get))
                .flatMap(some -> some)
                .distinct()
                .toList();
        context.sendOftenEnoughFor(audience);
        Intervals intervals = context.sendingPace();
        byte[] report = null;
        long next = now + intervals.calm();
        for (Peer peer : audience) {
            if (peer.takeSignOfWrongAddress()) {
                context.ports.network().forget(context.addressOf(peer.seat));
            }
            boolean hurry = urgent || !calm(standing) || (peer.heard() && !calm(peer.standing()) && seated(peer));
            long period = period(peer, hurry, intervals);
            if (news || now >= peer.beaconDueAt() || peer.beaconDueAt() > now + period) {
                if (report == null) {
                    report = ownReport.get().encode();
                }
                send(peer, peer.lastBeacon(), report);
                // Beacons are due at whole periods of the clock, so that one wake-up serves every peer.
                peer.sendBeaconAt(now - now % period + period);
            }
            next = Math.min(next, peer.beaconDueAt());
        }
        return next;
    }

    /** Hurried beacons slow down when their answers come late, or they could fill narrow links so that no election ever ends. */
    private long period(Peer peer, boolean hurry, Intervals intervals) {
        if (!hurry || !peer.heard()) {
            hurriedSince.remove(peer.seat);
            return hurry ? intervals.urgent() : intervals.calm();
        }
        long lag = peer.answerLagSince(hurriedSince.computeIfAbsent(peer.seat, _ -> context.now()));
        return Math.clamp(lag / 2, intervals.urgent(), intervals.silence() / 2);
    }

    /** A node without a seat is answered for as long as it takes us for one of its cluster's seats, or asks us. */
    private boolean wantsAnswer(Peer peer) {
        return peer.report().config().allSeats().contains(context.name())
                || askedBy(peer.seat, peer.report()).contains(context.name());
    }

    /** A disk that waits also asks the seats that only its settings name, since they may never have heard of its node. */
    private static List<String> askedBy(String seat, NodeReport report) {
        return report.diskTestimony().awaited().isEmpty()
                ? List.of()
                : report.strangers().stream()
                        .filter(listed -> !listed.equals(seat))
                        .toList();
    }

    private boolean seated(Peer peer) {
        return context.config().allSeats().contains(peer.seat);
    }

    private static boolean calm(NodeState standing) {
        return standing.up() && standing.diskPhase().inGroup();
    }

    private void send(Peer peer, @Nullable Beacon answered, byte[] report) {
        Lineage told = mayDiffer(peer)
                ? context.lineage().excerptFor(answered == null ? Lineage.UNKNOWN : answered.lineage())
                : Lineage.UNKNOWN;
        peer.noteToldLineage(told);
        context.send(
                peer.seat,
                Lane.CONTROL,
                new Beacon(
                        context.settings.self().address(),
                        peer.seat,
                        context.process.id(),
                        context.now(),
                        answered == null ? 0 : answered.process(),
                        answered == null ? 0 : answered.sentAt(),
                        witness.flushedBootOf(peer),
                        report,
                        told));
    }

    private boolean mayDiffer(Peer peer) {
        boolean compared = announced != null
                && announced.diskCaughtUp()
                && peer.inTouch()
                && peer.inOurCluster()
                && peer.standing().diskCaughtUp()
                && Era.of(peer.report().disk().last().term())
                        == context.lineage().era();
        return !compared;
    }
}
