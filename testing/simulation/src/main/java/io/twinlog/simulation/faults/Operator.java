package io.twinlog.simulation.faults;

import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.checker.history.Seating;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.ClusterStatus.Role;
import io.twinlog.node.NodeSettings;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Disk;
import io.twinlog.simulation.world.SeedCoverage;
import io.twinlog.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An honest operator: keeps the list of seats and of damaged disks, changes seats, and declares the dead lost. */
public final class Operator {
    private static final long RETRY = 100 * MILLISECOND;
    private static final int MOST_MACHINES = 14;

    private final SimulatedCluster cluster;
    private final World world;
    private final Dice dice;
    /** Never removed, so that the addresses that clients and replicas began with stay of use. */
    private final SimulatedNode anchor;

    private final List<Seating> seatings = new ArrayList<>();
    /** Seats that have no vote in the disk log, until they are seen ready. */
    private final List<SimulatedNode> damaged = new ArrayList<>();
    /** Those of them whose disks are old copies. */
    private final List<SimulatedNode> old = new ArrayList<>();
    /** Declared lost in an order that is still open, so they must stay dead. */
    private final List<SimulatedNode> heldDown = new ArrayList<>();

    private List<SimulatedNode> seated;
    private List<SimulatedNode> outgoing = List.of();
    /** The processes that were ready when the last change of seats was ordered, and so know the old seats to be old. */
    private List<SimulatedNode.Life> readyAtOrder = List.of();

    private @Nullable SimulatedNode moving;
    private boolean founded;
    private long highestEpoch = 1;

    public Operator(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = dice;
        this.seated = cluster.nodes().stream().filter(node -> !node.isReplica()).toList();
        this.anchor = dice.pick(seated);
        cluster.observe(new SimulatedNode.Observer() {
            @Override
            public void passEnded(SimulatedNode.Life life) {
                highestEpoch = Math.max(highestEpoch, life.node().engine().epoch());
            }
        });
        beginSeating();
    }

    /** While seats change, the new ones. */
    public List<SimulatedNode> seated() {
        return seated;
    }

    /** The machines that should be running: old seats, new seats and replicas. */
    public List<SimulatedNode> inService() {
        return cluster.nodes().stream()
                .filter(node -> node.isReplica() || seated.contains(node) || outgoing.contains(node))
                .toList();
    }

    public List<Seating> seatings() {
        return List.copyOf(seatings);
    }

    public boolean changingSeats() {
        return !outgoing.isEmpty();
    }

    /** A client that was cut off while the seats changed may know no present seat but one. */
    public boolean isDispensable(SimulatedNode node) {
        return node != anchor || seatings.size() == 1;
    }

    /** Whether every seat has been seen to know the cluster. */
    public boolean founded() {
        founded = founded
                || seated.stream()
                        .allMatch(
                                node -> node.running() && node.node().cluster().clusterId() != 0);
        return founded;
    }

    public boolean hasOpenDeclaration() {
        return !heldDown.isEmpty();
    }

    public void start(SimulatedNode node) {
        if (!heldDown.contains(node)) {
            node.start();
        }
    }

    /** A restored disk that is ahead of the rest begins an era, and asks for its number if the clocks disagree. */
    public void giveEpochIfAsked() {
        for (SimulatedNode node : awakeSeats()) {
            if (old.contains(node)
                    && node.node().cluster().status().waitingFor().contains("beside --disk-restored")) {
                world.trace().note("* {} is told the highest epoch", node);
                OldCopies.giveEpochAbove(node, highestEpoch);
                node.kill();
                node.start();
                OldCopies.giveEpochAbove(node, 0);
            }
        }
    }

    public List<SimulatedNode> damaged() {
        for (SimulatedNode node : List.copyOf(damaged)) {
            if (node.ready() && node.disks().stream().noneMatch(Disk::isCorrupt) && !mayYetBeExposed(node)) {
                damaged.remove(node);
                old.remove(node);
                OldCopies.flag(node, false);
            }
        }
        return List.copyOf(damaged);
    }

