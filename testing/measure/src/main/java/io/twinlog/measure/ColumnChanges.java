package io.twinlog.measure;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Trial;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Adds, renames and drops a column of a memory table and of a disk table, while the wave uses both. */
final class ColumnChanges {
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final List<TableChange> CHANGES = List.of(
            TableChange.NONE.add("tier", ColumnType.INT64, Value.of(7)),
            TableChange.NONE.rename("tier", "level"),
            TableChange.NONE.drop("level"));

    private ColumnChanges() {}

    static Figures measure(Trial trial) {
        String prefix = Objects.requireNonNullElse(trial.options.tablePrefix, "wave_");
        trial.wave();
        try (Twinlog db = trial.client().connect()) {
            db.tables().schema();
            return trial.during(PAUSE, () -> {
                long slowest = 0;
                for (String table : List.of("connections", "users")) {
                    for (TableChange change : CHANGES) {
                        long began = System.nanoTime();
                        db.tables().change(prefix + table, change);
                        slowest = Math.max(slowest, System.nanoTime() - began);
                        Waiting.sleep(PAUSE);
                    }
                }
                trial.noteMillis("slowestChangeMs", 0, slowest);
            });
        }
    }
}
