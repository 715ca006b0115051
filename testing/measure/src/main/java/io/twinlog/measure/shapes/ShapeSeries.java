package io.twinlog.measure.shapes;

import io.twinlog.bench.Report;
import io.twinlog.bench.RunOptions;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.NodeMemory;
import io.twinlog.client.Options;
import io.twinlog.measure.shapes.ShapeOptions.Choice;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** Runs the chosen shapes in turn on one cluster: flat out, unless the options give another pace. */
public final class ShapeSeries {
    private static final int USUAL_SECONDS = 20;
    private static final double BURST_P99_MS = 25;

    private final Map<String, Choice> chosen;
    private final int rounds;
    private final RunOptions run;
    private final LoadOptions options;

    /** The first shape is the base of the others, and would be slow, and flatter them, on JVMs that are still cold. */
    private int warmUps = 4;

    /** Throws an {@link IllegalArgumentException} that names a bad option. */
    public ShapeSeries(ShapeOptions shapes, RunOptions run, LoadOptions options) {
        this.run = run;
        this.options = options;
        chosen = shapes.choose(options.seed);
        rounds = shapes.rounds;
        run.peak |= run.rate == null && !run.findMax;
        run.seconds = run.seconds == null ? USUAL_SECONDS : run.seconds;
        run.validate();
        options.validate();
    }

    /** @param nodeCpuSeconds what the cluster's processes have used so far, or zero if they are not this machine's */
    public ShapeResults run(Supplier<Options> cluster, DoubleSupplier nodeCpuSeconds, Consumer<String> progress) {
        ShapeResults results = new ShapeResults(chosen, options.seed);
        for (int round = 0; round < rounds; round++) {
            chosen.forEach((name, choice) -> {
                progress.accept("== " + name + ": " + choice.shape());
                results.add(name, runOne(choice.shape(), cluster, nodeCpuSeconds, progress));
            });
        }
        return results;
    }

    /** Flat out there are no bursts, so a shape that has them searches for the highest rate instead. */
    private RunOptions paceOf(Shape shape) {
        if (shape.burstHeight == 1 || !run.peak) {
            return run;
        }
        RunOptions search = new RunOptions();
        search.findMax = true;
        search.p99Ms = BURST_P99_MS;
        search.seconds = run.seconds;
        return search;
    }

    private Report runOne(
            Shape shape, Supplier<Options> cluster, DoubleSupplier nodeCpuSeconds, Consumer<String> progress) {
        try (ShapeWorkload workload = ShapeWorkload.load(cluster, shape, options, progress)) {
            for (; warmUps > 1; warmUps--) {
                run.warmUp(workload, progress);
            }
            run.warmUp(workload, progress);
            double cpuBefore = nodeCpuSeconds.getAsDouble();
            RunOptions pace = paceOf(shape);
            Figures figures = pace.measure(workload, pace.peak ? _ -> {} : progress);
            double cpuSeconds = nodeCpuSeconds.getAsDouble() - cpuBefore;
            progress.accept("timed   " + figures.summary());
            Report report = Report.afterChecking(workload, figures, progress);
            if (cpuSeconds > 0 && !pace.findMax && figures.committed() > 0) {
                report.notes().put("cpuSecondsPer100k", Math.round(cpuSeconds * 1e7 / figures.committed()) / 100.0);
            }
            if (shape.burstHeight > 1) {
                report.notes().put("burstPerSecond", Math.round(shape.burstHeight * figures.committedPerSecond()));
            }
            if (!shape.oneKey) {
                report.notes()
                        .put(
                                "bytesPerItem",
                                NodeMemory.tableBytes(workload.operator()) / Math.max(1, workload.liveItems()));
            }
            return report;
        }
    }
}
