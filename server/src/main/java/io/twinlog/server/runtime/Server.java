package io.twinlog.server.runtime;

import io.netty.handler.ssl.SslContext;
import io.twinlog.cluster.ClusterSettings.Links;
import io.twinlog.cluster.Seat;
import io.twinlog.node.AdminHandler;
import io.twinlog.node.Node;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.node.sessions.WorkerGroup;
import io.twinlog.ports.Authenticator;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Ports;
import io.twinlog.ports.Store;
import io.twinlog.server.OpenFileBudget;
import io.twinlog.server.activity.ActivityActions;
import io.twinlog.server.activity.AuditActions;
import io.twinlog.server.activity.HttpClients;
import io.twinlog.server.activity.OrderFile;
import io.twinlog.server.admin.AdminActions;
import io.twinlog.server.admin.DiskGauge;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.clients.OwnClients;
import io.twinlog.server.http.HttpServer;
import io.twinlog.server.http.NodeHandle;
import io.twinlog.server.security.CredentialReader;
import io.twinlog.server.security.Credentials;
import io.twinlog.server.services.MandateActions;
import io.twinlog.server.services.Services;
import io.twinlog.server.storage.DataFolder;
import io.twinlog.server.storage.PairedClusters;
import io.twinlog.server.storage.RocksStore;
import io.twinlog.server.storage.StoreKind;
import io.twinlog.server.transport.BackgroundShare;
import io.twinlog.server.transport.Loop;
import io.twinlog.server.transport.PeerAdmission;
import io.twinlog.server.transport.SeatLinks;
import io.twinlog.server.transport.SeatPort;
import io.twinlog.server.transport.TcpPeerNetwork;
import io.twinlog.server.transport.WorkerThreads;
import io.twinlog.server.warmup.StartupWarmup;
import io.twinlog.server.warmup.SuccessorWarmup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node, wired to real sockets, disks and threads. */
public final class Server implements NodeHandle, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final Teardown TEARDOWN = new Teardown();
    private static final long HAND_OVER_SECONDS = 5;

    private final ServerSettings settings;
    private final Deque<AutoCloseable> parts;
    private final Loop loop;
    private final WorkerThreads workers;
    private final SeatPort port;
    private final Authenticator authenticator;
    private final SecurityWatch security;
    private final @Nullable CredentialReader reader;
    private final Node node;
    private final OwnClients clients;
    private final Services services;
    private final HttpClients httpClients;
    private final @Nullable DiskGauge diskGauge;
    private @Nullable HttpServer http;
    /** Zero unless it leads. Testing that in {@link #pass} would undo the loop's compiled code at a takeover. */
    private volatile long leadership;

    private volatile boolean heir;
    private long notedPairId;

    /**
     * Returns once the node listens, which is before it is ready.
     *
     * @param onBug gets whatever the node throws, after which it does nothing more
     */
    public static Server start(ServerSettings settings, Consumer<Throwable> onBug) throws IOException {
        return start(settings, new SystemClock(), onBug);
    }

    public static Server start(ServerSettings settings, Clock clock, Consumer<Throwable> onBug) throws IOException {
        Deque<AutoCloseable> parts = new ArrayDeque<>();
        try {
            Server server = new Server(settings, clock, onBug, parts);
            InetSocketAddress http = settings.http();
            if (http != null) {
                server.http = server.own(HttpServer.start(http, server));
            }
            return server;
        } catch (IOException | RuntimeException e) {
            closeAll(parts);
            throw e;
        }
    }

    private Server(ServerSettings settings, Clock clock, Consumer<Throwable> onBug, Deque<AutoCloseable> parts)
            throws IOException {
        this.settings = settings;
        this.parts = parts;
        int maxClients = clientLimit(settings);
        boolean keepsOldLimit = true;
        if (settings.data() != null) {
            List<String> seats =
                    settings.cluster().seats().stream().map(Seat::toString).toList();
            DataFolder folder = own(DataFolder.lock(settings.data()));
            folder.claimFor(name(), seats);
            keepsOldLimit = folder.mayBeInherited();
        }
        // These two are owned twice: here for a start that fails early, and below so that they end before the node
        // does.
        loop = own(new Loop("loop", onBug));
        workers = own(new WorkerThreads(loop, settings.workers(), onBug));
        Store logStore = openStore(StoreKind.LOG, settings.memory().logStoreBytes());
        Store tableStore = openStore(StoreKind.TABLES, settings.memory().tableStoreBytes());

        security = new SecurityWatch(settings);
        PeerAdmission admission = new PeerAdmission(security::rootHashes, security::couldRestart);
        NodeSettings nodeSettings = nodeSettings(keepsOldLimit);
        boolean relays = nodeSettings.cluster().links().directBytesPerSecond() != Links.UNLIMITED;
        TcpPeerNetwork peers = own(new TcpPeerNetwork(loop, settings.tls(), admission, relays));
        var random = new SplittableRandom(new SecureRandom().nextLong());
        node = new Node(nodeSettings, new Ports(clock, random, peers, logStore, tableStore, new JavaHeap()), workers);
        own(node);
        own(workers);
        own(loop);
        peers.deliverTo(node.peers());
        Credentials credentials = new Credentials(security.rootHashes());
        reader = settings.rootHashes() == null ? null : follow(credentials, clock);
        authenticator = reader == null ? Authenticator.OPEN : credentials;
        AdminActions actions = new AdminActions(
                node, this::statusNow, loop, tableStore instanceof RocksStore tables ? tables : null, reader);
        SeatPort.Guard guard = new SeatPort.Guard(settings.tls(), authenticator, maxClients);
        workers.assignTo(node.workers());
        int sockets = OpenFileBudget.ofThisProcess().ownClientSockets();
        SeatLinks otherNodes =
                own(new SeatLinks(settings.tls(), sockets, workerGroup().budget.http(), workerGroup()::mayRead));
        clients = new OwnClients(settings.cluster(), node.workers(), authenticator, otherNodes);
        services = own(new Services(credentials, node.activity().audit, reader == null ? null : clients));
        httpClients = new HttpClients(node.activity());
        AdminHandler handlers =
                new ActivityActions(node, loop, httpClients, new MandateActions(services, node, loop, actions));
        node.onAdmin(new AuditActions(node, loop, own(new OrderFile(settings.data())), handlers));
        diskGauge =
                settings.data() != null && logStore instanceof RocksStore log && tableStore instanceof RocksStore rows
                        ? own(new DiskGauge(settings.data(), log, rows, workerGroup()::schema))
                        : null;
        port = own(new SeatPort(loop, peers, workers, guard, new KnownNodes(node.cluster(), clients)));
        port.paceHandshakes(background(), () -> leadership != 0 || heir);
        port.listen(settings.listen());
        workers.start(peers.flushingAfter(this::pass));
        own(security).start(new SecurityWatch.Hooks(this, peers::probe, credentials::replaceRoot, onBug));
        own(new SuccessorWarmup(node, loop, SystemClock::new, new JavaHeap(), background(), () -> leadership != 0));
        own(this::stopWorking);
    }

    private long pass() {
        long wait = node.poll();
        leadership = node.cluster().leadership();
        heir = node.isHeir();
        notePairing();
        return wait;
    }

    private void notePairing() {
        long clusterId = node.cluster().clusterId();
        if (node.disk().hasOtherSite(clusterId) && node.disk().sharedId(clusterId) != notedPairId) {
            long sharedId = node.disk().sharedId(clusterId);
            notedPairId = sharedId;
            Thread.startVirtualThread(() -> PairedClusters.add(sharedId));
        }
    }

    /** The CPU that this node can spare. */
    public BackgroundShare background() {
        return workers.background();
    }

    /** Begins the {@link StartupWarmup}, which ends with the node at the latest. Only the thread that will close it may call this. */
    public void warmUpBeside() {
        var _ = own(StartupWarmup.beside(background()));
    }

    private static int clientLimit(ServerSettings settings) throws IOException {
        OpenFileBudget files = OpenFileBudget.ofThisProcess().checked();
        if (files.clients() < settings.maxClients()) {
            LOG.warn(
                    "With a limit of {} open files (ulimit -n), the node takes only {} clients and {} HTTP connections",
                    files.limit(),
                    files.clients(),
                    files.httpConnections());
        }
        return Math.min(files.clients(), settings.maxClients());
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }

    private Store openStore(StoreKind kind, long memoryBytes) {
        Path data = settings.data();
        if (data == null) {
            return new NoStore();
        }
        Store.Listener faults = (store, fault, detail) -> node.stores().onStoreFault(store, fault, detail);
        return own(new RocksStore(data, kind, memoryBytes, loop, faults));
    }

    private NodeSettings nodeSettings(boolean keepsOldLimit) {
        MemoryBudget memory = settings.memory();
        return new NodeSettings(
                settings.cluster(),
                EngineSettings.sharing(memory.sharedBytes(), memory.memoryTableBytes(), memory.unlentBytes())
                        .growingTo(keepsOldLimit ? memory.memoryTableBytes() : memory.cautiousTableBytes())
                        .with(settings.changeRetention()));
    }

    private CredentialReader follow(Credentials credentials, Clock clock) {
        CredentialReader made = new CredentialReader(node, clock, credentials, settings.data() == null);
        workers.repeatOnFirst(() -> loop.execute(made::refresh), CredentialReader.REFRESH_MILLIS);
        return made;
    }

    /** Tells load balancers that this node is going, and serves on until they have turned away, or the wait is given up. */
    public void drain(Duration limit, BooleanSupplier givenUp) {
        if (http != null) {
            http.drain(limit, givenUp);
        }
    }

    /** Calls back on the loop once {@link #leave} would not lose the memory tables. Until then the node serves on. */
    public void askToLeave(Runnable mayGo) {
        loop.execute(() -> node.cluster().awaitTurnToStop(mayGo));
    }

    /** The same, for a node that knows at which addresses others in its JVM are open. */
    public void askToLeave(Runnable mayGo, Predicate<String> openAt) {
        loop.execute(() -> node.cluster().awaitTurnToStop(mayGo, openAt));
    }

    /**
     * A planned stop: gives up any leadership, so that the others need no election, answers the HTTP requests in flight,
     * and closes every connection. The stores are left alone. They are always ready for a crash, and may be hung.
     */
    public void leave() {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        loop.execute(() -> node.cluster().handOver(() -> done.complete(true)));
        if (!done.completeOnTimeout(false, HAND_OVER_SECONDS, TimeUnit.SECONDS).join()) {
            LOG.warn("No other node took over within {} s", HAND_OVER_SECONDS);
        }
        if (http != null) {
            parts.remove(http);
            http.close();
        }
        if (reader != null) {
            giveUpCredentials(reader);
        }
        stopWorking();
        port.close();
    }

    private void giveUpCredentials(CredentialReader held) {
        long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(HAND_OVER_SECONDS);
        while (!onLoop(_ -> held.leave())
                .completeOnTimeout(false, HAND_OVER_SECONDS, TimeUnit.SECONDS)
                .join()) {
            if (System.nanoTime() - end > 0) {
                LOG.warn(
                        "The cluster has not heard that this node leaves. If it is not to return, run: twinlog credentials forget {}",
                        settings.cluster().self());
                return;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    /** It comes before any socket closes, since the other nodes take a close for the end of this one. */
    private void stopWorking() {
        loop.close();
        workers.close();
    }

    @Override
    public <T> CompletableFuture<T> onLoop(Function<Node, T> function) {
        return CompletableFuture.supplyAsync(() -> function.apply(node), loop);
    }

    @Override
    public CompletableFuture<NodeStatus> status() {
        return onLoop(_ -> statusNow());
    }

    private NodeStatus statusNow() {
        return NodeStatus.of(node, security.status(), reader, diskGauge == null ? null : diskGauge.read());
    }

    @Override
    public String name() {
        return settings.cluster().name();
    }

    @Override
    public @Nullable SslContext httpTls() {
        return settings.tls() == null ? null : settings.tls().forHttp();
    }

    @Override
    public Authenticator authenticator() {
        return authenticator;
    }

    @Override
    public WorkerGroup workerGroup() {
        return node.workers().getFirst().place();
    }

    @Override
    public OwnClients clients() {
        return clients;
    }

    @Override
    public HttpClients httpClients() {
        return httpClients;
    }

    @Override
    public Services services() {
        return services;
    }

    /** Stops as a crash would, with no hand-over, and frees everything. If it throws, it may be called again. */
    @Override
    public void close() {
        stopWorking();
        closeAll(parts);
    }

    private static void closeAll(Deque<AutoCloseable> parts) {
        while (!parts.isEmpty()) {
            TEARDOWN.close(parts.pop());
        }
    }
}
