package io.twinlog.cluster.roles;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.DiskMachine;
import io.twinlog.cluster.ForeignFolderException;
import io.twinlog.cluster.disklog.DiskMember;
import io.twinlog.cluster.disklog.DiskReplica;
import io.twinlog.cluster.disklog.DiskTrust;
import io.twinlog.cluster.disklog.Voters;
import io.twinlog.cluster.disklog.Witness;
import io.twinlog.cluster.health.SlowLeaderDetector;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.CrashDetector;
import io.twinlog.cluster.membership.LongPasses;
import io.twinlog.cluster.membership.LossEvidence;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.membership.RaftGroup;
import io.twinlog.cluster.memorylog.EpochTables;
import io.twinlog.cluster.memorylog.MemoryFetch;
import io.twinlog.cluster.memorylog.MemoryMember;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.NodeReport;
import io.twinlog.cluster.messages.NodeState;
import io.twinlog.cluster.messages.PeerMessage;
import io.twinlog.cluster.messages.PeerMessage.BadCheckpoint;
import io.twinlog.cluster.messages.PeerMessage.Beacon;
import io.twinlog.cluster.messages.PeerMessage.ChangeSeats;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPart;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPull;
import io.twinlog.cluster.messages.PeerMessage.Computing;
import io.twinlog.cluster.messages.PeerMessage.Consensus;
import io.twinlog.cluster.messages.PeerMessage.Declined;
import io.twinlog.cluster.messages.PeerMessage.LargeProbe;
import io.twinlog.cluster.messages.PeerMessage.LinkTrial;
import io.twinlog.cluster.messages.PeerMessage.Order;
import io.twinlog.cluster.messages.PeerMessage.OrderReply;
import io.twinlog.cluster.messages.PeerMessage.Probe;
import io.twinlog.cluster.messages.PeerMessage.ProbeReply;
import io.twinlog.cluster.messages.PeerMessage.Pulled;
import io.twinlog.cluster.messages.Testimony;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Message;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A node that has a seat, or is to have one. Each pass runs its {@link Members}. The slow work of keeping the cluster whole
 * is done in a {@link #review}, when something has changed and otherwise at the pace of the beacons.
 */
final class SeatedNode implements Participant {
    private static final Logger LOG = NodeLog.of(SeatedNode.class);

    final Peers peers;
    final DiskReplica disk;
    final Members members;
    final AdminOperations orders;
    final FolderMigration migration;
    final LevelRaiser levelRaiser;
    final CrashDetector crashDetector;
    final LeadershipTransfer handOvers;
    final Reconfigurator reconfigurator;
    private final ClusterContext context;
    private final EpochTables tables;
    private final Gossip gossip;
    private final Voters voters;
    private final LossEvidence evidence;
    private final SlowLeaderDetector healthCheck;
    private final LongPasses longPasses;
    private final Leadership leadership;
    private final StopGuard stopGuard;
    private final TakeOver takeOver;
    private String diskTrouble = "";
    private List<String> loggedWait = List.of();
    private long reviewAt;
    private long unledSince = Long.MAX_VALUE;
    private boolean stopping;
    private long stopBy;
    private @Nullable Runnable handedOver;

    SeatedNode(ClusterContext context, EpochTables tables, DiskMachine diskMachine) {
        this.context = context;
        this.tables = tables;
        this.peers = new Peers(context);
        Witness witness = new Witness(context, peers);
        this.orders = new AdminOperations(context);
        this.disk = new DiskReplica(
                context, peers, witness, new DiskTrust(context, peers, orders::declaredLost, this::isUp), diskMachine);
        this.members = new Members(context, peers, disk, tables);
        this.crashDetector = new CrashDetector(context, peers);
        this.gossip = new Gossip(context, peers, witness, crashDetector, this::report);
        this.voters = new Voters(context, peers);
        this.evidence = new LossEvidence(context, peers, this::testimony);
        this.healthCheck = new SlowLeaderDetector(context, peers);
        this.longPasses = new LongPasses(context, peers);
        this.handOvers = new LeadershipTransfer(context, peers, healthCheck);
        this.reconfigurator = new Reconfigurator(context, peers, evidence, handOvers);
        this.leadership = new Leadership(context, disk.rivalHistories);
        this.takeOver = new TakeOver(context, peers);
        this.stopGuard = new StopGuard(context, peers, members, crashDetector);
        this.migration = new FolderMigration(context, peers, disk, orders::declaredLost);
        this.levelRaiser = new LevelRaiser(context, peers, disk);
    }

    long leadership() {
        return leadership.number(disk.member());
    }

    /**
     * Throws if another cluster has so many of the folder's seats, or of those in the settings, that ours can have no
     * majority. A node that has ever heard its own cluster stays, since it may hold what that cluster needs.
     */
    void refuseForeignFolder(long otherCluster) {
        ClusterConfig listed = ClusterConfig.first(context.settings.seats());
        List<String> taken = Stream.concat(context.config().allSeats().stream(), listed.allSeats().stream())
                .distinct()
                .filter(seat -> !seat.equals(context.name()) && peers.get(seat).isTakenBy(otherCluster))
                .toList();
        boolean alone = disk.phase() == DiskPhase.CHECKING
                && peers.seated().stream().noneMatch(peer -> peer.lastBeacon() != null && peer.inOurCluster());
        if (alone
                && !Stream.of(context.config(), listed)
                        .allMatch(seats -> seats.hasMajority(seat -> !taken.contains(seat)))) {
            throw new ForeignFolderException(String.format(
                    "the data folder of %s belongs to cluster %016x, but %s to cluster %016x. Its data is untouched. "
                            + "To join them, start %s on its own folder or on an empty one",
                    context.name(),
                    context.clusterId(),
                    String.join(", ", taken) + (taken.size() == 1 ? " belongs" : " belong"),
                    otherCluster,
                    context.name()));
        }
    }

    void awaitTurnToStop(Runnable mayGo, Predicate<String> staysAt) {
        stopGuard.wish(
                () -> {
                    stopping = true;
                    mayGo.run();
                },
                staysAt);
    }

    void handOver(Runnable done) {
        stopping = true;
        stopBy = context.now() + 2 * context.intervals.patience();
        handedOver = done;
        context.requestReview();
    }

    @Override
    public void onMessage(String from, PeerMessage message) {
        MemoryFetch fetch = members.fetch();
        switch (message) {
            case Consensus consensus -> {
                RaftGroup group =
                        consensus.epoch() == RaftGroup.DISK_EPOCH ? members.diskGroup() : members.memoryGroup();
                if (group != null
                        && !peers.get(from).mayHaveOtherHistory()
                        && !asksMoreThanItCanVouchFor(group, consensus.message())
                        && (consensus.epoch() != RaftGroup.DISK_EPOCH || disk.admits(from, consensus.message()))) {
                    group.receive(from, consensus);
                }
            }
            case Beacon beacon -> {
                gossip.onBeacon(from, beacon);
                // The epoch's first election may be right behind the news of it.
                members.followEpoch();
            }
            case Pulled pulled when fetch != null -> fetch.onPulled(pulled);
            case Declined declined when fetch != null -> fetch.onDeclined(declined);
            case CheckpointPull pull -> disk.onCheckpointPull(from, pull);
            case CheckpointPart part -> disk.onCheckpointPart(part);
            case BadCheckpoint _ -> disk.onBadCheckpoint();
            case Order order -> carryOut(order, reply -> context.send(from, Lane.CONTROL, reply));
            case OrderReply reply -> orders.onReply(reply);
            case Computing _
            when !peers.get(from).mayHaveOtherHistory() ->
                members.groups().forEach(group -> group.raft.seatIsComputing(from));
            case Probe probe -> healthCheck.onProbe(from, probe);
            case ProbeReply reply -> healthCheck.probes.onReply(from, reply);
            case LargeProbe probe -> healthCheck.probes.onLargeProbe(from, probe);
            case LinkTrial trial -> healthCheck.probes.onLinkTrial(from, trial);
            default -> {}
        }
    }

    /** Without the disk log, a leader of the memory log cannot know that its epoch has not ended. */
    private boolean asksMoreThanItCanVouchFor(RaftGroup group, Message message) {
        return message instanceof Message.ReadQuestion && group.raft.isLeader() && leadership() == 0;
    }

    @Override
    public void onConnected(String address) {
        for (String seat : context.namesAt(address)) {
            Peer peer = peers.get(seat);
            if (!peer.heard()) {
                // A node that has just started must hear of this cluster before it founds another.
                peer.sendBeaconAt(0);
                context.requestReview();
            }
            peer.connected();
        }
    }

    @Override
    public void onDisconnected(String address, boolean refused) {
        for (String seat : context.namesAt(address)) {
            Peer peer = peers.get(seat);
            if (refused) {
                peer.refused();
            } else {
                peer.closed();
            }
            members.groups().forEach(group -> group.seatDisconnected(seat));
        }
        MemoryFetch fetch = members.fetch();
        if (fetch != null) {
            fetch.abandon(address);
        }
    }

    @Override
    public long poll() {
        long healthCheckAt = healthCheck.poll(leadership() == 0 ? null : members.memoryGroup());
        healthCheckAt = Math.min(healthCheckAt, watchForFreeze());
        long next = members.poll();
        if (context.reviewWanted() || context.now() >= reviewAt || gossip.hasNews(standing())) {
            review();
            next = members.poll();
        }
        longPasses.poll(members.leaderOfBoth());
        DiskMember member = disk.member();
        MemoryMember memory = members.memory();
        if (member != null && memory != null && leadership.begin(member, memory, tables)) {
            return 0;
        }
        return context.reviewWanted() ? 0 : Math.min(next, Math.min(reviewAt, healthCheckAt));
    }

    /** Returns when to look again. As with a closed connection, an election follows only if a majority agrees. */
    private long watchForFreeze() {
        RaftGroup memory = members.memoryGroup();
        String leader = memory == null || memory.raft.isLeader() ? null : memory.leaderSeat();
        long now = context.now();
        if (context.freezes.poll(Objects.requireNonNullElse(leader, ""), now) && leader != null) {
            LOG.info("{} has fallen silent all at once, as if frozen", leader);
            members.groups().forEach(group -> group.stopTrusting(leader));
        }
        return context.freezes.nextDeadline(now);
    }

    @Override
    public boolean following() {
        return members.following();
    }

    @Override
    public boolean isOnProbation() {
        return healthCheck.isOnProbation();
    }

    @Override
    public void rebuildMemory() {
        RaftGroup memory = members.memoryGroup();
        if (memory != null && !memory.raft.needsCopy()) {
            memory.raft.awaitCopy();
            tables.distrust();
            memory.touch();
            context.requestReview();
        }
    }

    @Override
    public String waitingFor() {
        return new StatusView(context, this, tables).waitingFor();
    }

    @Override
    public ClusterStatus status() {
        return new StatusView(context, this, tables).status();
    }

    @Override
    public long term() {
        RaftGroup memory = members.memoryGroup();
        return memory == null ? 0 : memory.raft.term();
    }

    /**
     * A replica takes the credentials from its source's disk, so a seat whose disk has stopped feeds one only if all have. The
     * leader's link is the cluster's narrowest, so it feeds one only if no follower does as well.
     */
    @Override
    public boolean willFeedReplicas() {
        RaftGroup memory = members.memoryGroup();
        if (memory == null || !members.following() || !memory.caughtUp()) {
            return false;
        }
        RaftGroup diskGroup = members.diskGroup();
        boolean diskKeepsUp = diskGroup != null && diskGroup.caughtUp() && disk.healthy();
        return (diskKeepsUp && !memory.raft.isLeader())
                || peers.present().stream()
                        .filter(Peer::inOurEpoch)
                        .map(Peer::standing)
                        .filter(NodeState::memoryCaughtUp)
                        .map(other -> other.diskCaughtUp() && other.diskHealthy())
                        .noneMatch(otherKeepsUp -> otherKeepsUp == diskKeepsUp ? memory.raft.isLeader() : otherKeepsUp);
    }

    @Override
    public String lockManager() {
        return members.lockManager();
    }

    /** Where clients should turn. During a hand-over that is the successor, so that they connect while it is elected. */
    String lockManagerToBe() {
        String known = lockManager();
        String heir = handOvers.heir();
        return heir != null && (known.isEmpty() || known.equals(context.name())) ? heir : known;
    }

    @Override
    public List<String> upstream() {
        return List.of();
    }

    /** Says what kept the disks from committing at the last review. */
    String diskTrouble() {
        return diskTrouble;
    }

    NodeState standing() {
        ClusterConfig config = context.config();
        DiskMember member = disk.member();
        RaftGroup diskGroup = members.diskGroup();
        RaftGroup group = members.memoryGroup();
        return new NodeState(
                config.revision(),
                tables.epoch(),
                stopping,
                members.up(),
                group != null && tables.whole() && !group.raft.needsCopy(),
                group != null && group.caughtUp(),
                group != null && group.raft.isLeader(),
                config.changing()
                        && group != null
                        && tables.epoch() == config.epoch().number()
                        && group.raft.isEstablishedLeader()
                        && Voters.seated(group, config),
                disk.phase(),
                disk.healthy(),
                member != null && member.quick(),
                diskGroup != null && diskGroup.caughtUp(),
                diskGroup != null && diskGroup.raft.isLeader());
    }

    NodeReport report() {
        return new NodeReport(
                context.bootstrapConfig(),
                context.config(),
                standing(),
                disk.reporter.report(),
                tables.applied(),
                members.memoryLed(),
                context.levels.highest(),
                context.levels.highestWithPullers(),
                testimony(),
                disk.reporter.testimony(),
                tables.limitBytes(),
                context.settings.links().rack(),
                disk.reporter.vouching(members.led()),
                stopGuard.departure(),
                disk.refuses(),
                context.intervals.silence(),
                disk.strangers(),
                disk.reporter.restored(),
                disk.rivalHistories.report(),
                context.busySeats.has(context.name()));
    }

    private Testimony testimony() {
        RaftGroup memory = members.memoryGroup();
        return crashDetector.testimony(
                memory == null ? Configuration.UNKNOWN : memory.raft.log().configuration());
    }

    private void review() {
        context.reviewBegins();
        peers.heard().forEach(Peer::shareConfig);
        peers.keepMoves();
        disk.review();
        migration.review();
        levelRaiser.review();
        stopGuard.review();
        NodeState own = standing();
        evidence.noteMemoryLeader(members.memoryLed());
        DiskMember member = disk.member();
        if (member != null) {
            reviewDisk(member, own);
        }
        RaftGroup memory = members.memoryGroup();
        if (memory != null) {
            reviewMemory(memory);
        }
        members.groups().forEach(RaftGroup::touch);
        unledSince = members.led() ? Long.MAX_VALUE : Math.min(unledSince, context.now());
        if (members.led() && disk.reporter.testimony().awaited().isEmpty()) {
            orders.onServing();
            context.forgetEpochAbove();
        }
        // An ordinary failover needs no gossip, and is quicker without it.
        boolean stuck = context.now() - unledSince > context.intervals.heartbeat();
        reviewAt = Math.min(orders.repeat(this::sendToDiskLeader), gossip.send(own, stuck));
        if (own.leadsDisk() && memory != null && memory.raft.term() == 0) {
            memory.raft.standFirst();
        }
        if (stopping
                || stopGuard.waits()
                || !members.led()
                || !disk.healthy()
                || disk.inDoubt()
                || context.config().changing()
                || anyoneJoining(own)) {
            reviewAt = Math.min(reviewAt, context.now() + context.intervals.urgent());
        }
        finishHandOver(own);
        noteTroubles();
    }

    private void noteTroubles() {
        StatusView view = new StatusView(context, this, tables);
        diskTrouble = view.diskTrouble();
        List<String> awaited = members.led()
                ? List.of()
                : Stream.concat(view.awaitedSeats().stream(), disk.oldMajority().stream())
                        .toList();
        if (!awaited.isEmpty() && !awaited.equals(loggedWait)) {
            Coverage.CLUSTER_WAITS.mark();
            LOG.warn("The cluster waits: {}", view.waitingFor());
        }
        loggedWait = awaited;
    }

    private void reviewDisk(DiskMember member, NodeState own) {
        member.group.raft.setWilling(willing());
        member.group.raft.setReluctant(healthCheck.wasSick() || isOnProbation() || !own.diskHealthy());
        if (own.leadsDisk()) {
            if (!stopping) {
                voters.tendDisk(member);
            }
            reconfigurator.review(member, own);
        }
        takeOver.review(member, own);
        handOvers.reviewDiskLeadership(member, members.memoryGroup(), own, disk.hasUnreadDamage());
    }

    private void reviewMemory(RaftGroup group) {
        group.raft.setWilling(willing());
        group.raft.setReluctant(healthCheck.wasSick() || isOnProbation());
        if (group.raft.isLeader()) {
            voters.tendMemory(group);
            handOvers.followDiskLeader(group, members.diskLeader());
        }
    }

    private boolean willing() {
        return !stopping && !healthCheck.isSick() && peers.seatsAndForeseen().contains(context.name());
    }

    /** Whether this node leads a group in which a running node has yet to get its vote. */
    private boolean anyoneJoining(NodeState own) {
        RaftGroup diskGroup = members.diskGroup();
        return own.leadsDisk()
                && diskGroup != null
                && peers.present().stream()
                        .anyMatch(peer -> !peer.up()
                                || !diskGroup.raft.log().configuration().contains(peer.disk()));
    }

    private void finishHandOver(NodeState own) {
        Runnable done = handedOver;
        if (done == null) {
            return;
        }
        boolean leads = own.leadsDisk() || own.leadsMemory();
        // Our vote may be needed until the successor has both logs.
        boolean succeeded = !leads && members.led();
        boolean hopeless = !handOvers.anyoneFit() || context.now() >= stopBy;
        if (succeeded || hopeless) {
            handedOver = null;
            done.run();
        }
    }

    private void sendToDiskLeader(Order order) {
        String leader = members.diskLeader();
        if (context.name().equals(leader)) {
            carryOut(order, orders::onReply);
        } else if (leader != null) {
            context.send(leader, Lane.CONTROL, order);
        } else if (order instanceof ChangeSeats change) {
            peers.followMoves(change, false);
            peers.expected().forEach(peer -> context.send(peer.seat, Lane.CONTROL, order));
        }
    }

    private void carryOut(Order order, Consumer<OrderReply> reply) {
        if (order instanceof ChangeSeats change) {
            peers.followMoves(change, members.diskLeader() != null);
        }
        DiskMember member = disk.member();
        if (member != null && member.group.raft.isLeader()) {
            reply.accept(reconfigurator.carryOut(order, member, standing()));
        }
    }

    private boolean isUp() {
        return members.up();
    }
}
