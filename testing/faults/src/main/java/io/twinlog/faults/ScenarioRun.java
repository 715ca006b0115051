package io.twinlog.faults;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.bench.load.Clients.Placement;
import io.twinlog.bench.load.Figures;
import io.twinlog.checker.history.History;
import io.twinlog.faults.recorders.Recorders;
import io.twinlog.faults.report.Chronicle;
import io.twinlog.faults.report.Chronicle.Result.State;
import io.twinlog.faults.scenarios.Scenario;
import io.twinlog.faults.stage.Site;
import io.twinlog.faults.stage.Stage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Takes one cluster through scenarios, one after another, under one load and with one history. */
final class ScenarioRun {
    /** A file of this name in the run's folder skips the remaining scenarios, but not the final checks. */
    private static final String END_FILE = "end";

    private final Stage stage;
    private final Load load;
    private final Recorders recorders;
    private final Chronicle chronicle;

    private ScenarioRun(Stage stage, Load load, Recorders recorders, Chronicle chronicle) {
        this.stage = stage;
        this.load = load;
        this.recorders = recorders;
        this.chronicle = chronicle;
    }

    static void run(
            List<Scenario> scenarios, Path folder, FaultOptions options, String mainClass, Chronicle chronicle) {
        History history = new History();
        try (Site site = new Site(folder, options.nodes, options.serverFlags, options.tls, options.zones)) {
            Runtime.getRuntime().addShutdownHook(new Thread(site::close));
            Stage stage = new Stage(site, chronicle, history, options.wave.seed);
            Placement recorded = Placement.ANYWHERE;
            if (options.zones.isOn()) {
                options.wave.placement = site.zones()::connectBroker;
                recorded = site.zones()::connectAmongNodes;
            }
            Load load = new Load(stage::clientOptions, recorded, options, chronicle, history);
            try (stage;
                    load;
                    Recorders recorders = new Recorders(stage, mainClass, options.wave.seed)) {
                recorders.start(options.recorders());
                ScenarioRun run = new ScenarioRun(stage, load, recorders, chronicle);
                for (Scenario scenario : scenarios) {
                    if (Files.exists(folder.resolve(END_FILE))) {
                        chronicle.result(scenario.name(), chronicle.now(), State.SKIPPED, "the run was ended early");
                    } else {
                        run.play(scenario);
                    }
                }
                load.finish();
                recorders.finish();
            } catch (RuntimeException e) {
                chronicle.say("The wave had %,d wrong answers so far: %s"
                        .formatted(
                                load.wrongAnswers().count(), load.wrongAnswers().examples()));
                throw e;
            } finally {
                load.judgeHistory();
            }
        }
    }

    /** A scenario that fails does not end the run, unless the cluster cannot be repaired. */
    private void play(Scenario scenario) {
        if (scenario.cuts() && !stage.links().canCut()) {
            chronicle.result(scenario.name(), chronicle.now(), State.SKIPPED, "links on loopback cannot be cut");
            return;
        }
        stage.setTrustDisks(scenario.trustsDisks());
        awaitSteadyLoad();
        double start = chronicle.now();
        long failedBefore = load.failures().count();
        long wrongBefore = load.wrongAnswers().count();
        long epochBefore = stage.expectCommits();
        List<String> faults = new ArrayList<>();
        chronicle.say("--- " + scenario.name() + ": " + scenario.summary());
        try {
            scenario.script().accept(stage);
        } catch (RuntimeException e) {
            faults.add(e.toString());
            chronicle.say(e.toString());
        }
        stage.repair();
        long epoch = stage.expectCommits();
        awaitSteadyLoad();
        recorders.settle();
        stage.nodes().takeExits().forEach(node -> faults.add(node + " exited by itself"));
        if (scenario.resets() != (epoch > epochBefore)) {
            faults.add(scenario.resets() ? "there was no reset" : "there was a reset");
        }
        if (load.wrongAnswers().count() > wrongBefore) {
            faults.add("the wave had %,d wrong answers: %s"
                    .formatted(
                            load.wrongAnswers().count() - wrongBefore,
                            load.wrongAnswers().examples()));
        }
        if (load.failures().count() > failedBefore) {
            faults.add("%,d calls of the wave failed: %s"
                    .formatted(
                            load.failures().count() - failedBefore,
                            load.failures().examples()));
        }
        List<String> detail = new ArrayList<>(faults);
        detail.add("epoch %d to %d; longest time with no commit %,.0f ms"
                .formatted(epochBefore, epoch, longestGap(start)));
        detail.addAll(stage.takeNotes());
        chronicle.result(
                scenario.name(), start, faults.isEmpty() ? State.PASSED : State.FAILED, String.join("; ", detail));
    }

    private void awaitSteadyLoad() {
        double from = chronicle.now();
        long recorded = load.recordedCommits();
        stage.await(
                () -> load.steadySince(from - 1) && load.recordedCommits() > recorded,
                "the load did not catch up again");
    }

    private double longestGap(double since) {
        List<Figures> seconds = chronicle.figuresSince(since - 1);
        expect(!seconds.isEmpty(), "the wave gave no figures");
        return seconds.stream().mapToDouble(Figures::maxGapMs).reduce(0, Math::max);
    }
}
