package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Trial;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ColumnType;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A {@link Crowd} asks for far more than the cluster can do. The latencies are those of a small wave beside it. */
final class Storms {
    static final String OPTIONS = "--seconds 10 --rate 1000 --devices 1000 --users 1000 --disk-rate 0";

    private static final Duration MARGIN = Duration.ofSeconds(1);
    private static final Duration HASTY = Duration.ofMillis(300);
    private static final Duration PATIENT = Duration.ofMinutes(1);
    private static final Duration USUAL = Duration.ofSeconds(10);
    private static final Duration RECOVERY = Duration.ofSeconds(2);
    private static final int PATIENT_OVERLOAD = 10;
    private static final int OPEN_PER_CLIENT = 64;
    private static final int WARM_UP_ROUNDS = 6;
    private static final int OVERLOAD = 5;
    private static final int OFFERERS = 6;
    private static final int STORM_ATTEMPTS = 3;
    private static final int BURST_CALLS = 150_000;
    private static final int HOT_ROW_THREADS = 1_000;
    private static final long PACE_NANOS = 1_000_000;

    private final Trial trial;
    private final Crowd crowd;

    private Storms(Trial trial, Crowd crowd) {
        this.trial = trial;
        this.crowd = crowd;
    }

    /** New calls come at five times the peak, and each is tried up to three times. */
    static Figures retryStorm(Trial trial, Crowd.Kind kind) {
        return beside(trial, kind, Storms::storm);
    }

    /** Calls with the usual timeout come at ten times the peak, and then at a third of it. */
    static Figures patientStorm(Trial trial) {
        return beside(trial, Crowd.Kind.MEMORY, Storms::overloadAndRecover);
    }

    /** Calls come all at once, and each is tried until it is answered: first with a short timeout, then with a long one. */
    static Figures burst(Trial trial) {
        return beside(trial, Crowd.Kind.MEMORY, storms -> {
            storms.burst(HASTY, "");
            storms.burst(PATIENT, "Patient");
        });
    }

    /** A thousand threads each read one row and write it back with one more, again and again. */
    static Figures hotRow(Trial trial) {
        return trial.during(MARGIN, () -> {
            try (Twinlog db = trial.client().timeout(PATIENT).connect()) {
                db.tables()
                        .create(memoryTable("hot").key("id", ColumnType.INT64).column("count", ColumnType.INT64));
                db.put("hot", with("id", 0).and("count", 0));
                long rewrites = rewrite(db, trial.run.length());
                long start = System.nanoTime();
                long timed = rewrite(db, trial.run.length());
                trial.note("rewritesPerSecond", timed * 1e9 / (System.nanoTime() - start));
                long count = db.get("hot", with("id", 0)).orElseThrow().getLong("count");
                if (count != rewrites + timed) {
                    trial.workload()
                            .wrongAnswers()
                            .add("%d rewrites have counted to %d".formatted(rewrites + timed, count));
                }
            }
        });
    }

