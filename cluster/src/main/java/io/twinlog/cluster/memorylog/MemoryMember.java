package io.twinlog.cluster.memorylog;

import io.twinlog.cluster.Logs;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.membership.RaftGroup;
import io.twinlog.cluster.messages.Epoch;
import io.twinlog.cluster.messages.PayloadCopier;
import io.twinlog.cluster.messages.PeerMessage.Place;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Ballot;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Entry;
import io.twinlog.raft.Position;
import io.twinlog.raft.Raft;
import io.twinlog.raft.RaftLog;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** This process's member of the memory group, for one epoch. */
public final class MemoryMember implements PayloadCopier {
    private static final Logger LOG = NodeLog.of(MemoryMember.class);

    /** An entry that comes further ahead of the log than this would hold up the ring for long. */
    private static final int MOST_ENTRIES_AHEAD = 256;

    public final RaftGroup group;
    private final ClusterContext context;
    private final Peers peers;
    private final EpochTables tables;
    private final MemoryLog storage;
    private final PayloadRing payloads;
    private final JoinerPacer pacer;
    private @Nullable MemoryFetch fetch;
    private boolean up;
    private boolean everLed;

    /** The tables must be about to begin the epoch. */
    public MemoryMember(ClusterContext context, Peers peers, EpochTables tables, Epoch epoch) {
        this.context = context;
        this.peers = peers;
        this.tables = tables;
        this.pacer = new JoinerPacer(context, peers);
        this.payloads = new PayloadRing(4 * context.settings.sizes().appendBytes());
        RaftLog log = new RaftLog(Position.START, epoch.voters(), List.of());
        this.storage = new MemoryLog(tables, this::congested);
        this.group = new RaftGroup(context, epoch.number(), context.process, Ballot.NONE, log, storage);
        this.up = epoch.voters().contains(context.process);
        if (!up) {
            // A new member always takes a copy. That is never much slower than replaying the window, and saves asking
            // whether a replay is possible.
            group.raft.awaitCopy();
        }
    }

    /** True from when a committed, non-joint configuration is known to name this process, for good. */
    public boolean up() {
        return up;
    }

    public boolean following() {
        return tables.whole() && group.hasCaughtUp() && group.raft.leader() != null;
    }

    public @Nullable MemoryFetch fetch() {
        return fetch;
    }

    public Logs.Proposal propose(ByteBuffer payload) {
        ByteBuffer copy = copy(group.raft.log().lastIndex() + 1, new ByteSource(payload));
        long index = group.propose(copy);
        if (tables.isBulky(copy)) {
            pacer.onLargeEntry(index, group.control());
        }
        return new Logs.Proposal(index, copy);
    }

    @Override
    public ByteBuffer copy(long index, ByteSource payload) {
        boolean isNear = index <= group.raft.log().lastIndex() + MOST_ENTRIES_AHEAD;
        return (isNear ? payloads : TO_NEW_ARRAY).copy(index, payload);
    }

    /** Returns when it next has work. */
    public long poll() {
        if (storage.releaseAcknowledgement()) {
            group.touch();
        }
        group.flush();
        Raft raft = group.raft;
        if (raft.needsCopy()) {
            group.noteApplied(tables.applied());
            return Math.min(copy(), group.deadline());
        }
        RaftLog log = raft.log();
        int batchBytes = context.settings.sizes().appendBytes();
        if (tables.applied() < log.commitIndex()) {
            // Send the acknowledgement before applying, because the leader's next commit waits for it.
            context.ports.network().flush();
            // After a flush, no message refers to a payload.
            payloads.releaseBefore(Math.min(log.baseIndex() + 1, tables.oldestEntryInUse()));
        }
        // A long backlog is applied a batch at a time, so that heartbeats are answered in between.
        for (long bytes = 0; tables.applied() < log.commitIndex() && bytes < batchBytes; ) {
            Entry entry = log.entry(tables.applied() + 1);
            if (tables.isLarge(entry) && pacer.isASeatJoining()) {
                // Wherever its copy comes from, it then gets the next entries from the leader.
                tables.noteCopy();
            }
            tables.apply(entry);
            bytes += entry.sizeInBytes();
            if (entry.configuration() != null) {
                noteCommitted(entry.configuration());
            }
        }
        raft.trim(tables.applied(), batchBytes);
        group.noteApplied(tables.applied());
        boolean resumes = raft.isLeader() && pacer.review(group.control());
        return resumes || tables.applied() < log.commitIndex() || storage.holdsAcknowledgement() ? 0 : group.deadline();
    }

    private boolean congested() {
        return !group.raft.needsCopy() && group.backlogged(tables.applied());
    }

    private long copy() {
        everLed = everLed
                || group.raft.leader() != null
                || peers.present().stream()
                        .anyMatch(peer -> peer.inOurEpoch() && peer.report().memoryLed());
        if (!up && !everLed) {
            // Only a leader can give this node a vote. A reset may come instead, and would throw the copy away.
            return Long.MAX_VALUE;
        }
        if (fetch == null) {
            fetch = new MemoryFetch(
                    context,
                    tables,
                    this::sources,
                    Place.START_OF_COPY,
                    group.raft.log().commitIndex());
        }
        if (fetch.copying()) {
            group.raft.noteCopied(tables.applied(), fetch.sourceTerm());
            return fetch.poll();
        }
        Configuration configuration = tables.configurationAt(tables.applied());
        group.raft.restore(tables.positionAt(tables.applied()), configuration, fetch.sourceTerm());
        group.touch();
        fetch = null;
        noteCommitted(configuration);
        return 0;
    }

    private List<String> sources() {
        return peers
                .sources(
                        peer -> peer.inOurEpoch() && peer.standing().memoryWhole(),
                        peer -> peer.standing().memoryCaughtUp()
                                && !peer.standing().leadsMemory())
                .stream()
                .map(peer -> context.addressOf(peer.seat))
                .toList();
    }

    private void noteCommitted(Configuration configuration) {
        context.requestReview();
        if (!up && !configuration.isJoint() && configuration.contains(context.process)) {
            up = true;
            LOG.info("{} is up in the memory group", context.name());
        }
    }
}
