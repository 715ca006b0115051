package io.twinlog.faults.report;

import io.twinlog.bench.load.Figures;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** The run's clock, and all that happened by it. Any thread may write. Times are seconds from the start. */
public final class Chronicle {
    public record Event(double time, String text) {}

    /** The second that ended at this time. */
    public record Second(double time, Figures figures) {}

    public record Epoch(double time, long number) {}

    public record Memory(double time, String node, long residentBytes) {}

    /** How a scenario, or one of the checks at the end, came out. */
    public record Result(String name, double from, double until, State state, String detail) {
        public enum State {
            PASSED,
            FAILED,
            SKIPPED
        }
    }

    private final long startNanos = System.nanoTime();
    private final Instant start = Instant.now();
    private final PrintWriter out;
    private final List<Event> events = new ArrayList<>();
    private final List<Second> seconds = new ArrayList<>();
    private final List<Epoch> epochs = new ArrayList<>();
    private final List<Memory> memory = new ArrayList<>();
    private final List<Result> results = new ArrayList<>();

    public Chronicle(PrintWriter out) {
        this.out = out;
    }

    public long nanos() {
        return System.nanoTime() - startNanos;
    }

    public long nanosAt(Instant instant) {
        return start.until(instant, ChronoUnit.NANOS);
    }

    public double now() {
        return nanos() / 1e9;
    }

    /** Prints a line, with the wall clock to match it with the nodes' logs. */
    public void say(String text) {
        String clock = Instant.now().truncatedTo(ChronoUnit.MILLIS).toString().substring("0000-00-00T".length());
        out.printf("%7.1f s  %-13s  %s%n", now(), clock, text);
    }

    public void fault(String text) {
        faultAt(now(), text);
    }

    public synchronized void faultAt(double time, String text) {
        events.add(new Event(time, text));
        say(text);
    }

    public synchronized void second(Figures figures) {
        seconds.add(new Second(now(), figures));
    }

    public synchronized void sawEpoch(long number) {
        if (number > (epochs.isEmpty() ? 0 : epochs.getLast().number())) {
            epochs.add(new Epoch(now(), number));
            say("epoch " + number);
        }
    }

    public synchronized void sawMemory(String node, long residentBytes) {
        memory.add(new Memory(now(), node, residentBytes));
    }

    public synchronized void result(String name, double from, Result.State state, String detail) {
        results.add(new Result(name, from, now(), state, detail));
        say(state + " " + name + ": " + detail);
    }

    /** A scenario that was asked for and skipped has shown nothing, so the run does not pass. */
    public synchronized boolean passed() {
        return results.stream().allMatch(result -> result.state() == Result.State.PASSED);
    }

    public synchronized List<Event> events() {
        return List.copyOf(events);
    }

    public synchronized List<Figures> figuresSince(double time) {
        return seconds.stream()
                .filter(second -> second.time() - second.figures().seconds() >= time)
                .map(Second::figures)
                .toList();
    }

    public synchronized List<Second> seconds() {
        return List.copyOf(seconds);
    }

    public synchronized List<Epoch> epochs() {
        return List.copyOf(epochs);
    }

    public synchronized List<Memory> memory() {
        return List.copyOf(memory);
    }

    public synchronized List<Result> results() {
        return List.copyOf(results);
    }
}
