package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Watches that resume cost a node little in each pass, however large the rows that the history holds. */
class WatchCatchUpTest extends EngineScenario {
    private static final int WATCHES = 50;
    private static final int ROWS = 8;
    private static final int ROW_BYTES = 500_000;

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void noPassCopiesTheReplacedRowsForEveryWatch(String watched) {
        for (int number = 0; number < ROWS; number++) {
            Columns row = id(numbered(number)).and("data", new byte[ROW_BYTES]);
            run(steps -> steps.put(MEMORY, row).quiet());
        }
        Version start = run(_ -> {}).version();
        Version end = run(steps -> steps.deletePrefix(MEMORY, Columns.NONE)).version();
        cluster.runFor(SECOND);

        int[] caughtUp = {0};
        Twinlog reader = on(follower());
        for (int number = 0; number < WATCHES; number++) {
            var _ = reader.watchAsync(watched, List.of(Value.of("other" + number)), start, event -> {
                caughtUp[0] += event instanceof WatchEvent.Changes batch
                                && batch.through().equals(end)
                        ? 1
                        : 0;
            });
        }

        // The whole simulation runs on this thread, so what it allocates is what the node copies.
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long most = greatestRiseInAPass(
                follower(), _ -> threads.getCurrentThreadAllocatedBytes(), () -> caughtUp[0] == WATCHES);
        assertThat(most).isLessThan(3L * ROWS * ROW_BYTES);
    }
}
