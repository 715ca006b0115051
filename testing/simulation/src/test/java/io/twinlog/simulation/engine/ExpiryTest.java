package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Columns;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.WatchEvent;
import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.node.NodeSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.DeleteCause;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.simulation.OldFolders;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest extends EngineScenario {
    private static final long YEAR_MILLIS = 365L * 86_400_000;

    private long putFor(String table, String id, int seconds) {
        long sentAt = cluster.world().now();
        run(steps -> steps.put(table, row(id, 1)).ttl(Duration.ofSeconds(seconds)));
        return sentAt + seconds * SECOND;
    }

    private void assertGoesWithinASecondOf(long due, String table, String id) {
        cluster.runFor(due - 10 * MILLISECOND - cluster.world().now());
        assertThat(count(table, id)).isOne();
        cluster.runFor(due + 950 * MILLISECOND - cluster.world().now());
        assertThat(count(table, id)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aRowGoesOnTimeWithItsIndexEntriesAndAWatchIsToldWhy(String table) {
        await(db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false)));
        run(steps -> steps.put(table, row("older", 2)));
        List<DeleteCause> causes = new ArrayList<>();
        await(on(follower()).watchAsync(table, List.of(), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().stream()
                        .filter(change -> change.newRow() == null)
                        .forEach(change -> causes.add(change.cause()));
            }
        }));

        assertGoesWithinASecondOf(putFor(table, "brief", 4), table, "brief");

        assertThat(ids(Scan.of(table).index("by_count"))).containsExactly("older");
        run(steps -> steps.delete(table, id("older")));
        cluster.runFor(SECOND);
        assertThat(causes).containsExactly(DeleteCause.EXPIRY, DeleteCause.DELETE);
        Table shown = await(db.tables().schemaAsync()).table(table);
        assertThat(shown.indexes()).hasSize(1);
        assertThat(shown.definition().columns()).hasSize(3);
        assertThat(cluster.verify().flawless()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aPutReplacesTheTimeToLiveAndAnUpdateKeepsItUnlessItGivesOne(String table) {
        List.of("put", "updated", "extended", "cleared", "deleted").forEach(id -> putFor(table, id, 2));
        run(steps -> {
            steps.put(table, row("put", 2));
            steps.update(table, row("updated", 2));
            steps.update(table, id("extended")).ttl(Duration.ofSeconds(5));
            steps.update(table, id("cleared")).ttlMillis(value(Value.NULL));
            steps.delete(table, id("deleted"));
            steps.insert(table, row("deleted", 2));
        });
        cluster.runFor(3 * SECOND);
        assertThat(ids(Scan.of(table))).containsExactly("cleared", "deleted", "extended", "put");
        cluster.runFor(3 * SECOND);
        assertThat(ids(Scan.of(table))).containsExactly("cleared", "deleted", "put");
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void failoversBetweenNodesWhoseClocksAreYearsApartChangeNothing(String table) {
        long due = putFor(table, "a", 40);
        for (int failovers = 0; failovers < 6; failovers++) {
            for (SimulatedNode node : cluster.nodes()) {
                node.host().jumpWallClock(cluster.world().dice().between(-YEAR_MILLIS, YEAR_MILLIS));
            }
            cluster.runFor(2 * SECOND);
            failOver();
        }
        assertGoesWithinASecondOf(due, table, "a");
    }

    @Test
    void aDiskRowsTimeRunsOnWhileEveryNodeIsDownThoughTheClocksWereSetBefore() {
        long due = putFor(DISK, "a", 30);
        cluster.nodes().forEach(node -> node.host().jumpWallClock(YEAR_MILLIS));
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.runFor(10 * SECOND);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        assertGoesWithinASecondOf(due, DISK, "a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneClockThatComesBackAYearAheadChangesNothing(int wrong) {
        long due = putFor(DISK, "a", 30);
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().get(wrong).host().jumpWallClock(YEAR_MILLIS);
        cluster.runFor(10 * SECOND);
        reset();
        assertGoesWithinASecondOf(due, DISK, "a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aMajorityOfClocksThatComeBackAYearAheadChangeNothing(int right) {
        long due = putFor(DISK, "a", 30);
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodesExcept(List.of(cluster.nodes().get(right)))
                .forEach(node -> node.host().jumpWallClock(YEAR_MILLIS));
        cluster.runFor(10 * SECOND);
        reset();
        assertGoesWithinASecondOf(due, DISK, "a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void clocksThatAllComeBackAYearAheadChangeNothingWhileOneMachineStaysUp(int rebooted) {
        long due = putFor(DISK, "a", 30);
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().subList(0, rebooted).forEach(SimulatedNode::cutPower);
        cluster.nodes().forEach(node -> node.host().jumpWallClock(YEAR_MILLIS));
        cluster.runFor(10 * SECOND);
        reset();
        assertGoesWithinASecondOf(due, DISK, "a");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void afterEveryMachineHasBootedAYearAheadARowIsLateByTheOutageAndNotEarly(int seats) {
        restartWith(seats, FeatureLevel.HIGHEST);
        long due = putFor(DISK, "a", 40);
        cluster.runFor(25 * SECOND);
        long downAt = cluster.world().now();
        cluster.nodes().forEach(SimulatedNode::cutPower);
        cluster.nodes().forEach(node -> node.host().jumpWallClock(YEAR_MILLIS));
        cluster.runFor(5 * SECOND);
        reset();
        long outage = cluster.world().now() - downAt;

        cluster.runFor(due - cluster.world().now());
        assertThat(count(DISK, "a")).isOne();
        cluster.runFor(outage + 11 * SECOND);
        assertThat(count(DISK, "a")).isZero();
    }

    @Test
    void clocksThatComeBackAYearAheadChangeNothingBelowLevel4() {
        flushEachEntry();
        putFor(DISK, "a", 3600);
        startOnFoldersWithNoTime(YEAR_MILLIS);
        assertThat(count(DISK, "a")).as("a row with an hour to live").isOne();

        failOver();
        reset();
        assertGoesWithinASecondOf(putFor(MEMORY, "brief", 2), MEMORY, "brief");
        assertThat(count(DISK, "a")).isOne();
    }

    @Test
    void rowsWithNoStoredTimeGoOnceTheClockIsConfirmed() {
        flushEachEntry();
        long due = putFor(DISK, "a", 30);
        putFor(DISK, "overdue", 3);
        startOnFoldersWithNoTime(0);
        cluster.runFor(5 * SECOND);
        assertThat(count(DISK, "overdue")).isOne();

        cluster.await("the clock is confirmed", this::confirmClock);
        reset();

        assertGoesWithinASecondOf(due, DISK, "a");
        assertThat(count(DISK, "overdue")).isZero();
        assertThat(cluster.nodes())
                .noneMatch(node -> node.node().engine().inspect().clockUnconfirmed());
    }

    @Test
    void clocksThatWerePutRightDoNotConfirmTheTimeThatTheyGaveBefore() {
        flushEachEntry();
        long due = putFor(DISK, "a", 30);
        startOnFoldersWithNoTime(YEAR_MILLIS);
        cluster.nodes().forEach(node -> node.host().jumpWallClock(-YEAR_MILLIS));
        cluster.runFor(SECOND);
        assertThatThrownBy(this::confirmClock).hasMessageContaining("Stop every node");

        reset();
        cluster.await("the clock is confirmed", this::confirmClock);

        assertGoesWithinASecondOf(due, DISK, "a");
    }

    @Test
    void aRowThatWasWrittenByUnconfirmedSlowClocksGetsItsWholeTime() {
        flushEachEntry();
        putFor(DISK, "a", 30);
        startOnFoldersWithNoTime(-YEAR_MILLIS);
        long due = putFor(DISK, "new", 30);
        cluster.nodes().forEach(node -> node.host().jumpWallClock(YEAR_MILLIS));

        reset();
        cluster.await("the clock is confirmed", this::confirmClock);

        assertGoesWithinASecondOf(due, DISK, "new");
    }

    /** Otherwise the log could bring the stored time back. */
    private void flushEachEntry() {
        Sizes sizes = new Sizes(1 << 20, 1 << 16, 1 << 20, 1 << 20, 1, 1 << 20);
        cluster.nodes()
                .forEach(node -> node.setSettings(
                        new NodeSettings(node.settings().cluster().with(sizes), settings())));
        reset();
    }

    private void startOnFoldersWithNoTime(long clocksAheadMillis) {
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(OldFolders::age);
        cluster.nodes().forEach(node -> node.host().jumpWallClock(clocksAheadMillis));
        reset();
        cluster.runFor(SECOND);
        assertThat(cluster.nodes())
                .allMatch(node -> node.node().engine().inspect().clockUnconfirmed());
    }

    private boolean confirmClock() {
        return manager().node().engine().inspect().confirmClock();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneOfTwoSlowClocksThatComesBackRightChangesNothing(boolean otherReturns) {
        cluster.nodes().subList(0, 2).forEach(node -> node.host().jumpWallClock(-YEAR_MILLIS));
        putFor(DISK, "a", 3600);
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().getFirst().host().jumpWallClock(YEAR_MILLIS);
        List<SimulatedNode> back =
                cluster.nodesExcept(otherReturns ? List.of() : cluster.nodes().subList(1, 2));
        back.forEach(otherReturns ? SimulatedNode::start : SimulatedNode::startTrustingDisks);
        cluster.awaitReady(back);
        cluster.runFor(5 * SECOND);
        assertThat(count(DISK, "a")).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void rowsThatAreDueInALockedRangeOfAnIndexHoldUpNoOther(String table) {
        await(db.tables().createIndexAsync(table, new IndexDefinition("by_count", List.of("count"), false)));
        load(300, (steps, number) -> steps.put(table, row(numbered(number), 1)).ttl(Duration.ofSeconds(1)));
        run(steps -> steps.put(table, row("other", 2)).ttl(Duration.ofSeconds(1)));
        OpenTransaction holder = begin();
        keepCounting(holder, table, 6);
        assertThat(ids(Scan.of(table))).hasSize(300).doesNotContain("other");
        await(holder.commit());
        cluster.runFor(SECOND);
        assertThat(ids(Scan.of(table))).isEmpty();
    }

    @Test
    void thousandsOfLockedRowsThatAreDueHoldUpNoOther() {
        await(db.tables().createIndexAsync(MEMORY, new IndexDefinition("by_count", List.of("count"), false)));
        Duration ttl = Duration.ofSeconds(2);
        load(
                5000,
                (steps, number) -> steps.put(MEMORY, row(numbered(number), 1)).ttl(ttl));
        run(steps -> steps.put(MEMORY, row("other", 2)).ttl(ttl));
        keepCounting(begin(), MEMORY, 7);
        assertThat(count(MEMORY, "other"))
                .as("a due row that nobody has locked")
                .isZero();
    }

    @Test
    void aRowOfAnEndedLeaseInALockedRangeOfAnIndexHoldsUpNoOther() {
        await(db.tables().createIndexAsync(MEMORY, new IndexDefinition("by_count", List.of("count"), false)));
        LeaseId lease = await(db.leases().grantAsync(Duration.ofMinutes(1)));
        run(steps -> List.of(row("a", 2), row("counted", 1), row("z", 2))
                .forEach(row -> steps.put(MEMORY, row).lease(lease)));
        OpenTransaction holder = begin();
        keepCounting(holder, MEMORY, 1);
        await(db.leases().endAsync(lease));
        keepCounting(holder, MEMORY, 1);
        assertThat(ids(Scan.of(MEMORY))).containsExactly("counted");
    }

    @Test
    void thousandsOfLockedRowsOfAnEndedLeaseHoldUpNoOther() {
        await(db.tables().createIndexAsync(MEMORY, new IndexDefinition("by_count", List.of("count"), false)));
        LeaseId lease = await(db.leases().grantAsync(Duration.ofMinutes(1)));
        load(
                3000,
                (steps, number) -> steps.put(MEMORY, row(numbered(number), number % 700 == 0 ? 2 : 1))
                        .lease(lease));
        OpenTransaction holder = begin();
        keepCounting(holder, MEMORY, 1);
        await(db.leases().endAsync(lease));
        keepCounting(holder, MEMORY, 1);
        assertThat(list(Scan.of(MEMORY)).size()).isEqualTo(2995);
        await(holder.commit());
        cluster.runFor(SECOND / 2);
        assertThat(ids(Scan.of(MEMORY))).isEmpty();
    }

    /** Locks the index entries of the rows whose count is one, and not those rows. */
    private void keepCounting(OpenTransaction holder, String table, int halfSeconds) {
        for (int turn = 0; turn < halfSeconds; turn++) {
            await(holder.tx().countAsync(Scan.of(table).index("by_count").prefix(Columns.with("count", 1))));
            cluster.runFor(SECOND / 2);
        }
    }

    @Test
    void rowsThatWereWrittenUnderASlowClockLastWhenItComesBackRight() {
        SimulatedNode slow = manager();
        slow.host().jumpWallClock(-YEAR_MILLIS);
        long due = putFor(DISK, "a", 30);
        cluster.runFor(SECOND);
        slow.host().jumpWallClock(YEAR_MILLIS);
        reset();
        assertGoesWithinASecondOf(due, DISK, "a");
    }

    @Test
    void anOutageThatNoMachineSawMakesRowsLateAndIsNotCountedLater() {
        putFor(DISK, "old", 20);
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        cluster.runFor(100 * SECOND);
        cluster.nodes().get(0).host().jumpWallClock(YEAR_MILLIS);
        cluster.nodes().get(1).host().jumpWallClock(2 * YEAR_MILLIS);
        reset();
        // The client may take a second to connect again, and a time to live begins when its write runs.
        run(steps -> steps.get(MEMORY, id("any")));
        long due = putFor(DISK, "new", 40);
        assertThat(count(DISK, "old")).isOne();

        cluster.nodes().get(0).host().jumpWallClock(-YEAR_MILLIS);
        cluster.nodes().get(1).host().jumpWallClock(-2 * YEAR_MILLIS);
        cluster.runFor(SECOND);
        reset();
        assertGoesWithinASecondOf(due, DISK, "new");
        assertThat(count(DISK, "old")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void manyRowsAndVeryLargeOnesAllGo(String table) {
        Duration ttl = Duration.ofSeconds(5);
        load(
                10_000,
                (steps, number) ->
                        steps.put(table, row(numbered(number), 1)).ttl(ttl).quiet());
        for (int number = 0; number < 80; number++) {
            String id = "large" + number;
            run(steps -> steps.put(table, id(id).and("data", new byte[1 << 20])).ttl(ttl));
        }
        cluster.runFor(10 * SECOND);
        assertThat(ids(Scan.of(table))).isEmpty();
    }

    /** Holds a shared lock on the row for so many half seconds, while the transaction keeps itself alive. */
    private void keepLocked(OpenTransaction holder, String table, String id, int halfSeconds) {
        for (int turn = 0; turn < halfSeconds; turn++) {
            await(holder.tx().getAsync(table, id(id)));
            cluster.runFor(SECOND / 2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aLockedRowThatIsDueHoldsUpNoOther(String table) {
        putFor(table, "held", 1);
        putFor(table, "with it", 1);
        putFor(table, "later", 2);
        OpenTransaction holder = begin();
        keepLocked(holder, table, "held", 6);
        assertThat(ids(Scan.of(table))).containsExactly("held");
        await(holder.commit());
        cluster.runFor(SECOND / 2);
        assertThat(ids(Scan.of(table))).isEmpty();
    }

    @Test
    void aLockedRowOfAnEndedLeaseHoldsUpNoOther() {
        LeaseId lease = await(db.leases().grantAsync(Duration.ofMinutes(1)));
        run(steps -> List.of("a", "held", "z")
                .forEach(id -> steps.put(MEMORY, id(id)).lease(lease)));
        OpenTransaction holder = begin();
        keepLocked(holder, MEMORY, "held", 1);
        await(db.leases().endAsync(lease));
        keepLocked(holder, MEMORY, "held", 1);
        assertThat(ids(Scan.of(MEMORY))).containsExactly("held");
        await(holder.commit());
        cluster.runFor(SECOND / 2);
        assertThat(ids(Scan.of(MEMORY))).isEmpty();
    }

    @Test
    void diskRowsGoAsFastAsTheyComeThoughEachCommitIsSlow() {
        putFor(DISK, "first", 1);
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.setSlowness(100 * MILLISECOND)));
        List<CompletableFuture<Result>> writes = new ArrayList<>();
        for (int tick = 0; tick < 60; tick++) {
            int first = 1000 * tick;
            writes.add(db.runAsync(steps(steps -> many(
                    1000,
                    number -> steps.put(DISK, id(numbered(first + number)))
                            .ttl(Duration.ofMillis(1))
                            .quiet()))));
            cluster.runFor(100 * MILLISECOND);
        }
        await(allOf(writes));
        cluster.runFor(2 * SECOND);
        assertThat(ids(Scan.of(DISK)).size()).isZero();
    }

    /** The writers keep the lock manager fully busy, at about 4,500 rows a second. */
    @Test
    @KnownBug(journal = "t4-disk-rows-expire-too-slowly", failsWith = "the overdue rows")
    void andOnNodesThatAreShortOfCpu() {
        putFor(DISK, "first", 1);
        cluster.nodes().forEach(node -> node.setNanosPerRow(5 * MICROSECOND));
        Queue<CompletableFuture<Result>> writes = new ArrayDeque<>();
        for (int commit = 0; commit < 150; commit++) {
            int first = 1000 * commit;
            writes.add(db.withTimeout(Duration.ofMinutes(1))
                    .runAsync(steps(steps -> many(
                            1000,
                            number -> steps.put(DISK, id(numbered(first + number)))
                                    .ttl(Duration.ofMillis(1))
                                    .quiet()))));
            if (writes.size() == 20) {
                await(writes.remove());
            }
        }

        byte[] rows = {StoreKeys.ROWS};
        byte[] pastRows = {StoreKeys.ROWS + 1};
        assertThat(manager().tableDisk().rows().subMap(rows, pastRows).size())
                .as("the overdue rows and their index entries")
                .isLessThan(10_000);
    }

    @Test
    void diskRowsGoAsFastAsTheyComeFromWritersThatNeverPause() {
        putFor(DISK, "first", 1);
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.setSlowness(100 * MILLISECOND)));
        Queue<CompletableFuture<Result>> writes = new ArrayDeque<>();
        List<CompletableFuture<Long>> counts = new ArrayList<>();
        for (int commit = 1; commit <= 100; commit++) {
            int first = 1000 * commit;
            writes.add(db.runAsync(steps(steps -> many(
                    1000,
                    number -> steps.put(DISK, id(numbered(first + number)))
                            .ttl(Duration.ofMillis(1))
                            .quiet()))));
            if (writes.size() == 20) {
                await(writes.remove());
            }
            if (commit == 60 || commit == 100) {
                counts.add(db.staleReads().countAsync(Scan.of(DISK)));
            }
        }
        List<Long> left = counts.stream().map(this::await).toList();
        assertThat(left.getLast())
                .as("overdue rows, earlier and later: %s", left)
                .isLessThan(left.getFirst() + 10_000);
    }

    @Test
    void theRowsOfManyDiskTablesGoTogether() {
        List<String> tables = IntStream.range(0, 60).mapToObj(n -> "t" + n).toList();
        for (String table : tables) {
            await(db.tables().createAsync(counters(diskTable(table)).build()));
            putFor(table, "first", 3600);
        }
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.setSlowness(100 * MILLISECOND)));
        run(steps -> tables.forEach(table -> steps.put(table, id("brief")).ttl(Duration.ofSeconds(1))));
        cluster.runFor(3 * SECOND);
        List<CompletableFuture<Long>> counts = tables.stream()
                .map(table -> db.staleReads().countAsync(Scan.of(table)))
                .toList();
        assertThat(counts.stream().map(this::await).toList())
                .as("tables with an overdue row")
                .containsOnly(1L);
    }

    @Test
    void aBadTimeToLiveIsNamedAndNothingIsWritten() {
        assertFails(
                db.runAsync(steps(steps -> steps.put(MEMORY, id("a")).ttl(Duration.ZERO))),
                ErrorCode.BAD_REQUEST,
                "ttlMs is 0");
        assertFails(
                db.runAsync(steps(steps -> steps.put(MEMORY, id("a")).ttlMillis(value("1")))),
                ErrorCode.WRONG_TYPE,
                "ttlMs");
        assertFails(
                db.runAsync(steps(steps -> steps.get(MEMORY, id("a")).ttl(Duration.ofSeconds(1)))),
                ErrorCode.BAD_REQUEST,
                "only a write");
        assertFails(db.tables().dropIndexAsync(MEMORY, Table.TTL), ErrorCode.NO_SUCH_INDEX);
        assertThat(ids(Scan.of(MEMORY))).isEmpty();
    }
}
