package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.simulation.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Every node keeps to its own memory, whatever the others have and however full the tables are. */
class UnequalMemoryTest extends EngineScenario {
    private static final long LARGE = 40 << 20;
    private static final long SMALL = 8 << 20;
    private static final long SPARE = 12 << 20;
    private static final byte[] DATA = new byte[250_000];

    @Override
    EngineSettings settings() {
        return sharing(LARGE);
    }

    private static EngineSettings sharing(long tableBytes) {
        return EngineSettings.sharing(tableBytes + SPARE, tableBytes, 0);
    }

    private SimulatedNode restartWithLittle(SimulatedNode node) {
        node.kill();
        node.setSettings(new NodeSettings(node.settings().cluster(), sharing(SMALL)));
        node.start();
        return node;
    }

    private CompletableFuture<Result> put(int number) {
        return db.runAsync(steps(steps ->
                steps.put(MEMORY, id(numbered(number)).and("data", DATA)).quiet()));
    }

    private void fillTo(long bytes) {
        for (int number = 0; status(manager()).memoryUsedBytes() + 300_000 < bytes; number++) {
            await(put(number));
        }
    }

    @Test
    void whatIsUnlentGoesToTheTablesAndNotToTheWindow() {
        for (SimulatedNode node : cluster.nodes()) {
            node.setSettings(
                    new NodeSettings(node.settings().cluster(), EngineSettings.sharing(LARGE + SPARE, LARGE, LARGE)));
        }
        reset();
        many(100, _ -> await(put(0)));
        assertThat(manager().node().cluster().status().windowBytes()).isBetween(1L, SPARE);

        fillTo(LARGE);
    }

    private static void makeCautious(SimulatedNode node) {
        node.setSettings(
                new NodeSettings(node.settings().cluster(), sharing(LARGE).growingTo(SMALL)));
    }

    @Test
    void cautiousSeatsKeepTheTablesSmall() {
        cluster.nodes().forEach(UnequalMemoryTest::makeCautious);
        reset();

        fillTo(SMALL);

        assertFails(CompletableFuture.allOf(put(-1), put(-2)), ErrorCode.MEMORY_FULL, Long.toString(SMALL));
    }

    @Test
    void theyTakeUpTheLimitOfAnOlderClusterThoughTheyReplaceEverySeat() {
        fillTo(3 * SMALL);
        for (SimulatedNode node : cluster.nodes()) {
            node.kill();
            makeCautious(node);
            node.start();
            cluster.awaitReady(cluster.nodes());
            await(put(-1 - cluster.nodes().indexOf(node)));
        }

        fillTo(LARGE);

        assertThat(status(manager()).memoryLimitBytes()).isEqualTo(LARGE);
    }

    @Test
    void theLockManagerKeepsToTheSmallestLimitAndStatusShowsIt() {
        SimulatedNode small = restartWithLittle(follower());
        cluster.awaitReady(cluster.nodes());
        small.pause();
        cluster.runFor(10 * SECOND);
        fillTo(SMALL);

        assertFails(CompletableFuture.allOf(put(-1), put(-2)), ErrorCode.MEMORY_FULL, Long.toString(SMALL));
        small.resume();
        cluster.awaitReady(cluster.nodes());
        // It may be ready before its next beacon has reached the lock manager.
        cluster.runFor(SECOND);
        assertThat(status(manager()).memoryLimitBytes()).isEqualTo(SMALL);
        assertThat(manager().node().cluster().status().seats())
                .extracting(ClusterStatus.SeatStatus::tableLimitBytes)
                .containsExactlyInAnyOrder(SMALL, LARGE, LARGE);
    }

    @Test
    void aNodeThatCannotHoldTheTablesSaysSoAndHoldsUpNobody() {
        fillTo(3 * SMALL);
        SimulatedNode small = restartWithLittle(follower());
        cluster.runFor(5 * SECOND);

        assertThat(small.ready()).isFalse();
        assertThat(small.node().cluster().whyUnavailable()).contains("--memory");
        assertThat(status(small).memoryReservedBytes()).isLessThan(SMALL);
        await(put(-1));
    }

    @Test
    void theWindowAndTheHistoryBorrowWhatTheTablesDoNotUse() {
        for (int i = 0; i < 200; i++) {
            await(put(0));
        }
        assertThat(borrowed(follower())).isGreaterThan(2 * SPARE);

        fillTo(LARGE);
        for (SimulatedNode node : cluster.nodes()) {
            assertThat(borrowed(node) + status(node).memoryReservedBytes()).isBetween(LARGE, LARGE + SPARE);
        }
    }

    private static long borrowed(SimulatedNode node) {
        return node.node().cluster().status().windowBytes() + status(node).historyBytes();
    }
}
