package io.twinlog.faults;

import io.twinlog.bench.NodeComparison;
import io.twinlog.bench.load.Clients.Placement;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.wave.Wave;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.checker.Checker;
import io.twinlog.checker.Report;
import io.twinlog.checker.history.History;
import io.twinlog.checker.history.Transaction;
import io.twinlog.checker.history.Verdict;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.faults.report.Chronicle;
import io.twinlog.faults.report.Chronicle.Result.State;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.workload.Scheduler;
import io.twinlog.workload.Workload;
import io.twinlog.workload.WorkloadSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The wave, which checks its own answers, and beside it the recorded workload, which the checker judges. */
final class Load implements AutoCloseable {
    private static final int CLIENTS = 4;
    private static final int ACTORS = 16;
    private static final Duration UNTIL_STOPPED = Duration.ofDays(7);
    private static final Duration WORKLOAD_LIMIT = Duration.ofMinutes(4);
    /** A median above this means that the wave is still working off what a fault held up. */
    private static final double STEADY_MEDIAN_MS = 100;

    /** So much looks like a slow cluster. It excuses nothing. */
    private static final double NOTABLE_STEAL = 0.2;

    private final Chronicle chronicle;
    private final History history;
    private final Wave wave;
    private final Supplier<Options> cluster;
    private final CompletableFuture<Void> waveRun;
    private final List<Twinlog> clients;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("workload").daemon().factory());
    private final CompletableFuture<Boolean> crash = new CompletableFuture<>();
    private final Workload workload;

    /**
     * Returns once both run.
     *
     * @param recorded where the recorded workload's clients stand
     */
    Load(Supplier<Options> cluster, Placement recorded, FaultOptions options, Chronicle chronicle, History history) {
        this.chronicle = chronicle;
        this.history = history;
        this.cluster = cluster;
        WaveOptions sizes = options.wave;
        wave = Wave.load(cluster, sizes, chronicle::say);
        waveRun = CompletableFuture.runAsync(
                () -> wave.driver().run(options.rate, UNTIL_STOPPED, figures -> {
                    chronicle.second(figures);
                    if (figures.strain().stolen() >= NOTABLE_STEAL) {
                        chronicle.say("the host took %.0f%% of this machine's processor time"
                                .formatted(100 * figures.strain().stolen()));
                    }
                }),
                Thread.ofPlatform().name("wave").daemon()::start);
        // Clients with a short deadline meet unknown outcomes; those with a long one ride failovers out.
        clients = IntStream.range(0, CLIENTS)
                .mapToObj(number ->
                        recorded.connect(cluster.get().timeout(Duration.ofSeconds(Math.powExact(3, number))), number))
                .toList();
        clients.getFirst().onNewEpoch(chronicle::sawEpoch);
        WorkloadSettings settings = new WorkloadSettings(
                "check" + sizes.seed + "_",
                ACTORS,
                Duration.ofSeconds(ACTORS).dividedBy(options.recordedRate),
                EnumSet.allOf(WorkloadSettings.Feature.class));
        workload = new Workload(clients.reversed(), new RealScheduler(), history, settings, sizes.seed);
        await(workload::start);
        chronicle.sawEpoch(wave.epoch());
    }

    private void await(Consumer<Runnable> work) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        work.accept(() -> done.complete(true));
        CompletableFuture.anyOf(done, crash)
                .orTimeout(WORKLOAD_LIMIT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    long recordedCommits() {
        return workload.committed();
    }

    /** Calls of the wave that got no answer by their deadline. */
    Findings failures() {
        return wave.driver().failures();
    }

    Findings wrongAnswers() {
        return wave.wrongAnswers();
    }

    /** Whether every device is in, and a whole second since that time kept up with the arrivals. */
    boolean steadySince(double time) {
        var seconds = chronicle.figuresSince(time);
        return wave.everyDeviceIsIn()
                && !seconds.isEmpty()
                && seconds.getLast().committed() > 0
                && seconds.getLast().p50Ms() < STEADY_MEDIAN_MS;
    }

    /** Compares the nodes under load, stops the load, and reads everything once more. The cluster must be whole. */
    void finish() {
        compareNodes();
        double start = chronicle.now();
        wave.driver().stop();
        waveRun.join();
        await(workload::finish);
        wave.verify();
        Findings wrong = wave.wrongAnswers();
        long committed = chronicle.seconds().stream()
                .mapToLong(second -> second.figures().committed())
                .sum();
        String summary = "%,d transactions, %,d wrong answers, %,d failed, %s"
                .formatted(committed, wrong.count(), failures().count(), new TreeMap<>(wave.notes()));
        chronicle.result(
                "wave",
                start,
                wrong.count() + failures().count() == 0 ? State.PASSED : State.FAILED,
                lines(summary, wrong.examples()));
    }

    private void compareNodes() {
        double start = chronicle.now();
        VerifyReport report = NodeComparison.run(cluster.get());
        long rows = report.tables().stream()
                .mapToLong(VerifyReport.TableResult::rows)
                .sum();
        chronicle.result(
                "verify",
                start,
                report.flawless() ? State.PASSED : State.FAILED,
                report.flawless()
                        ? "%,d rows and index entries are the same on %d nodes"
                                .formatted(rows, report.nodes().size())
                        : report.nodes().toString());
    }

    /** The record of faults must be complete. */
    void judgeHistory() {
        double start = chronicle.now();
        Report report = Checker.check(history);
        Map<Verdict, Long> verdicts = history.transactions().stream()
                .map(Transaction::call)
                .collect(Collectors.groupingBy(call -> call.verdict(), TreeMap::new, Collectors.counting()));
        List<String> problems = new ArrayList<>(workload.problems());
        problems.addAll(Coverage.gaps(history, workload.committed()));
        boolean passed = report.passed() && problems.isEmpty();
        chronicle.result(
                "history", start, passed ? State.PASSED : State.FAILED, lines(verdicts + ", " + report, problems));
    }

    private static String lines(String first, List<String> more) {
        return Stream.concat(Stream.of(first), more.stream()).collect(Collectors.joining("\n"));
    }

    @Override
    public void close() {
        wave.driver().stop();
        wave.close();
        clients.forEach(Twinlog::close);
    }

    private final class RealScheduler implements Scheduler {
        @Override
        public long nanoTime() {
            return chronicle.nanos();
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            var _ = thread.schedule(() -> runOrCrash(task), delayNanos, TimeUnit.NANOSECONDS);
        }

        private void runOrCrash(Runnable task) {
            try {
                task.run();
            } catch (RuntimeException e) {
                crash.completeExceptionally(e);
            }
        }
    }
}
