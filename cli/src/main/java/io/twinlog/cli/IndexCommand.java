package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.launcher.command.Progress;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Table;
import io.twinlog.server.json.ResultWriter;
import io.twinlog.server.json.SchemaJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Create and drop secondary indexes.",
        subcommands = {IndexCommand.Create.class, IndexCommand.Drop.class})
final class IndexCommand {
    @Command(name = "create", description = "Build an index while writes go on, and wait until scans can use it.")
    static final class Create extends ClientCommand {
        @Parameters(index = "0", paramLabel = "TABLE")
        String table = "";

        @Parameters(index = "1", paramLabel = "INDEX")
        String name = "";

        @Option(names = "--columns", required = true, split = ",", paramLabel = "NAME", description = "In order.")
        List<String> columns = List.of();

        @Option(names = "--unique", description = "Let no two rows have the same values, nulls aside.")
        boolean unique;

        @Option(names = "--no-wait", description = "Return once the build has begun.")
        boolean noWait;

        @Override
        int run(Twinlog db) {
            IndexDefinition index = new IndexDefinition(name, columns, unique);
            if (noWait) {
                return reportDone(db.tables().startIndexAsync(table, index).join(), "index " + name + " begun");
            }
            CompletableFuture<?> built = db.tables().createIndexAsync(table, index);
            try (Progress _ = new Progress(() -> "building the index " + name)) {
                built.join();
            }
            Table indexed = db.tables().lastKnownSchema().table(table);
            return report(
                    ResultWriter.answer(db.epoch(), SchemaJson.tableFields(indexed)), "index " + name + " is ready");
        }
    }

    @Command(name = "drop", description = "Drop an index.")
    static final class Drop extends ClientCommand {
        @Parameters(index = "0", paramLabel = "TABLE")
        String table = "";

        @Parameters(index = "1", paramLabel = "INDEX")
        String name = "";

        @Override
        int run(Twinlog db) {
            return reportDone(db.tables().dropIndex(table, name), "index " + name + " dropped");
        }
    }
}
