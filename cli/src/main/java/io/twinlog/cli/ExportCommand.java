package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.command.Progress;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.ValueJson;
import io.twinlog.server.storage.Folders;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        description = {
            "Write a table's rows as JSON Lines or CSV.",
            "Rows that change meanwhile may be old or new; for one point in time, use backup."
        })
final class ExportCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    String tableName = "";

    @Parameters(index = "1", arity = "0..1", paramLabel = "FILE", description = "Default: standard output.")
    String file = STANDARD_STREAM;

    @Mixin
    FileFormat format = new FileFormat();

    private final AtomicLong written = new AtomicLong();

    private interface RowWriter {
        void write(List<Value> bySlot, Value timeLeft) throws IOException;
    }

    @Override
    int run(Twinlog db) throws IOException {
        Table table = db.tables().schema().table(tableName);
        try (Progress _ = new Progress(() -> Words.count(written.get(), "row") + " exported")) {
            if (file.equals(STANDARD_STREAM)) {
                export(db, table, out);
                return ExitCodes.OK;
            }
            exportToFile(db, table, Path.of(file));
        }
        return report(
                Json.object(json -> json.writeNumberField("rows", written.get())),
                Words.count(written.get(), "row") + " exported");
    }

    /** A failed export leaves neither a short file that looks whole nor a damaged older one. */
    private void exportToFile(Twinlog db, Table table, Path target) throws IOException {
        if (Files.exists(target) && !Files.isRegularFile(target)) {
            throw ErrorCode.BAD_REQUEST.failure(target + " is not a regular file; leave FILE out and use a pipe");
        }
        Path partial =
                Files.createTempFile(target.toAbsolutePath().getParent(), target.getFileName() + ".", ".partial");
        partial.toFile().deleteOnExit();
        try {
            try (OutputStream to = Files.newOutputStream(partial)) {
                export(db, table, to);
            }
            Folders.sync(partial);
            Folders.rename(partial, target);
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    private void export(Twinlog db, Table table, OutputStream to) throws IOException {
        TimeLeft timeLeft = new TimeLeft(db, table);
        if (format.isCsv(file)) {
            Writer text = new BufferedWriter(new OutputStreamWriter(to, UTF_8));
            CSVPrinter csv = format.csv(FileFormat.usualDelimiter(file)).print(text);
            List<String> columns = TextValues.columnNames(table);
            int width = columns.size() + (timeLeft.isExported() ? 1 : 0);
            csv.printRecord(Stream.concat(columns.stream(), Stream.of(TimeLeft.COLUMN.name()))
                    .limit(width)
                    .toList());
            forEachRow(db, table, timeLeft, (row, left) -> {
                Stream<Value> values = columns.stream().map(column -> table.valueAt(row, table.slotOf(column)));
                csv.printRecord(Stream.concat(values, Stream.of(left))
                        .limit(width)
                        .map(ExportCommand::cell)
                        .toList());
            });
            csv.flush();
        } else {
            try (JsonGenerator json = Json.generator(to).setRootValueSeparator(null)) {
                forEachRow(db, table, timeLeft, (row, left) -> {
                    json.writeStartObject();
                    ValueJson.writeRowFields(table, row, json);
                    if (left instanceof Value.Int64(long millis)) {
                        json.writeNumberField(TimeLeft.COLUMN.name(), millis);
                    }
                    json.writeEndObject();
                    json.writeRaw('\n');
                });
            }
        }
    }

    private static @Nullable String cell(Value value) {
        String text = TextValues.toText(value);
        boolean isNumber = value instanceof Value.Int64 || value instanceof Value.Float64;
        return text == null || isNumber ? text : Formulas.escape(text);
    }

    private void forEachRow(Twinlog db, Table table, TimeLeft timeLeft, RowWriter writer) throws IOException {
        Iterator<Row> rows =
                db.reads().list(Scan.of(tableName).limit(Limits.SCAN_ROWS)).iterator();
        while (rows.hasNext()) {
            Row row = rows.next();
            writer.write(valuesAsOf(table, row), timeLeft.of(row));
            if (written.incrementAndGet() % Limits.SCAN_ROWS == 0) {
                flush();
            }
        }
        requireSameTable(db, table);
    }
}
