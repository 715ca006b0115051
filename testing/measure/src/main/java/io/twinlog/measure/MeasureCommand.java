package io.twinlog.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.bench.NodeComparison;
import io.twinlog.bench.Report;
import io.twinlog.bench.RunOptions;
import io.twinlog.bench.Scratch;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.trial.Trial;
import io.twinlog.bench.trial.Usage;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.LocalSecurity;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.measure.shapes.ShapeOptions;
import io.twinlog.measure.shapes.ShapeResults;
import io.twinlog.measure.shapes.ShapeSeries;
import io.twinlog.measure.zones.ZoneNetwork;
import io.twinlog.measure.zones.ZoneOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code twinlog bench measure}. */
@Command(
        name = "measure",
        description = {
            "Starts a cluster, makes one named measurement, and cleans up.",
            "The last line is its figure, after the whole report as JSON. Options override those that the name stands for."
        },
        sortOptions = false,
        abbreviateSynopsis = true)
public final class MeasureCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "One of: ${COMPLETION-CANDIDATES}.")
    Measurement measurement = Measurement.WAVE;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int nodes = 9;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where to make the cluster's folder. Default: the temporary folder.")
    @Nullable
    Path parent;

    @Option(names = "--memory", paramLabel = "SIZE", description = "Each node's budget, as for 'twinlog server'.")
    @Nullable
    String memory;

    @Option(
            names = "--server-flag",
            paramLabel = "FLAG",
            description = "For every node: --server-flag=--silence-ms=300.")
    List<String> serverFlags = new ArrayList<>();

    @Option(names = "--jvm-flag", paramLabel = "FLAG", description = "For every node's JVM: --jvm-flag=-Xmx1g.")
    List<String> jvmFlags = new ArrayList<>();

    @Option(
            names = "--cores-per-node",
            paramLabel = "N",
            description = "Pin each node to this many cores of its own, with taskset. The driver gets the rest.")
    int coresPerNode;

    @Option(names = "--tls", description = "Give the cluster TLS and credentials, as in production.")
    boolean tls;

    @Option(names = "--keep", description = "Keep the cluster's folder, as after an error.")
    boolean keep;

    @Mixin
    RunOptions run = new RunOptions();

    @Mixin
    WaveOptions options = new WaveOptions();

    @Mixin
    ShapeOptions shapes = new ShapeOptions();

    @Mixin
    ZoneOptions zones = new ZoneOptions();

    @Spec
    @Nullable
    CommandSpec spec;

    private @Nullable ZoneNetwork network;

    /** Parses the measurement's own options, and then the user's again. */
    @Override
    public Integer call() {
        List<String> given =
                Objects.requireNonNull(spec).commandLine().getParseResult().originalArgs();
        List<String> own = given.subList(given.indexOf("measure") + 1, given.size());
        boolean paceGiven = run.rate != null || run.peak || run.findMax;
        MeasureCommand merged = new MeasureCommand();
        Stream<String> preset = measurement.options.stream()
                .filter(option -> !(paceGiven && (option.equals("--find-max") || option.equals("--peak"))));
        new CommandLine(merged)
                .setOverwrittenOptionsAllowed(true)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs(Stream.concat(preset, own.stream()).toArray(String[]::new));
        return merged.measure();
    }

    private int measure() {
        LoadOptions.require("--nodes", nodes, 1, 64);
        LoadOptions.require(
                "--cores-per-node",
                coresPerNode,
                0,
                Math.floorDiv(Runtime.getRuntime().availableProcessors(), nodes));
        List<NodeSpec> specs = Pinning.apply(NodeSpec.onLoopback(nodes), coresPerNode);
        if (options.admissions == WaveOptions.Admissions.HTTP) {
            options.httpAddresses = specs.stream().map(NodeSpec::http).toList();
        }
        run.validate();
        options.validate();
        zones.validate();
        if (zones.isOn() && options.admissions == WaveOptions.Admissions.HTTP) {
            throw new IllegalArgumentException("--admissions http does not cross zones");
        }
        if (tls && options.admissions == WaveOptions.Admissions.HTTP) {
            throw new IllegalArgumentException("--admissions http does not speak TLS");
        }
        ToIntFunction<LocalCluster> work = measurement == Measurement.SHAPES ? series() : this::measure;
        if (memory != null) {
            serverFlags.add("--memory=" + memory);
        }
        try (Scratch scratch = new Scratch(parent)) {
            System.out.println("Starting " + nodes + " nodes in " + scratch.folder());
            if (measurement == Measurement.SLOW_DISKS) {
                jvmFlags.add(FaultyDisks.find().jvmFlag(scratch.folder().resolve(Pressures.DISK_FAULTS_FILE)));
            }
            LocalSecurity security = tls ? LocalSecurity.create(scratch.folder(), ZoneNetwork.HOSTS) : null;
            if (security != null) {
                serverFlags.addAll(security.flags());
            }
            specs = specs.stream()
                    .map(node -> node.withFlags(serverFlags).withJvmFlags(jvmFlags))
                    .toList();
            if (zones.isOn()) {
                network = new ZoneNetwork(zones, specs, scratch.folder(), security);
                scratch.onClose(network::close);
                specs = network.nodes();
                options.placement = network::connectBroker;
            }
            int exitCode = 1;
            try {
                exitCode = work.applyAsInt(scratch.startCluster(specs));
                return exitCode;
            } finally {
                if (keep || exitCode != 0) {
                    scratch.keepFiles();
                }
            }
        }
    }

    private ToIntFunction<LocalCluster> series() {
        ShapeSeries series = new ShapeSeries(shapes, run, options);
        return cluster -> {
            ShapeResults results =
                    series.run(cluster::client, () -> Usage.cpuSeconds(cluster.handles()), System.out::println);
            System.out.println(results.toText());
            print(results.toJson());
            return results.exitCode();
        };
    }

    private void print(ObjectNode json) {
        System.out.println(json);
        System.out.println(measurement + " " + measurement.figure + " " + json.path(measurement.figure));
    }

    private int measure(LocalCluster cluster) {
        Consumer<String> progress = System.out::println;
        try (Trial trial = new Trial(cluster, run, options, progress)) {
            long registration = trial.registration();
            Figures figures = Objects.requireNonNull(measurement.scenario).run(trial, network);
            NodeComparison.check(trial.client(), trial.workload().wrongAnswers(), progress);
            Report report = Report.afterChecking(trial.workload(), figures, progress);
            trial.note("failovers", (double) (trial.registration() - registration));
            trial.note("nodesRunning", trial.cluster.handles().size());
            trial.note("peakMegabytes", (double) trial.cluster.handles().stream()
                    .mapToLong(Usage::peakMegabytes)
                    .max()
                    .orElseThrow());
            ObjectNode json = report.toJson();
            trial.notes().forEach(json::putPOJO);
            print(json);
            return report.exitCode();
        }
    }
}
