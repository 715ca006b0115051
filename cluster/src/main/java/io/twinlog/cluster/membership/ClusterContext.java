package io.twinlog.cluster.membership;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.cluster.messages.PeerCodec;
import io.twinlog.cluster.messages.PeerMessage;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.ports.Ports;
import io.twinlog.raft.Member;
import java.nio.ByteBuffer;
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
public final class ClusterContext {
    private static final Logger LOG = NodeLog.of(ClusterContext.class);
    /** Nodes without a seat whose addresses are kept, for replies. */
    private static final int MAX_VISITORS = 256;

    public final ClusterSettings settings;
    public final Ports ports;
    public final Intervals intervals;
    public final Timeouts timeouts;
    public final FreezeDetector freezes;
    public final Racks racks;
    public final BusySeats busySeats = new BusySeats();

    /** When either log last had more than a little on its way. They share this node's link. */
    long linkLoadedAt = Peer.NEVER;

    public final FeatureLevels levels = new FeatureLevels(this);
    /** This process: the seat's voter in the memory log. */
    public final Member process;

    public final long startedAt;
    private final Map<String, String> addresses = new HashMap<>();
    private final Set<String> formerSeats = new HashSet<>();
    private final Set<String> outdatedSettings = new HashSet<>();
    private final LinkedHashMap<String, String> visitors = new LinkedHashMap<>();
    private @Nullable BootstrapConfig bootstrapConfig;
    private ClusterConfig config;
    private long configSince;
    private @Nullable ClusterConfig foreseen;
    /** The last foreseen configuration whose seats are known to have been committed. */
    private @Nullable ClusterConfig proven;

    private final Map<String, Redirect> redirects = new TreeMap<>();
    private long epochAbove;
    private long orderedEpochAbove;
    private Lineage lineage = Lineage.UNKNOWN;
    private Lineage prevailing = Lineage.UNKNOWN;
    private long acceptedEra;
    private boolean hasElected;
    private boolean reviewWanted = true;
    private long sentBytes;
    private Intervals sendingPace;

    public ClusterContext(ClusterSettings settings, Ports ports) {
        this.settings = settings;
        this.ports = ports;
        this.racks = new Racks(settings);
        this.intervals = new Intervals(settings.timing().silence().toNanos());
        this.sendingPace = intervals;
        this.timeouts = new Timeouts(this);
        this.freezes = new FreezeDetector(this);
        this.process = new Member(settings.name(), newId());
        this.startedAt = now();
        this.epochAbove = settings.epochAbove();
        this.config = ClusterConfig.first(settings.seats());
        indexAddresses();
    }

    public long now() {
        return ports.clock().nowNanos();
    }

    /** For what others must hear regularly. Each judges by its own pace, so this is that of the least patient. */
    public Intervals sendingPace() {
        return sendingPace;
    }

    public void sendOftenEnoughFor(List<Peer> audience) {
        sendingPace = new Intervals(audience.stream()
                .filter(peer -> peer.lastBeacon() != null)
                .mapToLong(peer -> peer.report().silence())
                .reduce(intervals.silence(), Math::min));
    }

    /** Random, and never zero: that stands for a voter that nobody is. */
    public long newId() {
        return ports.random().nextLong() | 1;
    }

    public String name() {
        return settings.name();
    }

    public @Nullable BootstrapConfig bootstrapConfig() {
        return bootstrapConfig;
    }

    public long clusterId() {
        return bootstrapConfig == null ? 0 : bootstrapConfig.clusterId();
    }

    /** Whether the bootstrap configuration is known to have reached a majority of the disks. */
    public boolean founded() {
        return hasElected || config.epoch().number() != 0;
    }

    /** For a disk that holds an entry. One that takes no part applies none, and so may know of no epoch. */
    public void noteElection() {
        hasElected = true;
    }

    public ClusterConfig config() {
        return config;
    }

    /** The {@linkplain #foresee foreseen} configuration, until that is committed. It says where to look, and decides nothing. */
    public ClusterConfig newestConfig() {
        return foreseen != null && foreseen.revision() > config.revision() ? foreseen : config;
    }

    /** The newest configuration whose seats are certain. These are the ones that clients and operators are told. */
    public ClusterConfig provenConfig() {
        return proven != null && proven.revision() > config.revision() ? proven : config;
    }

    /**
     * Looks for the seats of a configuration that is in the log, but not in the tables that a restart found. The voters that can
     * commit it again may be among them.
     */
    public void foresee(ClusterConfig logged) {
        // An amendment is proposed only once the last has been committed, so the log proves all seats but those that it
        // ends on.
        ClusterConfig before = newestConfig().revision() < logged.revision() ? newestConfig() : config;
        proven = Seat.names(logged.seats()).equals(Seat.names(before.seats())) ? logged : before;
        foreseen = logged;
        indexAddresses();
    }

