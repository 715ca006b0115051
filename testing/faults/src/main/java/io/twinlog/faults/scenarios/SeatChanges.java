package io.twinlog.faults.scenarios;

import io.twinlog.faults.stage.Stage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The seats change under load, while a node crashes. Each scenario ends with as many seats as it began with. */
final class SeatChanges {
    private static final int FEWEST = 3;
    private static final double LATEST_CRASH_SECONDS = 0.5;

    static final List<Scenario> ALL = List.of(
            Scenario.of(
                    "add-and-remove-seat", "one more, then one fewer: the lock manager's", SeatChanges::addAndRemove),
            Scenario.of("replace-seat", "a dead seat gives way to a new one", SeatChanges::replace),
            Scenario.of("shrink-and-grow", "down to three and back, with a crash in each change", SeatChanges::resize));

    private SeatChanges() {}

    private static void addAndRemove(Stage stage) {
        change(stage, plus(stage.seats(), spares(stage, 1)), List.of());
        stage.pass(2);
        change(stage, stage.others(stage.lockManager()), List.of());
    }

    private static void replace(Stage stage) {
        List<String> dead = stage.followers(1);
        stage.nodes().kill(dead);
        change(stage, plus(stage.others(dead), spares(stage, 1)), stage.lockManager());
    }

    private static void resize(Stage stage) {
        int size = stage.seats().size();
        List<String> kept = stage.anyOf(stage.seats(), FEWEST);
        change(stage, kept, stage.lockManager());
        stage.pass(2);
        change(stage, plus(kept, spares(stage, size - FEWEST)), stage.lockManager());
    }

    private static List<String> spares(Stage stage, int count) {
        return stage.site().hosts().stream()
                .filter(host -> !stage.seats().contains(host))
                .limit(count)
                .toList();
    }

    private static List<String> plus(List<String> some, List<String> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }

    private static void change(Stage stage, List<String> wanted, List<String> crashing) {
        List<String> leaving = stage.others(wanted);
        List<String> joining =
                wanted.stream().filter(seat -> !stage.seats().contains(seat)).toList();
        joining.forEach(stage.site()::add);
        stage.nodes().start(joining);
        stage.pass(2);
        double delay = stage.random().nextDouble(LATEST_CRASH_SECONDS);
        CompletableFuture<Void> crash = CompletableFuture.runAsync(() -> {
            stage.pass(delay);
            stage.nodes().restart(crashing);
        });
        stage.changeSeats(wanted);
        crash.join();
        stage.awaitReady(wanted);
        stage.nodes().kill(leaving);
        for (String seat : leaving) {
            stage.disks().wipe(seat);
            stage.site().remove(seat);
        }
        stage.expectCommits();
    }
}
