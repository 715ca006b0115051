package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.faults.stage.Stage;
import io.twinlog.launcher.NodeSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A bare majority of the nodes loses its memory, at one instant. Rolling restarts must not add up to that. */
final class PowerFaults {
    /** Long enough that a rule which took refused connections for a death would show. */
    static final double LONG_WAIT_SECONDS = 13;

    private static final Path GERMAN_MESSAGES = Path.of("/usr/share/locale/de/LC_MESSAGES/libc.mo");

    static final List<Scenario> ALL = List.of(
            loss(
                    "power-loss",
                    "a majority with the lock manager; they return together",
                    stage -> stage.nodes().start(losePower(stage, true))),
            loss(
                    "power-loss-of-followers",
                    "the same, and the lock manager survives",
                    stage -> stage.nodes().start(losePower(stage, false))),
            loss("power-loss-one-by-one", "they return one at a time", PowerFaults::oneByOne),
            loss("power-loss-some-return", "one returns; the others were seen to die", PowerFaults::oneReturns)
                    .trustingDisks(),
            loss("power-loss-in-german", "the same, with the system's messages in German", PowerFaults::inGerman)
                    .trustingDisks(),
            loss("power-loss-declared", "one returns; the others are silent until declared lost", PowerFaults::declared)
                    .cutting()
                    .trustingDisks(),
            loss(
                    "power-loss-strict",
                    "one returns, and without --trust-disks waits until the others are declared lost",
                    PowerFaults::oneWaits),
            loss("power-loss-twice", "another majority goes during the recovery", PowerFaults::twice),
            loss("restart-all", "every node is killed", stage -> stage.nodes().restart(stage.seats())),
            Scenario.of("rolling-restart", "SIGTERM to each in turn", stage -> rolling(stage, true)),
            Scenario.of("rolling-crash", "SIGKILL to each in turn", stage -> rolling(stage, false)));

    private PowerFaults() {}

    private static Scenario loss(String name, String summary, Consumer<Stage> script) {
        return Scenario.of(name, summary, script).resetting();
    }

    /** Half of the survivors are frozen for a while beforehand, so that they are stale. */
    private static List<String> losePower(Stage stage, boolean withLockManager) {
        List<String> followers = stage.followers(stage.seats().size() - 1);
        List<String> stale = followers.reversed().subList(0, stage.minority() / 2);
        List<String> victims = Stream.concat(
                        withLockManager ? stage.lockManager().stream() : Stream.of(), followers.stream())
                .limit(stage.majority())
                .toList();
        stage.nodes().freeze(stale);
        stage.pass(2);
        stage.nodes().kill(victims);
        stage.nodes().wake(stale);
        stage.expectNoCommits(1);
        return victims;
    }

    private static void oneByOne(Stage stage) {
        for (String victim : losePower(stage, true)) {
            stage.nodes().start(List.of(victim));
            stage.pass(1.5);
        }
    }

    private static void oneReturns(Stage stage) {
        stage.nodes().start(losePower(stage, true).subList(0, 1));
        double started = stage.chronicle().now();
        stage.expectCommits();
        stage.note("commits again %.1f s after the start"
                .formatted(stage.chronicle().now() - started));
    }

    private static void oneWaits(Stage stage) {
        List<String> victims = losePower(stage, true);
        List<String> absent = victims.subList(1, victims.size());
        stage.nodes().start(victims.subList(0, 1));
        OldDisks.expectWait(stage, stage.others(absent), absent);
        stage.declareLost(absent);
        stage.expectCommits();
    }

    private static void inGerman(Stage stage) {
        expect(Files.exists(GERMAN_MESSAGES), GERMAN_MESSAGES + " is missing: install libc-l10n");
        List<NodeSpec> usual = stage.seats().stream().map(stage.nodes()::spec).toList();
        for (NodeSpec node : usual) {
            Stream<String> german = Stream.of("env", "LC_ALL=C.UTF-8", "LANGUAGE=de");
            stage.nodes()
                    .define(node.withPrefix(
                            Stream.concat(node.prefix().stream(), german).toList()));
        }
        try {
            rolling(stage, true);
            oneReturns(stage);
        } finally {
            usual.forEach(stage.nodes()::define);
        }
    }

    private static void declared(Stage stage) {
        List<String> victims = stage.followers(stage.majority());
        List<String> silent = victims.subList(1, victims.size());
        // The cut comes first, so that nobody sees them die.
        stage.links().cut(silent, stage.others(silent));
        stage.nodes().kill(victims);
        stage.nodes().start(victims.subList(0, 1));
        NetworkFaults.expectWaitFor(stage, silent);
        stage.declareLost(silent);
        stage.expectCommits();
    }

    private static void twice(Stage stage) {
        long epoch = stage.expectCommits();
        stage.nodes().start(losePower(stage, true));
        stage.await(() -> stage.chronicle().epochs().getLast().number() > epoch, "the first loss brought no new epoch");
        List<String> next = stage.anyOf(stage.seats(), stage.majority());
        stage.nodes().restart(next);
    }

    private static void rolling(Stage stage, boolean gently) {
        for (String seat : stage.seats()) {
            if (gently) {
                stage.nodes().stop(List.of(seat));
            } else {
                stage.nodes().kill(List.of(seat));
            }
            stage.nodes().start(List.of(seat));
            stage.awaitReady(List.of(seat));
        }
    }
}
