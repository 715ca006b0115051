package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.simulation.world.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The lock manager and a bare majority die together, just after a disk commit that only they may have. */
class PowerCutTest {
    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 5", "4, 5", "5, 9", "6, 9"})
    void aNodeThatKeptRunningLeadsTheNewEpoch(long seed, int seats) {
        try (SimulatedCluster cluster = SimulatedCluster.start(seed, seats)) {
            Twinlog db = Scripts.connectAndCreateTables(cluster);
            List<SimulatedNode> dying = new ArrayList<>(List.of(cluster.awaitLeader()));
            dying.addAll(cluster.nodesExcept(dying).subList(0, seats / 2));
            cluster.isolate(cluster.nodesExcept(dying));
            cluster.await(increment(db, "row", DISK));
            dying.forEach(SimulatedNode::kill);
            cluster.heal();
            cluster.runFor(2 * SECOND);

            long restarted = cluster.world().now();
            dying.forEach(SimulatedNode::start);
            cluster.await(increment(db, "row", MEMORY));
            assertThat(cluster.world().now() - restarted).isLessThan(SECOND);
            assertThat(cluster.awaitLeader()).isNotIn(dying);
        }
    }

    @Test
    void callsForTheEndedEpochDoNotHoldUpThoseForTheNewOne() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3)) {
            Twinlog db = Scripts.connectAndCreateTables(cluster);
            Twinlog bound =
                    db.inEpoch(cluster.await(increment(db, "row", MEMORY)).epoch());
            cluster.nodes().forEach(SimulatedNode::kill);
            cluster.runFor(SECOND);
            var stale = Stream.generate(() -> increment(bound, "row", MEMORY))
                    .limit(5_000)
                    .toList();
            var fresh = increment(db, "row", MEMORY);
            cluster.network().setWeather(new Network.Weather(SECOND / 100, 0, 0, 0));
            cluster.nodes().forEach(SimulatedNode::start);

            cluster.await("the first refusal", stale.getFirst()::isDone);
            long refused = cluster.world().now();
            long epoch = cluster.await(fresh).epoch();
            assertThat(cluster.world().now() - refused).isLessThan(SECOND / 10);
            assertThat(stale)
                    .allSatisfy(call -> assertThat(call.exceptionNow())
                            .isInstanceOfSatisfying(TwinlogException.class, error -> {
                                assertThat(error.code()).isEqualTo(ErrorCode.WRONG_EPOCH);
                                assertThat(error.epoch()).isEqualTo(epoch);
                            }));
            assertThat(cluster.await(Scripts.count(db, "row", MEMORY))).isOne();
        }
    }
}
