package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.wire.ProgramEncoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotency key takes nothing from a request's limits, and lets it keep nothing beyond its time. */
class KeyedLimitsTest extends EngineScenario {
    private String outcomeWithKey(String key, Steps steps) {
        return await(db.keyed(key, new byte[0])
                .runAsync(steps.prepare(), Arguments.none())
                .handle((_, error) -> error == null ? "done" : error.toString()));
    }

    private static Steps puts(String table, int rows, int bytes) {
        return steps(steps -> many(
                rows,
                number -> steps.put(table, id(numbered(number)).and("data", new byte[bytes]))
                        .quiet()));
    }

    @Test
    void theMostSteps() {
        assertThat(outcomeWithKey("k", puts(MEMORY, Limits.STEPS, 1))).isEqualTo("done");
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void theMostRowsWritten(String table) {
        load(
                Limits.WRITES + 1,
                (steps, number) -> steps.put(table, id(numbered(number))).quiet());
        Steps clear = steps(steps -> steps.deletePrefix(table, Columns.NONE));
        assertThat(outcomeWithKey("one too many", clear)).contains("50001 rows and index entries");

        run(steps -> steps.delete(table, id(numbered(0))));
        assertThat(outcomeWithKey("just so many", clear)).isEqualTo("done");
        assertThat(ids(Scan.of(table))).isEmpty();
    }

    @Test
    void theLargestRequest() {
        IntFunction<Steps> request = lastBytes -> {
            Steps steps = puts(MEMORY, 15, 1 << 20);
            steps.put(MEMORY, id("last").and("data", new byte[lastBytes])).quiet();
            return steps;
        };
        int bytes = (1 << 20) - 1000;
        bytes += Limits.REQUEST_BYTES
                - ProgramEncoder.encode(request.apply(bytes).toProgram()).length;
        Prepared largest = Prepared.once(request.apply(bytes).toProgram());
        await(db.keyed("k", new byte[0]).runAsync(largest, Arguments.none()));
        assertThat(await(db.reads().getAsync(MEMORY, id("last")))).isPresent();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void theMostRowsRead(String written) {
        load(1000, (steps, number) -> steps.put(MEMORY, id(numbered(number))).quiet());
        Steps counts = steps(steps -> many(Limits.READ_ROWS / 1000 - 1, _ -> steps.count(Scan.of(MEMORY))));
        // Only a put under locks counts as a read.
        many(
                written.equals(DISK) ? 999 : 1000,
                number -> counts.get(MEMORY, id(numbered(number))).quiet());
        counts.put(written, id(numbered(0))).quiet();
        assertThat(outcomeWithKey("just so many", counts)).isEqualTo("done");
        counts.get(MEMORY, id("one more")).quiet();
        assertThat(outcomeWithKey("one too many", counts)).contains("100001 rows read");
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void theMostBytesWritten(String table) {
        Steps rewrite = puts(table, 8, (1 << 20) - 14);
        await(db.runAsync(rewrite));
        await(db.runAsync(rewrite).exceptionally(_ -> {
            throw new AssertionError("it is too large without a key");
        }));

        assertThat(outcomeWithKey("k", rewrite)).isEqualTo("done");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void workThatWasRefusedForWantOfDisksIsNotKept(boolean full) {
        await(work("first"));
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.setFull(full)));
        hangFlushes(full ? 0 : FOR_EVER);

        long kept = HeapTest.keptBy(() -> {
            List<CompletableFuture<Boolean>> refused =
                    many(50, number -> work("k" + number).handle((_, error) -> error != null));
            assertThat(refused).allMatch(this::await);
            cluster.runFor(SECOND);
        });

        assertThat(kept).isLessThan(10 << 20);
    }

    private CompletableFuture<String> work(String key) {
        byte[] body = new byte[1 << 20];
        return db.keyed(key, new byte[0]).callAsync(_ -> CompletableFuture.completedFuture("" + body.length));
    }
}
