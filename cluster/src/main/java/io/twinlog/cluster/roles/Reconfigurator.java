package io.twinlog.cluster.roles;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.disklog.DiskMember;
import io.twinlog.cluster.disklog.DiskTables;
import io.twinlog.cluster.disklog.Era;
import io.twinlog.cluster.disklog.Voters;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.LossEvidence;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.Epoch;
import io.twinlog.cluster.messages.NodeState;
import io.twinlog.cluster.messages.PeerMessage.ChangeSeats;
import io.twinlog.cluster.messages.PeerMessage.DeclareLost;
import io.twinlog.cluster.messages.PeerMessage.Order;
import io.twinlog.cluster.messages.PeerMessage.OrderReply;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.Generations;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import io.twinlog.raft.Position;
import io.twinlog.raft.Raft;
import io.twinlog.raft.RaftLog;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** The disk leader's changes to the configuration: it starts epochs, and carries out the operator's orders. */
final class Reconfigurator {

    private static final Logger LOG = NodeLog.of(Reconfigurator.class);
    private static final String NEW_ROLE = "the site's role changed";

    private static final int FEWEST_SEATS_TO_SKIP = 3;
    private static final Duration SHORTEST_EPOCH = Duration.ofSeconds(1);
    /** Eras count in milliseconds, so the worst clock puts an epoch about a day ahead of theirs. */
    private static final long MOST_SKIPPED_SECONDS = Duration.ofDays(3 * 365).toSeconds();

    private final ClusterContext context;
    private final Peers peers;
    private final LossEvidence evidence;
    private final LeadershipTransfer handOvers;
    /** The last amendment proposed here. Nothing else is decided until it has been applied. */
    private Position amendment = Position.START;
    /** An empty entry that the disks are tried with before the seats change. */
    private Position trial = Position.START;

    private long trialWantedAt = Peer.NEVER;
    private long resetTerm;
    private @Nullable Drain drain;

    Reconfigurator(ClusterContext context, Peers peers, LossEvidence evidence, LeadershipTransfer handOvers) {
        this.handOvers = handOvers;
        this.context = context;
        this.peers = peers;
        this.evidence = evidence;
    }

    /** Then whoever led the disk log before was no lock manager. */
    boolean hasResetIn(long diskTerm) {
        return resetTerm == diskTerm;
    }

    void review(DiskMember disk, NodeState own) {
        if (disk.awaitsEra() && isSettled(disk)) {
            beginEra(disk);
        }
        if (!mayAmend(disk)) {
            return;
        }
        ClusterConfig config = context.config();
        if (config.epoch().number() == 0) {
            beginFirstEpoch(disk);
            return;
        }
        if (disk.tables.lowestEpoch() > config.epoch().number()) {
            drain = drain == null ? new Drain(disk, context.now()) : drain;
            boolean drains = !Generations.isStandby(config.epoch().number())
                    && !drain.isOver(disk, context.now())
                    && evidence.find(own.up(), List.of()) == null;
            if (!drains && !isTooSoonToReset(disk, own)) {
                reset(disk, Generations.max(disk.tables.lowestEpoch(), lowestEpochAfterLoss(disk, own)), NEW_ROLE);
            }
            return;
        }
        drain = null;
        String cause = evidence.find(own.up(), List.of());
        if (cause != null) {
            if (!handOvers.defersToSurvivor(disk, own) && !isTooSoonToReset(disk, own)) {
                reset(disk, lowestEpochAfterLoss(disk, own), cause);
            }
        } else if (config.changing() && Voters.seated(disk.group, config) && memorySeated(own)) {
            Coverage.SEATS_CHANGE_ENDED.mark();
            LOG.info("The seats are now {}", Seat.names(config.seats()));
            amend(disk, config.finishChange());
        } else {
            peers.orderedMoves()
                    .filter(this::isElsewhereInConfig)
                    .findFirst()
                    .ifPresent(seat -> recordMove(seat, disk));
        }
    }

    private void recordMove(Seat seat, DiskMember disk) {
        LOG.info("Seat {} moves to {}", seat.name(), seat.address());
        amend(disk, context.config().move(seat));
    }

