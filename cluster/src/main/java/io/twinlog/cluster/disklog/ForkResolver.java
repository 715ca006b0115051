package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Decides which side gives way when nodes of two histories meet. A cluster that has grown prevails over the seats that it
 * grew from, and a working majority prevails over any former seats, even if those have begun an {@link Era}. With the same
 * seats, the side that has a working majority prevails. If both have changed their seats, {@link RivalHistories}
 * decides. Until then each side ignores the other.
 *
 * <p>Nobody gives way to a majority that is all old copies. The later states of those disks may still exist, and with them
 * the history that this node belongs to.
 */
final class ForkResolver {
    private final ClusterContext context;
    private final Peers peers;
    private final Witness witness;
    private final RivalHistories rivalHistories;
    /** The disks of another history that were found to be old copies. Their later boots would hide that. */
    private final Set<Member> exposed = new TreeSet<>();

    ForkResolver(ClusterContext context, Peers peers, Witness witness, RivalHistories rivalHistories) {
        this.rivalHistories = rivalHistories;
        this.witness = witness;
        this.context = context;
        this.peers = peers;
    }

    /** The fork at which this node must give way, if there is one. */
    Optional<Fork> find(Configuration own) {
        List<Peer> rivals = peers.heard().stream()
                .filter(peer -> peer.hasOtherHistory() || isFromBeforeOurEra(peer))
                .toList();
        rivals.stream()
                .filter(Peer::hasOtherHistory)
                .filter(witness::sawMoreOf)
                .map(Peer::disk)
                .forEach(exposed::add);
        exposed.retainAll(own.members());
        List<Peer> leaders = workingLeaders(rivals).toList();
        for (Peer rival : rivals) {
            Configuration theirs = rival.report().disk().configuration();
            Lineage lineage = Objects.requireNonNull(rival.lastBeacon()).lineage();
            // Most of its majority may be unknown here, and out of earshot. That it keeps up shows that there is one.
            boolean works = rival.standing().diskCaughtUp();
            if (rival.isRival()) {
                if (rivalHistories.mustGiveWayTo(rival)) {
                    return Optional.of(new Fork(
                            "both histories have changed their seats, and that of " + rival.seat + " prevails",
                            lineage));
                }
                continue;
            }
            if (rival.hasSeatsThatWeLack() && works) {
                boolean grew = !hasSeat(own, rival.seat);
                return Optional.of(new Fork(
                        grew
                                ? beforeGrowth(rival.seat)
                                : "the data folder is from before " + rival.seat + " changed the seats",
                        lineage));
            }
            if (lineage.era() != context.lineage().era() || rival.lacksOurSeats() || !hasSeat(theirs, context.name())) {
                continue;
            }
            if (theirs.contains(rival.disk()) && !hasSeat(own, rival.seat)) {
                return Optional.of(new Fork(beforeGrowth(rival.seat), lineage));
            }
            if (leaders.contains(rival)
                    && theirs.voters().size() >= own.voters().size()
                    && !own.hasQuorum(exposed::contains)) {
                return Optional.of(
                        new Fork(rival.seat + " leads a majority that has committed other entries", lineage));
            }
        }
        return Optional.empty();
    }

    /** The seats that run another history on old copies of their disks, if they are a majority. */
    List<String> oldMajority() {
        List<String> seats = peers.heard().stream()
                .filter(peer -> peer.hasOtherHistory() && exposed.contains(peer.disk()))
                .map(peer -> peer.seat)
                .toList();
        return context.config().hasMajority(seats::contains) ? seats : List.of();
    }

    /** Those that lead a majority of these very nodes. */
    static Stream<Peer> workingLeaders(List<Peer> side) {
        List<Member> working = side.stream()
                .filter(peer -> peer.standing().diskPhase().inGroup())
                .map(Peer::disk)
                .toList();
        return side.stream()
                .filter(peer -> peer.standing().leadsDisk()
                        && peer.report().disk().configuration().hasQuorum(working::contains));
    }

    private boolean isFromBeforeOurEra(Peer peer) {
        return peer.hasOurBootstrapConfig()
                && Era.of(peer.report().diskTestimony().term())
                        < context.lineage().era();
    }

    static String beforeGrowth(String seat) {
        return "the data folder is from before the cluster grew to include " + seat;
    }

    private static boolean hasSeat(Configuration voters, String seat) {
        return voters.members().stream().anyMatch(member -> member.seat().equals(seat));
    }
}
