package io.twinlog.cluster.disklog;

import io.twinlog.cluster.DiskMachine;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.RaftGroup;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.raft.Ballot;
import io.twinlog.raft.Entry;
import io.twinlog.raft.Member;
import io.twinlog.raft.RaftLog;
import java.util.List;
import java.util.function.BooleanSupplier;

/** This node's member of the disk group, from one reading of its stores until they are replaced. */
public final class DiskMember {
    /** A flush of the tables, or a scan, is much more work than a flush of the log, so it may take this many times as long. */
    private static final int TABLE_STALL_FACTOR = 10;

    // A follower gathers up to this many small entries into one write of its tables.
    private static final int MOST_GATHERED = 64;
    private static final int LARGEST_GATHERED_BYTES = 16 << 10;

    public final RaftGroup group;
    public final DiskTables tables;
    private final ClusterContext context;
    private final DiskMachine machine;
    private final DiskLog log;
    private final Retention retention;
    private final LogEraser eraser;
    private final long firstEpoch;
    private final boolean rebooted;
    private boolean isBlank;

    /** How much of the log had been applied when the last flush of the tables began. */
    private long flushedBytes;

    private long gatheringUntil = Long.MIN_VALUE;

    DiskMember(
            ClusterContext context,
            DiskMachine machine,
            Member self,
            BootstrapConfig bootstrapConfig,
            DiskImage image,
            FlushCounter flushCounter,
            BooleanSupplier damaged) {
        this.context = context;
        this.machine = machine;
        this.firstEpoch = bootstrapConfig.firstEpoch();
        this.rebooted = flushCounter.emptyAtStart();
        this.isBlank = image.header() == null;
        this.flushedBytes = image.applied().bytes();
        this.retention = new Retention(context);
        this.tables = new DiskTables(context, machine, image, image.headerFor(bootstrapConfig));
        RaftLog entries = image.log(bootstrapConfig);
        this.log =
                new DiskLog(context, image, flushCounter, entries::commitIndex, this::touch, this::congested, damaged);
        this.eraser =
                new LogEraser(context, tables, log, image.holdsDroppedRows().orElseGet(machine::mayHaveDropped));
        long appliedTerm = image.applied().position().term();
        Ballot ballot = image.ballot().term() < appliedTerm ? new Ballot(appliedTerm, null) : image.ballot();
        this.group = new RaftGroup(context, RaftGroup.DISK_EPOCH, self, ballot, entries, log);
    }

    boolean mayBeCopied() {
        return machine.mayBeCopied();
    }

    public long applied() {
        return tables.applied().index();
    }

    /** Goes on from one that was found earlier, since the tables may be far behind the log. */
    Lineage lineage(Lineage earlier) {
        boolean usable = earlier.isKnown() && earlier.through() >= applied();
        return DiskTables.lineage(
                usable ? earlier : tables.header().lineage(tables.applied().position()), group.raft.log());
    }

    /** Whether the machine remembered nothing of this disk when the process started. */
    public boolean rebooted() {
        return rebooted;
    }

    long logStartIndex() {
        return log.archiveStart().index();
    }

    long flushCount() {
        return log.flushCount();
    }

    public boolean logStalled() {
        return log.stalled();
    }

    public boolean logStuck() {
        return log.stuck();
    }

    void logFailed() {
        log.noteFailure();
    }

    public boolean quick() {
        return log.quick();
    }

    boolean stalled() {
        long read = Math.max(
                context.ports.logStore().slowestReadNanos(),
                context.ports.tableStore().slowestReadNanos());
        return logStalled()
                || Math.max(read, tables.waitedForWriteNanos())
                        > TABLE_STALL_FACTOR
                                * context.settings.timing().diskStall().toNanos();
    }

    public void tryWrite() {
        log.tryWrite();
    }

    /** Whether this node leads, and has applied every entry of earlier leaders. */
    public boolean inCharge() {
        return group.raft.isEstablishedLeader() && tables.applied().position().term() == group.raft.term();
    }

    /** Whether its term belongs to an era whose first epoch has yet to be applied. Nothing may be served until then. */
    public boolean awaitsEra() {
        long epoch = tables.header().config().epoch().number();
        return Era.outranks(group.raft.term(), Math.max(epoch, firstEpoch));
    }

    /** Returns when it next has work. */
    long poll() {
        group.flush();
        RaftLog entries = group.raft.log();
        int batchBytes = context.settings.sizes().appendBytes();
        if (mayApply() && !isGathering()) {
            apply(entries.entriesAfter(applied(), entries.commitIndex(), batchBytes));
            eraser.onApplied();
            // What did not fit into this write has waited already.
            gatheringUntil =
                    applied() < entries.commitIndex() ? Long.MIN_VALUE : context.now() + context.intervals.heartbeat();
        }
        group.raft.trim(applied(), batchBytes);
        group.noteApplied(applied());
        if (!mayApply()) {
            return group.deadline();
        }
        return isGathering() ? Math.min(gatheringUntil, group.deadline()) : 0;
    }

    /** The very first write is synced, so that tables which have lost their log never pass for blank. */
    private void apply(List<Entry> committed) {
        tables.apply(committed, isBlank, _ -> log.releaseAcknowledgement());
        LogMark upTo = tables.applied();
        if (isBlank || upTo.bytes() - flushedBytes >= context.settings.sizes().tableFlushBytes()) {
            flushedBytes = upTo.bytes();
            context.ports.tableStore().flush(() -> log.tablesFlushed(upTo));
        }
        isBlank = false;
    }

    /**
     * Nobody waits for a follower's tables, and a write to them costs little more for many commits than for one. So
     * after a write, small commits wait a while for each other.
     */
    private boolean isGathering() {
        RaftLog entries = group.raft.log();
        boolean gathering = context.now() < gatheringUntil
                && group.raft.leader() != null
                && !group.raft.isLeader()
                && entries.commitIndex() - applied() < MOST_GATHERED;
        for (long index = applied() + 1; gathering && index <= entries.commitIndex(); index++) {
            Entry entry = entries.entry(index);
            gathering = DiskTables.isEngineCommand(entry) && entry.sizeInBytes() <= LARGEST_GATHERED_BYTES;
        }
        return gathering;
    }

    void eraseDroppedRows(List<Peer> otherSeats) {
        eraser.review(index -> index <= group.raft.durableIndex()
                && otherSeats.stream()
                        .allMatch(peer -> peer.heard()
                                && peer.inOurCluster()
                                && peer.report().disk().acknowledged() >= index));
    }

    void truncateLog(boolean someoneIsBehind) {
        long keep = retention.bytesToKeep(tables.applied().bytes() - log.startBytes(), someoneIsBehind);
        log.truncate(tables.applied().bytes(), keep, group.raft.durableIndex());
    }

    void close() {
        log.close();
        tables.close();
    }

    private boolean congested() {
        return tables.congested() || group.backlogged(applied());
    }

    private boolean mayApply() {
        return applied() < group.raft.log().commitIndex() && !tables.congested();
    }

    private void touch() {
        group.touch();
    }
}
