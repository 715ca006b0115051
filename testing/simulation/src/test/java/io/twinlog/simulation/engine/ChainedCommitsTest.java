package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The one-shot writers of a busy disk row share flushes, and nobody else can tell. */
class ChainedCommitsTest extends EngineScenario {
    private static final String BUSY = "busy";

    enum Fault {
        FAILOVER,
        CUT_OFF,
        RESET,
        POWER_CUT
    }

    /** The version of each write, by the count that it found. */
    private final NavigableMap<Long, Version> versions = new TreeMap<>();

    private final List<Throwable> errors = new ArrayList<>();
    private boolean writing = true;
    private int writers;

    @BeforeEach
    void writeTheRow() {
        run(steps -> steps.put(DISK, row(BUSY, 0)));
        cluster.runFor(SECOND);
    }

    private void keepAdding(int clients, int callers, boolean mixed) {
        List<Twinlog> all = many(clients, _ -> cluster.connect().withTimeout(Duration.ofMinutes(5)));
        for (writers = 0; writers < callers; writers++) {
            keepAdding(all.get(writers % clients), mixed);
        }
    }

    private void keepAdding(Twinlog client, boolean mixed) {
        Steps steps = new Steps();
        RowStep before = steps.get(DISK, id(BUSY));
        steps.add(DISK, id(BUSY), "count", value(1));
        if (mixed) {
            steps.add(MEMORY, id(BUSY), "count", value(1));
        }
        var _ = client.runAsync(steps).whenComplete((result, error) -> {
            if (error != null) {
                errors.add(error);
            } else if (versions.put(result.row(before).orElseThrow().getLong("count"), result.version()) != null) {
                errors.add(new AssertionError("two writes found the same count"));
            }
            if (writing) {
                keepAdding(client, mixed);
            } else {
                writers--;
            }
        });
    }

