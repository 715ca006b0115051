package io.twinlog.cluster.roles;

import io.twinlog.cluster.disklog.DiskReplica;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.NodeReport;
import io.twinlog.cluster.messages.PeerCodec;
import io.twinlog.cluster.messages.PeerMessage.Beacon;
import io.twinlog.ports.FeatureLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Raises the folders of a stopped cluster to {@link FeatureLevel#LOWEST_LIVE}. They have no leader until then, so any seat may do it.
 *
 * <p>Folders of release 0.4 or earlier have no lineage, so a fork shows only if they are compared before any of them goes on. They wait
 * for every seat, and one that comes too late is not judged at all: it rejoins empty. See journal/feature-level.md.
 */
final class FolderMigration {
    private final ClusterContext context;
    private final Peers peers;
    private final DiskReplica disk;
    private final Supplier<List<String>> declaredLost;
    /** By seat, the process that was last heard with a folder that had no lineage. */
    private final Map<String, Long> fellows = new HashMap<>();

    private long waitingSince = Long.MAX_VALUE;
    private long migratedSince = Long.MAX_VALUE;
    private long stoppedSince = Long.MAX_VALUE;

    FolderMigration(ClusterContext context, Peers peers, DiskReplica disk, Supplier<List<String>> declaredLost) {
        this.context = context;
        this.peers = peers;
        this.disk = disk;
        this.declaredLost = declaredLost;
        context.levels.screenWith(this::admits);
    }

    /** The rise shuts older nodes out for good, so it waits until their cluster has stopped. A silent seat may be one of them. */
    void review() {
        if (context.levels.isLive() || context.clusterId() == 0) {
            return;
        }
        waitingSince = Math.min(waitingSince, context.now());
        List<String> absent = absent();
        boolean stopped = !context.levels.hearsOldSeat()
                && !anyoneIsLed()
                && context.newestConfig().hasMajority(seat -> !absent.contains(seat));
        stoppedSince = stopped ? Math.min(stoppedSince, context.now()) : Long.MAX_VALUE;
        boolean mayGoOn = lacksLineage()
                ? declaredLost.get().containsAll(absent)
                : absent.isEmpty() || LevelRaiser.hasSettled(context, stoppedSince);
        if (stopped && mayGoOn) {
            context.levels.adopt(FeatureLevel.LOWEST_LIVE);
        }
    }

    /** Whether a majority is here, and no older release runs. Clients are then let in, so that an operator can end a wait. */
    boolean hasBegun() {
        return stoppedSince != Long.MAX_VALUE;
    }

    private boolean lacksLineage() {
        return context.levels.current() < FeatureLevel.RELEASE_0_5;
    }

    /** A seat is present once it has read its folder, and has heard that this node has read its own. */
    private List<String> absent() {
        return context.newestConfig().allSeats().stream()
                .filter(seat -> !seat.equals(context.name()) && !isPresent(peers.get(seat)))
                .toList();
    }

    private boolean isPresent(Peer peer) {
        return peer.heard() && peer.hasOurBootstrapConfig() && peer.answeredAfter() >= waitingSince;
    }

    /** The seats that must come, or be declared lost. */
    List<String> awaited() {
        boolean waits = lacksLineage() && context.now() - context.intervals.silence() > waitingSince;
        return waits && !context.levels.hearsOldSeat() && migratedSince == Long.MAX_VALUE ? absent() : List.of();
    }

    /**
     * Whether a message may be read, and its level adopted. A folder without a lineage follows a seat that it was present with.
     * Any other is given time to find a leader, and is followed only if it cannot do without this one, and can use it.
     */
    private boolean admits(PeerCodec.Envelope envelope) {
        if (!lacksLineage() || envelope.clusterId() == 0) {
            return true;
        }
        boolean isMigrated = envelope.level() >= FeatureLevel.RELEASE_0_5;
        if (!isMigrated && envelope.message() instanceof Beacon beacon) {
            fellows.put(envelope.from(), beacon.process());
        }
        if (!isMigrated || !disk.lacksLineage()) {
            return true;
        }
        if (!(envelope.message() instanceof Beacon beacon)) {
            return false;
        }
        if (NodeReport.decode(beacon.report()).memoryLed() || anyoneIsLed()) {
            disk.rejoinEmpty();
            return true;
        }
        migratedSince = Math.min(migratedSince, context.now());
        if (Objects.equals(fellows.get(envelope.from()), beacon.process())) {
            return true;
        } else if (!LevelRaiser.hasSettled(context, migratedSince)) {
            return false;
        }
        // No folder without a lineage has an era, so this one was begun without it.
        if (beacon.lineage().era() > 0 && peers.get(envelope.from()).showsOtherHistory(beacon)) {
            disk.rejoinEmpty();
        }
        return true;
    }

    private boolean anyoneIsLed() {
        return peers.heard().stream()
                .anyMatch(peer -> peer.hasOurBootstrapConfig() && peer.report().memoryLed());
    }
}
