package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Trial;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ColumnType;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A million rows expire at one moment, beside the wave. Its figures cover only the time in which they go. It is done twice,
 * since the nodes compile the code for it during the first.
 */
final class MassExpiry {
    private static final String TABLE = "expiring";
    private static final int ROWS = 1_000_000;
    private static final int ROWS_PER_CALL = 250;
    private static final int CALLS_AT_ONCE = 8;
    private static final Duration LOADING = Duration.ofSeconds(8);
    private static final Duration MARGIN = Duration.ofMillis(100);

    private MassExpiry() {}

    static Figures measure(Trial trial) {
        trial.wave();
        try (Twinlog db = trial.client().connect()) {
            db.tables()
                    .create(memoryTable(TABLE)
                            .key("id", ColumnType.INT64)
                            .column("filler", ColumnType.BYTES)
                            .unordered());
            Figures first = expire(trial, db, "goneMs");
            trial.note("againP99Ms", expire(trial, db, "goneAgainMs").p99Ms());
            return first;
        }
    }

    private static Figures expire(Trial trial, Twinlog db, String figure) {
        long due = System.nanoTime() + LOADING.toNanos();
        load(db, due);
        Waiting.sleep(Duration.ofNanos(Math.max(0, due - System.nanoTime() - MARGIN.toNanos())));
        return trial.during(MARGIN, () -> {
            // The row that expires last is read, since a scan of the emptying table would be a load of its own.
            long gone = trial.await(
                    "the rows to expire", () -> db.get(TABLE, with("id", -1)).isEmpty());
            trial.noteMillis(figure, due, gone);
            trial.await("an empty table", () -> db.reads().count(Scan.of(TABLE)) == 0);
        });
    }

    private static void load(Twinlog db, long due) {
        Steps steps = new Steps();
        for (int row = 0; row < ROWS_PER_CALL; row++) {
            steps.put(TABLE, with("id", arg(2 + row)).and("filler", arg(1)))
                    .ttlMillis(arg(0))
                    .quiet();
        }
        Prepared put = steps.prepare();
        for (int first = 0; first < ROWS; first += CALLS_AT_ONCE * ROWS_PER_CALL) {
            int start = first;
            CompletableFuture.allOf(IntStream.range(0, CALLS_AT_ONCE)
                            .mapToObj(call -> db.runAsync(put, arguments(start + call * ROWS_PER_CALL, due)))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
        Steps last = new Steps();
        last.put(TABLE, with("id", -1))
                .ttl(Duration.ofNanos(due - System.nanoTime()).plusMillis(50));
        db.run(last);
    }

    private static Arguments arguments(int first, long due) {
        Arguments arguments =
                new Arguments().add((due - System.nanoTime()) / 1_000_000).add(new byte[100]);
        IntStream.range(first, first + ROWS_PER_CALL).forEach(arguments::add);
        return arguments;
    }
}
