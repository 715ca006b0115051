package io.twinlog.measure;

import io.twinlog.bench.claim.Claims;
import io.twinlog.bench.claim.TwinlogClaims;
import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Workload;
import io.twinlog.bench.trial.Trial;
import io.twinlog.bench.trial.Usage;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** More load than the cluster can take, slow disks, and no load at all. */
final class Pressures {
    static final String DISK_FAULTS_FILE = "disk-faults";

    private static final int OVERLOAD = 3;
    private static final int GREEDY_IN_FLIGHT = 60_000;
    private static final Duration IDLE_SETTLING = Duration.ofSeconds(10);

    private Pressures() {}

    /** Finds the peak, then offers three times that. */
    static Figures overload(Trial trial) {
        Driver driver = trial.wave().driver();
        Figures peak = driver.run(
                Driver.FLAT_OUT, trial.run.length(), second -> trial.progress.accept("peak       " + second.summary()));
        Figures overloaded = driver.overload(
                OVERLOAD * peak.committedPerSecond(),
                trial.run.length(),
                second -> trial.progress.accept("overloaded " + second.summary()));
        trial.note("peakPerSecond", peak.committedPerSecond());
        trial.note("shareOfPeak", overloaded.committedPerSecond() / peak.committedPerSecond());
        return overloaded;
    }

    /** The figures are the wave's, while one more client sends claims as fast as it can. */
    static Figures greedyClient(Trial trial) {
        Workload wave = trial.wave();
        LoadOptions greedy = new LoadOptions();
        greedy.brokers = 1;
        greedy.devices = Math.ceilDiv(trial.options.devices, 20);
        greedy.users = Math.ceilDiv(trial.options.users, 20);
        greedy.peakInFlight = GREEDY_IN_FLIGHT;
        greedy.retryMs = 0;
        try (Claims claims = Claims.load(greedy, new TwinlogClaims(trial::client, greedy), trial.progress)) {
            CompletableFuture<Figures> flood = CompletableFuture.supplyAsync(
                    () -> claims.driver().run(Driver.FLAT_OUT, trial.run.length(), _ -> {}),
                    Thread.ofPlatform().daemon()::start);
            Figures figures = trial.run.measure(wave, trial.progress);
            trial.note("greedyPerSecond", flood.join().committedPerSecond());
            claims.verify();
            wave.wrongAnswers().addAll(claims.wrongAnswers());
            return figures;
        }
    }

    /** The wave runs twice: on healthy disks, and then with every write of every node slowed. */
    static Figures slowDisks(Trial trial) {
        trial.note(
                "healthyP99Ms", trial.run.measure(trial.wave(), trial.progress).p99Ms());
        try {
            Files.writeString(trial.cluster.folder().resolve(DISK_FAULTS_FILE), "delay-ms=100");
            Figures slowed = trial.run.measure(trial.wave(), trial.progress);
            Files.delete(trial.cluster.folder().resolve(DISK_FAULTS_FILE));
            return slowed;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The cluster holds the wave's rows, and its brokers only renew their leases. */
    static Figures idle(Trial trial) {
        Figures figures = trial.run.measure(trial.wave(), trial.progress);
        Waiting.sleep(IDLE_SETTLING);
        List<ProcessHandle> nodes = trial.cluster.handles();
        double[] before = nodes.stream()
                .mapToDouble(node -> Usage.cpuSeconds(List.of(node)))
                .toArray();
        Waiting.sleep(trial.run.length());
        double busiest = 0;
        for (int i = 0; i < before.length; i++) {
            busiest = Math.max(busiest, Usage.cpuSeconds(List.of(nodes.get(i))) - before[i]);
        }
        trial.note("idlePercentOfCore", 100 * busiest / trial.run.length().toSeconds());
        return figures;
    }
}
