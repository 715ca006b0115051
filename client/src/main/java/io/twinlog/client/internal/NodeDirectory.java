package io.twinlog.client.internal;

import io.twinlog.client.port.Driver;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The addresses that the client knows, its connections to them, and the cluster that they must belong to. */
final class NodeDirectory {
    private static final long LONGEST_DOUBT = 1000 * Timing.MS;
    private static final long LOOK_AFTER_REFUSAL = 2000 * Timing.MS;

    private final Driver driver;
    private final Timing timing;
    private final Supplier<String> token;
    private final Catalog catalog;
    private final Connection.Listener listener;
    private final Map<String, KnownNode> byAddress = new LinkedHashMap<>();
    private final ReaderOrder readers;
    private final List<KnownNode> preferredReaders;
    private final List<String> readFrom;
    private final long orderSeed;
    private final List<KnownNode> detours = new ArrayList<>();
    private volatile List<String> seats = List.of();
    private long clusterId;
    private final SiteChoice site = new SiteChoice();
    /** Whether that cluster has served this client, which can then never turn to another. */
    private boolean bound;
    /** A cluster that was given up before that, and whose nodes are passed over for a while. */
    private long abandonedId;

    private long abandonedAt;
    /** Since when there has been no lock manager, and most seats have been strangers. */
    private long outnumberedSince = Timing.NEVER;

    private long doubtedUntil = Timing.NEVER;
    private long lookUntil = Long.MIN_VALUE;

    /** Whether the cluster that answered first is blank, and another address has led to a site of a pair. */
    private boolean yieldsToPair;

    /** The refusal of one of those, once that has lasted. */
    private Reply.@Nullable Rejected supplanted;

    NodeDirectory(Driver driver, Timing timing, Settings settings, Connection.Listener listener) {
        this.driver = driver;
        this.timing = timing;
        this.token = settings.token();
        this.catalog = settings.holdings().catalog();
        this.listener = listener;
        settings.addresses().forEach(address -> byAddress.putIfAbsent(address, new KnownNode(address, true)));
        List<KnownNode> given = new ArrayList<>(byAddress.values());
        orderSeed = driver.randomLong();
        Collections.rotate(given, Math.floorMod(orderSeed, given.size()));
        // Otherwise all the readers of a node that fails would go to the same next one.
        shuffle(given.subList(1, given.size()));
        readFrom = settings.readFrom();
        List<KnownNode> named = readFrom.stream()
                .map(address -> byAddress.computeIfAbsent(address, unused -> new KnownNode(address, true)))
                .toList();
        readers = new ReaderOrder(named, given);
        preferredReaders = readers.bestFirst();
    }

    /** The order differs between clients, and stays the same for one. */
    private void shuffle(List<KnownNode> some) {
        some.sort(Comparator.comparingLong(node -> Long.reverse(node.address.hashCode() * orderSeed) * orderSeed));
    }

    KnownNode at(String address) {
        return byAddress.computeIfAbsent(address, unused -> new KnownNode(address, false));
    }

    List<KnownNode> all() {
        return new ArrayList<>(byAddress.values());
    }

    List<Connection> connections() {
        List<Connection> connections = new ArrayList<>();
        for (KnownNode node : byAddress.values()) {
            if (node.connection != null) {
                connections.add(node.connection);
            }
        }
        detours.forEach(detour -> connections.add(Objects.requireNonNull(detour.connection)));
        return connections;
    }

    List<String> seats() {
        return seats;
    }

    Connection connect(KnownNode node) {
        if (node.connection == null) {
            // A site that has just started may not know yet which id it shares, so its welcome is judged here.
            long expected = site.isPaired() || mayBeNextStandby() ? 0 : clusterId;
            Request.Hello hello = new Request.Hello(Wire.LOWEST_VERSION, Wire.HIGHEST_VERSION, expected, token.get());
            node.connection = new Connection(node, driver, timing, catalog, hello, listener);
        }
        return node.connection;
    }

    /** Null if the last connection ended only a moment ago. */
    @Nullable
    Connection connectIfRested(KnownNode node, long now) {
        return node.connection != null || now >= node.reconnectAt ? connect(node) : null;
    }

