package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.ports.Lane;
import org.junit.jupiter.api.Test;

/** The script that {@code docs/simulator.md} prints. */
class ManualScriptTest {
    @Test
    void aMixedCommitOutlivesItsLockManager() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3)) {
            Twinlog db = connectAndCreateTables(cluster);
            SimulatedNode leader = cluster.awaitLeader();
            leader.life().peers().setBlocked(Lane.MEMORY_LOG, true);
            var mixed = increment(db, "a", MEMORY, DISK);
            cluster.runFor(30 * MILLISECOND); // committed on disk, and not yet published
            leader.kill();
            cluster.await(mixed);
            assertThat(cluster.await(count(db, "a", MEMORY))).isEqualTo(1);
        }
    }
}
