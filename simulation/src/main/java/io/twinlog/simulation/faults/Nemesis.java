package io.twinlog.simulation.faults;

import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chooses faults and their victims. Some come at set times; others ambush a node that has just logged something. */
public final class Nemesis {
    private static final int MOST_AMBUSHES = 8;
    private static final long YEAR_MILLIS = 365L * 24 * 3600 * 1000;

    private final SimulatedCluster cluster;
    private final World world;
    private final Dice dice;
    private final List<FaultKind> kinds;
    private final Operator operator;
    private final Episodes episodes;
    private final NetworkFaults network;
    private final DiskFaults disks;
    private int ambushes;
    private boolean stopped;
    /** A node with an old disk, which the others must be free to expose. */
    private @Nullable SimulatedNode underScrutiny;

    public Nemesis(SimulatedCluster cluster, Dice dice, Operator operator, List<FaultKind> kinds, long silence) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = dice;
        this.kinds = kinds;
        this.operator = operator;
        this.episodes = new Episodes(world, dice, silence);
        this.network = new NetworkFaults(cluster, dice, episodes);
        this.disks = new DiskFaults(cluster, dice, episodes, operator);
    }

    public void strikeAt(long time) {
        world.at(
                time,
                () -> strike(
                        cluster.findLeader().filter(_ -> dice.nextBoolean()).orElse(dice.pick(operator.inService()))));
    }

    /** A node logs when it is in the middle of something rare: an election, a copy, a change of voters. */
    public void ambush(double chancePerLine) {
        world.trace().listen((speaker, _) -> {
            if (!stopped && ambushes < MOST_AMBUSHES && dice.chance(chancePerLine)) {
                cluster.nodes().stream()
                        .filter(node -> node.name().equals(speaker))
                        .findFirst()
                        .ifPresent(node -> {
                            ambushes++;
                            world.after(
                                    dice.spread(MICROSECOND, 20 * MILLISECOND),
                                    () -> strike(dice.chance(0.6) ? node : dice.pick(operator.inService())));
                        });
            }
        });
    }

    /** Ends every fault. Orders that the operator has given go on. */
    public void stop() {
        stopped = true;
        episodes.endAll();
    }

    private void strike(SimulatedNode first) {
        if (underScrutiny != null && !operator.damaged().contains(underScrutiny)) {
            underScrutiny = null;
        }
        if (stopped || underScrutiny != null) {
            return;
        }
        List<SimulatedNode> victims = withCompany(first);
        switch (dice.pick(kinds)) {
            case KILL -> crash(victims, SimulatedNode::kill);
            case POWER_LOSS -> crash(victims, SimulatedNode::cutPower);
            case HAND_OVER -> ifRunning(first, this::restartGracefully);
            case FREEZE -> victims.forEach(node -> ifRunning(node, this::freeze));
            case BUSY_HOST -> victims.forEach(this::makeBusy);
            case CLOCK_JUMP -> jumpClocks(first);
            case PARTITION -> network.partition(victims);
            case BLOCKED_LANE -> ifRunning(first, network::blockLane);
            case DROPPED_CONNECTIONS -> victims.forEach(node -> ifRunning(node, network::dropConnections));
            case BAD_LINKS -> network.worsenLinks();
            case SLOW_DISK -> victims.forEach(disks::slowDown);
            case HUNG_DISK -> victims.forEach(disks::hang);
            case FULL_DISK -> disks.fill(first);
            case EMPTY_DISK -> victims.forEach(disks::empty);
            case CORRUPT_DISK -> victims.forEach(disks::corrupt);
            case OLD_DISK -> useOldDisk(first);
            case CLIENT_TROUBLE -> network.troubleClient(victims);
            case SEAT_CHANGE -> operator.changeSeats();
            case DECLARED_LOST -> {
                crash(victims.subList(0, Math.max(1, victims.size() - 1)), SimulatedNode::cutPower);
                crash(List.of(victims.getLast()), SimulatedNode::kill);
                world.after(episodes.anyDuration(), () -> operator.declareLost(true));
            }
        }
    }

    /** Mostly alone; otherwise with the largest minority, the smallest majority, or everyone. */
    private List<SimulatedNode> withCompany(SimulatedNode first) {
        int seats = operator.seated().size();
        int company = dice.pick(
                0, 0, 0, 0, 0, 0, 1, (seats - 1) / 2 - 1, (seats - 1) / 2 - 1, seats / 2, seats / 2, 2 * seats);
        List<SimulatedNode> victims = new ArrayList<>(List.of(first));
        victims.addAll(dice.some(
                operator.inService().stream().filter(node -> node != first).toList(), Math.max(0, company)));
        return victims;
    }

    private void crash(List<SimulatedNode> victims, Consumer<SimulatedNode> how) {
        long together = dice.nextBoolean() ? episodes.anyDuration() : 0;
        for (SimulatedNode node : victims) {
            how.accept(node);
            episodes.endAfter(together != 0 ? together : episodes.anyDuration(), () -> operator.start(node));
        }
    }

    private void restartGracefully(SimulatedNode node) {
        SimulatedNode.Life stopping = node.life();
        node.stop();
        episodes.endLater(() -> {
            stopping.task().kill();
            operator.start(node);
        });
    }

    private void freeze(SimulatedNode node) {
        node.pause();
        episodes.endLater(node::resume);
    }

    private void makeBusy(SimulatedNode node) {
        long wakeUp = dice.spread(MILLISECOND, 100 * MILLISECOND);
        world.trace().note("* {} wakes up to {} ms late", node, wakeUp / MILLISECOND);
        node.setLongestWakeUp(wakeUp);
        episodes.endLater(() -> node.setLongestWakeUp(50 * MICROSECOND));
    }

    private void jumpClocks(SimulatedNode node) {
        world.trace().note("* the wall clocks of {} and a client jump", node);
        node.host().jumpWallClock(dice.spread(1, YEAR_MILLIS) * dice.pick(-1, 1));
        dice.pick(cluster.clients()).task().host().jumpWallClock(dice.spread(1, YEAR_MILLIS) * dice.pick(-1, 1));
    }

    private void useOldDisk(SimulatedNode node) {
        boolean calm = episodes.none()
                && !operator.changingSeats()
                && operator.damaged().isEmpty()
                && operator.seated().stream().allMatch(SimulatedNode::ready);
        if (disks.putBackCopy(node, calm)) {
            underScrutiny = node;
        }
        operator.inService().stream()
                .filter(other -> !disks.hasCopy(other) || dice.chance(0.2))
                .forEach(disks::keepCopy);
    }

    private static void ifRunning(SimulatedNode node, Consumer<SimulatedNode> fault) {
        if (node.running()) {
            fault.accept(node);
        }
    }
}
