package io.twinlog.bench;

import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Workload;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How hard and how long to run a workload. */
public final class RunOptions {
    private static final int DEFAULT_RATE = 60_000;
    private static final Duration PEAK_PROBE = Duration.ofSeconds(3);

    @Option(names = "--rate", paramLabel = "N", description = "Transactions a second. Default: 60000.")
    public @Nullable Integer rate;

    @Option(names = "--find-max", description = "Find the highest rate with p99 within --p99-ms.")
    public boolean findMax;

    @Option(names = "--peak", description = "Keep --peak-in-flight calls open, whatever the latency.")
    public boolean peak;

    @Option(names = "--p99-ms", paramLabel = "MS", description = "Default: ${DEFAULT-VALUE}.")
    public double p99Ms = 10;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "Of the run (default 30), or of each that --find-max tries (default 20).")
    public @Nullable Integer seconds;

    @Option(
            names = "--warmup-seconds",
            paramLabel = "N",
            description = "Checked but not timed. Default: ${DEFAULT-VALUE}.")
    public int warmupSeconds = 3;

    public void validate() {
        if ((rate != null ? 1 : 0) + (findMax ? 1 : 0) + (peak ? 1 : 0) > 1) {
            throw new IllegalArgumentException("give only one of --rate, --find-max and --peak");
        }
        LoadOptions.require("--rate", rate == null ? DEFAULT_RATE : rate, 1, 100_000_000);
        LoadOptions.require("--seconds", (double) length().toSeconds(), 1, 7 * 86_400);
        LoadOptions.require("--warmup-seconds", warmupSeconds, 0, 3600);
        LoadOptions.require("--p99-ms", p99Ms, 0, 60_000);
    }

    public Duration length() {
        return Duration.ofSeconds(seconds != null ? seconds : findMax ? 20 : 30);
    }

    public double offeredRate() {
        return peak || findMax ? Driver.FLAT_OUT : rate != null ? rate : DEFAULT_RATE;
    }

    public void warmUp(Workload workload, Consumer<String> progress) {
        if (warmupSeconds > 0) {
            Figures warm = workload.driver().run(offeredRate(), Duration.ofSeconds(warmupSeconds), _ -> {});
            progress.accept("warm-up " + warm.summary());
        }
    }

    /** If no rate passes {@code --find-max}, the figures are those of no run at all. */
    public Figures measure(Workload workload, Consumer<String> progress) {
        Driver driver = workload.driver();
        if (findMax) {
            Figures flatOut = driver.run(Driver.FLAT_OUT, PEAK_PROBE, _ -> {});
            progress.accept("flat out:     " + flatOut.summary());
            return driver.findMax(flatOut.committedPerSecond(), p99Ms, length(), progress);
        }
        long start = System.nanoTime();
        return driver.run(
                offeredRate(),
                length(),
                second -> progress.accept("%5.0f s %s".formatted((System.nanoTime() - start) / 1e9, second.summary())));
    }
}
