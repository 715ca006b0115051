package io.twinlog.tools;

import io.twinlog.bench.command.BenchCommand;
import io.twinlog.cli.Main;
import io.twinlog.faults.FaultsCommand;
import io.twinlog.measure.MeasureCommand;
import io.twinlog.measure.features.FeaturesCommand;
import io.twinlog.measure.shapes.ShapesCommand;
import io.twinlog.simulation.run.SimulateCommand;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine;

/** The {@code twinlog} command, with the simulator, the fault runner and the measurements. */
public final class ToolsMain {
    private ToolsMain() {}

    public static void main(String[] arguments) {
        Main.runAndExit(commandFor(arguments), arguments);
    }

    public static CommandLine commandFor(String... arguments) {
        Map<String, Supplier<CommandLine>> all = Main.subcommands();
        all.put(
                "bench",
                () -> new CommandLine(new BenchCommand())
                        .addSubcommand(new MeasureCommand())
                        .addSubcommand(new ShapesCommand())
                        .addSubcommand(new FeaturesCommand()));
        all.put("simulate", () -> new CommandLine(new SimulateCommand()));
        all.put("faults", () -> new CommandLine(new FaultsCommand(ToolsMain.class)));
        return Main.commandFor(all, arguments);
    }
}
