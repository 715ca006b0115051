package io.twinlog.cli;

import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.server.json.ValueJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        description = {
            "List rows in the order of the key or of an index.",
            "Each page is a transaction of its own. With --json, each row is one line."
        })
final class ScanCommand extends RangeCommand {
    private static final int ROWS_PER_FLUSH = 200;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many rows. Default: all.")
    long limit = Long.MAX_VALUE;

    @Option(names = "--descending", description = "Begin with the highest row.")
    boolean descending;

    @Option(names = "--columns", paramLabel = "NAME", split = ",", description = "Fetch and show only these columns.")
    List<String> columns = new ArrayList<>();

    @Override
    int run(Twinlog db) throws IOException {
        if (limit < 1) {
            throw ErrorCode.BAD_REQUEST.failure("--limit must be at least 1");
        }
        Table table = db.tables().schema().table(tableName);
        Scan scan = descending ? scanOf(table).descending() : scanOf(table);
        List<String> shown = columns.stream().distinct().toList();
        scan = shown.isEmpty() ? scan : scan.columns(shown.toArray(String[]::new));
        // A filtered page that may return few rows also tests few.
        long pageRows = scan.selection().where() == null ? limit : Math.max(limit, scan.limit());
        Iterator<Row> rows = reads(db)
                .list(scan.limit((int) Math.min(pageRows, Limits.SCAN_ROWS)))
                .limit(limit)
                .iterator();
        TextTable text = new TextTable(shown.isEmpty() ? TextValues.columnNames(table) : shown);
        do {
            for (int count = 0; count < ROWS_PER_FLUSH && rows.hasNext(); count++) {
                Row row = rows.next();
                if (options.json() && shown.isEmpty()) {
                    print(json -> ValueJson.writeRow(row.table(), row.stored().columns(), json));
                } else if (options.json()) {
                    print(json -> ValueJson.writeColumns(
                            row.table(), shown, row.stored().columns(), json));
                } else if (shown.isEmpty()) {
                    text.add(TextValues.cells(table, valuesAsOf(table, row)));
                } else {
                    text.add(shown.stream()
                            .map(name -> TextValues.cell(row.value(name)))
                            .toList());
                }
            }
            if (!options.json()) {
                out.println(text.take());
            }
            flush();
        } while (rows.hasNext());
        return ExitCodes.OK;
    }
}