    OrderReply carryOut(Order order, DiskMember disk, NodeState own) {
        if (!mayAmend(disk) || context.config().epoch().number() == 0) {
            return waiting(order, "the disk log has yet to commit a change");
        }
        return switch (order) {
            case DeclareLost declaration -> declareLost(declaration, disk, own);
            case ChangeSeats change -> changeSeats(change, disk, own);
        };
    }

    private OrderReply declareLost(DeclareLost order, DiskMember disk, NodeState own) {
        ClusterConfig config = context.config();
        if (config.epoch().number() > order.epoch()) {
            return finished(
                    order,
                    true,
                    "the memory tables were reset, and the epoch is "
                            + config.epoch().number());
        }
        for (String seat : order.seats()) {
            if (seat.equals(context.name()) || peers.get(seat).heard()) {
                return waiting(order, seat + " is answering, so it is not lost");
            }
        }
        String cause = evidence.find(own.up(), order.seats());
        if (cause == null) {
            return waiting(
                    order, "a majority of the memory group may be up even without those seats, so nothing was reset");
        }
        if (!isTooSoonToReset(disk, own)) {
            long above = Generations.raiseByOperator(config.epoch().number(), order.epochAbove());
            reset(disk, Generations.max(lowestEpochAfterLoss(disk, own), above + 1), cause);
        }
        return waiting(order, "a new epoch needs a majority of the seats to answer");
    }

    private OrderReply changeSeats(ChangeSeats order, DiskMember disk, NodeState own) {
        ClusterConfig config = context.config();
        List<String> current = Seat.names(config.seats());
        List<String> wanted = Seat.names(order.seats());
        if (!current.equals(wanted) && !current.equals(order.from())) {
            return finished(order, false, "another order changed the seats to " + String.join(", ", current));
        }
        for (Seat seat : order.seats()) {
            context.meet(seat.name(), seat.address());
            Peer peer = peers.get(seat.name());
            if (!config.allSeats().contains(seat.name())
                    && peer.heard()
                    && !seat.address().equals(ownAddress(peer))) {
                // Until it has a seat it is answered at its own address, so it would catch up and then be out of reach.
                return finished(
                        order, false, seat.name() + " runs at " + ownAddress(peer) + ", not at " + seat.address());
            }
            OrderReply moving = move(order, seat, disk);
            if (moving != null) {
                return moving;
            }
        }
        if (config.changing()) {
            return waiting(order, "the two groups are changing their voters");
        }
        if (current.equals(wanted)) {
            List<String> arriving = config.moved().stream()
                    .filter(seat ->
                            order.from().equals(wanted) && order.seats().contains(seat) && !hasArrived(seat, disk))
                    .map(Seat::name)
                    .toList();
            if (!arriving.isEmpty()) {
                return waiting(
                        order, String.join(", ", arriving) + " must be running at the new address, and caught up");
            }
            return finished(order, true, "the seats are " + String.join(", ", current));
        }
        peers.invite(wanted);
        context.requestReview();
        List<Peer> joiners = wanted.stream()
                .filter(seat -> !current.contains(seat))
                .map(peers::get)
                .toList();
        List<String> behind = joiners.stream()
                .filter(peer -> !caughtUp(peer))
                .map(peer -> peer.seat)
                .toList();
        if (!behind.isEmpty()) {
            return waiting(order, String.join(", ", behind) + " must be running and caught up");
        }
        ClusterConfig next = config.beginChange(
                order.seats(),
                joiners.stream()
                        .map(peer -> new ClusterConfig.Joiner(peer.process(), peer.disk()))
                        .toList());
        Predicate<String> works = seat -> seat.equals(context.name())
                ? own.diskHealthy()
                : (caughtUp(peers.get(seat))
                        && (!current.contains(seat) || peers.get(seat).up()));
        if (!next.hasMajority(works) || !next.hasMajority(works.and(flushedTrial(disk.group.raft)))) {
            return waiting(order, "a majority of the old seats, and of the new, must be up with working disks");
        }
        Coverage.SEATS_CHANGE_BEGUN.mark();
        LOG.info("The seats change from {} to {}", current, wanted);
        amend(disk, next);
        return waiting(order, "the change has been proposed");
    }

    /** A disk that filled while idle finds out only at its next write. One trial serves for as long as an order keeps asking. */
    private Predicate<String> flushedTrial(Raft raft) {
        if (trial.term() != raft.term() || context.now() - trialWantedAt > context.intervals.patience()) {
            trial = new Position(raft.proposeNothing(), raft.term());
        }
        trialWantedAt = context.now();
        return seat -> trial.index()
                <= (seat.equals(context.name())
                        ? raft.durableIndex()
                        : peers.get(seat).report().disk().acknowledged());
    }

