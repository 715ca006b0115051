package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Expression;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MemoryLimitTest extends EngineScenario {
    private static final byte[] DATA = new byte[10_000];

    private int rows;

    @Override
    EngineSettings settings() {
        return EngineSettings.withBudgets(1 << 20, 1 << 20, 1 << 20);
    }

    @Test
    void growthIsRefusedInEveryKindOfTransaction() {
        fill();

        assertFails(put(MEMORY, "more"), ErrorCode.MEMORY_FULL, "1048576", "deletes");
        assertFails(
                db.runAsync(steps(steps -> {
                    steps.put(DISK, row("a", 1));
                    steps.put(MEMORY, id("more").and("data", DATA));
                })),
                ErrorCode.MEMORY_FULL);
        OpenTransaction open = begin();
        open.tx().put(MEMORY, id("more").and("data", DATA));
        assertFails(open.commit(), ErrorCode.MEMORY_FULL);

        assertThat(list(Scan.of(MEMORY))).hasSize(rows);
        assertThat(list(Scan.of(DISK))).isEmpty();
    }

    @Test
    void diskWritesReplacementsAndDeletesWorkAndMakeRoom() {
        fill();

        await(put(DISK, "a"));
        await(put(MEMORY, numbered(0)));
        run(steps -> many(3, number -> steps.delete(MEMORY, id(numbered(number)))));
        await(put(MEMORY, "more"));
    }

    /** Each transaction deletes more bytes of keys and values than it puts, but tiny rows cost more than their bytes. */
    @Test
    void writesThatOnlySeemToShrinkTheTablesAreRefusedToo() {
        create(memoryTable("tiny").key("id", STRING).unordered());
        LeaseId lease = await(db.leases().grantAsync(Duration.ofMinutes(10)));
        load(900, (steps, number) -> steps.put(MEMORY, id(numbered(number)).and("data", new byte[1000])));

        CompletableFuture<Result> swap = CompletableFuture.completedFuture(null);
        for (int i = 0; i < 900 && await(swap.handle((_, error) -> error == null)); i++) {
            int swapped = i;
            swap = db.runAsync(steps(steps -> {
                steps.delete(MEMORY, id(numbered(swapped)));
                many(
                        40,
                        number -> steps.put("tiny", id(Integer.toString(swapped * 40 + number, 36)))
                                .lease(lease));
            }));
        }

        assertFails(swap, ErrorCode.MEMORY_FULL);
        assertThat(status(manager()).memoryUsedBytes()).isLessThan((1 << 20) + (128 << 10));
        await(db.leases().endAsync(lease));
        cluster.await("the lease's rows are gone", () -> status(manager()).memoryUsedBytes() < 900_000);
        await(put(MEMORY, "more"));
    }

    private CompletableFuture<Result> keyed(String key, Consumer<Steps> writer) {
        return db.keyed(key, new byte[0]).runAsync(steps(writer).prepare(), Arguments.none());
    }

    @Test
    void theRecordsOfKeysLeaveRoomForRowsAndForSmallRecords() {
        await(put(MEMORY, "document"));
        CompletableFuture<Result> rewrite;
        int rewrites = 0;
        do {
            rewrite = keyed(
                    "rewrite " + rewrites++,
                    steps -> steps.put(MEMORY, id("document").and("data", DATA)));
        } while (await(rewrite.handle((_, error) -> error == null)));

        await(keyed("small", steps -> steps.put(MEMORY, id("small"))));
        await(allOf(many(40, number -> put(MEMORY, numbered(number)))));
        assertFails(rewrite, ErrorCode.MEMORY_FULL, "records of keyed requests");
        await(keyed("rewrite 0", steps -> steps.put(MEMORY, id("document").and("data", DATA))));
    }

    @Test
    void oneCallersKeysLeaveRoomForAnothers() {
        Prepared put = steps(steps -> steps.put(MEMORY, id("a")).quiet()).prepare();
        CompletableFuture<Result> greedy;
        int keys = 0;
        do {
            greedy = db.keyed("key " + keys++, new byte[0]).runAsync(put, Arguments.none());
        } while (await(greedy.handle((_, error) -> error == null)));
        assertFails(greedy, ErrorCode.MEMORY_FULL, "records of keyed requests");

        Twinlog other = cluster.connect(options -> options.token("caller two"));
        await(allOf(many(50, number -> other.keyed("key " + number, new byte[0]).runAsync(put, Arguments.none()))));
        cluster.runFor(Limits.REQUEST_KEY_TTL_MS * MILLISECOND);
        await(db.keyed("later", new byte[0]).runAsync(put, Arguments.none()));
    }

    @Test
    void aFailoverGivesACallerNoMoreRoomForItsKeys() {
        int first = keysThatFit("first");
        assertThat(first).isGreaterThan(100);
        long room = bytesOfRecords();
        failOver();

        assertThat(keysThatFit("again")).as("keys after a failover").isLessThan(10);
        cluster.runFor(Limits.REQUEST_KEY_TTL_MS * MILLISECOND * 6 / 5);
        failOver();
        // A record holds its version as text, so the later ones are a little longer.
        assertThat(keysThatFit("later")).isGreaterThan(first * 99 / 100);
        assertThat(bytesOfRecords()).isGreaterThan(room - 10 * room / first);
    }

    private long bytesOfRecords() {
        return Objects.requireNonNull(status(manager()).memoryBytes().get(KeyedRequests.IN_MEMORY.name()));
    }

    @Test
    void recordsThatTheirCallerEnlargesKeepToItsShare() {
        int keys = keysThatFit("k");
        for (int number = 0; number < 2 * keys; number++) {
            Columns longer = Columns.with("key", "k" + number % keys)
                    .and(KeyedRequests.CALLER, Expression.Context.CALLER)
                    .and("error", "e".repeat(60 + number / keys * 60));
            await(db.runAsync(steps(steps ->
                            steps.update(KeyedRequests.IN_MEMORY.name(), longer).quiet()))
                    .handle((_, _) -> true));
        }
        Twinlog other = cluster.connect(options -> options.token("caller two"));
        Prepared put = steps(steps -> steps.put(MEMORY, id("a")).quiet()).prepare();

        boolean fits = await(
                other.keyed("k", new byte[0]).runAsync(put, Arguments.none()).handle((_, error) -> error == null));
        assertThat(fits).as("keys beside records that grew").isTrue();
    }

    private int keysThatFit(String prefix) {
        int keys = 0;
        while (await(keyed(prefix + keys, steps -> steps.put(MEMORY, id("a")).quiet())
                .handle((_, error) -> error == null))) {
            keys++;
        }
        return keys;
    }

    @Test
    void keyedDeletesThatReturnTheirRowsKeepToTheShareToo() {
        CompletableFuture<Result> take = CompletableFuture.completedFuture(null);
        for (int job = 0; job < 200 && await(take.handle((_, error) -> error == null)); job++) {
            String key = "take " + job;
            take = put(MEMORY, "job").thenCompose(_ -> keyed(key, steps -> steps.delete(MEMORY, id("job"))));
        }
        await(allOf(many(40, number -> put(MEMORY, numbered(number)))));
    }

    @Test
    void theDefinitionsThatAreKeptWithResultsKeepToTheShareToo() {
        TableBuilder wide = memoryTable("wide").key("id", STRING);
        many(100, column -> wide.column("c".repeat(100) + column, STRING));
        create(wide);
        await(keyed("first", steps -> steps.put("wide", id("a"))));
        assertFails(
                allOf(many(200, number -> keyed("burst " + number, steps -> steps.put("wide", id("a"))))),
                ErrorCode.MEMORY_FULL,
                "records of keyed requests");
        cluster.runFor(1000 * MILLISECOND);
        await(allOf(many(40, number -> put(MEMORY, numbered(number)))));
        assertThat(list(Scan.of(KeyedRequests.IN_MEMORY.name()))).noneMatch(record -> record.isNull("answer"));
    }

    @Test
    void aKeyedDeleteWorksWhenTheTablesAreFull() {
        await(keyed("first", steps -> steps.put(MEMORY, id("small"))));
        fill();
        for (int row = 0; await(db.runAsync(steps(fillerOf(row))).handle((_, error) -> error == null)); ) {
            row++;
        }
        Result first = await(keyed("delete", steps -> steps.delete(MEMORY, id("small"))));
        assertThat(await(keyed("delete", steps -> steps.delete(MEMORY, id("small"))))
                        .version())
                .isEqualTo(first.version());
    }

    @Test
    void soDoManyOfRowsThatAreSmallerThanTheirRecords() {
        int small = 500;
        await(keyed("first", steps -> steps.put(MEMORY, id("small"))));
        load(small, (steps, number) -> steps.put(MEMORY, id("small" + number)));
        fill();
        for (int number = 0; number < small; number++) {
            String key = "small" + number;
            await(keyed(key, steps -> steps.delete(MEMORY, id(key)).quiet()));
        }
    }

    @Test
    void aDeleteWhoseRecordWentToDiskRunsOnceInEachEpoch() {
        run(steps -> steps.put(MEMORY, row("job", 1)));
        fillWithRecords();
        Consumer<Steps> take = steps -> steps.delete(MEMORY, id("job")).expect(with("count", 1));

        List<Result> copies =
                many(3, _ -> keyed("take", take)).stream().map(this::await).toList();
        assertThat(list(Scan.of(KeyedRequests.ON_DISK.name())))
                .extracting(record -> record.getString("key"))
                .contains("take");
        manager().kill();
        Result first = await(keyed("take", take));
        assertThat(copies).allSatisfy(copy -> {
            assertThat(copy.version()).isEqualTo(first.version());
            assertThat(copy.encoded()).isEqualTo(first.encoded());
        });
        assertFails(
                db.keyed("take", new byte[1]).runAsync(steps(take).prepare(), Arguments.none()),
                ErrorCode.BAD_REQUEST,
                "another request");

        reset();
        run(steps -> steps.put(MEMORY, row("job", 1)));
        List<Version> again = many(3, _ -> keyed("take", take)).stream()
                .map(copy -> await(copy).version())
                .toList();
        assertThat(again).containsOnly(again.getFirst());
        assertThat(again.getFirst().epoch()).isGreaterThan(first.epoch());
        assertThat(list(Scan.of(MEMORY))).isEmpty();
    }

    /** Leaves no room for another record in memory. */
    private void fillWithRecords() {
        await(keyed("first", steps -> steps.put(MEMORY, id("small"))));
        load(500, (steps, number) -> steps.put(MEMORY, id("small" + number)));
        fill();
        int number = 0;
        while (!recordOfDeleteGoesToDisk("small" + number)) {
            number++;
        }
        // Such deletes make room. The next record that fits takes it.
        do {
            number++;
        } while (recordOfDeleteGoesToDisk("small" + number));
    }

    private boolean recordOfDeleteGoesToDisk(String key) {
        await(keyed(key, steps -> steps.delete(MEMORY, id(key)).quiet()));
        return list(Scan.of(KeyedRequests.ON_DISK.name())).stream()
                .anyMatch(record -> record.getString("key").equals(key));
    }

    private static Consumer<Steps> fillerOf(int row) {
        return steps -> steps.put(MEMORY, id("filler" + row));
    }

    @Test
    void droppingATableMakesRoom() {
        create(counters(memoryTable("other")));
        fill();

        await(db.tables().dropAsync(MEMORY));
        cluster.runFor(10 * MILLISECOND);

        await(allOf(many(rows / 2, number -> put("other", numbered(number)))));
    }

    @Test
    void mixedCommitsOnTheirWayHaveTheirRoomReserved() {
        hangFlushes(500 * MILLISECOND);
        List<CompletableFuture<Result>> calls = many(
                200,
                number -> db.runAsync(steps(steps -> {
                    steps.put(DISK, id(numbered(number)));
                    steps.put(MEMORY, id(numbered(number)).and("data", DATA));
                })));

        assertFails(allOf(calls), ErrorCode.MEMORY_FULL);

        assertThat(ids(Scan.of(MEMORY)))
                .hasSizeBetween(80, (1 << 20) / DATA.length)
                .isEqualTo(ids(Scan.of(DISK)));
    }

    @Test
    void anIndexThatDoesNotFitFailsAndGivesItsRoomBack() {
        load(5000, (steps, number) -> steps.put(MEMORY, id(numbered(number)).and("data", new byte[100])));
        long before = status(manager()).memoryUsedBytes();

        assertFails(
                db.tables().createIndexAsync(MEMORY, new IndexDefinition("by_data", List.of("data"), false)),
                ErrorCode.BAD_REQUEST,
                "limit");

        cluster.await("the room is back", () -> status(manager()).memoryUsedBytes() <= before);
    }

    private void fill() {
        while (await(put(MEMORY, numbered(rows)).handle((_, error) -> error == null))) {
            rows++;
        }
        assertThat(rows).isBetween(80, 105);
    }

    private CompletableFuture<Result> put(String table, String id) {
        return db.runAsync(steps(steps -> steps.put(table, id(id).and("data", DATA))));
    }
}
