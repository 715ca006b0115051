package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.simulation.SimulatedNode;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Small legal calls that could each fill a node's heap. The simulator has one thread, so its allocations are the nodes'. */
class HeapTest extends EngineScenario {
    private static final long MEGABYTE = 1 << 20;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final String LONG_TEXT = "k".repeat(8000);

    static long liveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    static long allocatedBytes() {
        return THREADS.getCurrentThreadAllocatedBytes();
    }

    static long allocatedBy(Runnable action) {
        long before = allocatedBytes();
        action.run();
        return allocatedBytes() - before;
    }

    static long keptBy(Runnable action) {
        long before = liveBytes();
        action.run();
        return liveBytes() - before;
    }

    private void addColumns(int count, Value initial) {
        TableChange change = TableChange.NONE;
        for (int i = 0; i < count; i++) {
            change = change.add("c" + i, STRING, initial);
        }
        await(db.tables().changeAsync(MEMORY, change));
    }

    private void createIndex(String table, String name, List<String> columns) {
        await(db.tables().createIndexAsync(table, new IndexDefinition(name, columns, false)));
    }

    @Test
    void theDefaultsOfTheRowsThatARunFindsCountAsItsWorkingBytes() {
        load(1000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        addColumns(100, Value.of("x".repeat(1000)));

        Steps all = steps(steps ->
                many(1000, number -> steps.get(MEMORY, id(numbered(number))).quiet()));

        assertFails(db.runAsync(all), ErrorCode.TOO_LARGE, "bytes of arguments, rows");
    }

    @Test
    void plansShareTheDefaultsOfTheirTable() {
        addColumns(100, Value.of("x".repeat(1000)));
        List<Prepared> programs = many(
                500,
                number ->
                        steps(steps -> steps.get(MEMORY, id(numbered(number)))).prepare());

        long kept = keptBy(() -> programs.forEach(program -> await(db.runAsync(program, Arguments.none()))));

        assertThat(kept).isLessThan(16 * MEGABYTE);
    }

    @Test
    void scansShareTheDefaultsOfTheirIndex() {
        addColumns(16, Value.of("x".repeat(1000)));
        createIndex(MEMORY, "wide", many(16, number -> "c" + number));
        Prepared scans = steps(steps -> many(
                        5000, _ -> steps.scan(Scan.of(MEMORY).index("wide")).quiet()))
                .prepare();

        assertThat(keptBy(() -> await(db.runAsync(scans, Arguments.none())))).isLessThan(16 * MEGABYTE);
    }

    @Test
    void aPlanKeepsNothingForDroppedColumns() {
        addColumns(250, Value.NULL);
        TableChange drop = TableChange.NONE;
        for (int i = 0; i < 250; i++) {
            drop = drop.drop("c" + i);
        }
        await(db.tables().changeAsync(MEMORY, drop));
        Prepared puts = steps(steps ->
                        many(9000, _ -> steps.put(MEMORY, with("id", arg(0))).quiet()))
                .prepare();

        assertThat(keptBy(() -> await(db.runAsync(puts, Arguments.of("a"))))).isLessThan(32 * MEGABYTE);
    }

    @Test
    void theKeysThatACallWaitsForAreFewAndPaidFor() {
        create(diskTable("pairs").key("a", STRING).key("b", INT64));
        Prepared gets = steps(steps -> many(
                        10_000,
                        number -> steps.get("pairs", with("a", arg(0)).and("b", number))
                                .quiet()))
                .prepare();
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.hang(FOR_EVER, true)));

        long kept = keptBy(() -> assertWaits(db.runAsync(gets, Arguments.of(LONG_TEXT))));