    /** A witness that comes into reach may still cost an old disk its vote. */
    private boolean mayYetBeExposed(SimulatedNode node) {
        return old.contains(node)
                && !node.node().cluster().status().seats().stream()
                        .allMatch(seat -> seat.disk() == Role.VOTER || seat.disk() == Role.LEADER);
    }

    /** Never during a declaration, which gives up whatever only the lost seats hold. */
    boolean tryToRollBack(SimulatedNode node) {
        boolean allowed = !hasOpenDeclaration() && tryToDamage(node);
        if (allowed && !old.contains(node)) {
            old.add(node);
            if (old.size() > 1) {
                world.trace().mark(SeedCoverage.SEVERAL_OLD_DISKS);
                world.trace().note("* several disks are old copies");
            }
        }
        return allowed;
    }

    /** Counts the node's disk as lost, unless that would leave no intact majority. */
    boolean tryToDamage(SimulatedNode node) {
        List<SimulatedNode> lost =
                Stream.concat(damaged().stream(), Stream.of(node)).distinct().toList();
        boolean allowed = !node.isReplica()
                && inService().contains(node)
                && Stream.of(seated, outgoing)
                        .allMatch(seats -> seats.isEmpty()
                                || 2 * seats.stream().filter(lost::contains).count() < seats.size());
        if (allowed && !damaged.contains(node)) {
            damaged.add(node);
        }
        return allowed;
    }

    /**
     * Tells a node that those without power are lost.
     *
     * @param whenAnswered is given what starts them again
     */
    void declareLost(Consumer<Runnable> whenAnswered) {
        declareLost(node -> inService().contains(node) && !node.host().powered(), whenAnswered);
    }

    /** Does what a node's status asks for, about the seats that really are stopped. */
    public void declareAwaitedSeatsLost() {
        List<String> awaited = awakeSeats().stream()
                .flatMap(node -> node.node().cluster().status().awaitedSeats().stream())
                .toList();
        declareLost(node -> !node.running() && awaited.contains(node.name()), null);
    }

    private void declareLost(Predicate<SimulatedNode> lost, @Nullable Consumer<Runnable> restarter) {
        List<SimulatedNode> dead = cluster.nodes().stream()
                .filter(node -> !node.isReplica())
                .filter(lost)
                .toList();
        List<SimulatedNode> awake = awakeSeats();
        if (dead.isEmpty()
                || awake.isEmpty()
                || hasOpenDeclaration()
                || old.stream().anyMatch(node -> !dead.contains(node) && (restarter != null || node.running()))) {
            return;
        }
        heldDown.addAll(dead);
        SimulatedNode asked = dice.pick(awake);
        boolean needsEpoch = asked.node().cluster().status().waitingFor().contains("--epoch-above");
        var _ = cluster.declareLost(asked, dead, needsEpoch ? highestEpoch : 0)
                .thenAccept(result -> world.after(0, () -> {
                    if (result.done()) {
                        world.trace().mark(SeedCoverage.SEATS_DECLARED_LOST);
                    }
                    world.trace()
                            .note(
                                    result.done()
                                            ? "* the declaration took effect: {}"
                                            : "* the declaration did nothing: {}",
                                    result.message());
                    heldDown.clear();
                    if (restarter != null) {
                        restarter.accept(() -> dead.forEach(this::start));
                    }
                }));
    }

    /** Adds, removes or replaces seats, and repeats the order until it is done. */
    void changeSeats() {
        if (changingSeats() || !damaged().isEmpty() || cluster.nodes().size() > MOST_MACHINES) {
            return;
        }
        int size = dice.pick(seated.size(), seated.size() + 1, seated.size() - 1, 3, 3, 5, 9, 1);
        List<SimulatedNode> next = new ArrayList<>(List.of(anchor));
        List<SimulatedNode> others =
                seated.stream().filter(node -> node != anchor).toList();
        next.addAll(dice.some(others, Math.max(0, Math.min(size, seated.size()) - dice.pick(1, 1, 2, 3))));
        while (next.size() < Math.min(size, 9)) {
            next.add(cluster.addJoiner(seated));
            damaged.add(next.getLast());
            next.getLast().start();
        }
        if (next.size() != seated.size() || !next.containsAll(seated)) {
            order(next);
        }
    }

