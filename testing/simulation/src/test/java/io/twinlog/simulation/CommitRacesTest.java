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
import io.twinlog.ports.Lane;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
    void aNewLockManagerPublishesBeforeItTakesTheClientsThatWaitedForIt() {
        cluster.runFor(SECOND);
        long lastPosition = leader.node().engine().memory().committed().position();
        holdBackMemoryLog();
        var mixed = increment(db, "a", MEMORY, DISK);
        cluster.runFor(MOMENT);
        leader.kill();
        assertThat(cluster.world().runUntil(() -> cluster.findLeader().isPresent(), SECOND))
                .isTrue();
        // The client attaches while the registration waits for the disks.
        followers.forEach(node -> node.logDisk().hang(3 * MOMENT, false));

        assertThat(cluster.await(mixed).version()).isEqualTo(new Version(1, lastPosition + 1));
    }

    @Test
    void askingAgainGetsNoAnswerSoonerThanAskingOnce() {
        SimulatedClient client = cluster.clients().getFirst();
        cluster.nodes().forEach(node -> node.logDisk().hang(3 * MOMENT, false));
        var mixed = increment(db, "a", MEMORY, DISK);
        cluster.runFor(MOMENT);
        Version beforeAttach = leader.node().engine().status().applied();
        client.openSockets().forEach(socket -> socket.sever(0));
        assertThat(cluster.world()
                        .runUntil(
                                () -> !leader.node().engine().status().applied().equals(beforeAttach), MOMENT))
                .isTrue();
        client.task().pause();
        holdBackMemoryLog();
        cluster.runFor(4 * MOMENT);
        assertThat(leader.node().engine().memory().tail().publishedDiskIndex())
                .isGreaterThan(leader.node().engine().memory().committed().publishedDiskIndex());
        client.task().resume();
        cluster.runFor(MOMENT);

        assertThat(mixed).isNotDone();
        leader.life().peers().setBlocked(Lane.MEMORY_LOG, false);
        assertThat(cluster.await(mixed).version().position()).isLessThan(Version.END_OF_EPOCH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFunctionWhoseDiskWriteChangedNothingIsNotRunAgainAfterAReset(boolean locks) {
        AtomicInteger attempts = new AtomicInteger();
        var call = db.transactAsync(tx -> {
            attempts.incrementAndGet();
            if (locks) {
                tx.takeLocks();
            }
            tx.delete(DISK, with("id", "absent"));
            tx.add(MEMORY, with("id", "a"), "count", 1);
            return CompletableFuture.completedFuture(true);
        });
        cluster.network()
                .cutOneWay(leader.host(), cluster.clients().getFirst().task().host());
        assertThat(cluster.await(count(attachedClient(), "a", MEMORY))).isEqualTo(1);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        cluster.clients().getFirst().openSockets().forEach(socket -> socket.sever(0));
        cluster.heal();
        cluster.nodes().forEach(SimulatedNode::start);

        assertThatThrownBy(() -> cluster.await(call)).isInstanceOf(TwinlogException.Erased.class);
        assertThat(attempts).hasValue(1);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFunctionsOwnExceptionWaitsUntilWhatItReadIsConfirmed(boolean locks) {
        var thrown = db.transactAsync(tx -> {
            if (locks) {
                tx.takeLocks();
            }
            return tx.getAsync(MEMORY, with("id", "a")).thenApply(_ -> {
                holdBackMemoryLog();
                throw new IllegalStateException("the caller's own");
            });
        });
        cluster.runFor(MOMENT);
        assertThat(thrown).isNotDone();
        leader.life().peers().setBlocked(Lane.MEMORY_LOG, false);
        assertThatThrownBy(() -> cluster.await(thrown)).hasMessage("the caller's own");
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

    private void holdBackMemoryLog() {
        leader.life().peers().setBlocked(Lane.MEMORY_LOG, true);
    }
}
