package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A planned switch away from a site whose flushes outlast the pause before its reset, or stall in it. */
class SlowFenceTest {
    private static final int WRITES = 100;
    private static final long PERIOD_NANOS = Duration.ofMillis(50).toNanos();

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "3, 0", "4, 0", "5, 0", "6, 0", "1, 8", "2, 8", "3, 8", "4, 30"})
    void aWatchGetsEveryChangeAndNoGap(long seed, int stallSeconds) {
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

            CompletableFuture<?> switching = Sites.switchTo(pair.site(pair.west), pair.site(pair.east));
            pair.east.await(
                    "the fence is stored", () -> pair.recordOf(pair.east).phase() == Phase.FENCED);
            long stall = Duration.ofSeconds(stallSeconds).toNanos();
            pair.east.nodes().forEach(node -> node.logDisk().hang(stall, false));
            pair.east.runFor(stall);
            pair.await(switching);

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
