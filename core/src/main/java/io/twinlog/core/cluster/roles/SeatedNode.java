package io.twinlog.core.cluster.roles;

import io.twinlog.core.cluster.ClusterStatus;
import io.twinlog.core.cluster.DiskMachine;
import io.twinlog.core.cluster.ForeignFolderException;
import io.twinlog.core.cluster.disk.DiskMember;
import io.twinlog.core.cluster.disk.DiskSide;
import io.twinlog.core.cluster.disk.DiskTrust;
import io.twinlog.core.cluster.disk.Voters;
import io.twinlog.core.cluster.disk.Witness;
import io.twinlog.core.cluster.membership.Context;
import io.twinlog.core.cluster.membership.DeathWatch;
import io.twinlog.core.cluster.membership.Group;
import io.twinlog.core.cluster.membership.LossEvidence;
import io.twinlog.core.cluster.membership.Peer;
import io.twinlog.core.cluster.membership.Peers;
import io.twinlog.core.cluster.memory.EpochTables;
import io.twinlog.core.cluster.memory.MemoryFetch;
import io.twinlog.core.cluster.memory.MemoryMember;
import io.twinlog.core.cluster.messages.DiskPhase;
import io.twinlog.core.cluster.messages.Epoch;
import io.twinlog.core.cluster.messages.PeerMessage;
import io.twinlog.core.cluster.messages.PeerMessage.Beacon;
import io.twinlog.core.cluster.messages.PeerMessage.CheckpointPart;
import io.twinlog.core.cluster.messages.PeerMessage.CheckpointPull;
import io.twinlog.core.cluster.messages.PeerMessage.Consensus;
import io.twinlog.core.cluster.messages.PeerMessage.Declined;
import io.twinlog.core.cluster.messages.PeerMessage.LargeProbe;
import io.twinlog.core.cluster.messages.PeerMessage.LinkTrial;
import io.twinlog.core.cluster.messages.PeerMessage.Order;
import io.twinlog.core.cluster.messages.PeerMessage.OrderReply;
import io.twinlog.core.cluster.messages.PeerMessage.Probe;
import io.twinlog.core.cluster.messages.PeerMessage.ProbeReply;
import io.twinlog.core.cluster.messages.PeerMessage.Pulled;
import io.twinlog.core.cluster.messages.Report;
import io.twinlog.core.cluster.messages.Roster;
import io.twinlog.core.cluster.messages.Standing;
import io.twinlog.core.cluster.messages.Testimony;
import io.twinlog.core.port.Lane;
import io.twinlog.core.port.NodeLog;
import io.twinlog.raft.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A node that has a seat, or is to have one. Each pass runs its two members. The slow work of keeping the cluster whole
 * is done in a {@link #review}, when something has changed and otherwise at the pace of the beacons.
 */
final class SeatedNode implements Participant {
    private static final Logger LOG = NodeLog.of(SeatedNode.class);

    final Peers peers;
    final DiskSide disk;
    final Orders orders;
    final LevelRaiser levelRaiser;
    final DeathWatch deathWatch;
    private final Context context;
    private final EpochTables tables;
    private final Gossip gossip;
    private final Voters voters;
    private final LossEvidence evidence;
    private final Steward steward;
    private final Checkup checkup;
    private final HandOvers handOvers;
    private final Leadership leadership;
    private @Nullable MemoryMember memory;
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
        this.deathWatch = new DeathWatch(context, peers);
        this.gossip = new Gossip(context, peers, witness, deathWatch, this::report);
        this.voters = new Voters(context, peers);
        this.evidence = new LossEvidence(context, peers, this::testimony);
        this.steward = new Steward(context, peers, evidence);
        this.checkup = new Checkup(context, peers);
        this.handOvers = new HandOvers(context, peers, checkup);
        this.leadership = new Leadership(context);
        this.levelRaiser = new LevelRaiser(context, peers, disk);
    }

    long leadership() {
        return leadership.number(disk.member());
    }

    @Nullable
    Group diskGroup() {
        DiskMember member = disk.member();
        return member == null ? null : member.group;
    }

    @Nullable
    Group memoryGroup() {
        return memory == null ? null : memory.group;
    }

    /**
     * Throws if another cluster has so many of our seats that ours can have no majority. A node that has ever heard its
     * own cluster stays, since it may hold what that cluster needs.
     */
    void refuseForeignFolder(long otherCluster) {
        List<Peer> seated = peers.seated();
        List<String> taken = seated.stream()
                .filter(peer -> peer.isTakenBy(otherCluster))
                .map(peer -> peer.seat)
                .toList();
        boolean alone = disk.phase() == DiskPhase.CHECKING
                && seated.stream().noneMatch(peer -> peer.lastBeacon() != null && peer.inOurCluster());
        if (alone && !context.roster().hasMajority(seat -> !taken.contains(seat))) {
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

    void handOver(Runnable done) {
        stopping = true;
        stopBy = context.now() + 2 * context.pace.patience();
        handedOver = done;
        context.requestReview();
    }

    @Override
    public void onMessage(String from, PeerMessage message) {
        MemoryFetch fetch = memory == null ? null : memory.fetch();
        switch (message) {
            case Consensus consensus -> {
                Group group = consensus.epoch() == Group.DISK_EPOCH ? diskGroup() : memoryGroup();
                if (group != null) {
                    group.receive(from, consensus);
                }
            }
            case Beacon beacon -> {
                gossip.onBeacon(from, beacon);
                // The epoch's first election may be right behind the news of it.
                followEpoch();
            }
            case Pulled pulled when fetch != null -> fetch.onPulled(pulled);
            case Declined declined when fetch != null -> fetch.onDeclined(declined);
            case CheckpointPull pull -> disk.onCheckpointPull(from, pull);
            case CheckpointPart part -> disk.onCheckpointPart(part);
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
            groups().forEach(group -> group.seatDisconnected(seat));
        }
        if (memory != null && memory.fetch() != null) {
            memory.fetch().abandon(address);
        }
    }

    @Override
    public long poll() {
        long checkupAt = checkup.poll(leadership() == 0 ? null : memoryGroup());
        long next = runMembers();
        if (context.reviewWanted() || context.now() >= reviewAt || gossip.hasNews(standing())) {
            review();
            next = runMembers();
        }
        DiskMember member = disk.member();
        if (member != null && memory != null && leadership.begin(member, memory, tables)) {
            return 0;
        }
        return context.reviewWanted() ? 0 : Math.min(next, Math.min(reviewAt, checkupAt));
    }

    @Override
    public boolean following() {
        return memory != null && memory.following();
    }

    @Override
    public void rebuildMemory() {
        if (memory != null && !memory.group.raft.needsCopy()) {
            memory.group.raft.awaitCopy();
            tables.distrust();
            memory.group.touch();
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
        return memory == null ? 0 : memory.group.raft.term();
    }

    /** The leader's link is the cluster's narrowest, so it feeds a replica only if no follower can. */
    @Override
    public boolean willFeedReplicas() {
        return memory != null
                && memory.following()
                && memory.group.caughtUp()
                && (!memory.group.raft.isLeader()
                        || peers.present().stream()
                                .noneMatch(peer ->
                                        peer.inOurEpoch() && peer.standing().memoryCaughtUp()));
    }

    /** The disk leader is, or is about to be, the lock manager, once the memory log has a leader at all. */
    @Override
    public String lockManager() {
        String memoryLeader = memory == null ? null : memory.group.leaderSeat();
        if (memoryLeader == null) {
            return "";
        }
        String diskLeader = diskLeader();
        return diskLeader == null ? "" : diskLeader;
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

    /** As of the last review. */
    String diskTrouble() {
        return diskTrouble;
    }

    boolean up() {
        return memory != null && memory.up();
    }

    boolean memoryLed() {
        return memory != null && memory.group.raft.leader() != null;
    }

    /** Whether one node is known to lead both logs. */
    boolean led() {
        return memory != null && lockManager().equals(memory.group.leaderSeat());
    }

    @Nullable
    String diskLeader() {
        Group group = diskGroup();
        if (group != null && group.isVoter()) {
            return group.leaderSeat();
        }
        return peers.present().stream()
                .filter(peer -> peer.standing().leadsDisk())
                .map(peer -> peer.seat)
                .findFirst()
                .orElse(group == null ? null : group.leaderSeat());
    }

    Standing standing() {
        Roster roster = context.roster();
        DiskMember member = disk.member();
        Group diskGroup = diskGroup();
        Group group = memoryGroup();
        return new Standing(
                roster.revision(),
                tables.epoch(),
                stopping,
                up(),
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
                memoryLed(),
                context.levels.highest(),
                context.levels.highestWithPullers(),
                testimony(),
                disk.testimony(),
                tables.limitBytes(),
                context.settings.links().rack());
    }

    private Testimony testimony() {
        return deathWatch.testimony(
                memory == null ? Configuration.UNKNOWN : memory.group.raft.log().configuration());
    }

    private long runMembers() {
        long next = disk.poll();
        followEpoch();
        if (memory != null) {
            next = Math.min(next, memory.poll());
        }
        // Applying one log may have proposed to the other.
        Group diskGroup = diskGroup();
        return diskGroup == null ? next : Math.min(next, diskGroup.deadline());
    }

    private void followEpoch() {
        Epoch epoch = context.roster().epoch();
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

    private void review() {
        context.reviewBegins();
        for (Peer peer : peers.heard()) {
            if (peer.inOurCluster()) {
                context.learn(peer.report().roster());
            }
        }
        disk.review();
        levelRaiser.review();
        Standing own = standing();
        evidence.noteMemoryLeader(memoryLed());
        DiskMember member = disk.member();
        if (member != null) {
            reviewDisk(member, own);
        }
        if (memory != null) {
            reviewMemory(memory.group);
        }
        groups().forEach(Group::touch);
        unledSince = led() ? Long.MAX_VALUE : Math.min(unledSince, context.now());
        if (led() && disk.testimony().awaited().isEmpty()) {
            orders.onServing();
        }
        // An ordinary failover needs no gossip, and is quicker without it.
        boolean stuck = context.now() - unledSince > context.pace.heartbeat();
        reviewAt = Math.min(orders.repeat(this::sendToDiskLeader), gossip.send(own, stuck));
        if (own.leadsDisk() && memory != null && memory.group.raft.term() == 0) {
            memory.group.raft.standFirst();
        }
        if (stopping
                || !led()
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
        List<String> awaited = led() ? List.of() : view.awaitedSeats();
        if (!awaited.isEmpty() && !awaited.equals(loggedWait)) {
            LOG.warn("The cluster waits: {}", view.waitingFor());
        }
        loggedWait = awaited;
    }

    private void reviewDisk(DiskMember member, Standing own) {
        member.group.raft.setWilling(willing());
        member.group.raft.setReluctant(checkup.wasSick());
        if (own.leadsDisk()) {
            if (!stopping) {
                voters.tendDisk(member);
            }
            steward.review(member, own);
        }
        handOvers.reviewDiskLeadership(member, memoryGroup(), own);
    }

    private void reviewMemory(Group group) {
        group.raft.setWilling(willing());
        group.raft.setReluctant(checkup.wasSick());
        if (group.raft.isLeader()) {
            voters.tendMemory(group);
            handOvers.followDiskLeader(group, diskLeader());
        }
    }

    private boolean willing() {
        return !stopping && !checkup.isSick() && peers.seatsAndForeseen().contains(context.name());
    }

    /** Whether this node leads a group in which a running node has yet to get its vote. */
    private boolean anyoneJoining(Standing own) {
        Group diskGroup = diskGroup();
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
        boolean succeeded = !leads && led();
        boolean hopeless = !handOvers.anyoneFit() || context.now() >= stopBy;
        if (succeeded || hopeless) {
            handedOver = null;
            done.run();
        }
    }

    private void sendToDiskLeader(Order order) {
        String leader = diskLeader();
        if (context.name().equals(leader)) {
            carryOut(order, orders::onReply);
        } else if (leader != null) {
            context.send(leader, Lane.CONTROL, order);
        }
    }

    private void carryOut(Order order, Consumer<OrderReply> reply) {
        DiskMember member = disk.member();
        if (member != null && member.group.raft.isLeader()) {
            reply.accept(steward.carryOut(order, member, standing()));
        }
    }

    private List<Group> groups() {
        List<Group> groups = new ArrayList<>(2);
        Optional.ofNullable(diskGroup()).ifPresent(groups::add);
        Optional.ofNullable(memoryGroup()).ifPresent(groups::add);
        return groups;
    }
}
