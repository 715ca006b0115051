package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Recoveries;
import io.twinlog.bench.trial.Trial;
import io.twinlog.bench.trial.Usage;
import io.twinlog.client.Mirror;
import io.twinlog.client.Reads;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Ten thousand watches of keys and prefixes in the wave's tables, whose rows are written beside the wave. */
final class WatchFleet implements AutoCloseable {
    private static final int CLIENTS = 100;
    private static final int MIRRORS = 25;
    private static final int WATCHES = 10_000;
    private static final long WRITE_PERIOD_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final Duration PHASE = Duration.ofSeconds(5);

    private final Trial trial;
    private final List<Twinlog> clients;
    private final List<Watcher> watchers =
            IntStream.range(0, WATCHES).mapToObj(Watcher::new).toList();
    private final SplittableRandom random = new SplittableRandom();

    /** From when a write was due to be sent until its listener had it. */
    private final Recorder lagNanos = new Recorder(3);

    private WatchFleet(Trial trial) {
        this.trial = trial;
        clients = trial.connect(CLIENTS);
    }

    static Figures killFollower(Trial trial) {
        return measure(trial, trial.cluster::kill, trial.cluster::start);
    }

    static Figures freezeFollower(Trial trial) {
        return measure(trial, trial.cluster::pause, trial.cluster::resume);
    }

    /** With no fault: the lag beside the wave, and what the watches and some mirrors of the users take from its highest rate. */
    static Figures cost(Trial trial) {
        double alone = peak(trial);
        try (WatchFleet fleet = new WatchFleet(trial)) {
            fleet.forEach(Watcher::open);
            String users = trial.waveTable("users");
            List<Mirror> mirrors = fleet.clients.stream()
                    .limit(MIRRORS)
                    .map(client -> client.mirror(users))
                    .toList();
            trial.note("shareOfPeak", peak(trial) / alone);
            Figures figures = trial.during(Duration.ofSeconds(1), fleet::noteCalmLag);
            fleet.check(mirrors, users);
            fleet.forEach(Watcher::checkAndClear);
            return figures;
        }
    }

    /** The second of two runs, since the first meets code that is not yet compiled. */
    private static double peak(Trial trial) {
        var _ = trial.wave().driver().run(Driver.FLAT_OUT, PHASE, _ -> {});
        Map<String, Long> before = Usage.threadTicks(ProcessHandle.current());
        Figures figures = trial.wave()
                .driver()
                .run(Driver.FLAT_OUT, PHASE, second -> trial.progress.accept("peak " + second.summary()));
        trial.progress.accept(
                "Driver's threads: " + Usage.busiestThreads(ProcessHandle.current(), before, figures.seconds()));
        return figures.committedPerSecond();
    }

    private void check(List<Mirror> mirrors, String table) {
        Reads reads = clients.getFirst().reads();
        Version end = reads.scan(Scan.of(table).limit(1)).version();
        trial.await(
                "the mirrors",
                () -> mirrors.stream().allMatch(mirror -> mirror.version().compareTo(end) >= 0));
        Map<String, Long> expected = revisions(reads.list(Scan.of(table)));
        if (!mirrors.stream()
                .allMatch(mirror -> revisions(mirror.rows().stream()).equals(expected))) {
            trial.workload().wrongAnswers().add("a mirror differs from " + table);
        }
    }

    private static Map<String, Long> revisions(Stream<Row> users) {
        return users.collect(Collectors.toMap(row -> row.getString("name"), row -> row.getLong("revision")));
    }

    private void forEach(Function<Watcher, CompletableFuture<?>> action) {
        watchers.stream().map(action).toList().forEach(CompletableFuture::join);
    }

    private void noteCalmLag() {
        var _ = writeForAPhase();
        trial.noteMillis("calmLagP99Ms", 0, writeForAPhase().getValueAtPercentile(99));
    }

    private static Figures measure(Trial trial, Consumer<String> fault, Consumer<String> repair) {
        return trial.during(Duration.ofSeconds(1), () -> {
            try (WatchFleet fleet = new WatchFleet(trial)) {
                fleet.forEach(Watcher::open);
                fleet.noteCalmLag();
                String follower = Recoveries.managerFirst(trial).getLast().name();
                fault.accept(follower);
                trial.noteMillis("worstLagMs", 0, fleet.writeForAPhase().getMaxValue());
                repair.accept(follower);
                trial.cluster.awaitReady(follower);
                fleet.forEach(Watcher::checkAndClear);
            }
        });
    }

    /** Returns once every watch has heard its writes. */
    private Histogram writeForAPhase() {
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (long start = System.nanoTime(), due = start; due - start < PHASE.toNanos(); due += WRITE_PERIOD_NANOS) {
            while (due - System.nanoTime() > 0) {
                LockSupport.parkNanos(WRITE_PERIOD_NANOS);
            }
            double uneven = Math.pow(random.nextDouble(), 3);
            writes.add(watchers.get((int) (uneven * WATCHES)).write(due));
        }
        writes.forEach(CompletableFuture::join);
        trial.await("the watches", () -> watchers.stream().allMatch(Watcher::expectsNothing));
        return lagNanos.getIntervalHistogram();
    }

    @Override
    public void close() {
        clients.forEach(Twinlog::close);
    }

    /** Every other one watches a key of the clients. The rest watch a prefix of the subscriptions. */
    private final class Watcher {
        private final int number;
        private final String id;
        private final boolean ofKey;
        private final List<Version> committed = new ArrayList<>();
        private final List<Version> heard = new ArrayList<>();
        private boolean interrupted;

        Watcher(int number) {
            this.number = number;
            this.id = "watched-" + number;
            this.ofKey = number % 2 == 0;
        }

        private String table() {
            return trial.waveTable(ofKey ? "clients" : "subscriptions");
        }

        CompletableFuture<Watch> open() {
            Value leading = ofKey ? Value.of(id) : Value.of(id.getBytes(UTF_8));
            return clients.get(number % CLIENTS).watchAsync(table(), List.of(leading), null, this::hear);
        }

        CompletableFuture<?> write(long dueNanos) {
            Steps steps = new Steps();
            steps.put(
                    table(),
                    (ofKey ? with("id", id).and("broker", dueNanos) : with("topic", Long.toString(dueNanos)))
                            .and("connection", id.getBytes(UTF_8)));
            return clients.getFirst().runAsync(steps).thenAccept(result -> noteCommitted(result.version()));
        }

        private synchronized void noteCommitted(Version version) {
            committed.add(version);
        }

        private synchronized void hear(WatchEvent event) {
            if (!(event instanceof WatchEvent.Changes batch)) {
                interrupted = true;
                return;
            }
            for (WatchEvent.Change change : batch.changes()) {
                long due = ofKey
                        ? change.row().getLong("broker")
                        : Long.parseLong(change.row().getString("topic"));
                lagNanos.recordValue(System.nanoTime() - due);
                heard.add(change.version());
            }
        }

        synchronized boolean expectsNothing() {
            return interrupted || heard.size() >= committed.size();
        }

        /** The wave's audit expects none of these rows. */
        synchronized CompletableFuture<?> checkAndClear() {
            if (interrupted || !heard.equals(committed.stream().sorted().toList())) {
                trial.workload().wrongAnswers().add("the watch of " + id + " did not get exactly its changes");
            }
            Steps steps = new Steps();
            steps.deletePrefix(table(), ofKey ? with("id", id) : with("connection", id.getBytes(UTF_8)));
            return clients.getFirst().runAsync(steps);
        }
    }
}
