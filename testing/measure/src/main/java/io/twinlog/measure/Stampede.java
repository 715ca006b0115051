package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.sum;
import static io.twinlog.client.Terms.value;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.TableLoader;
import io.twinlog.bench.trial.Trial;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Two million devices return at once after a reset, when no user is cached. Half of them wait at a time, a third of the
 * clients give up after 300 ms and try again at once, and others run long programs beside them.
 */
final class Stampede implements AutoCloseable {
    private static final int DEVICES = 2_000_000;
    private static final int USERS = 200_000;
    private static final int USER_BYTES = 200;
    private static final int CLIENTS = 300;
    private static final int CALM_OPEN = 16;
    private static final int STAMPEDE_OPEN = DEVICES / 2 / CLIENTS;
    private static final int LONG_PROGRAMS_OPEN = 8;
    private static final int LONG_PROGRAM_STEPS = 300;
    private static final Duration HASTY = Duration.ofMillis(300);
    private static final Duration PATIENT = Duration.ofMinutes(2);

    private static final TableDefinition USER_ROWS = diskTable("stampede_users")
            .key("id", ColumnType.INT64)
            .column("number", ColumnType.INT64)
            .column("filler", ColumnType.BYTES)
            .build();
    private static final TableDefinition CLAIMS = memoryTable("stampede_claims")
            .key("id", ColumnType.INT64)
            .column("connection", ColumnType.INT64)
            .unordered()
            .build();
    private static final TableDefinition CONNECTIONS = memoryTable("stampede_connections")
            .key("id", ColumnType.INT64)
            .column("user", ColumnType.INT64)
            .column("filler", ColumnType.BYTES)
            .unordered()
            .build();
    private static final TableDefinition OTHERS = memoryTable("stampede_others")
            .key("id", ColumnType.INT64)
            .column("filler", ColumnType.BYTES)
            .build();

    private final Trial trial;
    private final List<Twinlog> clients;
    private final Twinlog other;
    private final byte[] filler = new byte[100];
    private final Prepared admission;
    private final RowStep user;
    private final RowStep claim;
    private final Prepared longProgram;
    private final LongAdder admitted = new LongAdder();
    private final Map<ErrorCode, LongAdder> failures = new ConcurrentHashMap<>();
    private final LongAdder unknown = new LongAdder();
    private final AtomicLong firstAnswerNanos = new AtomicLong();
    private volatile boolean runsLongPrograms;

    private Stampede(Trial trial) {
        this.trial = trial;
        clients = Stream.generate(() -> trial.client().timeout(PATIENT).connect())
                .limit(CLIENTS)
                .toList();
        other = trial.client().timeout(PATIENT).connect();
        TableLoader loader = new TableLoader(other, trial.progress);
        loader.createEmpty(List.of(USER_ROWS, CLAIMS, CONNECTIONS, OTHERS));
        loader.fill(
                USER_ROWS,
                0,
                USERS,
                USER_BYTES,
                null,
                (row, id) -> row.add(id).add(id).add(new byte[USER_BYTES]));

        Steps steps = new Steps();
        user = steps.get(USER_ROWS.name(), with("id", arg(1)));
        claim = steps.put(CLAIMS.name(), with("id", arg(0)).and("connection", arg(0)));
        steps.put(
                        CONNECTIONS.name(),
                        with("id", arg(0)).and("user", user.column("number")).and("filler", arg(2)))
                .quiet();
        admission = steps.prepare();

        Steps puts = new Steps();
        for (int i = 0; i < LONG_PROGRAM_STEPS; i++) {
            puts.put(OTHERS.name(), with("id", sum(arg(0), value(i))).and("filler", arg(1)))
                    .quiet();
        }
        longProgram = puts.prepare();
    }

    static Figures afterReset(Trial trial) {
        try (Stampede stampede = new Stampede(trial)) {
            trial.wave();
            return trial.during(Duration.ofSeconds(1), () -> {
                trial.note("warmPerSecond", stampede.warmRate());
                double calm = stampede.rateAfterReset(false);
                trial.note("calmPerSecond", calm);
                trial.note("shareOfCalm", stampede.rateAfterReset(true) / calm);
            });
        }
    }

    /** With no reset before it. It also warms up the driver. */
    private double warmRate() {
        start(CALM_OPEN, PATIENT);
        return awaitRate();
    }

