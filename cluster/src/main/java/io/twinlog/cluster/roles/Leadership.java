package io.twinlog.cluster.roles;

import io.twinlog.cluster.disklog.DiskMember;
import io.twinlog.cluster.disklog.RivalHistories;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.memorylog.EpochTables;
import io.twinlog.cluster.memorylog.MemoryMember;
import io.twinlog.raft.Raft;
import org.jspecify.annotations.Nullable;

/** Numbers each unbroken stretch for which this node leads both logs; see {@link Logs#leadership}. */
final class Leadership {
    private record Tenure(long number, long epoch, Raft disk, long diskTerm, Raft memory, long memoryTerm) {}

    private final ClusterContext context;
    private final RivalHistories rivalHistories;
    private @Nullable Tenure tenure;
    private long tenures;

    Leadership(ClusterContext context, RivalHistories rivalHistories) {
        this.rivalHistories = rivalHistories;
        this.context = context;
    }

    /** Checked afresh on each call, since the engine may ask from within a callback. */
    long number(@Nullable DiskMember disk) {
        if (tenure != null
                && !(disk != null
                        && !rivalHistories.waits()
                        && disk.group.raft.equals(tenure.disk())
                        && tenure.epoch() == context.config().epoch().number()
                        && leads(tenure.disk(), tenure.diskTerm())
                        && leads(tenure.memory(), tenure.memoryTerm())
                        // A lock manager gives a copy only once its tail has committed, which may need the node that
                        // asks. So it steps down when it cannot commit.
                        && tenure.memory().canCommit())) {
            tenure = null;
        }
        return tenure == null ? 0 : tenure.number();
    }

    /** Begins a stretch once both logs are led here and fully applied. Returns whether it did. */
    boolean begin(DiskMember disk, MemoryMember memory, EpochTables tables) {
        Raft diskRaft = disk.group.raft;
        Raft memoryRaft = memory.group.raft;
        boolean begins = number(disk) == 0
                && !rivalHistories.waits()
                && leads(diskRaft, diskRaft.term())
                && leads(memoryRaft, memoryRaft.term())
                && memoryRaft.canCommit()
                && !disk.awaitsEra()
                && disk.applied() == diskRaft.log().lastIndex()
                && tables.applied() == memoryRaft.log().lastIndex()
                && disk.tables.header().config().epoch().number() == tables.epoch()
                && context.config().epoch().number() == tables.epoch();
        if (begins) {
            tenure = new Tenure(++tenures, tables.epoch(), diskRaft, diskRaft.term(), memoryRaft, memoryRaft.term());
        }
        return begins;
    }

    private static boolean leads(Raft raft, long term) {
        return raft.isLeader() && raft.term() == term && !raft.isHandingOver();
    }
}