    /** Gives a seat its new address, if the order has one for it. Two live nodes must never share a seat. */
    private @Nullable OrderReply move(ChangeSeats order, Seat seat, DiskMember disk) {
        if (order.staying().contains(seat.name())) {
            return null;
        }
        String answeringAs =
                seat.name().equals(context.name()) ? context.settings.self().address() : null;
        if (answeringAs == null && peers.get(seat.name()).inTouch()) {
            answeringAs = ownAddress(peers.get(seat.name()));
        }
        boolean inUse = context.addressOf(seat.name()).equals(seat.address());
        if (answeringAs != null && !answeringAs.equals(seat.address())) {
            // A seat may have another address from here than it has for itself.
            return inUse
                    ? null
                    : finished(
                            order,
                            false,
                            seat.name() + " still runs at " + answeringAs + ": stop it first, or use a new name");
        }
        // This node may have the new address only from its settings or the order, which tell the others nothing.
        boolean unrecorded = order.from().equals(Seat.names(order.seats())) && isElsewhereInConfig(seat);
        return unrecorded || (answeringAs == null && !inUse) ? proposeMove(order, seat, disk) : null;
    }

    private boolean isElsewhereInConfig(Seat seat) {
        ClusterConfig config = context.config();
        return Stream.concat(config.moved().stream(), config.seats().stream())
                .filter(known -> known.name().equals(seat.name()))
                .findFirst()
                .filter(known -> !known.equals(seat))
                .isPresent();
    }

    private OrderReply proposeMove(Order order, Seat seat, DiskMember disk) {
        recordMove(seat, disk);
        return waiting(order, "the new address of " + seat.name() + " has been proposed");
    }

    /** Whether a node at a seat's new address has had both its votes, even if it is away now. */
    private boolean hasArrived(Seat seat, DiskMember disk) {
        if (seat.name().equals(context.name())) {
            return true;
        }
        Peer peer = peers.get(seat.name());
        RaftLog log = disk.group.raft.log();
        return peer.lastBeacon() != null
                && ownAddress(peer).equals(seat.address())
                && peer.up()
                && log.configurationSettled()
                && log.configuration().contains(peer.disk());
    }

    private static String ownAddress(Peer peer) {
        return Objects.requireNonNull(peer.lastBeacon()).fromAddress();
    }

    private boolean caughtUp(Peer peer) {
        return peer.inTouch()
                && peer.inOurEpoch()
                && peer.standing().diskHealthy()
                && peer.standing().diskCaughtUp()
                && peer.standing().memoryCaughtUp();
    }

    private boolean memorySeated(NodeState own) {
        return Stream.concat(Stream.of(own), peers.present().stream().map(Peer::standing))
                .anyMatch(standing -> standing.memorySeated()
                        && standing.revision() == context.config().revision());
    }

    /** Founders start together, so the first epoch waits a little for all of them. */
    private void beginFirstEpoch(DiskMember disk) {
        boolean everyone = peers.seated().stream().allMatch(this::available);
        if (everyone || context.now() - context.configSince() > context.intervals.patience()) {
            BootstrapConfig bootstrapConfig = Objects.requireNonNull(context.bootstrapConfig());
            reset(
                    disk,
                    bootstrapConfig.firstEpoch(),
                    bootstrapConfig.restoredFrom() != 0 ? "the cluster was restored" : "the cluster was founded");
        }
    }

    /** The memory tables and the configuration that gossip has spread may be ahead of every disk, so the era replaces both. */
    private void beginEra(DiskMember disk) {
        long first = Era.firstNumber(disk.group.raft.term());
        ClusterConfig next = afterReset(disk, disk.tables.header().config(), first, Era.CAUSE);
        if (next != null) {
            long revision =
                    Math.max(first, Math.max(next.revision(), context.config().revision() + 1));
            propose(disk, DiskTables.firstConfigOfEra(next.atRevision(revision)));
        }
    }

