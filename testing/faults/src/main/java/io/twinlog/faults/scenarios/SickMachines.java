package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.bench.load.Figures;
import io.twinlog.faults.stage.Stage;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Machines that are slow but not dead. The lead must leave one, and stay if all are alike. */
final class SickMachines {
    /** For telling stuck from slow. The time that it took is in the report. */
    private static final int LIMIT_SECONDS = 30;

    private static final int STAY_SECONDS = 15;

    static final List<Scenario> ALL = List.of(
            leaves(
                            "slow-network",
                            "what the lock manager sends waits 100 ms",
                            (stage, node) -> stage.links().delay(node, 100))
                    .cutting(),
            leaves(
                            "lossy-network",
                            "the lock manager's machine loses 5% of its packets",
                            (stage, node) -> stage.links().lose(node, 5))
                    .cutting(),
            leaves(
                            "narrow-link",
                            "the lock manager's link carries half of what the load needs",
                            (stage, node) -> stage.links().narrow(node, halfOfTheLoad(stage)))
                    .cutting(),
            leaves(
                            "no-full-packets",
                            "the lock manager's port drops packets of over 1,400 bytes",
                            (stage, node) -> stage.links().dropFullPackets(node))
                    .cutting(),
            leaves(
                    "starved",
                    "the lock manager runs for 10 ms in every 50",
                    (stage, node) -> stage.nodes().starve(node)),
            Scenario.of(
                            "all-lossy",
                            "every machine loses 2% of its packets; the lead must stay",
                            stage -> stays(stage, node -> stage.links().lose(node, 2)))
                    .cutting(),
            Scenario.of(
                            "all-narrow",
                            "no link carries what the load needs; the lead must stay",
                            SickMachines::allNarrow)
                    .cutting());

    private SickMachines() {}

    private static Scenario leaves(String name, String summary, BiConsumer<Stage, String> sicken) {
        return Scenario.of(name, summary, stage -> {
            stage.pass(8);
            List<String> sick = stage.lockManager();
            String witness = stage.others(sick).getFirst();
            double before = lastSecond(stage).p99Ms();
            sicken.accept(stage, sick.getFirst());
            double struck = stage.chronicle().now();
            while (List.of(sick.getFirst(), "").contains(lockManagerOf(stage, witness))) {
                expect(stage.chronicle().now() - struck < LIMIT_SECONDS, "the lead stayed on " + sick);
                stage.pass(0.05);
            }
            double moved = stage.chronicle().now() - struck;
            String successor = lockManagerOf(stage, witness);
            stage.pass(5);
            stage.note("the lead moved after %.1f s; p99 was %.1f ms before, and %.1f ms 5 s later"
                    .formatted(moved, before, lastSecond(stage).p99Ms()));
            expect(lockManagerOf(stage, witness).equals(successor), "the lead moved on from " + successor);
        });
    }

    /** With relays, a lock manager sends about 400 bytes for each transaction of the wave. */
    private static int halfOfTheLoad(Stage stage) {
        return (int) Math.max(1, lastSecond(stage).committed() * 200 * 8 / 1_000_000);
    }

    private static void allNarrow(Stage stage) {
        stage.pass(2);
        int megabits = halfOfTheLoad(stage);
        stays(stage, node -> stage.links().narrow(node, megabits));
        stage.note(
                "%,d commits a second on %d Mbit/s".formatted(lastSecond(stage).committed(), megabits));
    }

    private static void stays(Stage stage, Consumer<String> sicken) {
        String leader = stage.lockManager().getFirst();
        stage.seats().forEach(sicken);
        for (int second = 0; second < STAY_SECONDS; second++) {
            stage.pass(1);
            expect(stage.lockManager().contains(leader), "the lead left " + leader);
        }
    }

    private static String lockManagerOf(Stage stage, String witness) {
        return stage.status(witness).at("/lockManager/node").asText("");
    }

    private static Figures lastSecond(Stage stage) {
        return stage.chronicle().figuresSince(0).getLast();
    }
}
