package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes on which every step takes time are offered ten times what they can do, and then a third of it. */
class CollapseTest extends EngineScenario {

    private static final String PAIRS = "pairs";

    enum Kind {
        MEMORY_WRITES,
        DISK_WRITES,
        MIXED_WRITES,
        BULK_DISK_WRITES,
        /** Of one large row, to a slow disk. */
        WIDE_DISK_WRITES,
        COLD_READS,
        SCANS,
        READS,
        /** The peak of these three uses every node. */
        SPREAD_READS,
        SPREAD_STALE_READS,
        SPREAD_COLD_READS,
        TRANSACTIONS;

        boolean isCold() {
            return this == COLD_READS || this == SPREAD_COLD_READS;
        }

        boolean isSpread() {
            return this == SPREAD_READS || this == SPREAD_STALE_READS || this == SPREAD_COLD_READS;
        }

        boolean scansMemory() {
            return this == SCANS || this == READS || (isSpread() && !isCold());
        }
    }

    private final Prepared memoryWrite = addTo(MEMORY);
    private final Prepared diskWrite = addTo(DISK);
    private final Prepared mixedWrite = addTo(DISK, MEMORY);
    private final Prepared bulkWrite = steps(steps -> many(
                    50,
                    row -> steps.put(PAIRS, with("id", arg(0)).and("number", row))
                            .quiet()))
            .prepare();
    private final Prepared wideWrite = steps(steps -> steps.put(
                            DISK, with("id", arg(0)).and("data", new byte[20_000]))
                    .quiet())
            .prepare();
    private final Prepared coldRead = steps(steps -> steps.scan(Scan.of(PAIRS).prefix(with("id", arg(0)))))
            .prepare();
    private final Prepared scan =
            steps(steps -> steps.scan(Scan.of(MEMORY).limit(1000)).quiet()).prepare();
    private List<Twinlog> clients = List.of();
    private Kind kind;
    private int made;
    private int open;
    private int answered;
    private int failed;
    private int unknown;
    private long slowestNanos;

    /** Only calls that were made from then on count as failed or slow. */
    private long countedFrom;

    private static Prepared addTo(String... tables) {
        return steps(steps -> List.of(tables)
                        .forEach(table -> steps.add(table, with("id", arg(0)), "count", value(1))
                                .quiet()))
                .prepare();
    }

    @ParameterizedTest
    @CsvSource({
        "MEMORY_WRITES,300",
        "MEMORY_WRITES,4000",
        "DISK_WRITES,300",
        "DISK_WRITES,4000",
        "MIXED_WRITES,300",
        "MIXED_WRITES,4000",
        "BULK_DISK_WRITES,300",
        "BULK_DISK_WRITES,4000",
        "WIDE_DISK_WRITES,4000",
        "COLD_READS,300",
        "COLD_READS,4000",
        "SCANS,300",
        "SCANS,4000",
        "READS,300",
        "READS,4000",
        "SPREAD_READS,300",
        "SPREAD_READS,4000",
        "SPREAD_STALE_READS,300",
        "SPREAD_STALE_READS,4000",
        "SPREAD_COLD_READS,300",
        "SPREAD_COLD_READS,4000",
        "TRANSACTIONS,300",
        "TRANSACTIONS,4000"
    })
    void nearlyThePeakIsAnsweredAndAllIsNormalTwoSecondsLater(Kind offered, int timeoutMs) {
        assertThat(shareOfThePeakInOverload(offered, timeoutMs))
                .as("the share of the peak")
                .isGreaterThan(0.9);
    }

    @Test
    @KnownBug(journal = "wide-commits-outlast-short-timeouts", failsWith = "unknown outcomes")
    void soItIsWithWideDiskWritesAndShortTimeouts() {
        double share = shareOfThePeakInOverload(Kind.WIDE_DISK_WRITES, 300);

        assertThat(unknown).as("unknown outcomes").isZero();
        assertThat(share).as("the share of the peak").isGreaterThan(0.9);
    }

    /** The backlog could be served within its timeouts, but every later call would wait behind it. */
    @Test
    void allIsNormalASecondAfterAnOverloadOfTwiceThePeak() {
        assertNormalASecondAfterTwiceThePeak(8);
    }

