package io.twinlog.measure.features;

import static io.twinlog.client.Columns.with;
import static io.twinlog.measure.features.Sheet.NONE;
import static io.twinlog.measure.features.TimedTable.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.measure.features.Stopwatch.Action;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.TableChange;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.ProgramReader;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/** Transactions and watches, on the full table that {@link TableFeatures} leaves. */
final class RowFeatures {
    private final Ways ways;
    private final Twinlog db;
    private final Stopwatch watch;
    private final Sheet sheet;
    private final TimedTable table;

    RowFeatures(Ways ways, Stopwatch watch, Sheet sheet, TimedTable table) {
        this.ways = ways;
        this.db = ways.db();
        this.watch = watch;
        this.sheet = sheet;
        this.table = table;
    }

    void time() throws IOException {
        String get = table.step("get", "'key':{'id':0}");
        transaction("Put 100 B", table.puts(0, 1, TEXT));
        transaction("Get 100 B", get);
        transaction("The same, from any node", get, "\"read\":\"local\",", db.reads()::run);
        transaction("The same, stale", get, "\"read\":\"stale\",", db.staleReads()::run);
        for (int kibibytes : new int[] {100, 1024}) {
            transaction("Put %,d KiB".formatted(kibibytes), table.puts(0, 1, "x".repeat(kibibytes << 10)));
            transaction("Get %,d KiB".formatted(kibibytes), get);
        }
        for (int rows : new int[] {1000, 10_000}) {
            transaction("Put %,d rows".formatted(rows), table.puts(0, rows, TEXT));
        }
        for (int rows : new int[] {10, 1000, 10_000}) {
            transaction("Scan %,d rows".formatted(rows), table.step("scan", "'limit':" + rows));
        }
        for (int rows : new int[] {10, 1000}) {
            String fields = "'index':'%s','limit':%d".formatted(TableFeatures.INDEX.name(), rows);
            transaction("Scan %,d by the index".formatted(rows), table.step("scan", fields));
        }
        for (int rows : new int[] {1000, 10_000}) {
            transaction("Count %,d rows".formatted(rows), table.step("count", "'to':{'id':%d}".formatted(rows)));
        }
        sheet.row(
                "Count every row",
                watch.time(() -> db.reads().count(Scan.of(table.name()))),
                NONE,
                watch.time(() -> ways.command("count", table.name())));
        for (int rows : new int[] {1, 1000}) {
            keyed("Put %,d with an idempotency key".formatted(rows), table.puts(0, rows, TEXT));
        }
        sheet.row("Interactive: read, then write", watch.time(this::readThenWrite), NONE, NONE);
        watched("Put 1 row, until watched", 1);
        watched("Put 10,000 rows, until watched", 10_000);
        renameColumn();
        for (int rows : new int[] {1, 1000, 10_000}) {
            String puts = table.puts(0, rows, TEXT).replace("\"quiet\"", "\"ttlMs\":3600000,\"quiet\"");
            transaction("Put %,d with a time to live".formatted(rows), puts);
        }
    }

    private void keyed(String feature, String steps) throws IOException {
        String json = TimedTable.transaction(steps);
        Path file = Files.writeString(Path.of(ways.file("tx.json")), json);
        sheet.row(
                feature,
                watch.time(throughJava(
                        steps,
                        (program, arguments) -> db.keyed(newKey(), new byte[0]).run(program, arguments))),
                watch.time(() -> ways.http("POST", "/v1/tx", json, Map.of("Idempotency-Key", newKey()))),
                watch.time(() -> ways.command("tx", file.toString(), "--json", "--idempotency-key", newKey())));
    }

    private static String newKey() {
        return UUID.randomUUID().toString();
    }

    /** An add or a drop is the same work, but could be repeated only 256 times. */
    private void renameColumn() {
        String name = table.name();
        db.tables().change(name, TableChange.NONE.add("a", ColumnType.INT64).add("b", ColumnType.INT64));
        sheet.row(
                "Change columns",
                watch.time(() -> db.tables()
                        .change(name, TableChange.NONE.rename("a", "b").rename("b", "a"))),
                watch.time(() -> ways.patch("/v1/tables/" + name, "{\"rename\":{\"a\":\"b\",\"b\":\"a\"}}")),
                watch.time(() -> ways.command("table", "change", name, "--rename", "a=b,b=a")));
    }

    private void readThenWrite() {
        db.transact(tx -> {
            long group =
                    tx.getForUpdate(table.name(), with("id", 1)).orElseThrow().getLong("group");
            return tx.update(table.name(), with("id", 1).and("group", group + 1));
        });
    }

    private void transaction(String feature, String steps) throws IOException {
        transaction(feature, steps, "", db::run);
    }

    private void transaction(String feature, String steps, String fields, BiFunction<Prepared, Arguments, Result> run)
            throws IOException {
        String json = "{" + fields + "\"steps\":[" + steps + "]}";
        Path file = Files.writeString(Path.of(ways.file("tx.json")), json);
        sheet.row(
                feature,
                watch.time(throughJava(steps, run)),
                watch.time(() -> ways.http("POST", "/v1/tx", json)),
                watch.time(() -> ways.command("tx", file.toString(), "--json")));
    }

    /** The program is prepared beforehand. Encoding its arguments and decoding its rows are timed. */
    private Action throughJava(String steps, BiFunction<Prepared, Arguments, Result> run) {
        ProgramReader.Parsed parsed =
                ProgramReader.read(Json.parse("[" + steps + "]"), db.tables().schema());
        Prepared program = Prepared.of(parsed.program());
        return () -> {
            for (StepResult result :
                    run.apply(program, Arguments.of(parsed.arguments())).steps()) {
                if (result instanceof StepResult.Rows page) {
                    page.rows().forEach(row -> row.columns());
                } else if (result instanceof StepResult.OneRow one && one.row() != null) {
                    one.row().columns();
                }
            }
        };
    }

    /** The writer is always the Java client, so that only the watcher differs. */
    private void watched(String feature, int rows) throws IOException {
        Action put = throughJava(table.puts(0, rows, TEXT), db::run);
        Semaphore heard = new Semaphore(0);
        String java;
        try (Watch _ = db.watch(table.name(), event -> {
            if (event instanceof WatchEvent.Changes batch) {
                heard.release(batch.changes().size());
            }
        })) {
            java = watch.time(() -> {
                put.run();
                heard.acquire(rows);
            });
        }
        String http = timeLines(ways.httpStream("GET", "/v1/watch?table=" + table.name(), ""), put, rows);
        Process watcher = ways.process("watch", table.name()).start();
        try {
            sheet.row(feature, java, http, timeLines(watcher.getInputStream(), put, rows));
        } finally {
            watcher.destroy();
        }
    }

    private String timeLines(InputStream stream, Action put, int rows) throws IOException {
        try (BufferedReader lines = new BufferedReader(new InputStreamReader(stream, UTF_8))) {
            // The first line says that the watch has begun.
            nextLine(lines);
            return watch.time(() -> {
                put.run();
                for (int left = rows; left > 0; ) {
                    left -= nextLine(lines).startsWith("{\"type\":\"put\"") ? 1 : 0;
                }
            });
        }
    }

    private static String nextLine(BufferedReader lines) throws IOException {
        String line = lines.readLine();
        if (line == null) {
            throw new EOFException("the watch ended");
        }
        return line;
    }
}
