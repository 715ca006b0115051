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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = {
            "List rows in the order of the key or of an index.",
            "Each page is a transaction of its own. With --json, each row is one line."
        })
final class ScanCommand extends ClientCommand {
    private static final int ROWS_PER_FLUSH = 200;
    private static final String COLUMN = "COLUMN=VALUE";

    @Parameters(paramLabel = "TABLE")
    String tableName = "";

    @Option(names = "--index", paramLabel = "NAME", description = "Go by this index.")
    @Nullable
    String index;

    @Option(names = "--prefix", paramLabel = COLUMN, description = "Only rows with these leading columns.")
    List<String> prefix = new ArrayList<>();

    @Option(names = "--from", paramLabel = COLUMN, description = "Only rows at or above these leading columns.")
    List<String> from = new ArrayList<>();

    @Option(names = "--to", paramLabel = COLUMN, description = "Only rows below these leading columns.")
    List<String> to = new ArrayList<>();

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many rows. Default: all.")
    long limit = Long.MAX_VALUE;

    @Option(names = "--stale", description = "Take what one node has now, without asking the lock manager.")
    boolean stale;

    @Override
    int run(Twinlog db) throws IOException {
        if (limit < 1) {
            throw ErrorCode.BAD_REQUEST.failure("--limit must be at least 1");
        }
        Table table = db.tables().schema().table(tableName);
        Scan scan = Scan.of(tableName)
                .prefix(TextValues.toColumns(prefix, table))
                .from(TextValues.toColumns(from, table))
                .to(TextValues.toColumns(to, table))
                .limit((int) Math.min(limit, Limits.SCAN_ROWS));
        Iterator<Row> rows = (stale ? db.staleReads() : db.reads())
                .list(index == null ? scan : scan.index(index))
                .limit(limit)
                .iterator();
        TextTable text = new TextTable(TextValues.columnNames(table));
        do {
            for (int count = 0; count < ROWS_PER_FLUSH && rows.hasNext(); count++) {
                Row row = rows.next();
                if (options.json()) {
                    print(json -> ValueJson.writeRow(row.table(), row.stored().columns(), json));
                } else {
                    text.add(TextValues.cells(row));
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
