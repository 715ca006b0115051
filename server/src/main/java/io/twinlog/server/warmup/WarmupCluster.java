package io.twinlog.server.warmup;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.node.Node;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.Clock;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.ports.Ports;
import io.twinlog.ports.Store;
import io.twinlog.ports.Threads;
import io.twinlog.server.transport.BackgroundShare;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Three whole nodes on one thread, with a clock that jumps whenever they all wait. */
final class WarmupCluster implements Clock, AutoCloseable {
    private static final List<Seat> SEATS = Seat.parseList("a=a:1,b=b:1,c=c:1");
    static final EngineSettings BUDGETS = EngineSettings.withBudgets(16 << 20, 2 << 20, 2 << 20);
    /** The window is so small that a restarted node needs a copy. */
    private static final long WINDOW_BYTES = 512;

    private static final int MAX_PASSES = 10_000;

    private final List<Actor> actors = SEATS.stream().map(Actor::new).toList();
    private final SplittableRandom random = new SplittableRandom(1);
    private final BackgroundShare.Job job;
    private final BooleanSupplier isWanted;
    private long now = 1;

    WarmupCluster(BackgroundShare share, BooleanSupplier isWanted) {
        this.isWanted = isWanted;
        job = share.newJob(BackgroundShare.Work.WARM_UP);
    }

    final class Actor implements Threads {
        private final Seat seat;
        private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
        private final Store logStore = new ScratchStore(inbox::add);
        private final Store tableStore = new ScratchStore(inbox::add);
        private @Nullable Node node;

        private Actor(Seat seat) {
            this.seat = seat;
        }

        Node node() {
            return Objects.requireNonNull(node);
        }

        void start() {
            ClusterSettings cluster = ClusterSettings.defaults(seat.name(), SEATS)
                    .with(ClusterSettings.Sizes.DEFAULT.withWindowBytes(WINDOW_BYTES));
            node = new Node(
                    new NodeSettings(cluster, BUDGETS),
                    new Ports(
                            WarmupCluster.this,
                            random,
                            new ToyNetwork(WarmupCluster.this::deliver),
                            logStore,
                            tableStore),
                    this);
        }

        void kill() {
            if (node != null) {
                node.close();
                node = null;
                inbox.clear();
                actors.forEach(other -> other.tell(peers -> peers.onClosed(seat.address())));
            }
        }

        @Override
        public int workers() {
            return 1;
        }

        @Override
        public void onLoop(Runnable task) {
            inbox.add(task);
        }

        @Override
        public void onWorker(int worker, Runnable task) {
            inbox.add(task);
        }

        @Override
        public void awaitWorkers(int times) {
            throw new IllegalStateException("the worker runs only between the loop's passes");
        }

        private void tell(Consumer<PeerNetwork.Listener> news) {
            if (node != null) {
                inbox.add(() -> news.accept(node().peers()));
            }
        }

        /** Returns the nanoseconds until it wants another. */
        private long pass() {
            if (node == null) {
                return Long.MAX_VALUE;
            }
            for (int left = inbox.size(); left > 0; left--) {
                inbox.remove().run();
            }
            return Math.min(node.poll(), node.workers().getFirst().poll(Integer.MAX_VALUE));
        }
    }

    private void deliver(String address, byte[] message) {
        actors.stream()
                .filter(actor -> actor.seat.address().equals(address))
                .forEach(actor -> actor.tell(peers -> peers.onMessage(message)));
    }

    List<Actor> actors() {
        return actors;
    }

    Actor awaitLockManager() {
        Predicate<Actor> manages =
                actor -> actor.node != null && actor.node.cluster().leadership() != 0;
        runUntil(() -> actors.stream().anyMatch(manages)
                && actors.stream().allMatch(actor -> actor.node == null || actor.node.ready()));
        return actors.stream().filter(manages).findFirst().orElseThrow();
    }

    void runUntil(BooleanSupplier condition) {
        for (int passes = 0; !condition.getAsBoolean(); passes++) {
            if (passes == MAX_PASSES) {
                throw new IllegalStateException("the rehearsal makes no progress");
            }
            if (job.mustRest()) {
                job.rest(isWanted);
            }
            if (!isWanted.getAsBoolean()) {
                throw new CancellationException();
            }
            long wait = Long.MAX_VALUE;
            for (Actor actor : actors) {
                wait = Math.min(wait, actor.pass());
            }
            now += 1 + (actors.stream().allMatch(actor -> actor.inbox.isEmpty()) ? wait : 0);
        }
    }

    @Override
    public long nowNanos() {
        return now;
    }

    @Override
    public long wallMillis() {
        return Duration.ofNanos(now).toMillis();
    }

    @Override
    public void close() {
        actors.forEach(Actor::kill);
    }
}
