package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.faults.report.Chronicle;
import io.twinlog.faults.stage.LogTail;
import io.twinlog.faults.stage.Stage;
import java.util.List;

/** A long run with no fault but one restart. Memory must stay bounded and level, and disk commits must not pause. */
final class Churn {
    private static final long MOST_RESIDENT_BYTES = 2L << 30;
    /** Of the last third of the run over the middle one. */
    private static final double MOST_GROWTH = 1.05;

    private static final double LONGEST_DISK_PAUSE_MS = 1_000;

    private Churn() {}

    static Scenario lasting(int seconds) {
        return Scenario.of("churn", "--seconds of load, and one restart", stage -> run(stage, seconds / 3.0));
    }

    private static void run(Stage stage, double third) {
        Chronicle chronicle = stage.chronicle();
        double start = chronicle.now();
        List<String> restarted = stage.followers(1);
        long registration = registration(stage);
        stage.pass(2 * third);
        restart(stage, restarted.getFirst());
        stage.pass(third);

        long peak = peak(chronicle, stage.seats(), start, chronicle.now());
        long middle = peak(chronicle, stage.others(restarted), start + third, start + 2 * third);
        long last = peak(chronicle, stage.others(restarted), start + 2 * third, chronicle.now());
        double diskPause = chronicle.figuresSince(start).stream()
                .mapToDouble(one -> one.disk().maxGapMs())
                .reduce(0, Math::max);
        long failovers = registration(stage) - registration;
        stage.note(
                "resident at most %,d MB: %,d MB in the middle third, %,d MB in the last; disk commits paused at most %.0f ms; %d failovers"
                        .formatted(peak >> 20, middle >> 20, last >> 20, diskPause, failovers));
        expect(peak <= MOST_RESIDENT_BYTES, "a process passed 2 GB");
        expect(last <= middle * MOST_GROWTH, "memory is not level");
        expect(diskPause <= LONGEST_DISK_PAUSE_MS, "disk commits paused");
        expect(failovers == 0, "the lock manager changed with no cause");
    }

    private static long registration(Stage stage) {
        return stage.status(stage.lockManager().getFirst())
                .at("/lockManager/registration")
                .asLong();
    }

    private static void restart(Stage stage, String node) {
        LogTail log = stage.logFromNow(node);
        double start = stage.chronicle().now();
        stage.nodes().restart(List.of(node));
        stage.awaitReady(List.of(node));
        int copies = log.find(LogTail.MEMORY_COPY).size();
        stage.note(
                "%s was ready again in %.1f s".formatted(node, stage.chronicle().now() - start));
        expect(copies <= 1, node + " began " + copies + " copies");
    }

    private static long peak(Chronicle chronicle, List<String> nodes, double from, double until) {
        return chronicle.memory().stream()
                .filter(sample -> nodes.contains(sample.node()) && sample.time() >= from && sample.time() <= until)
                .mapToLong(Chronicle.Memory::residentBytes)
                .max()
                .orElseThrow(() -> new IllegalStateException("no process's memory was measured"));
    }
}
