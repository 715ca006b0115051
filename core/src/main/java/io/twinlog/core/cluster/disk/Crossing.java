package io.twinlog.core.cluster.disk;

import io.twinlog.core.cluster.membership.Peer;
import io.twinlog.core.cluster.membership.Peers;
import io.twinlog.core.cluster.messages.DiskTestimony.Trust;
import io.twinlog.core.port.NodeLog;
import io.twinlog.raft.Message;
import io.twinlog.raft.Position;
import io.twinlog.raft.RaftLog;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Sees to it that a log which enters a later {@link Era} loses nothing unnoticed that the era began without. */
final class Crossing {
    private static final Logger LOG = NodeLog.of(Crossing.class);

    private final Peers peers;
    private final Stores stores;
    /** Where the log ended when its files were copied. */
    private Position kept = Position.START;

    private boolean keeping;

    Crossing(Peers peers, Stores stores) {
        this.peers = peers;
        this.stores = stores;
    }

    /** A leader of a later era would overwrite the log, so it is heard only once its report has been compared. */
    boolean admits(String from, Message message, RaftLog log) {
        if (!(message instanceof Message.FromLeader) || Era.of(message.term()) <= eraOf(log.last())) {
            return true;
        }
        Peer peer = peers.get(from);
        return peer.lastBeacon() != null
                && eraOf(peer.report().disk().last()) >= Era.of(message.term())
                && endPassed(peer, log)
                        .filter(end -> log.commitIndex() > end.index() || needsCopy(log, end))
                        .isEmpty();
    }

    /** Returns how the log's commits contradict a later era, or null. */
    @Nullable
    String review(RaftLog log) {
        for (Peer peer : peers.heard()) {
            Optional<Position> passed = endPassed(peer, log);
            if (passed.isEmpty()) {
                continue;
            }
            String how = peer.seat + " went on from entry " + passed.get().index() + " on an operator's word";
            if (log.commitIndex() > passed.get().index()) {
                return how + ", and later entries are committed here";
            }
            if (!keeping && needsCopy(log, passed.get())) {
                LOG.warn(
                        "This node's history has forked from the cluster's: {}. Its later entries may have been"
                                + " acknowledged, so it keeps a copy of its files before it drops them",
                        how);
                keeping = true;
                Position last = log.last();
                stores.keepCopy(() -> {
                    keeping = false;
                    kept = last;
                });
            }
        }
        return null;
    }

    /** The stores are about to be read again, and a copy that was under way may never finish. */
    void interrupt() {
        keeping = false;
    }

    private boolean needsCopy(RaftLog log, Position end) {
        return !kept.equals(log.last())
                && LongStream.rangeClosed(end.index() + 1, log.lastIndex())
                        .mapToObj(log::entry)
                        .anyMatch(DiskTables::isEngineCommand);
    }

    /** Where the peer's history left this log's era, if this log goes further. */
    private static Optional<Position> endPassed(Peer peer, RaftLog log) {
        Position last = log.last();
        if (!peer.inOurCluster()
                || peer.report().diskTestimony().trust() == Trust.FORKED
                || eraOf(peer.report().disk().last()) <= eraOf(last)) {
            return Optional.empty();
        }
        return peer.report().vouching().eraEnds().stream()
                .filter(end -> eraOf(end) <= eraOf(last))
                .max(Comparator.naturalOrder())
                .filter(end -> last.compareTo(end) > 0);
    }

    private static long eraOf(Position position) {
        return Era.of(position.term());
    }
}
