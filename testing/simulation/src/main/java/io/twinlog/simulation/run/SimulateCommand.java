package io.twinlog.simulation.run;

import io.twinlog.simulation.run.SeededRun.Verdict;
import io.twinlog.simulation.world.Time;
import io.twinlog.simulation.world.Trace;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs many seeds on many cores, or replays one. */
@Command(name = "simulate", description = "Run whole clusters under faults in the deterministic simulator.")
public final class SimulateCommand implements Callable<Integer> {
    private static final long REPORT_NANOS = Duration.ofSeconds(10).toNanos();
    /** This share of the seeds runs twice, to show that a failing one would replay. */
    private static final int REPLAY_ONE_IN = 100;

    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run. Default: until stopped.")
    private long seeds = Long.MAX_VALUE;

    @Option(names = "--seconds", paramLabel = "N", description = "Start no new seed after this long.")
    private long seconds = Integer.MAX_VALUE;

    @Option(names = "--from", paramLabel = "SEED", description = "The first seed. Default: a new one.")
    private long from = ThreadLocalRandom.current().nextLong(1_000_000) * 1_000_000_000;

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "N", description = "Stop after this many. Default: 10.")
    private int maxFailures = 10;

    @Option(names = "--reached", description = "At the end, list each kind of log line and how many seeds reached it.")
    private boolean listReached;

    @Option(names = "--replay", paramLabel = "SEED", description = "Run one seed, and print all that happens.")
    private @Nullable Long replay;

    private final PrintStream out = System.out;
    private final AtomicLong started = new AtomicLong();
    private final Map<String, Long> reached = new TreeMap<>();
    private final long begunAt = System.nanoTime();
    private long reportedAt = begunAt;
    private long finished;
    private long failed;
    private long simulatedNanos;
    private long transactions;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        if (replay != null) {
            return replay(replay);
        }
        if (seeds < 1 || seconds < 1 || threads < 1 || maxFailures < 1) {
            throw new IllegalArgumentException("--seeds, --seconds, --threads and --max-failures must be at least 1");
        }
        out.printf("Running seeds from %d on %d threads%n", from, threads);
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (Future<Object> worker : pool.invokeAll(Collections.nCopies(threads, Executors.callable(this::work)))) {
                worker.get();
            }
        }
        if (listReached) {
            reached.forEach((pattern, count) -> out.printf("%9d  %s%n", count, pattern));
        }
        report();
        return failed == 0 ? 0 : 1;
    }

    private int replay(long seed) {
        Verdict verdict = SeededRun.run(seed, Trace.printingTo(out));
        out.printf(
                "Seed %d %s at %s s, with fingerprint %016x%n",
                seed,
                verdict.failure() == null ? "passed" : "FAILED",
                Time.format(verdict.simulatedNanos()),
                verdict.fingerprint());
        if (verdict.failure() != null) {
            verdict.failure().printStackTrace(out);
        }
        return verdict.failure() == null ? 0 : 1;
    }

    private void work() {
        for (long n = started.getAndIncrement(); n < seeds && goesOn(); n = started.getAndIncrement()) {
            Verdict verdict = SeededRun.run(from + n, Trace.silent());
            Throwable failure = verdict.failure();
            if (n % REPLAY_ONE_IN == 0
                    && SeededRun.run(from + n, Trace.silent()).fingerprint() != verdict.fingerprint()) {
                failure = new AssertionError("a second run of the seed took another course");
            }
            record(verdict, failure);
        }
    }

    private synchronized boolean goesOn() {
        return failed < maxFailures && elapsedSeconds() < seconds;
    }

    private synchronized void record(Verdict verdict, @Nullable Throwable failure) {
        finished++;
        simulatedNanos += verdict.simulatedNanos();
        transactions += verdict.transactions();
        verdict.reached().forEach(pattern -> reached.merge(pattern, 1L, Long::sum));
        if (failure != null) {
            failed++;
            out.printf(
                    "FAILED --replay %d: %s%n",
                    verdict.seed(), failure.toString().lines().findFirst().orElseThrow());
        }
        if (System.nanoTime() - reportedAt > REPORT_NANOS) {
            report();
        }
    }

    private void report() {
        reportedAt = System.nanoTime();
        out.printf(
                "%,d seeds in %d s, %,d failed; %,d transactions in %.1f simulated hours%n",
                finished, elapsedSeconds(), failed, transactions, simulatedNanos / 3600e9);
    }

    private long elapsedSeconds() {
        return Duration.ofNanos(System.nanoTime() - begunAt).toSeconds();
    }
}