    /** Asks one more of the nodes that are answering to pass a connection on to the lock manager. */
    void openDetour(long now) {
        List<KnownNode> helpers = all().stream()
                .filter(node -> node.connection != null && node.connection.isWell(now))
                .filter(node -> driver.hasDetourThrough(node.address))
                .filter(node -> detours.stream().noneMatch(detour -> detour.address.equals(node.address)))
                .toList();
        if (!helpers.isEmpty()) {
            KnownNode detour = KnownNode.detourThrough(helpers.get(Math.floorMod(driver.randomLong(), helpers.size())));
            connect(detour);
            detours.add(detour);
        }
    }

    /** The best node for a read, apart from those that it has tried, or null if none looks well. */
    @Nullable
    Connection reader(long now, Tried tried) {
        Connection preferred = firstWell(preferredReaders, now, tried);
        if (preferred != null && !preferred.isOnProbation) {
            return preferred;
        }
        Connection any = firstWell(byAddress.values(), now, tried);
        return preferred == null || (any != null && any.founded() && !any.falters(now)) ? any : preferred;
    }

    /** The node has left reads waiting, and a ping too. */
    void onLate(Connection connection, long now) {
        for (KnownNode contender : readers.onLate(connection.node)) {
            Connection other = connectIfRested(contender, now);
            if (other != null && other.welcomed()) {
                other.pingNow(now);
            }
        }
    }

    /** A node that the application has named may be in its own zone, so only the way to it counts. */
    void onProbation(Connection connection, boolean lasts) {
        connection.isOnProbation = lasts && !readFrom.contains(connection.node.address);
        if (connection.isOnProbation) {
            readers.putLast(connection.node);
        }
    }

    void onPong(Connection connection) {
        readers.onSignOfLife(connection.node);
    }

    /** The same for a watch. Unless it was asked for, the lock manager is the last of the given nodes, or of the others. */
    @Nullable
    Connection watchHost(long now, Tried tried, @Nullable Connection manager) {
        List<KnownNode> others = all();
        others.removeAll(preferredReaders);
        shuffle(others);
        List<KnownNode> order = new ArrayList<>(preferredReaders);
        order.addAll(others);
        KnownNode busy = manager == null || readFrom.contains(manager.node.address) ? null : manager.node;
        order.sort(Comparator.<KnownNode, Boolean>comparing(node -> !node.given).thenComparing(node -> node == busy));
        return firstWell(order, now, tried);
    }

    /** A node that has lost its leader is avoided, but if no other is well it can still serve a stale read. */
    @Nullable
    Connection staleReader(long now, Tried tried) {
        Connection well = reader(now, tried);
        if (well != null) {
            return well;
        }
        return connections().stream()
                .filter(connection ->
                        connection.isWell(now) && !connection.node.isDetour && !tried.has(connection.node))
                .findFirst()
                .orElse(null);
    }

    /** Null unless the node is well, and among those that the client's options leave it to choose from. */
    @Nullable
    Connection readerIfAllowed(KnownNode node, long now) {
        Connection connection = readFrom.isEmpty() && node.given ? ifWell(node, now) : null;
        return connection != null && connection.founded() && !connection.falters(now) ? connection : null;
    }

    /** The next best reader, once that has welcomed this client. Until then, the given one. */
    Connection readerBesides(Connection busy, long now) {
        for (KnownNode node : preferredReaders) {
            Connection other = node == busy.node ? null : ifWell(node, now);
            if (other != null && !other.falters(now)) {
                return other.founded() ? other : busy;
            }
        }
        return busy;
    }

    /**
     * A node that has failed gets no reads until it has welcomed a new connection, which is started here. One that falters gets
     * them only if all do.
     */
    private @Nullable Connection firstWell(Iterable<KnownNode> candidates, long now, Tried tried) {
        Connection faltering = null;
        for (KnownNode node : candidates) {
            Connection connection = tried.has(node) ? null : ifWell(node, now);
            if (connection != null && !connection.falters(now)) {
                return connection;
            }
            faltering = faltering == null ? connection : faltering;
        }
        return faltering;
    }