    /** For a log that has caught up. A configuration that it has not committed by then may have been overwritten. */
    public void forgetForeseen() {
        if (foreseen != null) {
            foreseen = null;
            proven = null;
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

    /** When this node learned of the configuration, which is after it was committed. */
    public long configSince() {
        return configSince;
    }

    /** That of this node's disk log. It outlasts a reopening of the disk, as the configuration that came from there does. */
    public Lineage lineage() {
        return lineage;
    }

    public void setLineage(Lineage found) {
        lineage = found;
        if (found.era() > prevailing.era()
                || (found.era() == prevailing.era() && found.through() >= prevailing.through())) {
            prevailing = Lineage.UNKNOWN;
        }
    }

    /** For a node that has given way at a fork. Its new disk must not be filled by the side that it left. */
    public void giveWayTo(Lineage winner) {
        lineage = winner;
        prevailing = winner;
    }

    /** The history that this node belongs to, though its disk may have yet to get it. */
    public Lineage history() {
        return prevailing.isKnown() ? prevailing : lineage;
    }

    /** The latest era in which this node has heard a majority of its own seats. */
    long acceptedEra() {
        return acceptedEra;
    }

    public void acceptEra(long era) {
        acceptedEra = Math.max(acceptedEra, era);
    }

    public void join(BootstrapConfig joined) {
        if (bootstrapConfig == null) {
            bootstrapConfig = joined;
            setConfig(ClusterConfig.first(joined.seats()));
        }
    }

    /** Takes a committed configuration of this cluster, if it is newer. */
    public void learn(ClusterConfig committed) {
        if (committed.changing()) {
            formerSeats.addAll(Seat.names(committed.outgoing()));
        }
        if (bootstrapConfig != null && committed.revision() > config.revision()) {
            setConfig(committed);
        }
    }

    public void noteFormerSeats(List<String> names) {
        formerSeats.addAll(names);
    }

    /** Whether this node or its tables have seen a change of the seats begin with this one among them. */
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

    /** Whether this node's settings have a seat at another address than this, which the configuration does not contradict. */
    public boolean settingsDisagree(Seat seat) {
        return (config.seats().contains(seat) || !config.allSeats().contains(seat.name()))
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

    /** Uses an address that an order gives and no configuration has yet, for as long as this is repeated. */
    void redirect(Seat moving) {
        redirects.put(moving.name(), new Redirect(moving, now() + intervals.patience()));
    }

    List<Seat> redirected() {
        return redirects.values().stream()
                .filter(redirect -> now() < redirect.until())
                .map(Redirect::seat)
                .toList();
    }

    /** Notes the address of a node, unless the configuration or the settings give one. */
    public void meet(String name, String address) {
        if (!addresses.containsKey(name)) {
            visitors.putLast(name, address);
            if (visitors.size() > MAX_VISITORS) {
                ports.network().forget(visitors.pollFirstEntry().getValue());
            }
        }
    }

    public void send(String name, Lane lane, PeerMessage message) {
        sendTo(addressOf(name), lane, message, settings.links().compresses() && !racks.isNear(name));
    }

    public void sendTo(String address, Lane lane, PeerMessage message) {
        sendTo(address, lane, message, false);
    }

    private void sendTo(String address, Lane lane, PeerMessage message, boolean compressed) {
        if (!address.isEmpty()) {
            List<ByteBuffer> parts = compressed
                    ? PeerCodec.encodeCompressed(levels.of(message), clusterId(), name(), message)
                    : PeerCodec.encode(levels.of(message), clusterId(), name(), message);
            sentBytes += PeerNetwork.length(parts);
            ports.network().send(address, lane, parts);
        }
    }

    /** See {@link PeerNetwork#sendWhileBusy}. */
    void sendWhileBusy(List<String> names, PeerMessage message, long pauseNanos, long forNanos) {
        ports.network().sendWhileBusy(addressesOf(names), encode(message), pauseNanos, forNanos);
    }

    /** See {@link PeerNetwork#sendWhileComputing}. */
    void sendWhileComputing(List<String> names, PeerMessage message, long pauseNanos, long longestNanos) {
        ports.network().sendWhileComputing(addressesOf(names), encode(message), pauseNanos, longestNanos);
    }

    private List<String> addressesOf(List<String> names) {
        return names.stream().map(this::addressOf).toList();
    }

    private byte[] encode(PeerMessage message) {
        return PeerNetwork.join(PeerCodec.encode(levels.of(message), clusterId(), name(), message));
    }

    /** The bytes that this process has sent to other nodes in all. */
    public long sentBytes() {
        return sentBytes;
    }

    private void setConfig(ClusterConfig next) {
        List<String> before = config.allSeats().stream().map(this::addressOf).toList();
        boolean seated = config.revision() > 0 && config.allSeats().contains(name());
        config = next;
        configSince = now();
        indexAddresses();
        if (seated && !config.allSeats().contains(name())) {
            LOG.info("{} has lost its seat, and can be stopped", name());
        }
        List<String> after = config.allSeats().stream().map(this::addressOf).toList();
        before.stream().filter(address -> !after.contains(address)).forEach(ports.network()::forget);
        requestReview();
    }

    /** A node's own settings come before the configuration, since the same seat may have other addresses from other places. */
    private void indexAddresses() {
        addresses.clear();
        List<Seat> set = settings.seats().stream()
                .filter(seat -> !outdatedSettings.contains(seat.name()))
                .toList();
        ClusterConfig newest = newestConfig();
        Stream.of(config.outgoing(), config.seats(), newest.outgoing(), newest.seats(), set, newest.moved())
                .flatMap(List::stream)
                .forEach(seat -> addresses.put(seat.name(), seat.address()));
    }
}
