package io.twinlog.measure;

import io.twinlog.bench.NodeComparison;
import io.twinlog.bench.Report;
import io.twinlog.bench.RunOptions;
import io.twinlog.bench.Scratch;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Trial;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.launcher.NodeSpec;

/** See scripts/ladder. It is compiled against the build that it times, so that it can time an older release too. */
final class Ladder {
    private static final int FIRST_RATE = 600_000;
    private static final int STEP = 100_000;
    private static final int MOST_STEPS = 4;
    private static final RunOptions RUN = new RunOptions();

    private Ladder() {}

    public static void main(String[] words) {
        Report report;
        RUN.peak = true;
        try (Scratch scratch = new Scratch(null);
                Trial trial = new Trial(scratch.startCluster(NodeSpec.onLoopback(9)), RUN, new WaveOptions(), _ -> {})) {
            trial.wave();
            time(trial, "flat out", 6);
            RUN.peak = false;
            boolean climbs = holds(trial, FIRST_RATE);
            for (int step = 1; step < MOST_STEPS; step++) {
                if (holds(trial, FIRST_RATE + step * (climbs ? STEP : -STEP)) != climbs) {
                    break;
                }
            }
            RUN.rate = 60_000;
            Figures light = time(trial, "60000", 10);
            NodeComparison.check(trial.client(), trial.workload().wrongAnswers(), System.err::println);
            report = Report.afterChecking(trial.workload(), light, System.err::println);
        }
        System.out.println("failed " + report.failed() + ", wrongAnswers " + report.wrongAnswers());
        System.exit(report.exitCode());
    }

    private static boolean holds(Trial trial, int rate) {
        RUN.rate = rate;
        return time(trial, Integer.toString(rate), 20).p99Ms() <= 10;
    }

    private static Figures time(Trial trial, String name, int seconds) {
        RUN.seconds = seconds;
        Figures figures = trial.steady(trial.wave());
        System.out.println(name + ": " + figures.summary() + "   " + trial.notes());
        return figures;
    }
}
