package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings.Links;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ColumnType;
import io.twinlog.simulation.world.Uplink.Condition;
import io.twinlog.zones.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nine nodes in three zones under an open load of 5 MB a second, from the lock manager's zone. */
class DistantZonesTest {
    private static final long ROUND_TRIP = 10 * MILLISECOND;
    private static final int ROW_BYTES = 5000;

    private final Zones zones = new Zones(3, ROUND_TRIP, ROUND_TRIP / 5);
    private SimulatedCluster cluster;
    private Twinlog db;
    private long slowest;
    private int committed;

    @BeforeEach
    void startTheLoad() {
        start(Links.DEFAULT);
    }

    private void start(Links links) {
        cluster = SimulatedCluster.startInZones(
                Long.getLong("seed", 1),
                9,
                zones,
                node -> new NodeSettings(node.with(links.inRack(node.links().rack())), EngineSettings.DEFAULT));
        db = cluster.connectFrom(cluster.awaitLeader().host().zone(), options -> options);
        cluster.await(db.tables()
                .createAsync(TableBuilder.memoryTable("rows")
                        .key("id", ColumnType.INT64)
                        .column("filler", ColumnType.BYTES)
                        .build()));
        load(SECOND);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aCommitCrossesOnceEachWayAndAnEntryEntersEachZoneOnce() {
        long before = zones.bytesBetween();

        load(SECOND);

        assertThat(committed).isGreaterThan(990);
        assertThat(slowest).as("with the client's own round trip").isLessThan(ROUND_TRIP * 3 / 2);
        assertThat((zones.bytesBetween() - before) / committed).isLessThan(ROW_BYTES * 9 / 4);
    }

    /** The four copies take twice the allowance. */
    @Test
    void soItDoesAtALoadAtWhichFollowersInOneRackWouldTakeTurns() {
        cluster.close();
        start(Links.DEFAULT.withAllowance(2 * 1000L * ROW_BYTES));

        load(SECOND);

        assertThat(delivery()).isEqualTo("direct");
        assertThat(slowest).isLessThan(ROUND_TRIP * 3 / 2);
    }

    @Test
    void theyTakeTurnsOnceTheLeadersLinkProvesToHaveNoMoreThanTheAllowance() {
        cluster.close();
        start(Links.DEFAULT.withAllowance(2 * 1000L * ROW_BYTES));
        cluster.awaitLeader().host().uplink().set(Condition.narrow(2 * 1000L * ROW_BYTES));
        load(SECOND);

        load(SECOND);

        assertThat(delivery()).isEqualTo("rotating");
        assertThat(committed).isGreaterThan(950);
    }

    /** Calls queue, and the copies exceed the allowance. But the links have room, and each relay would add its own stalls. */
    @Test
    void aBacklogDrainsThoughTheFollowersOfTheTwoZonesThatAreLeftStallInTurn() {
        cluster.close();
        start(Links.DEFAULT.withAllowance(2 * 1000L * ROW_BYTES));
        SimulatedNode leader = cluster.awaitLeader();
        int lost = (leader.host().zone() + 1) % 3;
        cluster.nodes().stream().filter(node -> node.host().zone() == lost).forEach(SimulatedNode::kill);
        List<SimulatedNode> left = cluster.nodesExcept(List.of(leader)).stream()
                .filter(SimulatedNode::running)
                .toList();

        for (int turn = 0; turn < 100; turn++) {
            SimulatedNode stalled = left.get(turn % left.size());
            stalled.pause();
            load(40 * MILLISECOND);
            stalled.resume();
            load(5 * MILLISECOND);
        }
        load(100 * MILLISECOND);

        assertThat(slowest).isLessThan(100 * MILLISECOND);
        assertThat(delivery()).isEqualTo("direct");
    }

    /** The majority stands still for 44 ms of every 48, as on hosts that are short of processors. */
    @Test
    void callsDoNotPileUpUnderStallsThatRecur() {
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(cluster.awaitLeader()));

        for (int turn = 0; turn < 60; turn++) {
            followers.forEach(SimulatedNode::pause);
            load(44 * MILLISECOND);
            followers.forEach(SimulatedNode::resume);
            load(4 * MILLISECOND);
        }
        load(30 * MILLISECOND);

        assertThat(slowest).isLessThan(70 * MILLISECOND);
    }

    private String delivery() {
        return cluster.awaitLeader().node().cluster().status().links().delivery();
    }

    /** The rows are all zeros. */
    @Test
    void anOperatorCanHaveWhatCrossesCompressed() {
        cluster.close();
        start(Links.DEFAULT.withDelivery("compressed"));
        long before = zones.bytesBetween();

        load(SECOND);

        assertThat(committed).isGreaterThan(990);
        assertThat((zones.bytesBetween() - before) / committed).isLessThan(ROW_BYTES / 4);
        assertThat(cluster.verify().flawless()).isTrue();
    }

    @Test
    void noFrozenFollowerCostsMoreThanAHopWithinAZone() {
        for (SimulatedNode follower : cluster.nodesExcept(List.of(cluster.awaitLeader()))) {
            follower.pause();
            load(50 * MILLISECOND);
            assertThat(slowest).isLessThan(ROUND_TRIP * 17 / 10);
            follower.resume();
            load(200 * MILLISECOND);
            assertThat(slowest).isLessThan(ROUND_TRIP * 17 / 10);
        }
    }

    /** The read's own way to its node is the same in each case, and no longer than the write's. */
    @Test
    void aCurrentReadAtAnyFollowerCrossesOnceEachWayToo() {
        for (SimulatedNode follower : cluster.nodesExcept(List.of(cluster.awaitLeader()))) {
            Twinlog reader = cluster.connectFrom(
                    follower.host().zone(),
                    options -> options.readFrom(List.of(follower.seat().address())));
            var _ = cluster.await(reader.reads().getAsync("rows", with("id", 0L)));
            List<CompletableFuture<Long>> times = new ArrayList<>();
            for (int read = 0; read < 20; read++) {
                long begun = cluster.world().now();
                times.add(reader.reads()
                        .getAsync("rows", with("id", 0L))
                        .thenApply(_ -> cluster.world().now() - begun));
                load(3 * MILLISECOND);
            }
            assertThat(times).allSatisfy(time -> assertThat(cluster.await(time)).isLessThan(ROUND_TRIP * 17 / 10));
        }
    }

    private void load(long duration) {
        slowest = 0;
        committed = 0;
        for (long millis = 0; millis < duration / MILLISECOND; millis++) {
            Steps steps = new Steps();
            steps.put("rows", with("id", millis).and("filler", new byte[ROW_BYTES]))
                    .quiet();
            long begun = cluster.world().now();
            var _ = db.runAsync(steps).thenRun(() -> {
                committed++;
                slowest = Math.max(slowest, cluster.world().now() - begun);
            });
            cluster.runFor(MILLISECOND);
        }
    }
}
