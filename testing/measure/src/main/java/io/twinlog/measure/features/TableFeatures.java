package io.twinlog.measure.features;

import static io.twinlog.measure.features.Sheet.NONE;
import static io.twinlog.measure.features.TimedTable.GROUPS;
import static io.twinlog.measure.features.TimedTable.TEXT;
import static io.twinlog.measure.features.TimedTable.transaction;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.bench.load.TableLoader;
import io.twinlog.client.Mirror;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.measure.features.Stopwatch.Action;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The features that work on a whole table. They leave it full, and with an index. */
final class TableFeatures {
    static final IndexDefinition INDEX = new IndexDefinition("by_group", List.of("group"), false);
    private static final int HTTP_BATCH_ROWS = 500;
    private static final int INDEX_POLL_MS = 20;

    private final Ways ways;
    private final Twinlog db;
    private final Stopwatch watch;
    private final Sheet sheet;
    private final TimedTable table;
    private final String name;
    private final int rows;

    TableFeatures(Ways ways, Stopwatch watch, Sheet sheet, TimedTable table, int rows) {
        this.ways = ways;
        this.db = ways.db();
        this.watch = watch;
        this.sheet = sheet;
        this.table = table;
        this.name = table.name();
        this.rows = rows;
    }

    void time() throws IOException {
        timeLoading();
        timeListing();
        timeIndex();
    }

    private void timeLoading() throws IOException {
        TableLoader loader = new TableLoader(db, _ -> {});
        Action empty = () -> loader.createEmpty(List.of(table.definition()));
        Path file = Path.of(ways.file("in.jsonl"));
        try (Writer lines = Files.newBufferedWriter(file)) {
            for (int id = 0; id < rows; id++) {
                lines.append(TimedTable.row(id, TEXT)).append('\n');
            }
        }
        sheet.row(
                "Load every row",
                watch.time(
                        empty,
                        () -> loader.fill(
                                table.definition(),
                                0,
                                rows,
                                TEXT.length(),
                                null,
                                (row, id) -> row.add(id).add(id % GROUPS).add(TEXT))),
                watch.time(empty, this::loadOverHttp),
                watch.time(empty, () -> ways.command("import", name, file.toString())));
    }

    private void loadOverHttp() throws IOException {
        for (int first = 0; first < rows; first += HTTP_BATCH_ROWS) {
            ways.http("POST", "/v1/tx", transaction(table.puts(first, Math.min(rows, first + HTTP_BATCH_ROWS), TEXT)));
        }
    }

    private void timeListing() {
        Scan all = Scan.of(name).limit(Limits.SCAN_ROWS);
        sheet.row(
                "List every row",
                watch.time(() -> requireAll(db.reads()
                        .list(all)
                        .filter(row -> row.getString("text").equals(TEXT))
                        .count())),
                watch.time(this::listOverHttp),
                watch.time(() -> ways.command("export", name, ways.file("out.jsonl"))));
        sheet.row("The same, as text", NONE, NONE, watch.time(() -> ways.command("scan", name)));
        sheet.row("Export CSV", NONE, NONE, watch.time(() -> ways.command("export", name, ways.file("out.csv"))));
        sheet.row("Import CSV", NONE, NONE, watch.time(() -> ways.command("import", name, ways.file("out.csv"))));
        sheet.row("Fill a mirror", watch.time(this::fillMirror), NONE, NONE);
    }

    /** Keys are consecutive, so the next page's is known without parsing this one. */
    private void listOverHttp() throws IOException {
        for (int first = 0; first < rows; first += Limits.SCAN_ROWS) {
            String scan = table.step("scan", "'from':{'id':%d},'limit':%d".formatted(first, Limits.SCAN_ROWS));
            ways.http("POST", "/v1/tx", "{\"read\":\"local\",\"steps\":[" + scan + "]}");
        }
    }

    private void fillMirror() {
        try (Mirror mirror = db.mirror(name)) {
            requireAll(mirror.rows().size());
        }
    }

    private void requireAll(long found) {
        if (found != rows) {
            throw new IllegalStateException(name + " gave " + found + " rows, not " + rows);
        }
    }

    private void timeIndex() {
        Action drop = () -> {
            if (index().isPresent()) {
                db.tables().dropIndex(name, INDEX.name());
            }
        };
        sheet.row(
                "Build an index",
                watch.time(drop, () -> db.tables().createIndex(name, INDEX)),
                watch.time(drop, this::buildIndexOverHttp),
                watch.time(drop, () -> ways.command("index", "create", name, INDEX.name(), "--columns", "group")));
    }

    private void buildIndexOverHttp() throws IOException, InterruptedException {
        ways.http("PUT", "/v1/tables/" + name + "/indexes/" + INDEX.name(), "{\"columns\":[\"group\"]}");
        while (new String(ways.http("GET", "/v1/tables/" + name, ""), UTF_8).contains("\"building\"")) {
            Thread.sleep(INDEX_POLL_MS);
        }
    }

    private Optional<Index> index() {
        return db.tables().schema().table(name).index(INDEX.name());
    }
}
