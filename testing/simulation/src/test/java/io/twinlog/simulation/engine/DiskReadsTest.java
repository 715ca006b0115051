package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Page;
import io.twinlog.client.Prepared;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of disk tables that must not wait for the disk, or not for ever. */
class DiskReadsTest extends EngineScenario {
    private static final String GRANTS = "grants";

    @ParameterizedTest
    @ValueSource(strings = {DISK, "other"})
    void aScanThatTakesSecondsSucceedsBesideWritesTo(String table) {
        create(counters(diskTable("other")));
        run(steps -> steps.put(DISK, row("a", 1)));
        cluster.runFor(2 * SECOND);
        cluster.nodes().forEach(node -> node.tableDisk().setScanTime(1500 * MILLISECOND));

        CompletableFuture<Page> scan = db.withTimeout(Duration.ofSeconds(20))
                .reads()
                .scanAsync(Scan.of(DISK).limit(1));
        for (int write = 0; write < 100 && !scan.isDone(); write++) {
            await(increment(db, numbered(write), table));
            cluster.runFor(100 * MILLISECOND);
        }

        assertThat(scan).isCompleted();
        assertThat(await(scan).rows()).map(row -> row.getString("id")).containsExactly("a");
    }

    @Test
    void shortPrefixScansDoNotWaitBehindLongScans() {
        createGrants(100);
        load(2_000, (steps, number) -> steps.put(DISK, row(numbered(number), 1)));
        cluster.runFor(2 * SECOND);
        manager().tableDisk().setScanTime(SECOND);
        Twinlog there = on(manager());
        List<CompletableFuture<Page>> longScans = many(16, _ -> there.reads().scanAsync(Scan.of(DISK)));
        cluster.runFor(100 * MILLISECOND);

        List<CompletableFuture<Page>> shortScans =
                many(100, user -> there.reads().scanAsync(grantsOf(user)));
        cluster.runFor(500 * MILLISECOND);

        assertThat(shortScans)
                .allSatisfy(scan -> assertThat(scan)
                        .isCompletedWithValueMatching(page -> page.rows().size() == 3));
        assertThat(longScans).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void aPrefixThatWasScannedNeedsNoDiskUntilItChanges() {
        createGrants(2);
        assertThat(topics(0)).containsExactly(0L, 1L, 2L);
        cluster.runFor(SECOND);
        manager().tableDisk().hang(2 * SECOND, true);
        assertThat(atOnce(on(manager()).reads().scanAsync(grantsOf(0))).rows()).hasSize(3);

        run(steps -> {
            steps.delete(GRANTS, with("user", numbered(0)).and("topic", 1));
            steps.put(GRANTS, with("user", numbered(0)).and("topic", 7));
        });
        assertThat(topics(0)).containsExactly(0L, 2L, 7L);
        cluster.runFor(2 * SECOND);
        assertThat(topics(0)).containsExactly(0L, 2L, 7L);
    }

    @Test
    void absentKeysStopGoingToTheDiskAndNoRowIsTakenForAbsent() {
        load(8_000, (steps, number) -> steps.put(DISK, row(numbered(number), 1)));
        cluster.runFor(2 * SECOND);
        for (int round = 0; round < 20; round++) {
            String absent = "absent" + round + "-";
            await(allOf(many(50, number -> db.runAsync(steps(steps -> steps.get(DISK, id(absent + number)))))));
            await(increment(db, "added" + round, DISK));
            cluster.runFor(100 * MILLISECOND);
        }
        await(increment(db, "added20", DISK));
        cluster.runFor(2 * SECOND);

        long before = status(manager()).cacheMisses();
        await(allOf(many(1_000, number -> db.runAsync(steps(steps -> steps.get(DISK, id("new" + number)))))));
        assertThat(status(manager()).cacheMisses() - before).isLessThan(20);

        load(8_000, (steps, number) -> steps.get(DISK, id(numbered(number))).expect(with("count", 1)));
        load(21, (steps, round) -> steps.get(DISK, id("added" + round)).expect(with("count", 1)));
    }

    @Test
    void rowsThatWereLoadedAreReadFromACacheThatHasRoomForThem() {
        load(20_000, (steps, number) -> steps.put(DISK, row(numbered(number), 1)));
        cluster.runFor(2 * SECOND);

        long before = status(manager()).cacheMisses();
        load(20_000, (steps, number) -> steps.get(DISK, id(numbered(number))).expect(with("count", 1)));
        assertThat(status(manager()).cacheMisses() - before)
                .as("only the rows from before the table had a filter")
                .isLessThan(5_000);
    }

    @Test
    void aRowThatCameTooLateIsInTheCacheForTheRetry() {
        run(steps -> steps.put(DISK, row("a", 1)));
        reset();
        run(steps -> steps.get(MEMORY, id("a")));
        Steps get = steps(steps -> steps.get(DISK, id("a")).expect(with("count", 1)));
        manager().tableDisk().hang(SECOND, true);
        assertFails(db.withTimeout(Duration.ofMillis(300)).runAsync(get), ErrorCode.TIMED_OUT);
        cluster.runFor(SECOND);

        manager().tableDisk().hang(2 * SECOND, true);
        atOnce(db.runAsync(get));
    }

    @Test
    void slowDisksAnswerAsManyImpatientCallsUnderOverloadAsTheyDoPatientOnes() {
        createGrants(1);
        cluster.nodes().forEach(node -> node.tableDisk().setSlowness(40 * MILLISECOND));
        long patient = coldScansAnsweredInTwoSeconds(Duration.ofSeconds(10), 0);
        cluster.runFor(11 * SECOND);
        long impatient = coldScansAnsweredInTwoSeconds(Duration.ofMillis(300), 1_000_000);

        assertThat(patient).as("the disks are the limit").isBetween(2_000L, 50_000L);
        assertThat(impatient).isGreaterThan(patient * 9 / 10);
    }

    @Test
    void aFewColdReadsAreNotRefusedForAnotherClientsFlood() {
        createGrants(1);
        Twinlog greedy = connectWithoutRetries();
        Twinlog modest = connectWithoutRetries();
        cluster.nodes().forEach(node -> node.tableDisk().setSlowness(400 * MILLISECOND));
        var _ = many(1500, user -> greedy.runAsync(steps(steps -> steps.scan(grantsOf(100 + user)))));
        cluster.runFor(400 * MILLISECOND);
        var few = many(5, user -> modest.runAsync(steps(steps -> steps.scan(grantsOf(10 + user)))));
        assertFails(greedy.runAsync(steps(steps -> steps.scan(grantsOf(50)))), ErrorCode.OVERLOADED, "reads");
        await(allOf(few));
    }

    /** Offers 50,000 a second, and counts from the second second on. */
    private long coldScansAnsweredInTwoSeconds(Duration timeout, int firstUser) {
        Twinlog caller = connectWithoutRetries().withTimeout(timeout);
        Prepared scan = steps(steps -> steps.scan(Scan.of(GRANTS).prefix(with("user", Terms.arg(0)))))
                .prepare();
        AtomicLong answered = new AtomicLong();
        for (int millis = 0, user = firstUser; millis < 3_000; millis++) {
            answered.set(millis < 1_000 ? 0 : answered.get());
            for (int call = 0; call < 50; call++) {
                var _ = caller.runAsync(scan, Arguments.of("user" + user++)).thenRun(answered::incrementAndGet);
            }
            cluster.runFor(MILLISECOND);
        }
        return answered.get();
    }

    private void createGrants(int users) {
        create(diskTable(GRANTS).key("user", STRING).key("topic", INT64));
        load(
                3 * users,
                (steps, number) ->
                        steps.put(GRANTS, with("user", numbered(number / 3)).and("topic", number % 3)));
        cluster.runFor(2 * SECOND);
    }

    private static Scan grantsOf(int user) {
        return Scan.of(GRANTS).prefix(with("user", numbered(user)));
    }

    private List<Long> topics(int user) {
        List<Row> rows = await(on(manager()).reads().scanAsync(grantsOf(user))).rows();
        return rows.stream().map(row -> row.getLong("topic")).toList();
    }

    private <T> T atOnce(CompletableFuture<T> call) {
        cluster.runFor(100 * MILLISECOND);
        assertThat(call).isCompleted();
        return call.join();
    }
}
