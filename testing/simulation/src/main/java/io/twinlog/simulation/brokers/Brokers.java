package io.twinlog.simulation.brokers;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.client.Page;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.registry.Loss;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.World;
import io.twinlog.workload.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Devices that fight over a few client IDs, at brokers that pause, die, are cut off and close. Once all has settled, no ID may be
 * live twice, no device may have been dropped without a later rival, and the tables must name exactly the live ones.
 */
public final class Brokers {
    private static final int MOST_DEVICES = 400;
    private static final int MOST_FAULTS = 8;

    private final SimulatedCluster cluster;
    private final World world;
    private final Dice dice;
    private final Scheduler bursts;
    private final Duration ttl;
    private final int clientIds;
    private final List<Broker> running = new ArrayList<>();
    private final List<Device> devices = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();
    private long faultsEndAt;
    private boolean stopped;

    public Brokers(SimulatedCluster cluster, Dice dice, Scheduler bursts) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = dice;
        this.bursts = bursts;
        ttl = Duration.ofMillis(dice.pick(1000, 1000, 3000));
        clientIds = dice.pick(3, 10, 40);
    }

    /** Their own faults fall within the given time. */
    public void start(long duration) {
        for (int number = dice.pick(2, 3, 4); number > 0; number--) {
            running.add(newBroker("broker" + number));
        }
        for (int faults = dice.nextInt(MOST_FAULTS); faults > 0; faults--) {
            world.after(dice.nextLong(duration), this::strike);
        }
        act(duration / MOST_DEVICES);
    }

    private Broker newBroker(String name) {
        return new Broker(cluster, name, ttl, Duration.ofMillis(dice.pick(300, 3000, 10_000)), problems);
    }

    private void act(long pause) {
        if (stopped || devices.size() >= MOST_DEVICES) {
            return;
        }
        for (int together = dice.pick(1, 1, 2, 5); together > 0; together--) {
            List<Device> connected = connected();
            Broker broker = dice.pick(running);
            if (!connected.isEmpty() && dice.chance(0.25)) {
                Device leaving = dice.pick(connected);
                leaving.broker.release(leaving);
            } else if (broker.isOpen()) {
                devices.add(new Device("id" + dice.nextInt(clientIds), broker, dice.chance(0.9)));
                broker.admit(devices.getLast());
            }
        }
        // The devices come with the bursts, so that they meet the cluster's faults, and also between them.
        if (dice.chance(0.8)) {
            bursts.schedule(dice.between(1, pause / 4 + 1), () -> act(pause));
        } else {
            world.after(dice.between(1, 8 * pause), () -> act(pause));
        }
    }

    private void strike() {
        int place = dice.nextInt(running.size());
        Broker broker = running.get(place);
        if (stopped || !broker.isOpen()) {
            return;
        }
        long duration = dice.between(100 * MILLISECOND, 3 * ttl.toNanos());
        switch (dice.nextInt(7)) {
            case 0, 1 -> {
                world.trace().note("* broker {} pauses for {} ms", broker, duration / MILLISECOND);
                broker.task.pause();
                endAfter(duration, broker.task::resume);
            }
            case 2, 3 -> {
                world.trace().note("* broker {} is cut off for {} ms", broker, duration / MILLISECOND);
                cluster.nodes().forEach(node -> cluster.network().cut(broker.task.host(), node.host()));
                endAfter(duration, cluster::heal);
            }
            case 4 -> {
                world.trace().note("* broker {} dies", broker);
                broker.task.kill();
                broker.diedAt = world.now();
                running.set(place, newBroker(broker.name));
            }
            default -> {
                world.trace().note("* broker {} closes its registry or its client", broker);
                broker.close(dice.nextBoolean());
                running.set(place, newBroker(broker.name));
            }
        }
    }

    private void endAfter(long duration, Runnable end) {
        faultsEndAt = Math.max(faultsEndAt, world.now() + duration);
        world.after(duration, end);
    }

    /** No device comes or goes from now on, so that what the faults have left is still there to be judged. */
    public void stop() {
        stopped = true;
        cluster.runFor(Math.max(0, faultsEndAt - world.now()) + 1);
    }

    /** On a healed cluster. */
    public void check() {
        cluster.await(
                "every admission is answered",
                () -> devices.stream()
                        .allMatch(device -> device.answeredAt != Long.MAX_VALUE || !device.broker.task.alive()));
        cluster.await("every broker is open", () -> running.stream().allMatch(Broker::isOpen));
        Twinlog db = cluster.connect();
        long deadline = world.now() + 60 * SECOND;
        // It must hold twice, a TTL apart, so that no broker can still be about to act.
        for (int times = 0; times < 2; cluster.runFor(times == 1 ? ttl.toNanos() : 100 * MILLISECOND)) {
            String difference = difference(db);
            times = difference.isEmpty() ? times + 1 : 0;
            if (times == 0 && world.now() > deadline) {
                throw new AssertionError("registry: the tables and the brokers differ\n" + difference);
            }
        }
        for (Device device : devices) {
            if (device.loss == Loss.DISPLACED && devices.stream().noneMatch(rival -> rival.mayHaveBeaten(device))) {
                problems.add(device + ": it was dropped, but no later connection asked for its ID");
            }
        }
        if (!problems.isEmpty()) {
            throw new AssertionError("registry: a broker was misled\n" + String.join("\n", problems));
        }
    }

    /** An ID that is live twice shows here too, since the table has one row for it. */
    private String difference(Twinlog db) {
        try {
            List<String> clients =
                    rows(db, Broker.CLIENTS, row -> row.getString("id") + " " + row.getString("connection"));
            List<String> own = rows(db, Broker.CONNECTIONS, row -> row.getString("client") + " " + row.getString("id"));
            List<String> live = connected().stream()
                    .map(device -> device.clientId + " "
                            + Objects.requireNonNull(device.registration).connection())
                    .sorted()
                    .toList();
            return clients.equals(live) && own.equals(live)
                    ? ""
                    : "live: %s%nclients: %s%nconnections: %s".formatted(live, clients, own);
        } catch (TwinlogException.Refused refused) {
            return refused.toString();
        }
    }

    private List<String> rows(Twinlog db, String table, Function<Row, String> text) {
        Page page = cluster.await(db.reads().scanAsync(Scan.of(table).limit(2 * MOST_DEVICES)));
        return page.rows().stream().map(text).sorted().toList();
    }

    private List<Device> connected() {
        return devices.stream().filter(Device::isConnected).toList();
    }
}
