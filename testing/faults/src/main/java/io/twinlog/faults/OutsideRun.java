package io.twinlog.faults;

import io.twinlog.bench.load.Clients.Placement;
import io.twinlog.bench.load.Figures;
import io.twinlog.checker.history.History;
import io.twinlog.checker.history.Seating;
import io.twinlog.client.Twinlog;
import io.twinlog.faults.report.Chronicle;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Loads and judges a cluster that somebody else runs, and harms. */
final class OutsideRun {
    private OutsideRun() {}

    static void run(List<String> seats, @Nullable Path faultLog, FaultOptions options, Chronicle chronicle)
            throws IOException {
        FaultLog.parse(read(faultLog), seats);
        History history = new History();
        history.add(new Seating(seats, Long.MIN_VALUE, Long.MAX_VALUE));
        try (Load load = new Load(() -> Twinlog.options(seats), Placement.ANYWHERE, options, chronicle, history)) {
            chronicle.say("recording");
            double end = chronicle.now() + options.seconds;
            while (chronicle.now() < end && !FaultLog.endsTheRun(read(faultLog))) {
                Waiting.sleep(Duration.ofSeconds(1));
                List<Figures> latest = chronicle.figuresSince(chronicle.now() - 2);
                if (!latest.isEmpty()) {
                    Figures second = latest.getLast();
                    chronicle.say("%s   disk gap %.0f ms"
                            .formatted(second.summary(), second.disk().maxGapMs()));
                }
            }
            load.finish();
            FaultLog.parse(read(faultLog), seats).copyTo(chronicle, history);
            load.judgeHistory();
        }
    }

    private static List<String> read(@Nullable Path faultLog) throws IOException {
        return faultLog == null ? List.of() : Files.readAllLines(faultLog);
    }
}
