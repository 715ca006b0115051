package io.twinlog.bench.command;

import io.twinlog.bench.NodeComparison;
import io.twinlog.bench.Report;
import io.twinlog.bench.RunOptions;
import io.twinlog.bench.claim.Claims;
import io.twinlog.bench.claim.TwinlogClaims;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Workload;
import io.twinlog.bench.wave.Wave;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.launcher.command.ClientOptions;
import java.io.PrintStream;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code twinlog bench}. */
@Command(name = "bench", description = "Runs a benchmark, and checks every answer.")
public final class BenchCommand {
    @Command(
            description = "Brokers admit, release and subscribe devices, beside a few disk and mixed transactions.",
            sortOptions = false,
            abbreviateSynopsis = true)
    int wave(@Mixin ClientOptions client, @Mixin RunOptions run, @Mixin WaveOptions options) {
        return execute(client, run, progress -> Wave.load(client::options, options, progress));
    }

    @Command(
            description = "Reads a user, claims a client ID and records a connection: what other stores can do too.",
            sortOptions = false,
            abbreviateSynopsis = true)
    int claim(@Mixin ClientOptions client, @Mixin RunOptions run, @Mixin LoadOptions options) {
        return execute(
                client, run, progress -> Claims.load(options, new TwinlogClaims(client::options, options), progress));
    }

    private static int execute(ClientOptions client, RunOptions run, Function<Consumer<String>, Workload> load) {
        run.validate();
        PrintStream progress = client.json() ? System.err : System.out;
        try (Workload workload = load.apply(progress::println)) {
            run.warmUp(workload, progress::println);
            Figures figures = run.measure(workload, progress::println);
            NodeComparison.check(client.options(), workload.wrongAnswers(), progress::println);
            Report report = Report.afterChecking(workload, figures, progress::println);
            System.out.println(client.json() ? report.toJson().toString() : report.toText());
            return report.exitCode();
        }
    }
}