    private @Nullable Connection ifWell(KnownNode node, long now) {
        Connection connection = now < node.avoidForReadsUntil || node.isAtOtherSite ? null : connectIfRested(node, now);
        return connection != null && node.problem == null && !connection.suspect(now) ? connection : null;
    }

    /** Returns the reason if this client must not use the node. */
    Reply.@Nullable Rejected onWelcome(Connection connection, Reply.Welcome welcome) {
        if (welcome.version() < Wire.LOWEST_VERSION || welcome.version() > Wire.HIGHEST_VERSION) {
            return new Reply.Rejected(ErrorCode.INCOMPATIBLE, "it speaks protocol version " + welcome.version());
        }
        boolean founded = welcome.clusterId() != 0;
        boolean isElsewhere = founded && site.isElsewhere(welcome);
        if (isElsewhere && welcome.clusterId() != clusterId) {
            yieldsToPair |= mayBeNextStandby() && SiteChoice.isPaired(welcome);
            return knowsOtherSite() && SiteChoice.isBlank(welcome)
                    ? new Reply.Rejected(ErrorCode.UNAVAILABLE, "it belongs to an empty cluster")
                    : new Reply.Rejected(ErrorCode.INCOMPATIBLE, "it belongs to another cluster");
        }
        connection.node.isAtOtherSite = isElsewhere && !site.isOutrankedBy(welcome);
        if (connection.node.isAtOtherSite) {
            return new Reply.Rejected(ErrorCode.UNAVAILABLE, "it is at the other site, which is not the primary");
        }
        if (founded && welcome.clusterId() == abandonedId && timing.now() - abandonedAt < Timing.SUPPLANTED) {
            return new Reply.Rejected(ErrorCode.UNAVAILABLE, "most of its seats belong to another cluster");
        }
        if (isAnotherNode(connection.node, welcome)) {
            return new Reply.Rejected(ErrorCode.UNAVAILABLE, "its name leads to the node " + welcome.node() + " now");
        }
        connection.node.name = welcome.node();
        connection.node.rejection = null;
        connection.node.problem = founded ? null : "it has not yet founded or joined a cluster";
        if (founded) {
            readers.onSignOfLife(connection.node);
            if (isElsewhere) {
                leaveSite(connection.node);
            }
            clusterId = clusterId == 0 || SiteChoice.isPaired(welcome) ? welcome.clusterId() : clusterId;
            site.onWelcome(welcome);
            catalog.learnCluster(clusterId, site.id(), welcome.version());
        }
        if (founded || clusterId == 0) {
            seats = welcome.seatAddresses();
            seats.forEach(this::at);
        }
        connection.welcome(founded);
        releaseIfSure(connection, timing.now());
        return null;
    }

    /** Any answer binds the client to its site, so no call may leave before that is chosen. */
    void releaseIfSure(Connection connection, long now) {
        if (!isUnsureOfSite(now)) {
            connection.release();
        }
    }

    /** The caller of {@link #onWelcome} must then drop the connections to the old site. */
    private void leaveSite(KnownNode atNewSite) {
        if (!site.hasMetPrimary()) {
            // A standby's epochs are above its primary's.
            catalog.clear();
        }
        for (KnownNode node : byAddress.values()) {
            node.isAtOtherSite = node != atNewSite && seats.contains(node.address);
            node.reconnectAt = 0;
        }
    }

    long siteId() {
        return site.id();
    }

    /** Takes an epoch that a node of the present site has told of. */
    void onEpoch(long epoch) {
        if (site.onEpoch(epoch)) {
            possiblyElsewhere().forEach(node -> node.failingSince = node.reconnectAt = timing.now());
        }
    }

    private List<KnownNode> possiblyElsewhere() {
        return all().stream()
                .filter(node -> node.given && !seats.contains(node.address))
                .toList();
    }

    private boolean knowsOtherSite() {
        return site.isPaired() && !possiblyElsewhere().isEmpty();
    }

    /** Whatever stands at this site's addresses now, the other site may yet take over. */
    private boolean mayMoveToOtherSite() {
        return site.isPaired()
                && possiblyElsewhere().stream()
                        .anyMatch(node -> node.isAtOtherSite
                                && node.rejection != null
                                && node.rejection.code().retryable());
    }

