package io.twinlog.cluster.roles;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.DiskMachine;
import io.twinlog.cluster.ForeignFolderException;
import io.twinlog.cluster.disklog.DiskMember;
import io.twinlog.cluster.disklog.DiskSide;
import io.twinlog.cluster.disklog.DiskTrust;
import io.twinlog.cluster.disklog.Voters;
import io.twinlog.cluster.disklog.Witness;
import io.twinlog.cluster.health.Checkup;
import io.twinlog.cluster.membership.Context;
import io.twinlog.cluster.membership.DeathWatch;
import io.twinlog.cluster.membership.Group;
import io.twinlog.cluster.membership.LossEvidence;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.memorylog.EpochTables;
import io.twinlog.cluster.memorylog.MemoryFetch;
import io.twinlog.cluster.memorylog.MemoryMember;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.PeerMessage;
import io.twinlog.cluster.messages.PeerMessage.BadCheckpoint;
import io.twinlog.cluster.messages.PeerMessage.Beacon;
import io.twinlog.cluster.messages.PeerMessage.ChangeSeats;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPart;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPull;
import io.twinlog.cluster.messages.PeerMessage.Consensus;
import io.twinlog.cluster.messages.PeerMessage.Declined;
import io.twinlog.cluster.messages.PeerMessage.LargeProbe;
import io.twinlog.cluster.messages.PeerMessage.LinkTrial;
import io.twinlog.cluster.messages.PeerMessage.Order;
import io.twinlog.cluster.messages.PeerMessage.OrderReply;
import io.twinlog.cluster.messages.PeerMessage.Probe;
import io.twinlog.cluster.messages.PeerMessage.ProbeReply;
import io.twinlog.cluster.messages.PeerMessage.Pulled;
import io.twinlog.cluster.messages.Report;
import io.twinlog.cluster.messages.Roster;
import io.twinlog.cluster.messages.Standing;
import io.twinlog.cluster.messages.Testimony;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Configuration;
import java.util.List;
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
    final DiskSide disk;
    final Members members;
    final Orders orders;
    final LevelRaiser levelRaiser;
    final DeathWatch deathWatch;
    final HandOvers handOvers;
    final Steward steward;
    private final Context context;
    private final EpochTables tables;
    private final Gossip gossip;
    private final Voters voters;
    private final LossEvidence evidence;
    private final Checkup checkup;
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

    SeatedNode(Context context, EpochTables tables, DiskMachine diskMachine) {
        this.context = context;
        this.tables = tables;
        this.peers = new Peers(context);
        Witness witness = new Witness(context, peers);
        this.orders = new Orders(context);
        this.disk =
                new DiskSide(context, peers, witness, new DiskTrust(context, peers, orders::declaredLost), diskMachine);
        this.members = new Members(context, peers, disk, tables);
        this.deathWatch = new DeathWatch(context, peers);
        this.gossip = new Gossip(context, peers, witness, deathWatch, this::report);
        this.voters = new Voters(context, peers);
        this.evidence = new LossEvidence(context, peers, this::testimony);
        this.checkup = new Checkup(context, peers);
        this.handOvers = new HandOvers(context, peers, checkup);
        this.steward = new Steward(context, peers, evidence, handOvers);
        this.leadership = new Leadership(context);
        this.takeOver = new TakeOver(context, peers);
        this.stopGuard = new StopGuard(context, peers, members, deathWatch);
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
        Roster listed = Roster.first(context.settings.seats());
        List<String> taken = Stream.concat(context.roster().allSeats().stream(), listed.allSeats().stream())
                .distinct()
                .filter(seat -> !seat.equals(context.name()) && peers.get(seat).isTakenBy(otherCluster))
                .toList();
        boolean alone = disk.phase() == DiskPhase.CHECKING
                && peers.seated().stream().noneMatch(peer -> peer.lastBeacon() != null && peer.inOurCluster());
        if (alone
                && !Stream.of(context.roster(), listed)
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
        stopBy = context.now() + 2 * context.pace.patience();
        handedOver = done;
        context.requestReview();
    }

    @Override
    public void onMessage(String from, PeerMessage message) {
        MemoryFetch fetch = members.fetch();
        switch (message) {
            case Consensus consensus -> {
                Group group = consensus.epoch() == Group.DISK_EPOCH ? members.diskGroup() : members.memoryGroup();
                if (group != null
                        && !peers.get(from).hasOtherHistory()
                        && (consensus.epoch() != Group.DISK_EPOCH || disk.admits(from, consensus.message()))) {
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
            case Probe probe -> checkup.onProbe(from, probe);
            case ProbeReply reply -> checkup.probes.onReply(from, reply);
            case LargeProbe probe -> checkup.probes.onLargeProbe(from, probe);
            case LinkTrial trial -> checkup.probes.onLinkTrial(from, trial);
            default -> {}
        }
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
        long checkupAt = checkup.poll(leadership() == 0 ? null : members.memoryGroup());
        long next = members.poll();
        if (context.reviewWanted() || context.now() >= reviewAt || gossip.hasNews(standing())) {
            review();
            next = members.poll();
        }
        DiskMember member = disk.member();
        MemoryMember memory = members.memory();
        if (member != null && memory != null && leadership.begin(member, memory, tables)) {
            return 0;
        }
        return context.reviewWanted() ? 0 : Math.min(next, Math.min(reviewAt, checkupAt));
    }

    @Override
    public boolean following() {
        return members.following();
    }

    @Override
    public void rebuildMemory() {
        Group memory = members.memoryGroup();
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
        Group memory = members.memoryGroup();
        return memory == null ? 0 : memory.raft.term();
    }

    /** The leader's link is the cluster's narrowest, so it feeds a replica only if no follower can. */
    @Override
    public boolean willFeedReplicas() {
        Group memory = members.memoryGroup();
        return memory != null
                && members.following()
                && memory.caughtUp()
                && (!memory.raft.isLeader()
                        || peers.present().stream()
                                .noneMatch(peer ->
                                        peer.inOurEpoch() && peer.standing().memoryCaughtUp()));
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

    Standing standing() {
        Roster roster = context.roster();
        DiskMember member = disk.member();
        Group diskGroup = members.diskGroup();
        Group group = members.memoryGroup();
        return new Standing(
                roster.revision(),
                tables.epoch(),
                stopping,
                members.up(),
                group != null && tables.whole() && !group.raft.needsCopy(),
                group != null && group.caughtUp(),
                group != null && group.raft.isLeader(),
                roster.changing()
                        && group != null
                        && tables.epoch() == roster.epoch().number()
                        && group.raft.isEstablishedLeader()
                        && Voters.seated(group, roster),
                disk.phase(),
                disk.healthy(),
                member != null && member.quick(),
                diskGroup != null && diskGroup.caughtUp(),
                diskGroup != null && diskGroup.raft.isLeader());
    }

    Report report() {
        return new Report(
                context.charter(),
                context.roster(),
                standing(),
                disk.report(),
                tables.applied(),
                members.memoryLed(),
                context.levels.highest(),
                context.levels.highestWithPullers(),
                testimony(),
                disk.testimony(),
                tables.limitBytes(),
                context.settings.links().rack(),
                disk.vouching(members.led()),
                stopGuard.departure(),
                disk.refuses(),
                context.pace.silence(),
                disk.strangers());
    }

    private Testimony testimony() {
        Group memory = members.memoryGroup();
        return deathWatch.testimony(
                memory == null ? Configuration.UNKNOWN : memory.raft.log().configuration());
    }

    private void review() {
        context.reviewBegins();
        peers.heard().forEach(Peer::shareRoster);
        peers.keepMoves();
        disk.review();
        levelRaiser.review();
        stopGuard.review();
        Standing own = standing();
        evidence.noteMemoryLeader(members.memoryLed());
        DiskMember member = disk.member();
        if (member != null) {
            reviewDisk(member, own);
        }
        Group memory = members.memoryGroup();
        if (memory != null) {
            reviewMemory(memory);
        }
        members.groups().forEach(Group::touch);
        unledSince = members.led() ? Long.MAX_VALUE : Math.min(unledSince, context.now());
        if (members.led() && disk.testimony().awaited().isEmpty()) {
            orders.onServing();
            context.forgetEpochAbove();
        }
        // An ordinary failover needs no gossip, and is quicker without it.
        boolean stuck = context.now() - unledSince > context.pace.heartbeat();
        reviewAt = Math.min(orders.repeat(this::sendToDiskLeader), gossip.send(own, stuck));
        if (own.leadsDisk() && memory != null && memory.raft.term() == 0) {
            memory.raft.standFirst();
        }
        if (stopping
                || stopGuard.waits()
                || !members.led()
                || !disk.healthy()
                || disk.inDoubt()
                || context.roster().changing()
                || anyoneJoining(own)) {
            reviewAt = Math.min(reviewAt, context.now() + context.pace.urgent());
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

    private void reviewDisk(DiskMember member, Standing own) {
        member.group.raft.setWilling(willing());
        member.group.raft.setReluctant(checkup.wasSick() || !own.diskHealthy());
        if (own.leadsDisk()) {
            if (!stopping) {
                voters.tendDisk(member);
            }
            steward.review(member, own);
        }
        takeOver.review(member, own);
        handOvers.reviewDiskLeadership(member, members.memoryGroup(), own);
    }

    private void reviewMemory(Group group) {
        group.raft.setWilling(willing());
        group.raft.setReluctant(checkup.wasSick());
        if (group.raft.isLeader()) {
            voters.tendMemory(group);
            handOvers.followDiskLeader(group, members.diskLeader());
        }
    }

    private boolean willing() {
        return !stopping && !checkup.isSick() && peers.seatsAndForeseen().contains(context.name());
    }

    /** Whether this node leads a group in which a running node has yet to get its vote. */
    private boolean anyoneJoining(Standing own) {
        Group diskGroup = members.diskGroup();
        return own.leadsDisk()
                && diskGroup != null
                && peers.present().stream()
                        .anyMatch(peer -> !peer.up()
                                || !diskGroup.raft.log().configuration().contains(peer.disk()));
    }

    private void finishHandOver(Standing own) {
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
            reply.accept(steward.carryOut(order, member, standing()));
        }
    }
}
