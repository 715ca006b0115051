package io.twinlog.bench.trial;

import static io.twinlog.client.TableBuilder.memoryTable;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.Names;
import io.twinlog.bench.load.TableLoader;
import io.twinlog.bench.wave.Wave;
import io.twinlog.client.Lease;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.TableDefinition;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Failures in the middle of the wave, and how long each takes to get over. Waits are timed to about 10 ms. */
public final class Recoveries {
    private static final Duration MARGIN = Duration.ofSeconds(2);
    private static final Duration LEASE_MARGIN = Duration.ofMillis(100);
    private static final Duration DOWNTIME = Duration.ofSeconds(2);
    private static final Duration BETWEEN_KILLS = Duration.ofSeconds(10);
    private static final int KILLS = 3;
    private static final int LEASED_ROWS = 250_000;
    private static final int LEASED_ROW_BYTES = 100;

    private Recoveries() {}

    public static Figures killLockManager(Trial trial) {
        trial.wave();
        String manager = trial.cluster.awaitLockManager();
        return trial.during(MARGIN, () -> {
            trial.progress.accept("kill -9 " + manager + ", the lock manager");
            trial.cluster.kill(manager);
            trial.awaitCommit();
        });
    }

    public static Figures killLockManagersInTurn(Trial trial) {
        return trial.during(MARGIN, () -> {
            for (int kill = 0; kill < KILLS; kill++) {
                restart(trial, DOWNTIME, trial.cluster.awaitLockManager());
                Waiting.sleep(BETWEEN_KILLS.minus(DOWNTIME));
            }
            trial.cluster.awaitReady();
        });
    }

    private static void restart(Trial trial, Duration downtime, String... names) {
        trial.progress.accept("kill -9 " + String.join(", ", names) + ", and start them again");
        trial.cluster.kill(names);
        Waiting.sleep(downtime);
        trial.cluster.start(names);
    }

    public static Figures freezeLockManager(Trial trial) {
        return trial.during(MARGIN, () -> {
            String manager = trial.cluster.awaitLockManager();
            trial.cluster.pause(manager);
            trial.await(
                    "another lock manager",
                    () -> !trial.cluster.awaitLockManager().equals(manager));
            trial.awaitCommit();
            trial.cluster.resume(manager);
        });
    }

    public static Figures stopLockManager(Trial trial) {
        return trial.during(MARGIN, () -> trial.cluster.stop(trial.cluster.awaitLockManager()));
    }

    public static Figures restartFollower(Trial trial) {
        return trial.during(MARGIN, () -> {
            String follower = managerFirst(trial).getLast().name();
            trial.cluster.kill(follower);
            long start = System.nanoTime();
            trial.cluster.start(follower);
            trial.noteMillis("upAgainMs", start, trial.await(follower, () -> trial.cluster.isReady(follower)));
            trial.progress.accept("Its threads: "
                    + Usage.busiestThreads(
                            trial.cluster.handle(follower).orElseThrow(), Map.of(), (System.nanoTime() - start) / 1e9));
        });
    }

    /** A broker and the lock manager's node go together, as they do when they share a machine. */
    public static Figures killBroker(Trial trial) {
        Wave wave = trial.wave();
        return trial.during(MARGIN, () -> {
            ProcessHandle manager =
                    trial.cluster.handle(trial.cluster.awaitLockManager()).orElseThrow();
            long start = System.nanoTime();
            manager.destroyForcibly();
            wave.killBroker(0);
            trial.noteMillis("backInMs", start, trial.await("every device", wave::everyDeviceIsIn));
        });
    }

    public static Figures reset(Trial trial) {
        return restartMajority(trial, Duration.ZERO);
    }

    public static Figures cutPower(Trial trial) {
        return restartMajority(trial, DOWNTIME);
    }

    /** The lock manager is among them. The time until the last of them listens is noted, and the others run from then. */
    private static Figures restartMajority(Trial trial, Duration downtime) {
        Wave wave = trial.wave();
        long epoch = wave.epoch();
        List<NodeSpec> nodes = managerFirst(trial);
        List<NodeSpec> majority = nodes.subList(0, nodes.size() / 2 + 1);
        String[] names = majority.stream().map(NodeSpec::name).toArray(String[]::new);
        return trial.during(MARGIN, () -> {
            long killed = System.nanoTime();
            restart(trial, downtime, names);
            long listening =
                    trial.await("the nodes to listen", () -> majority.stream().allMatch(Recoveries::listens));
            trial.noteMillis("listeningMs", killed, listening);
            trial.noteMillis("newEpochMs", listening, trial.await("a new epoch", () -> wave.epoch() > epoch));
            trial.noteMillis("firstCommitMs", listening, trial.awaitCommit());
            trial.noteMillis("backInMs", listening, trial.await("every device", wave::everyDeviceIsIn));
        });
    }

    public static List<NodeSpec> managerFirst(Trial trial) {
        String manager = trial.cluster.awaitLockManager();
        return trial.cluster.nodes().stream()
                .sorted(Comparator.comparing(node -> !node.name().equals(manager)))
                .toList();
    }

    private static boolean listens(NodeSpec node) {
        URI seat = URI.create("tcp://" + node.seat());
        try (Socket _ = new Socket(seat.getHost(), seat.getPort())) {
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    /** The wave's figures cover only the time in which the rows go. */
    public static Figures endLease(Trial trial) {
        trial.wave();
        TableDefinition table = memoryTable("leased")
                .key("name", ColumnType.STRING)
                .column("filler", ColumnType.BYTES)
                .unordered()
                .build();
        Names names = new Names(trial.options.seed, Names.SHORTEST_CLIENT_ID, Names.SHORTEST_CLIENT_ID);
        try (Twinlog db = trial.client().connect()) {
            Lease lease = db.leases().hold(Duration.ofMillis(trial.options.leaseMs), _ -> {});
            db.tables().create(table);
            new TableLoader(db, trial.progress)
                    .fill(
                            table,
                            0,
                            LEASED_ROWS,
                            LEASED_ROW_BYTES,
                            lease.id(),
                            (row, number) -> row.add(Names.name(number)).add(names.filler(number, LEASED_ROW_BYTES)));
            trial.note("leasedRows", (double)
                    db.reads().list(Scan.of(table.name())).count());
            return trial.during(LEASE_MARGIN, () -> {
                long start = System.nanoTime();
                lease.close();
                Scan any = Scan.of(table.name()).limit(1);
                trial.noteMillis(
                        "goneMs",
                        start,
                        trial.await(
                                "the rows to go",
                                () -> db.reads().list(any).findAny().isEmpty()));
            });
        }
    }
}
