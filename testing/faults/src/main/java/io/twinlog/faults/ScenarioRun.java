package io.twinlog.faults;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.bench.load.Clients.Placement;
import io.twinlog.bench.load.Figures;
import io.twinlog.checker.history.History;
import io.twinlog.faults.recorders.Recorders;
import io.twinlog.faults.report.Chronicle;
import io.twinlog.faults.report.Chronicle.Result.State;
import io.twinlog.faults.scenarios.Scenario;
import io.twinlog.faults.stage.Ground;
import io.twinlog.faults.stage.Programs;
import io.twinlog.faults.stage.Site;
import io.twinlog.faults.stage.Stage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Takes one cluster through scenarios, one after another, under one load and with one history. */
final class ScenarioRun {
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

    /** The scenarios must all need the same ground. Once the end file exists, the rest are skipped. */
    static void run(
            List<Scenario> scenarios,
            Path folder,
            Path endFile,
            FaultOptions options,
            String mainClass,
            Chronicle chronicle) {
        Ground ground = scenarios.getFirst().ground();
        if (ground == Ground.ZONES) {
            options.prepareForFaltering();
        }
        History history = new History();
        try (Site site = new Site(folder, ground, options.nodes, options.serverFlags, options.tls, options.zones);
                Programs programs = new Programs(site, mainClass, chronicle)) {
            Runtime.getRuntime().addShutdownHook(new Thread(site::close));
            Runtime.getRuntime().addShutdownHook(new Thread(programs::close));
            Stage stage = new Stage(site, programs, chronicle, history, options.wave.seed);
            Placement recorded = Placement.ANYWHERE;
            if (options.zones.isOn()) {
                options.wave.placement = site.zones()::connectBroker;
                recorded = site.zones()::connectAmongNodes;
            }
            Load load = new Load(stage::clientOptions, recorded, options, chronicle, history);
            try (stage;
                    load;
                    Recorders recorders = new Recorders(stage, options.wave.seed)) {
                recorders.start(options.recorders(ground));
                ScenarioRun run = new ScenarioRun(stage, load, recorders, chronicle);
                for (Scenario scenario : scenarios) {
                    if (Files.exists(endFile)) {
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
        stage.takeExits().forEach(node -> faults.add(node + " exited by itself"));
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
