package io.twinlog.bench.wave;

import io.twinlog.bench.load.Clients;
import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.Traffic;
import io.twinlog.bench.load.Workload;
import io.twinlog.client.Options;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The reconnect wave against a cluster: {@link #load} it, run its {@link #driver} any number of times, then {@link
 * #verify}. It goes on checking through failovers, resets and lost leases, and brings displaced devices back.
 */
public final class Wave implements Workload {
    /** How long after its time to live a row, or the rows of a lease, may stay. */
    private static final Duration CLEARING = Duration.ofSeconds(30);

    private static final Duration BETWEEN_AUDITS = Duration.ofMillis(500);

    private final WaveOptions options;
    private final Clients clients;
    private final WaveTables tables;
    private final Tenancies tenancies = new Tenancies();
    private final Findings wrong = new Findings();
    private final Brokers brokers;
    private final List<DeviceTraffic> lanes;
    private final DiskTraffic disk;
    private final @Nullable Tickets tickets;
    private final Driver driver;

    private Wave(WaveOptions options, Clients clients, Consumer<String> progress) {
        this.options = options;
        this.clients = clients;
        tables = new WaveTables(options);
        tables.load(clients.operator(), progress);
        brokers = new Brokers(clients, tables, tenancies, options);
        Suspensions suspensions = new Suspensions(wrong);
        lanes = IntStream.range(0, options.lanes())
                .mapToObj(lane -> new DeviceTraffic(options, lane, brokers, tenancies, suspensions, wrong))
                .toList();
        SplittableRandom random = new SplittableRandom(options.seed);
        disk = new DiskTraffic(
                options,
                new UserChanges(options, tables, clients, suspensions, random, wrong),
                new QueueDeclarations(options, tables, brokers, tenancies, wrong),
                random);
        List<Traffic> all = new ArrayList<>(lanes);
        all.add(disk);
        if (options.readRate > 0) {
            all.add(new LookUps(options, tables, clients, disk.changes().users));
        }
        tickets = options.expiringRate > 0 ? new Tickets(options, clients, wrong, progress) : null;
        if (tickets != null) {
            all.add(tickets);
        }
        driver = new Driver(all, options, wrong);
    }

    /** Empties the wave's tables, loads the users and admits the live devices. */
    public static Wave load(Supplier<Options> cluster, WaveOptions options, Consumer<String> progress) {
        Clients clients = new Clients(cluster, options);
        progress.accept("Loading %,d users and %,d devices (seed %d)"
                .formatted(options.userCount(), options.devices, options.seed));
        Wave wave = null;
        try {
            wave = new Wave(options, clients, progress);
            wave.driver.settle(done -> progress.accept("  %,d admissions and subscriptions".formatted(done)));
            return wave;
        } catch (RuntimeException e) {
            if (wave != null) {
                wave.driver.close();
            }
            clients.close();
            throw e;
        }
    }

    @Override
    public Driver driver() {
        return driver;
    }

    /** The broker stops renewing its lease, and its devices reconnect to the others. */
    public void killBroker(int broker) {
        brokers.kill(broker);
    }

    /** The newest epoch that the wave has met. */
    public long epoch() {
        return tenancies.epoch();
    }

    /** Whether every device that a reset, a dead broker or a lost lease displaced is back in, with its subscriptions. */
    public boolean everyDeviceIsIn() {
        return !driver.hasBacklog();
    }

    /** Reads the tables again if a reset or the end of a lease comes between. */
    @Override
    public void verify() {
        Duration limit = CLEARING.plusMillis(options.leaseMs);
        for (long start = System.nanoTime(); ; Waiting.sleep(BETWEEN_AUDITS)) {
            boolean lastChance = System.nanoTime() - start > limit.toNanos();
            if (audit(lastChance)) {
                break;
            }
            if (lastChance) {
                throw new IllegalStateException(
                        "the cluster did not keep still long enough for its tables to be checked");
            }
        }
        if (tickets != null) {
            tickets.verifyAllGo(CLEARING);
        }
    }

    private boolean audit(boolean lastChance) {
        long epoch = clients.epoch();
        tenancies.enter(epoch);
        int endings = tenancies.endings();
        driver.settle(_ -> {});
        Audit audit = new Audit(
                options, lanes, disk, tenancies, epoch, (table, each) -> clients.forEachRow(table, epoch, each));
        try {
            audit.run(tables);
        } catch (CompletionException e) {
            if (e.getCause() instanceof TwinlogException.WrongEpoch) {
                return false;
            }
            throw new IllegalStateException(
                    "the tables could not be read: "
                            + TwinlogException.unwrap(e).getMessage(),
                    e);
        }
        boolean leaseInDoubt =
                tenancies.inEpoch(epoch).stream().anyMatch(tenancy -> !tenancy.ended && tenancy.mayHaveLapsed());
        if (leaseInDoubt || endings != tenancies.endings() || (audit.lingering.get() > 0 && !lastChance)) {
            return false;
        }
        if (audit.lingering.get() > 0) {
            wrong.add(audit.lingering.get(), audit.lingering + " rows outlived their lease");
        }
        wrong.addAll(audit.wrong);
        return true;
    }

    @Override
    public Map<String, Number> notes() {
        return Map.of(
                "seed", options.seed,
                "epoch", tenancies.epoch(),
                "resets", tenancies.resets(),
                "leasesLost", brokers.leasesLost(),
                "denied", lanes.stream().mapToLong(DeviceTraffic::denied).sum());
    }

    @Override
    public void close() {
        driver.close();
        brokers.close();
        clients.close();
    }
}
