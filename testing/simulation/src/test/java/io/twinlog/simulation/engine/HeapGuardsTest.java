package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.HeapGauge;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The guards against what no budget counts. The scenario says what the nodes' heaps would show. */
class HeapGuardsTest extends EngineScenario {
    private static final long MEGABYTE = 1 << 20;
    private static final String FULL = "heap is nearly full";

    private long allocated;
    private long bytesPerReading;
    private boolean nearlyFull;
    private long roomBytes = Long.MAX_VALUE;
    private long freeBytes = Long.MAX_VALUE;

    @BeforeEach
    void fitGauges() {
        cluster.nodes()
                .forEach(node -> node.setHeap(new HeapGauge() {
                    @Override
                    public long allocatedBytes() {
                        allocated += bytesPerReading;
                        return allocated;
                    }

                    @Override
                    public boolean isNearlyFull() {
                        return nearlyFull;
                    }

                    @Override
                    public boolean hasRoomFor(long bytes) {
                        return !nearlyFull && bytes <= roomBytes;
                    }

                    @Override
                    public boolean canHold(long bytes) {
                        return bytes <= freeBytes;
                    }
                }));
        reset();
        await(increment(db, "light", MEMORY));
    }

    private void fillHeaps() {
        bytesPerReading = MEGABYTE;
        nearlyFull = true;
    }

    private static Steps reads(int rows) {
        return steps(steps -> {
            many(rows, number -> steps.get(MEMORY, id(numbered(number))).quiet());
            steps.add(MEMORY, id("a"), "count", Terms.value(1));
        });
    }

    private static Steps writes(int megabytes) {
        return writes(MEMORY, megabytes);
    }

    private static Steps writes(String table, int megabytes) {
        return steps(steps -> {
            many(
                    megabytes,
                    number -> steps.put(table, id(numbered(number)).and("data", new byte[1 << 20]))
                            .quiet());
            steps.add(table, id("a"), "count", Terms.value(1));
        });
    }

