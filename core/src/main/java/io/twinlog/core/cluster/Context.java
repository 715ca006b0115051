package io.twinlog.core.cluster;

import io.twinlog.core.port.Lane;
import io.twinlog.core.port.NodeLog;
import io.twinlog.core.port.Ports;
import io.twinlog.raft.Member;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** What every part of the cluster layer shares: who this node is, what it knows of its cluster, and how to reach others. */
final class Context {
    private static final Logger LOG = NodeLog.of(Context.class);
    /** Nodes without a seat whose addresses are kept, for replies. */
    private static final int MAX_VISITORS = 256;

    final ClusterSettings settings;
    final Ports ports;
    final Pace pace;
    final Racks racks;
    final Levels levels = new Levels(this);
    /** This process: the seat's voter in the memory log. */
    final Member process;

    final long startedAt;
    private final Map<String, String> addresses = new HashMap<>();
    private final LinkedHashMap<String, String> visitors = new LinkedHashMap<>();
    private @Nullable Charter charter;
    private Roster roster;
    private long rosterSince;
    private boolean reviewWanted = true;
    private long lowestNewEpoch;

    Context(ClusterSettings settings, Ports ports) {
        this.settings = settings;
        this.ports = ports;
        this.racks = new Racks(settings);
        this.pace = new Pace(settings.timing().silence().toNanos());
        this.process = new Member(settings.name(), newId());
        this.startedAt = now();
        this.roster = Roster.first(settings.seats());
        indexAddresses();
    }

    long now() {
        return ports.clock().nowNanos();
    }

    /** Random, and never zero: that stands for a voter that nobody is. */
    long newId() {
        return ports.random().nextLong() | 1;
    }

    String name() {
        return settings.name();
    }

    @Nullable
    Charter charter() {
        return charter;
    }

    long clusterId() {
        return charter == null ? 0 : charter.clusterId();
    }

    Roster roster() {
        return roster;
    }

    /** When this node learned of the roster, which is after it was committed. */
    long rosterSince() {
        return rosterSince;
    }

    /** Old disks may have forgotten epochs that clients have seen, so the next is taken from the wall clock. */
    void noteRollBack() {
        lowestNewEpoch = ports.clock().wallMillis();
    }

    long nextEpoch() {
        return Math.max(roster.epoch().number() + 1, lowestNewEpoch);
    }

    void join(Charter joined) {
        if (charter == null) {
            charter = joined;
            setRoster(Roster.first(joined.seats()));
        }
    }

    /** Takes a committed roster of this cluster, if it is newer. */
    void learn(Roster committed) {
        if (charter != null && committed.revision() > roster.revision()) {
            setRoster(committed);
        }
    }

    /** Asks for the slow work of the layer to be looked at in this pass of the loop, rather than at its next time. */
    void requestReview() {
        reviewWanted = true;
    }

    boolean reviewWanted() {
        return reviewWanted;
    }

    void reviewBegins() {
        reviewWanted = false;
    }

    /** Empty if it is not known. */
    String addressOf(String name) {
        String address = addresses.get(name);
        return address != null ? address : visitors.getOrDefault(name, "");
    }

    List<String> namesAt(String address) {
        return Stream.concat(addresses.keySet().stream(), visitors.keySet().stream())
                .filter(name -> addressOf(name).equals(address))
                .sorted()
                .toList();
    }

    /** Notes the address of a node, unless the roster or the settings give one. */
    void meet(String name, String address) {
        if (!addresses.containsKey(name)) {
            visitors.putLast(name, address);
            if (visitors.size() > MAX_VISITORS) {
                ports.network().forget(visitors.pollFirstEntry().getValue());
            }
        }
    }

    void send(String name, Lane lane, PeerMessage message) {
        sendTo(addressOf(name), lane, message);
    }

    void sendTo(String address, Lane lane, PeerMessage message) {
        if (!address.isEmpty()) {
            ports.network().send(address, lane, PeerCodec.encode(levels.current(), clusterId(), name(), message));
        }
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
        Stream.of(roster.outgoing(), roster.seats(), settings.seats(), roster.moved())
                .flatMap(List::stream)
                .forEach(seat -> addresses.put(seat.name(), seat.address()));
    }
}
