package io.twinlog.simulation;

import io.twinlog.cluster.Seat;
import io.twinlog.node.Node;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.sessions.Worker;
import io.twinlog.ports.HeapGauge;
import io.twinlog.ports.Ports;
import io.twinlog.simulation.world.Disk;
import io.twinlog.simulation.world.DiskStore;
import io.twinlog.simulation.world.Host;
import io.twinlog.simulation.world.Network;
import io.twinlog.simulation.world.PeerPort;
import io.twinlog.simulation.world.Task;
import io.twinlog.simulation.world.Time;
import io.twinlog.simulation.world.World;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine with two disks, on which the real node starts, dies and starts again. */
public final class SimulatedNode {
    /** A message costs about as much as reading this many rows. */
    private static final int ROWS_PER_MESSAGE = 20;

    /** One life of the node. */
    public record Life(SimulatedNode machine, Task task, Node node, PeerPort peers) {}

    /** Sees the truth that no node or client can. */
    public interface Observer {
        default void started(Life life) {}

        void passEnded(Life life);

        default void died(Life life) {}

        /** The bytes of a call have reached a node, on a connection that this client has asked to attach. */
        default void callArrived(Task node, long clientId, long sequence) {}
    }

    private final World world;
    private final Network network;
    private final Host host;
    private final List<Observer> observers;
    private final Disk logDisk;
    private final Disk tableDisk;
    private NodeSettings settings;
    private long longestWakeUp = 50 * Time.MICROSECOND;
    private long nanosPerRow;
    private boolean hasOneThread;
    private HeapGauge heap = HeapGauge.NONE;
    private @Nullable Life life;

    SimulatedNode(World world, Network network, Host host, NodeSettings settings, List<Observer> observers) {
        this.world = world;
        this.network = network;
        this.host = host;
        this.settings = settings;
        this.observers = observers;
        this.logDisk = new Disk(world, host + " log disk");
        this.tableDisk = new Disk(world, host + " table disk");
    }

    public String name() {
        return host.name();
    }

    public Seat seat() {
        return new Seat(host.name(), host.address());
    }

    public Host host() {
        return host;
    }

    public Disk logDisk() {
        return logDisk;
    }

    public Disk tableDisk() {
        return tableDisk;
    }

    public List<Disk> disks() {
        return List.of(logDisk, tableDisk);
    }

    public boolean isReplica() {
        return settings.cluster().replica();
    }

    public boolean running() {
        return life != null;
    }

    public boolean awake() {
        return life != null && !life.task.paused();
    }

    public boolean ready() {
        return awake() && node().ready();
    }

    public Life life() {
        return Objects.requireNonNull(life, () -> name() + " is not running");
    }

    public Node node() {
        return life().node;
    }

    public NodeSettings settings() {
        return settings;
    }

    /** For the next start. */
    public void setSettings(NodeSettings next) {
        settings = next;
    }

    /** Gives or takes away {@code --trust-disks}, for the next starts. */
    public void setTrustDisks(boolean trusted) {
        settings = new NodeSettings(settings.cluster().withTrustDisks(trusted), settings.engine());
    }

    /** Starts with {@code --trust-disks}, this once. */
    public void startTrustingDisks() {
        setTrustDisks(true);
        start();
        setTrustDisks(false);
    }

    /** For the next start. */
    public void setHeap(HeapGauge next) {
        heap = next;
    }

    /** Gives the node one processor, on which reading a row takes this long. By default nothing takes any time. */
    public void setNanosPerRow(long nanos) {
        nanosPerRow = nanos;
        if (life != null) {
            life.task.setNanosPerArrival(ROWS_PER_MESSAGE * nanos);
        }
    }

    public void setLongestWakeUp(long nanos) {
        longestWakeUp = nanos;
        if (life != null) {
            life.task.setLongestWakeUp(nanos);
        }
    }

    /** From its next start it has several workers, and knows that they share one thread. */
    public void useOneThread() {
        hasOneThread = true;
    }

    /** Does nothing if it is running. */
    public void start() {
        if (life != null) {
            return;
        }
        world.trace().note("* {} starts", name());
        Task task = host.spawn();
        task.setLongestWakeUp(longestWakeUp);
        task.setNanosPerArrival(ROWS_PER_MESSAGE * nanosPerRow);
        PeerPort peers = new PeerPort(network, task);
        DiskStore logStore = new DiskStore(world, task, logDisk);
        DiskStore tableStore = new DiskStore(world, task, tableDisk);
        SimulatedWorkers workers = new SimulatedWorkers(task, world.diceFor(host + " workers"), hasOneThread);
        Node node = new Node(
                settings, new Ports(task, world.diceFor(host + " node"), peers, logStore, tableStore, heap), workers);
        workers.drive(node.workers());
        Life started = new Life(this, task, node, peers);
        life = started;
        peers.listen(node.peers());
        logStore.listen(node.stores());
        tableStore.listen(node.stores());
        task.accept(socket -> {
            Worker worker = workers.any();
            socket.read(
                    new Doorway(network, started, socket, () -> new AcceptedClient(task, socket, worker, observers)));
        });
        task.onDeath(() -> {
            life = null;
            observers.forEach(observer -> observer.died(started));
            node.close();
        });
        observers.forEach(observer -> observer.started(started));
        task.loop(() -> {
            long workBefore = workers.workDone();
            long sleep = workers.pass(node);
            task.spend(nanosPerRow * (workers.workDone() - workBefore));
            observers.forEach(observer -> observer.passEnded(started));
            return sleep;
        });
    }

    /** Ends the process at once. Its host closes its connections and refuses new ones. */
    public void kill() {
        if (life != null) {
            world.trace().note("* {} is killed", name());
            life.task.kill();
        }
    }

    /** Ends the process, and leaves the host silent until the next start. */
    public void cutPower() {
        world.trace().note("* {} loses power", name());
        host.setPowered(false);
    }

    /** Hands over the lead, as on SIGTERM, and then exits. */
    public void stop() {
        Life stopping = life();
        world.trace().note("* {} is told to stop", name());
        stopping.task.deliver(
                () -> stopping.node.cluster().handOver(() -> world.after(Time.MILLISECOND, stopping.task::kill)));
    }

    public void pause() {
        if (life != null) {
            world.trace().note("* {} is frozen", name());
            life.task.pause();
        }
    }

    public void resume() {
        if (life != null && life.task.paused()) {
            world.trace().note("* {} wakes", name());
            life.task.resume();
        }
    }

    @Override
    public String toString() {
        return name();
    }
}
