package io.twinlog.tools;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.SecurityStatus;
import io.twinlog.server.security.Credential;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoppedWritesTest {
    @Test
    void theLockManagersStatusSaysThatNothingCanCommitOnDisk() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3)) {
            SimulatedNode manager = cluster.awaitLeader();
            cluster.awaitReady(cluster.nodes());
            assertThat(statusOf(manager).waitingFor()).isEmpty();

            cluster.nodes().stream()
                    .filter(node -> !node.equals(manager))
                    .forEach(node -> node.logDisk().setFull(true));
            var _ = cluster.connect().tables().createAsync(Credential.TABLE);
            cluster.runFor(5 * SECOND);

            assertThat(statusOf(manager).ready()).isTrue();
            assertThat(statusOf(manager).waitingFor()).startsWith("nothing can commit on disk, because the disks of");
        }
    }

    private static NodeStatus statusOf(SimulatedNode node) {
        return NodeStatus.of(node.node(), new SecurityStatus(null, false, "", Map.of()), null, null);
    }
}
