package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.transactions.commit.Counters;
import io.twinlog.transactions.commit.LatencyHistogram;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the latency histograms count. */
class LatencyTest extends EngineScenario {
    private Counters.Totals totals() {
        return status(manager()).totals();
    }

    private static long count(LatencyHistogram.Totals latency) {
        return latency.counts().stream().mapToLong(Long::longValue).sum();
    }

    @Test
    void eachCommitIsCountedUnderItsLog() {
        Counters.Totals before = totals();
        await(allOf(many(30, number -> increment(db, numbered(number), DISK))));
        await(allOf(many(20, number -> increment(db, numbered(number), DISK, MEMORY))));
        await(allOf(many(70, number -> increment(db, numbered(number), MEMORY))));

        assertThat(count(totals().diskLatency()) - count(before.diskLatency())).isEqualTo(50);
        assertThat(count(totals().memoryLatency()) - count(before.memoryLatency()))
                .isEqualTo(70);
    }

    @Test
    void aSlowFlushShowsInTheDiskLogsLatencyAlone() {
        Counters.Totals before = totals();
        hangFlushes(300 * MILLISECOND);
        CompletableFuture<Result> slow = increment(db, "a", DISK);
        await(increment(db, "a", MEMORY));
        await(slow);

        assertThat(totals().diskLatency().sumMicros() - before.diskLatency().sumMicros())
                .isGreaterThan(200_000);
        assertThat(totals().memoryLatency().sumMicros() - before.memoryLatency().sumMicros())
                .isLessThan(100_000);
    }
}