    @Test
    @KnownBug(journal = "a-backlog-outlasts-its-overload", failsWith = "the slowest call afterwards")
    void soItIsAfterAShortOne() {
        assertNormalASecondAfterTwiceThePeak(2);
    }

    private void assertNormalASecondAfterTwiceThePeak(int seconds) {
        kind = Kind.MEMORY_WRITES;
        clients = many(6, number -> connect(number).withTimeout(Duration.ofSeconds(10)));
        cluster.nodes().forEach(node -> node.setNanosPerRow(8 * MICROSECOND));
        double peak = peakPerSecond();
        offer(2 * peak, seconds);
        assertThat((double) answered / seconds).as("the rate in the overload").isGreaterThan(0.9 * peak);
        offer(peak / 3, 1);
        countedFrom = cluster.world().now();
        slowestNanos = failed = 0;
        offer(peak / 3, 1);
        cluster.await("the last answers", () -> open == 0);

        assertThat(failed + unknown).as("failures afterwards").isZero();
        assertThat(slowestNanos).as("the slowest call afterwards").isLessThan(200 * MILLISECOND);
    }

    @Test
    void soItIsWithColdReadsInAnyOrderOfEvents() {
        for (int round = 1; round <= 20; round++) {
            restartWith(3, FeatureLevel.HIGHEST);
            cluster.runFor(round * SECOND / 10);
            slowestNanos = countedFrom = answered = 0;
            nearlyThePeakIsAnsweredAndAllIsNormalTwoSecondsLater(Kind.COLD_READS, 300);
        }
    }

    /** Also checks that all is normal afterwards. */
    private double shareOfThePeakInOverload(Kind offered, int timeoutMs) {
        kind = offered;
        if (kind == Kind.BULK_DISK_WRITES || kind.isCold()) {
            create(diskTable(PAIRS).key("id", ColumnType.STRING).key("number", ColumnType.INT64));
            cluster.nodes().forEach(node -> node.tableDisk().setSlowness(kind.isCold() ? 40 * MILLISECOND : 0));
        }
        load(1000, (steps, number) -> steps.put(MEMORY, row(numbered(number), 0)));
        clients = many(6, number -> connect(number).withTimeout(Duration.ofMillis(timeoutMs)));
        long copies = cluster.world().trace().count(Coverage.MEMORY_COPY_BEGUN);
        cluster.nodes().forEach(node -> node.setNanosPerRow(kind.scansMemory() ? MICROSECOND / 2 : 4 * MICROSECOND));
        if (kind == Kind.WIDE_DISK_WRITES) {
            cluster.nodes().forEach(node -> node.logDisk().setSlowness(80 * MILLISECOND));
        }
        double peak = peakPerSecond();

        offer(10 * peak, 1);
        offer(10 * peak, 3);
        double share = answered / 3.0 / peak;
        offer(peak / 3, 2);
        long slowestInOverload = slowestNanos;
        countedFrom = cluster.world().now();
        slowestNanos = failed = 0;
        offer(peak / 3, 1);
        cluster.await("the last answers", () -> open == 0);

        assertThat(slowestInOverload).as("the slowest call").isLessThan((timeoutMs + 30) * MILLISECOND);
        assertThat(failed).as("failures afterwards").isZero();
        assertThat(slowestNanos).as("the slowest call afterwards").isLessThan(200 * MILLISECOND);
        assertThat(cluster.world().trace().count(Coverage.MEMORY_COPY_BEGUN)).isEqualTo(copies);
        return share;
    }

