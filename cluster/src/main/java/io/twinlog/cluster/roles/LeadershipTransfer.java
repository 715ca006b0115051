package io.twinlog.cluster.roles;

import io.twinlog.cluster.Succession;
import io.twinlog.cluster.disklog.DiskMember;
import io.twinlog.cluster.health.SlowLeaderDetector;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.membership.RaftGroup;
import io.twinlog.cluster.messages.NodeState;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Member;
import io.twinlog.raft.Position;
import io.twinlog.raft.Progress;
import io.twinlog.raft.Raft;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Brings both leaderships to one healthy node. The memory log's follows the disk log's, and the disk log's moves only
 * when its holder is stopping, has a stalled or damaged disk or a sick machine, withholds a table, or cannot have the memory log.
 */
final class LeadershipTransfer {
    private static final Logger LOG = NodeLog.of(LeadershipTransfer.class);

    private final ClusterContext context;
    private final Peers peers;
    private final SlowLeaderDetector healthCheck;
    /** Since when this node has led the disk log while others keep leading the memory log. */
    private long apartSince = Long.MAX_VALUE;

    private long apartAt = Peer.NEVER;
    /** The entry that was proposed to try the other disks, during this stall. */
    private Position trial = Position.START;

    /** The seats that serve the tables which this one withholds. */
    private List<String> better = List.of();

    private long nextAttemptAt;
    private long deferredAt = Long.MAX_VALUE;
    private @Nullable String heir;
    private long heirUntil = Peer.NEVER;

    LeadershipTransfer(ClusterContext context, Peers peers, SlowLeaderDetector healthCheck) {
        this.context = context;
        this.peers = peers;
        this.healthCheck = healthCheck;
    }

    void yieldTo(List<String> seats) {
        better = seats;
    }

    void followDiskLeader(RaftGroup memory, @Nullable String diskLeader) {
        if (diskLeader == null || diskLeader.equals(context.name()) || memory.raft.isHandingOver()) {
            return;
        }
        Peer peer = peers.get(diskLeader);
        if (peer.heard()
                && !peer.standing().stopping()
                // A sick node hands over both logs at once, and the disk log's election takes longer.
                && !peer.isSick()
                && votes(memory, peer.process()).isPresent()) {
            LOG.debug("The memory log's leadership follows the disk log's");
            memory.raft.handOver(peer.process());
        }
    }

    void reviewDiskLeadership(DiskMember disk, @Nullable RaftGroup memory, NodeState own, boolean damaged) {
        long now = context.now();
        boolean commitsInMemory = memory != null && memory.raft.isEstablishedLeader();
        // Across a partition, we may know of the memory log's leader only from those who hear us both.
        boolean ledElsewhere =
                anyone(peer -> peer.standing().leadsMemory() || peer.report().memoryLed());
        boolean apart = own.leadsDisk() && !own.leadsMemory() && ledElsewhere;
        if (apart) {
            apartSince = Math.min(apartSince, now);
            apartAt = now;
        } else if (!own.leadsDisk() || commitsInMemory || now - apartAt > context.intervals.patience()) {
            // Leading the memory log is not enough without commits, because a node whose entries cannot get through
            // wins it again and again.
            apartSince = Long.MAX_VALUE;
        }
        if (apart && memory != null && now - apartSince > context.intervals.heartbeat()) {
            deposeIfSick(memory);
        }
        if (own.diskHealthy()) {
            trial = Position.START;
        }
        String trouble = own.leadsDisk() ? reasonToLeave(own, apart ? now - apartSince : 0) : null;
        boolean yields = trouble == null && own.leadsDisk() && (damaged || !better.isEmpty()) && majorityCanFlush();
        String reason = !yields ? trouble : damaged ? "its disk is damaged" : "it withholds a table";
        if (now < nextAttemptAt || disk.group.raft.isHandingOver()) {
            return;
        }
        if (reason == null) {
            if (memory != null) {
                leaveIfSick(disk.group, memory);
            }
            return;
        }
        successor(
                        disk,
                        peer -> !yields
                                || (!peer.report().vouching().damaged() && (damaged || better.contains(peer.seat))))
                .filter(_ -> own.diskHealthy() || electionCanFinish(disk))
                .ifPresent(successor -> {
                    trial = Position.START;
                    Coverage.LEAD_HANDED_OVER.mark();
                    LOG.info("{} hands the lead to {}, because {}", context.name(), successor.seat, reason);
                    // A node that is stopping gives up both logs at once. That is safe because the others do not hand
                    // the memory log back to it.
                    begin(successor, disk.group, own.stopping() ? memory : null);
                    // Nothing commits during a hand-over, so one that fails is not tried again at once.
                    nextAttemptAt = own.stopping() ? now : now + context.intervals.patience();
                });
    }

