package io.twinlog.faults;

import io.twinlog.faults.network.PrivateNetwork;
import io.twinlog.faults.report.Chronicle;
import io.twinlog.faults.report.Chronicle.Result.State;
import io.twinlog.faults.report.Page;
import io.twinlog.faults.scenarios.Catalogue;
import io.twinlog.faults.scenarios.Scenario;
import io.twinlog.faults.stage.Ground;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code twinlog faults}. */
@Command(
        name = "faults",
        sortOptions = false,
        description = "Starts a cluster, breaks it under load, and checks what clients saw against every promise.")
public final class FaultsCommand implements Callable<Integer> {
    /** A file of this name in the run's folder skips the remaining scenarios, but not the final checks. */
    private static final String END_FILE = "end";

    private final String mainClass;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "SCENARIO", description = "Scenarios or groups, 'short' or 'all'.")
    List<String> names = new ArrayList<>();

    @Option(names = "--list", description = "Name the scenarios.")
    boolean list;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "For report.html, and the nodes' logs and data. Default: a new temporary folder.")
    @Nullable
    Path chosenFolder;

    @Option(
            names = "--loopback",
            description = "Use no Linux namespaces. Scenarios that cut links are skipped, and fail the run.")
    boolean loopback;

    @Option(
            names = "--connect",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Every seat of a running cluster, to load and check while something else injects faults.")
    List<String> seats = new ArrayList<>();

    @Option(
            names = "--fault-log",
            paramLabel = "FILE",
            description = "With --connect: lines of a Unix time and 'down HOST:PORT...', 'up HOST:PORT...', 'end' or a"
                    + " note. It may grow during the run.")
    @Nullable
    Path faultLog;

    @Mixin
    FaultOptions options = new FaultOptions();

    /** The main class is started again, with the same arguments, inside a private network, and for the recorders' commands. */
    public FaultsCommand(Class<?> main) {
        mainClass = main.getName();
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        Catalogue catalogue = new Catalogue(options.seconds, options.libfaketime);
        if (list) {
            catalogue.describe().forEach(out::println);
            return 0;
        }
        List<Scenario> scenarios = catalogue.select(names);
        Map<Ground, List<Scenario>> parts =
                scenarios.stream().collect(Collectors.groupingBy(Scenario::ground, TreeMap::new, Collectors.toList()));
        if (parts.keySet().equals(Set.of(Ground.ZONES))) {
            options.prepareForFaltering();
        }
        validate();
        if (options.zones.isOn()
                && (!seats.isEmpty()
                        || parts.containsKey(Ground.STANDBY)
                        || scenarios.stream().anyMatch(Scenario::cuts))) {
            throw new IllegalArgumentException(
                    "zones go with neither --connect, a standby, nor a scenario that cuts links");
        }
        if (!loopback && !PrivateNetwork.isInside() && scenarios.stream().anyMatch(Scenario::cuts)) {
            return PrivateNetwork.runInside(
                    mainClass, spec.root().commandLine().getParseResult().originalArgs());
        }
        Path folder = chosenFolder == null
                ? Files.createTempDirectory("twinlog-faults")
                : Files.createDirectories(chosenFolder);
        List<Chronicle> chronicles = new ArrayList<>();
        List<String> pages = new ArrayList<>();
        for (Ground ground : parts.isEmpty() ? Set.of(Ground.PLAIN) : parts.keySet()) {
            Path own =
                    chronicles.isEmpty() ? folder : folder.resolve(ground.name().toLowerCase(Locale.ROOT));
            Chronicle chronicle = new Chronicle(out);
            chronicles.add(chronicle);
            chronicle.say(options.describe());
            run(parts.getOrDefault(ground, List.of()), own, folder.resolve(END_FILE), chronicle);
            String cluster = "%d nodes. ".formatted(seats.isEmpty() ? options.nodes : seats.size());
            Path page = Files.createDirectories(own).resolve("report.html");
            Files.writeString(page, Page.of(chronicle, cluster + options.describe()));
            pages.add(page.toString());
        }
        for (Chronicle chronicle : chronicles) {
            out.println();
            chronicle
                    .results()
                    .forEach(result -> out.printf("%-8s%-26s%s%n", result.state(), result.name(), result.detail()));
        }
        boolean passed = chronicles.stream().allMatch(Chronicle::passed);
        out.println((passed ? "Passed. " : "FAILED. ") + "See " + String.join(" and ", pages));
        return passed ? 0 : 1;
    }

    private void validate() {
        options.validate();
        if (names.isEmpty() == seats.isEmpty()) {
            throw new IllegalArgumentException("name scenarios (see --list), or give --connect, but not both");
        }
        if ((options.tls || !options.features.isEmpty()) && !seats.isEmpty()) {
            throw new IllegalArgumentException("--tls and --record do not go with --connect");
        }
        if (faultLog != null && seats.isEmpty()) {
            throw new IllegalArgumentException("--fault-log goes with --connect");
        }
    }

    private void run(List<Scenario> scenarios, Path folder, Path endFile, Chronicle chronicle) throws IOException {
        try {
            if (seats.isEmpty()) {
                ScenarioRun.run(scenarios, folder, endFile, options, mainClass, chronicle);
            } else {
                OutsideRun.run(seats, faultLog, options, chronicle);
            }
        } catch (RuntimeException e) {
            chronicle.result("run", 0, State.FAILED, "it could not go on: " + e);
        }
    }
}
