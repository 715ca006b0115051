package io.twinlog.cluster.membership;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.messages.Charter;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.cluster.messages.PeerCodec;
import io.twinlog.cluster.messages.PeerMessage;
import io.twinlog.cluster.messages.Roster;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.Ports;
import io.twinlog.raft.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** What every part of the cluster layer shares: who this node is, what it knows of its cluster, and how to reach others. */
public final class Context {
    private static final Logger LOG = NodeLog.of(Context.class);
    /** Nodes without a seat whose addresses are kept, for replies. */
    private static final int MAX_VISITORS = 256;

    public final ClusterSettings settings;
    public final Ports ports;
    public final Pace pace;
    public final Racks racks;
    public final Levels levels = new Levels(this);
    /** This process: the seat's voter in the memory log. */
    public final Member process;

    public final long startedAt;
    private final Map<String, String> addresses = new HashMap<>();
    private final Set<String> formerSeats = new HashSet<>();
    private final Set<String> outdatedSettings = new HashSet<>();
    private final LinkedHashMap<String, String> visitors = new LinkedHashMap<>();
    private @Nullable Charter charter;
    private Roster roster;
    private long rosterSince;
    private @Nullable Roster foreseen;
    private final Map<String, Redirect> redirects = new TreeMap<>();
    private long epochAbove;
    private long orderedEpochAbove;
    private Lineage lineage = Lineage.UNKNOWN;
    private long acceptedEra;
    private boolean hasElected;
    private boolean reviewWanted = true;
    private long sentBytes;
    private Pace sendingPace;

    public Context(ClusterSettings settings, Ports ports) {
        this.settings = settings;
        this.ports = ports;
        this.racks = new Racks(settings);
        this.pace = new Pace(settings.timing().silence().toNanos());
        this.sendingPace = pace;
        this.process = new Member(settings.name(), newId());
        this.startedAt = now();
        this.epochAbove = settings.epochAbove();
        this.roster = Roster.first(settings.seats());
        indexAddresses();
    }

    public long now() {
        return ports.clock().nowNanos();
    }

    /** For what others must hear regularly. Each judges by its own pace, so this is that of the least patient. */
    public Pace sendingPace() {
        return sendingPace;
    }

    public void sendOftenEnoughFor(List<Peer> audience) {
        sendingPace = new Pace(audience.stream()
                .filter(peer -> peer.lastBeacon() != null)
                .mapToLong(peer -> peer.report().silence())
                .reduce(pace.silence(), Math::min));
    }

    /** Random, and never zero: that stands for a voter that nobody is. */
    public long newId() {
        return ports.random().nextLong() | 1;
    }

    public String name() {
        return settings.name();
    }

    public @Nullable Charter charter() {
        return charter;
    }

    public long clusterId() {
        return charter == null ? 0 : charter.clusterId();
    }

    /** Whether the charter is known to have reached a majority of the disks. */
    public boolean founded() {
        return hasElected || roster.epoch().number() != 0;
    }

    /** For a disk that holds an entry. One that takes no part applies none, and so may know of no epoch. */
    public void noteElection() {
        hasElected = true;
    }

    public Roster roster() {
        return roster;
    }

    /** The {@linkplain #foresee foreseen} roster, until that is committed. It says where to look, and decides nothing. */
    public Roster newestRoster() {
        return foreseen != null && foreseen.revision() > roster.revision() ? foreseen : roster;
    }

    /**
     * Looks for the seats of a roster that is in the log, but not in the tables that a restart found. The voters that can
     * commit it again may be among them.
     */
    public void foresee(Roster logged) {
        foreseen = logged;
        indexAddresses();
    }

    /** For a log that has caught up. A roster that it has not committed by then may have been overwritten. */
    public void forgetForeseen() {
        if (foreseen != null) {
            foreseen = null;
            indexAddresses();
        }
    }

    /** The operator's word that no higher epoch has been used, so the next must be above it. Zero if there is none. */
    public long epochAbove() {
        return Math.max(epochAbove, orderedEpochAbove);
    }

    /** The highest bound among the orders that are open, or zero. */
    public void setOrderedEpochAbove(long bound) {
        orderedEpochAbove = bound;
    }

    public void noteEpochAbove(long bound) {
        epochAbove = Math.max(epochAbove, bound);
    }

    /** For a cluster that serves, and so uses epochs that the operator did not know of. */
    public void forgetEpochAbove() {
        epochAbove = 0;
    }

    /** When this node learned of the roster, which is after it was committed. */
    public long rosterSince() {
        return rosterSince;
    }

    /** That of this node's disk log. It outlasts a reopening of the disk, as the roster that came from there does. */
    public Lineage lineage() {
        return lineage;
    }

    public void setLineage(Lineage found) {
        lineage = found;
    }