    private void assertOneOrder() {
        writing = false;
        cluster.await("every call is answered", () -> writers == 0);
        assertThat(errors).isEmpty();
        assertThat(count(DISK, BUSY)).isEqualTo(versions.size()).isEqualTo(versions.lastKey() + 1);
        assertThat(List.copyOf(versions.values())).isSorted().doesNotHaveDuplicates();
        assertThat(versions.values().stream()
                        .filter(Version::hasFencingToken)
                        .map(Version::fencingToken)
                        .toList())
                .isSorted()
                .doesNotHaveDuplicates();
        assertNothingIsLocked();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aRowTakesTenThousandWritesASecondThoughAFlushTakesTwentyMilliseconds(int clients) {
        cluster.nodes().forEach(node -> node.logDisk().setSlowness(20 * MILLISECOND));
        keepAdding(clients, 1000, true);
        cluster.runFor(SECOND / 2);
        int before = versions.size();
        cluster.runFor(SECOND / 2);

        assertThat(2 * (versions.size() - before)).isGreaterThan(10_000);
        assertOneOrder();
        assertThat(count(MEMORY, BUSY)).isEqualTo(versions.size());
    }

    static Stream<Arguments> faultsAtEachMoment() {
        return Stream.of(Fault.values())
                .flatMap(fault -> IntStream.range(0, 8).mapToObj(moment -> Arguments.of(fault, moment)));
    }

    /** One client's answers are lost, so that its writes are looked up between others that were answered. */
    @ParameterizedTest
    @MethodSource("faultsAtEachMoment")
    void theOrderAndTheTokensOutlast(Fault fault, int moment) {
        keepAdding(3, 30, moment % 2 == 1);
        cluster.runFor(100 * MILLISECOND);
        for (int round = 0; round < 3; round++) {
            cluster.clients()
                    .get(1 + round)
                    .openSockets()
                    .forEach(socket -> socket.otherEnd().stall(SECOND));
            cluster.runFor(moment * 700_000L);
            int answered = versions.size();
            strike(fault);
            cluster.await("writes go on", () -> versions.size() > answered + 200);
        }
        assertOneOrder();
    }

    /** The first version that a watch of the table gives for each count of the row. */
    private NavigableMap<Long, Version> watch(Twinlog client, String table) {
        NavigableMap<Long, Version> watched = new TreeMap<>();
        await(client.watchAsync(table, List.of(Value.of(BUSY)), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                for (WatchEvent.Change change : batch.changes()) {
                    long count = Objects.requireNonNull(change.newRow()).getLong("count");
                    if (watched.putIfAbsent(count, change.version()) != null && table.equals(DISK)) {
                        errors.add(new AssertionError("a watch got the count " + count + " twice"));
                    }
                }
            }
        }));
        return watched;
    }

    /** Until several writes are published and not settled. */
    private void awaitUnsettledWrites() {
        for (int tries = 0; count(DISK, BUSY) < versions.size() + 10; tries++) {
            assertThat(tries).isLessThan(1000);
            var _ = increment(db, "between", MEMORY);
        }
    }

    /** Other commits come between the chain's, so that no token is its write's exact version by chance. */
    private void strikeAChainThrice(Fault fault, boolean mixed) {
        cluster.nodes().forEach(node -> node.logDisk().setSlowness(20 * MILLISECOND));
        keepAdding(1, 30, mixed);
        for (int round = 0; round < 3; round++) {
            for (int write = 0; write < 100; write++) {
                var _ = increment(db, "between", MEMORY);
                cluster.runFor(MILLISECOND);
            }
            awaitUnsettledWrites();
            cluster.nodes().forEach(node -> node.logDisk().hang(50 * MILLISECOND, false));
            cluster.runFor(10 * MILLISECOND);
            strike(fault);
            int answered = versions.size();
            cluster.await("writes go on", () -> versions.size() > answered + 100);
        }
        assertOneOrder();
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void watchersGetEachWriteOnceAndUnderItsWritersVersion(Fault fault) {
        List<NavigableMap<Long, Version>> watches = many(4, _ -> watch(cluster.connect(), DISK));

        strikeAChainThrice(fault, false);

        for (NavigableMap<Long, Version> watched : watches) {
            cluster.await("it has the last write", () -> watched.containsKey((long) versions.size()));
            assertThat(watched).hasSameSizeAs(versions);
            // A commit that shared no lock may have two versions, but no neighbour's lies between them.
            watched.headMap(versions.lastKey(), true).forEach((count, version) -> {
                Version next = Objects.requireNonNull(versions.get(count));
                assertThat(next).as("the next write").isGreaterThan(version);
                assertThat(watched.get(count + 1)).as("the next change").isGreaterThan(versions.get(count - 1));
            });
        }
        assertThat(errors).isEmpty();
    }

    private void hangTheDisksUnderAChain() {
        cluster.nodes().forEach(node -> node.logDisk().setSlowness(20 * MILLISECOND));
        keepAdding(1, 30, true);
        cluster.runFor(100 * MILLISECOND);
        awaitUnsettledWrites();
        cluster.nodes().forEach(node -> node.logDisk().hang(FOR_EVER, false));
    }

    @Test
    void aChainOnHungDisksHoldsUpNoWatchOfOtherRows() {
        NavigableMap<Long, Version> onDisk = watch(db, DISK);
        List<WatchEvent> ofAnotherRow = new ArrayList<>();
        await(db.watchAsync(MEMORY, List.of(Value.of("another")), null, ofAnotherRow::add));
        hangTheDisksUnderAChain();
        cluster.runFor(300 * MILLISECOND);

        Version written = await(increment(db, "another", MEMORY)).version();
        cluster.runFor(20 * MILLISECOND);
        assertThat(changesIn(ofAnotherRow))
                .extracting(WatchEvent.Change::version)
                .containsExactly(written);
        cluster.runFor(3 * SECOND);
        assertThat(ofAnotherRow).noneMatch(WatchEvent.Gap.class::isInstance);
        assertThat(onDisk.lastKey()).isEqualTo(versions.size());

        hangFlushes(0);
        assertOneOrder();
        cluster.await("the watch has caught up", () -> onDisk.size() == versions.size());
    }

    @Test
    @KnownBug(journal = "a-moved-chain-and-its-watcher-disagree", failsWith = "gaps")
    void aWatchOfAMemoryTableWouldNeedNoGapOnHungDisks() {
        List<WatchEvent> events = new ArrayList<>();
        await(db.watchAsync(MEMORY, List.of(), null, events::add));
        hangTheDisksUnderAChain();
        cluster.runFor(1500 * MILLISECOND);
        hangFlushes(0);
        assertOneOrder();

        assertThat(events)
                .filteredOn(WatchEvent.Gap.class::isInstance)
                .as("gaps")
                .isEmpty();
    }

    @Test
    void aWatchOfAMemoryTableSkipsAChainOnHungDisksAndSaysSo() {
        List<WatchEvent> events = new ArrayList<>();
        await(db.watchAsync(MEMORY, List.of(), null, events::add));
        hangTheDisksUnderAChain();
        cluster.runFor(1500 * MILLISECOND);

        assertThat(events).filteredOn(WatchEvent.Gap.class::isInstance).hasSize(1);
        assertThat(changesIn(events))
                .extracting(WatchEvent.Change::version)
                .allMatch(version -> version.compareTo(versions.lastEntry().getValue()) <= 0);
        Version written = await(increment(db, "another", MEMORY)).version();
        cluster.runFor(20 * MILLISECOND);
        assertThat(changesIn(events).getLast().version()).isEqualTo(written);

        hangFlushes(0);
        assertOneOrder();
        assertThat(events).filteredOn(WatchEvent.Gap.class::isInstance).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILOVER", "CUT_OFF"})
    void aWatchOfAMemoryTableMissesNoWriteOfAChainAtA(Fault fault) {
        List<NavigableMap<Long, Version>> watches = many(4, _ -> watch(cluster.connect(), MEMORY));

        strikeAChainThrice(fault, true);

        for (NavigableMap<Long, Version> watched : watches) {
            cluster.await("it has the last write", () -> watched.containsKey((long) versions.size()));
            assertThat(watched.values()).containsExactlyElementsOf(versions.values());
        }
    }

    private static List<WatchEvent.Change> changesIn(List<WatchEvent> events) {
        return events.stream()
                .flatMap(event -> event instanceof WatchEvent.Changes batch ? batch.changes().stream() : Stream.empty())
                .toList();
    }

    @Test
    void aWatcherOfAMemoryTableGetsVersionsAboveThoseOfTheEarlierWriters() {
        List<WatchEvent.Change> changes = new ArrayList<>();
        await(db.watchAsync(MEMORY, List.of(Value.of(BUSY)), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                changes.addAll(batch.changes());
            }
        }));

        strikeAChainThrice(Fault.POWER_CUT, true);

        assertThat(versions.values()).anyMatch(Version::isBound);
        assertThat(changes).hasSizeGreaterThan(300);
        // The row in memory counts the writes of its epoch.
        for (WatchEvent.Change change : changes) {
            long count = Objects.requireNonNull(change.newRow()).getLong("count");
            assertThat(versions.values().stream()
                            .filter(version ->
                                    version.epoch() == change.version().epoch())
                            .limit(count - 1)
                            .allMatch(earlier -> earlier.compareTo(change.version()) < 0))
                    .as("the next change")
                    .isTrue();
            Version next = versions.values().stream()
                    .filter(version -> version.epoch() == change.version().epoch())
                    .skip(count)
                    .findFirst()
                    .orElse(null);
            if (next != null) {
                assertThat(next).as("the next write").isGreaterThan(change.version());
            }
        }
    }

    private void strike(Fault fault) {
        // The writers would make thousands of commits while a node returns.
        switch (fault) {
            case FAILOVER -> {
                SimulatedNode old = manager();
                old.kill();
                old.start();
            }
            case CUT_OFF -> {
                SimulatedNode old = manager();
                cluster.isolate(List.of(old));
                cluster.await(
                        "another leads",
                        () -> cluster.findLeader()
                                .filter(now -> !now.equals(old))
                                .isPresent());
                cluster.heal();
            }
            case RESET -> cluster.nodes().forEach(SimulatedNode::kill);
            case POWER_CUT -> cluster.nodes().forEach(SimulatedNode::cutPower);
        }
        cluster.nodes().stream().filter(node -> !node.running()).forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
    }

    private CompletableFuture<Result> addIf(long count) {
        return db.runAsync(steps(steps -> {
            steps.get(DISK, id(BUSY)).expect(with("count", count));
            steps.add(DISK, id(BUSY), "count", value(1));
        }));
    }

    @Test
    void nobodyLearnsOfAWriteBeforeItIsFlushedAndAFailedConditionStopsNoNeighbour() {
        List<Long> watched = new ArrayList<>();
        await(db.watchAsync(DISK, List.of(), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().forEach(change -> watched.add(change.row().getLong("count")));
            }
        }));
        hangFlushes(FOR_EVER);
        CompletableFuture<Result> first = increment(db, BUSY, DISK);
        CompletableFuture<Result> outdated = addIf(0);
        List<CompletableFuture<Result>> later = many(10, _ -> increment(db, BUSY, DISK));
        cluster.runFor(100 * MILLISECOND);

        assertThat(List.of(first, outdated, later.getLast())).noneMatch(CompletableFuture::isDone);
        assertFails(addIf(11), ErrorCode.CONDITION_FAILED);
        assertThat(count(DISK, BUSY)).isZero();
        assertThat(watched).isEmpty();
        assertThat(status(manager()).waiting()).as("calls that wait for a lock").isZero();

        hangFlushes(0);
        assertFails(outdated, ErrorCode.CONDITION_FAILED);
        await(allOf(later));
        cluster.await("the watch has all", () -> watched.size() == 11);
        assertThat(watched).isEqualTo(LongStream.rangeClosed(1, 11).boxed().toList());
    }

    @Test
    void aConditionThatFailedOnALostWriteRunsAgain() {
        SimulatedNode old = manager();
        Twinlog other = cluster.connect();
        await(other.tables().schemaAsync());
        await(increment(other, "another", MEMORY));
        cluster.isolate(List.of(old));
        var _ = increment(other, BUSY, DISK);
        cluster.runFor(5 * MILLISECOND);
        CompletableFuture<Result> conditional = addIf(0);
        cluster.runFor(5 * MILLISECOND);
        cluster.clients().getLast().task().pause();
        old.kill();

        await(conditional);
        assertThat(count(DISK, BUSY)).isOne();
    }

    @Test
    void aScanOfAChainsRowsSeesThemAll() {
        hangFlushes(100 * MILLISECOND);
        Steps steps = new Steps();
        steps.add(DISK, id(BUSY), "count", value(1));
        var all = steps.scan(Scan.of(DISK));
        var _ = run(warm -> warm.get(DISK, id("new")));
        var _ = increment(db, BUSY, DISK);
        var _ = increment(db, "new", DISK);

        assertThat(await(db.runAsync(steps)).page(all).rows())
                .extracting(row -> row.getLong("count"))
                .containsExactly(2L, 1L);
    }

    @Test
    void aUniqueIndexHoldsWithinAChain() {
        create(counters(diskTable("names")));
        await(db.tables().createIndexAsync("names", new IndexDefinition("by_count", List.of("count"), true)));
        run(steps -> List.of("a", "b").forEach(name -> steps.put("names", row(name, name.charAt(0)))));
        hangFlushes(100 * MILLISECOND);
        List<CompletableFuture<Result>> calls = Stream.of("a", "b")
                .map(name -> db.runAsync(steps(steps -> {
                    steps.add(DISK, id(BUSY), "count", value(1));
                    steps.put("names", row(name, 7));
                })))
                .toList();

        await(calls.getFirst());
        assertFails(calls.getLast(), ErrorCode.UNIQUE_VIOLATION);
        assertThat(count(DISK, BUSY)).isOne();
    }

    @Test
    void othersGetTheirTurnsBetweenTheWriters() {
        keepAdding(2, 100, true);
        cluster.runFor(100 * MILLISECOND);
        long start = cluster.world().now();

        await(increment(db, BUSY, MEMORY));
        OpenTransaction locking = begin();
        locking.tx().lockTable(DISK, true);
        await(locking.commit());

        assertThat(cluster.world().now() - start).isLessThan(100 * MILLISECOND);
        assertOneOrder();
        assertThat(count(MEMORY, BUSY)).isEqualTo(versions.size() + 1L);
    }
}
