package io.twinlog.cli.operate;

import io.twinlog.launcher.command.EpochAboveOption;
import io.twinlog.server.storage.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code twinlog recover}. */
@Command(
        name = "recover",
        description = {
            "Start again from one surviving disk, when a majority of the disks are gone for good.",
            "The stopped node's folder becomes a new cluster of one seat. Commits that this disk lacks are lost."
        })
public final class RecoverCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--data", paramLabel = "DIR", required = true, description = "The survivor's data folder.")
    private Path data = Path.of("");

    @Option(
            names = "--accept-data-loss",
            required = true,
            description = "Your word that the old cluster will never run again. There is no way back.")
    boolean accepted;

    @Option(
            names = "--accept-disputed-rows",
            description = "Go on even from tables that were found to differ from other seats'.")
    boolean acceptsDisputed;

    @Mixin
    private EpochAboveOption epochAbove = new EpochAboveOption();

    @Override
    public Integer call() throws IOException {
        Restore.fromSurvivor(data, epochAbove.value(), acceptsDisputed)
                .forEach(spec.commandLine().getOut()::println);
        spec.commandLine()
                .getOut()
                .println(
                        "Marked " + data + ". Start its node with only itself in --seats, then add empty seats."
                                + " If it has credentials, only the root token works until you run 'twinlog credentials confirm'.");
        return 0;
    }
}
