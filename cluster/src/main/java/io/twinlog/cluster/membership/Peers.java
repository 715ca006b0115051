package io.twinlog.cluster.membership;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.messages.PeerMessage.ChangeSeats;
import io.twinlog.cluster.messages.Vouching;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The other nodes that have a seat or may be about to, by name. */
public final class Peers {
    /** Wall clocks that are further apart disagree. */
    public static final Duration MOST_SKEW = Duration.ofSeconds(5);

    private static final int MAX_PEERS = 4 * Seat.MAX_SEATS;

    private final ClusterContext context;
    private @Nullable List<Seat> ownMoveBeforeOrder;
    private final Map<String, Peer> peers = new TreeMap<>();
    private List<String> invited = List.of();
    private long invitedUntil;

    public Peers(ClusterContext context) {
        this.context = context;
    }

    public Peer get(String seat) {
        Peer peer = peers.get(seat);
        if (peer == null) {
            if (peers.size() >= MAX_PEERS) {
                peers.keySet().retainAll(seatsAndInvited());
            }
            peer = new Peer(seat, context);
            peers.put(seat, peer);
        }
        return peer;
    }

    /** Treats seats that an order is about to add as learners, for as long as the order is repeated. */
    public void invite(List<String> seats) {
        invited = seats;
        invitedUntil = context.now() + context.intervals.patience();
    }

    /**
     * Only a leader can record that a seat has moved, and the disks may elect none until that seat has answered. So without
     * a leader, the order alone says where a silent seat is.
     */
    public void followMoves(ChangeSeats order, boolean led) {
        List<Seat> moving = order.seats().stream()
                .filter(seat ->
                        !seat.name().equals(context.name()) && !order.staying().contains(seat.name()))
                .filter(seat -> context.redirected().contains(seat) || (!led && isSilentElsewhere(seat)))
                .toList();
        if (order.from().equals(Seat.names(order.seats()))) {
            moving.forEach(context::redirect);
            if (!led
                    && order.seats().contains(context.settings.self())
                    && !order.staying().contains(context.name())) {
                ownMoveBeforeOrder = ownMove();
            }
        }
    }

    /** An ordered address outlasts its order while the seat answers there, since the wait may need a further order to end. */
    public void keepMoves() {
        answeringMoves().forEach(context::redirect);
    }

    /** The seats that answer at an address which an order gave. That includes this one, until a move of it is recorded. */
    public Stream<Seat> orderedMoves() {
        return Stream.concat(
                answeringMoves().stream(),
                Stream.of(context.settings.self()).filter(_ -> ownMove().equals(ownMoveBeforeOrder)));
    }

    private List<Seat> ownMove() {
        return context.config().moved().stream()
                .filter(seat -> seat.name().equals(context.name()))
                .toList();
    }

    private List<Seat> answeringMoves() {
        return context.redirected().stream()
                .filter(seat -> get(seat.name()).inTouch()
                        && get(seat.name()).otherAddress().isEmpty())
                .toList();
    }

    private boolean isSilentElsewhere(Seat seat) {
        return !get(seat.name()).inTouch() && !context.addressOf(seat.name()).equals(seat.address());
    }

    /** The others in the configuration. */
    public List<Peer> seated() {
        return others(context.config().allSeats());
    }

    /** The others in the configuration, and those invited. */
    public List<Peer> expected() {
        return others(seatsAndInvited());
    }

    /** Everyone heard lately, with or without a seat. */
    public List<Peer> heard() {
        return peers.values().stream().filter(Peer::heard).toList();
    }

    /** The peers that were heard lately, have a seat and belong to our cluster. */
    public List<Peer> present() {
        return seated().stream()
                .filter(peer -> peer.heard() && peer.inOurCluster())
                .toList();
    }

    /** When a cut heals, the seats are heard again one by one. Meanwhile silence says nothing about the rest. */
    public boolean mayBeHealing() {
        return seated().stream().anyMatch(Peer::justReturned);
    }

