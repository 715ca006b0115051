package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.faults.report.Chronicle;
import io.twinlog.faults.stage.Ground;
import io.twinlog.faults.stage.Stage;
import io.twinlog.measure.zones.Faltering;
import java.util.List;

/** One zone's links stall on and off. The other two hold a majority, so the wave must soon stop noticing. */
final class ZoneFaults {
    static final List<Scenario> ALL = List.of(
            Scenario.of(
                            "faltering-zone",
                            "the links of a zone of followers stall on and off",
                            stage -> falter(stage, false))
                    .on(Ground.ZONES),
            Scenario.of(
                            "faltering-leader",
                            "the links of the lock manager's zone stall on and off",
                            stage -> falter(stage, true))
                    .on(Ground.ZONES));

    private ZoneFaults() {}

    private static void falter(Stage stage, boolean hitsLockManager) {
        Chronicle chronicle = stage.chronicle();
        Faltering faltering = Faltering.play(
                stage.site().zones(),
                stage.lockManager().getFirst(),
                hitsLockManager,
                () -> chronicle.seconds().stream()
                        .map(Chronicle.Second::figures)
                        .toList(),
                chronicle::fault);
        stage.note("back %d s into the first spell".formatted(faltering.backAfterSeconds()));
        expect(faltering.lateSeconds() == 0, "the wave was late in %d seconds".formatted(faltering.lateSeconds()));
    }
}
