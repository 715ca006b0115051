package io.twinlog.simulation.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.MemoryMachine.CopyPart;
import io.twinlog.node.replica.Engine;
import io.twinlog.protocol.HistoryId;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Time;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each case catches a follower whose appliers are in the middle of one large transaction. */
class AppliersTest extends EngineScenario {
    private static final int ROWS = 5000;

    private long positionBefore;

    @Test
    void workersResumeOnlyAtTheEndOfARoundWhoeverStoppedThem() {
        SimulatedNode follower = followerInTheMiddle();
        Engine engine = follower.node().engine();

        var _ = engine.stopWorkers();
        engine.letWorkersIn();

        assertThat(rowsOf(follower)).isEqualTo(ROWS);
        assertThat(engine.memory().position()).isGreaterThan(positionBefore);
    }

    @Test
    void aCopyIsReadOnlyOnceEveryEntryThatItNamesIsApplied() {
        Engine engine = followerInTheMiddle().node().engine();
        List<Long> positions = new ArrayList<>();

        engine.readCopy(new byte[0], _ -> positions.add(engine.memory().position()));

        assertThat(positions).hasSize(1).allMatch(position -> position > positionBefore);
    }

    @Test
    void tablesAreWholeOnlyOnceTheLastPartOfACopyIsWritten() {
        SimulatedNode follower = followerInTheMiddle();
        Engine engine = follower.node().engine();
        List<CopyPart> parts = new ArrayList<>();
        for (byte[] cursor = new byte[0];
                cursor != null;
                cursor = parts.getLast().next()) {
            int before = parts.size();
            byte[] from = cursor;
            follower.life().task().deliver(() -> engine.readCopy(from, parts::add));
            assertThat(cluster.world().runUntil(() -> parts.size() > before, Time.SECOND))
                    .isTrue();
        }

        engine.clear(new HistoryId(engine.epoch(), 1), 1);
        parts.forEach(engine::installCopy);

        assertThat(rowsOf(follower)).isEqualTo(ROWS);
    }

    private SimulatedNode followerInTheMiddle() {
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(manager()));
        var _ = db.runAsync(steps(steps ->
                many(ROWS, number -> steps.put(MEMORY, id(numbered(number)).and("data", new byte[600])))));
        assertThat(cluster.world().runUntil(() -> followers.stream().anyMatch(AppliersTest::hasSome), Time.SECOND))
                .as("a follower has some of the rows")
                .isTrue();
        SimulatedNode follower =
                followers.stream().filter(AppliersTest::hasSome).findFirst().orElseThrow();
        positionBefore = status(follower).applied().position();
        return follower;
    }

    private static boolean hasSome(SimulatedNode node) {
        return rowsOf(node) > 0 && rowsOf(node) < ROWS;
    }

    private static long rowsOf(SimulatedNode node) {
        return status(node).memoryRows().getOrDefault(MEMORY, 0L);
    }
}
