package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.WatchLines;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Print a table's changes as they commit, as JSON lines.")
final class WatchCommand extends ClientCommand {
    @Parameters(paramLabel = "TABLE")
    String table = "";

    @Option(names = "--prefix", paramLabel = "COLUMN=VALUE", description = "Only rows with these leading key columns.")
    @Nullable
    List<String> prefix;

    @Option(names = "--after", paramLabel = "VERSION", description = "Start after this version. Default: now.")
    @Nullable
    String after;

    @Override
    int run(Twinlog db) throws IOException, InterruptedException {
        Input key = prefix == null
                ? null
                : TextValues.toObject(prefix, db.tables().schema().table(table));
        try (WatchLines lines = WatchLines.open(db, table, key, after == null ? null : Version.parse(after))
                .join()
                .waitingOutOutages()) {
            while (lines.writeNext(out)) {
                flush();
            }
        }
        return ExitCodes.FAILED;
    }
}
