package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Reply;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HungDiskTest extends EngineScenario {
    @Test
    void memoryTransactionsGoOnBehindAHungCommitOnTheSameConnection() {
        await(increment(db, "user", DISK));
        cluster.runFor(SECOND);
        hangFlushes(FOR_EVER);
        CompletableFuture<Result> mixed = increment(db, "user", DISK, MEMORY);
        // Until then it may be waiting for its row to be read, and a later call may pass it.
        cluster.await("it holds its locks", () -> status(manager()).locks() > 0);
        CompletableFuture<Result> conflicting = increment(db, "user", MEMORY);

        for (int round = 1; round <= 100; round++) {
            long start = cluster.world().now();
            run(steps -> {
                steps.get(DISK, id("user")).expect(with("count", 1));
                steps.add(MEMORY, id("free"), "count", value(1));
            });
            assertThat(cluster.world().now() - start).isLessThan(5 * MILLISECOND);
            cluster.runFor(50 * MILLISECOND);
        }
        assertThat(mixed).isNotDone();
        assertThat(conflicting).isNotDone();
        assertThat(count(MEMORY, "user")).isZero();

        hangFlushes(0);
        assertThat(await(conflicting).version()).isGreaterThan(await(mixed).version());
        assertThat(List.of(count(DISK, "user"), count(MEMORY, "user"), count(MEMORY, "free")))
                .containsExactly(2L, 2L, 100L);
    }

    @Test
    void aNewClientWithALeaseAndAnInteractiveTransactionNeedsNoDisk() {
        hangFlushes(FOR_EVER);
        Twinlog newcomer = cluster.connect();

        LeaseId lease = await(newcomer.leases().grantAsync(Duration.ofSeconds(5)));
        OpenTransaction open = begin(newcomer);
        open.tx().put(MEMORY, row("a", 1)).lease(lease);
        await(open.commit());

        assertThat(count(MEMORY, "a")).isOne();
    }

    @Test
    void readsOfMemoryTablesPassTheSameClientsReadsThatWaitForTheDisks() {
        cluster.nodes().forEach(node -> node.tableDisk().hang(FOR_EVER, true));
        var misses = many(2000, number -> db.reads().getAsync(DISK, id(numbered(number))));
        cluster.runFor(200 * MILLISECOND);

        long start = cluster.world().now();
        assertThat(await(db.reads().getAsync(MEMORY, id("a")))).isEmpty();
        assertThat(cluster.world().now() - start).isLessThan(20 * MILLISECOND);
        assertThat(misses).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void aCacheMissWaitsAloneAndIsRefusedAtItsDeadline() {
        cluster.nodes().forEach(node -> node.tableDisk().hang(FOR_EVER, true));
        CompletableFuture<Result> miss = db.withTimeout(Duration.ofSeconds(1)).runAsync(steps(steps -> {
            steps.get(DISK, id("cold"));
            steps.put(MEMORY, row("a", 100));
        }));

        await(increment(db, "a", MEMORY));
        assertThat(miss).isNotDone();
        assertFails(miss, ErrorCode.TIMED_OUT, "disk");

        hangFlushes(0);
        cluster.runFor(SECOND);
        assertThat(count(MEMORY, "a")).isOne();
    }

    @Test
    void newMissesAreRefusedAtOnceWhileTheLineOfReadsStands() {
        await(increment(db, "cached", DISK));
        Twinlog client = connectWithoutRetries();
        cluster.nodes().forEach(node -> node.tableDisk().hang(SECOND, true));
        List<CompletableFuture<Result>> burst = many(2_000, number -> increment(client, numbered(number), DISK));
        cluster.runFor(600 * MILLISECOND);

        long start = cluster.world().now();
        assertFails(increment(client, "cold", DISK), ErrorCode.OVERLOADED, "reads", "disk");
        await(client.runAsync(steps(steps -> {
            steps.get(DISK, id("cached")).expect(with("count", 1));
            steps.put(MEMORY, row("a", 1));
        })));
        assertThat(cluster.world().now() - start).isLessThan(10 * MILLISECOND);

        await(allOf(burst));
        await(increment(client, "cold", DISK));
        assertThat(count(DISK, "cold")).isOne();
    }

    @Test
    void largeResultsOfHungCommitsCountTowardsTheBacklog() {
        run(steps -> steps.put(MEMORY, id("large").and("data", new byte[1 << 20])));
        many(
                60,
                number -> count(DISK, numbered(number))
                        + run(steps -> steps.get(DISK, id(numbered(number)))).epoch());
        Twinlog client = connectWithoutRetries();
        hangFlushes(FOR_EVER);

        List<CompletableFuture<Result>> commits = many(60, number -> {
            cluster.runFor(5 * MILLISECOND);
            return client.runAsync(steps(steps -> {
                steps.get(MEMORY, id("large"));
                steps.put(DISK, id(numbered(number)));
            }));
        });

        await(increment(client, "a", MEMORY));
        assertThat(manager().node().engine().inspect().locks(1000))
                .filteredOn(lock -> lock.committing() && lock.exclusive())
                .hasSizeBetween(1, 16);
        assertThat(commits.getFirst()).isNotDone();
        assertFails(commits.getLast(), ErrorCode.TIMED_OUT, "disk log");
    }

    @Test
    void commitsThatWaitedForRoomForTheirResultsGoOnWithTheDisk() {
        run(steps -> steps.put(MEMORY, id("large").and("data", new byte[1 << 20])));
        List<Twinlog> clients = many(3, _ -> connectWithoutRetries());
        hangFlushes(2 * SECOND);

        await(allOf(many(45, number -> {
            cluster.runFor(5 * MILLISECOND);
            return clients.get(number / 15).runAsync(steps(steps -> {
                steps.get(MEMORY, id("large"));
                steps.put(DISK, row(numbered(number), 1));
            }));
        })));

        assertThat(many(45, number -> count(DISK, numbered(number)))).containsOnly(1L);
    }

    @Test
    void theSlowFlushOfALargeCommitMovesNoLeadButAHungOneDoes() {
        SimulatedNode first = manager();
        first.logDisk().hang(1_800 * MILLISECOND, false);
        run(steps -> IntStream.range(0, 12)
                .forEach(number -> steps.put(DISK, id(numbered(number)).and("data", new byte[1 << 20]))));
        cluster.runFor(3 * SECOND);
        assertThat(manager()).isSameAs(first);

        first.logDisk().hang(FOR_EVER, false);
        run(steps -> steps.put(DISK, id("large").and("data", new byte[1 << 20])));
        cluster.runFor(2 * SECOND);
        assertThat(manager()).isNotSameAs(first);
    }

    @Test
    void withMostDisksFullAWriteToDiskIsRefusedWithTheirNames() {
        await(increment(db, "user", DISK));
        Twinlog client = connectWithoutRetries();
        cluster.nodes().forEach(node -> node.logDisk().setFull(true));
        var _ = increment(db, "first", DISK);
        cluster.runFor(3 * SECOND);

        assertFails(increment(client, "user", DISK), ErrorCode.OVERLOADED, "disks of n1, n2, n3 are full");
        await(increment(client, "a", MEMORY));

        cluster.nodes().forEach(node -> node.logDisk().setFull(false));
        cluster.runFor(10 * SECOND);
        await(increment(db, "user", DISK));
        assertThat(count(DISK, "user")).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"1,3000,8000,false", "1,3000,8000,true", "1,20000,10,false", "6,1000,8000,false"})
    void aMemoryCallPassesMegabytesOfItsClientsDiskWrites(int clients, int calls, int bytes, boolean readsHangToo) {
        List<Twinlog> writers = many(clients, number -> number == 0 ? db : connectWithoutRetries());
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.hang(FOR_EVER, readsHangToo)));
        var _ = many(
                clients * calls,
                number -> writers.get(number % clients)
                        .runAsync(steps(steps -> steps.put(
                                        DISK, id(numbered(number)).and("data", new byte[bytes]))
                                .quiet())));
        long start = cluster.world().now();

        await(increment(db, "free", MEMORY));

        hangFlushes(0);
        assertThat(cluster.world().now() - start).as("the memory call's wait").isLessThan(SECOND);
    }

    @ParameterizedTest
    @CsvSource({"false,true", "true,true", "false,false"})
    void andABurstOfWideOnes(boolean deletes, boolean readsHangToo) {
        create(diskTable("pairs").key("id", STRING).key("number", INT64));
        IntFunction<Steps> puts = call -> steps(steps -> many(
                200,
                row -> steps.put("pairs", id(numbered(call)).and("number", row)).quiet()));
        IntFunction<Steps> delete = call -> steps(steps -> steps.deletePrefix("pairs", id(numbered(call))));
        await(allOf(many(deletes ? 400 : 0, call -> db.runAsync(puts.apply(call)))));
        // A call that misses the cache is refused while the reads hang. No other may be.
        Twinlog client = (readsHangToo ? db : connectWithoutRetries()).withTimeout(Duration.ofMinutes(1));
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.hang(FOR_EVER, readsHangToo)));
        var burst = allOf(many(400, call -> client.runAsync((deletes ? delete : puts).apply(call))));
        cluster.runFor(500 * MILLISECOND);
        long start = cluster.world().now();

        await(increment(client, "free", MEMORY));

        hangFlushes(0);
        assertThat(cluster.world().now() - start).as("the memory call's wait").isLessThan(SECOND);
        await(burst);
        assertThat(await(db.reads().countAsync(Scan.of("pairs")))).isEqualTo(deletes ? 0 : 80_000);
    }

    @Test
    @KnownBug(journal = "memory-calls-wait-behind-a-hung-disks-backlog", failsWith = "the memory call's wait")
    void andABurstOfWideReads() {
        cluster.nodes().forEach(node -> node.tableDisk().hang(FOR_EVER, true));
        var _ = many(
                400,
                call -> db.runAsync(steps(steps -> many(200, row -> steps.get(DISK, id(numbered(200 * call + row)))))));
        cluster.runFor(500 * MILLISECOND);
        long start = cluster.world().now();

        await(increment(db, "free", MEMORY));

        hangFlushes(0);
        assertThat(cluster.world().now() - start).as("the memory call's wait").isLessThan(SECOND);
    }

    @Test
    void aWriteThatIsHeldBehindThemIsRefusedByItsDeadlineAndNeverRuns() {
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.hang(FOR_EVER, true)));
        RawSession client = new RawSession(cluster, manager()).attach(77);
        for (int call = 0; call < 400; call++) {
            int first = 200 * call;
            client.send(client.call(
                    60_000,
                    steps(steps -> many(
                            200,
                            row -> steps.put(DISK, id(numbered(first + row))).quiet()))));
        }
        long start = cluster.world().now();

        Reply late = client.ask(client.call(500, steps(steps -> steps.put(DISK, row("late", 1)))));

        assertThat(cluster.world().now() - start).isLessThan(600 * MILLISECOND);
        assertThat(late)
                .isInstanceOfSatisfying(
                        Reply.Failed.class,
                        failed -> assertThat(failed.message()).contains("before it could run"));
        hangFlushes(0);
        cluster.runFor(10 * SECOND);
        assertThat(count(DISK, "late")).isZero();
    }
}
