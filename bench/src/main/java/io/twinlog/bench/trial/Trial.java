package io.twinlog.bench.trial;

import io.twinlog.bench.RunOptions;
import io.twinlog.bench.claim.Claims;
import io.twinlog.bench.claim.TwinlogClaims;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.Workload;
import io.twinlog.bench.wave.Wave;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One measurement in progress: its cluster, its workload, and what it has noted. */
public final class Trial implements AutoCloseable {
    private static final Duration UNTIL_STOPPED = Duration.ofHours(1);
    private static final Duration WAIT_LIMIT = Duration.ofMinutes(3);

    public final LocalCluster cluster;
    public final RunOptions run;
    public final WaveOptions options;
    public final Consumer<String> progress;

    private final Map<String, Number> notes = new ConcurrentSkipListMap<>();
    private final List<Figures> seconds = new CopyOnWriteArrayList<>();
    private @Nullable Workload workload;

    public Trial(LocalCluster cluster, RunOptions run, WaveOptions options, Consumer<String> progress) {
        this.cluster = cluster;
        this.run = run;
        this.options = options;
        this.progress = progress;
    }

    public Options client() {
        return cluster.client();
    }

    public List<Twinlog> connect(int clients) {
        return Stream.generate(() -> client().connect()).limit(clients).toList();
    }

    public String waveTable(String name) {
        return Objects.requireNonNullElse(options.tablePrefix, "wave_") + name;
    }

    /** Loads and warms up the wave, the first time. */
    public Wave wave() {
        if (workload == null) {
            workload = Wave.load(this::client, options, progress);
            run.warmUp(workload, progress);
        }
        return (Wave) workload;
    }

    public Workload claims() {
        if (workload == null) {
            workload = Claims.load(options, new TwinlogClaims(this::client, options), progress);
            run.warmUp(workload, progress);
        }
        return workload;
    }

    public Workload workload() {
        return Objects.requireNonNull(workload);
    }

    /** The plain run that the options ask for. Notes the servers' CPU time, unless it searches for a rate. */
    public Figures steady(Workload loaded) {
        double cpuBefore = Usage.cpuSeconds(cluster.handles());
        double ownBefore = Usage.cpuSeconds(List.of(ProcessHandle.current()));
        ProcessHandle manager = cluster.handle(cluster.awaitLockManager()).orElseThrow();
        Map<String, Long> managerBefore = Usage.threadTicks(manager);
        Map<String, Long> driverBefore = Usage.threadTicks(ProcessHandle.current());
        Figures figures = run.measure(loaded, progress);
        if (!run.findMax) {
            progress.accept(
                    "Lock manager's threads: " + Usage.busiestThreads(manager, managerBefore, figures.seconds()));
            progress.accept("Driver's threads: "
                    + Usage.busiestThreads(ProcessHandle.current(), driverBefore, figures.seconds()));
            double hundredThousands = figures.committed() / 1e5;
            note("cpuSecondsPer100k", (Usage.cpuSeconds(cluster.handles()) - cpuBefore) / hundredThousands);
            note(
                    "driverCpuSecondsPer100k",
                    (Usage.cpuSeconds(List.of(ProcessHandle.current())) - ownBefore) / hundredThousands);
        }
        return figures;
    }

    /** Runs the wave from a margin before the event to a margin after it. */
    public Figures during(Duration margin, Runnable event) {
        Wave wave = wave();
        CompletableFuture<Void> happening = CompletableFuture.runAsync(
                () -> {
                    try {
                        Waiting.sleep(margin);
                        event.run();
                        Waiting.sleep(margin);
                    } finally {
                        wave.driver().stop();
                    }
                },
                Thread.ofPlatform().daemon()::start);
        Figures figures = wave.driver().run(run.offeredRate(), UNTIL_STOPPED, second -> {
            seconds.add(second);
            progress.accept("  %s   disk %,.0f/s"
                    .formatted(second.summary(), second.disk().perSecond()));
        });
        try {
            happening.join();
        } catch (CompletionException e) {
            throw new IllegalStateException(
                    Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        }
        return figures;
    }

    /** Those that {@link #during} has run so far. Any thread may ask. */
    public List<Figures> seconds() {
        return List.copyOf(seconds);
    }

    /** Returns when the condition came true, by {@link System#nanoTime}. */
    public long await(String what, BooleanSupplier condition) {
        if (!Waiting.until(condition, WAIT_LIMIT)) {
            throw new IllegalStateException("waited " + WAIT_LIMIT.toSeconds() + " s for " + what);
        }
        return System.nanoTime();
    }

    /** Waits for an answer that comes after now. */
    public long awaitCommit() {
        long now = System.nanoTime();
        return await("a commit", () -> workload().driver().lastAnswerNanos() - now > 0);
    }

    public long registration() {
        return cluster.status(cluster.awaitLockManager())
                .orElseThrow()
                .at("/lockManager/registration")
                .asLong();
    }

    public void note(String name, double value) {
        notes.put(
                name,
                value == Math.rint(value) || value >= 100
                        ? (Number) Math.round(value)
                        : (Number) (Math.round(value * 100) / 100.0));
    }

    public void noteMillis(String name, long fromNanos, long toNanos) {
        note(name, (double) Math.floorDiv(toNanos - fromNanos, 1_000_000));
    }

    public Map<String, Number> notes() {
        return notes;
    }

    @Override
    public void close() {
        if (workload != null) {
            workload.close();
        }
    }
}
