package io.twinlog.bench.load;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleFunction;

/**
 * Finds the highest rate at which a whole run keeps its 99th percentile within a limit. It comes down from the peak,
 * because a run that fails shows it in a second, and one that passes takes its full length. A rate that fails is
 * run once more, since one stall of the machine would otherwise cap the whole search.
 */
public final class RateSearch {
    private static final double LOWEST_RATE = 100;
    private static final double STEP = 0.88;
    private static final int SMALL_STEPS = 8;
    private static final double PRECISION = 1.04;
    private static final double ROOMY = 0.5;
    private static final double KEPT_UP = 0.98;

    private RateSearch() {}

    /** The figures of the best run that passed, if any did. */
    public static Optional<Figures> find(
            Driver driver, double peakRate, double p99LimitMs, Duration length, Consumer<String> progress) {
        long limitMicros = (long) (p99LimitMs * 1000);
        return search(peakRate, p99LimitMs, rate -> {
            double allowedSlow = rate * length.toMillis() / 1000 / 100;
            Figures figures = driver.run(
                    rate,
                    length,
                    _ -> {},
                    total -> total.micros.getTotalCount() - total.micros.getCountBetweenValues(0, limitMicros)
                            > allowedSlow);
            boolean passed = figures.p99Ms() <= p99LimitMs
                    && figures.failed() == 0
                    && figures.seconds() >= length.toMillis() / 1e3
                    && figures.committedPerSecond() >= rate * KEPT_UP;
            progress.accept("at %,9.0f: %s   %s".formatted(rate, figures.summary(), passed ? "passes" : "too slow"));
            return Optional.of(figures).filter(_ -> passed);
        });
    }

    static Optional<Figures> search(double peakRate, double p99LimitMs, DoubleFunction<Optional<Figures>> run) {
        DoubleFunction<Optional<Figures>> trial = offered -> run.apply(offered).or(() -> run.apply(offered));
        double rate = Math.max(LOWEST_RATE, peakRate * STEP);
        double failing = Double.POSITIVE_INFINITY;
        Optional<Figures> best = trial.apply(rate);
        for (int steps = 0; best.isEmpty(); steps++) {
            failing = rate;
            rate *= steps < SMALL_STEPS ? STEP : STEP * STEP * STEP;
            if (rate < LOWEST_RATE) {
                return best;
            }
            best = trial.apply(rate);
        }
        while (failing / rate > PRECISION) {
            double higher = Double.isInfinite(failing) ? rate / STEP : Math.sqrt(rate * failing);
            Optional<Figures> figures = trial.apply(higher);
            if (figures.isPresent()) {
                best = figures;
                rate = higher;
                // So much room, so close to a rate that failed, means that the failure was the machine's.
                if (failing / rate <= PRECISION && figures.get().p99Ms() < p99LimitMs * ROOMY) {
                    failing = Double.POSITIVE_INFINITY;
                }
            } else {
                failing = higher;
            }
        }
        return best;
    }
}
