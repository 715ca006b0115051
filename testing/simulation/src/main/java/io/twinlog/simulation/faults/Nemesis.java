package io.twinlog.simulation.faults;

import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.ports.Lane;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Host;
import io.twinlog.simulation.world.SeedCoverage;
import io.twinlog.simulation.world.Uplink;
import io.twinlog.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Chooses faults and their victims. Some come at set times; others ambush a node that has just logged something. */
public final class Nemesis {
    private static final int MOST_AMBUSHES = 8;
    private static final double MOST_DRIFT = 0.09;
    private static final long YEAR_MILLIS = 365L * 24 * 3600 * 1000;

    private final SimulatedCluster cluster;
    private final World world;
    private final Dice dice;
    private final List<FaultKind> kinds;
    private final long silence;
    private final Operator operator;
    private final Bursts bursts;
    private final Episodes episodes;
    private final NetworkFaults network;
    private final DiskFaults disks;
    private final FullTables tables;
    private final Map<String, Boolean> triggers = new HashMap<>();
    private int ambushes;
    private boolean rolling;
    private boolean stopped;

    public Nemesis(
            SimulatedCluster cluster,
            Dice dice,
            Operator operator,
            Bursts bursts,
            List<FaultKind> kinds,
            long silence) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = dice;
        this.kinds = kinds;
        this.silence = silence;
        this.operator = operator;
        this.bursts = bursts;
        this.episodes = new Episodes(world, dice, silence);
        this.network = new NetworkFaults(cluster, dice, episodes);
        this.disks = new DiskFaults(cluster, dice, episodes, operator);
        this.tables = new FullTables(cluster, episodes);
    }

    public void strikeAfter(long delay) {
        world.after(delay, () -> {
            bursts.stir();
            world.after(dice.nextLong(bursts.length()), () -> strike(anyVictim()));
        });
    }

    /**
     * A node logs when it is in the middle of something rare: an election, a copy, a change of voters.
     *
     * @param shareOfLines how many kinds of line set off a fault
     */
    public void ambush(double shareOfLines) {
        world.trace().listen((speaker, pattern) -> {
            if (!stopped
                    && ambushes < MOST_AMBUSHES
                    && triggers.computeIfAbsent(pattern, _ -> dice.chance(shareOfLines))
                    && dice.chance(0.3)) {
                cluster.nodes().stream()
                        .filter(node -> node.name().equals(speaker))
                        .findFirst()
                        .ifPresent(node -> {
                            ambushes++;
                            bursts.stir();
                            world.after(
                                    dice.spread(MICROSECOND, 2 * bursts.length()),
                                    () -> strike(dice.chance(0.6) ? node : anyVictim()));
                        });
            }
        });
    }

    private SimulatedNode anyVictim() {
        return cluster.findLeader().filter(_ -> dice.nextBoolean()).orElse(dice.pick(operator.inService()));
    }

    /** Ends every fault. Orders that the operator has given go on. */
    public void stop() {
        stopped = true;
        episodes.endAll();
    }

    /** Whether the rows that filled the memory tables are gone again. */
    public boolean hasTidiedUp() {
        return !tables.inUse();
    }

    private void strike(SimulatedNode first) {
        strike(first, dice.pick(kinds));
        if (!stopped && dice.chance(0.25)) {
            world.after(dice.spread(MICROSECOND, episodes.anyDuration()), () -> strike(anyVictim()));
        }
    }

    private void strike(SimulatedNode first, FaultKind kind) {
        if (stopped) {
            return;
        }
        bursts.stir();
        List<SimulatedNode> victims = withCompany(first);
        switch (kind) {
            case ROLLING_RESTART -> startRolling();
            case DOOMED_LEADER -> cluster.findLeader().ifPresent(this::doom);
            case DEPOSED_LEADER -> cluster.findLeader().ifPresent(this::depose);

            case KILL -> crash(victims, SimulatedNode::kill);
            case POWER_LOSS -> crash(victims, SimulatedNode::cutPower);
            case REBOOT -> crash(victims, this::reboot);
            case HAND_OVER -> ifRunning(first, this::restartGracefully);
            case FREEZE -> victims.forEach(node -> ifRunning(node, this::freeze));
            case BUSY_HOST -> victims.forEach(this::makeBusy);
            case CLOCK_JUMP -> jumpClocks(victims);
            case CLOCK_DRIFT -> driftClocks(victims);
            case PARTITION -> network.partition(victims);
            case REJECTING_FIREWALL -> {
                network.reject(victims);
                sometimesKillAnother(victims);
            }
            case PROXY_DEATH -> network.interposeProxies(victims, () -> sometimesKillAnother(victims));
            case BLOCKED_LANE -> ifRunning(first, node -> network.blockLane(node, dice.pick(List.of(Lane.values()))));
            case FAILING_RELAY -> victims.forEach(node -> ifRunning(node, this::failWhileRelaying));
            case DROPPED_CONNECTIONS -> victims.forEach(node -> ifRunning(node, network::dropConnections));
            case BAD_LINKS -> network.worsenLinks();
            case SICK_MACHINE -> victims.forEach(this::sicken);
            case SLOW_DISK -> victims.forEach(disks::slowDown);
            case HUNG_DISK -> victims.forEach(disks::hang);
            case FULL_DISK -> victims.forEach(disks::fill);
            case EMPTY_DISK -> victims.forEach(disks::empty);
            case CORRUPT_DISK -> victims.forEach(disks::corrupt);
            case OLD_DISK -> disks.useOldDisks(victims);
            case HIDDEN_WITNESSES -> disks.hideWitnesses(first);
            case CLIENT_TROUBLE -> network.troubleClient(victims);
            case FULL_TABLES -> tables.fill();
            case SEAT_CHANGE -> operator.changeSeats();
            case SEAT_MOVE -> operator.moveSeat(first);
            case LOST_SEATS_RETURN -> goOnWithoutSome();
            case DECLARED_LOST -> {
                crash(victims.subList(0, Math.max(1, victims.size() - 1)), SimulatedNode::cutPower);
                crash(List.of(victims.getLast()), SimulatedNode::kill);
                world.after(episodes.anyDuration(), () -> operator.declareLost(Runnable::run));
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

    private void goOnWithoutSome() {
        List<SimulatedNode> seated = operator.seated();
        List<SimulatedNode> lost = dice.some(seated, Math.min(dice.pick(1, 4), (seated.size() - 1) / 2));
        seated.forEach(SimulatedNode::cutPower);
        seated.stream().filter(node -> !lost.contains(node)).forEach(operator::start);
        episodes.endAfter(dice.between(silence, 4 * silence), () -> {
            if (!stopped) {
                operator.declareLost(episodes::endLater);
            }
            lost.forEach(operator::start);
        });
    }

    private void reboot(SimulatedNode node) {
        node.cutPower();
        episodes.endAfter(episodes.anyDuration() / 4, () -> {
            world.trace().note("* the host of {} is back", node);
            node.host().setPowered(true);
        });
    }

    /** A real restart makes the seats that only seem to be gone look like a lost majority. */
    private void sometimesKillAnother(List<SimulatedNode> seemingGone) {
        List<SimulatedNode> rest = operator.seated().stream()
                .filter(node -> !seemingGone.contains(node))
                .toList();
        if (!rest.isEmpty() && !stopped && dice.chance(0.7)) {
            SimulatedNode node = dice.pick(rest);
            node.kill();
            episodes.endAfter(dice.nextLong(silence), () -> operator.start(node));
        }
    }

    private void startRolling() {
        if (!rolling) {
            rolling = true;
            roll(
                    dice.some(operator.seated(), operator.seated().size()),
                    dice.pick(1, Math.max(1, (operator.seated().size() - 1) / 2)));
        }
    }

    private void roll(List<SimulatedNode> left, int atOnce) {
        rolling = !left.isEmpty() && !stopped;
        if (rolling) {
            List<SimulatedNode> now = left.subList(0, Math.min(atOnce, left.size()));
            now.forEach(SimulatedNode::kill);
            now.forEach(operator::start);
            whenUp(now, () -> roll(left.subList(now.size(), left.size()), atOnce));
        }
    }

    /** Sometimes the others do not get to hear that they are up. */
    private void whenUp(List<SimulatedNode> nodes, Runnable then) {
        if (!stopped
                && !nodes.stream()
                        .allMatch(
                                node -> node.running() && node.node().cluster().up())) {
            world.after(cluster.network().weather().longestDelay() / 2, () -> whenUp(nodes, then));
            return;
        }
        if (!stopped && dice.chance(0.3)) {
            network.mute(nodes);
        }
        then.run();
    }

    /** Only a leader or a relay sends on the memory log's lane. */
    private void failWhileRelaying(SimulatedNode node) {
        SimulatedNode.Life life = node.life();
        life.peers().beforeSend(Lane.MEMORY_LOG, dice.nextInt(20), () -> {
            if (stopped || life.node().cluster().leadership() != 0) {
                return;
            }
            world.trace().note("* {} fails as it relays", node);
            network.blockLane(node, Lane.MEMORY_LOG);
            FaultKind end = dice.pick(List.of(FaultKind.KILL, FaultKind.POWER_LOSS, FaultKind.FREEZE));
            if (dice.chance(0.7)) {
                world.after(0, () -> strike(node, end));
            }
            if (dice.chance(0.4)) {
                world.after(
                        dice.spread(MICROSECOND, 10 * MILLISECOND),
                        () -> cluster.findLeader().ifPresent(leader -> strike(leader, end)));
            }
        });
    }

    private void doom(SimulatedNode leader) {
        if (dice.chance(0.7)) {
            network.blockLane(leader, dice.chance(0.7) ? Lane.MEMORY_LOG : Lane.DISK_LOG);
        } else {
            network.mute(dice.some(
                    cluster.nodesExcept(List.of(leader)), operator.seated().size() / 2 + 1));
        }
        FaultKind end = dice.pick(
                List.of(FaultKind.KILL, FaultKind.KILL, FaultKind.POWER_LOSS, FaultKind.FREEZE, FaultKind.PARTITION));
        world.after(dice.between(bursts.length() / 2, 3 * bursts.length()), () -> strike(leader, end));
    }

    /** The crowd comes again while both the old leader and a new one may be answering. */
    private void depose(SimulatedNode leader) {
        network.splitWithClients(List.of(leader));
        for (int tenths = 11; tenths < 17; tenths++) {
            world.after(silence * tenths / 10, bursts::stir);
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

    private void sicken(SimulatedNode node) {
        Uplink.Condition link = dice.pick(List.of(
                Uplink.Condition.PERFECT,
                Uplink.Condition.delayed(dice.spread(silence / 20, silence)),
                Uplink.Condition.lossy(dice.nextDouble(0.03, 0.3)),
                Uplink.Condition.narrow(dice.spread(50_000, 5_000_000))));
        long wakeUp = link.equals(Uplink.Condition.PERFECT) ? dice.spread(silence / 10, silence / 3) : 50 * MICROSECOND;
        world.trace()
                .note("* {} is sick: its link is {}, and it wakes up to {} ms late", node, link, wakeUp / MILLISECOND);
        node.host().uplink().set(link);
        node.setLongestWakeUp(wakeUp);
        episodes.endAfter(dice.between(8 * silence, 20 * silence), () -> {
            world.trace().note("* {} is well again", node);
            node.host().uplink().set(Uplink.Condition.PERFECT);
            node.setLongestWakeUp(50 * MICROSECOND);
        });
    }

    private void jumpClocks(List<SimulatedNode> nodes) {
        world.trace().note("* the wall clocks of {} and a client jump", nodes);
        long shared = dice.chance(0.3) ? anyJump() : 0;
        withAClient(nodes).forEach(host -> host.jumpWallClock(shared != 0 ? shared : anyJump()));
    }

    private long anyJump() {
        return dice.spread(1, YEAR_MILLIS) * dice.pick(-1, 1);
    }

    /** Nothing mends these clocks. */
    private void driftClocks(List<SimulatedNode> nodes) {
        world.trace().mark(SeedCoverage.CLOCKS_DRIFT);
        world.trace().note("* the clocks of {} and a client drift", nodes);
        withAClient(nodes).forEach(host -> host.setClockRate(1 - dice.nextDouble(MOST_DRIFT)));
    }

    private List<Host> withAClient(List<SimulatedNode> nodes) {
        return Stream.concat(
                        nodes.stream().map(SimulatedNode::host),
                        Stream.of(dice.pick(cluster.clients()).task().host()))
                .toList();
    }

    private static void ifRunning(SimulatedNode node, Consumer<SimulatedNode> fault) {
        if (node.running()) {
            fault.accept(node);
        }
    }
}
