package io.twinlog.cli.operate;

import io.twinlog.launcher.command.EpochAboveOption;
import io.twinlog.launcher.command.Progress;
import io.twinlog.server.security.CredentialRows;
import io.twinlog.server.storage.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code twinlog restore}. */
@Command(
        name = "restore",
        description = {
            "Fill an empty data folder from a backup, checking every block.",
            "Nodes started on folders restored from one backup form a new cluster, at a higher epoch."
        })
public final class RestoreCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--from", paramLabel = "PATH", required = true, description = "The backup.")
    private Path backup = Path.of("");

    @Option(names = "--data", paramLabel = "DIR", required = true, description = "The data folder to fill.")
    private Path data = Path.of("");

    @Mixin
    private EpochAboveOption epochAbove = new EpochAboveOption();

    @Override
    public Integer call() throws IOException {
        long size = Files.size(backup);
        AtomicLong read = new AtomicLong();
        boolean hasCredentials;
        try (Progress _ = new Progress(() -> read.get() < size
                ? "read %,d of %,d MiB".formatted(read.get() >> 20, size >> 20)
                : "checking the tables")) {
            hasCredentials = Restore.fromBackup(backup, data, epochAbove.value(), read::set);
        }
        spec.commandLine().getOut().println("Restored " + data + ". Do the same for every seat, then start them all.");
        if (hasCredentials) {
            spec.commandLine()
                    .getOut()
                    .println("Only the root token will work at first: " + CredentialRows.AWAITING_CONFIRMATION + ".");
        }
        return 0;
    }
}
