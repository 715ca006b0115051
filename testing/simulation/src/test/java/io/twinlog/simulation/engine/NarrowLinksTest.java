package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Columns;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Lane;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Uplink.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NarrowLinksTest extends EngineScenario {
    private static final long BYTES_OF_A_MEGABIT = 125_000;

    /** A simulated link keeps no long queue of small packets, so a delay stands in for that. */
    @Test
    void beaconsDoNotKeepTheLinksFullWhileThereIsNoLockManager() {
        restartWith(5, FeatureLevel.HIGHEST);
        cluster.nodes().forEach(node -> node.host().uplink().set(Condition.delayed(SECOND / 2)));
        cluster.runFor(5 * SECOND);
        long before = carriedBytes();

        cluster.runFor(5 * SECOND);

        assertThat((carriedBytes() - before) / 5 / cluster.nodes().size())
                .as("a node's bytes a second")
                .isLessThan(BYTES_OF_A_MEGABIT / 2);
    }

    @Test
    void aMajorityCommitsThoughItsRoundTripsTakeASecond() {
        cluster.nodes().forEach(node -> node.host().uplink().set(Condition.delayed(SECOND / 2)));
        cluster.runFor(5 * SECOND);

        var commit = increment(db.withTimeout(Duration.ofSeconds(25)), "a", DISK);

        Optional<Throwable> failure = await(commit.handle((_, error) -> Optional.ofNullable(error)));
        assertThat(failure).as("the commit's error").isEmpty();
    }

    /** As queues fill, one connection loses a packet several times over, while the others are only late. */
    @Test
    void aLogsConnectionThatIsHeldUpOnLinksThatHaveJustFilledDeposesNobody() {
        cluster.runFor(SECOND);
        SimulatedNode leader = cluster.awaitLeader();
        long tenure = leader.node().cluster().leadership();
        for (long millis = 25; millis <= 150; millis += 25) {
            Condition queue = Condition.delayed(millis * MILLISECOND);
            cluster.nodes().forEach(node -> node.host().uplink().set(queue));
            var _ = increment(db, "a", MEMORY);
            cluster.runFor(100 * MILLISECOND);
        }

        leader.life().peers().setBlocked(Lane.DISK_LOG, true);
        var commit = increment(db, "b", DISK);
        cluster.runFor(3 * SECOND / 2);
        leader.life().peers().setBlocked(Lane.DISK_LOG, false);

        await(commit);
        assertThat(leader.node().cluster().leadership()).isEqualTo(tenure);
    }

    /** Its link is given five times what it carries, until a second's worth is queued. Then packets are dropped for a while. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5, 9})
    void aQueueThatFillsAtOnceAndThenOverflowsCausesNoElection(int seats) {
        restartWith(seats, FeatureLevel.HIGHEST);
        cluster.runFor(SECOND);
        SimulatedNode leader = cluster.awaitLeader();
        long tenure = leader.node().cluster().leadership();
        for (long millis = 0; millis < 1500; millis += 10) {
            leader.host().uplink().set(Condition.delayed(Math.clamp(4 * (millis - 200), 0, 1000) * MILLISECOND));
            var _ = increment(db, "a", MEMORY);
            cluster.runFor(10 * MILLISECOND);
        }

        Stream.of(Lane.values()).forEach(lane -> leader.life().peers().setBlocked(lane, true));
        var commit = increment(db, "b", DISK);
        cluster.runFor(3 * SECOND / 2);
        Stream.of(Lane.values()).forEach(lane -> leader.life().peers().setBlocked(lane, false));
        leader.host().uplink().set(Condition.PERFECT);

        await(commit);
        assertThat(leader.node().cluster().leadership()).isEqualTo(tenure);
    }

    /** The load needs six times what the lock manager can send. A shaped link holds about a second's worth, and drops the rest. */
    @ParameterizedTest
    @CsvSource({"in_memory, in_memory", "in_memory, on_disk", "on_disk, on_disk"})
    void bothLogsTogetherKeepTheQueueOfAnOverfullLinkShort(String oneTable, String otherTable) {
        restartWith(5, FeatureLevel.HIGHEST);
        for (int call = 0; call < 100; call++) {
            var _ = increment(db, "a", MEMORY);
            cluster.runFor(20 * MILLISECOND);
        }
        narrowAllLinks();
        List<CompletableFuture<Result>> calls = new ArrayList<>();
        long longestQueue = 0;

        for (int call = 0; call < 6000; call++) {
            String table = call % 2 == 0 ? oneTable : otherTable;
            Columns row = id(numbered(call)).and("data", new byte[1000]);
            calls.add(db.runAsync(steps(steps -> steps.put(table, row).quiet())));
            cluster.runFor(5 * MILLISECOND);
            for (SimulatedNode node : cluster.nodes()) {
                longestQueue = call < 3000
                        ? 0
                        : Math.max(longestQueue, node.host().uplink().queuedNanos());
            }
        }

        assertThat(longestQueue / MILLISECOND).as("the queue after 15 s").isLessThan(1500);
        assertThat(calls)
                .filteredOn(call -> call.isDone() && !call.isCompletedExceptionally())
                .hasSizeGreaterThan(200);
    }

    private void narrowAllLinks() {
        Condition shaped = new Condition(0, 0, BYTES_OF_A_MEGABIT, 128 << 10);
        cluster.nodes().forEach(node -> node.host().uplink().set(shaped));
        cluster.nodes().forEach(node -> node.host().uplink().setLongestQueue(SECOND));
    }

    @Test
    @KnownBug(journal = "overfull-links-keep-no-lock-manager", failsWith = "the first leader's tenure")
    void aLoadThatFillsAllLinksAtOnceCausesNoElection() {
        restartWith(5, FeatureLevel.HIGHEST);
        cluster.runFor(2 * SECOND);
        SimulatedNode leader = manager();
        long tenure = leader.node().cluster().leadership();
        narrowAllLinks();

        var _ = many(2000, this::putWideRow);
        cluster.runFor(3 * SECOND);

        assertThat(leader.node().cluster().leadership())
                .as("the first leader's tenure")
                .isEqualTo(tenure);
    }

    private CompletableFuture<Result> putWideRow(int number) {
        Columns row = id(numbered(number)).and("data", new byte[1000]);
        return db.runAsync(steps(
                steps -> steps.put(number % 2 == 0 ? MEMORY : DISK, row).quiet()));
    }

    /** Its slow commits look like those of a narrow link at first. */
    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aLongWideLinkStillCarriesAllCalls(String table) {
        cluster.nodes().forEach(node -> node.host().uplink().set(Condition.delayed(150 * MILLISECOND)));
        cluster.runFor(5 * SECOND);
        List<CompletableFuture<Result>> calls = new ArrayList<>();

        for (int call = 0; call < 20_000; call++) {
            Columns row = id(numbered(call));
            calls.add(db.runAsync(steps(steps -> steps.put(table, row).quiet())));
            cluster.runFor(MILLISECOND);
        }

        assertThat(calls.subList(0, 17_000)).allMatch(call -> call.state() == Future.State.SUCCESS);
    }

    @Test
    void slowDisksAndAStallUnderAHeavyLoadDoNotPassForNarrowLinks() {
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(cluster.awaitLeader()));
        cluster.nodes().forEach(node -> node.logDisk().setSlowness(300 * MILLISECOND));
        List<CompletableFuture<Result>> calls = new ArrayList<>();

        for (int millis = 0; millis < 10_000; millis++) {
            if (millis == 2000 || millis == 2250) {
                followers.forEach(millis == 2000 ? SimulatedNode::pause : SimulatedNode::resume);
            }
            Columns wide = id("a").and("data", new byte[10_000]);
            Columns small = id(numbered(millis));
            var _ = db.runAsync(steps(steps -> steps.put(MEMORY, wide).quiet()));
            calls.add(db.runAsync(steps(steps -> steps.put(DISK, small).quiet())));
            cluster.runFor(MILLISECOND);
        }

        assertThat(calls.subList(0, 8500))
                .filteredOn(call -> call.state() != Future.State.SUCCESS)
                .size()
                .as("the calls that took over 1.5 s")
                .isZero();
    }

    @Test
    void aRestartedSeatRejoinsOverSuchLinks() {
        await(increment(db, "a", MEMORY));
        cluster.nodes().forEach(node -> node.host().uplink().set(Condition.delayed(SECOND / 2)));
        cluster.runFor(15 * SECOND);
        SimulatedNode leader = cluster.awaitLeader();
        long tenure = leader.node().cluster().leadership();
        SimulatedNode seat = cluster.nodesExcept(List.of(leader)).getFirst();

        seat.kill();
        seat.start();

        cluster.awaitReady(List.of(seat));
        assertThat(leader.node().cluster().leadership()).isEqualTo(tenure);
    }

    @Test
    void aReplicaASecondAwayStaysReadyAndServesCurrentReads() {
        SimulatedNode replica = cluster.addReplica();
        replica.host().uplink().set(Condition.delayed(SECOND));
        replica.start();
        cluster.awaitReady(List.of(replica));

        for (int write = 1; write <= 10; write++) {
            await(increment(db, "a", MEMORY));
            cluster.runFor(3 * SECOND);
            assertThat(replica.ready()).isTrue();
        }

        Twinlog reader = cluster.connect(
                options -> options.readFrom(List.of(replica.seat().address())));
        assertThat(await(reader.reads().getAsync(MEMORY, id("a")))).isPresent();
    }

    private long carriedBytes() {
        return cluster.nodes().stream()
                .mapToLong(node -> node.host().uplink().carriedBytes())
                .sum();
    }
}
