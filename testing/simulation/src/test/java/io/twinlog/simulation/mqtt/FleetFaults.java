package io.twinlog.simulation.mqtt;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Task;
import io.twinlog.simulation.world.World;
import java.util.List;

/** Strikes brokers and the cluster. Faults of the two overlap, and each has ended when its round does. */
final class FleetFaults {
    enum Kind {
        BROKER_PAUSE,
        BROKER_CUT_OFF,
        BROKER_RESTART,
        BROKER_STOP,
        STORE_STALL,
        FAILOVER,
        RESET,
        RESTORE
    }

    /** How long the brokers may need to have their leases and rows again. */
    private static final long RECOVERY = 10 * SECOND;

    private final Fleet fleet;
    private final SimulatedCluster cluster;
    private final World world;
    private final Dice dice;
    private final FleetOperator operator;
    private final List<Kind> kinds;
    private long brokersAreBackAt;

    FleetFaults(Fleet fleet, Dice dice, FleetOperator operator) {
        this.fleet = fleet;
        this.cluster = fleet.cluster;
        this.world = fleet.world;
        this.dice = dice;
        this.operator = operator;
        this.kinds = dice.some(List.of(Kind.values()), dice.pick(1, 1, 2, 3, Kind.values().length));
    }

    void strikeFor(long duration) {
        for (long end = world.now() + duration; world.now() < end; ) {
            cluster.runFor(dice.between(1, 3 * SECOND));
            Kind kind = dice.pick(kinds);
            world.trace().mark(kind);
            switch (kind) {
                case BROKER_PAUSE, BROKER_CUT_OFF, BROKER_RESTART, BROKER_STOP, STORE_STALL -> strikeABroker(kind);
                case FAILOVER -> restart(List.of(cluster.awaitLeader()));
                case RESET -> restart(cluster.nodes());
                case RESTORE -> restore();
            }
        }
        cluster.runFor(Math.max(0, brokersAreBackAt - world.now()) + dice.between(SECOND, 3 * SECOND));
        cluster.await(
                "the stopped brokers are back",
                () -> fleet.sites.stream().noneMatch(site -> site.process().isStopping));
    }

    private void strikeABroker(Kind kind) {
        Site site = dice.pick(fleet.sites);
        Task task = site.process().task;
        if (!task.alive() || task.paused() || site.process().isStopping) {
            return;
        }
        long duration = dice.spread(100 * MILLISECOND, 3 * Fleet.TTL.toNanos());
        world.trace().note("* {} of {} for {} ms", kind, site, duration / MILLISECOND);
        if (kind == Kind.BROKER_CUT_OFF
                || kind == Kind.BROKER_RESTART
                || (kind == Kind.BROKER_PAUSE && duration > Fleet.TTL.toNanos() / 3)) {
            fleet.oracle.doubtLeasesUntil(world.now() + duration + RECOVERY);
        }
        brokersAreBackAt = Math.max(brokersAreBackAt, world.now() + duration);
        if (kind == Kind.BROKER_PAUSE) {
            task.pause();
            world.after(duration, task::resume);
        } else if (kind == Kind.BROKER_CUT_OFF) {
            cutOff(task);
            world.after(duration, () -> {
                if (!operator.isRestoring()) {
                    cluster.heal();
                }
            });
        } else if (kind == Kind.STORE_STALL) {
            site.stall(duration);
        } else if (kind == Kind.BROKER_STOP) {
            site.process().stop(() -> startAfter(duration, site));
        } else {
            task.kill();
            startAfter(duration, site);
        }
    }

    private void startAfter(long pause, Site site) {
        world.after(pause, () -> {
            site.start();
            if (operator.isRestoring()) {
                cutOff(site.process().task);
            }
        });
    }

    private void cutOff(Task broker) {
        cluster.nodes().forEach(node -> cluster.network().cut(broker.host(), node.host()));
    }

    private void restart(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::kill);
        cluster.runFor(dice.spread(MILLISECOND, SECOND));
        nodes.forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
    }

    /** No broker reaches the new cluster until it has its rows, as no node starts before its folder is restored. */
    private void restore() {
        FleetOperator.Backup backup = operator.backUp();
        cluster.runFor(dice.spread(MILLISECOND, 3 * SECOND));
        operator.awaitChanges();
        world.trace().note("* the cluster is restored from a backup");
        fleet.oracle.doubtLeasesUntil(world.now() + 2 * RECOVERY);
        fleet.sites.forEach(site -> cutOff(site.process().task));
        operator.restore(backup);
        cluster.heal();
    }
}
