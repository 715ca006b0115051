package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.simulation.world.Network;
import io.twinlog.simulation.world.Trace;
import io.twinlog.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cluster layer alone, with sizes so small that a few seconds' absence means a copy of both kinds. */
final class ToyCluster {
    private static final ClusterSettings.Sizes TINY = new ClusterSettings.Sizes(8192, 1024, 8192, 4096, 1024, 1 << 20);

    final World world;
    final Network network;
    final List<ToyNode> nodes = new ArrayList<>();
    Ledger ledger = new Ledger();
    boolean quiet;

    /** The nodes are not started. {@code -Dtrace} prints what they log. */
    ToyCluster(long seed, int seats) {
        world = new World(seed, Boolean.getBoolean("trace") ? Trace.printingTo(System.out) : Trace.silent());
        network = new Network(world);
        IntStream.rangeClosed(1, seats).forEach(i -> nodes.add(new ToyNode(this, "n" + i)));
        nodes.forEach(node -> configure(node, nodes));
    }

    static ToyCluster running(long seed, int seats) {
        return new ToyCluster(seed, seats).start();
    }

    ToyCluster start() {
        nodes.forEach(ToyNode::start);
        awaitReady(nodes);
        return this;
    }

    /** Gives every node {@code --trust-disks}, for its next starts. */
    ToyCluster trustDisks() {
        nodes.forEach(node -> node.settings = node.settings.withTrustDisks(true));
        return this;
    }

    static List<Seat> seats(List<ToyNode> seated) {
        return seated.stream().map(ToyNode::seat).toList();
    }

    static void configure(ToyNode node, List<ToyNode> seated) {
        node.settings =
                ClusterSettings.defaults(node.host.name(), seats(seated)).with(TINY);
    }

    /** Starts a node that has no seat yet. */
    ToyNode addNode() {
        ToyNode node = new ToyNode(this, "n" + (nodes.size() + 1));
        nodes.add(node);
        configure(node, nodes);
        node.start();
        return node;
    }

    ToyNode addReplica(String name) {
        ToyNode replica = new ToyNode(this, name);
        replica.settings =
                ClusterSettings.forReplica(replica.seat(), seats(nodes)).with(TINY);
        replica.start();
        return replica;
    }

    ToyNode leader() {
        await("a lock manager", () -> leading().findAny().isPresent(), 5 * SECOND);
        return leading().findFirst().orElseThrow();
    }

    List<ToyNode> followers() {
        ToyNode leader = leader();
        return nodes.stream().filter(node -> node != leader).toList();
    }

    void isolate(List<ToyNode> side) {
        for (ToyNode inside : side) {
            nodes.stream()
                    .filter(node -> !side.contains(node))
                    .forEach(outside -> network.cut(inside.host, outside.host));
        }
    }

    /** Returns how long it took, in milliseconds. */
    long await(String what, BooleanSupplier condition, long limit) {
        long begun = world.now();
        while (!condition.getAsBoolean()) {
            if (world.now() - begun > limit) {
                throw new AssertionError("waited in vain for " + what + nodes);
            }
            world.runFor(Math.max(MILLISECOND, (world.now() - begun) / 20));
        }
        return (world.now() - begun) / MILLISECOND;
    }

    void awaitReady(List<ToyNode> which) {
        await("nodes to be ready", () -> which.stream().allMatch(ToyNode::ready), 30 * SECOND);
    }

    /** Waits for two more entries in the memory log, so that one was proposed from now on. */
    long awaitCommits() {
        long before = ledger.memoryEntries;
        return await("commits", () -> ledger.memoryEntries > before + 1, 30 * SECOND);
    }

    /** Checks that both logs commit, and that the given nodes end with the same state. */
    void expectAgreement(List<ToyNode> which) {
        awaitReady(which);
        awaitCommits();
        long before = ledger.diskEntries;
        await("disk commits", () -> ledger.diskEntries > before + 1, 30 * SECOND);
        quiet = true;
        world.runFor(2 * SECOND);
        quiet = false;
        assertThat(which.stream().map(node -> node.memory.digest()).distinct()).hasSize(1);
        assertThat(which.stream()
                        .filter(node -> !node.settings.replica())
                        .map(node -> node.disk.digest)
                        .distinct())
                .hasSize(1);
    }

    AdminResult order(Consumer<Consumer<AdminResult>> order, ToyNode at) {
        AtomicReference<AdminResult> result = new AtomicReference<>();
        at.task.deliver(() -> order.accept(result::set));
        await("an order", () -> result.get() != null, 70 * SECOND);
        return result.get();
    }

    AdminResult changeSeats(ToyNode at, List<ToyNode> seated) {
        return order(done -> at.cluster.seatCommands().changeSeats(seats(seated), done), at);
    }

    private Stream<ToyNode> leading() {
        return nodes.stream().filter(node -> node.running() && !node.task.paused() && node.cluster.leadership() != 0);
    }
}
