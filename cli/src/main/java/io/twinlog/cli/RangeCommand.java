package io.twinlog.cli;

import io.twinlog.client.Reads;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command on the rows within some bounds. */
abstract class RangeCommand extends ClientCommand {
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

    @Option(names = "--stale", description = "Take what one node has now, without asking the lock manager.")
    boolean stale;

    final Scan scanOf(Table table) {
        Scan scan = Scan.of(tableName)
                .prefix(TextValues.toColumns(prefix, table))
                .from(TextValues.toColumns(from, table))
                .to(TextValues.toColumns(to, table));
        return index == null ? scan : scan.index(index);
    }

    final Reads reads(Twinlog db) {
        return stale ? db.staleReads() : db.reads();
    }
}
