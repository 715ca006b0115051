package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.launcher.command.Progress;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Step;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.ValueJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = {
            "Write rows from JSON Lines, a JSON array or CSV into a table, in order.",
            "In a row that exists, the columns that the file lacks keep their values.",
            "It stops at the first bad row; the rows before that one are then in the table."
        })
final class ImportCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    String tableName = "";

    @Parameters(index = "1", arity = "0..1", paramLabel = "FILE", description = "Default: standard input.")
    String file = STANDARD_STREAM;

    @Option(names = "--insert", description = "Stop at a row that exists, instead of changing it.")
    boolean insert;

    @Option(
            names = "--replace",
            description = "Replace whole rows: the columns that the file lacks get their defaults, or null.")
    boolean replace;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "Of a file with no byte order mark, such as windows-1252. Default: UTF-8.")
    Charset encoding = StandardCharsets.UTF_8;

    @Mixin
    FileFormat format = new FileFormat();

    @Override
    int run(Twinlog db) throws IOException {
        Table table = db.tables().schema().table(tableName);
        // A reset half way would otherwise leave the later rows alone in the table, and report success.
        Twinlog tied = table.definition().storage() == Storage.MEMORY ? db.inEpoch(db.epoch()) : db;
        RowLoader loader = new RowLoader(tied, table, operationForPartialRows());
        try (InputStream in = open(file);
                Progress _ = new Progress(() -> Words.count(loader.loaded(), "row") + " imported")) {
            RowSource rows = rowsOf(new FileText(in, encoding), table);
            while (loadNext(rows, table, loader)) {}
            loader.finish();
        }
        requireSameTable(db, table);
        return report(
                Json.object(json -> {
                    json.writeNumberField("rows", loader.loaded());
                    if (loader.repeatedKeys.count() > 0) {
                        json.writeNumberField("repeatedKeys", loader.repeatedKeys.count());
                    }
                }),
                Words.count(loader.loaded(), "row") + " imported" + loader.repeatedKeys.remark());
    }

    private Step.RowOperation operationForPartialRows() {
        if (insert && replace) {
            throw ErrorCode.BAD_REQUEST.failure("--insert contradicts --replace");
        }
        return insert ? Step.RowOperation.INSERT : replace ? Step.RowOperation.PUT : Step.RowOperation.UPSERT;
    }

    private RowSource rowsOf(FileText text, Table table) throws IOException {
        if (format.isCsv(file)) {
            return new CsvRows(text, format, FileFormat.usualDelimiter(file), table);
        }
        String start = text.peekFirstLine().strip();
        return start.startsWith("[") || start.equals("{") ? new JsonDocumentRows(text) : new JsonLineRows(text);
    }

    private static boolean loadNext(RowSource rows, Table table, RowLoader loader) throws IOException {
        RowLoader.Line next;
        try {
            Input row = rows.next();
            if (row == null) {
                return false;
            }
            Map<String, Value> given = ValueJson.readColumns(row.without(TimeLeft.COLUMN.name()), table);
            Input timeLeft = row.optional(TimeLeft.COLUMN.name());
            if (timeLeft != null) {
                given.put(Table.TTL, ValueJson.read(timeLeft, TimeLeft.COLUMN.type()));
            }
            next = RowLoader.Line.of(rows.line(), given, table);
        } catch (Failure failure) {
            loader.finish();
            throw loader.stoppedAt(rows.line(), failure.code(), failure.getMessage());
        }
        loader.add(next);
        return true;
    }
}
