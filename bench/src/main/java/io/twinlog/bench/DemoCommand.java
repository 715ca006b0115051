package io.twinlog.bench;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.measure.Recoveries;
import io.twinlog.bench.measure.Trial;
import io.twinlog.bench.wave.Wave;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code twinlog demo}. */
@Command(
        name = "demo",
        description =
                "Starts nine nodes, runs a reconnect wave, kills the lock manager and then five nodes, and cleans up.")
public final class DemoCommand implements Callable<Integer> {
    private static final int NODES = 9;
    private static final int FULL_RATE = 60_000;
    private static final int CORES_FOR_FULL_RATE = 24;
    private static final int DEVICES_FOR_EACH_TX_PER_SECOND = 5;
    private static final Duration STEADY = Duration.ofSeconds(4);

    private final PrintStream out = System.out;

    /** Ten processes share this machine, so a small one has less than its share of cores to spare. */
    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Transactions a second. Default on this machine: ${DEFAULT-VALUE}.")
    int rate = 1000
            * Math.clamp(
                    Math.round(FULL_RATE
                            / 1000.0
                            * Math.pow((double) Runtime.getRuntime().availableProcessors() / CORES_FOR_FULL_RATE, 1.5)),
                    1,
                    FULL_RATE / 1000);

    @Override
    public Integer call() {
        LoadOptions.require("--rate", rate, 100, 1_000_000);
        RunOptions run = new RunOptions();
        run.rate = rate;
        WaveOptions options = new WaveOptions();
        options.devices = rate * DEVICES_FOR_EACH_TX_PER_SECOND;
        options.users = Math.min(options.users, rate);
        options.diskRate = Math.ceilDiv(options.diskRate * rate, FULL_RATE);

        try (Scratch scratch = new Scratch(null)) {
            out.println("1. Starting nine nodes, each a process of its own, in " + scratch.folder());
            LocalCluster cluster = scratch.startCluster(NodeSpec.onLoopback(NODES));
            out.printf("%n2. Nine brokers admit, release and subscribe devices, %,d times a second.%n", rate);
            out.println("   Users are in disk tables, and connections in memory tables.");
            try (Trial trial = new Trial(cluster, run, options, this::detail)) {
                return show(cluster, trial);
            }
        }
    }

    private int show(LocalCluster cluster, Trial trial) {
        Wave wave = trial.wave();
        Figures steady = wave.driver().run(rate, STEADY, second -> detail("  " + second.summary()));

        out.printf("%n3. The lock manager dies, in epoch %d.%n", wave.epoch());
        Figures failover = Recoveries.killLockManager(trial);
        out.printf(
                "=> Clients waited at most %.0f ms for %s to take over. The epoch is %d.%n",
                failover.maxGapMs(), cluster.awaitLockManager(), wave.epoch());
        detail("Starting the dead node again");
        cluster.start();
        cluster.awaitReady();
        check(wave, failover);

        out.println("\n4. Five of the nine die at once, which memory tables do not survive.");
        Figures reset = Recoveries.reset(trial);
        out.printf(
                "=> Clients saw epoch %d, with empty memory tables. Commits paused for %.1f s, while the nodes started.%n",
                wave.epoch(), reset.maxGapMs() / 1000);
        out.printf(
                "   Every device was back in %.1f s after the fifth node listened.%n",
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
