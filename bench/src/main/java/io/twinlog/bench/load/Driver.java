package io.twinlog.bench.load;

import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a workload's lanes at a rate, and gathers their figures. */
public final class Driver implements AutoCloseable {
    public static final double FLAT_OUT = Double.POSITIVE_INFINITY;

    private static final long SECOND_NANOS = 1_000_000_000;
    private static final Duration POLL = Duration.ofMillis(2);
    private static final Duration EARLY_POLL = Duration.ofMillis(20);

    private final Function<Flow, GapMeter> gaps = eachFlow(_ -> new GapMeter());
    private final Findings failures = new Findings();
    private final Findings wrongAnswers;
    private final Duration deadline;
    private final LoadOptions options;
    private final List<Lane> lanes;
    private final LaneThreads crew;
    private volatile boolean stopping;

    /** What the store last did flat out, in calls a second. */
    private double peakRate;

    private RateSearch lastSearch = new RateSearch(List.of());

    /** The lanes start on their backlog at once. */
    public Driver(List<? extends Traffic> traffic, LoadOptions options, Findings wrongAnswers) {
        this.wrongAnswers = wrongAnswers;
        deadline = Duration.ofMillis(options.deadlineMs);
        this.options = options;
        lanes = IntStream.range(0, traffic.size())
                .mapToObj(number -> {
                    Traffic share = traffic.get(number);
                    return new Lane(number, share, options, gaps.apply(share.flow()), failures, wrongAnswers);
                })
                .toList();
        crew = new LaneThreads(lanes);
    }

    /** Asks once for each flow, and keeps the answers. */
    private static <T> Function<Flow, T> eachFlow(Function<Flow, T> make) {
        List<T> made = Stream.of(Flow.values()).map(make).toList();
        return flow -> made.get(flow.ordinal());
    }

    /** Every call that never succeeded, in any run or outside one. */
    public Findings failures() {
        return failures;
    }

    Findings wrongAnswers() {
        return wrongAnswers;
    }

    /** One example of each reason for which an attempt has failed. */
    public Map<ErrorCode, String> refusals() {
        Map<ErrorCode, String> all = new EnumMap<>(ErrorCode.class);
        lanes.forEach(lane -> lane.copyRefusalsTo(all));
        return all;
    }

    /** Returns once every call has its final answer. The listener gets each second's figures, on this thread. */
    public Figures run(double rate, Duration length, Consumer<Figures> eachSecond) {
        return run(rate, length, eachSecond, _ -> false);
    }

    /** The figures of the fastest whole run with p99 within the limit, or those of no run if none was. */
    public Figures findMax(double flatOutRate, double p99LimitMs, Duration length, Consumer<String> progress) {
        lastSearch = RateSearch.find(this, flatOutRate, p99LimitMs, length, progress);
        return lastSearch.best();
    }

    /** Every run of the last {@link #findMax}. */
    public List<RateSearch.Run> searchRuns() {
        return lastSearch.runs();
    }

    /** Like {@link #run}, for a rate past the store's capacity: what is still unsent at the end is dropped. */
    public Figures overload(double rate, Duration length, Consumer<Figures> eachSecond) {
        long start = System.nanoTime();
        return run(rate, length, eachSecond, _ -> System.nanoTime() - start >= length.toNanos());
    }

