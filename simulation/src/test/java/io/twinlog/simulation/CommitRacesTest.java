package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Version;
import io.twinlog.server.port.Lane;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction is stopped at one exact point on its way, and the lock manager or the epoch ends there. */
class CommitRacesTest {
    /** Long enough for any commit that can happen, and too short for any timeout. */
    private static final long MOMENT = 30 * MILLISECOND;

    private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
    private final Twinlog db = connectAndCreateTables(cluster);
    private final SimulatedNode leader = cluster.awaitLeader();
    private final List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK, MEMORY + " " + DISK})
    void aCommitWhoseReplyIsLostWithTheLockManagerHappensOnce(String tables) {
        holdBackReplies();
        var call = increment(db, "a", tables.split(" "));
        cluster.runFor(MOMENT);
        assertThat(call).isNotDone();
        leader.cutPower();

        assertThat(cluster.await(call).epoch()).isEqualTo(1);
        assertThat(tables.split(" "))
                .allSatisfy(table ->
                        assertThat(cluster.await(count(db, "a", table))).isEqualTo(1));
    }

    @Test
    void aMixedCommitThatWasNeverPublishedAppearsWholeUnderTheNextLockManager() {
        Twinlog other = attachedClient();
        holdBackMemoryLog();
        var mixed = increment(db, "a", MEMORY, DISK);
        cluster.runFor(MOMENT);
        assertThat(mixed).as("acknowledged before the memory log has it").isNotDone();
        leader.kill();
        var next = increment(other, "a", MEMORY);

        assertThat(cluster.await(next).version())
                .isGreaterThan(cluster.await(mixed).version());
        assertThat(cluster.await(count(db, "a", MEMORY))).isEqualTo(2);
        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(1);
    }

    @Test
    void aMixedCommitThatAResetOvertakesBelongsToTheOldEpoch() {
        holdBackMemoryLog();
        var mixed = increment(db, "a", MEMORY, DISK);
        cluster.runFor(MOMENT);
        restartAll();

        Version version = cluster.await(mixed).version();
        assertThat(version.epoch()).isEqualTo(1);
        assertThat(version.position()).isGreaterThanOrEqualTo(Version.END_OF_EPOCH);
        assertThat(cluster.await(count(db, "a", MEMORY))).isZero();
        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(1);
    }

    @Test
    void aMemoryCommitThatAResetOvertakesIsErasedAndNotRunAgain() {
        holdBackReplies();
        var call = increment(db, "a", MEMORY);
        cluster.runFor(MOMENT);
        restartAll();

        assertThatThrownBy(() -> cluster.await(call)).isInstanceOf(TwinlogException.Erased.class);
        assertThat(cluster.await(count(db, "a", MEMORY))).isZero();
    }

    @Test
    void theDiskKeepsNoEffectOfAReadThatAFailoverUndoes() {
        Twinlog doomed = attachedClient();
        holdBackMemoryLog();
        var _ = increment(doomed, "a", MEMORY);
        cluster.runFor(MOMENT);
        Steps copy = new Steps();
        RowStep source = copy.get(MEMORY, with("id", "a"));
        copy.when(source.found(), () -> copy.put(DISK, with("id", "a").and("count", source.column("count"))));
        var copied = db.runAsync(copy);
        cluster.runFor(MOMENT);
        cluster.clients().getLast().task().kill();
        leader.kill();

        assertThat(cluster.await(copied).row(source)).isEmpty();
        assertThat(cluster.await(count(db, "a", DISK))).isZero();
    }

    @Test
    void aLockManagerThatCannotReachAMajorityGivesNoAnswerOfAnyKind() {
        cluster.await(increment(db, "a", MEMORY));
        Steps read = new Steps();
        read.get(MEMORY, with("id", "a"));
        Steps taken = new Steps();
        taken.insert(MEMORY, with("id", "a"));
        cluster.runFor(SECOND);
        holdBackMemoryLog();

        List<CompletableFuture<?>> answers = List.of(
                db.runAsync(read),
                db.runAsync(taken),
                count(db, "a", "absent"),
                db.onNode(leader.host().address()).reads().runAsync(read.prepare(), Arguments.none()),
                db.onNode(followers.getFirst().host().address()).reads().runAsync(read.prepare(), Arguments.none()));
        cluster.runFor(MOMENT);
        assertThat(answers).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void aFunctionsOwnExceptionWaitsUntilWhatItReadIsConfirmed() {
        var thrown = db.transactAsync(tx -> tx.getAsync(MEMORY, with("id", "a")).thenApply(_ -> {
            holdBackMemoryLog();
            throw new IllegalStateException("the caller's own");
        }));
        cluster.runFor(MOMENT);
        assertThat(thrown).isNotDone();
        leader.life().peers().setBlocked(Lane.MEMORY_LOG, false);
        assertThatThrownBy(() -> cluster.await(thrown)).hasMessage("the caller's own");
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK, MEMORY + " " + DISK})
    void locksFromAnOldRegistrationNeverCommit(String tables) {
        String[] written = tables.split(" ");
        CompletableFuture<Boolean> go = new CompletableFuture<>();
        AtomicInteger attempts = new AtomicInteger();
        var holder = db.transactAsync(tx -> tx.getForUpdateAsync(written[0], with("id", "a"))
                .thenCompose(row -> {
                    attempts.incrementAndGet();
                    for (String table : written) {
                        tx.put(
                                table,
                                with("id", "a")
                                        .and(
                                                "count",
                                                10
                                                        + row.map(found -> found.getLong("count"))
                                                                .orElse(0L)));
                    }
                    return go;
                }));
        cluster.runFor(MOMENT);
        cluster.clients().getFirst().task().pause();
        leader.pause();
        cluster.await(increment(cluster.connect(), "a", written));
        cluster.isolate(List.of(leader));
        go.complete(true);
        cluster.clients().getFirst().task().resume();
        leader.resume();
        cluster.runFor(MOMENT);
        cluster.heal();

        cluster.await(holder);
        assertThat(attempts).hasValue(2);
        assertThat(written)
                .allSatisfy(table ->
                        assertThat(cluster.await(count(db, "a", table))).isEqualTo(11));
    }

    @Test
    void anAbandonedTransactionLosesItsLocksWithinTheStatedTime() {
        var _ = db.transactAsync(
                tx -> tx.getForUpdateAsync(MEMORY, with("id", "a")).thenCompose(_ -> new CompletableFuture<Boolean>()));
        cluster.runFor(MOMENT);
        var blocked = increment(db, "a", MEMORY);
        cluster.runFor(Limits.TRANSACTION_IDLE_MS * MILLISECOND - 2 * MOMENT);
        assertThat(blocked).isNotDone();
        cluster.runFor(3 * MOMENT);
        assertThat(blocked).isCompleted();
    }

    @Test
    void aCrowdThatLocksInOppositeOrdersAllCommits() {
        var crowd = IntStream.range(0, 40)
                .mapToObj(i -> i % 2 == 0 ? List.of(MEMORY, DISK) : List.of(DISK, MEMORY))
                .map(order -> db.transactAsync(tx -> tx.getAsync(order.getFirst(), with("id", "a"))
                        .thenCompose(_ -> tx.getAsync(order.getLast(), with("id", "a")))
                        .thenApply(row -> {
                            long next =
                                    1 + row.map(found -> found.getLong("count")).orElse(0L);
                            order.forEach(table -> tx.put(table, with("id", "a").and("count", next)));
                            return next;
                        })))
                .toList();

        assertThat(crowd.stream().map(call -> cluster.await(call).value())).doesNotHaveDuplicates();
        assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(40);
        assertThat(leader.node().engine().status().totals().wounds()).isPositive();
    }

    @Test
    void withEveryDiskHungOnlyWritesThatConflictWithADiskCommitWait() {
        cluster.await(increment(db, "user", DISK));
        cluster.await(count(db, "user", DISK));
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.hang(5 * SECOND, true)));
        var mixed = increment(db, "user", MEMORY, DISK);
        cluster.runFor(3 * SECOND);
        var conflicting = increment(db, "user", MEMORY);
        var unrelated = increment(db, "other", MEMORY);
        var reader = count(db, "user", DISK);
        cluster.runFor(MOMENT);

        assertThat(unrelated).isCompleted();
        assertThat(reader).isCompletedWithValue(1L);
        assertThat(conflicting).isNotDone();
        assertThat(cluster.await(conflicting).version())
                .isGreaterThan(cluster.await(mixed).version());
    }

    @Test
    void aStaleReadDoesNotDenyATableThatItsNodeHasYetToHearOf() {
        SimulatedNode behind = followers.getFirst();
        cluster.network().cutOneWay(leader.host(), behind.host());
        cluster.await(db.tables().createAsync(Scripts.counters(TableBuilder.memoryTable("later"))));
        Steps read = new Steps();
        read.get("later", with("id", "a"));
        var answer = db.onNode(behind.host().address()).staleReads().runAsync(read.prepare(), Arguments.none());

        assertThatThrownBy(() -> cluster.await(answer)).isInstanceOf(TwinlogException.Refused.class);
    }

    private Twinlog attachedClient() {
        Twinlog client = cluster.connect();
        cluster.await(count(client, "a", MEMORY));
        return client;
    }

    private void holdBackReplies() {
        cluster.network()
                .cutOneWay(leader.host(), cluster.clients().getFirst().task().host());
    }

    private void holdBackMemoryLog() {
        leader.life().peers().setBlocked(Lane.MEMORY_LOG, true);
    }

    private void restartAll() {
        cluster.nodes().forEach(SimulatedNode::cutPower);
        cluster.heal();
        cluster.nodes().forEach(SimulatedNode::start);
    }
}