    /**
     * For a disk leader that is about to reset the memory tables. If it has just started, it first tries for a moment to give
     * the lead to a node that kept running, whose code is compiled. Returns whether it is still trying.
     */
    boolean defersToSurvivor(DiskMember disk, NodeState own) {
        List<Peer> survivors = peers.present().stream()
                .filter(peer -> peer.inOurEpoch()
                        && peer.standing().up()
                        && peer.standing().diskHealthy())
                .toList();
        if (own.up() || survivors.isEmpty()) {
            return false;
        }
        deferredAt = Math.min(deferredAt, context.now());
        if (context.now() - deferredAt >= context.intervals.silence()) {
            return false;
        }
        if (!disk.group.raft.isHandingOver()) {
            successor(disk, survivors::contains).ifPresent(successor -> {
                LOG.info("{} hands the lead to {}, which has kept running", context.name(), successor.seat);
                begin(successor, disk.group, null);
            });
        }
        return true;
    }

    /** Hands over both logs at once if this machine is sick, because it would be slow to take a second step. */
    private void leaveIfSick(RaftGroup disk, RaftGroup memory) {
        SlowLeaderDetector.Symptom symptom = healthCheck.symptom();
        if (symptom == null || !majorityCanFlush()) {
            return;
        }
        peers.present().stream()
                .filter(peer -> fit(peer) && peer.standing().memoryCaughtUp() && healthCheck.wouldCure(peer))
                .filter(peer -> votes(disk, peer.disk()).isPresent()
                        && votes(memory, peer.process()).isPresent())
                .max(Comparator.comparing((Peer peer) -> peer.standing().diskQuick())
                        .thenComparing(peer -> !peer.isOnProbation())
                        .thenComparing(peer -> !peer.wasSick())
                        // Only a slow link makes it matter who has the most. Otherwise an heir is best, being warm.
                        .thenComparing(peer -> memory.control().isQueued() ? acknowledged(memory, peer.process()) : 0)
                        .thenComparing(
                                peer -> peer.seat,
                                Succession.orderAfter(context.name()).reversed()))
                .ifPresent(successor -> {
                    Coverage.LEAD_HANDED_OVER.mark();
                    LOG.warn("{} hands the lead to {}, because {}", context.name(), successor.seat, symptom.words);
                    begin(successor, disk, memory);
                    nextAttemptAt = context.now() + context.intervals.patience();
                });
    }

    /** A sick node may need many seconds to send the end of its log. What it has not committed can be done again. */
    private void deposeIfSick(RaftGroup memory) {
        String leader = memory.leaderSeat();
        if (leader != null && peers.get(leader).isSick()) {
            memory.raft.advanceTerm(memory.raft.term() + 1);
            memory.raft.standFirst();
        }
    }

    /** The seat that this node has just begun to hand the lead to, or null. */
    @Nullable
    String heir() {
        return context.now() < heirUntil ? heir : null;
    }

