package io.twinlog.simulation;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.5 let a copy vote with its source, so a verdict that its folders remember may be against the right seat. */
class OldVerdictTest extends TamperedCluster {
    @Test
    void itTakesNoDiskAtTheMigration() {
        SimulatedNode.Life judge = cluster.awaitLeader().life();
        SimulatedNode right =
                cluster.nodesExcept(List.of(judge.machine(), replica)).getFirst();
        var logs = judge.node().cluster();
        long disk = logs.diskIds().get(right.name());
        right.kill();
        judge.task().deliver(() -> logs.noteOutvoted(right.name(), disk));
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodesExcept(List.of(replica)).forEach(seat -> OldFolders.setLevel(seat, FeatureLevel.RELEASE_0_5));

        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());

        assertThat(right.node().cluster().diskIds().get(right.name()))
                .as("the disk's id")
                .isNotEqualTo(disk);
        assertThat(right.tableDisk().kept()).as("disks given up").isEmpty();
    }
}
