package io.twinlog.simulation;

import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.simulation.world.Disk;
import io.twinlog.simulation.world.Host;
import io.twinlog.simulation.world.Network;
import io.twinlog.simulation.world.Time;
import io.twinlog.simulation.world.Trace;
import io.twinlog.simulation.world.World;
import io.twinlog.zones.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Real nodes and clients in a fake world, for a script to drive. Time passes only within {@link #runFor} and the
 * {@code await} methods. With {@code -Dsimulation.log=true}, a scripted cluster prints what it does.
 */
public final class SimulatedCluster implements AutoCloseable {
    private static final long PATIENCE = 60 * Time.SECOND;
    private static final long CHECK_INTERVAL = 5 * Time.MILLISECOND;

    private final World world;
    private final Network network;
    private final Function<ClusterSettings, NodeSettings> configure;
    private final List<Seat> firstSeats;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<SimulatedClient> clients = new ArrayList<>();
    private final List<SimulatedNode.Observer> observers = new ArrayList<>();
    private final List<SimulatedClient.Observer> clientObservers = new ArrayList<>();
    private Consumer<Disk> prepareDisk = _ -> {};

    /** Makes the machines {@code n1}, {@code n2} and so on, but starts none. */
    public SimulatedCluster(World world, int seats, Function<ClusterSettings, NodeSettings> configure) {
        this(world, new Network(world), "n", seats, configure);
    }

    private SimulatedCluster(
            World world, Network network, String prefix, int seats, Function<ClusterSettings, NodeSettings> configure) {
        this.world = world;
        this.network = network;
        this.configure = configure;
        List<Host> hosts = IntStream.rangeClosed(1, seats)
                .mapToObj(n -> network.addHost(prefix + n))
                .toList();
        this.firstSeats = hosts.stream()
                .map(host -> new Seat(host.name(), host.address()))
                .toList();
        hosts.forEach(host -> add(host, ClusterSettings.defaults(host.name(), firstSeats)));
    }

    /** A ready cluster with default settings. */
    public static SimulatedCluster start(long seed, int seats) {
        return start(seed, seats, false);
    }

    public static SimulatedCluster start(long seed, int seats, boolean trustDisks) {
        return start(seed, seats, node -> new NodeSettings(node.withTrustDisks(trustDisks), EngineSettings.DEFAULT));
    }

    public static SimulatedCluster start(long seed, int seats, Function<ClusterSettings, NodeSettings> configure) {
        return new SimulatedCluster(scriptedWorld(seed), seats, configure).startAll();
    }

    public static SimulatedCluster startInZones(long seed, int seats, Zones zones) {
        return startInZones(seed, seats, zones, node -> new NodeSettings(node, EngineSettings.DEFAULT));
    }

    /** A ready cluster whose seats are dealt to the zones in turn. Each knows its zone as its rack. */
    public static SimulatedCluster startInZones(
            long seed, int seats, Zones zones, Function<ClusterSettings, NodeSettings> configure) {
        SimulatedCluster cluster = new SimulatedCluster(
                scriptedWorld(seed),
                seats,
                node -> configure.apply(node.with(node.links().inRack("z" + zoneOf(node.name(), zones)))));
        cluster.network.setZones(zones);
        cluster.nodes.forEach(node -> node.host().setZone(zoneOf(node.name(), zones)));
        return cluster.startAll();
    }

    /** Another ready cluster on the same network, whose machines have this letter before their numbers. Make its clients through this one. */
    public SimulatedCluster startSite(String prefix) {
        return new SimulatedCluster(world, network, prefix, firstSeats.size(), configure).startAll();
    }

    private static int zoneOf(String machine, Zones zones) {
        return (Integer.parseInt(machine.substring(1)) - 1) % zones.count();
    }

    private static World scriptedWorld(long seed) {
        return new World(seed, Boolean.getBoolean("simulation.log") ? Trace.printingTo(System.out) : Trace.silent());
    }

    private SimulatedCluster startAll() {
        nodes.forEach(SimulatedNode::start);
        awaitReady(nodes);
        return this;
    }

    public World world() {
        return world;
    }

    public Network network() {
        return network;
    }

    public void observe(SimulatedNode.Observer observer) {
        observers.add(observer);
    }

    public void observeClients(SimulatedClient.Observer observer) {
        clientObservers.add(observer);
    }

    /** Every machine, running or not, replicas included. */
    public List<SimulatedNode> nodes() {
        return List.copyOf(nodes);
    }

    public List<SimulatedNode> nodesExcept(List<SimulatedNode> others) {
        return nodes.stream().filter(node -> !others.contains(node)).toList();
    }

    public SimulatedNode node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** A machine for a new seat, not yet started. It finds the cluster through the given seats. */
    public SimulatedNode addJoiner(List<SimulatedNode> seated) {
        Host host = network.addHost(
                "n" + (nodes.stream().filter(node -> !node.isReplica()).count() + 1));
        List<Seat> seats = new ArrayList<>(seats(seated));
        seats.add(new Seat(host.name(), host.address()));
        return add(host, ClusterSettings.defaults(host.name(), seats));
    }

    /** A machine for a read replica, not yet started. */
    public SimulatedNode addReplica() {
        Host host = network.addHost(
                "r" + (nodes.stream().filter(SimulatedNode::isReplica).count() + 1));
        return add(host, ClusterSettings.forReplica(new Seat(host.name(), host.address()), firstSeats));
    }

    private SimulatedNode add(Host host, ClusterSettings settings) {
        host.setZone(zoneOf(host.name(), network.zones()));
        nodes.add(new SimulatedNode(world, network, host, configure.apply(settings), observers));
        nodes.getLast().disks().forEach(prepareDisk);
        return nodes.getLast();
    }

    /** For every machine, those added later included. */
    public void setDisks(long longestFlush, int checkpointPartBytes) {
        prepareDisk = disk -> {
            disk.setLongestFlush(longestFlush);
            disk.setCheckpointPartBytes(checkpointPartBytes);
        };
        nodes.forEach(node -> node.disks().forEach(prepareDisk));
    }

    /** A client on a new host, which is then the last of {@link #clients}. */
    public Twinlog connect() {
        return connect(options -> options);
    }

    public Twinlog connect(UnaryOperator<Options> adjust) {
        return adjust.apply(Twinlog.options(firstAddresses())).connect(newProcess());
    }

    public Twinlog connectFrom(int zone, UnaryOperator<Options> adjust) {
        SimulatedClient process = newProcess();
        process.task().host().setZone(zone);
        return adjust.apply(Twinlog.options(firstAddresses())).connect(process);
    }

    /** A process on a new host, for a library that makes its own clients. */
    public SimulatedClient newProcess() {
        clients.add(new SimulatedClient(world, network, network.addHost("c" + (clients.size() + 1)), clientObservers));
        return clients.getLast();
    }

    public List<String> firstAddresses() {
        return firstSeats.stream().map(Seat::address).toList();
    }

    public List<SimulatedClient> clients() {
        return List.copyOf(clients);
    }

    /** The node that leads both logs, if any that is awake thinks so. One that is cut off may think so for a while. */
    public Optional<SimulatedNode> findLeader() {
        return nodes.stream()
                .filter(node -> node.awake() && node.node().cluster().leadership() != 0)
                .findFirst();
    }

    public SimulatedNode awaitLeader() {
        await("a node leads both logs", () -> findLeader().isPresent());
        return findLeader().orElseThrow();
    }

    /** Cuts these nodes off from all other nodes, both ways. Clients still reach both sides. */
    public void isolate(List<SimulatedNode> side) {
        world.trace().note("* {} are cut off", side);
        side.forEach(inside -> nodesExcept(side).forEach(outside -> network.cut(inside.host(), outside.host())));
    }

    public void heal() {
        world.trace().note("* all cuts heal");
        network.heal();
    }

    public CompletableFuture<AdminResult> declareLost(SimulatedNode asked, List<SimulatedNode> lost) {
        return declareLost(asked, lost, 0);
    }

    public CompletableFuture<AdminResult> declareLost(SimulatedNode asked, List<SimulatedNode> lost, long epochAbove) {
        world.trace().note("* {} is told that {} are lost", asked, lost);
        CompletableFuture<AdminResult> result = new CompletableFuture<>();
        SimulatedNode.Life life = asked.life();
        life.task()
                .deliver(() -> life.node()
                        .cluster()
                        .seatCommands()
                        .declareLost(lost.stream().map(SimulatedNode::name).toList(), epochAbove, result::complete));
        return answerOnDeath(life, result);
    }

    public CompletableFuture<AdminResult> changeSeats(SimulatedNode asked, List<SimulatedNode> seated) {
        world.trace().note("* {} is told to make the seats {}", asked, seated);
        CompletableFuture<AdminResult> result = new CompletableFuture<>();
        SimulatedNode.Life life = asked.life();
        life.task().deliver(() -> life.node().cluster().seatCommands().changeSeats(seats(seated), result::complete));
        return answerOnDeath(life, result);
    }

    private static CompletableFuture<AdminResult> answerOnDeath(
            SimulatedNode.Life life, CompletableFuture<AdminResult> result) {
        life.task().onDeath(() -> result.complete(new AdminResult(false, "the node that took the order died")));
        return result;
    }

    /** Has the lock manager compare the contents of all nodes, and waits for the result. */
    public VerifyReport verify() {
        SimulatedNode.Life life = awaitLeader().life();
        CompletableFuture<VerifyReport> report = new CompletableFuture<>();
        life.task().deliver(() -> life.node().integrity().verify(report::complete));
        return await(report);
    }

    public static List<Seat> seats(List<SimulatedNode> seated) {
        return seated.stream().map(SimulatedNode::seat).toList();
    }

    public void runFor(long nanos) {
        world.runFor(nanos);
    }

    /** Runs until the call is answered, and returns its result or throws its error. */
    public <T> T await(CompletableFuture<T> call) {
        if (!world.runUntil(call::isDone, PATIENCE)) {
            throw stuck("a call is answered");
        }
        try {
            return call.join();
        } catch (CompletionException wrapped) {
            throw TwinlogException.unwrap(wrapped) instanceof RuntimeException cause ? cause : wrapped;
        }
    }

    public void awaitReady(List<SimulatedNode> expected) {
        await(expected + " are ready", () -> expected.stream().allMatch(SimulatedNode::ready));
    }

    /** Fails, with what each node waits for, if the condition has not come true within a simulated minute. */
    public void await(String what, BooleanSupplier condition) {
        for (long end = world.now() + PATIENCE; !condition.getAsBoolean(); world.runFor(CHECK_INTERVAL)) {
            if (world.now() >= end) {
                throw stuck(what);
            }
        }
    }

    private AssertionError stuck(String what) {
        return new AssertionError("no progress: waited in vain until " + what + "\n"
                + nodes.stream()
                        .filter(SimulatedNode::running)
                        .map(SimulatedCluster::describe)
                        .collect(Collectors.joining("\n")));
    }

    private static String describe(SimulatedNode node) {
        var status = node.node().cluster().status();
        return "  %s: epoch %d, disk %s, memory %s: %s"
                .formatted(
                        node,
                        status.epoch(),
                        status.disk(),
                        status.memory(),
                        status.ready() ? "ready" : status.waitingFor());
    }

    /** Frees the nodes' memory, which is off the heap. */
    @Override
    public void close() {
        observers.clear();
        nodes.forEach(node -> node.host().setPowered(false));
    }
}
