package io.twinlog.core.cluster.roles;

import io.twinlog.core.cluster.disk.DiskMember;
import io.twinlog.core.cluster.disk.DiskSide;
import io.twinlog.core.cluster.membership.Context;
import io.twinlog.core.cluster.membership.Levels;
import io.twinlog.core.cluster.membership.Peer;
import io.twinlog.core.cluster.membership.Peers;
import io.twinlog.core.port.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The disk leader's decision to raise the feature level. Every seat must answer, and every seat, joiner and read replica
 * must be able to follow. Replicas are known only by their pulls, so this must hold for long enough that one whose source
 * has just restarted has found another.
 *
 * <p>An era cannot wait for that. Its first entry needs the level, and a node that knows no eras must not come back into one.
 */
final class LevelRaiser {
    private static final int SETTLING_PATIENCES = 3;

    private final Context context;
    private final Peers peers;
    private final DiskSide disk;
    private int candidate;
    private long candidateSince;

    LevelRaiser(Context context, Peers peers, DiskSide disk) {
        this.context = context;
        this.peers = peers;
        this.disk = disk;
    }

    void review() {
        DiskMember member = disk.member();
        Levels levels = context.levels;
        if (member != null && member.inCharge() && member.awaitsEra() && peers.allKnowEras()) {
            raiseTo(FeatureLevel.RELEASE_0_5);
        }
        int possible = member != null && member.inCharge() && levels.current() < levels.highest()
                ? others().mapToInt(LevelRaiser::levelBehind).reduce(levels.highestWithPullers(), Math::min)
                : FeatureLevel.LOWEST;
        if (possible != candidate) {
            candidate = possible;
            candidateSince = context.now();
        }
        boolean settled = context.now() - candidateSince >= SETTLING_PATIENCES * context.pace.patience();
        if (settled && possible > levels.current()) {
            raiseTo(possible);
        }
    }

    private void raiseTo(int level) {
        disk.storeLevel(level, () -> context.levels.adopt(level));
    }

    List<String> heldBackBy() {
        int level = context.levels.current();
        List<String> names = new ArrayList<>(context.levels.olderPullers());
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
