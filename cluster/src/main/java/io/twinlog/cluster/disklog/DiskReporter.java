package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.DiskReport;
import io.twinlog.cluster.messages.DiskTestimony;
import io.twinlog.cluster.messages.Vouching;
import io.twinlog.protocol.Generations;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Position;
import io.twinlog.raft.Progress;
import io.twinlog.raft.Raft;
import io.twinlog.raft.RaftLog;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a {@link DiskReplica} tells the other seats and the operator about itself. */
public final class DiskReporter {
    private final DiskReplica replica;
    private final ClusterContext context;
    private final Peers peers;
    private final Witness witness;
    private final DiskTrust trust;
    private final WriteFailure writeFailure;
    private final Bootstrap founding;

    DiskReporter(
            DiskReplica replica,
            ClusterContext context,
            Peers peers,
            Witness witness,
            DiskTrust trust,
            WriteFailure writeFailure,
            Bootstrap founding) {
        this.replica = replica;
        this.context = context;
        this.peers = peers;
        this.witness = witness;
        this.trust = trust;
        this.writeFailure = writeFailure;
        this.founding = founding;
    }

    public DiskTestimony testimony() {
        DiskMember member = replica.startedMember();
        DiskImage image = replica.image();
        if (member != null) {
            return trust.testimony(member.group.raft.durableTerm());
        }
        return trust.testimony(image == null ? 0 : image.ballot().term());
    }

    public boolean restored() {
        return trust.restored();
    }

    public Vouching vouching(boolean led) {
        DiskMember member = replica.startedMember();
        boolean bounded = !led && context.epochAbove() != 0;
        long highestEpoch = Math.max(trust.flushCounter.highestEpoch(), context.epochAbove());
        return new Vouching(
                member != null && trust.confirmed(),
                member != null && trust.speaksForMajority(member.group.raft),
                context.settings.trustDisks(),
                !context.config().equals(storedConfig()),
                trust.wantedEntry(),
                eraEnds(),
                led ? 0 : context.ports.clock().wallMillis(),
                bounded
                                || (!led
                                        && highestEpoch
                                                > Generations.countOf(
                                                        context.config().epoch().number()))
                        ? highestEpoch
                        : 0,
                bounded,
                replica.hasUnreadDamage());
    }

    /** Null unless the disk has been read, and belongs to the cluster's history. */
    private @Nullable ClusterConfig storedConfig() {
        DiskMember member = replica.startedMember();
        DiskImage image = replica.image();
        if (member != null) {
            return member.tables.header().config();
        }
        BootstrapConfig bootstrapConfig = context.bootstrapConfig();
        return image == null || image.fork() != null || bootstrapConfig == null
                ? null
                : image.headerFor(bootstrapConfig).config();
    }

    private List<Position> eraEnds() {
        DiskMember member = replica.startedMember();
        RaftLog log = replica.log();
        if (log == null) {
            return List.of();
        }
        if (member != null) {
            return DiskTables.eraEnds(member.tables.header().eraEnds(), member.applied(), log);
        }
        DiskTables.Header stored =
                Objects.requireNonNull(replica.image()).headerFor(Objects.requireNonNull(context.bootstrapConfig()));
        return DiskTables.eraEnds(stored.eraEnds(), log.baseIndex(), log);
    }

    public DiskReport report() {
        DiskMember member = replica.startedMember();
        DiskIdentity identity = replica.identity();
        RaftLog log = replica.log();
        if (identity == null) {
            return DiskReport.withoutDisk(witness.verdicts());
        }
        if (log != null) {
            witness.follow(log.last());
        }
        if (member != null) {
            noteAcknowledgements(member.group.raft);
        }
        return new DiskReport(
                identity.diskId(),
                identity.restoredFrom(),
                identity.boots(),
                log == null ? Position.START : log.last(),
                log == null ? Configuration.UNKNOWN : log.configuration(),
                member == null ? 0 : Math.min(member.group.raft.log().commitIndex(), member.group.raft.durableIndex()),
                member == null ? 0 : member.applied(),
                witness.sightings());
    }

    private void noteAcknowledgements(Raft raft) {
        for (Progress progress : raft.progress()) {
            witness.noteAcknowledged(
                    progress.member(),
                    Math.min(progress.acknowledged(), raft.log().commitIndex()));
        }
    }

    public Map<String, Long> diskIds() {
        DiskIdentity identity = replica.identity();
        Map<String, Long> ids = new TreeMap<>();
        peers.heard().forEach(peer -> ids.put(peer.seat, peer.disk().id()));
        ids.put(context.name(), identity == null ? 0 : identity.diskId());
        return ids;
    }

    /** Why this disk takes no part in the disk log, in one line; empty if it does. */
    public String obstacle() {
        if (writeFailure.mended()) {
            return "this node's disk takes writes again, and rejoins once a majority of the disks do";
        }
        if (writeFailure.lasts()) {
            return "this node cannot write to its disk, and goes on by itself once it can: " + writeFailure.detail();
        }
        return switch (replica.phase()) {
            case OPENING -> replica.lostTables().map(LostTables::obstacle).orElse("this node is reading its disk");
            case BLANK, ORPHANED -> {
                String obstacle = founding.obstacle(Objects.requireNonNull(replica.identity()));
                yield obstacle.isEmpty() ? "the cluster is being founded" : obstacle;
            }
            case CHECKING ->
                trust.obstacle().isEmpty()
                        ? "this node's disk waits for a majority of the seats to note its start"
                        : trust.obstacle();
            case COPYING -> "this node is fetching the disk tables";
            case ACTIVE ->
                replica.healthy() ? trust.obstacle() : "this node's disk does not finish its reads or writes";
        };
    }

    public boolean onlyWritesFail() {
        return writeFailure.lasts() && replica.member() != null && trust.mayTakePart() && !replica.hasUnreadDamage();
    }
}
