package io.twinlog.measure.features;

import io.twinlog.bench.Scratch;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.protocol.Storage;
import io.twinlog.server.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code twinlog bench features}. */
@Command(
        name = "features",
        description = "Starts a cluster, times each feature through Java, HTTP and the command line, and cleans up.",
        sortOptions = false)
public final class FeaturesCommand implements Callable<Integer> {
    @Option(names = "--rows", paramLabel = "N", description = "In each table. Default: ${DEFAULT-VALUE}.")
    int rows = 200_000;

    @Option(names = "--storage", split = ",", paramLabel = "KIND", description = "Default: memory,disk.")
    List<Storage> storages = List.of(Storage.MEMORY, Storage.DISK);

    @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int nodes = 9;

    @Option(
            names = "--repeat-ms",
            paramLabel = "MS",
            description = "How long to repeat each feature for. Default: ${DEFAULT-VALUE}.")
    int repeatMs = 400;

    @Option(
            names = "--command",
            paramLabel = "FILE",
            description = "The twinlog command to time. Default: ${DEFAULT-VALUE}.")
    Path program = Path.of("./twinlog");

    @Option(names = "--server-flag", paramLabel = "FLAG", description = "For every node: --server-flag=--memory=4g.")
    List<String> serverFlags = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        LoadOptions.require("--rows", rows, 10_000, 50_000_000);
        LoadOptions.require("--nodes", nodes, 1, 64);
        LoadOptions.require("--repeat-ms", repeatMs, 0, 10_000);
        try (Scratch scratch = new Scratch(null)) {
            List<NodeSpec> specs = NodeSpec.onLoopback(nodes).stream()
                    .map(node -> node.withFlags(serverFlags))
                    .toList();
            String manager = scratch.startCluster(specs).awaitLockManager();
            // Most users reach a node that is not the lock manager.
            NodeSpec entry = specs.stream()
                    .filter(node -> !node.name().equals(manager))
                    .findFirst()
                    .orElse(specs.getFirst());
            try (Twinlog db = Twinlog.connect(entry.seat())) {
                time(new Ways(db, entry.seat(), entry.http(), program, scratch.folder()));
            }
        }
        return 0;
    }

    private void time(Ways ways) throws IOException {
        Stopwatch watch = new Stopwatch(Duration.ofMillis(repeatMs));
        Sheet sheet = new Sheet(System.out::println);
        for (Storage storage : storages) {
            TimedTable table = new TimedTable(storage);
            sheet.begin("A %s table of %,d rows".formatted(Json.label(storage), rows));
            new TableFeatures(ways, watch, sheet, table, rows).time();
            new RowFeatures(ways, watch, sheet, table).time();
            ways.db().tables().drop(table.name());
        }
        sheet.begin("The cluster");
        new ClusterFeatures(ways, watch, sheet).time();
    }
}
