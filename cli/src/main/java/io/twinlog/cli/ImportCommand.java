package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.ValueJson;
import java.io.IOException;
import java.io.InputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = {
            "Put rows from JSON Lines or CSV into a table, in order.",
            "It stops at the first bad row; the rows before that one are then in the table."
        })
final class ImportCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    String tableName = "";

    @Parameters(index = "1", arity = "0..1", paramLabel = "FILE", description = "Default: standard input.")
    String file = STANDARD_STREAM;

    @Option(names = "--insert", description = "Stop at a row that exists, instead of replacing it.")
    boolean insert;

    @Mixin
    FileFormat format = new FileFormat();

    @Override
    int run(Twinlog db) throws IOException {
        Table table = db.tables().schema().table(tableName);
        // A reset half way would otherwise leave the later rows alone in the table, and report success.
        Twinlog tied = table.definition().storage() == Storage.MEMORY ? db.inEpoch(db.epoch()) : db;
        RowLoader loader = new RowLoader(tied, table, insert);
        try (InputStream in = open(file);
                Progress _ = new Progress(() -> Words.count(loader.loaded(), "row") + " imported")) {
            RowSource rows = format.isCsv(file) ? new CsvRows(in, format.csv(), table) : new RowSource.JsonLines(in);
            while (loadNext(rows, table, loader)) {}
            loader.finish();
        }
        return report(
                Json.object(json -> json.writeNumberField("rows", loader.loaded())),
                Words.count(loader.loaded(), "row") + " imported");
    }

    private static boolean loadNext(RowSource rows, Table table, RowLoader loader) throws IOException {
        RowLoader.Line next;
        try {
            Input row = rows.next();
            if (row == null) {
                return false;
            }
            next = RowLoader.Line.of(rows.line(), ValueJson.readColumns(row, table), table);
        } catch (Failure failure) {
            loader.finish();
            throw loader.stoppedAt(rows.line(), failure.code(), failure.getMessage());
        }
        loader.add(next);
        return true;
    }
}
