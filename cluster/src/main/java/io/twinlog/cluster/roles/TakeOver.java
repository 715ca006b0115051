package io.twinlog.cluster.roles;

import io.twinlog.cluster.disklog.DiskMember;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.NodeState;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Member;
import io.twinlog.raft.Raft;
import java.util.List;
import org.slf4j.Logger;

/**
 * Deposes a leader whose disk is unwell and that cannot hand over, because it cannot reach or feed enough followers. An
 * election that cannot flush would stop memory transactions too, so the followers first try their own disks.
 */
final class TakeOver {
    private static final Logger LOG = NodeLog.of(TakeOver.class);
    /** Time for a hand-over, and then for a trial write to stall and be reported. */
    private static final int WAIT_PATIENCES = 3;

    private final ClusterContext context;
    private final Peers peers;
    private long wellLedAt;
    private long triedAt;

    TakeOver(ClusterContext context, Peers peers) {
        this.context = context;
        this.peers = peers;
        this.wellLedAt = context.now();
    }

    void review(DiskMember disk, NodeState own) {
        long now = context.now();
        String leader = disk.group.leaderSeat();
        boolean unwell = leader != null && !own.leadsDisk() && leadsUnwell(peers.get(leader));
        if ((leader != null && !unwell) || !own.diskHealthy()) {
            wellLedAt = now;
            return;
        }
        if (now - Math.max(wellLedAt, triedAt) > context.intervals.patience()) {
            triedAt = now;
            disk.tryWrite();
        }
        long wait = WAIT_PATIENCES * context.intervals.patience()
                + context.settings.timing().diskStall().toNanos();
        Raft raft = disk.group.raft;
        if (unwell && now - wellLedAt > wait && own.diskQuick() && workingDisksCanElect(raft)) {
            LOG.warn("{} calls an election, because the disk of {} is stalled", context.name(), leader);
            wellLedAt = now;
            raft.advanceTerm(raft.term() + 1);
            raft.standFirst();
        }
    }

    private static boolean leadsUnwell(Peer peer) {
        return peer.heard() && peer.standing().leadsDisk() && !peer.standing().diskHealthy();
    }

    private boolean workingDisksCanElect(Raft raft) {
        List<Member> working = peers.present().stream()
                .filter(peer -> peer.inTouch()
                        && peer.standing().diskHealthy()
                        && peer.standing().diskQuick())
                .map(Peer::disk)
                .toList();
        return raft.log().configuration().hasQuorum(member -> member.equals(raft.self()) || working.contains(member));
    }
}
