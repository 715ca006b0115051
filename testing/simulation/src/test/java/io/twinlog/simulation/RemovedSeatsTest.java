package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.Coverage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A seat that has been removed is never needed again. */
class RemovedSeatsTest {
    /** The power cut takes the new configuration from the tables, so that only the log has it. */
    @ParameterizedTest
    @CsvSource({"1,3,1", "2,3,1", "3,3,1", "1,2,1", "1,5,2", "1,5,3"})
    void aPowerCutJustAfterTheRemovalLeavesNobodyWaitingForIt(long seed, int before, int after) {
        try (SimulatedCluster cluster = SimulatedCluster.start(seed, before)) {
            Twinlog db = connectAndCreateTables(cluster);
            cluster.await(increment(db, "a", DISK));
            List<SimulatedNode> kept = cluster.nodes().subList(before - after, before);
            assertThat(cluster.await(cluster.changeSeats(kept.getFirst(), kept)).done())
                    .isTrue();

            cluster.nodes().forEach(SimulatedNode::cutPower);
            for (SimulatedNode node : kept) {
                NodeSettings was = node.settings();
                node.setSettings(new NodeSettings(was.cluster().withSeats(SimulatedCluster.seats(kept)), was.engine()));
                node.start();
            }

            cluster.awaitReady(kept);
            assertThat(cluster.await(count(cluster.connect(), "a", DISK))).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSeatThatWasReplacedWhileDeadReturnsWithoutAFailover(long seed) {
        try (SimulatedCluster cluster = SimulatedCluster.start(seed, 3)) {
            SimulatedNode leader = cluster.awaitLeader();
            SimulatedNode dead = cluster.nodesExcept(List.of(leader)).getFirst();
            dead.kill();
            cluster.addJoiner(cluster.nodesExcept(List.of(dead))).start();
            assertThat(cluster.await(cluster.changeSeats(leader, cluster.nodesExcept(List.of(dead))))
                            .done())
                    .isTrue();
            long term = leader.node().cluster().status().disk().term();

            dead.start();
            cluster.runFor(15 * SECOND);
            assertThat(cluster.await(cluster.changeSeats(leader, cluster.nodes()))
                            .done())
                    .isTrue();
            cluster.awaitReady(cluster.nodes());

            assertThat(leader.node().cluster().status().disk().term()).isEqualTo(term);
        }
    }

    @Test
    void theFirstNodeToReturnNamesThePresentSeats() {
        // A power cut does not always take the new configuration from the tables.
        LongStream.range(0, 20).forEach(RemovedSeatsTest::expectThePresentSeatsFromALoneNode);
    }

    private static void expectThePresentSeatsFromALoneNode(long seed) {
        try (SimulatedCluster cluster = SimulatedCluster.start(seed, 5)) {
            List<SimulatedNode> kept = cluster.nodes().subList(2, 5);
            cluster.await(cluster.changeSeats(kept.getFirst(), kept));
            cluster.nodes().forEach(SimulatedNode::cutPower);

            kept.getFirst().start();
            cluster.runFor(3 * SECOND);

            assertThat(kept.getFirst().node().cluster().seats())
                    .as("the seats that the first node names")
                    .isEqualTo(SimulatedCluster.seats(kept));
        }
    }

    @Test
    void aLoneNodeNamesNoChangeThatNeverCommitted() {
        try (SimulatedCluster cluster = SimulatedCluster.start(Long.getLong("seed", 1), 3)) {
            List<SimulatedNode> founders = List.copyOf(cluster.nodes());
            SimulatedNode leader = cluster.awaitLeader();
            cluster.addJoiner(founders).start();
            cluster.world().trace().onMark(Coverage.SEATS_CHANGE_BEGUN, () -> cluster.isolate(List.of(leader)));
            var _ = cluster.changeSeats(leader, cluster.nodes());
            cluster.await("the proposal", () -> cluster.world().trace().count(Coverage.SEATS_CHANGE_BEGUN) > 0);
            cluster.runFor(SECOND);

            leader.kill();
            leader.start();
            cluster.runFor(3 * SECOND);

            assertThat(cluster.awaitLeader().node().cluster().seats()).isEqualTo(SimulatedCluster.seats(founders));
            assertThat(leader.node().cluster().seats())
                    .as("the seats that it names")
                    .isEqualTo(SimulatedCluster.seats(founders));
            ClusterStatus status = leader.node().cluster().status();
            assertThat(status.seats()).hasSameSizeAs(founders);
            assertThat(status.outgoingSeats()).isEmpty();
        }
    }

    @Test
    void aVoterDoesNotInsistOnCopyingFromARemovedSeatInItsRack() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 4, RemovedSeatsTest::withN1InARackOfItsOwn)) {
            Twinlog db = connectAndCreateTables(cluster);
            List<SimulatedNode> kept = cluster.nodes().subList(0, 3);
            assertThat(cluster.await(cluster.changeSeats(kept.getFirst(), kept)).done())
                    .isTrue();
            cluster.runFor(SECOND);
            SimulatedNode behind = cluster.node("n2");
            behind.kill();
            for (int i = 0; i < 200; i++) {
                cluster.await(increment(db, "a", DISK));
                cluster.runFor(20 * MILLISECOND);
            }

            cluster.runFor(3 * SECOND);
            // The only follower that is caught up cannot be the source.
            cluster.network().cut(behind.host(), cluster.node("n3").host());
            behind.start();

            cluster.await("n2 has the disk log", () -> committed(behind) >= committed(kept.getFirst()));
            assertThat(cluster.world().trace().count(Coverage.DISK_COPY_BEGUN)).isPositive();
            assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(200);
        }
    }

    private static long committed(SimulatedNode node) {
        return node.node().cluster().status().disk().commitIndex();
    }

    /** The disk log is kept short, so that a voter that was away needs a checkpoint. */
    private static NodeSettings withN1InARackOfItsOwn(ClusterSettings node) {
        return new NodeSettings(
                node.with(new ClusterSettings.Sizes(1 << 20, 200, 4000, 200, 200, 200 << 20))
                        .with(node.links().inRack(node.name().equals("n1") ? "east" : "west")),
                EngineSettings.DEFAULT);
    }
}
