package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.faults.stage.Stage;
import io.twinlog.launcher.NodeSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Disks that may be old copies, when those who could tell are out of reach. */
final class OldDisks {
    static final List<Scenario> ALL = List.of(
            Scenario.of(
                            "old-disk-unseen",
                            "an old folder meets the nodes that missed its commits, restarted; the rest are cut off",
                            stage -> hideWitnesses(stage, false))
                    .resetting()
                    .cutting(),
            Scenario.of(
                            "old-disk-after-reboot",
                            "the same after a reboot, and the nodes that missed the commits keep running",
                            stage -> hideWitnesses(stage, true))
                    .cutting(),
            Scenario.of("reboot-beside-a-dead-seat", "a machine reboots while another is down", OldDisks::rebootOne),
            Scenario.of(
                            "reboot-all",
                            "a bare majority returns, and waits until the rest is declared lost",
                            OldDisks::rebootAll)
                    .resetting(),
            Scenario.of("reboot-with-blank-disks", "a minority returns from it with empty disks", OldDisks::blankDisks)
                    .resetting(),
            Scenario.of("restored-everywhere", "every node starts with --disk-restored, twice", OldDisks::restoreAll)
                    .resetting());

    private OldDisks() {}

    private static void hideWitnesses(Stage stage, boolean reboot) {
        List<String> followers = stage.followers(stage.majority());
        List<String> victim = followers.subList(0, 1);
        List<String> stale = followers.subList(1, followers.size());
        List<String> knowing = stage.others(followers);
        stage.links().cut(stale, stage.others(stale));
        // The copy is of the victim's present start, and later than all that the stale nodes know of it.
        stage.nodes().freeze(victim);
        Runnable putBack = stage.disks().remember(victim.getFirst());
        stage.nodes().wake(victim);
        stage.pass(2);
        stage.expectCommits();

        stage.nodes().kill(reboot ? victim : followers);
        putBack.run();
        if (reboot) {
            stage.disks().reboot(victim.getFirst());
        }
        stage.links().heal();
        stage.links().cut(knowing, followers);
        stage.nodes().start(followers);
        expectWait(stage, followers, knowing);
    }

    private static void rebootOne(Stage stage) {
        List<String> followers = stage.followers(stage.majority());
        List<String> rebooted = followers.subList(0, 1);
        stage.nodes().kill(followers.subList(0, 2));
        stage.disks().reboot(rebooted.getFirst());
        stage.pass(1);
        stage.nodes().start(rebooted);
        stage.awaitReady(rebooted);
        stage.nodes().kill(followers.subList(2, followers.size()));
        stage.expectCommits();
    }

    private static void rebootAll(Stage stage) {
        List<String> absent = stage.followers(stage.minority());
        cutPower(stage);
        stage.nodes().start(stage.others(absent));
        expectWait(stage, stage.others(absent), absent);
        stage.declareLost(absent);
        stage.expectCommits();
    }

    private static void blankDisks(Stage stage) {
        cutPower(stage);
        stage.anyOf(stage.seats(), stage.minority()).forEach(stage.disks()::wipe);
    }

    private static void restoreAll(Stage stage) {
        List<NodeSpec> usual = stage.seats().stream().map(stage.nodes()::spec).toList();
        try {
            usual.forEach(spec -> stage.nodes()
                    .define(spec.withFlags(Stream.concat(spec.flags().stream(), Stream.of("--disk-restored"))
                            .toList())));
            for (int round = 0; round < 2; round++) {
                stage.nodes().restart(stage.seats());
                stage.awaitReady(stage.seats());
                stage.expectCommits();
            }
        } finally {
            usual.forEach(stage.nodes()::define);
        }
    }

    private static void cutPower(Stage stage) {
        stage.nodes().kill(stage.seats());
        stage.seats().forEach(stage.disks()::reboot);
    }

    static void expectWait(Stage stage, List<String> waiting, List<String> awaited) {
        List<String> sorted = awaited.stream().sorted().toList();
        stage.await(
                () -> waiting.stream().allMatch(node -> awaitedBy(stage, node).equals(sorted)),
                waiting + " do not say that they wait for " + sorted);
        stage.expectNoCommits(4);
        for (String node : waiting) {
            expect(!stage.status(node).path("diskLog").hasNonNull("leader"), node + " knows a leader of the disk log");
        }
    }

    private static List<String> awaitedBy(Stage stage, String node) {
        List<String> seats = new ArrayList<>();
        try {
            stage.status(node).path("awaitedSeats").forEach(seat -> seats.add(seat.asText()));
        } catch (IllegalStateException stillStarting) {
            // It is asked again.
        }
        return seats;
    }
}
