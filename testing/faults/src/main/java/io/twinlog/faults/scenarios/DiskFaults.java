package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.faults.stage.LogTail;
import io.twinlog.faults.stage.Stage;
import java.util.List;
import java.util.function.Consumer;

/** A node returns with a bad disk, or its disk goes bad under it. */
final class DiskFaults {
    static final List<Scenario> ALL = List.of(
            Scenario.of("empty-disk", "a node returns with nothing", DiskFaults::empty),
            Scenario.of("old-disk", "a node returns with an earlier copy of its folder", DiskFaults::old),
            Scenario.of("corrupt-disk", "a node returns with damaged files", DiskFaults::corrupt),
            Scenario.of(
                    "full-disk",
                    "a disk fills under the lock manager, and again across a restart; it recovers by itself",
                    DiskFaults::full),
            Scenario.of(
                    "hung-follower",
                    "flushes hang on a minority of followers",
                    commitsGoOn(stage -> stage.disks().hang(stage.followers(stage.minority())))),
            Scenario.of(
                    "hung-leader",
                    "flushes hang on the lock manager",
                    commitsGoOn(stage -> stage.disks().hang(stage.lockManager()))),
            Scenario.of("hung-everywhere", "flushes hang on every node", DiskFaults::hungEverywhere),
            Scenario.of(
                    "slow-disks",
                    "every flush takes 100 ms",
                    commitsGoOn(stage -> stage.disks().delay(100, stage.seats()))));

    private DiskFaults() {}

    private static Consumer<Stage> commitsGoOn(Consumer<Stage> fault) {
        return stage -> {
            fault.accept(stage);
            stage.pass(4);
            stage.expectCommits();
        };
    }

    private static void empty(Stage stage) {
        List<String> victim = stage.lockManager();
        stage.nodes().kill(victim);
        stage.disks().wipe(victim.getFirst());
        rejoin(stage, victim);
    }

    private static void old(Stage stage) {
        List<String> victim = stage.followers(1);
        stage.nodes().kill(victim);
        Runnable putBack = stage.disks().remember(victim.getFirst());
        stage.nodes().start(victim);
        stage.awaitReady(victim);
        stage.pass(2);
        stage.nodes().kill(victim);
        putBack.run();
        rejoinAsStranger(stage, victim);
    }

    private static void corrupt(Stage stage) {
        List<String> victim = stage.followers(1);
        stage.nodes().kill(victim);
        stage.disks().corrupt(victim.getFirst(), stage.random());
        rejoinAsStranger(stage, victim);
    }

    private static void rejoinAsStranger(Stage stage, List<String> victim) {
        LogTail log = stage.logFromNow(victim.getFirst());
        rejoin(stage, victim);
        expect(!log.find(LogTail.STRANGER).isEmpty(), victim + " kept the vote of its bad disk");
    }

    /** Only a node that votes again can stand in for the next ones to go. */
    private static void rejoin(Stage stage, List<String> victim) {
        stage.nodes().start(victim);
        stage.awaitReady(victim);
        stage.nodes().kill(stage.anyOf(stage.others(victim), stage.minority()));
        stage.expectCommits();
    }

    private static void full(Stage stage) {
        List<String> victim = stage.lockManager();
        stage.disks().fill(victim);
        stage.pass(3);
        stage.expectCommits();
        stage.disks().mend();
        stage.awaitReady(victim);

        stage.disks().fill(victim);
        stage.nodes().restart(victim);
        stage.pass(3);
        stage.expectCommits();
        stage.disks().mend();
        rejoin(stage, victim);
    }

    private static void hungEverywhere(Stage stage) {
        stage.disks().hang(stage.seats());
        stage.pass(3);
        stage.expectNoCommits(2);
        stage.expectMemoryCommits();
    }
}
