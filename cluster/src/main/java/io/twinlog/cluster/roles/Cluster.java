package io.twinlog.cluster.roles;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.DiskMachine;
import io.twinlog.cluster.FeatureStatus;
import io.twinlog.cluster.LogFlow;
import io.twinlog.cluster.Logs;
import io.twinlog.cluster.MemoryMachine;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.disklog.DiskTables;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.RaftGroup;
import io.twinlog.cluster.memorylog.EpochTables;
import io.twinlog.cluster.memorylog.MemoryMember;
import io.twinlog.cluster.memorylog.MemorySource;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.NodeReport;
import io.twinlog.cluster.messages.PayloadCopier;
import io.twinlog.cluster.messages.PeerCodec;
import io.twinlog.cluster.messages.PeerMessage;
import io.twinlog.cluster.messages.PeerMessage.Beacon;
import io.twinlog.cluster.messages.PeerMessage.Declined;
import io.twinlog.cluster.messages.PeerMessage.EngineNote;
import io.twinlog.cluster.messages.PeerMessage.News;
import io.twinlog.cluster.messages.PeerMessage.Pull;
import io.twinlog.cluster.messages.UnreadableEntryException;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Lane;
import io.twinlog.ports.LifelineEnd;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.ports.Ports;
import io.twinlog.ports.Store;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * One node's part in its cluster: it runs the two logs for the transaction engine, and keeps the cluster whole. The
 * constructor calls nothing back; the first {@link #poll} opens the disk.
 */
public final class Cluster implements Logs, PeerNetwork.Listener, Store.Listener, AutoCloseable {
    private static final Logger LOG = NodeLog.of(Cluster.class);
    private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private final ClusterContext context;
    private final MemoryMachine memoryMachine;
    private final EpochTables tables;
    private final Participant participant;
    private final MemorySource source;
    private long warnAt;

    /** Why this node takes no further part; null while it does. */
    private @Nullable String halted;

    private Runnable afterHalt = () -> {};

    private String explanation = "";
    private long explainAgainAt;

    public Cluster(ClusterSettings settings, Ports ports, DiskMachine diskMachine, MemoryMachine memoryMachine) {
        this.context = new ClusterContext(settings, ports);
        this.memoryMachine = memoryMachine;
        this.tables = new EpochTables(context, memoryMachine);
        this.participant =
                settings.replica() ? new ReadReplica(context, tables) : new SeatedNode(context, tables, diskMachine);
        this.source = new MemorySource(context, tables, participant);
    }

    /** Applies, sends and times out whatever is due. Returns the nanoseconds until it next has work. */
    public long poll() {
        if (halted != null) {
            return context.intervals.calm();
        }
        try {
            long next = Math.min(participant.poll(), source.poll());
            return Math.max(0, next - context.now());
        } catch (UnreadableEntryException unreadable) {
            halt(unreadable);
            return 0;
        }
    }

    /** Skipping the entry would give wrong answers, and a restart would only meet it again. So the node stays, to say why. */
    private void halt(UnreadableEntryException unreadable) {
        halt(unreadable.getMessage() + ", so it takes no part. Start it with the newest release in the cluster");
    }

    @Override
    public void halt(String reason) {
        halted = reason;
        LOG.error("The node halts: {}", halted);
        tables.distrust();
        afterHalt.run();
    }

    /**
     * The id that clients are told, and hold the cluster to. It is zero at first, while the bootstrap configuration may
     * be on one disk alone, and be lost with it, and while the cluster may be one of an older release.
     */
    @Override
    public long clusterId() {
        boolean isOurs =
                context.levels.isLive() || (participant instanceof SeatedNode node && node.migration.hasBegun());
        return context.founded() && isOurs ? context.clusterId() : 0;
    }

    /** The ID that clients know it by, which both sites of a pair have in common. */
    public long sharedId() {
        long shared = context.provenConfig().epoch().sharedId();
        return shared == 0 || clusterId() == 0 ? clusterId() : shared;
    }

    /** The latest that this node has heard of, even if it has no tables of it yet. */
    public long provenEpoch() {
        return context.provenConfig().epoch().number();
    }

    /** Whether the cluster was founded from a backup, or from one surviving disk. */
    public boolean wasRestored() {
        BootstrapConfig founding = context.bootstrapConfig();
        return founding != null && founding.restoredFrom() != 0;
    }

    /** Changes with each new epoch and each change of the seats. */
    public long configRevision() {
        return context.provenConfig().revision();
    }

    @Override
    public List<String> seatAddresses() {
        return seats().stream().map(Seat::address).toList();
    }

    @Override
    public List<Seat> seats() {
        return context.provenConfig().allSeats().stream()
                .map(seat -> new Seat(seat, context.addressOf(seat)))
                .toList();
    }

    @Override
    public void holdLevel(boolean held) {
        context.levels.hold(held);
    }

    @Override
    public void rebuildMemory() {
        participant.rebuildMemory();
    }

    @Override
    public void rebuildDisk(String reason) {
        if (participant instanceof SeatedNode node) {
            node.disk.distrust(reason);
        }
    }

    @Override
    public void yieldLeadTo(List<String> seats) {
        if (participant instanceof SeatedNode node) {
            node.handOvers.yieldTo(seats);
        }
    }

    @Override
    public Map<String, Long> diskIds() {
        return participant instanceof SeatedNode node ? node.disk.reporter.diskIds() : Map.of();
    }

    @Override
    public Map<String, Long> processIds() {
        Map<String, Long> ids = new TreeMap<>();
        if (participant instanceof SeatedNode node) {
            node.peers.heard().forEach(peer -> ids.put(peer.seat, peer.process().id()));
        }
        return ids;
    }

    @Override
    public void noteOutvoted(String seat, long diskId) {
        if (participant instanceof SeatedNode node) {
            node.disk.noteOutvoted(seat, diskId);
        }
    }

    @Override
    public boolean diskOutvoted() {
        return participant instanceof SeatedNode node && node.disk.outvoted();
    }

    /** Whether this node is up and caught up in both groups, and knows a lock manager. */
    public boolean ready() {
        return halted == null && participant.waitingFor().isEmpty();
    }

    /** Whether this process counts as up in the memory group of the epoch that its tables are in. */
    public boolean up() {
        return participant instanceof SeatedNode node && node.members.up();
    }

    @Override
    public ClusterStatus status() {
        return participant.status();
    }

    /** Calls back once this node can stop without losing the memory tables, which may be never. Then it must stop. */
    public void awaitTurnToStop(Runnable mayGo) {
        awaitTurnToStop(mayGo, _ -> false);
    }

    /** @param staysAt whether a node at an address is known to run with no wish to stop, even if it is not heard yet */
    public void awaitTurnToStop(Runnable mayGo, Predicate<String> staysAt) {
        if (halted == null && participant instanceof SeatedNode node) {
            afterHalt = mayGo;
            node.awaitTurnToStop(mayGo, staysAt);
        } else {
            mayGo.run();
        }
    }

    /** Gives up the lead for good, before a planned stop. Calls back once another node has it, or none can. */
    public void handOver(Runnable done) {
        if (halted == null && participant instanceof SeatedNode node) {
            node.handOver(done);
        } else {
            done.run();
        }
    }

    /** While this node's cores are full of other work, the lock manager has others pass its entries on. */
    public void setBusy(boolean isBusy) {
        context.busySeats.note(context.name(), isBusy && featureLevel() >= FeatureLevel.RELEASE_0_8);
    }

    public SeatCommands seatCommands() {
        return new SeatCommands(context, participant);
    }

    /** Tells a seat that was removed from a name that is mistyped, as far as this node remembers. */
    public boolean wasSeat(String name) {
        return context.wasSeat(name);
    }

    @Override
    public void close() {
        if (participant instanceof SeatedNode node) {
            node.disk.close();
        }
        tables.close();
    }

    @Override
    public long leadership() {
        return halted == null && participant instanceof SeatedNode node ? node.leadership() : 0;
    }

    @Override
    public boolean wasHandedTheLead() {
        if (!(participant instanceof SeatedNode node)) {
            return false;
        }
        RaftGroup group = node.members.diskGroup();
        return group != null && group.raft.wasHandedTheLead() && !node.reconfigurator.hasResetIn(group.raft.term());
    }

    @Override
    public String name() {
        return context.name();
    }

    @Override
    public int featureLevel() {
        return context.levels.current();
    }

    public FeatureStatus features() {
        return new FeatureStatus(
                featureLevel(),
                context.levels.highest(),
                participant instanceof SeatedNode node ? node.levelRaiser.heldBackBy() : List.of());
    }

    @Override
    public long proposeDisk(byte[] command) {
        return Objects.requireNonNull(leading().members.diskGroup()).propose(DiskTables.engineCommand(command));
    }

    @Override
    public Proposal proposeMemory(ByteBuffer entry) {
        return Objects.requireNonNull(leading().members.memory()).propose(entry);
    }

    @Override
    public LogFlow flow() {
        return Objects.requireNonNull(leading().members.memoryGroup()).control();
    }

    @Override
    public LogFlow diskFlow() {
        return Objects.requireNonNull(leading().members.diskGroup()).control();
    }

    /** The index of the last memory entry appended here, Raft's own included. */
    public long lastMemoryIndex() {
        RaftGroup group = memoryGroup();
        return Math.max(tables.applied(), group == null ? 0 : group.raft.log().lastIndex());
    }

    @Override
    public byte @Nullable [] memoryEntry(long index) {
        return tables.payload(index);
    }

    @Override
    public void resizeWindow(long bytes) {
        tables.resizeWindow(bytes);
    }

    @Override
    public void declareTableLimit(long bytes) {
        tables.setLimitBytes(bytes);
    }

    @Override
    public long smallestTableLimit(long usedBytes) {
        return reportsOfOthers()
                .filter(report -> report.standing().memoryWhole() || Logs.canHold(report.tableLimitBytes(), usedBytes))
                .mapToLong(NodeReport::tableLimitBytes)
                .reduce(tables.limitBytes(), Math::min);
    }

    @Override
    public long largestTableLimit() {
        return reportsOfOthers().mapToLong(NodeReport::tableLimitBytes).reduce(tables.limitBytes(), Math::max);
    }

    private Stream<NodeReport> reportsOfOthers() {
        List<Peer> others = participant instanceof SeatedNode node ? node.peers.expected() : List.of();
        return others.stream().filter(peer -> peer.lastBeacon() != null).map(Peer::report);
    }

    @Override
    public boolean following() {
        return halted == null && participant.following();
    }

    @Override
    public boolean isOnProbation() {
        return participant.isOnProbation();
    }

    @Override
    public long requestReadIndex() {
        RaftGroup group = memoryGroup();
        if (group == null || featureLevel() < FeatureLevel.RELEASE_0_8) {
            return 0;
        }
        group.touch();
        return group.raft.requestReadIndex();
    }

    @Override
    public long readRound() {
        RaftGroup group = memoryGroup();
        return group == null ? 0 : group.raft.readIndex().round();
    }

    @Override
    public long readIndex() {
        return Objects.requireNonNull(memoryGroup()).raft.readIndex().index();
    }

    @Override
    public long finishedIndex() {
        return Math.min(tables.applied(), memoryMachine.oldestEntryInUse() - 1);
    }

    private @Nullable RaftGroup memoryGroup() {
        return participant instanceof SeatedNode node ? node.members.memoryGroup() : null;
    }

    @Override
    public String leaderAddress() {
        return context.addressOf(
                participant instanceof SeatedNode node ? node.lockManagerToBe() : participant.lockManager());
    }

    @Override
    public String whyUnavailable() {
        if (halted != null) {
            return halted;
        }
        // Every refused request asks, and there are most of them when the node can least afford it.
        if (context.now() >= explainAgainAt) {
            explainAgainAt = context.now() + context.intervals.notice();
            explanation = participant.waitingFor();
            if (!explanation.isEmpty() && !context.levels.obstacle().isEmpty()) {
                explanation = context.levels.obstacle();
            }
        }
        return explanation.isEmpty() ? "the lock manager is registering" : explanation;
    }

    @Override
    public String diskTrouble() {
        return participant instanceof SeatedNode node ? node.diskTrouble() : "";
    }

    @Override
    public List<Contact> contacts() {
        return participant instanceof SeatedNode node
                ? node.peers.seated().stream()
                        .map(peer -> new Contact(peer.heardAt(), peer.brokenAt()))
                        .toList()
                : List.of();
    }

    @Override
    public void send(String address, Lane lane, byte[] message) {
        context.sendTo(address, lane, new EngineNote(context.settings.self().address(), tables.epoch(), message));
    }

    @Override
    public @Nullable String replicaSource() {
        return participant instanceof ReadReplica replica ? replica.source() : null;
    }

    @Override
    public long process() {
        return context.process.id();
    }

    @Override
    public void onMessage(byte[] bytes) {
        onMessage(bytes, bytes.length);
    }

    @Override
    public void onMessage(byte[] bytes, int length) {
        try {
            if (halted == null) {
                receive(bytes, length);
            }
        } catch (UnreadableEntryException unreadable) {
            halt(unreadable);
        }
    }

    private PayloadCopier copierOf(long epoch) {
        MemoryMember member = participant instanceof SeatedNode node ? node.members.memory() : null;
        return member != null && epoch == tables.epoch() ? member : PayloadCopier.TO_NEW_ARRAY;
    }

    private void receive(byte[] bytes, int length) {
        PeerCodec.Envelope envelope;
        try {
            envelope = PeerCodec.decode(new ByteSource(bytes, 0, length), context.levels.highest(), this::copierOf);
            if (!admits(envelope) || !context.levels.admits(envelope)) {
                return;
            }
        } catch (MalformedException malformed) {
            if (PeerCodec.levelOf(bytes) > context.levels.highest()) {
                context.levels.noteUnreadable(PeerCodec.levelOf(bytes));
            }
            warn("Dropped a message from another node: " + malformed.getMessage());
            return;
        }
        if (envelope.clusterId() != 0 && envelope.clusterId() == context.clusterId()) {
            context.levels.adopt(envelope.level());
        }
        context.timeouts.onHeard(envelope.from());
        context.freezes.onHeard(envelope.from());
        switch (envelope.message()) {
            case Pull pull -> source.onPull(envelope.from(), pull);
            case EngineNote note -> deliver(envelope.from(), note);
            default -> participant.onMessage(envelope.from(), envelope.message());
        }
    }

    @Override
    public void onConnected(String address) {
        participant.onConnected(address);
    }

    @Override
    public void onClosed(String address) {
        participant.onDisconnected(address, false);
    }

    @Override
    public void onRefused(String address) {
        participant.onDisconnected(address, true);
    }

    @Override
    public void onLifelineEnded(long process, LifelineEnd end) {
        if (participant instanceof SeatedNode node) {
            node.crashDetector.onLifelineEnded(process, end);
        }
    }

    @Override
    public void onStoreFault(Store store, Store.Fault fault, String detail) {
        if (participant instanceof SeatedNode node) {
            node.disk.onFault(store, fault, detail);
        }
    }

    /** Whether this seat takes part in both logs, though its disk refuses writes. */
    public boolean isReadyButForWrites() {
        return participant instanceof SeatedNode node && node.members.led() && node.disk.reporter.onlyWritesFail();
    }

    /** Between a node that has no cluster and any other, only what is needed to find one gets through. */
    private boolean admits(PeerCodec.Envelope envelope) {
        PeerMessage message = envelope.message();
        if (envelope.clusterId() == 0 || context.clusterId() == 0) {
            return message instanceof Beacon
                    || (message instanceof Pull pull && pull.replica() && pull.revision() < 0)
                    || message instanceof News
                    || message instanceof Declined;
        }
        if (envelope.clusterId() != context.clusterId()) {
            warn("Ignoring " + envelope.from() + ", which belongs to cluster "
                    + Long.toHexString(envelope.clusterId()));
            if (participant instanceof SeatedNode node) {
                Peer peer = node.peers.get(envelope.from());
                peer.sawForeign();
                if (message instanceof Beacon beacon && beacon.fromAddress().equals(context.addressOf(peer.seat))) {
                    peer.takenBy(envelope.clusterId());
                    node.refuseForeignFolder(envelope.clusterId());
                }
            }
            return false;
        }
        return true;
    }

    private void deliver(String from, EngineNote note) {
        if (note.epoch() == tables.epoch()) {
            String known = context.addressOf(from);
            memoryMachine.onMessage(known.isEmpty() ? note.fromAddress() : known, note.content());
        }
    }

    private SeatedNode leading() {
        if (participant instanceof SeatedNode node && node.leadership() != 0) {
            return node;
        }
        throw new IllegalStateException("this node does not lead both logs");
    }

    private void warn(String line) {
        if (context.now() >= warnAt) {
            warnAt = context.now() + WARNING_INTERVAL_NANOS;
            LOG.warn("{}", line);
        }
    }
}
