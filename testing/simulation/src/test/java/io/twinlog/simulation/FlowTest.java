package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Lease;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.ClusterSettings.Links;
import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.Coverage;
import io.twinlog.protocol.ColumnType;
import io.twinlog.simulation.world.Uplink.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine nodes under an open load of one row each millisecond, over links that cannot all carry it. */
class FlowTest {
    private static final int ROW_BYTES = 5000;
    private static final long LOG_BYTES_PER_SECOND = 1000L * ROW_BYTES;
    private static final int ROWS = 2000;
    private static final int MOST_OPEN_CALLS = 200;

    private final Set<String> deliveries = new HashSet<>();
    private long seed = Long.getLong("seed", 1);
    private SimulatedCluster cluster;
    private Twinlog db;
    private SimulatedNode leader;
    private List<SimulatedNode> followers;
    private Sizes sizes = Sizes.DEFAULT.withWindowBytes(16 << 20);
    private int rowBytes = ROW_BYTES;
    private int firstRow;
    private long calls;
    private int openCalls;
    private int committed;
    private long slowestCall;
    private long longestQueue;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"auto,1,80", "auto,4,80", "auto,4,40", "rotating,4,80", "rotating,4,5"})
    void aSlowMinorityCostsTheCallersNothing(String delivery, int slow, int percent) {
        start(Links.DEFAULT.withDelivery(delivery));
        followers.subList(0, slow).forEach(node -> narrow(node, LOG_BYTES_PER_SECOND * percent / 100));
        run(SECOND);

        run(9 * SECOND);

        assertThat(committed).isGreaterThan(8980);
        assertThat(slowestCall).isLessThan(5 * MILLISECOND);
        assertThat(deliveries).containsExactly(delivery.equals("auto") ? "direct" : delivery);
        assertThat(status().mayLoseOne()).as("a node to spare").isEqualTo(slow < 4);
    }

    /** With no relays, only the window can leave a link idle. The rows are so large that the probes hardly count. */
    @ParameterizedTest
    @ValueSource(ints = {0, 150})
    void theWindowKeepsTheFollowersLinksFull(int pauseMillis) {
        rowBytes = 4 * ROW_BYTES;
        start(Links.DEFAULT.withDelivery("direct"));
        followers.forEach(node -> node.host().downlink().set(Condition.narrow(800L * rowBytes)));
        run(SECOND);
        followers.forEach(SimulatedNode::pause);
        run(pauseMillis * MILLISECOND);
        followers.forEach(SimulatedNode::resume);
        run(SECOND / 2);

        run(SECOND);

        assertThat(committed).as("98 in 100 of the 797 that the links carry").isGreaterThan(781);
        assertThat(longestQueue).isLessThan(20);
    }

    /** Each relay's link is idle between its turns, so relays carry a little less. */
    @Test
    void fullLinksStayFullAndKeepTheirLockManagerWhileTheCallsWaitOutsideTheLog() {
        start(Links.DEFAULT);
        cluster.nodes().forEach(node -> narrow(node, LOG_BYTES_PER_SECOND * 80 / 100));
        run(2 * SECOND);

        run(10 * SECOND);

        assertThat(committed).as("92 in 100 of the 7,900 that the links carry").isGreaterThan(7268);
        assertThat(deliveries).containsExactly("rotating");
        assertThat(longestQueue).isLessThan(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 8, 11, 27})
    void fullLinksAreFullAgainAfterAPauseAndTheirQueueIsShort(int seedsLater) {
        seed += seedsLater;
        start(Links.DEFAULT);
        cluster.nodes().forEach(node -> narrow(node, LOG_BYTES_PER_SECOND * 80 / 100));
        run(2 * SECOND);
        followers.forEach(SimulatedNode::pause);
        run(150 * MILLISECOND);
        followers.forEach(SimulatedNode::resume);
        run(SECOND);

        run(3 * SECOND);

        assertThat(committed).as("after the pause, 92 in 100 of 2,370").isGreaterThan(2180);
        assertThat(longestQueue).as("after the pause, the queue").isLessThan(20);
    }

    /** The load is more than any link carries, so the quickest majority sets a pace that the others cannot hold. */
    @Test
    void overloadLeavesANodeToSpare() {
        expectANodeToSpareUnderOverload(60);
    }

    @Test
    void soItDoesIfSomeFollowersHaveHalfOfTheOthersSpeed() {
        expectANodeToSpareUnderOverload(40);
    }

    /** Of six nodes, five commit. The sixth has a third of their speed, and by itself would leave the window in 6 s. */
    @ParameterizedTest
    @ValueSource(strings = {"direct", "auto"})
    void theLastSpareStaysInTheLogWhileAZoneIsAway(String delivery) {
        start(Links.DEFAULT.withDelivery(delivery));
        followers.subList(0, 3).forEach(SimulatedNode::kill);
        followers.subList(3, 7).forEach(node -> narrow(node, LOG_BYTES_PER_SECOND * 90 / 100));
        narrow(followers.getLast(), LOG_BYTES_PER_SECOND * 30 / 100);
        Lease lease = cluster.await(db.leases().holdAsync(Duration.ofSeconds(1), _ -> {}));
        run(2 * SECOND);
        run(8 * SECOND);
        assertThat(cluster.world().trace().count(Coverage.MEMORY_COPY_BEGUN)).isZero();
        assertThat(status().mayLoseOne()).as("a node to spare").isTrue();
        assertThat(committed).as("three quarters of the 2,400 that it can take").isGreaterThan(1800);
        assertThat(lease.state()).as("a short lease").isEqualTo(Lease.State.HELD);
        assertThat(cluster.world().trace().count(Coverage.LOG_HELD_FOR_LAST_SPARE))
                .isPositive();
    }

    @Test
    void aSlowLastSpareRejoinsUnderOverload() {
        start(Links.DEFAULT.withDelivery("direct"), 3);
        SimulatedNode joiner = followers.getLast();
        narrow(followers.getFirst(), LOG_BYTES_PER_SECOND * 80 / 100);
        narrow(joiner, LOG_BYTES_PER_SECOND * 60 / 100);
        joiner.kill();
        joiner.start();

        run(10 * SECOND);

        assertThat(joiner.ready()).as("it has rejoined").isTrue();
    }

    /** Two of the four followers take 28% of the load. No calls queue, so they are not waited for until one is needed. */
    @Test
    @KnownBug(journal = "a-failover-waits-for-a-slow-followers-backlog", failsWith = "seconds without a commit")
    void aFailoverIsQuickThoughItNeedsASlowFollower() {
        sizes = Sizes.DEFAULT;
        start(Links.DEFAULT, 5);
        followers
                .subList(2, 4)
                .forEach(node -> node.host().downlink().set(Condition.narrow(LOG_BYTES_PER_SECOND * 28 / 100)));
        run(4 * SECOND);

        leader.kill();
        long killedAt = cluster.world().now();
        Steps steps = new Steps();
        steps.put("rows", with("id", -1L)).quiet();
        cluster.await(db.withTimeout(Duration.ofSeconds(50)).runAsync(steps));

        assertThat((cluster.world().now() - killedAt) / SECOND)
                .as("seconds without a commit")
                .isLessThan(2);
    }

    @Test
    void aCopyThatCannotKeepUpAnywayIsSoonLeftToItself() {
        start(Links.DEFAULT.withDelivery("direct"), 3);
        SimulatedNode joiner = followers.getLast();
        narrow(followers.getFirst(), LOG_BYTES_PER_SECOND * 80 / 100);
        joiner.host().downlink().set(Condition.narrow(LOG_BYTES_PER_SECOND * 10 / 100));
        joiner.kill();
        joiner.start();

        run(30 * SECOND);

        assertThat(committed)
                .as("two thirds of the 23,900 that the majority can take")
                .isGreaterThan(16_000);
    }

    @Test
    void aLastSpareThatCannotKeepUpAnywayCostsAnOverloadNothing() {
        start(Links.DEFAULT.withDelivery("direct"));
        followers.forEach(node -> narrow(node, LOG_BYTES_PER_SECOND * 80 / 100));
        followers.subList(0, 4).forEach(node -> narrow(node, LOG_BYTES_PER_SECOND * 5 / 100));
        run(4 * SECOND);
        run(2 * SECOND);
        assertThat(committed)
                .as("95 in 100 of the 1,590 that the majority can take")
                .isGreaterThan(1510);
    }

    private void expectANodeToSpareUnderOverload(int slowPercent) {
        start(Links.DEFAULT.withDelivery("direct"));
        followers.forEach(node -> narrow(node, LOG_BYTES_PER_SECOND * 80 / 100));
        followers.subList(0, 4).forEach(node -> narrow(node, LOG_BYTES_PER_SECOND * slowPercent / 100));

        run(5 * SECOND);

        assertThat(status().mayLoseOne()).as("a node to spare").isTrue();
    }

    @Test
    void theLoadChoosesTheDelivery() {
        start(Links.DEFAULT.withAllowance(4 * LOG_BYTES_PER_SECOND));
        run(SECOND);
        assertThat(deliveries).containsExactly("rotating");

        for (int i = 0; i < 100; i++) {
            write();
            cluster.runFor(10 * MILLISECOND);
        }
        assertThat(status().links().delivery()).isEqualTo("direct");
    }

    @Test
    void aLongerPathIsNotTakenForANarrowerOne() {
        start(Links.DEFAULT);
        cluster.nodes().forEach(node -> node.host().uplink().set(Condition.delayed(7 * MILLISECOND)));

        run(3 * SECOND);

        assertThat(committed).as("all but those that are still on their way").isGreaterThan(2960);
        assertThat(slowestCall).isLessThan(50 * MILLISECOND);
    }

    @Test
    void aPauseOfTheFollowersIsNotTakenForANarrowLink() {
        start(Links.DEFAULT);
        followers.forEach(SimulatedNode::pause);
        run(150 * MILLISECOND);
        followers.forEach(SimulatedNode::resume);
        run(30 * MILLISECOND);

        run(SECOND);

        assertThat(slowestCall).isLessThan(5 * MILLISECOND);
        assertThat(status().links().delivery()).isEqualTo("direct");
    }

    /** Processors that cannot keep up with a bulk load look like this. */
    @Test
    void aQueueThatHasPassedIsSoonForgotten() {
        start(Links.DEFAULT);
        followers.forEach(node -> node.host().downlink().set(Condition.narrow(LOG_BYTES_PER_SECOND / 2)));
        run(3 * SECOND);
        assertThat(deliveries).contains("rotating");
        followers.forEach(node -> node.host().downlink().set(Condition.delayed(0)));
        run(3 * SECOND);

        run(SECOND);

        assertThat(deliveries).containsExactly("direct");
    }

    @Test
    void aLeadersNarrowLinkIsTriedEverMoreSeldom() {
        start(Links.DEFAULT);
        leader.host().uplink().set(Condition.narrow(4 * LOG_BYTES_PER_SECOND));
        List<Integer> pauses = new ArrayList<>();
        for (int second = 0, lastTry = 0; second < 25; second++) {
            run(SECOND);
            if (deliveries.contains("direct")) {
                pauses.add(second - lastTry);
                lastTry = second;
            }
        }
        pauses.removeIf(seconds -> seconds < 2);

        assertThat(pauses).hasSizeBetween(2, 3).isSorted().doesNotHaveDuplicates();
        assertThat(committed).isGreaterThan(990);
    }

    /** The pause makes the leader patient, and each commit that then waits for a relay must not make it more so. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
    void commitsGoOnDirectlyWhenEveryRelayFailsJustAfterAPause(long order) {
        seed = order;
        start(Links.DEFAULT.withDelivery("rotating"));
        followers.forEach(SimulatedNode::pause);
        run(350 * MILLISECOND);
        followers.forEach(SimulatedNode::resume);
        run(2 * MILLISECOND);
        rowBytes = 4 * ROW_BYTES;
        followers.forEach(one -> followers.forEach(other -> cluster.network().cut(one.host(), other.host())));
        run(SECOND);

        run(3 * SECOND);

        assertThat(committed).isGreaterThan(2980);
        assertThat(slowestCall).isLessThan(15 * MILLISECOND);
    }

    /** Each follower can send a little less than the log, so no single source could ever finish. */
    @Test
    void aRestartedNodeDrawsOnSeveralFollowersAndNeedsOneCopy() {
        start(Links.DEFAULT);
        run(SECOND);
        SimulatedNode joiner = followers.getLast();
        followers
                .subList(0, 7)
                .forEach(node -> node.host().uplink().set(Condition.narrow(LOG_BYTES_PER_SECOND * 9 / 10)));
        joiner.kill();
        joiner.start();

        run(4 * SECOND);

        assertThat(joiner.ready()).isTrue();
        assertThat(cluster.world().trace().count(Coverage.MEMORY_COPY_BEGUN)).isOne();
        assertThat(cluster.verify().flawless()).isTrue();
    }

    /** The slow source alone would need 10 s for its half of the 40 MB, and both together need 4 s for all. */
    @Test
    void aCopyGoesAtThePaceOfItsSourcesTogether() {
        rowBytes = 4 * ROW_BYTES;
        sizes = new Sizes(
                16 << 20,
                64 << 10,
                1 << 20,
                sizes.diskLogBytes(),
                sizes.tableFlushBytes(),
                sizes.checkpointBytesPerSecond());
        start(Links.DEFAULT, 4);
        run(SECOND);
        rowBytes = 10;
        firstRow = ROWS;
        followers.get(0).host().uplink().set(Condition.narrow(8_000_000));
        followers.get(1).host().uplink().set(Condition.narrow(2_000_000));
        SimulatedNode joiner = followers.getLast();
        joiner.kill();
        joiner.start();
        int tenths = 0;
        for (; tenths < 150 && !joiner.ready(); tenths++) {
            run(SECOND / 10);
        }
        assertThat(tenths).as("tenths of a second until it is ready").isLessThan(60);
        assertThat(cluster.world().trace().count(Coverage.MEMORY_COPY_BEGUN)).isOne();
        assertThat(cluster.verify().flawless()).isTrue();
    }

    /** Two sources are slow, so the other two have sent all their rows when they lose their seats. They still answer pulls. */
    @Test
    void aCopyEndsThoughTheSourcesOfItsFinishedStripesLoseTheirSeats() {
        // A stripe is larger than what a source sends ahead, and too small to be given a quicker source.
        rowBytes = 3 * ROW_BYTES;
        start(Links.DEFAULT, 6);
        run(SECOND);
        rowBytes = 10;
        SimulatedNode joiner = followers.getLast();
        List<SimulatedNode> removed = followers.subList(2, 4);
        followers.subList(0, 2).forEach(node -> node.host().uplink().set(Condition.narrow(LOG_BYTES_PER_SECOND / 2)));
        joiner.kill();
        joiner.start();
        cluster.runFor(SECOND);
        assertThat(cluster.world().trace().count(Coverage.MEMORY_COPY_STRIPED)).isPositive();

        var change = cluster.changeSeats(leader, cluster.nodesExcept(removed));
        assertThat(cluster.await(change).done()).isTrue();
        assertThat(joiner.ready()).isFalse();
        run(SECOND);

        cluster.awaitReady(List.of(joiner));
        assertThat(cluster.world().trace().count(Coverage.MEMORY_COPY_BEGUN)).isOne();
    }

    private void start(Links links) {
        start(links, 9);
    }

    private void start(Links links, int seats) {
        cluster = SimulatedCluster.start(seed, seats, node -> settings(node.with(links)));
        db = cluster.connect();
        cluster.await(db.tables()
                .createAsync(TableBuilder.memoryTable("rows")
                        .key("id", ColumnType.INT64)
                        .column("filler", ColumnType.BYTES)
                        .build()));
        leader = cluster.awaitLeader();
        followers = cluster.nodesExcept(List.of(leader));
        run(SECOND);
    }

    private NodeSettings settings(ClusterSettings node) {
        return new NodeSettings(node.with(sizes), EngineSettings.DEFAULT);
    }

    private static void narrow(SimulatedNode node, long bytesPerSecond) {
        node.host().uplink().set(Condition.narrow(bytesPerSecond));
        node.host().downlink().set(Condition.narrow(bytesPerSecond));
    }

    private ClusterStatus status() {
        return leader.node().cluster().status();
    }

    /** Begins the figures afresh. */
    private void run(long duration) {
        committed = 0;
        slowestCall = 0;
        longestQueue = 0;
        deliveries.clear();
        for (long millis = 0; millis < duration / MILLISECOND; millis++) {
            if (openCalls < MOST_OPEN_CALLS) {
                write();
            }
            cluster.runFor(MILLISECOND);
            longestQueue = Math.max(
                    longestQueue,
                    status().memory().lastIndex() - status().memory().commitIndex());
            if (millis % 100 == 0) {
                assertThat(cluster.findLeader()).contains(leader);
                deliveries.add(status().links().delivery());
            }
        }
    }

    private void write() {
        Steps steps = new Steps();
        steps.put("rows", with("id", firstRow + calls++ % ROWS).and("filler", new byte[rowBytes]))
                .quiet();
        long begun = cluster.world().now();
        openCalls++;
        var _ = db.runAsync(steps).whenComplete((_, failure) -> {
            openCalls--;
            committed += failure == null ? 1 : 0;
            slowestCall = Math.max(slowestCall, cluster.world().now() - begun);
        });
    }
}
