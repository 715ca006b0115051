package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.standby.Site;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Several operators order planned switches at once, in both directions, beside two links and clients that write. */
class RivalOrdersTest {
    private static final int ORDERS = 6;
    private static final int WRITES = 300;
    private static final long SPAN_NANOS = Duration.ofSeconds(4).toNanos();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void oneSiteEndsAsThePrimaryWithEveryCommit(long seed) {
        try (Pair pair = new Pair(seed)) {
            pair.follow();
            pair.startLink();
            Random random = new Random(seed);
            List<SimulatedCluster> sites = List.of(pair.east, pair.west);
            List<CompletableFuture<SiteView>> orders = new ArrayList<>();
            for (int order = 0; order < ORDERS; order++) {
                SimulatedCluster next = sites.get(order % 2);
                Site own = pair.site(next);
                Site other = pair.site(pair.otherThan(next));
                pair.east
                        .world()
                        .after(
                                random.nextLong(SPAN_NANOS / (1 + seed % 4)),
                                () -> orders.add(Sites.switchTo(own, other)));
            }
            List<CompletableFuture<Result>> writes = new ArrayList<>();
            List<Twinlog> writers = List.of(pair.at(pair.east), pair.at(pair.west), pair.atBoth());
            for (int write = 0; write < WRITES; write++) {
                Twinlog db = writers.get(write % writers.size());
                pair.east
                        .world()
                        .after(write * SPAN_NANOS / WRITES, () -> writes.add(put(db, DISK, "row" + writes.size(), 1)));
            }
            pair.east.runFor(SPAN_NANOS);
            pair.east.await(
                    "all calls have ended",
                    () -> Stream.concat(orders.stream(), writes.stream()).allMatch(CompletableFuture::isDone));

            List<SimulatedCluster> primaries = sites.stream()
                    .filter(site -> pair.recordOf(site).phase() == Phase.PRIMARY)
                    .toList();
            assertThat(primaries).as("the primaries after %s", orders).hasSize(1);
            pair.awaitPhase(pair.otherThan(primaries.getFirst()), Phase.FOLLOWING);
            pair.awaitSameTables();
            Twinlog db = pair.atBoth();
            for (int write = 0; write < WRITES; write++) {
                if (!writes.get(write).isCompletedExceptionally()) {
                    assertThat(pair.staleCount(db, DISK, "row" + write))
                            .as("row %s", write)
                            .isEqualTo(1);
                }
            }
            assertThat(orders)
                    .filteredOn(order -> !order.isCompletedExceptionally())
                    .isNotEmpty()
                    .allMatch(order -> order.join().is(Phase.PRIMARY), "names a primary");
        }
    }
}