    /** A random one of the {@link #sources}, or null. */
    public @Nullable Peer chooseSource(Predicate<Peer> able, Predicate<Peer> preferred) {
        List<Peer> choices = sources(able, preferred);
        return choices.isEmpty() ? null : choices.get(context.ports.random().nextInt(choices.size()));
    }

    /** The nodes that are able to give a copy: only the preferred ones if there are any, and of those the near ones. */
    public List<Peer> sources(Predicate<Peer> able, Predicate<Peer> preferred) {
        List<Peer> all = heard().stream()
                .filter(peer -> peer.inTouch() && peer.inOurCluster())
                .filter(able)
                .toList();
        List<Peer> best = all.stream().filter(preferred).toList();
        // The others may be too far behind to serve. If the rack decided among them, the same one could be asked for
        // ever.
        List<Peer> choices = best.isEmpty() ? all : narrowed(best, peer -> context.racks.isNear(peer.seat));
        return choices.isEmpty() || nearerMayAnswer(choices.getFirst()) ? List.of() : choices;
    }

    /** A node that has just started hears the others one by one, and the first may be in another rack. */
    private boolean nearerMayAnswer(Peer found) {
        return !context.racks.isNear(found.seat)
                && context.now() - found.firstHeardAt() < context.intervals.heartbeat()
                && seated().stream().anyMatch(peer -> !peer.inTouch());
    }

    private static List<Peer> narrowed(List<Peer> all, Predicate<Peer> preferred) {
        List<Peer> best = all.stream().filter(preferred).toList();
        return best.isEmpty() ? all : best;
    }

    /** The time by most wall clocks. If they do not agree it is the earliest, since an epoch that is ahead outranks later ones. */
    public long wallMillis() {
        long[] clocks = wallClocks();
        return clocks[agree(clocks) ? clocks.length / 2 : 0];
    }

    public boolean clocksAgree() {
        return agree(wallClocks());
    }

    /** A minority of the seats may be most of those that answer, so the absent ones count against. */
    private boolean agree(long[] clocks) {
        int half = Math.clamp(context.newestConfig().seats().size() / 2, clocks.length / 2, clocks.length - 1);
        return IntStream.range(half, clocks.length)
                .anyMatch(last -> clocks[last] - clocks[last - half] <= MOST_SKEW.toMillis());
    }

    /** This node's and those that it is told, in order. */
    private long[] wallClocks() {
        LongStream told = heard().stream()
                .filter(peer -> peer.report().vouching().wallMillis() != 0)
                .mapToLong(peer -> peer.report().vouching().wallMillis()
                        + TimeUnit.NANOSECONDS.toMillis(context.now() - peer.heardAt()));
        return LongStream.concat(LongStream.of(context.ports.clock().wallMillis()), told)
                .sorted()
                .toArray();
    }

    /** The highest {@link ClusterContext#epochAbove} of the nodes in reach. */
    public long epochAbove() {
        return heard().stream()
                .map(peer -> peer.report().vouching())
                .filter(Vouching::boundsEpochs)
                .mapToLong(Vouching::forgottenEpoch)
                .reduce(context.epochAbove(), Math::max);
    }

    public void forgetOtherClusters() {
        peers.values().forEach(peer -> peer.forgetUnlessOf(context.clusterId()));
    }

    public List<String> seatsAndForeseen() {
        return Stream.concat(context.config().allSeats().stream(), context.newestConfig().allSeats().stream())
                .distinct()
                .toList();
    }

    /**
     * The configuration's seats, without those that a later configuration in the log has dropped. That one need not be committed: it was
     * proposed only after both groups had committed voters without them.
     */
    public List<String> seatsNotRemoved() {
        return context.config().allSeats().stream()
                .filter(context.newestConfig().allSeats()::contains)
                .toList();
    }

    private List<String> seatsAndInvited() {
        List<String> seats = seatsAndForeseen();

        return context.now() < invitedUntil
                ? Stream.concat(seats.stream(), invited.stream()).distinct().toList()
                : seats;
    }

    private List<Peer> others(List<String> seats) {
        return seats.stream()
                .filter(seat -> !seat.equals(context.name()))
                .map(this::get)
                .toList();
    }
}
