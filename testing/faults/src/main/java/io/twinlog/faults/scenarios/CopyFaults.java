package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.faults.stage.LogTail;
import io.twinlog.faults.stage.Stage;
import java.util.List;
import java.util.regex.Pattern;

/** A joiner loses the node that it is copying from. */
final class CopyFaults {
    private static final int TRIES = 3;
    private static final long BEYOND_THE_DISK_LOG_BYTES = 128 << 20;

    static final List<Scenario> ALL = List.of(
            Scenario.of("memory-source-dies", "during a copy of the memory tables", CopyFaults::memory),
            Scenario.of("disk-source-dies", "during a copy of the disk tables", CopyFaults::disk));

    private CopyFaults() {}

    private static void memory(Stage stage) {
        killSource(stage, LogTail.MEMORY_COPY, false);
    }

    private static void disk(Stage stage) {
        stage.floodDisk(BEYOND_THE_DISK_LOG_BYTES);
        killSource(stage, LogTail.DISK_COPY, true);
    }

    /** A small copy can finish before the kill lands. That is a miss, and is tried again. */
    private static void killSource(Stage stage, Pattern copyBegins, boolean wipe) {
        for (int tries = 1; tries <= TRIES; tries++) {
            List<String> joiner = stage.followers(1);
            stage.nodes().kill(joiner);
            if (wipe) {
                stage.disks().wipe(joiner.getFirst());
            }
            LogTail log = stage.logFromNow(joiner.getFirst());
            stage.nodes().start(joiner);
            stage.await(() -> !log.find(copyBegins).isEmpty(), joiner + " took no copy");
            String source = log.find(copyBegins).getFirst();
            stage.nodes()
                    .kill(stage.seats().stream()
                            .filter(seat -> source.equals(seat)
                                    || source.equals(stage.nodes().spec(seat).seat()))
                            .toList());
            boolean inTime = wipe || log.find(LogTail.MEMORY_COPIED).isEmpty();
            stage.awaitReady(joiner);
            if (inTime && (!wipe || log.find(copyBegins).size() > 1)) {
                stage.note("copies begun from " + log.find(copyBegins));
                return;
            }
            stage.repair();
        }
        expect(false, "each copy ended before its source did; run with more data");
    }
}