    private void begin(Peer successor, RaftGroup disk, @Nullable RaftGroup memory) {
        disk.raft.handOver(successor.disk());
        if (memory != null) {
            memory.raft.handOver(successor.process());
        }
        heir = successor.seat;
        heirUntil = context.now() + context.intervals.silence();
    }

    /** Whether some other node could be the lock manager. */
    boolean anyoneFit() {
        return peers.present().stream().anyMatch(this::fit);
    }

    private @Nullable String reasonToLeave(NodeState own, long apartNanos) {
        if (own.stopping()) {
            return "it is stopping";
        }
        if (!own.diskHealthy()) {
            return "its disk is stalled";
        }
        boolean hopeless = (!own.up() || !own.memoryWhole())
                && anyone(peer -> peer.standing().leadsMemory());
        if (hopeless
                || apartNanos - 4 * context.timeouts.roundTrip()
                        > 2 * (anyone(Peer::isSick) ? context.intervals.patience() : context.intervals.silence())) {
            return "it cannot lead the memory log";
        }
        return null;
    }

    private Optional<Peer> successor(DiskMember disk, Predicate<Peer> wanted) {
        Raft raft = disk.group.raft;
        // With every disk stalled or slow, a successor would be no better. One that soon flushed what we could not, is.
        long proof =
                disk.logStalled() ? Math.min(raft.durableIndex() + 1, raft.log().lastIndex()) : 0;
        return peers.present().stream()
                .filter(this::fit)
                .filter(wanted)
                .filter(peer -> proof == 0 || disk.logStuck() || peer.standing().diskQuick())
                .filter(peer -> votes(disk.group, peer.disk())
                        .filter(progress -> progress.acknowledged() >= proof)
                        .isPresent())
                .max(Comparator.comparing((Peer peer) -> peer.standing().leadsMemory())
                        .thenComparing(peer -> !peer.wasSick())
                        .thenComparing(peer -> !peer.isOnProbation())
                        .thenComparing(peer -> peer.report().memoryLed())
                        .thenComparing(
                                peer -> peer.seat,
                                Succession.orderAfter(context.name()).reversed()));
    }

    /**
     * An election needs a majority of disks that flush. Without one, handing over would stop memory transactions too. So
     * a leader whose disk is unwell first sees a new entry committed.
     */
    private boolean electionCanFinish(DiskMember disk) {
        Raft raft = disk.group.raft;
        if (trial.term() != raft.term()) {
            trial = new Position(raft.proposeNothing(), raft.term());
        }
        // A disk that has just filled finishes a few more writes. Those are for an election that has already begun.
        List<String> accepting = peers.present().stream()
                .filter(peer -> !peer.report().diskRefuses())
                .map(peer -> peer.seat)
                .toList();
        return raft.log().commitIndex() >= trial.index()
                && context.config()
                        .hasMajority(seat -> seat.equals(context.name()) ? !disk.logStuck() : accepting.contains(seat));
    }

    private boolean majorityCanFlush() {
        List<String> healthy = peers.present().stream()
                .filter(peer -> peer.standing().diskHealthy())
                .map(peer -> peer.seat)
                .toList();
        return context.config().hasMajority(seat -> seat.equals(context.name()) || healthy.contains(seat));
    }

    private static long acknowledged(RaftGroup group, Member member) {
        return votes(group, member).map(Progress::acknowledged).orElse(0L);
    }

    private boolean anyone(Predicate<Peer> matches) {
        return peers.present().stream().filter(Peer::inOurEpoch).anyMatch(matches);
    }

    private boolean fit(Peer peer) {
        NodeState standing = peer.standing();
        return peer.inOurEpoch()
                && standing.up()
                && standing.memoryWhole()
                && standing.diskHealthy()
                && standing.diskCaughtUp()
                && !standing.stopping();
    }

    private static Optional<Progress> votes(RaftGroup group, Member member) {
        return group.responsive(member)
                .filter(_ -> group.raft.log().configuration().voters().contains(member));
    }
}
