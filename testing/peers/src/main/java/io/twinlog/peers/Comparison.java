package io.twinlog.peers;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.bench.Report;
import io.twinlog.bench.Scratch;
import io.twinlog.bench.claim.Claims;
import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.trial.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the claim benchmark on each store in turn, and draws latency against rate. */
@Command(
        name = "scripts/compare",
        description = "Runs the claim benchmark on Twinlog and on other stores in turn. The last line is JSON.",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        abbreviateSynopsis = true)
public final class Comparison implements Callable<Integer> {
    private static final double[] SHARES_OF_PEAK = {0.1, 0.3, 0.5, 0.7, 0.85};
    private static final double COMMON_RATE = 60_000;
    private static final double P99_LIMIT_MS = 10;
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final int ETCD_MOST_DEVICES = 200_000;
    private static final int ETCD_MOST_IN_FLIGHT = 2048;

    @Option(
            names = "--stores",
            split = ",",
            paramLabel = "NAME",
            description = "Of twinlog, aeron, jraft, hazelcast, valkey and etcd. Default: all.")
    List<Peer> peers = List.of(Peer.values());

    @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int nodes = 9;

    @Option(names = "--seconds", paramLabel = "N", description = "At each rate. Default: ${DEFAULT-VALUE}.")
    int seconds = 20;

    @Option(names = "--peak", description = "Only run flat out, and not at shares of that rate.")
    boolean peakOnly;

    @Option(names = "--find-max", description = "Also find each store's highest rate with p99 within 10 ms.")
    boolean findMax;

    @Option(names = "--chart", paramLabel = "FILE", description = "Default: ${DEFAULT-VALUE}.")
    Path chart = Path.of("dist", "peers.svg");

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where to keep the servers' files. Default: the temporary folder, or /dev/shm for Aeron.")
    @Nullable
    Path parent;

    @Mixin
    LoadOptions options = new LoadOptions();

    private final Map<Peer, List<Figures>> curves = new EnumMap<>(Peer.class);
    private final ObjectNode summary = JsonNodeFactory.instance.objectNode();

    private Comparison() {}

    public static void main(String[] arguments) {
        System.exit(command().execute(arguments));
    }

    static CommandLine command() {
        return new CommandLine(new Comparison()).setCaseInsensitiveEnumValuesAllowed(true);
    }

    @Override
    public Integer call() throws IOException {
        options.validate();
        LoadOptions.require("--nodes", nodes, 1, 64);
        LoadOptions.require("--seconds", seconds, 1, 3600);
        int exitCode = 0;
        for (Peer peer : peers.stream().distinct().sorted().toList()) {
            System.out.println("== " + peer.title());
            exitCode |= measure(peer).exitCode();
            Files.createDirectories(chart.toAbsolutePath().resolve("..").normalize());
            Files.writeString(chart, Chart.draw(curves));
        }
        System.out.println("Drew " + chart);
        System.out.println(summary);
        return exitCode;
    }

    private LoadOptions optionsFor(Peer peer) {
        LoadOptions own = options.copy();
        own.peakInFlight = options.peakInFlight != null ? options.peakInFlight : peer.peakInFlight;
        // etcd would take minutes to load, and refuses a long queue.
        if (peer == Peer.ETCD) {
            own.devices = Math.min(own.devices, ETCD_MOST_DEVICES);
            own.inFlight = Math.min(own.inFlight, ETCD_MOST_IN_FLIGHT);
        }
        return own;
    }

    private Report measure(Peer peer) {
        LoadOptions own = optionsFor(peer);
        Duration length = Duration.ofSeconds(seconds);
        Consumer<String> progress = System.out::println;
        try (Scratch scratch = new Scratch(parent == null && peer == Peer.AERON ? SHARED_MEMORY : parent)) {
            Peer.Running running = peer.start(scratch, nodes, own);
            try (Claims claims = Claims.load(own, running.store(), progress)) {
                Driver driver = claims.driver();
                driver.run(Driver.FLAT_OUT, length.dividedBy(2), _ -> {});
                double cpuBefore = Usage.cpuSeconds(running.processes());
                Figures peak = driver.run(Driver.FLAT_OUT, length, _ -> {});
                double cpu = (Usage.cpuSeconds(running.processes()) - cpuBefore) / (peak.committed() / 1e5);
                System.out.println("flat out:     " + peak.summary());
                ObjectNode json = summary.putObject(peer.name().toLowerCase(Locale.ROOT))
                        .put("devices", own.devices)
                        .put("peakPerSecond", Math.round(peak.committedPerSecond()))
                        .put("cpuSecondsPer100k", Math.round(cpu * 100) / 100.0);
                curves.put(peer, peakOnly ? List.of(peak) : curve(driver, peak, length, json));
                if (findMax) {
                    Figures best = driver.findMax(peak.committedPerSecond(), P99_LIMIT_MS, length, progress);
                    json.put("maxPerSecond", Math.round(best.committedPerSecond()));
                }
                Report report = Report.afterChecking(claims, peak, System.out::println);
                json.put("failed", report.failed()).put("wrongAnswers", report.wrongAnswers());
                return report;
            }
        }
    }

    private static List<Figures> curve(Driver driver, Figures peak, Duration length, ObjectNode json) {
        double most = peak.committedPerSecond();
        double[] rates = DoubleStream.concat(
                        DoubleStream.of(SHARES_OF_PEAK).map(share -> share * most), DoubleStream.of(COMMON_RATE))
                .filter(rate -> rate < most)
                .sorted()
                .toArray();
        List<Figures> runs = new ArrayList<>();
        for (double rate : rates) {
            Figures run = driver.run(rate, length, _ -> {});
            System.out.printf("at %,9.0f: %s%n", rate, run.summary());
            runs.add(run);
            if (rate == COMMON_RATE) {
                json.put("p50MsAt60k", run.p50Ms()).put("p99MsAt60k", run.p99Ms());
            }
        }
        runs.add(peak);
        return runs;
    }
}