    /** Each seat moves at most once. Its disk counts as lost until the others have found it. */
    void moveSeat(SimulatedNode node) {
        String address = node.name() + ":7200";
        if (node == anchor
                || node.host().address().equals(address)
                || changingSeats()
                || !founded()
                || !damaged().isEmpty()
                || !tryToDamage(node)) {
            return;
        }
        node.cutPower();
        boolean withDisk = dice.nextBoolean();
        world.trace().mark(SeedCoverage.NODE_MOVED);
        world.trace().note("* {} moves to another address, {} its disk", node, withDisk ? "with" : "without");
        if (!withDisk) {
            node.disks().forEach(Disk::wipe);
        }
        cluster.network().move(node.host(), address);
        listSeatsInSettings(List.of(node));
        moving = node;
        start(node);
        order(seated);
    }

    private void order(List<SimulatedNode> next) {
        readyAtOrder = seated.stream()
                .filter(SimulatedNode::ready)
                .map(SimulatedNode::life)
                .toList();
        outgoing = seated;
        seated = List.copyOf(next);
        beginSeating();
        repeatOrder();
    }

    private void repeatOrder() {
        List<SimulatedNode> awake = awakeSeats().stream()
                .filter(node -> outgoing.contains(node) && seated.contains(node) && node != moving)
                .toList();
        if (awake.isEmpty()) {
            world.after(RETRY, this::repeatOrder);
            return;
        }
        var _ = cluster.changeSeats(dice.pick(awake), seated)
                .thenAccept(result ->
                        world.after(result.done() ? 0 : RETRY, result.done() ? this::seatsChanged : this::repeatOrder));
    }

    private void seatsChanged() {
        world.trace().note("* the seats have changed to {}", seated);
        Seating before = seatings.get(seatings.size() - 2);
        seatings.set(seatings.size() - 2, new Seating(before.seats(), before.from(), world.now()));
        // A node that has lost its seat must do no harm if it is left running.
        outgoing.stream()
                .filter(node -> !seated.contains(node) && dice.nextBoolean())
                .forEach(SimulatedNode::kill);
        outgoing = List.of();
        damaged.retainAll(seated);
        old.retainAll(seated);
        moving = null;
        listSeatsInSettings(inService());
        seated.stream()
                .filter(node -> node.running() && !readyAtOrder.contains(node.life()))
                .forEach(node -> correctListIfAwaited(node.life()));
    }

    /** This process has the old list of seats, and may have missed their removal. Only a restart gives it the new list. */
    private void correctListIfAwaited(SimulatedNode.Life life) {
        SimulatedNode node = life.machine();
        if (!node.running() || !node.life().equals(life)) {
            return;
        }
        if (node.awake()
                && seated.contains(node)
                && life.node().cluster().status().awaitedSeats().stream()
                        .anyMatch(seat -> !inService().contains(cluster.node(seat)))) {
            world.trace().note("* {} still lists a removed seat", node);
            node.kill();
            start(node);
        } else {
            world.after(20 * RETRY, () -> correctListIfAwaited(life));
        }
    }

    private void listSeatsInSettings(List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            ClusterSettings was = node.settings().cluster();
            ClusterSettings next = new ClusterSettings(
                    node.seat(),
                    SimulatedCluster.seats(seated),
                    was.replica(),
                    was.diskRestored(),
                    was.epochAbove(),
                    was.trustDisks(),
                    was.timing(),
                    was.loss(),
                    was.sizes(),
                    was.links(),
                    was.highestLevel());
            node.setSettings(new NodeSettings(next, node.settings().engine()));
        }
    }

    private List<SimulatedNode> awakeSeats() {
        return inService().stream()
                .filter(node -> !node.isReplica() && node.awake())
                .toList();
    }

    private void beginSeating() {
        seatings.add(new Seating(seated.stream().map(SimulatedNode::name).toList(), world.now(), Long.MAX_VALUE));
    }
}