    private static long rewrite(Twinlog db, Duration length) {
        long end = System.nanoTime() + length.toNanos();
        AtomicLong rewrites = new AtomicLong();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < HOT_ROW_THREADS; i++) {
                threads.execute(() -> {
                    while (System.nanoTime() - end < 0) {
                        db.transact(tx -> {
                            long count = tx.getForUpdate("hot", with("id", 0))
                                    .orElseThrow()
                                    .getLong("count");
                            tx.put("hot", with("id", 0).and("count", count + 1));
                            return count;
                        });
                        rewrites.incrementAndGet();
                    }
                });
            }
        }
        return rewrites.get();
    }

    private static Figures beside(Trial trial, Crowd.Kind kind, Consumer<Storms> scenario) {
        try (Crowd crowd = new Crowd(trial::client, kind)) {
            Storms storms = new Storms(trial, crowd);
            trial.wave();
            // On few cores, compiling takes long.
            for (int round = 0; round < WARM_UP_ROUNDS; round++) {
                trial.progress.accept("warm-up %,.0f calls/s".formatted(storms.peak()));
            }
            return trial.during(MARGIN, () -> scenario.accept(storms));
        }
    }

    /** Calls a second, with a few thousand open at a time. */
    private double peak() {
        long before = answered();
        long start = System.nanoTime();
        long end = start + trial.run.length().toNanos();
        IntStream.range(0, Crowd.CLIENTS * OPEN_PER_CLIENT).forEach(call -> callUntil(call % Crowd.CLIENTS, end));
        Waiting.sleep(trial.run.length());
        double rate = (answered() - before) * 1e9 / (System.nanoTime() - start);
        awaitIdle();
        return rate;
    }

    private void callUntil(int client, long end) {
        if (System.nanoTime() - end < 0) {
            crowd.call(client, PATIENT, 1, _ -> callUntil(client, end));
        }
    }

    private void storm() {
        double peakBefore = peak();
        long commitsBefore = commits();
        long[] before = crowd.answered();
        long start = System.nanoTime();
        long made = offer(OVERLOAD * peakBefore, client -> crowd.call(client, HASTY, STORM_ATTEMPTS, _ -> {}));
        long end = System.nanoTime();
        long[] after = crowd.answered();
        trial.progress.accept("failed attempts " + crowd.failures);
        trial.noteMillis("drainedMs", end, awaitIdle());
        long asked = System.nanoTime();
        IntStream.range(0, Crowd.CLIENTS).forEach(client -> crowd.call(client, HASTY, 1, _ -> {}));
        trial.noteMillis("nextCallsMs", asked, awaitIdle());
        trial.note(
                "commitsPerAnswer",
                (commits() - commitsBefore)
                        / (double) (answered() - Arrays.stream(before).sum()));

        // The speed of a machine wanders, so the storm is compared with the peaks on both sides of it.
        double peak = (peakBefore + peak()) / 2;
        var shares = IntStream.range(0, Crowd.CLIENTS)
                .mapToLong(client -> after[client] - before[client])
                .summaryStatistics();
        trial.note("peakPerSecond", peak);
        trial.note("timesPeakOffered", made * 1e9 / (end - start) / peak);
        trial.note("shareOfPeak", shares.getSum() * 1e9 / (end - start) / peak);
        trial.note("leastClientsShareOfMean", shares.getMin() / shares.getAverage());
    }

    private void overloadAndRecover() {
        double peak = peak();
        long before = answered();
        offer(PATIENT_OVERLOAD * peak, client -> crowd.call(client, USUAL, 1, _ -> {}));
        trial.note(
                "shareOfPeak", (answered() - before) * 1e9 / trial.run.length().toNanos() / peak);
        long normalFrom = System.nanoTime() + RECOVERY.toNanos();
        AtomicLong slowest = new AtomicLong();
        offer(peak / 3, client -> {
            long start = System.nanoTime();
            crowd.call(client, USUAL, 1, answered -> {
                if (start - normalFrom >= 0) {
                    slowest.accumulateAndGet(answered ? System.nanoTime() - start : USUAL.toNanos(), Math::max);
                }
            });
        });
        awaitIdle();
        trial.note("commitsPerAnswer", commits() / (double) answered());
        trial.note("slowestAfterMs", slowest.get() / 1e6);
    }

    /** From several threads, since one could not make so many calls. */
    private long offer(double rate, IntConsumer call) {
        long start = System.nanoTime();
        try (ExecutorService threads = Executors.newFixedThreadPool(OFFERERS)) {
            return IntStream.range(0, OFFERERS)
                    .mapToObj(thread ->
                            CompletableFuture.supplyAsync(() -> offer(thread, rate / OFFERERS, start, call), threads))
                    .toList()
                    .stream()
                    .mapToLong(CompletableFuture::join)
                    .sum();
        }
    }

    private long offer(int thread, double rate, long start, IntConsumer call) {
        long made = 0;
        for (long elapsed = 0; elapsed < trial.run.length().toNanos(); elapsed = System.nanoTime() - start) {
            for (long due = (long) (rate * elapsed / 1e9); made < due; made++) {
                call.accept((int) ((made * OFFERERS + thread) % Crowd.CLIENTS));
            }
            LockSupport.parkNanos(PACE_NANOS);
        }
        return made;
    }

    private void burst(Duration timeout, String suffix) {
        long commitsBefore = commits();
        AtomicLong firstFifth = new AtomicLong();
        AtomicLong lastFifth = new AtomicLong();
        long start = System.nanoTime();
        for (int call = 0; call < BURST_CALLS; call++) {
            int fifth = 5 * call / BURST_CALLS;
            crowd.call(call % Crowd.CLIENTS, timeout, Integer.MAX_VALUE, _ -> {
                if (fifth == 0 || fifth == 4) {
                    (fifth == 0 ? firstFifth : lastFifth).addAndGet(System.nanoTime() - start);
                }
            });
        }
        trial.noteMillis("drainedMs" + suffix, start, awaitIdle());
        // A dead call that ran after all would show by then.
        Waiting.sleep(MARGIN);
        trial.note("commitsPerCall" + suffix, (commits() - commitsBefore) / (double) BURST_CALLS);
        trial.note("firstFifthMeanMs" + suffix, firstFifth.get() * 5 / 1e6 / BURST_CALLS);
        trial.note("lastFifthMeanMs" + suffix, lastFifth.get() * 5 / 1e6 / BURST_CALLS);
    }

    private long answered() {
        return Arrays.stream(crowd.answered()).sum();
    }

    private long commits() {
        return crowd.countCommits(trial.workload().wrongAnswers()::add);
    }

    private long awaitIdle() {
        return trial.await("the crowd's answers", crowd::isIdle);
    }
}
