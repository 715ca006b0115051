package io.twinlog.bench.load;

import io.twinlog.launcher.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;

/**
 * Finds the highest rate at which a whole run keeps its 99th percentile within a limit. It comes down from the peak,
 * because a run that fails is cut short, and one that holds takes its full length. A rate that has failed is never tried
 * again, nor is any above it.
 *
 * @param runs in the order in which they were made
 */
public record RateSearch(List<Run> runs) {
    private static final double LOWEST_RATE = 100;
    private static final double HIGHEST_RATE = 100_000_000;
    private static final double STEP = 1.15;
    private static final double PRECISION = 1.04;
    private static final double KEPT_UP = 0.98;

    /** Lets the store work off what a failed run left, so that the next is not charged with it. */
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

    /** @param worstSecondP99Ms the 99th percentile of the run's worst second */
    public record Run(Figures figures, double worstSecondP99Ms, boolean held) {}

    static RateSearch find(
            Driver driver, double peakRate, double p99LimitMs, Duration length, Consumer<String> progress) {
        List<Run> runs = new ArrayList<>();
        search(peakRate, rate -> {
            Run run = run(driver, rate, p99LimitMs, length);
            runs.add(run);
            progress.accept("at %,9.0f: %s   worst second's p99 %.2f ms   %s for %.0f s"
                    .formatted(
                            rate,
                            run.figures.summary(),
                            run.worstSecondP99Ms,
                            run.held ? "held" : "too slow, ran",
                            run.figures.seconds()));
            if (!run.held) {
                Waiting.sleep(AFTER_FAILURE);
            }
            return run.held;
        });
        return new RateSearch(runs);
    }

    private static Run run(Driver driver, double rate, double p99LimitMs, Duration length) {
        long limitMicros = (long) (p99LimitMs * 1000);
        double allowedSlow = rate * length.toMillis() / 1000 / 100;
        List<Figures> seconds = new ArrayList<>();
        Figures figures = driver.run(
                rate,
                length,
                seconds::add,
                total -> total.micros.getTotalCount() - total.micros.getCountBetweenValues(0, limitMicros)
                        > allowedSlow);
        boolean held = figures.p99Ms() <= p99LimitMs
                && figures.failed() == 0
                && figures.seconds() >= length.toMillis() / 1e3
                && figures.committedPerSecond() >= rate * KEPT_UP;
        return new Run(
                figures, seconds.stream().mapToDouble(Figures::p99Ms).max().orElse(0), held);
    }

    /** Takes ever longer steps until one rate has held and one has failed, and then halves the gap between them. */
    static void search(double peakRate, DoublePredicate holds) {
        double held = 0;
        double failed = Double.POSITIVE_INFINITY;
        double rate = Math.max(LOWEST_RATE, peakRate / STEP);
        for (int steps = 0; failed / held > PRECISION && rate >= LOWEST_RATE && rate <= HIGHEST_RATE; steps++) {
            if (holds.test(rate)) {
                held = rate;
            } else {
                failed = rate;
            }
            double step = Math.pow(STEP, Math.max(1, steps));
            rate = held == 0 ? failed / step : Double.isInfinite(failed) ? held * step : Math.sqrt(held * failed);
        }
    }

    /** The figures of the fastest run that held, or those of no run at all. */
    public Figures best() {
        return runs.stream()
                .filter(Run::held)
                .map(Run::figures)
                .max(Comparator.comparingDouble(Figures::rate))
                .orElse(Figures.NONE);
    }
}