    /** They are more than the node has room to keep waiting. */
    @Test
    void writesThatQueueForASlowDiskAreHeldBackAndNotRefused() {
        Twinlog writer = connectWithoutRetries().withTimeout(Duration.ofMinutes(5));
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.setSlowness(600 * MILLISECOND)));
        Prepared put = steps(steps ->
                        steps.put(DISK, with("id", arg(0)).and("data", arg(1))).quiet())
                .prepare();
        await(allOf(many(80, round -> {
            cluster.runFor(25 * MILLISECOND);
            return allOf(many(
                    200,
                    call -> writer.runAsync(
                            put,
                            new Arguments().add(numbered(200 * round + call)).add(new byte[2000]))));
        })));
        assertThat(await(db.reads().countAsync(Scan.of(DISK)))).isEqualTo(16_000);
    }

    /** The backlog is too long for its calls' timeouts, so many are refused or time out, and are made again. */
    @Test
    void aBusyDiskRowKeepsItsRateUntilItsBacklogHasGone() {
        clients = many(9, _ -> cluster.connect().withTimeout(Duration.ofSeconds(4)));
        cluster.nodes().forEach(node -> node.logDisk().setSlowness(20 * MILLISECOND));
        double unhurried = commitsPerSecondOfOneRow(100);
        assertThat(failed).isZero();

        assertThat(commitsPerSecondOfOneRow(800)).isGreaterThan(0.8 * unhurried);
        assertThat(failed).isPositive();
    }

    private double commitsPerSecondOfOneRow(int calls) {
        long start = cluster.world().now();
        var all = allOf(many(calls, number -> incrementUntilDone(clients.get(number % clients.size()))));
        await(all);
        return (double) calls * SECOND / (cluster.world().now() - start);
    }

    /** The scan keeps the writers from forming a chain, so each needs a flush of its own. */
    private CompletableFuture<Result> incrementUntilDone(Twinlog client) {
        Steps steps = new Steps();
        steps.add(DISK, id("busy"), "count", value(1));
        steps.scan(Scan.of(DISK));
        return client.runAsync(steps).exceptionallyCompose(_ -> {
            failed++;
            return incrementUntilDone(client);
        });
    }

    private Twinlog connect(int number) {
        String address =
                cluster.nodes().get(number % cluster.nodes().size()).seat().address();
        return cluster.connect(options -> kind.isSpread() ? options.readFrom(List.of(address)) : options);
    }

    private double peakPerSecond() {
        long end = cluster.world().now() + SECOND;
        for (int caller = 0; caller < 120; caller++) {
            callUntil(end);
        }
        cluster.runFor(SECOND);
        int peak = answered;
        cluster.await("the answers", () -> open == 0);
        return peak;
    }

    private void callUntil(long end) {
        if (cluster.world().now() < end) {
            call(() -> callUntil(end));
        }
    }

    private void offer(double perSecond, int seconds) {
        answered = 0;
        int first = made;
        for (int millis = 1; millis <= 1000 * seconds; millis++) {
            while (made - first < perSecond * millis / 1000) {
                call(() -> {});
            }
            cluster.runFor(MILLISECOND);
        }
    }

    private void call(Runnable then) {
        Twinlog client = clients.get(made % clients.size());
        String key = numbered(made++);
        long start = cluster.world().now();
        open++;
        CompletableFuture<?> call = switch (kind) {
            case MEMORY_WRITES -> client.runAsync(memoryWrite, Arguments.of(key));
            case DISK_WRITES -> client.runAsync(diskWrite, Arguments.of(key));
            case MIXED_WRITES -> client.runAsync(mixedWrite, Arguments.of(key));
            case BULK_DISK_WRITES -> client.runAsync(bulkWrite, Arguments.of(key));
            case WIDE_DISK_WRITES -> client.runAsync(wideWrite, Arguments.of(key));
            case COLD_READS -> client.runAsync(coldRead, Arguments.of(key));
            case SCANS -> client.runAsync(scan, Arguments.none());
            case READS, SPREAD_READS -> client.reads().runAsync(scan, Arguments.none());
            case SPREAD_STALE_READS -> client.staleReads().runAsync(scan, Arguments.none());
            case SPREAD_COLD_READS -> client.reads().runAsync(coldRead, Arguments.of(key));
            case TRANSACTIONS ->
                client.transactAsync(tx -> tx.getAsync(MEMORY, id(key)).thenApply(_ -> tx.put(MEMORY, row(key, 1))));
        };
        var _ = call.whenComplete((_, error) -> {
            open--;
            answered += error == null ? 1 : 0;
            unknown += String.valueOf(error).contains(ErrorCode.UNKNOWN_OUTCOME.label()) ? 1 : 0;
            if (start >= countedFrom) {
                failed += error == null ? 0 : 1;
                slowestNanos = Math.max(slowestNanos, cluster.world().now() - start);
            }
            then.run();
        });
    }
}
