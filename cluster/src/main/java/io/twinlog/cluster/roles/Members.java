package io.twinlog.cluster.roles;

import io.twinlog.cluster.disklog.DiskMember;
import io.twinlog.cluster.disklog.DiskReplica;
import io.twinlog.cluster.disklog.Era;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.membership.RaftGroup;
import io.twinlog.cluster.memorylog.EpochTables;
import io.twinlog.cluster.memorylog.MemoryFetch;
import io.twinlog.cluster.memorylog.MemoryMember;
import io.twinlog.cluster.messages.Epoch;
import io.twinlog.ports.NodeLog;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** A seated node's members of the two logs, either of which may be missing, and what they know of who leads. */
final class Members {
    private static final Logger LOG = NodeLog.of(Members.class);

    private final ClusterContext context;
    private final Peers peers;
    private final DiskReplica disk;
    private final EpochTables tables;
    private @Nullable MemoryMember memory;

    Members(ClusterContext context, Peers peers, DiskReplica disk, EpochTables tables) {
        this.context = context;
        this.peers = peers;
        this.disk = disk;
        this.tables = tables;
    }

    /** Runs both, and returns the time at which either next has work. */
    long poll() {
        long next = disk.poll();
        followEpoch();
        if (memory != null) {
            next = Math.min(next, memory.poll());
        }
        // Applying one log may have proposed to the other.
        RaftGroup diskGroup = diskGroup();
        return diskGroup == null ? next : Math.min(next, diskGroup.deadline());
    }

    /** Each epoch has a memory log of its own, and so a new member. */
    void followEpoch() {
        Epoch epoch = context.config().epoch();
        if (epoch.number() > tables.epoch()) {
            if (memory == null) {
                LOG.info("{} joins epoch {}", context.name(), epoch.number());
            } else {
                LOG.warn("The memory tables are reset for epoch {}, because {}", epoch.number(), epoch.cause());
            }
            memory = new MemoryMember(context, peers, tables, epoch);
            tables.beginEpoch(epoch);
        }
    }

    @Nullable
    MemoryMember memory() {
        return memory;
    }

    /** The copy of the memory tables that is under way. */
    @Nullable
    MemoryFetch fetch() {
        return memory == null ? null : memory.fetch();
    }

    @Nullable
    RaftGroup diskGroup() {
        DiskMember member = disk.member();
        return member == null ? null : member.group;
    }

    @Nullable
    RaftGroup memoryGroup() {
        return memory == null ? null : memory.group;
    }

    List<RaftGroup> groups() {
        return Stream.of(diskGroup(), memoryGroup()).filter(Objects::nonNull).toList();
    }

    boolean up() {
        return memory != null && memory.up();
    }

    boolean following() {
        return memory != null && memory.following();
    }

    boolean memoryLed() {
        return memory != null && memory.group.raft.leader() != null;
    }

    /** Whether one node is known to lead both logs, in an epoch that no new era is about to end. */
    boolean led() {
        RaftGroup diskGroup = diskGroup();
        return memory != null
                && lockManager().equals(memory.group.leaderSeat())
                && (diskGroup == null || !Era.outranks(diskGroup.raft.term(), tables.epoch()));
    }

    @Nullable
    String leaderOfBoth() {
        RaftGroup diskGroup = diskGroup();
        String leader = memory == null ? null : memory.group.leaderSeat();
        return diskGroup != null && Objects.equals(leader, diskGroup.leaderSeat()) ? leader : null;
    }

    /** The disk leader is, or is about to be, the lock manager, once the memory log has a leader at all. */
    String lockManager() {
        return memory == null || memory.group.leaderSeat() == null ? "" : Objects.requireNonNullElse(diskLeader(), "");
    }

    @Nullable
    String diskLeader() {
        RaftGroup group = diskGroup();
        if (group != null && group.isVoter()) {
            return group.leaderSeat();
        }
        return peers.present().stream()
                .filter(peer -> peer.standing().leadsDisk())
                .map(peer -> peer.seat)
                .findFirst()
                .orElse(group == null ? null : group.leaderSeat());
    }
}
