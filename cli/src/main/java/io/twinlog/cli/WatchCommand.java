package io.twinlog.cli;

import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.WatchLines;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Print a table's changes as they commit, as JSON lines.")
final class WatchCommand extends ClientCommand {
    @Parameters(
            paramLabel = "TABLE",
            arity = "1..*",
            split = ",",
            description = "One table, or several that are all on disk or all in memory.")
    List<String> tables = List.of();

    @Option(names = "--prefix", paramLabel = "COLUMN=VALUE", description = "Only rows with these leading key columns.")
    @Nullable
    List<String> prefix;

    @Option(
            names = "--after",
            paramLabel = "VERSION",
            description = "Start after this version or cursor. Default: now.")
    @Nullable
    String after;

    @Option(
            names = "--starts-with",
            paramLabel = "COLUMN=TEXT",
            description = "Only rows in which the key column after those of --prefix begins so.")
    List<String> startsWith = new ArrayList<>();

    @Mixin
    TopicOptions topics = new TopicOptions();

    @Option(names = "--present", description = "Begin with the present rows.")
    boolean present;

    @Override
    int run(Twinlog db) throws IOException, InterruptedException {
        try (WatchLines lines = open(db, after == null ? null : Version.parseCursor(after))
                .join()
                .waitingOutOutages()) {
            while (lines.writeNext(out)) {
                flush();
            }
        }
        return ExitCodes.FAILED;
    }

    private CompletableFuture<WatchLines> open(Twinlog db, @Nullable Version start) {
        boolean selects = present || !startsWith.isEmpty() || topics.areGiven();
        if (tables.size() > 1 && selects) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "a watch of several tables takes all of their changes, and no present rows");
        } else if (tables.size() > 1 && prefix != null) {
            throw ErrorCode.BAD_REQUEST.failure("a watch of several tables takes no --prefix");
        } else if (tables.size() > 1) {
            return WatchLines.open(db, tables, start);
        }
        String table = tables.getFirst();
        if (selects) {
            Table found = db.tables().schema().table(table);
            Scan rows = Scan.of(table)
                    .prefix(TextValues.toColumns(prefix == null ? List.of() : prefix, found))
                    .startsWith(TextValues.toColumns(startsWith, found));
            return WatchLines.open(db, topics.narrow(rows, found), start, present);
        }
        Input key = prefix == null
                ? null
                : TextValues.toObject(prefix, db.tables().schema().table(table));
        return WatchLines.open(db, table, key, start);
    }
}
