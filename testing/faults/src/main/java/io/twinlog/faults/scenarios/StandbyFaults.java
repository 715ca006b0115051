package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;
import static io.twinlog.faults.stage.Standby.Side.FIRST;
import static io.twinlog.faults.stage.Standby.Side.SECOND;

import io.twinlog.faults.stage.Ground;
import io.twinlog.faults.stage.Programs;
import io.twinlog.faults.stage.Stage;
import io.twinlog.faults.stage.Standby;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Each scenario lets the clients work at the second site for a while, so the checker sees whatever its copy lacks. None
 * may lose a disk commit.
 */
final class StandbyFaults {
    private static final double SECONDS_AWAY = 10;

    static final List<Scenario> ALL = List.of(
            of("planned-switch", "to the standby and back", StandbyFaults::switchOver),
            of(
                    "standby-crashes",
                    "both lock managers, the link and all of the standby; a switch",
                    StandbyFaults::crashes),
            of("standby-power-loss", "a majority of the primary restarts; a switch", StandbyFaults::powerLoss),
            of("standby-copies-again", "its lock manager dies as it begins a new copy; a switch", StandbyFaults::copy),
            of("crash-in-a-switch", "the link and the standby's lock manager die in it", StandbyFaults::brokenSwitch),
            of("forced-switch", "the primary is fenced and dies; it returns as the standby", StandbyFaults::forced));

    private StandbyFaults() {}

    private static Scenario of(String name, String summary, Consumer<Stage> leave) {
        return Scenario.of(name, summary, leave.andThen(StandbyFaults::workThereAndReturn))
                .resetting()
                .on(Ground.STANDBY);
    }

    private static void workThereAndReturn(Stage stage) {
        Standby standby = stage.standby();
        stage.expectCommits();
        expect(standby.isPrimary(SECOND), "the second site is not the primary");
        stage.pass(SECONDS_AWAY);
        standby.awaitCurrent(FIRST);
        stage.causeReset(() -> standby.expectDone(FIRST, "switch", standby.other(FIRST)));
    }

    private static void switchOver(Stage stage) {
        Standby standby = stage.standby();
        standby.awaitCurrent(SECOND);
        stage.causeReset(() -> standby.expectDone(SECOND, "switch", standby.other(SECOND)));
    }

    private static void crashes(Stage stage) {
        Standby standby = stage.standby();
        List<String> lockManager = stage.lockManager();
        stage.nodes().restart(lockManager);
        standby.nodes().restart(standby.lockManager());
        stage.pass(2);
        standby.killLink();
        stage.pass(2);
        standby.startLink();
        standby.awaitCurrent(SECOND);
        standby.nodes().restart(standby.seats());
        stage.awaitReady(lockManager);
        switchOver(stage);
    }

    private static void powerLoss(Stage stage) {
        stage.nodes().restart(stage.anyOf(stage.seats(), stage.majority()));
        stage.awaitReady(stage.seats());
        stage.expectCommits();
        stage.pass(SECONDS_AWAY);
        switchOver(stage);
    }

    private static void copy(Stage stage) {
        Standby standby = stage.standby();
        standby.expectDone(SECOND, "start", "--discard", standby.other(SECOND));
        stage.pass(stage.random().nextDouble());
        standby.nodes().restart(standby.lockManager());
        switchOver(stage);
    }

    /** The manual says to repeat a switch that failed half way. */
    private static void brokenSwitch(Stage stage) {
        Standby standby = stage.standby();
        List<String> lockManager = standby.lockManager();
        stage.causeReset(() -> {
            CompletableFuture<Programs.Exit> first =
                    CompletableFuture.supplyAsync(() -> standby.run(SECOND, "switch", standby.other(SECOND)));
            stage.await(() -> !standby.isPrimary(FIRST) || first.isDone(), "the primary was never fenced");
            standby.killLink();
            standby.nodes().restart(lockManager);
            standby.startLink();
            if (first.join().code() != 0) {
                stage.note("it was repeated");
                standby.expectDone(SECOND, "switch", standby.other(SECOND));
            }
        });
    }

    private static void forced(Stage stage) {
        Standby standby = stage.standby();
        stage.causeReset(() -> {
            standby.expectDone(FIRST, "fence");
            standby.awaitCurrent(SECOND);
            stage.nodes().kill(stage.seats());
            // It refuses for as long as the link may still hear the primary.
            stage.await(() -> standby.run(SECOND, "promote", "--force").code() == 0, "it was never promoted");
        });
        stage.nodes().start(stage.seats());
    }
}
