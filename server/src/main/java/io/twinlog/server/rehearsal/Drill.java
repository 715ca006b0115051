package io.twinlog.server.rehearsal;

import io.twinlog.core.cluster.ClusterSettings;
import io.twinlog.core.cluster.Seat;
import io.twinlog.core.node.Node;
import io.twinlog.core.node.NodeSettings;
import io.twinlog.core.port.Clock;
import io.twinlog.core.port.Lane;
import io.twinlog.core.port.PeerNetwork;
import io.twinlog.core.port.Ports;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Request;
import io.twinlog.server.transport.Loop;
import io.twinlog.server.transport.WorkerThreads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a toy cluster of two nodes until the JVM has compiled a lock manager's code. The nodes have real threads and the
 * real clock, because code that was compiled without them is thrown away when it first meets a race or another class.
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
    private static final int RESENT_ONE_IN = 8;
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long NAP_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    private final List<Actor> actors = new ArrayList<>();
    private final BooleanSupplier isWanted;
    private volatile @Nullable Throwable bug;

    /** @param isWanted the drill is broken off as soon as this is false */
    Drill(Clock clock, BooleanSupplier isWanted) {
        this.isWanted = isWanted;
        SEATS.forEach(seat -> actors.add(new Actor(seat, clock)));
        actors.forEach(Actor::start);
    }

    private final class Actor implements PeerNetwork {
        private final Seat seat;
        private final Loop loop = new Loop("drill", thrown -> bug = thrown);
        private final WorkerThreads threads = new WorkerThreads(
                loop, Math.min(MOST_WORKERS, WorkerThreads.countForThisMachine()), thrown -> bug = thrown);
        private final Node node;
        private volatile boolean leads;

        Actor(Seat seat, Clock clock) {
            this.seat = seat;
            ClusterSettings cluster = ClusterSettings.defaults(seat.name(), SEATS)
                    .with(PATIENT)
                    .with(ClusterSettings.Sizes.DEFAULT.withWindowBytes(WINDOW_BYTES));
            Ports ports =
                    new Ports(clock, new SplittableRandom(), this, new ScratchStore(loop), new ScratchStore(loop));
            node = new Node(new NodeSettings(cluster, Stage.BUDGETS), ports, threads);
            threads.assignTo(node.workers());
        }

        void start() {
            threads.start(() -> {
                leads = node.ready() && node.cluster().leadership() != 0;
                return node.poll();
            });
        }

        @Override
        public void send(String address, Lane lane, byte[]... parts) {
            ByteSink message = new ByteSink();
            Arrays.stream(parts).forEach(message::writeRaw);
            for (Actor other : actors) {
                if (other.seat.address().equals(address)) {
                    other.loop.execute(() -> other.node.peers().onMessage(message.toByteArray()));
                }
            }
        }

        @Override
        public void watch(String address, long process) {}

        @Override
        public void forget(String address) {}
    }

    /** Returns how many calls it made, which is fewer if it was broken off. */
    int run(int calls) {
        waitUntil(() -> actors.stream().anyMatch(actor -> actor.leads));
        Node manager = actors.stream().filter(actor -> actor.leads).findFirst().orElseThrow().node;
        List<Caller> callers = IntStream.range(0, CALLERS)
                .mapToObj(number -> new Caller(
                        manager.workers().get(number % manager.workers().size()), 1 + number, this::waitUntil))
                .toList();
        Traffic traffic = new Traffic(callers.getFirst());
        callers.getFirst().send(traffic.enrolments(ENROLMENTS), null);
        SplittableRandom random = new SplittableRandom(1);
        int made = 0;
        while (made < calls && isWanted.getAsBoolean()) {
            for (Caller caller : callers) {
                caller.awaitAnswers();
                int burst = 1 + random.nextInt(1 + random.nextInt(LARGEST_BURST));
                Request.FirstSent firstSent = random.nextInt(RESENT_ONE_IN) == 0 ? caller.sentNow() : null;
                caller.send(traffic.next(burst), firstSent);
                made += burst;
            }
            callers.getFirst().send(List.of(traffic.renewal()), null);
        }
        callers.forEach(Caller::awaitAnswers);
        return made;
    }

    private void waitUntil(BooleanSupplier condition) {
        for (long since = System.nanoTime(); !condition.getAsBoolean(); ) {
            if (bug != null || System.nanoTime() - since > PATIENCE_NANOS) {
                throw new IllegalStateException("the toy cluster has stopped", bug);
            }
            LockSupport.parkNanos(NAP_NANOS);
        }
    }

    @Override
    public void close() {
        actors.forEach(actor -> actor.loop.close());
        actors.forEach(actor -> actor.threads.close());
        actors.forEach(actor -> actor.node.close());
    }
}
