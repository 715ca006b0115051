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

/**
 * Decides which side gives way when nodes of two histories meet. A cluster that has grown prevails over the seats that it
 * grew from. With the same seats, the side that has a working majority prevails. Until then each side ignores the other.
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
        List<Peer> rivals = peers.heard().stream().filter(Peer::hasOtherHistory).toList();
        List<Member> working = rivals.stream()
                .filter(rival -> rival.standing().diskPhase().inGroup())
                .map(Peer::disk)
                .toList();
        for (Peer rival : rivals) {
            Configuration theirs = rival.report().disk().configuration();
            Lineage lineage = Objects.requireNonNull(rival.lastBeacon()).lineage();
            if (!hasSeat(theirs, context.name())) {
                continue;
            }
            if (theirs.contains(rival.disk()) && !hasSeat(own, rival.seat)) {
                return Optional.of(new Fork(beforeGrowth(rival.seat), lineage));
            }
            if (rival.standing().leadsDisk()
                    && theirs.hasQuorum(working::contains)
                    && theirs.voters().size() >= own.voters().size()) {
                return Optional.of(
                        new Fork(rival.seat + " leads a majority that has committed other entries", lineage));
            }
        }
        return Optional.empty();
    }

    static String beforeGrowth(String seat) {
        return "the data folder is from before the cluster grew to include " + seat;
    }

    private static boolean hasSeat(Configuration voters, String seat) {
        return voters.members().stream().anyMatch(member -> member.seat().equals(seat));
    }
}