    /** The same, but cut short as soon as the main stream's total so far is hopeless. */
    Figures run(double rate, Duration length, Consumer<Figures> eachSecond, Predicate<RunCounts> hopeless) {
        StrainReading firstReading = new StrainReading(crew);
        StrainReading lastReading = firstReading;
        long start = System.nanoTime();
        long end = start + length.toNanos();
        Stream.of(Flow.values()).map(gaps).forEach(meter -> meter.start(start));
        crew.expect(rate);
        lanes.forEach(lane -> lane.begin(rate, start, length.toNanos(), flatOutWindow()));
        Function<Flow, RunCounts> total = eachFlow(_ -> new RunCounts());
        long secondStart = start;
        // The main stream is measured until its own last answer, even if a slow disk keeps another open.
        long mainEnd = start;
        boolean mainDone = false;
        for (boolean done = false; !done; ) {
            Waiting.sleep(end - System.nanoTime() > EARLY_POLL.toNanos() ? EARLY_POLL : POLL);
            long now = System.nanoTime();
            mainEnd = mainDone ? mainEnd : now;
            if (stopping || now - end >= 0) {
                end = Math.min(end, now);
                long last = end;
                lanes.forEach(lane -> lane.endAt(last));
                mainDone = lanes.stream().allMatch(lane -> lane.flow() != Flow.MAIN || lane.isDone());
                done = mainDone && lanes.stream().allMatch(Lane::isDone);
            }
            if (done || (now - secondStart >= SECOND_NANOS && Math.abs(end - now) > SECOND_NANOS / 10)) {
                Function<Flow, RunCounts> second = gather(secondStart, mainEnd, now);
                Stream.of(Flow.values()).forEach(flow -> total.apply(flow).add(second.apply(flow)));
                RunCounts mainSecond = second.apply(Flow.MAIN);
                StrainReading reading = new StrainReading(crew);
                if (mainSecond.nanos > 0) {
                    eachSecond.accept(Figures.of(rate, second, reading.since(lastReading)));
                }
                lastReading = reading;
                if (rate == FLAT_OUT && !done) {
                    peakRate = mainSecond.committed / mainSecond.seconds();
                    lanes.forEach(lane -> lane.keepOpen(flatOutWindow()));
                }
                secondStart = now;
                if (hopeless.test(total.apply(Flow.MAIN))) {
                    end = Math.min(end, now);
                    lanes.forEach(Lane::cancel);
                }
            }
        }
        stopping = false;
        crew.expect(0);
        return Figures.of(rate, total, lastReading.since(firstReading));
    }

    /** For each lane that has arrivals. */
    private int flatOutWindow() {
        return options.peakInFlightAt(peakRate) / (options.oneKey ? 1 : options.lanes());
    }

    private Function<Flow, RunCounts> gather(long from, long mainEnd, long now) {
        return eachFlow(flow -> gather(flow, from, flow == Flow.MAIN ? mainEnd : now));
    }

    private RunCounts gather(Flow flow, long from, long now) {
        RunCounts sum = new RunCounts();
        sum.nanos = Math.max(0, now - from);
        for (Lane lane : lanes) {
            if (lane.flow() == flow) {
                lane.moveTallyTo(sum);
                sum.maxGapNanos = Math.max(sum.maxGapNanos, gaps.apply(flow).takeLongest(now));
            }
        }
        return sum;
    }

    /** When the main stream last got an answer, by {@link System#nanoTime}. */
    public long lastAnswerNanos() {
        return gaps.apply(Flow.MAIN).lastNanos();
    }

    /** Ends the current run early, from any thread. */
    public void stop() {
        stopping = true;
    }

    /** Waits until no call is open and no backlog is left. Each second the listener hears how much has been done. */
    public void settle(LongConsumer progress) {
        long first = backlogDone();
        long done = first;
        long lastProgress = System.nanoTime();
        while (!Waiting.until(() -> lanes.stream().allMatch(Lane::isSettled), Duration.ofSeconds(1))) {
            if (backlogDone() > done) {
                done = backlogDone();
                lastProgress = System.nanoTime();
            } else if (System.nanoTime() - lastProgress
                    > deadline.plusSeconds(1).toNanos()) {
                throw new IllegalStateException(
                        "the store took nothing for " + deadline.toSeconds() + " s: " + failures.examples());
            }
            progress.accept(done - first);
        }
    }

    public boolean hasBacklog() {
        return lanes.stream().anyMatch(Lane::hasBacklog);
    }

    private long backlogDone() {
        return lanes.stream().mapToLong(Lane::backlogDone).sum();
    }

    @Override
    public void close() {
        crew.close();
    }
}
