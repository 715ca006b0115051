package io.twinlog.server.warmup;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.node.Node;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.Clock;
import io.twinlog.ports.HeapGauge;
import io.twinlog.ports.Ports;
import io.twinlog.server.security.Credentials;
import io.twinlog.server.security.Tokens;
import io.twinlog.server.transport.Address;
import io.twinlog.server.transport.Loop;
import io.twinlog.server.transport.PeerAdmission;
import io.twinlog.server.transport.SeatPort;
import io.twinlog.server.transport.TcpPeerNetwork;
import io.twinlog.server.transport.WorkerThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node of a {@link DrillCluster}, with real threads and sockets and no disk. Only those who know its token get in. */
final class ToyServer implements AutoCloseable {
    private static final int MOST_WORKERS = 3;
    private static final int MOST_CLIENTS = 64;
    private static final int WINDOW_BYTES = 2 << 20;
    private static final int DISK_ROW_BYTES = 256 << 10;
    private static final int PENDING_BYTES = 512 << 10;

    /** The toy nodes run code that is not yet compiled, and must not take that for a failure. */
    private static final ClusterSettings.Timing PATIENT =
            new ClusterSettings.Timing(Duration.ofSeconds(1), Duration.ofMinutes(1));

    private static final EngineSettings BUDGETS = cramped(WarmupCluster.BUDGETS);

    private final String name;
    private final Loop loop;
    private final WorkerThreads threads;
    private final TcpPeerNetwork peers;
    private final SeatPort port;
    private @Nullable Node node;

    /** @param name also says how it delivers entries */
    ToyServer(String name, String token, Consumer<Throwable> onBug) {
        this.name = name;
        List<String> hashes = List.of(Tokens.hash(token));
        loop = new Loop("drill", onBug);
        threads = new WorkerThreads(loop, Math.min(MOST_WORKERS, WorkerThreads.countForThisMachine()), onBug);
        peers = new TcpPeerNetwork(loop, null, new PeerAdmission(() -> hashes, () -> true));
        SeatPort.Guard guard = new SeatPort.Guard(null, new Credentials(hashes), MOST_CLIENTS);
        port = new SeatPort(loop, peers, threads, guard, () -> "");
    }

    /** As after a real failover, some reads must miss the cache, and some calls must wait for room in the log. */
    private static EngineSettings cramped(EngineSettings usual) {
        return new EngineSettings(
                usual.sharedBytes(),
                usual.tableBytes(),
                DISK_ROW_BYTES,
                usual.historyBytes(),
                DISK_ROW_BYTES,
                PENDING_BYTES,
                usual.batchBytes(),
                usual.copyPartBytes(),
                usual.sessionTimeout(),
                usual.unlentBytes());
    }

    /** Takes a free port on the loopback address. */
    Seat listen() {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try {
            int number = port.listen(new InetSocketAddress(loopback, 0)).getPort();
            return new Seat(name, new Address(loopback.getHostAddress(), number).toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void start(List<Seat> seats, Clock clock, HeapGauge heap) {
        ClusterSettings cluster = ClusterSettings.defaults(name, seats)
                .with(PATIENT)
                .with(ClusterSettings.Links.DEFAULT.withDelivery(name))
                .with(ClusterSettings.Sizes.DEFAULT.withWindowBytes(WINDOW_BYTES));
        Ports ports =
                new Ports(clock, new SplittableRandom(), peers, new ScratchStore(loop), new ScratchStore(loop), heap);
        Node made = new Node(new NodeSettings(cluster, BUDGETS), ports, threads);
        node = made;
        peers.deliverTo(made.peers());
        threads.assignTo(made.workers());
        threads.start(peers.flushingAfter(made::poll));
    }

    void pauseIfFollowing(Duration pause) {
        loop.execute(() -> LockSupport.parkNanos(leads() ? 0 : pause.toNanos()));
    }

    void handOverIfLeading() {
        loop.execute(() -> {
            if (leads()) {
                Objects.requireNonNull(node).cluster().handOver(() -> {});
            }
        });
    }

    private boolean leads() {
        return node != null && node.cluster().leadership() != 0;
    }

    void stopListening() {
        port.close();
    }

    @Override
    public void close() {
        loop.close();
        threads.close();
        port.close();
        if (node != null) {
            node.close();
        }
        peers.close();
    }
}
