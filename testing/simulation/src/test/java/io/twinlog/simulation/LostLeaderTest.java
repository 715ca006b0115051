package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.ports.Coverage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that is declared lost while the others still hold its last report. */
class LostLeaderTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10})
    void theLastReportOfADeadLeaderCostsNoDiskItsVote(int millisAfterTheirStart) {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3)) {
            Twinlog db = connectAndCreateTables(cluster);
            cluster.await(increment(db, "a", DISK));
            cluster.runFor(SECOND);
            SimulatedNode leader = cluster.awaitLeader();
            List<SimulatedNode> others = cluster.nodesExcept(List.of(leader));
            others.forEach(SimulatedNode::cutPower);
            others.forEach(SimulatedNode::start);
            cluster.runFor(millisAfterTheirStart * MILLISECOND);
            leader.cutPower();

            var order = cluster.await(cluster.declareLost(others.getFirst(), List.of(leader)));

            assertThat(cluster.world().trace().count(Coverage.DISK_VOTE_GIVEN_UP))
                    .isZero();
            assertThat(order.done()).as(order.message()).isTrue();
            assertThat(cluster.await(count(db, "a", DISK))).isOne();
        }
    }
}