    /** Every node restarts, so that the lock manager is as cold each time. A calm return has few calls open, and all are patient. */
    private double rateAfterReset(boolean stampede) {
        String[] nodes = trial.cluster.nodes().stream().map(NodeSpec::name).toArray(String[]::new);
        trial.cluster.kill(nodes);
        // A call that was sent to a node that is gone would have an unknown outcome.
        Waiting.sleep(HASTY);
        start(stampede ? STAMPEDE_OPEN : CALM_OPEN, stampede ? HASTY : PATIENT);
        runsLongPrograms = stampede;
        IntStream.range(0, LONG_PROGRAMS_OPEN).forEach(_ -> runLongProgram());
        trial.cluster.start(nodes);
        trial.await("the first admission", () -> admitted.sum() > 0);
        CompletableFuture<Long> registration = CompletableFuture.supplyAsync(trial::registration);
        double rate = awaitRate();
        runsLongPrograms = false;
        trial.note("stampedePerSecond", rate);
        trial.note("unknownOutcomes", (double) unknown.sum());
        trial.note("changesOfLockManager", (double) (trial.registration() - registration.join()));
        long rows = other.reads()
                .list(Scan.of(CONNECTIONS.name()))
                .filter(row -> row.getLong("user") == userOf(row.getLong("id")))
                .count();
        if (rows != DEVICES) {
            trial.workload()
                    .wrongAnswers()
                    .add("%d devices were admitted, and %d have their rows".formatted(DEVICES, rows));
        }
        return rate;
    }

    private void start(int open, Duration timeoutOfEveryThird) {
        admitted.reset();
        unknown.reset();
        firstAnswerNanos.set(0);
        for (int client = 0; client < CLIENTS; client++) {
            Twinlog db = clients.get(client).withTimeout(client % 3 == 0 ? timeoutOfEveryThird : PATIENT);
            AtomicLong next = new AtomicLong(client);
            for (int i = 0; i < open; i++) {
                admit(db, next.getAndAdd(CLIENTS), false, next);
            }
        }
    }

    private static long userOf(long device) {
        return Math.floorMod((device * 0x9E3779B97F4A7C15L) >> 20, USERS);
    }

    /** @param mayBeIn whether an earlier attempt may have committed */
    private void admit(Twinlog db, long device, boolean mayBeIn, AtomicLong next) {
        if (device >= DEVICES) {
            return;
        }
        db.run(admission, new Arguments().add(device).add(userOf(device)).add(filler), (result, error) -> {
            if (result == null) {
                boolean isUnknown = Objects.requireNonNull(error).outcome() != Outcome.NOT_APPLIED;
                failures.computeIfAbsent(error.code(), _ -> new LongAdder()).increment();
                unknown.add(isUnknown ? 1 : 0);
                if (!db.isClosed()) {
                    admit(db, device, mayBeIn || isUnknown, next);
                }
                return;
            }
            if (result.row(user).orElseThrow().getLong("number") != userOf(device)
                    || (result.row(claim).isPresent() && !mayBeIn)) {
                trial.workload().wrongAnswers().add("device " + device + " was answered " + result);
            }
            if (firstAnswerNanos.get() == 0) {
                firstAnswerNanos.set(System.nanoTime());
            }
            admitted.increment();
            admit(db, next.getAndAdd(CLIENTS), false, next);
        });
    }

    private void runLongProgram() {
        if (runsLongPrograms && !other.isClosed()) {
            long first = ThreadLocalRandom.current().nextLong(100) * LONG_PROGRAM_STEPS;
            other.run(longProgram, new Arguments().add(first).add(filler), (_, _) -> runLongProgram());
        }
    }

    /** From the first answer to the last. */
    private double awaitRate() {
        long[] last = {System.nanoTime(), 0};
        long end = trial.await("every device", () -> {
            long now = System.nanoTime();
            if (now - last[0] >= 1_000_000_000) {
                trial.progress.accept(
                        "  devices: %,d admitted, failed attempts %s".formatted(admitted.sum() - last[1], failures));
                failures.clear();
                last[0] = now;
                last[1] = admitted.sum();
            }
            return admitted.sum() == DEVICES;
        });
        return DEVICES * 1e9 / (end - firstAnswerNanos.get());
    }

    @Override
    public void close() {
        clients.forEach(Twinlog::close);
        other.close();
    }
}
