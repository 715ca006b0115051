package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A planned switch away from a site whose flushes outlast the pause before its reset. */
class SlowFenceTest {
    private static final int WRITES = 100;
    private static final long PERIOD_NANOS = Duration.ofMillis(50).toNanos();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aWatchGetsEveryChangeAndNoGap(long seed) {
        try (Pair pair = new Pair(seed)) {
            pair.follow();
            List<WatchEvent> events = new ArrayList<>();
            pair.await(pair.atBoth().watchAsync(DISK, List.of(), null, events::add));
            pair.east
                    .nodes()
                    .forEach(node -> node.logDisk()
                            .setLongestFlush(Duration.ofMillis(900).toNanos()));
            Twinlog writer = pair.atBoth();
            List<CompletableFuture<?>> writes = new ArrayList<>();
            for (int row = 0; row < WRITES; row++) {
                String id = "row" + row;
                pair.east.world().after(row * PERIOD_NANOS, () -> writes.add(put(writer, DISK, id, 1)));
            }

            pair.switchTo(pair.west);

            pair.east.await(
                    "the writes have ended",
                    () -> writes.size() == WRITES && writes.stream().allMatch(CompletableFuture::isDone));
            pair.east.runFor(Duration.ofSeconds(1).toNanos());
            assertThat(events).noneMatch(WatchEvent.Gap.class::isInstance);
            assertThat(events.stream()
                            .mapToLong(event -> event instanceof WatchEvent.Changes batch
                                    ? batch.changes().size()
                                    : 0)
                            .sum())
                    .isGreaterThanOrEqualTo(writes.stream()
                            .filter(write -> !write.isCompletedExceptionally())
                            .count());
        }
    }
}
