package io.twinlog.cluster.disklog;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.protocol.Generations;
import io.twinlog.raft.Member;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cluster for a disk that has none. The first seat by name founds one when every listed seat is there and blank,
 * and no cluster has come looking for it for a while;
 * the others, and any later stranger, take the bootstrap configuration from whoever has it. So a crash half way loses nothing: either the
 * bootstrap configuration reached a disk and spreads from there, or it was never told.
 */
final class Bootstrap {
    private final ClusterContext context;
    private final Peers peers;
    private final FlushCounter flushCounter;
    private long listeningSince = Long.MAX_VALUE;

    Bootstrap(ClusterContext context, Peers peers, FlushCounter flushCounter) {
        this.flushCounter = flushCounter;
        this.context = context;
        this.peers = peers;
    }

    /** The bootstrap configuration that this disk should take now, if any. */
    @Nullable
    BootstrapConfig find(DiskIdentity identity, long restoredEpoch) {
        listeningSince = Math.min(listeningSince, context.now());
        List<Peer> hosts =
                peers.heard().stream().filter(peer -> mayJoin(peer, identity)).toList();
        if (!hosts.isEmpty()) {
            return hosts.stream()
                    .filter(Peer::inTouch)
                    .findFirst()
                    .map(peer -> peer.report().bootstrapConfig())
                    .orElse(null);
        }
        List<Seat> seats = context.settings.seats();
        if (!seats.getFirst().name().equals(context.name())
                || context.now() - listeningSince < context.intervals.silence()
                || !obstacle(identity).isEmpty()) {
            return null;
        }
        List<Member> founders = Stream.concat(
                        Stream.of(new Member(context.name(), identity.diskId())),
                        peers.seated().stream().map(Peer::disk))
                .toList();
        context.levels.adopt(
                peers.seated().stream().mapToInt(Peer::highestLevel).reduce(context.levels.highest(), Math::min));
        // A restored cluster is a primary, even if its backup is a standby's.
        long firstEpoch = identity.restoredFrom() == 0
                ? 1
                : Generations.raise(Era.nextNumber(peers, flushCounter), restoredEpoch + 1);
        return new BootstrapConfig(
                context.newId(), context.newId(), seats, founders, identity.restoredFrom(), firstEpoch);
    }

    /** Our list of seats may be from before the cluster grew, so a node that lists us counts as much as one that we list. */
    private boolean mayJoin(Peer peer, DiskIdentity identity) {
        BootstrapConfig theirs = peer.report().bootstrapConfig();
        return theirs != null
                && (peers.seated().contains(peer)
                        || peer.report().config().allSeats().contains(context.name()))
                // A restored folder must not be drawn into the cluster that it is meant to replace, which may have
                // begun with the same backup.
                && (identity.restoredFrom() == 0
                        || theirs.founders().contains(new Member(context.name(), identity.diskId())));
    }

    /** What stands in the way of founding a cluster; empty if nothing does. */
    String obstacle(DiskIdentity identity) {
        if (!identity.mayFound()) {
            return "this node's disk was set aside, and no node of its cluster has been heard";
        }
        List<Peer> others = peers.seated();
        List<String> absent = others.stream()
                .filter(peer -> !peer.inTouch() || peer.standing().diskPhase() == DiskPhase.OPENING)
                .map(peer -> peer.seat)
                .toList();
        if (!absent.isEmpty()) {
            return "founding a cluster needs every seat, and " + String.join(", ", absent) + " did not answer yet";
        }
        for (Peer peer : others) {
            if (peer.standing().diskPhase() != DiskPhase.BLANK || peer.report().bootstrapConfig() != null) {
                return "no cluster can be founded, because " + peer.seat + " has belonged to one"
                        + (identity.restoredFrom() == 0
                                ? ""
                                : ". Restore its folder too, or start this node on an empty folder to join it");
            }
            if (!peer.report().config().allSeats().equals(context.config().allSeats())) {
                return "no cluster can be founded, because " + peer.seat + " was started with other seats";
            }
            if (peer.report().disk().restoredFrom() != identity.restoredFrom()) {
                return "no cluster can be founded, because " + peer.seat
                        + " and this node were not restored from one backup";
            }
        }
        String clocks = identity.restoredFrom() == 0 ? "" : Era.obstacle(peers);
        return clocks.isEmpty() ? "" : clocks + " when you start one of the nodes";
    }
}
