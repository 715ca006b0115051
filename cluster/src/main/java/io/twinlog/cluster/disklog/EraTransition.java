package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.DiskTestimony.Trust;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import io.twinlog.raft.Message;
import io.twinlog.raft.Position;
import io.twinlog.raft.Raft;
import io.twinlog.raft.RaftLog;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Decides whether a log enters a later {@link Era}, and sees to it that it then loses nothing unnoticed that the era began
 * without.
 */
final class EraTransition {
    private static final Logger LOG = NodeLog.of(EraTransition.class);

    private final ClusterContext context;
    private final Peers peers;
    private final Stores stores;
    /** Where the log ended when its files were copied. */
    private Position kept = Position.START;

    private boolean keeping;
    /** The last era that this disk was seen to have stored without an entry of it, and since when. */
    private long emptyEra;

    private long emptyEraSince;

    EraTransition(ClusterContext context, Peers peers, Stores stores) {
        this.context = context;
        this.peers = peers;
        this.stores = stores;
    }

    /**
     * Whether a term would begin an era that has no entry yet, although the disk log has a leader without it, or
     * current disks enough to elect one. The order that began such an era has failed, and must not reset a cluster that works.
     */
    static boolean isNeedless(long term, Raft raft, boolean confirmed, Peers peers) {
        long era = Era.of(term);
        if (era <= Era.of(raft.term()) || hasEntries(era, peers)) {
            return false;
        }
        List<Peer> outside =
                peers.present().stream().filter(peer -> termsEra(peer) < era).toList();
        List<Member> current = outside.stream()
                .filter(peer ->
                        peer.report().vouching().confirmed() && peer.standing().diskHealthy())
                .map(Peer::disk)
                .toList();
        return raft.leader() != null
                || outside.stream().anyMatch(peer -> peer.standing().leadsDisk())
                || raft.log()
                        .configuration()
                        .hasQuorum(voter -> current.contains(voter) || (confirmed && voter.equals(raft.self())));
    }

    /**
     * Whether this disk has stored a needless era. A term cannot be taken back, so it can follow the leader only as a stranger.
     * Only reports from after the era began count, since an earlier one may be the last word of the seat that was lost.
     */
    boolean isStranded(long term, Position last) {
        long era = Era.of(term);
        if (era <= eraOf(last) || hasEntries(era, peers)) {
            return false;
        }
        if (era != emptyEra) {
            emptyEra = era;
            emptyEraSince = context.now();
        }
        return ForkResolver.workingLeaders(peers.present().stream()
                        .filter(peer -> termsEra(peer) < era && peer.answeredAfter() > emptyEraSince)
                        .toList())
                .anyMatch(leader -> leader.report().disk().last().compareTo(last) >= 0);
    }

    /** A later era deposes the leader, and its own would overwrite the log. So it is heard only once its report has been compared. */
    boolean admits(String from, Message message, Raft raft, boolean confirmed) {
        long era = Era.of(message.term());
        if (era > Era.of(raft.term())) {
            Peer sender = peers.get(from);
            if (sender.lastBeacon() == null
                    || termsEra(sender) < era
                    || isNeedless(message.term(), raft, confirmed, peers)) {
                return false;
            }
        }
        RaftLog log = raft.log();
        if (!(message instanceof Message.FromLeader) || era <= eraOf(log.last())) {
            return true;
        }
        Peer peer = peers.get(from);
        return peer.lastBeacon() != null
                && eraOf(peer.report().disk().last()) >= era
                && endPassed(peer, log)
                        .filter(end -> log.commitIndex() > end.index() || needsCopy(log, end))
                        .isEmpty();
    }

    /** Returns how the log's commits contradict a later era, or null. */
    @Nullable
    String review(RaftLog log) {
        acceptEraOfMajority(log.configuration());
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

    /** An era that began from former seats counts only if it has a majority of the present ones. */
    private void acceptEraOfMajority(Configuration voters) {
        for (Peer peer : peers.heard()) {
            if (peer.hasOtherHistory()) {
                long era = logsEra(peer);
                Predicate<String> entered = seat -> logsEra(peers.get(seat)) >= era;
                if (voters.members().isEmpty()
                        ? context.config().hasMajority(entered)
                        : voters.hasQuorum(voter -> entered.test(voter.seat()))) {
                    context.acceptEra(era);
                }
            }
        }
    }

    private static boolean hasEntries(long era, Peers peers) {
        return peers.heard().stream().anyMatch(peer -> peer.inOurCluster() && logsEra(peer) >= era);
    }

    /** Zero for a peer whose log counts for nothing. */
    private static long logsEra(Peer peer) {
        return peer.heard()
                        && peer.hasOurBootstrapConfig()
                        && peer.report().diskTestimony().trust() != Trust.FORKED
                ? eraOf(peer.report().disk().last())
                : 0;
    }

    private static long termsEra(Peer peer) {
        return Era.of(peer.report().diskTestimony().term());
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
        if (!peer.inOurCluster() || logsEra(peer) <= eraOf(last)) {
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
