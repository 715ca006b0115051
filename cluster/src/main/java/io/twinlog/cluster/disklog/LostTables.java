package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.DiskReport;
import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.raft.Ballot;
import io.twinlog.raft.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A disk whose log is sound, and whose tables cannot be opened or are gone. All that its voter has promised is in the log, and the
 * tables hold only what is committed. So if the others need its vote, it keeps that and takes a copy of their tables.
 */
final class LostTables {
    private static final int LISTENING_PATIENCES = 2;

    final String reason;
    final Runnable giveUp;
    final DiskIdentity identity;
    final Ballot ballot;

    /** A copy that ends before this entry would not join the log. */
    final long leastIndex;

    private final ClusterContext context;
    private final Peers peers;
    private final long foundAt;

    private LostTables(
            ClusterContext context, Peers peers, String reason, Runnable giveUp, List<Optional<byte[]>> stored) {
        this.context = context;
        this.peers = peers;
        this.reason = reason;
        this.giveUp = giveUp;
        this.foundAt = context.now();
        this.identity = DiskIdentity.read(new ByteSource(stored.getFirst().orElseThrow()));
        this.ballot =
                stored.get(1).map(ByteSource::new).map(RaftCodec::readBallot).orElse(Ballot.NONE);
        LogMark start = stored.get(2).map(ByteSource::new).map(LogMark::read).orElse(LogMark.START);
        this.leastIndex = Math.max(1, start.index());
    }

    /** Gives nothing if the log has no vote that is worth keeping: it is of no cluster, or has any mark against it. */
    static void read(
            ClusterContext context, Peers peers, String reason, Runnable giveUp, Consumer<Optional<LostTables>> done) {
        List<byte[]> keys = List.of(
                LogKeys.IDENTITY,
                LogKeys.BALLOT,
                LogKeys.LOG_START,
                LogKeys.RESTORE_MARK,
                LogKeys.FORK,
                LogKeys.CONDEMNED,
                LogKeys.SUSPECT);
        context.ports.logStore().get(keys, stored -> {
            boolean marked = stored.stream().skip(3).anyMatch(Optional::isPresent);
            Optional<LostTables> found;
            try {
                found = stored.getFirst()
                        .filter(_ -> !marked)
                        .map(_ -> new LostTables(context, peers, reason, giveUp, stored));
            } catch (MalformedException _) {
                found = Optional.empty();
            }
            done.accept(found.filter(lost -> lost.identity.diskId() != 0 && lost.identity.bootstrapConfig() != null));
        });
    }

    /** Tables of another era could replace entries that this log has committed. */
    boolean isSource(Peer peer) {
        DiskReport disk = peer.report().disk();
        return peer.standing().diskPhase() == DiskPhase.ACTIVE
                && peer.standing().diskHealthy()
                && disk.applied() >= leastIndex
                && Era.of(disk.last().term()) == Era.of(ballot.term());
    }

    /** Whether a copy can be had, and every seat that runs has had time to say that none is needed. */
    boolean isTimeToCopy() {
        return hasListened() && answering().stream().anyMatch(this::isSource);
    }

    /** What the disk waits for, and what ends the wait if no copy is to be had. */
    String obstacle() {
        String need = "this node needs a copy of the disk tables from another seat, because " + reason;
        List<Peer> present = answering().stream().filter(Peer::inTouch).toList();
        if (!hasListened() || present.stream().anyMatch(this::isSource)) {
            return need;
        }
        String unknown = peers.seated().stream()
                .filter(peer -> !present.contains(peer) || mayYetBeASource(peer))
                .map(peer -> peer.seat)
                .sorted()
                .collect(Collectors.joining(", "));
        return need
                + (unknown.isEmpty()
                        ? ". No other seat has tables that its log continues. Restore"
                        : ". Only " + unknown + " may have one. If that is lost for good, restore")
                + " a backup, or go on from one disk with: twinlog recover";
    }

    private static boolean mayYetBeASource(Peer peer) {
        DiskPhase phase = peer.standing().diskPhase();
        return phase == DiskPhase.OPENING
                || (phase == DiskPhase.ACTIVE && !peer.standing().diskHealthy());
    }

    /**
     * Whether the disk should be rebuilt like any damaged one. That is so if the others are a majority without it. It is also so if
     * no copy can be had while a voter waits to have its own disk checked, since that wait needs this node's answer.
     */
    boolean shouldGiveUp() {
        List<Peer> holders = answering().stream()
                .filter(peer -> peer.standing().diskPhase().holdsLog())
                .toList();
        List<Member> sound = holders.stream()
                .filter(peer -> !peer.report().vouching().damaged())
                .map(Peer::disk)
                .toList();
        boolean spared = holders.stream()
                .map(peer -> peer.report().disk())
                .max(Comparator.comparing(DiskReport::last))
                .filter(newest -> newest.configuration().hasQuorum(sound::contains))
                .isPresent();
        return spared
                || (hasListened()
                        && holders.stream().noneMatch(this::isSource)
                        && holders.stream().anyMatch(LostTables::isAVoterInCheck));
    }

    private static boolean isAVoterInCheck(Peer peer) {
        return peer.standing().diskPhase() == DiskPhase.CHECKING
                && peer.report().disk().last().index() > 0
                && peer.report().disk().configuration().contains(peer.disk());
    }

    private boolean hasListened() {
        return context.now() - foundAt >= LISTENING_PATIENCES * context.intervals.patience();
    }

    /** An earlier report may be from a disk that has been lost since. */
    private List<Peer> answering() {
        return peers.heard().stream()
                .filter(peer -> peer.inOurCluster() && peer.answeredAfter() > foundAt)
                .toList();
    }
}
