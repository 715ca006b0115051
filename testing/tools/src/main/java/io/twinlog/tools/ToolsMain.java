package io.twinlog.tools;

import io.twinlog.cli.Main;
import io.twinlog.faults.FaultsCommand;
import io.twinlog.simulation.run.SimulateCommand;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine;

/** The {@code twinlog} command, with the simulator and the fault runner. */
public final class ToolsMain {
    private ToolsMain() {}

    public static void main(String[] arguments) {
        Main.runAndExit(commandFor(arguments), arguments);
    }

    public static CommandLine commandFor(String... arguments) {
        Map<String, Supplier<CommandLine>> all = Main.subcommands();
        all.put("simulate", () -> new CommandLine(new SimulateCommand()));
        all.put("faults", () -> new CommandLine(new FaultsCommand(ToolsMain.class)));
        return Main.commandFor(all, arguments);
    }
}
