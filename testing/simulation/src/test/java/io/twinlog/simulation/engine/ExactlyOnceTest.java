package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Columns;
import io.twinlog.client.Committed;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.Coverage;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client learns when the answer to its call is lost. */
class ExactlyOnceTest extends EngineScenario {
    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK, MEMORY + " " + DISK})
    void aCommitIsReportedWithItsOriginalResultAfterAFailover(String tables) {
        List<Version> versions = watchVersions(tables.split(" ", -1)[0]);
        CompletableFuture<Result> call = incrementUnanswered(tables.split(" ", -1));

        manager().kill();
        thaw();

        assertThat(await(call).steps()).allMatch(step -> step instanceof StepResult.OneRow one && one.row() == null);
        assertThat(versions).containsExactly(await(call).version());
        assertCounts(tables, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aCommitIsReportedOnceAfterItsConnectionBreaks(String table) {
        CompletableFuture<Result> call = incrementUnanswered(table);

        thaw();

        await(call);
        assertCounts(table, 1);
    }

    @Test
    void aCommitThatIsStillFlushingIsAnsweredOnTheNextConnection() {
        hangFlushes(SECOND);
        CompletableFuture<Result> call = incrementUnanswered(MEMORY, DISK);

        thaw();

        await(call);
        assertCounts(MEMORY + " " + DISK, 1);
    }

    @Test
    void outcomesComeWithACopyOfTheTables() {
        CompletableFuture<Result> call = incrementUnanswered(MEMORY);

        for (SimulatedNode node : cluster.nodes()) {
            node.kill();
            node.start();
            cluster.runFor(SECOND);
            cluster.awaitReady(cluster.nodes());
        }
        thaw();

        assertThat(await(call).epoch()).isOne();
        assertCounts(MEMORY, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK, MEMORY + " " + DISK})
    void aCallThatOnlyTheDeposedManagerRanIsRunAgainOnce(String tables) {
        SimulatedNode old = manager();
        cluster.isolate(List.of(old));

        await(increment(db, "a", tables.split(" ", -1)));
        cluster.heal();
        cluster.awaitReady(cluster.nodes());

        assertCounts(tables, 1);
        assertThat(status(old).memoryRows()).isEqualTo(status(manager()).memoryRows());
    }

    @Test
    void aDelayedCopyOfARefusedCallNeverRuns() {
        process().openSockets().forEach(socket -> socket.stall(5 * SECOND));
        SimulatedNode old = manager();
        CompletableFuture<Result> call =
                db.runAsync(steps(steps -> steps.update(MEMORY, row("a", 100)).expect(Columns.NONE)));
        assertFails(call, ErrorCode.CONDITION_FAILED);

        await(increment(db, "a", MEMORY));
        cluster.runFor(6 * SECOND);

        assertThat(manager()).isSameAs(old);
        assertCounts(MEMORY, 1);
    }

    @Test
    void aMixedCommitKeepsItsEpochAndItsDiskPartThroughAReset() {
        CompletableFuture<Result> call = incrementUnanswered(MEMORY, DISK);

        reset();
        thaw();

        assertThat(await(call).epoch()).isOne();
        assertCounts(DISK, 1);
        assertCounts(MEMORY, 0);
        assertThat(db.epoch()).isEqualTo(2);
    }

    @Test
    void aDiskCommitThatAResetOvertakesComesAfterAllElseInItsEpoch() {
        long before = status(manager()).applied().position();
        SimulatedNode manager = manager();
        CompletableFuture<Result> call = increment(db, "a", MEMORY, DISK);
        cluster.world().runUntil(() -> manager.node().engine().memory().position() > before, SECOND);

        reset();

        assertThat(await(call).version()).isBetween(new Version(1, Version.END_OF_EPOCH), new Version(2, 0));
        assertCounts(DISK, 1);
        assertCounts(MEMORY, 0);
    }

    @Test
    void aDiskCallThatAResetLeftNoTraceOfRunsInTheNewEpoch() {
        manager().logDisk().hang(FOR_EVER, false);
        cluster.isolate(List.of(manager()));
        CompletableFuture<Result> call = incrementUnanswered(MEMORY, DISK);

        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.heal();
        hangFlushes(0);
        reset();
        thaw();

        assertThat(await(call).epoch()).isEqualTo(2);
        assertCounts(MEMORY + " " + DISK, 1);
    }

    @Test
    void aMemoryCallIsErasedByAReset() {
        CompletableFuture<Result> call = incrementUnanswered(MEMORY);

        reset();
        thaw();

        assertFails(call, ErrorCode.ERASED, "reset");
        assertCounts(MEMORY, 0);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aMixedFunctionThatAResetLeftNoTraceOfIsRunAgain(boolean writesDiskInAnEarlierPart, boolean locks) {
        CompletableFuture<Boolean> mayCommit = new CompletableFuture<>();
        CompletableFuture<Committed<Boolean>> call = db.transactAsync(tx -> {
            if (locks) {
                tx.takeLocks();
            }
            tx.add(writesDiskInAnEarlierPart ? DISK : MEMORY, id("a"), "count", 1);
            return tx.getAsync(MEMORY, id("b")).thenCompose(_ -> {
                tx.add(writesDiskInAnEarlierPart ? MEMORY : DISK, id("a"), "count", 1);
                return mayCommit;
            });
        });
        assertWaits(call);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        var _ = unanswered(() -> {
            mayCommit.complete(true);
            return call;
        });

        reset();
        thaw();

        assertFollowsOneReset(await(call).version().epoch());
        assertCounts(MEMORY + " " + DISK, 1);
    }

    @Test
    void aCallThatDeletedItsOwnDiskRowCommittedInMemoryAndIsNotRunAgain() {
        CompletableFuture<Result> call = unanswered(() -> db.runAsync(steps(steps -> {
            steps.put(DISK, id("b"));
            steps.delete(DISK, id("b"));
            steps.add(MEMORY, id("a"), "count", value(1));
        })));
        assertThat(await(cluster.connect().reads().getAsync(MEMORY, id("a")))).isPresent();

        reset();
        thaw();

        assertFails(call, ErrorCode.ERASED);
        assertCounts(MEMORY, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFunctionWhoseMemoryTableIsNowOnDiskIsNotRunAgain(boolean locks) {
        CompletableFuture<Committed<Boolean>> call = unanswered(() -> db.transactAsync(tx -> {
            if (locks) {
                tx.takeLocks();
            }
            tx.add(MEMORY, id("a"), "count", 1);
            return CompletableFuture.completedFuture(true);
        }));
        Twinlog other = cluster.connect();
        await(other.tables().dropAsync(MEMORY));
        await(other.tables().createAsync(counters(diskTable(MEMORY)).build()));

        reset();
        thaw();

        assertFails(call, ErrorCode.ERASED);
        assertCounts(MEMORY, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aOneShotCallWhoseMemoryTableIsNowOnDiskIsNotRunAgain(boolean madeAgainAfterTheReset) {
        CompletableFuture<Result> call = incrementUnanswered(MEMORY);
        if (madeAgainAfterTheReset) {
            reset();
        }
        Twinlog other = cluster.connect();
        await(other.tables().dropAsync(MEMORY));
        await(other.tables().createAsync(counters(diskTable(MEMORY)).build()));
        if (!madeAgainAfterTheReset) {
            reset();
        }
        thaw();

        assertFails(call, ErrorCode.ERASED);
        assertCounts(MEMORY, 0);
    }

    @Test
    void theDropOfAnotherTableDoesNotEraseADiskCall() {
        cluster.nodes().forEach(SimulatedNode::cutPower);
        CompletableFuture<Result> call = incrementUnanswered(DISK);
        reset();
        await(cluster.connect().tables().dropAsync(MEMORY));
        thaw();

        assertFollowsOneReset(await(call).epoch());
        assertCounts(DISK, 1);
    }

    @Test
    void aWriteThatCommittedGivesItsResultEvenIfItsTableWasNeverSeen() {
        Twinlog other = cluster.connect();
        await(increment(db, "a", MEMORY));
        stallReplies(FOR_EVER);
        await(other.tables().createAsync(counters(memoryTable("brief")).build()));
        await(increment(other, "a", "brief"));
        Steps steps = new Steps();
        RowStep put = steps.put("brief", row("a", 2));
        CompletableFuture<Result> call = unanswered(() -> db.runAsync(steps));
        await(other.tables().dropAsync("brief"));
        failOver();
        thaw();

        assertThat(await(call).row(put)).isPresent();
    }

    @Test
    void theOutcomeIsUnknownWhenTheDeadlinePassesWithNobodyToAsk() {
        stallReplies(FOR_EVER);
        CompletableFuture<Result> call = increment(db, "a", DISK);
        cluster.runFor(20 * MILLISECOND);
        cluster.nodes().forEach(SimulatedNode::cutPower);

        assertFails(call, ErrorCode.UNKNOWN_OUTCOME);
        reset();
        assertCounts(DISK, 1);
    }

    @ParameterizedTest
    @CsvSource({"in_memory, false", "on_disk, false", "on_disk, true"})
    void theOutcomeIsUnknownOnceItsRecordIsDropped(String table, boolean withReset) {
        CompletableFuture<Result> call = incrementUnanswered(table);
        if (withReset) {
            reset();
        }

        cluster.runFor(2 * settings().sessionTimeout().toNanos() + 10 * SECOND);
        assertThat(status(manager()).sessions()).isZero();
        thaw();

        assertFails(call, ErrorCode.UNKNOWN_OUTCOME, "dropped");
        assertCounts(table, 1);
    }

    @Test
    void aCommitIsReportedAfterAShortAbsenceThoughOthersFillTheRoomForRecords() {
        run(steps -> steps.put(MEMORY, id("large").and("data", new byte[1 << 20])));
        CompletableFuture<Result> call = incrementUnanswered(MEMORY);
        Twinlog greedy = connectWithoutRetries();
        cluster.clients()
                .getLast()
                .openSockets()
                .forEach(socket -> socket.otherEnd().stall(FOR_EVER));
        var _ = greedy.runAsync(steps(steps -> {
            many(10, _ -> steps.get(MEMORY, id("large")));
            steps.put(MEMORY, id("b"));
        }));
        cluster.runFor(MILLISECOND);
        cluster.clients().getLast().task().pause();
        process().openSockets().forEach(socket -> socket.sever(0));

        cluster.runFor(4 * SECOND);
        thaw();

        await(call);
        assertCounts(MEMORY, 1);
    }

    @Test
    void aCommitIsReportedAfterAFailoverThoughItsConditionHasTurnedFalse() {
        AtomicBoolean wanted = new AtomicBoolean(true);
        CompletableFuture<Result> call = unanswered(() -> increment(db.onlyWhile(wanted::get), "a", MEMORY));

        wanted.set(false);
        manager().kill();
        thaw();

        await(call);
        assertCounts(MEMORY, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aCallThatNeverRanStaysUnrunOnceItsConditionHasTurnedFalse(String table) {
        await(increment(db, "a", table));
        AtomicBoolean wanted = new AtomicBoolean(true);
        process().openSockets().forEach(socket -> socket.stall(FOR_EVER));
        CompletableFuture<Result> call = unanswered(() -> increment(db.onlyWhile(wanted::get), "a", table));

        wanted.set(false);
        manager().kill();
        thaw();

        assertFails(call, ErrorCode.UNAVAILABLE, "no longer wants");
        assertCounts(table, 1);
    }

    @Override
    EngineSettings settings() {
        EngineSettings usual = EngineSettings.DEFAULT;
        return new EngineSettings(
                usual.sharedBytes(),
                usual.tableBytes(),
                usual.cacheBytes(),
                usual.historyBytes(),
                usual.recentBytes(),
                usual.pendingBytes(),
                usual.batchBytes(),
                usual.copyPartBytes(),
                Duration.ofSeconds(15),
                usual.unlentBytes());
    }

    private CompletableFuture<Result> incrementUnanswered(String... tables) {
        return unanswered(() -> increment(db.withTimeout(Duration.ofMinutes(5)), "a", tables));
    }

    /** The call is sent, and the client is frozen before any answer reaches it. */
    private <T> CompletableFuture<T> unanswered(Supplier<CompletableFuture<T>> start) {
        stallReplies(FOR_EVER);
        CompletableFuture<T> call = start.get();
        cluster.runFor(MILLISECOND);
        process().task().pause();
        cluster.runFor(50 * MILLISECOND);
        assertThat(call).isNotDone();
        return call;
    }

    /** The client wakes to find its connections broken. */
    private void thaw() {
        process().openSockets().forEach(socket -> socket.sever(0));
        process().task().resume();
    }

    private List<Version> watchVersions(String table) {
        List<Version> versions = new ArrayList<>();
        await(cluster.connect().watchAsync(table, List.of(), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().forEach(change -> versions.add(change.version()));
            }
        }));
        return versions;
    }

    private void assertCounts(String tables, long expected) {
        assertThat(Stream.of(tables.split(" ")).map(table -> count(table, "a"))).containsOnly(expected);
    }

    /** After a power cut the epoch skips at most one number for each second that the first one lasted. */
    private void assertFollowsOneReset(long epoch) {
        assertThat(cluster.world().trace().count(Coverage.EPOCH_PROPOSED)).isEqualTo(2);
        assertThat(epoch)
                .isBetween(2L, 2 + cluster.world().now() / SECOND)
                .isEqualTo(cluster.awaitLeader().node().engine().epoch());
    }
}
