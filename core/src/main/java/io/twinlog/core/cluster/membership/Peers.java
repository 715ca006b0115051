package io.twinlog.core.cluster.membership;

import io.twinlog.core.cluster.Seat;
import io.twinlog.core.cluster.messages.Roster;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The other nodes that have a seat or may be about to, by name. */
public final class Peers {
    private static final int MAX_PEERS = 4 * Seat.MAX_SEATS;

    private final Context context;
    private final Map<String, Peer> peers = new TreeMap<>();
    private List<String> invited = List.of();
    private long invitedUntil;
    private @Nullable Roster foreseen;

    public Peers(Context context) {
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
        invitedUntil = context.now() + context.pace.patience();
    }

    /**
     * Looks for the seats of a roster that is in the log, but not in the tables that a restart found. The voters that can
     * commit it again may be among them.
     */
    public void foresee(Roster logged) {
        foreseen = logged;
        Stream.of(logged.outgoing(), logged.seats(), logged.moved())
                .flatMap(List::stream)
                .forEach(seat -> context.meet(seat.name(), seat.address()));
    }

    /** The others in the roster. */
    public List<Peer> seated() {
        return others(context.roster().allSeats());
    }

    /** The others in the roster, and those invited. */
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
                && context.now() - found.firstHeardAt() < context.pace.heartbeat()
                && seated().stream().anyMatch(peer -> !peer.inTouch());
    }

    private static List<Peer> narrowed(List<Peer> all, Predicate<Peer> preferred) {
        List<Peer> best = all.stream().filter(preferred).toList();
        return best.isEmpty() ? all : best;
    }

    /** The middle one of this node's wall clock and those that it is told, so that a minority of them may be wrong. */
    public long wallMillis() {
        long[] clocks = LongStream.concat(
                        LongStream.of(context.ports.clock().wallMillis()),
                        heard().stream()
                                .mapToLong(peer -> peer.report().vouching().wallMillis())
                                .filter(millis -> millis != 0))
                .sorted()
                .toArray();
        return clocks[clocks.length / 2];
    }

    public void forgetOtherClusters() {
        peers.values().forEach(peer -> peer.forgetUnlessOf(context.clusterId()));
    }

    public List<String> seatsAndForeseen() {
        return Stream.concat(context.roster().allSeats().stream(), newestRoster().allSeats().stream())
                .distinct()
                .toList();
    }

    /**
     * The roster's seats, without those that a later roster in the log has dropped. That one need not be committed: it was
     * proposed only after both groups had committed voters without them.
     */
    public List<String> seatsNotRemoved() {
        return context.roster().allSeats().stream()
                .filter(newestRoster().allSeats()::contains)
                .toList();
    }

    private Roster newestRoster() {
        return foreseen != null && foreseen.revision() > context.roster().revision() ? foreseen : context.roster();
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
