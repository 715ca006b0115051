package io.twinlog.server.rehearsal;

import io.netty.channel.EventLoopGroup;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.port.Driver;
import io.twinlog.core.cluster.ClusterSettings;
import io.twinlog.core.cluster.Seat;
import io.twinlog.core.node.Node;
import io.twinlog.core.node.NodeSettings;
import io.twinlog.core.port.Clock;
import io.twinlog.core.port.Ports;
import io.twinlog.core.worker.Worker;
import io.twinlog.protocol.LeaseId;
import io.twinlog.server.clients.OwnClients;
import io.twinlog.server.transport.Loop;
import io.twinlog.server.transport.Sockets;
import io.twinlog.server.transport.WorkerThreads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a toy cluster of two nodes until the JVM has compiled a lock manager's code. The nodes have real threads, clients
 * and clocks, because code that was compiled without them is thrown away when it first meets a race or another class. For
 * the same reason the lead moves early on, and calls sometimes pile up, as they do after a real failover.
 */
final class Drill implements AutoCloseable {
    private static final List<Seat> SEATS = Seat.parseList("a=a:1,b=b:1");
    private static final int MOST_WORKERS = 3;
    private static final int WINDOW_BYTES = 2 << 20;

    /** The toy nodes run code that is not yet compiled, and must not take that for a failure. */
    private static final ClusterSettings.Timing PATIENT =
            new ClusterSettings.Timing(Duration.ofSeconds(1), Duration.ofMinutes(1));

    private static final int CALLERS = 6;
    private static final int ENROLMENTS = 500;
    private static final int LARGEST_BURST = 256;
    private static final int OPEN_BURSTS = 8;
    private static final int PILED_BURSTS = 96;
    private static final int ACTS = 16;
    private static final int HAND_OVER_AFTER_ACT = 3;
    private static final int INTERACTIVE_ONE_IN = 16;
    private static final Duration PAUSE = Duration.ofMillis(60);
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final List<Actor> actors = new ArrayList<>();
    private final List<Twinlog> clients = new ArrayList<>();
    private final EventLoopGroup clientThread = Sockets.threads("drill-client", 1);
    private final List<Prepared> programs =
            Traffic.programs().stream().map(Steps::prepare).toList();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<CompletableFuture<Void>> bursts = new ArrayDeque<>();
    private final BooleanSupplier isWanted;
    private volatile @Nullable Throwable bug;

    /** @param isWanted the drill is broken off as soon as this is false */
    Drill(Clock clock, BooleanSupplier isWanted) {
        this.isWanted = isWanted;
        SEATS.forEach(seat -> actors.add(new Actor(seat, clock)));
        actors.forEach(Actor::start);
    }

    private final class Actor {
        private final Loop loop = new Loop("drill", thrown -> bug = thrown);
        private final WorkerThreads threads = new WorkerThreads(
                loop, Math.min(MOST_WORKERS, WorkerThreads.countForThisMachine()), thrown -> bug = thrown);
        private final Node node;

        Actor(Seat seat, Clock clock) {
            ClusterSettings cluster = ClusterSettings.defaults(seat.name(), SEATS)
                    .with(PATIENT)
                    .with(ClusterSettings.Sizes.DEFAULT.withWindowBytes(WINDOW_BYTES));
            Ports ports = new Ports(
                    clock,
                    new SplittableRandom(),
                    new ToyNetwork(Drill.this::deliver),
                    new ScratchStore(loop),
                    new ScratchStore(loop));
            node = new Node(new NodeSettings(cluster, Stage.BUDGETS), ports, threads);
            threads.assignTo(node.workers());
        }

        void start() {
            threads.start(node::poll);
        }

        void pauseIfFollowing() {
            loop.execute(() -> LockSupport.parkNanos(node.cluster().leadership() == 0 ? PAUSE.toNanos() : 0));
        }

