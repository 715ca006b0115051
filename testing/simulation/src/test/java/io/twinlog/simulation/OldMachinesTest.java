package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.core.cluster.ForeignFolderException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines return with folders from before the cluster grew or moved, while the intact seats run out of their reach. */
class OldMachinesTest {
    private SimulatedCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    @KnownBug(journal = "restored-founder-overrules-the-majority", failsWith = "that the intact majority holds")
    void aFounderThatIsDeclaredRestoredGivesWayToTheIntactMajority() {
        SimulatedNode founder = growAndPutTheFounderBack(1);
        OldCopies.flag(founder, true);
        founder.start();
        OldCopies.flag(founder, false);
        cluster.runFor(10 * SECOND);

        healAndRestartIfItExits(founder);

        assertThat(read("a", DISK))
                .as("the count that the intact majority holds")
                .isEqualTo(2);
        assertThat(read("a", MEMORY)).isEqualTo(2);
        cluster.awaitReady(cluster.nodes());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theMemoryRowsOfAFounderThatServedAloneDoNotOutliveTheNextReset(long seed) {
        SimulatedNode founder = growAndPutTheFounderBack(seed);
        List<SimulatedNode> added = cluster.nodesExcept(List.of(founder));
        founder.start();
        cluster.awaitReady(List.of(founder));
        cluster.await(increment(cluster.connect(), "alone", MEMORY));
        long epoch = founder.node().cluster().status().epoch();
        assertThat(added).allMatch(node -> node.node().cluster().status().epoch() == epoch - 1);

        healAndRestartIfItExits(founder);

        assertThat(founder.ready()).as("the founder has rejoined").isTrue();
        added.forEach(SimulatedNode::kill);
        added.forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        assertThat(founder.node().cluster().status().epoch()).isEqualTo(epoch);
        assertThat(read("alone", MEMORY)).isZero();
        assertThat(read("a", DISK)).isEqualTo(2);
    }

    @Test
    @KnownBug(journal = "folders-left-on-the-old-machines", failsWith = "the count after the move back")
    void foldersThatAMajorityLeftOnItsOldMachinesLoseNoCommit() {
        start(1, 3);
        List<SimulatedNode> moved = cluster.nodes().subList(0, 2);
        moved.forEach(SimulatedNode::kill);
        List<Runnable> oldMachines =
                moved.stream().map(OldMachinesTest::leaveMachine).toList();
        moved.forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        cluster.await(increment(cluster.connect(), "a", DISK));
        cluster.runFor(SECOND);
        moved.forEach(SimulatedNode::kill);
        cluster.isolate(moved);
        cluster.runFor(SECOND);

        oldMachines.forEach(Runnable::run);
        moved.forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);

        if (moved.stream().noneMatch(SimulatedNode::ready)) {
            cluster.heal();
        }
        assertThat(read("a", DISK)).as("the count after the move back").isEqualTo(2);
    }

    private void start(long seed, int seats) {
        cluster = SimulatedCluster.start(seed, seats);
        cluster.await(increment(connectAndCreateTables(cluster), "a", DISK, MEMORY));
        cluster.runFor(SECOND);
    }

    /** Leaves the founder stopped and cut off, with a folder that lacks the second commit. */
    private SimulatedNode growAndPutTheFounderBack(long seed) {
        start(seed, 1);
        SimulatedNode founder = cluster.nodes().getFirst();
        Runnable snapshot = OldCopies.take(founder);
        cluster.addJoiner(cluster.nodes()).start();
        cluster.addJoiner(cluster.nodes()).start();
        assertThat(cluster.await(cluster.changeSeats(founder, cluster.nodes())).done())
                .isTrue();
        cluster.awaitReady(cluster.nodes());
        cluster.await(increment(cluster.connect(), "a", DISK, MEMORY));
        founder.cutPower();
        cluster.isolate(List.of(founder));
        cluster.runFor(2 * SECOND);
        snapshot.run();
        return founder;
    }

    private void healAndRestartIfItExits(SimulatedNode founder) {
        cluster.heal();
        try {
            cluster.runFor(15 * SECOND);
        } catch (ForeignFolderException exit) {
            assertThat(exit).hasMessageContaining("forked");
            founder.kill();
            cluster.runFor(SECOND);
            founder.start();
            cluster.runFor(15 * SECOND);
        }
    }

    /** The next machine has no count of flushes. Returns what moves the node back to the folder and count that it left. */
    private static Runnable leaveMachine(SimulatedNode node) {
        Runnable folder = OldCopies.take(node);
        byte[] flushes = node.host().tally().read();
        node.cutPower();
        return () -> {
            folder.run();
            node.host().tally().write(flushes);
        };
    }

    private long read(String id, String table) {
        return cluster.await(count(cluster.connect(), id, table));
    }
}