    /** The latest era in which this node has heard a majority of its own seats. */
    long acceptedEra() {
        return acceptedEra;
    }

    public void acceptEra(long era) {
        acceptedEra = Math.max(acceptedEra, era);
    }

    public void join(Charter joined) {
        if (charter == null) {
            charter = joined;
            setRoster(Roster.first(joined.seats()));
        }
    }

    /** Takes a committed roster of this cluster, if it is newer. */
    public void learn(Roster committed) {
        if (committed.changing()) {
            formerSeats.addAll(Seat.names(committed.outgoing()));
        }
        if (charter != null && committed.revision() > roster.revision()) {
            setRoster(committed);
        }
    }

    /** Whether this node has seen a change of the seats begin with this one among them. */
    public boolean wasSeat(String name) {
        return formerSeats.contains(name);
    }

    /** Asks for the slow work of the layer to be looked at in this pass of the loop, rather than at its next time. */
    public void requestReview() {
        reviewWanted = true;
    }

    public boolean reviewWanted() {
        return reviewWanted;
    }

    public void reviewBegins() {
        reviewWanted = false;
    }

    /** Empty if it is not known. */
    public String addressOf(String name) {
        Redirect ordered = redirects.get(name);
        String address =
                ordered != null && now() < ordered.until() ? ordered.seat().address() : addresses.get(name);
        return address != null ? address : visitors.getOrDefault(name, "");
    }

    public List<String> namesAt(String address) {
        return Stream.concat(addresses.keySet().stream(), visitors.keySet().stream())
                .filter(name -> addressOf(name).equals(address))
                .sorted()
                .toList();
    }

    /** Whether this node's settings have a seat at another address than this, which the roster does not contradict. */
    public boolean settingsDisagree(Seat seat) {
        return (roster.seats().contains(seat) || !roster.allSeats().contains(seat.name()))
                && settings.seats().stream().anyMatch(set -> set.name().equals(seat.name()) && !set.equals(seat));
    }

    /** Turns from a seat's address in the settings to the one that it has otherwise, or back. */
    public void tryOtherAddress(String name) {
        String before = addressOf(name);
        if (!outdatedSettings.remove(name)) {
            outdatedSettings.add(name);
        }
        indexAddresses();
        if (!before.equals(addressOf(name))) {
            LOG.warn("{} does not answer at {}, so it is tried at {}", name, before, addressOf(name));
            ports.network().forget(before);
        }
    }

    private record Redirect(Seat seat, long until) {}

    /** Uses an address that an order gives and no roster has yet, for as long as this is repeated. */
    void redirect(Seat moving) {
        redirects.put(moving.name(), new Redirect(moving, now() + pace.patience()));
    }

    List<Seat> redirected() {
        return redirects.values().stream()
                .filter(redirect -> now() < redirect.until())
                .map(Redirect::seat)
                .toList();
    }

    /** Notes the address of a node, unless the roster or the settings give one. */
    public void meet(String name, String address) {
        if (!addresses.containsKey(name)) {
            visitors.putLast(name, address);
            if (visitors.size() > MAX_VISITORS) {
                ports.network().forget(visitors.pollFirstEntry().getValue());
            }
        }
    }

    public void send(String name, Lane lane, PeerMessage message) {
        sendTo(addressOf(name), lane, message);
    }

    public void sendTo(String address, Lane lane, PeerMessage message) {
        if (!address.isEmpty()) {
            byte[][] parts = PeerCodec.encode(levels.current(), clusterId(), name(), message);
            for (byte[] part : parts) {
                sentBytes += part.length;
            }
            ports.network().send(address, lane, parts);
        }
    }

    /** The bytes that this process has sent to other nodes in all. */
    public long sentBytes() {
        return sentBytes;
    }

    private void setRoster(Roster next) {
        List<String> before = roster.allSeats().stream().map(this::addressOf).toList();
        boolean seated = roster.revision() > 0 && roster.allSeats().contains(name());
        roster = next;
        rosterSince = now();
        indexAddresses();
        if (seated && !roster.allSeats().contains(name())) {
            LOG.info("{} has lost its seat, and can be stopped", name());
        }
        List<String> after = roster.allSeats().stream().map(this::addressOf).toList();
        before.stream().filter(address -> !after.contains(address)).forEach(ports.network()::forget);
        requestReview();
    }

    /** A node's own settings come before the roster, since the same seat may have other addresses from other places. */
    private void indexAddresses() {
        addresses.clear();
        List<Seat> set = settings.seats().stream()
                .filter(seat -> !outdatedSettings.contains(seat.name()))
                .toList();
        Roster newest = newestRoster();
        Stream.of(roster.outgoing(), roster.seats(), newest.outgoing(), newest.seats(), set, newest.moved())
                .flatMap(List::stream)
                .forEach(seat -> addresses.put(seat.name(), seat.address()));
    }
}