    /**
     * After a reboot every disk may be a snapshot, and nobody can tell. So the epoch moves on by the seconds that the last
     * one lasted, which is more than any later history has used. Very few seats may be those that a cluster grew from, and
     * must not outrank it.
     */
    private long lowestEpochAfterLoss(DiskMember disk, NodeState own) {
        ClusterConfig config = context.config();
        if (!skipsEpochs(disk, own)) {
            return 0;
        }
        long now = peers.wallMillis();
        long seconds = secondsOfEpoch();
        // An epoch that passed the time in milliseconds would outrank the next era.
        long count = Generations.countOf(config.epoch().number());
        return Math.min(now, count + Math.clamp(seconds, 0, MOST_SKIPPED_SECONDS));
    }

    private boolean skipsEpochs(DiskMember disk, NodeState own) {
        return !own.up() && disk.rebooted() && context.config().seats().size() >= FEWEST_SEATS_TO_SKIP;
    }

    /** A skip outranks another history only if no epoch is shorter than a second, the last before a reboot included. */
    private boolean isTooSoonToReset(DiskMember disk, NodeState own) {
        if (context.config().seats().size() < FEWEST_SEATS_TO_SKIP
                || context.now() - context.configSince() >= SHORTEST_EPOCH.toNanos()) {
            return false;
        }
        return skipsEpochs(disk, own) || secondsOfEpoch() < 1;
    }

    /** The first epoch is given a second, so that a new cluster can reset at once. */
    private long secondsOfEpoch() {
        Epoch epoch = context.config().epoch();
        return (peers.wallMillis() - epoch.beganAtMillis()) / 1000 + (epoch.number() == 1 ? 1 : 0);
    }

    private void reset(DiskMember disk, long lowestEpoch, String cause) {
        ClusterConfig next = afterReset(disk, context.config(), lowestEpoch, cause);
        if (next != null) {
            resetTerm = disk.group.raft.term();
            amend(disk, next);
        }
    }

    /** Null while too few seats answer to begin an epoch. The lowest one counts for its generation and its count apart. */
    private @Nullable ClusterConfig afterReset(DiskMember disk, ClusterConfig config, long lowestEpoch, String cause) {
        if (!config.hasMajority(seat -> !voterOf(seat).equals(ClusterConfig.dead(seat)))) {
            return null;
        }
        // In an era the disks may be behind what gossip tells. The site is then a primary only if both say so.
        long stored = config.epoch().number();
        long told = context.config().epoch().number();
        long last = Generations.isStandby(told) ? Generations.raise(told, stored) : Generations.raise(stored, told);
        long number = Generations.max(Generations.raiseByOperator(last, peers.epochAbove()) + 1, lowestEpoch);
        long sharedId = Generations.of(number) > 0 ? disk.tables.sharedId() : 0;
        Coverage.EPOCH_PROPOSED.mark();
        LOG.info("Proposing epoch {}, because {}", number, cause);
        Configuration voters = new Configuration(votersOf(config.seats()), votersOf(config.outgoing()));
        return config.reset(new Epoch(number, voters, peers.wallMillis(), cause, sharedId));
    }

    private List<Member> votersOf(List<Seat> seats) {
        return Seat.names(seats).stream().map(this::voterOf).toList();
    }

    private Member voterOf(String seat) {
        if (seat.equals(context.name())) {
            return context.process;
        }
        return available(peers.get(seat)) ? peers.get(seat).process() : ClusterConfig.dead(seat);
    }

    private boolean available(Peer peer) {
        return peer.inTouch() && peer.inOurCluster();
    }

    private boolean mayAmend(DiskMember disk) {
        return isSettled(disk)
                && !disk.awaitsEra()
                && disk.tables.header().config().revision() == context.config().revision();
    }

    private boolean isSettled(DiskMember disk) {
        boolean outstanding = amendment.term() == disk.group.raft.term() && disk.applied() < amendment.index();
        return disk.inCharge() && !outstanding;
    }

    private void amend(DiskMember disk, ClusterConfig next) {
        propose(disk, DiskTables.amendment(next));
    }

    private void propose(DiskMember disk, byte[] entry) {
        amendment = new Position(disk.group.propose(entry), disk.group.raft.term());
    }

    private static OrderReply waiting(Order order, String why) {
        return new OrderReply(order.id(), false, new AdminResult(false, why));
    }

    private static OrderReply finished(Order order, boolean done, String message) {
        return new OrderReply(order.id(), true, new AdminResult(done, message));
    }
}
