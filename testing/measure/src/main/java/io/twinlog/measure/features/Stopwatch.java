package io.twinlog.measure.features;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.HdrHistogram.Histogram;

/** Repeats an action for a while, and at least once, and gives its median time as a cell of a table. */
record Stopwatch(Duration budget) {
    interface Action {
        void run() throws IOException, InterruptedException, ExecutionException;
    }

    String time(Action action) {
        return time(() -> {}, action);
    }

    /** The preparation comes before each repeat, and is not timed. */
    String time(Action preparation, Action action) {
        Histogram micros = new Histogram(3);
        long end = System.nanoTime() + budget.toNanos();
        try {
            do {
                preparation.run();
                long start = System.nanoTime();
                action.run();
                micros.recordValue((System.nanoTime() - start) / 1000);
            } while (System.nanoTime() - end < 0);
        } catch (IOException | InterruptedException | ExecutionException e) {
            throw new IllegalStateException("a feature could not be timed: " + e.getMessage(), e);
        }
        double ms = micros.getValueAtPercentile(50) / 1e3;
        return (ms < 10 ? "%.2f" : "%,.0f").formatted(ms);
    }
}
