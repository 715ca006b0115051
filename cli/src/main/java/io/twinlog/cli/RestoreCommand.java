package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.launcher.command.ClientOptions;
import io.twinlog.launcher.command.EpochAboveOption;
import io.twinlog.launcher.command.Progress;
import io.twinlog.server.backup.RestorePlan;
import io.twinlog.server.backup.RestorePoint;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.security.CredentialRows;
import io.twinlog.server.storage.Folders;
import io.twinlog.server.storage.Restore;
import io.twinlog.server.storage.RestoreSource;
import io.twinlog.server.storage.RestoredTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code twinlog restore}. */
@Command(
        name = "restore",
        modelTransformer = RestoreCommand.OptionalConnect.class,
        description = {
            "Fill an empty data folder from a backup, checking every block.",
            "Nodes started on folders restored to one point form a new cluster, at a higher epoch.",
            "Or copy one table of a backup into a running cluster, with --table, --as and --connect."
        })
public final class RestoreCommand implements Callable<Integer> {
    private static final int MOST_TRIES_TO_STOP = 200;

    /** For a folder on which no node will start. */
    private static final long ANY_EPOCH = 1;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--from",
            paramLabel = "PATH",
            required = true,
            description = "A backup, or the folder of a continuous one.")
    private Path backup = Path.of("");

    @Option(
            names = "--until",
            paramLabel = "POINT",
            description =
                    "In a continuous backup: a version, or a time such as 2027-01-08T14:30:00Z. Default: its end.")
    private @Nullable String until;

    @Option(names = "--data", paramLabel = "DIR", description = "The data folder to fill.")
    private @Nullable Path data;

    @Option(names = "--table", paramLabel = "TABLE", description = "The one table to restore.")
    private @Nullable String table;

    @Option(names = "--as", paramLabel = "NAME", description = "The table to make for it, which must not exist.")
    private @Nullable String newName;

    @Mixin
    private EpochAboveOption epochAbove = new EpochAboveOption();

    @Mixin
    private ClientOptions client = new ClientOptions();

    /** Only the restore of one table needs a cluster. */
    static final class OptionalConnect implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec command) {
            OptionSpec connect = command.findOption("--connect");
            return command.remove(connect)
                    .addOption(connect.toBuilder().required(false).build());
        }
    }

    @Override
    public Integer call() throws IOException {
        if (data != null && table == null && newName == null) {
            boolean hasCredentials = fill(data, source(), epochAbove.value());
            say("Restored " + data + ". Do the same for every seat, then start them all.");
            if (hasCredentials) {
                say("Only the root token will work at first: " + CredentialRows.AWAITING_CONFIRMATION + ".");
            }
            printIfJson(Map.of("data", data.toString(), "credentialsUnconfirmed", hasCredentials));
        } else if (data == null
                && table != null
                && newName != null
                && !client.addresses().isEmpty()) {
            long rows = restoreTable(source(), table, newName);
            say("Restored " + table + " as " + newName + ", with " + rows + (rows == 1 ? " row." : " rows."));
            printIfJson(Map.of("table", newName, "rows", rows));
        } else {
            throw new ParameterException(spec.commandLine(), "give either --data, or --table with --as and --connect");
        }
        return 0;
    }

    private RestoreSource source() throws IOException {
        RestorePoint point = until == null ? RestorePoint.LATEST : RestorePoint.parse(until);
        if (Files.isDirectory(backup)) {
            RestorePlan plan = RestorePlan.of(backup, point);
            say("Restoring " + plan.fullBackup() + ", and the commits up to " + plan.describeEnd() + ".");
            return plan;
        } else if (until != null && Files.exists(backup)) {
            throw new IllegalArgumentException(
                    "--until needs the folder of a continuous backup, and " + backup + " is a file");
        }
        return () -> backup;
    }

    private boolean fill(Path folder, RestoreSource source, long bound) throws IOException {
        long size = Files.size(source.fullBackup());
        AtomicLong read = new AtomicLong();
        try (Progress _ = new Progress(() -> read.get() < size
                ? "read %,d of %,d MiB".formatted(read.get() >> 20, size >> 20)
                : "finishing and checking the tables")) {
            return Restore.from(source, folder, bound, read::set);
        }
    }

    private long restoreTable(RestoreSource source, String name, String as) throws IOException {
        try (Twinlog db = client.connect();
                TableRestore restore = new TableRestore(db, as)) {
            Path folder = Files.createTempDirectory("twinlog-restore");
            CountDownLatch ended = new CountDownLatch(1);
            Thread onSignal = new Thread(() -> stop(restore, folder, ended));
            Runtime.getRuntime().addShutdownHook(onSignal);
            try {
                var _ = fill(folder, source, ANY_EPOCH);
                try (RestoredTables tables = new RestoredTables(folder)) {
                    return restore.copy(tables, name, source.expiryMillis());
                }
            } finally {
                try {
                    delete(folder);
                } finally {
                    ended.countDown();
                }
            }
        }
    }

    /** The restore may still be making files. It fails once they go, and then deletes the rest itself. */
    private static void stop(TableRestore restore, Path folder, CountDownLatch ended) {
        restore.close();
        try {
            for (int tries = 0; tries < MOST_TRIES_TO_STOP && !ended.await(100, TimeUnit.MILLISECONDS); tries++) {
                try {
                    delete(folder);
                } catch (IOException _) {
                    // It has just made or renamed one.
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static synchronized void delete(Path folder) throws IOException {
        Folders.delete(folder);
    }

    private void say(String text) {
        if (!client.json()) {
            spec.commandLine().getOut().println(text);
        }
    }

    private void printIfJson(Map<String, Object> summary) {
        if (client.json()) {
            spec.commandLine().getOut().println(Json.text(Records.json(summary)));
        }
    }
}