    /** A primary that waits after a reset may have been replaced. */
    void onUnavailable(long now) {
        lookUntil = site.isPaired() ? now + LOOK_AFTER_REFUSAL : lookUntil;
    }

    /** While its site is not the primary, it keeps asking the other addresses that it was given. */
    boolean lookForPrimary(long now) {
        List<KnownNode> others =
                site.isStandby() || now < lookUntil || isUnsureOfSite(now) ? possiblyElsewhere() : List.of();
        others.forEach(node -> connectIfRested(node, now));
        return !others.isEmpty();
    }

    /** A lost site is rebuilt as an empty cluster, at addresses that every client has. */
    private boolean mayBeNextStandby() {
        return !bound && site.isBlank();
    }

    /** Whether the site that answered first may have been replaced by one that has yet to answer. That is doubted only briefly. */
    boolean isUnsureOfSite(long now) {
        if (bound || !(site.isPaired() || site.isBlank())) {
            return false;
        } else if (yieldsToPair) {
            return true;
        }
        doubtedUntil = Math.min(doubtedUntil, now + LONGEST_DOUBT);
        return now < doubtedUntil
                && possiblyElsewhere().stream().anyMatch(NodeDirectory::isUnheard)
                && all().stream().noneMatch(node -> node.isAtOtherSite);
    }

    /** Nodes can swap IP addresses before their names follow. An address that is no seat's may stand for any node. */
    private static boolean isAnotherNode(KnownNode dialled, Reply.Welcome welcome) {
        return !dialled.isDetour
                && !welcome.address().isEmpty()
                && !welcome.address().equals(dialled.address)
                && welcome.seatAddresses().contains(dialled.address);
    }

    void onClosed(Connection connection, @Nullable String problem, Reply.@Nullable Rejected rejection) {
        KnownNode node = connection.node;
        node.connection = null;
        if (connection.founded()) {
            forgetRefusals();
        }
        if (node.isDetour) {
            detours.remove(node);
        } else if (problem != null) {
            long now = timing.now();
            node.failingSince = node.problem == null ? now : node.failingSince;
            node.problem = problem;
            node.rejection = rejection;
            // A connection that had worked is tried again at once: perhaps only it broke, and not the node.
            node.reconnectAt = connection.founded() && rejection == null ? now : now + pause(node, now);
            node.avoidForReadsUntil = now + Timing.AVOID_READER;
            if (!node.given && !seats.contains(node.address)) {
                byAddress.remove(node.address);
            }
        }
    }

    /** It grows slowly, so that it adds little to an outage. But a node that is full pays a handshake for each refusal. */
    private long pause(KnownNode failing, long now) {
        boolean full = failing.rejection != null && failing.rejection.code() == ErrorCode.OVERLOADED;
        long grown = Timing.RECONNECT + (now - failing.failingSince) / (full ? 1 : 32);
        return timing.jitter(Math.min(grown, Timing.LONGEST_RECONNECT) + timing.crowdDelay());
    }

    /** Nobody asks a node again while another serves, so its refusal may be of an old token, or from before it knew this one. */
    private void forgetRefusals() {
        byAddress.values().stream().filter(node -> !isStranger(node)).forEach(node -> node.rejection = null);
    }

    /** After a restore to other seats, those that were left behind stay dead, or run on as a minority. */
    void countStrangers(boolean hasManager, long now) {
        List<KnownNode> strangers = hasManager
                ? List.of()
                : seats.stream().map(this::at).filter(this::isStranger).toList();
        outnumberedSince = 2 * strangers.size() > seats.size() ? Math.min(outnumberedSince, now) : Timing.NEVER;
        supplanted = now - outnumberedSince >= Timing.SUPPLANTED ? refusalOf(strangers.get(0)) : null;
    }

    /** Whether the node that answers first may yet turn out to be one that a restore left behind. That is doubted only once, and briefly. */
    boolean isUnsureOfCluster(long now) {
        if (bound) {
            return false;
        }
        doubtedUntil = Math.min(doubtedUntil, now + LONGEST_DOUBT);
        List<KnownNode> given = all().stream().filter(node -> node.given).toList();
        return now < doubtedUntil
                && given.size() > 1
                && given.stream().anyMatch(node -> isStranger(node) || isUnheard(node));
    }

