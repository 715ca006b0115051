package io.twinlog.core.cluster.disk;

import io.twinlog.core.cluster.membership.Context;
import io.twinlog.core.cluster.membership.Peer;
import io.twinlog.core.cluster.membership.Peers;
import io.twinlog.core.cluster.messages.Lineage;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides which side gives way when nodes of two histories meet. A cluster that has grown prevails over the seats that it
 * grew from, and a working majority prevails over any former seats, even if those have begun an {@link Era}. With the same
 * seats, the side that has a working majority prevails. Until then each side ignores the other.
 */
final class Rivals {
    private final Context context;
    private final Peers peers;

    Rivals(Context context, Peers peers) {
        this.context = context;
        this.peers = peers;
    }

    /** The fork at which this node must give way, if there is one. */
    Optional<Fork> find(Configuration own) {
        List<Peer> rivals = peers.heard().stream()
                .filter(peer -> peer.hasOtherHistory() || isFromBeforeOurEra(peer))
                .toList();
        List<Peer> leaders = workingLeaders(rivals).toList();
        for (Peer rival : rivals) {
            Configuration theirs = rival.report().disk().configuration();
            Lineage lineage = Objects.requireNonNull(rival.lastBeacon()).lineage();
            // Most of its majority may be unknown here, and out of earshot. That it keeps up shows that there is one.
            if (rival.hasSeatsThatWeLack()
                    && !rival.lacksOurSeats()
                    && rival.standing().diskCaughtUp()) {
                boolean grew = !hasSeat(own, rival.seat);
                return Optional.of(new Fork(
                        grew
                                ? beforeGrowth(rival.seat)
                                : "the data folder is from before " + rival.seat + " changed the seats",
                        lineage));
            }
            if (lineage.era() != context.lineage().era()
                    || (rival.lacksOurSeats() && !rival.hasSeatsThatWeLack())
                    || !hasSeat(theirs, context.name())) {
                continue;
            }
            if (theirs.contains(rival.disk()) && !hasSeat(own, rival.seat)) {
                return Optional.of(new Fork(beforeGrowth(rival.seat), lineage));
            }
            if (leaders.contains(rival)
                    && theirs.voters().size() >= own.voters().size()) {
                return Optional.of(
                        new Fork(rival.seat + " leads a majority that has committed other entries", lineage));
            }
        }
        return Optional.empty();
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
        return peer.hasOurCharter()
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
