package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import io.twinlog.simulation.world.Disk;
import io.twinlog.simulation.world.Network;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes and clients that have been left behind. */
class CatchUpTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void votersBeyondTheWindowCatchUpWhenNothingCanCommitWithoutThem(int seats) {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, seats, CatchUpTest::withTinyWindow)) {
            Twinlog db = connectAndCreateTables(cluster);
            SimulatedNode leader = cluster.awaitLeader();
            List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
            cluster.isolate(followers.subList(0, seats / 2));
            for (int i = 0; i < 300; i++) {
                cluster.await(increment(db, "a", MEMORY));
            }
            cluster.runFor(SECOND);
            followers.subList(seats / 2, seats - 1).forEach(SimulatedNode::cutPower);
            var uncommitted = increment(db, "a", MEMORY);
            cluster.runFor(SECOND / 100);
            cluster.network().heal();

            assertThat(cluster.await(uncommitted).epoch()).isEqualTo(1);
            assertThat(cluster.await(count(db, "a", MEMORY))).isEqualTo(301);
            assertThat(cluster.world().trace().count(Coverage.MEMORY_COPY_BEGUN))
                    .isPositive();
        }
    }

    @Test
    void aVoterHalfWayThroughACopyStillCountsAsUp() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3, CatchUpTest::withTinyWindow)) {
            Twinlog db = connectAndCreateTables(cluster);
            SimulatedNode leader = cluster.awaitLeader();
            List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
            cluster.isolate(followers.subList(0, 1));
            for (int i = 0; i < 300; i++) {
                cluster.await(increment(db, "row " + i, MEMORY));
            }
            cluster.runFor(SECOND);
            cluster.heal();
            assertThat(cluster.world()
                            .runUntil(() -> cluster.world().trace().count(Coverage.MEMORY_COPY_BEGUN) > 0, SECOND))
                    .isTrue();
            leader.life().peers().setBlocked(Lane.BULK, true);
            followers.getLast().kill();
            followers.getLast().start();
            cluster.runFor(3 * SECOND);
            assertThat(cluster.world().trace().count(Coverage.MEMORY_COPY_ENDED))
                    .isZero();
            leader.life().peers().setBlocked(Lane.BULK, false);

            cluster.awaitReady(cluster.nodes());
            assertThat(cluster.await(count(db, "row 0", MEMORY))).isEqualTo(1);
        }
    }

    @Test
    void aCopyThatBeganAtTheLockManagerMovesToAFollower() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3, CatchUpTest::withTinyWindow)) {
            Twinlog db = connectAndCreateTables(cluster);
            SimulatedNode leader = cluster.awaitLeader();
            List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
            for (int i = 0; i < 3000; i++) {
                cluster.await(increment(db, "row " + i, MEMORY));
            }
            SimulatedNode joiner = followers.getFirst();
            joiner.kill();
            cluster.network().cut(joiner.host(), followers.getLast().host());
            joiner.start();
            cluster.await("a copy", () -> cluster.world().trace().count(Coverage.MEMORY_COPY_BEGUN) > 0);
            cluster.heal();
            cluster.network().setWeather(new Network.Weather(SECOND / 500, 0, 0, 0));

            // Each part from the lock manager waits for a commit.
            assertThat(cluster.world()
                            .runUntil(() -> cluster.world().trace().count(Coverage.MEMORY_COPY_ENDED) > 0, SECOND))
                    .isTrue();
        }
    }

    /** Each part that the lock manager reads costs an entry, which pushes the other copies towards the window's end. */
    @Test
    void manyJoinersAllGetTheirCopiesFromALoneLockManager() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 1, CatchUpTest::withTinyWindow)) {
            Twinlog db = connectAndCreateTables(cluster);
            SimulatedNode founder = cluster.awaitLeader();
            for (int i = 0; i < 3000; i++) {
                cluster.await(increment(db, "row " + i, MEMORY));
            }
            for (int i = 0; i < 8; i++) {
                cluster.addJoiner(List.of(founder)).start();
            }
            var change = cluster.changeSeats(founder, cluster.nodes());

            assertThat(cluster.world().runUntil(change::isDone, 5 * SECOND)).isTrue();
            assertThat(cluster.await(change).done()).isTrue();
            cluster.awaitReady(cluster.nodes());
            founder.kill();
            assertThat(cluster.await(count(db, "row 2999", MEMORY))).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newSeatsFindEachOtherWhenOnlyTheirLogsRememberTheChange(boolean trustDisks) {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 1, trustDisks)) {
            Twinlog db = connectAndCreateTables(cluster);
            SimulatedNode founder = cluster.awaitLeader();
            List<SimulatedNode> joiners =
                    List.of(cluster.addJoiner(List.of(founder)), cluster.addJoiner(List.of(founder)));
            joiners.forEach(SimulatedNode::start);
            cluster.runFor(SECOND);
            List<Disk.Image> tablesBefore =
                    joiners.stream().map(node -> node.tableDisk().image()).toList();
            assertThat(cluster.await(cluster.changeSeats(founder, cluster.nodes()))
                            .done())
                    .isTrue();
            cluster.await(increment(db, "a", DISK));
            cluster.runFor(SECOND);
            cluster.nodes().forEach(SimulatedNode::kill);
            for (int i = 0; i < joiners.size(); i++) {
                joiners.get(i).tableDisk().restore(tablesBefore.get(i));
                joiners.get(i).start();
            }
            if (!trustDisks) {
                cluster.runFor(5 * SECOND);
                assertThat(joiners.getFirst().node().cluster().status().awaitedSeats())
                        .containsExactly(founder.name());
                cluster.await(cluster.declareLost(joiners.getFirst(), List.of(founder)));
            }

            assertThat(cluster.await(count(db, "a", DISK))).isEqualTo(1);
        }
    }

    @Test
    void aConnectedClientOutlivesEverySeatThatItWasToldOf() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3)) {
            Twinlog db = connectAndCreateTables(cluster);
            List<SimulatedNode> old = cluster.nodes();
            SimulatedNode leader = cluster.awaitLeader();
            List<SimulatedNode> next = List.of(leader, cluster.addJoiner(old), cluster.addJoiner(old));
            next.forEach(SimulatedNode::start);
            assertThat(cluster.await(cluster.changeSeats(leader, next)).done()).isTrue();
            cluster.runFor(SECOND);
            old.forEach(SimulatedNode::kill);

            assertThat(cluster.await(increment(db, "a", MEMORY)).epoch()).isEqualTo(1);
        }
    }

    private static NodeSettings withTinyWindow(ClusterSettings node) {
        EngineSettings usual = EngineSettings.DEFAULT;
        int copyPartBytes = 50;
        return new NodeSettings(
                node.with(new Sizes(2000, 200, 4000, 1 << 20, 1 << 20, 1 << 20)),
                new EngineSettings(
                        usual.sharedBytes(),
                        usual.tableBytes(),
                        usual.cacheBytes(),
                        usual.historyBytes(),
                        usual.recentBytes(),
                        usual.pendingBytes(),
                        usual.batchBytes(),
                        copyPartBytes,
                        usual.sessionTimeout(),
                        usual.unlentBytes()));
    }
}
