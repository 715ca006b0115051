package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.KeyedRequests;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FullTablesKeysTest extends EngineScenario {
    @Override
    EngineSettings settings() {
        return EngineSettings.withBudgets(1 << 20, 1 << 20, 1 << 20);
    }

    @Test
    void everyRecordThatFoundRoomGetsItsVersion() {
        await(delete(0));
        load(1000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        for (int row = 0; await(putLarge(row).handle((_, error) -> error == null)); ) {
            row++;
        }

        for (int first = 0; first < 1000; first += 50) {
            int from = first;
            await(allOf(many(50, number -> delete(from + number))));
        }
        cluster.runFor(SECOND);

        assertThat(list(Scan.of(KeyedRequests.ON_DISK.name()))).isNotEmpty();
        assertThat(list(Scan.of(KeyedRequests.IN_MEMORY.name()))).noneMatch(record -> record.isNull("answer"));
    }

    @Test
    void soDoesOneAfterWhichTheTablesTurnOutToHavePassedTheirLimit() {
        create(memoryTable("tiny").key("id", STRING).unordered());
        load(900, (steps, number) -> steps.put(MEMORY, id(numbered(number)).and("data", new byte[1000])));
        await(delete(-1));
        cluster.runFor(SECOND);
        stallReplies(100 * MILLISECOND);
        CompletableFuture<Result> unnoted = delete(-2);
        cluster.runFor(20 * MILLISECOND);
        process().task().pause();

        Twinlog other = cluster.connect();
        for (int row = 0; await(swapForTinyRows(other, row).handle((_, error) -> error == null)); ) {
            row++;
        }
        assertThat(status(manager()).memoryUsedBytes()).isGreaterThan((1 << 20) + (40 << 10));
        process().task().resume();
        await(unnoted);
        cluster.runFor(SECOND);

        assertThat(list(Scan.of(KeyedRequests.IN_MEMORY.name())))
                .hasSize(2)
                .noneMatch(record -> record.isNull("answer"));
    }

    /** It seems to shrink the tables, but tiny rows cost more than their bytes. */
    private static CompletableFuture<Result> swapForTinyRows(Twinlog client, int row) {
        return client.runAsync(steps(steps -> {
            steps.delete(MEMORY, id(numbered(row)));
            many(40, number -> steps.put("tiny", id(Integer.toString(row * 40 + number, 36))));
        }));
    }

    private CompletableFuture<Result> putLarge(int row) {
        return db.runAsync(steps(steps -> steps.put(MEMORY, id("large" + row).and("data", new byte[10_000]))));
    }

    private CompletableFuture<Result> delete(int row) {
        return db.keyed("delete " + row, new byte[0])
                .runAsync(
                        steps(steps -> steps.delete(MEMORY, id(numbered(row))).quiet())
                                .prepare(),
                        Arguments.none());
    }
}
