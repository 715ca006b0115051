package io.twinlog.server.cluster;

import io.twinlog.raft.Member;
import io.twinlog.raft.Progress;
import io.twinlog.raft.Raft;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings both leaderships to one healthy node. The memory log's follows the disk log's, and the disk log's moves only
 * when its holder is stopping, has a stalled disk, or cannot have the memory log.
 */
final class HandOvers {
    private static final Logger LOG = LoggerFactory.getLogger(HandOvers.class);

    private final Context context;
    private final Peers peers;
    /** Since when this node has led the disk log while another led the memory log. */
    private long apartSince = Long.MAX_VALUE;

    private long nextAttemptAt;

    HandOvers(Context context, Peers peers) {
        this.context = context;
        this.peers = peers;
    }

    void followDiskLeader(Group memory, @Nullable String diskLeader) {
        if (diskLeader == null || diskLeader.equals(context.name()) || memory.raft.isHandingOver()) {
            return;
        }
        Peer peer = peers.get(diskLeader);
        if (peer.heard()
                && !peer.standing().stopping()
                && votes(memory, peer.process()).isPresent()) {
            LOG.debug("The memory log's leadership follows the disk log's");
            memory.raft.handOver(peer.process());
        }
    }

    void reviewDiskLeadership(DiskMember disk, Standing own) {
        long now = context.now();
        // Across a partition, we may know of the memory log's leader only from those who hear us both.
        boolean ledElsewhere =
                anyone(peer -> peer.standing().leadsMemory() || peer.report().memoryLed());
        apartSince = own.leadsDisk() && !own.leadsMemory() && ledElsewhere ? Math.min(apartSince, now) : Long.MAX_VALUE;
        String reason = own.leadsDisk() ? reasonToLeave(own) : null;
        if (reason == null || now < nextAttemptAt || disk.group.raft.isHandingOver()) {
            return;
        }
        successor(disk).ifPresent(successor -> {
            LOG.info("{} hands the lead to {}, because {}", context.name(), successor.seat, reason);
            disk.group.raft.handOver(successor.disk());
            // Nothing commits during an attempt, so those that fail must be rare.
            nextAttemptAt = own.stopping() ? now : now + context.pace.patience();
        });
    }

    /** Whether some other node could be the lock manager. */
    boolean anyoneFit() {
        return peers.present().stream().anyMatch(this::fit);
    }

    private @Nullable String reasonToLeave(Standing own) {
        if (own.stopping()) {
            return "it is stopping";
        }
        if (!own.diskHealthy()) {
            return "its disk is stalled";
        }
        boolean hopeless = (!own.up() || !own.memoryWhole())
                && anyone(peer -> peer.standing().leadsMemory());
        if (hopeless || context.now() - apartSince > 2 * context.pace.silence()) {
            return "it cannot lead the memory log";
        }
        return null;
    }

    private Optional<Peer> successor(DiskMember disk) {
        Raft raft = disk.group.raft;
        // With every disk stalled or slow, a successor would be no better. One that soon flushed what we could not, is.
        long proof =
                disk.logStalled() ? Math.min(raft.durableIndex() + 1, raft.log().lastIndex()) : 0;
        if (disk.logStalled() && !majorityFlushed(raft, proof)) {
            return Optional.empty();
        }
        return peers.present().stream()
                .filter(this::fit)
                .filter(peer -> proof == 0 || disk.logStuck() || peer.standing().diskQuick())
                .filter(peer -> votes(disk.group, peer.disk())
                        .filter(progress -> progress.acknowledged() >= proof)
                        .isPresent())
                .max(Comparator.comparing((Peer peer) -> peer.standing().leadsMemory())
                        .thenComparing(peer -> peer.report().memoryLed())
                        .thenComparing(peer -> votes(disk.group, peer.disk())
                                .map(Progress::acknowledged)
                                .orElse(0L)));
    }

    /** An election needs a majority of disks that flush. Without one, handing over would stop memory transactions too. */
    private static boolean majorityFlushed(Raft raft, long index) {
        List<Member> flushed = raft.progress().stream()
                .filter(progress -> progress.acknowledged() >= index)
                .map(Progress::member)
                .toList();
        return raft.log().configuration().hasQuorum(flushed::contains);
    }

    private boolean anyone(Predicate<Peer> matches) {
        return peers.present().stream().filter(Peer::inOurEpoch).anyMatch(matches);
    }

    private boolean fit(Peer peer) {
        Standing standing = peer.standing();
        return peer.inOurEpoch()
                && standing.up()
                && standing.memoryWhole()
                && standing.diskHealthy()
                && standing.diskCaughtUp()
                && !standing.stopping();
    }

    private static Optional<Progress> votes(Group group, Member member) {
        return group.responsive(member)
                .filter(_ -> group.raft.log().configuration().voters().contains(member));
    }
}