    @Test
    void aFullHeapStopsLongRunsAndCompilationsButNoShortCall() {
        Twinlog client = connectWithoutRetries();
        load(1000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        Prepared gets = reads(1000).prepare();
        Steps scan = steps(steps -> {
            steps.put(MEMORY, id("undone"));
            steps.scan(Scan.of(MEMORY)).quiet();
        });
        fillHeaps();

        assertFails(client.runAsync(gets, Arguments.none()), ErrorCode.OVERLOADED, FULL);
        assertFails(client.runAsync(scan), ErrorCode.OVERLOADED, FULL);
        assertFails(client.runAsync(writes(1)), ErrorCode.OVERLOADED, FULL);
        await(increment(client, "light", MEMORY, DISK));

        nearlyFull = false;
        assertThat(await(db.reads().getAsync(MEMORY, id("undone")))).isEmpty();
        await(client.runAsync(gets, Arguments.none()));
        assertThat(count(MEMORY, "a")).isEqualTo(1);
    }

    @Test
    void aLargeCommitIsRefusedUnlessItsCopiesFitBesideThoseOfAStalledDiskLog() {
        Twinlog client = connectWithoutRetries();
        roomBytes = 10 * MEGABYTE;
        assertFails(client.runAsync(writes(DISK, 6)), ErrorCode.OVERLOADED, FULL);

        hangFlushes(900 * MILLISECOND);
        var stalled = db.runAsync(writes(DISK, 3));
        assertWaits(stalled);
        assertFails(client.runAsync(writes(3)), ErrorCode.OVERLOADED, FULL);
        roomBytes = 5 * MEGABYTE;
        assertFails(client.runAsync(writes(1)), ErrorCode.OVERLOADED, FULL);
        await(increment(client, "light", MEMORY));
        await(stalled);
        roomBytes = 10 * MEGABYTE;
        await(client.runAsync(writes(3)));

        assertThat(List.of(count(MEMORY, "a"), count(DISK, "a"))).containsOnly(1L);
        assertNothingIsLocked();
    }

    @Test
    void aRunStopsBeforeItsResultOutgrowsTheFreeHeap() {
        Twinlog client = connectWithoutRetries();
        await(client.runAsync(writes(1)));
        Steps read = steps(steps -> steps.get(MEMORY, id(numbered(0))));
        roomBytes = MEGABYTE;

        assertFails(client.runAsync(read), ErrorCode.OVERLOADED, FULL);

        roomBytes = 2 * MEGABYTE;
        await(client.runAsync(read));
    }

    @Test
    void aLargeFrameIsNotReadUntilTheHeapCanHoldIt() {
        Twinlog other = connectWithoutRetries();
        freeBytes = 2 * MEGABYTE;

        var large = db.runAsync(writes(3));

        assertWaits(large);
        await(other.runAsync(writes(1)));
        freeBytes = 4 * MEGABYTE;
        await(large);
        assertThat(count(MEMORY, "a")).isEqualTo(2);
    }

    @Test
    void aFullHeapLetsEachCallerKeepNextToNothingWaiting() {
        Twinlog client = connectWithoutRetries();
        fillHeaps();

        List<CompletableFuture<Boolean>> resting = many(
                20,
                number -> begin(client)
                        .tx()
                        .getAsync(MEMORY, id(numbered(number)))
                        .handle((_, error) -> error == null));

        await(allOf(resting));
        assertThat(resting.stream().filter(CompletableFuture::join)).hasSizeBetween(1, 2);
    }

    @Test
    void aFullHeapStopsNoSweep() {
        LeaseId lease = await(db.leases().grantAsync(Duration.ofMinutes(5)));
        load(1000, (steps, number) -> steps.put(MEMORY, id(numbered(number))).lease(lease));
        fillHeaps();

        await(db.leases().endAsync(lease));
        cluster.runFor(SECOND);

        assertThat(status(manager()).memoryRows()).containsEntry(MEMORY, 1L);
    }

    /** A cold node allocates more than a warm one, and here each reading says that it has used the whole heap again. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noAllocationChangesWhatRandomProgramsGive(long seed) {
        List<String> warm = outcomesOfRandomPrograms(seed);
        bytesPerReading = 400 * MEGABYTE;

        assertThat(outcomesOfRandomPrograms(seed)).isEqualTo(warm).anyMatch(outcome -> outcome.startsWith("done"));
    }

    private List<String> outcomesOfRandomPrograms(long seed) {
        LargePrograms programs = new LargePrograms(seed);
        programs.setUp(this);
        List<String> outcomes = many(
                4,
                _ -> await(db.runAsync(programs.next(), programs.arguments())
                        .handle((result, error) -> error == null
                                ? "done: " + ((StepResult.Tally) result.steps().getLast()).count()
                                : String.valueOf(error.getMessage()).replaceAll("[0-9]", ""))));
        await(db.tables().dropAsync(LargePrograms.TABLE));
        return outcomes;
    }

    @Test
    void aHeavyCallThatALockManagerDiedUnderWaitsUntilANodeIsSpare() {
        SimulatedNode old = manager();
        old.pause();
        CompletableFuture<Result> heavy = db.runAsync(writes(5));
        CompletableFuture<Result> lighter = db.runAsync(writes(1));
        killSoon(old);

        await(lighter);
        await(db.runAsync(writes(5)));
        assertWaits(heavy);
        assertThat(count(MEMORY, "a")).isEqualTo(2);

        old.start();
        await(heavy);
        assertThat(count(MEMORY, "a")).isEqualTo(3);
    }

    private Prepared readsOfLargeRows(int times) {
        return stepsOfLargeRows(times).prepare();
    }

    private Steps stepsOfLargeRows(int times) {
        run(steps ->
                steps.put(MEMORY, id("large").and("data", new byte[1_000_000])).quiet());
        return steps(steps -> many(times, _ -> steps.get(MEMORY, id("large")).quiet()));
    }

    @ParameterizedTest
    @CsvSource({"3,false,false", "3,false,true", "3,true,false", "3,true,true", "5,false,false", "5,true,true"})
    void aHeavyReadThatAFollowerWasLostUnderWaitsUntilANodeIsSpare(int seats, boolean onlyFrozen, boolean stale) {
        restartWith(seats, FeatureLevel.HIGHEST);
        SimulatedNode first = follower();
        Twinlog reader =
                cluster.connect(options -> options.readFrom(List.of(first.seat().address())));
        Prepared large = readsOfLargeRows(8);
        Twinlog patient = reader.withTimeout(Duration.ofMinutes(1));
        Prepared page = readsOfLargeRows(3);
        await(reader.reads().runAsync(large, Arguments.none()));
        first.pause();
        CompletableFuture<Result> heavy =
                (stale ? patient.staleReads() : patient.reads()).runAsync(large, Arguments.none());
        CompletableFuture<Result> lighter = reader.reads().runAsync(page, Arguments.none());
        cluster.runFor(MILLISECOND);
        if (!onlyFrozen) {
            first.kill();
        }

        await(lighter);
        await(reader.reads().runAsync(large, Arguments.none()));
        if (seats == 3) {
            cluster.runFor(15 * SECOND);
            assertWaits(heavy);
            if (onlyFrozen) {
                first.resume();
            } else {
                first.start();
            }
        }
        await(heavy);
    }

    @Test
    void aHeavyReadGoesOnAfterAShortSilenceThoughASeatHasLongBeenAway() {
        follower().kill();
        cluster.runFor(15 * SECOND);
        var large = new Command.ProgramRef(0, stepsOfLargeRows(8).toProgram());
        var lost = new Request.FirstSent(Version.ZERO, Request.FirstSent.LOST_READ);
        Request.Call read = new Request.Call(1, 1000, 0, lost, new Command.Read(large, new byte[0], false));

        assertThat(new RawSession(cluster, manager()).ask(read)).isInstanceOf(Reply.Done.class);
    }

    @Test
    void aHeavyReadThatALockManagerDiedUnderWaitsToo() {
        Prepared large = readsOfLargeRows(8);
        SimulatedNode old = manager();
        old.pause();
        CompletableFuture<Result> heavy = db.withTimeout(Duration.ofMinutes(1)).runAsync(large, Arguments.none());
        killSoon(old);
        cluster.runFor(3 * SECOND);

        assertWaits(heavy);
        old.start();
        await(heavy);
    }

    @Test
    void aHeavyTransactionUnderLocksThatALockManagerDiedUnderWaitsToo() {
        Prepared large = readsOfLargeRows(8);
        SimulatedNode old = manager();
        old.pause();
        CompletableFuture<?> heavy = db.withTimeout(Duration.ofMinutes(1)).transactAsync(tx -> {
            tx.takeLocks();
            return tx.runAsync(large, Arguments.none());
        });
        CompletableFuture<?> light = db.transactAsync(tx -> {
            tx.takeLocks();
            return tx.runAsync(writes(1).prepare(), Arguments.none());
        });
        killSoon(old);
        await(light);
        await(db.transactAsync(tx -> tx.runAsync(writes(5).prepare(), Arguments.none())));
        cluster.runFor(15 * SECOND);

        assertWaits(heavy);
        old.start();
        await(heavy);
        assertThat(count(MEMORY, "a")).isEqualTo(2);
    }

    @Test
    void heavyCallsThatWaitHoldUpNoOtherCallOfTheirClient() {
        SimulatedNode old = manager();
        old.pause();
        Twinlog patient = db.withTimeout(Duration.ofMinutes(1));
        CompletableFuture<Result> heavy = patient.runAsync(writes(5));
        cluster.runFor(5 * MILLISECOND);
        var _ = patient.runAsync(writes(12));
        cluster.runFor(5 * MILLISECOND);
        killSoon(old);
        cluster.runFor(SECOND);

        await(increment(db, "light", MEMORY, DISK));
        await(db.runAsync(writes(1)));
        assertWaits(heavy);
    }

    @Test
    void aCallIsHeavyByWhatItAllocatesTooAndTimesOutCleanly() {
        SimulatedNode old = manager();
        old.pause();
        CompletableFuture<Result> call = db.runAsync(reads(1000));
        bytesPerReading = 2 * MEGABYTE;
        killSoon(old);

        assertFails(call, ErrorCode.TIMED_OUT, "a node to spare");

        await(db.runAsync(reads(1000)));
        assertThat(count(MEMORY, "a")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aHeavyCallDoesNotWaitWhereNoNodeCanEverBeSpare(int seats) {
        restartWith(seats, FeatureLevel.HIGHEST);
        SimulatedNode old = manager();
        old.pause();
        CompletableFuture<Result> heavy = db.runAsync(writes(DISK, 5));
        killSoon(old);
        old.start();

        await(heavy);

        assertThat(count(DISK, "a")).isEqualTo(1);
    }

    @Test
    void aHeavyCallDoesNotWaitAfterAPlannedStop() {
        manager().stop();

        await(db.runAsync(writes(5)));

        assertThat(count(MEMORY, "a")).isEqualTo(1);
    }

    @Test
    void aHeavyCallDoesNotWaitAfterOnlyItsConnectionBroke() {
        manager().kill();
        await(increment(db, "light", MEMORY));

        process().openSockets().forEach(socket -> socket.stall(FOR_EVER));
        CompletableFuture<Result> heavy = db.runAsync(writes(5));
        cluster.runFor(MILLISECOND);
        process().openSockets().forEach(socket -> socket.sever(0));

        await(heavy);
        assertThat(count(MEMORY, "a")).isEqualTo(1);
    }

    private void killSoon(SimulatedNode node) {
        cluster.runFor(MILLISECOND);
        node.kill();
    }
}
