package io.twinlog.measure.shapes;

import io.twinlog.bench.RunOptions;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.launcher.command.ClientOptions;
import java.io.PrintStream;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code twinlog bench shapes}. */
@Command(
        name = "shapes",
        description = "Runs other schemas than the wave's, drawn from a seed or named, and compares their rates.",
        sortOptions = false,
        abbreviateSynopsis = true)
public final class ShapesCommand implements Callable<Integer> {
    @Mixin
    private ClientOptions client = new ClientOptions();

    @Mixin
    private ShapeOptions shapes = new ShapeOptions();

    @Mixin
    private RunOptions run = new RunOptions();

    @Mixin
    private LoadOptions options = new LoadOptions();

    @Override
    public Integer call() {
        PrintStream progress = client.json() ? System.err : System.out;
        ShapeResults results = new ShapeSeries(shapes, run, options).run(client::options, () -> 0, progress::println);
        System.out.println(client.json() ? results.toJson().toString() : results.toText());
        return results.exitCode();
    }
}