        assertThat(kept).isLessThan(24 * MEGABYTE);
        assertThat(status(manager()).callerBytes()).isGreaterThan(MEGABYTE);
    }

    @Test
    void theKeysOfAbsentRowsCountAsFetched() {
        create(diskTable("pairs").key("a", STRING).key("b", INT64));
        Prepared scans = steps(steps -> many(
                        5000,
                        number -> steps.scan(Scan.of("pairs")
                                        .prefix(with("a", arg(0)))
                                        .from(with("b", number)))
                                .quiet()))
                .prepare();

        assertFails(db.runAsync(scans, Arguments.of(LONG_TEXT)), ErrorCode.TOO_LARGE, "fetched from disk");
    }

    /** Scans ranges of an empty table, and then writes a disk row. */
    private static Prepared scansOf(int ranges) {
        return steps(steps -> {
                    many(
                            5000,
                            number -> steps.scan(Scan.of("pairs")
                                            .prefix(with("a", arg(0)))
                                            .from(with("b", -(number % ranges))))
                                    .quiet());
                    steps.put(DISK, id("a"));
                })
                .prepare();
    }

    @Test
    void aRunStopsAsSoonAsItNeedsTooManyLocksButMayRepeatOne() {
        create(memoryTable("pairs").key("a", STRING).key("b", INT64));

        await(db.runAsync(scansOf(2), Arguments.of(LONG_TEXT)));

        assertFails(db.runAsync(scansOf(5000), Arguments.of(LONG_TEXT)), ErrorCode.TOO_LARGE, "bytes of locks");
    }

    @Test
    void aLockTakesNoMoreForAKeyOfManyColumns() {
        TableBuilder table = memoryTable("wide");
        for (int i = 0; i < 16; i++) {
            table.key("k" + i, INT64);
        }
        create(table);
        Prepared gets = steps(steps -> {
                    for (int number = 0; number < 10_000; number++) {
                        Columns key = with("k0", number);
                        for (int i = 1; i < 16; i++) {
                            key = key.and("k" + i, arg(0));
                        }
                        steps.get("wide", key).quiet();
                    }
                })
                .prepare();
        await(db.runAsync(gets, new Arguments().add(1)));
        OpenTransaction open = begin();

        long kept = keptBy(() -> await(open.tx().runAsync(gets, new Arguments().add(1))));

        assertThat(status(manager()).locks()).isEqualTo(10_000);
        assertThat(kept).isLessThan(16 * MEGABYTE);
    }

    @Test
    void aRestingTransactionKeepsNoScratch() {
        createIndex(MEMORY, "by_count", List.of("count"));
        run(steps -> steps.put(MEMORY, row("a", 1).and("data", new byte[450_000])));
        Prepared scan = steps(
                        steps -> steps.scan(Scan.of(MEMORY).index("by_count")).quiet())
                .prepare();
        List<OpenTransaction> open = many(200, _ -> new OpenTransaction(db));
        cluster.runFor(MILLISECOND);

        long kept = keptBy(() ->
                await(allOf(many(200, number -> open.get(number).tx().runAsync(scan, Arguments.none())))));

        assertThat(status(manager()).waiting()).isEqualTo(200);
        assertThat(kept).isLessThan(16 * MEGABYTE);
    }

    @Test
    void fewLongIndexEntriesAreLoadedAhead() {
        create(memoryTable("texts").key("id", INT64).column("text", STRING));
        for (int i = 0; i < 16; i++) {
            createIndex("texts", "i" + i, List.of("text"));
        }
        run(steps -> many(15, number -> steps.put("texts", with("id", number).and("text", LONG_TEXT))));
        Prepared never = steps(steps -> steps.when(
                        steps.get(MEMORY, id("flag")).found(),
                        () -> many(15, number -> steps.delete("texts", with("id", number)))))
                .prepare();
        await(db.runAsync(never, Arguments.none()));

        long allocated = allocatedBy(() -> await(allOf(many(64, _ -> db.runAsync(never, Arguments.none())))));

        assertThat(allocated).isLessThan(16 * MEGABYTE);
    }

    @Test
    void theReasonsOfFailuresThatWaitForTheLogArePaidFor() {
        SimulatedNode manager = manager();
        Prepared abort = steps(steps -> steps.abort("r".repeat(4000))).prepare();
        assertFails(db.runAsync(abort, Arguments.none()), ErrorCode.ABORTED);
        cluster.nodesExcept(List.of(manager)).forEach(SimulatedNode::pause);

        var _ = many(100, _ -> db.runAsync(abort, Arguments.none()));
        cluster.runFor(10 * MILLISECOND);

        assertThat(status(manager).callerBytes()).isGreaterThan(100 * 4000);
    }
}
