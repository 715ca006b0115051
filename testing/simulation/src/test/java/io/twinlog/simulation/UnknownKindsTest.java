package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.cluster.roles.Cluster;
import io.twinlog.ports.Lane;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node does with something of a later release that was wrongly let past the feature level. */
class UnknownKindsTest {
    private static final byte[] UNKNOWN = {99, 0, 0, 0, 0, 0, 0, 0, 0};

    @Test
    void anUnknownQuestionIsDropped() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3)) {
            Twinlog db = connectAndCreateTables(cluster);
            SimulatedNode asked = cluster.awaitLeader();
            SimulatedNode.Life asker =
                    cluster.nodesExcept(List.of(asked)).getFirst().life();
            asker.task().deliver(() -> asker.node().cluster().send(asked.host().address(), Lane.CONTROL, UNKNOWN));
            cluster.runFor(SECOND);

            assertThat(cluster.nodes()).allMatch(SimulatedNode::ready);
            cluster.await(increment(db, "a", MEMORY, DISK));
        }
    }

    @Test
    void anUnknownDiskEntryHaltsANodeWhichStaysToSayWhy() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3)) {
            connectAndCreateTables(cluster);
            SimulatedNode.Life leader = cluster.awaitLeader().life();
            leader.task().deliver(() -> leader.node().cluster().proposeDisk(UNKNOWN));
            cluster.runFor(5 * SECOND);

            expectHalted(leader.machine(), "disk");
        }
    }

    @Test
    void anUnknownMemoryEntryHaltsANodeWhichStaysToSayWhy() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3)) {
            connectAndCreateTables(cluster);
            cluster.runFor(SECOND);
            SimulatedNode leader = cluster.awaitLeader();
            Cluster logs = leader.node().cluster();
            long before = logs.lastMemoryIndex();
            leader.life().task().deliver(() -> logs.proposeMemory(ByteBuffer.wrap(UNKNOWN)));
            cluster.world().runUntil(() -> logs.lastMemoryIndex() > before, SECOND);
            // It stands for a later release, so it must not meet the entry itself.
            leader.pause();
            cluster.runFor(5 * SECOND);

            List<SimulatedNode> others = cluster.nodesExcept(List.of(leader));
            assertThat(others).noneMatch(SimulatedNode::ready).anySatisfy(node -> expectHalted(node, "memory"));
        }
    }

    private static void expectHalted(SimulatedNode node, String log) {
        assertThat(node.running()).isTrue();
        assertThat(node.ready()).isFalse();
        assertThat(node.node().engine().isWhole()).isFalse();
        assertThat(node.node().cluster().whyUnavailable()).contains("of the " + log + " log");
    }
}