        void handOverIfLeading() {
            loop.execute(() -> {
                if (node.cluster().leadership() != 0) {
                    node.cluster().handOver(() -> {});
                }
            });
        }
    }

    private void deliver(String address, byte[] message) {
        Actor receiver = actorAt(address);
        receiver.loop.execute(() -> receiver.node.peers().onMessage(message));
    }

    /** Returns how many calls it made, which is fewer if it was broken off. */
    int run(int calls) {
        Twinlog first = connect();
        Traffic.tables().forEach(first.tables()::create);
        Traffic traffic = new Traffic(holdLease(first));
        send(first, traffic.enrolments(ENROLMENTS)).join();

        // Most applications name the epoch that their calls are meant for, and some do not.
        List<Twinlog> callers = new ArrayList<>(List.of(first));
        while (callers.size() < CALLERS) {
            callers.add(connect().inEpoch(first.epoch()));
        }
        int made = 0;
        for (int act = 1; act <= ACTS && isWanted.getAsBoolean(); act++) {
            traffic.use(holdLease(first));
            boolean piles = act % 2 == 0;
            if (piles) {
                actors.forEach(Actor::pauseIfFollowing);
            }
            made += load(callers, traffic, Math.ceilDiv(calls, ACTS), piles ? PILED_BURSTS : OPEN_BURSTS);
            if (act == HAND_OVER_AFTER_ACT) {
                actors.forEach(Actor::handOverIfLeading);
            }
        }
        bursts.forEach(CompletableFuture::join);
        if (bug != null) {
            throw new IllegalStateException("a toy node has stopped", bug);
        }
        return made;
    }

    private int load(List<Twinlog> callers, Traffic traffic, int calls, int openBursts) {
        int made = 0;
        while (made < calls && isWanted.getAsBoolean()) {
            List<Traffic.Draw> draws = traffic.next(1 + random.nextInt(1 + random.nextInt(LARGEST_BURST)));
            Twinlog caller = callers.get(random.nextInt(CALLERS));
            boolean interactive = openBursts == OPEN_BURSTS && random.nextInt(INTERACTIVE_ONE_IN) == 0;
            bursts.add(interactive ? transact(caller, draws) : send(caller, draws));
            made += draws.size();
            while (bursts.size() > openBursts) {
                bursts.remove().join();
            }
        }
        return made;
    }

    private static LeaseId holdLease(Twinlog db) {
        return db.leases().hold(Traffic.LEASE_TTL, _ -> {}).id();
    }

    private Twinlog connect() {
        int number = clients.size();
        Driver driver = OwnClients.driverWithin(clientThread.next(), address -> {
            List<Worker> workers = actorAt(address).node.workers();
            return workers.get(number % workers.size());
        });
        clients.add(Twinlog.options(SEATS.stream().map(Seat::address).toList())
                .timeout(PATIENCE)
                .connect(driver));
        return clients.getLast();
    }

    private Actor actorAt(String address) {
        return actors.get(address.equals(SEATS.getFirst().address()) ? 0 : 1);
    }

    private CompletableFuture<Void> send(Twinlog db, List<Traffic.Draw> draws) {
        return allOf(
                draws.stream().map(draw -> db.runAsync(programs.get(draw.program()), Arguments.of(draw.arguments()))));
    }

    private static CompletableFuture<Void> transact(Twinlog db, List<Traffic.Draw> draws) {
        return allOf(draws.stream()
                .map(draw -> CompletableFuture.runAsync(
                        () -> db.transact(transaction -> Traffic.claim(transaction, draw)),
                        Thread::startVirtualThread)));
    }

    private static CompletableFuture<Void> allOf(Stream<CompletableFuture<?>> calls) {
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public void close() {
        clients.forEach(Twinlog::close);
        Sockets.stop(clientThread);
        actors.forEach(actor -> actor.loop.close());
        actors.forEach(actor -> actor.threads.close());
        actors.forEach(actor -> actor.node.close());
    }
}