    private static boolean isUnheard(KnownNode node) {
        return node.problem == null && (node.connection == null || !node.connection.welcomed());
    }

    void bind() {
        bound = true;
    }

    /**
     * The first welcome may have come from a seat that a restore left behind, or from a blank cluster beside a pair. If so, this starts again from the addresses that
     * the application gave, and returns true. The caller must then drop its connections, and all that they told it.
     */
    boolean abandonIfOutnumbered(long now) {
        boolean isOutnumbered = outnumberedSince != Timing.NEVER
                && byAddress.values().stream().anyMatch(node -> node.given && isStranger(node));
        if (bound || !(isOutnumbered || yieldsToPair)) {
            return false;
        }
        abandonedId = clusterId;
        abandonedAt = now;
        clusterId = 0;
        site.forget();
        yieldsToPair = false;
        seats = List.of();
        outnumberedSince = Timing.NEVER;
        supplanted = null;
        byAddress.values().removeIf(node -> !node.given && node.connection == null);
        byAddress.values().forEach(node -> node.rejection = null);
        return true;
    }

    private boolean isStranger(KnownNode node) {
        return clusterId != 0 && node.rejection != null && node.rejection.code() == ErrorCode.INCOMPATIBLE;
    }

    private static Reply.Rejected refusalOf(KnownNode node) {
        Reply.Rejected rejection = Objects.requireNonNull(node.rejection);
        return new Reply.Rejected(
                rejection.code(), node.address + ": " + rejection.message(), rejection.siteId(), rejection.primaryOf());
    }

    /**
     * Set if no node is left to try, and enough of them turned this client away that waiting is of no use. One node may not have
     * heard of a new token, so that takes a majority of the seats, or of the addresses before the seats are known. A stranger
     * says nothing of the cluster that the client has met, so strangers count only if no seat is merely out of reach, or if they
     * have long held a majority of the seats.
     */
    Reply.@Nullable Rejected finalRejection() {
        Reply.Rejected rejection = supplanted != null ? supplanted : rejectionBySeats();
        return rejection == null || (isOfAnotherCluster(rejection) && mayMoveToOtherSite()) ? null : rejection;
    }

    /** Set if this client is at a standby only because most of the primary's nodes have refused its token. */
    Reply.@Nullable Rejected rejectionByPrimary() {
        List<KnownNode> others = site.isStandby() ? possiblyElsewhere() : List.of();
        List<KnownNode> refusing = others.stream()
                .filter(node -> node.rejection != null && node.rejection.primaryOf() == clusterId)
                .toList();
        return 2 * refusing.size() > others.size() ? refusalOf(refusing.get(0)) : null;
    }

    /** A site that was rebuilt knows no token, which says nothing of a revocation. */
    private boolean isOfAnotherCluster(Reply.Rejected rejection) {
        return rejection.code() == ErrorCode.INCOMPATIBLE
                || (rejection.siteId() != 0 && rejection.siteId() != site.id());
    }

    private Reply.@Nullable Rejected rejectionBySeats() {
        Reply.Rejected found = null;
        int asked = 0;
        int refusing = 0;
        int strangers = 0;
        for (KnownNode node : byAddress.values()) {
            if (node.problem == null) {
                return null;
            } else if (!seats.isEmpty() && !seats.contains(node.address)) {
                continue;
            }
            asked++;
            if (node.rejection != null && !node.rejection.code().retryable()) {
                found = found != null && isOfAnotherCluster(node.rejection) ? found : refusalOf(node);
                refusing++;
                strangers += isStranger(node) ? 1 : 0;
            }
        }
        return refusing == asked || 2 * (refusing - strangers) > asked ? found : null;
    }

    String problems() {
        return byAddress.values().stream()
                .filter(node -> node.problem != null || (node.connection != null && !node.connection.welcomed()))
                .map(node ->
                        "; " + node.address + ": " + Objects.requireNonNullElse(node.problem, Connection.NO_WELCOME))
                .collect(Collectors.joining());
    }
}
