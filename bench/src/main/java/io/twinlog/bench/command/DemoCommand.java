package io.twinlog.bench.command;

import io.twinlog.bench.Report;
import io.twinlog.bench.RunOptions;
import io.twinlog.bench.Scratch;
import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Recoveries;
import io.twinlog.bench.trial.Trial;
import io.twinlog.bench.wave.Wave;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code twinlog demo}. */
@Command(
        name = "demo",
        description = "Starts a cluster, runs a reconnect wave, kills the lock manager and then a majority of the"
                + " nodes, and cleans up.")
public final class DemoCommand implements Callable<Integer> {
    private static final int LEAST_NODES = 3;
    private static final int MOST_NODES = 9;
    private static final int LEAST_DEVICES = 1000;
    private static final int FULL_RATE = 60_000;
    private static final int LEAST_RATE = 100;
    private static final int DEVICES_PER_CORE = 5000;
    private static final int MOST_CORES = 40;
    private static final int DISK_RATE_PER_CORE = 10;
    private static final int IN_FLIGHT_PER_CORE = 256;

    /** Leaves room for a majority to start on the same machine, and for the wave to catch up afterwards. */
    private static final double SHARE_OF_PEAK = 0.15;

    private static final Duration STEADY = Duration.ofSeconds(4);

    private final PrintStream out = System.out;

    @Option(names = "--nodes", paramLabel = "N", description = "From 3 to 9. Default: 9.")
    private int nodes = MOST_NODES;

    @Option(names = "--devices", paramLabel = "N", description = "At least 1000. Default: 5000 for each core.")
    private @Nullable Integer devices;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the nodes' ports, two for each. Default: ports that are free.")
    private @Nullable Integer basePort;

    @Override
    public Integer call() {
        if (nodes < LEAST_NODES || nodes > MOST_NODES) {
            throw new IllegalArgumentException("--nodes must be from 3 to 9");
        } else if (devices != null && devices < LEAST_DEVICES) {
            throw new IllegalArgumentException("--devices must be at least " + LEAST_DEVICES);
        } else if (basePort != null && (basePort < 1 || basePort > 65_536 - 2 * nodes)) {
            throw new IllegalArgumentException("--base-port must be from 1 to " + (65_536 - 2 * nodes));
        }
        int cores = Math.min(MOST_CORES, Runtime.getRuntime().availableProcessors());
        WaveOptions options = new WaveOptions();
        options.devices = devices == null ? cores * DEVICES_PER_CORE : devices;
        options.users = options.devices / 10;
        options.diskRate = cores * DISK_RATE_PER_CORE;
        options.inFlight = cores * IN_FLIGHT_PER_CORE;
        options.peakInFlight = options.inFlight / 2;
        options.deadlineMs = 120_000;
        RunOptions run = new RunOptions();
        run.warmupSeconds = 0;

        try (Scratch scratch = new Scratch(null)) {
            out.println("1. Starting " + nodes + " nodes, each a process of its own, in " + scratch.folder());
            LocalCluster cluster = scratch.startCluster(
                    basePort == null ? NodeSpec.onLoopback(nodes) : NodeSpec.onLoopback(nodes, basePort));
            out.println("\n2. Nine brokers admit, release and subscribe devices.");
            out.println("   Users are in disk tables, and connections in memory tables.");
            try (Trial trial = new Trial(cluster, run, options, this::detail)) {
                run.rate = comfortableRate(trial.wave());
                return show(cluster, trial, run.rate);
            }
        }
    }

    private int comfortableRate(Wave wave) {
        double peak = wave.driver().run(Driver.FLAT_OUT, STEADY, _ -> {}).committedPerSecond();
        int rate = Math.clamp(Math.round(peak * SHARE_OF_PEAK / LEAST_RATE) * LEAST_RATE, LEAST_RATE, FULL_RATE);
        detail("Flat out and still warming up, this machine commits %,.0f a second. The wave runs at %,d."
                .formatted(peak, rate));
        return rate;
    }

    private int show(LocalCluster cluster, Trial trial, int rate) {
        Wave wave = trial.wave();
        Figures steady = wave.driver().run(rate, STEADY, second -> detail("  " + second.summary()));

        out.printf("%n3. The lock manager dies, in epoch %d.%n", wave.epoch());
        Figures failover = Recoveries.killLockManager(trial);
        out.printf(
                "=> Commits paused for %.0f ms while %s took over. The epoch is %d.%n",
                failover.maxGapMs(), cluster.awaitLockManager(), wave.epoch());
        detail("Starting the dead node again");
        cluster.start();
        cluster.awaitReady();
        check(wave, failover);

        out.printf(
                "%n4. A majority, %d of the %d, dies at once. Memory tables do not survive that.%n",
                nodes / 2 + 1, nodes);
        Figures reset = Recoveries.reset(trial);
        out.printf(
                "=> Clients saw epoch %d, with empty memory tables. Commits paused for %.1f s, while the nodes started.%n",
                wave.epoch(), reset.maxGapMs() / 1000);
        out.printf(
                "   Every device was back in %.1f s after the last of them listened.%n",
                trial.notes().getOrDefault("backInMs", 0).doubleValue() / 1000);
        Report report = check(wave, steady);

        out.println(
                report.exitCode() == 0
                        ? "\nDone. For a cluster that stays up: twinlog cluster up --nodes 3 --dir /tmp/twinlog"
                        : "\nThe cluster gave wrong answers. Please report this output.");
        return report.exitCode();
    }

    private Report check(Wave wave, Figures figures) {
        Report report = Report.afterChecking(wave, figures, this::detail);
        out.printf(
                "=> Every answer, and every row on disk and in memory, checked: %,d wrong, %,d failed.%n",
                report.wrongAnswers(), report.failed());
        return report;
    }

    private void detail(String line) {
        out.println("   " + line);
    }
}
