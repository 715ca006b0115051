package io.twinlog.cluster.roles;

import io.twinlog.cluster.disklog.DiskMember;
import io.twinlog.cluster.disklog.DiskReplica;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.FeatureLevels;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.ports.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The disk leader's decision to raise the feature level. Every seat must answer, and every seat, joiner and read replica
 * must be able to follow. Replicas are known only by their pulls, so this must hold for long enough that one whose source
 * has just restarted has found another.
 */
final class LevelRaiser {
    private static final int SETTLING_PATIENCES = 3;

    private final ClusterContext context;
    private final Peers peers;
    private final DiskReplica disk;
    private int candidate;
    private long candidateSince;

    LevelRaiser(ClusterContext context, Peers peers, DiskReplica disk) {
        this.context = context;
        this.peers = peers;
        this.disk = disk;
    }

    void review() {
        DiskMember member = disk.member();
        FeatureLevels levels = context.levels;
        int possible = member != null && member.inCharge() && levels.current() < levels.highest()
                ? others().mapToInt(LevelRaiser::levelBehind).reduce(levels.highestWithPullers(), Math::min)
                : FeatureLevel.LOWEST;
        if (possible != candidate) {
            candidate = possible;
            candidateSince = context.now();
        }
        if (hasSettled(context, candidateSince) && possible > levels.current()) {
            disk.storeLevel(possible, () -> levels.adopt(possible));
        }
    }

    static boolean hasSettled(ClusterContext context, long since) {
        return context.now() - since >= SETTLING_PATIENCES * context.intervals.patience();
    }

    List<String> heldBackBy() {
        int level = context.levels.current();
        List<String> names = new ArrayList<>(context.levels.olderPullers());
        if (context.levels.isHeld()) {
            names.add("the schema of " + context.name());
        }
        others().filter(peer -> levelBehind(peer) <= level)
                .map(peer -> peer.heard() && peer.highestLevel() > level ? "a replica of " + peer.seat : peer.seat)
                .forEach(names::add);
        return level < context.levels.highest()
                ? names.stream().distinct().sorted().toList()
                : List.of();
    }

    private Stream<Peer> others() {
        return Stream.concat(peers.expected().stream(), peers.heard().stream()).distinct();
    }

    /** The highest level that a peer and its replicas are known to follow. */
    private static int levelBehind(Peer peer) {
        return peer.heard() ? peer.report().highestLevelWithPullers() : FeatureLevel.LOWEST;
    }
}
