package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Lane;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeposedReadsTest extends EngineScenario {
    private final long[] acknowledged = new long[8];

    private void keepCounting(int writer) {
        var _ = increment(db, numbered(writer), DISK).thenRun(() -> {
            acknowledged[writer]++;
            // Writers in step would publish together, and leave no moment between two publishes.
            cluster.world().after(cluster.world().dice().between(1, MILLISECOND), () -> keepCounting(writer));
        });
    }

    /** It is cut off with one publish that it must take back, and an earlier one that its table store will never get. */
    @Test
    void aLockManagerThatIsCutOffUnderDiskWritesServesStaleDiskRows() {
        for (int writer = 0; writer < acknowledged.length; writer++) {
            keepCounting(writer);
        }
        SimulatedNode manager = silenceBetweenTwoPublishes();
        MemoryState memory = manager.node().engine().memory();
        DiskState disk = manager.node().disk();
        long published = memory.tail().publishedDiskIndex();

        cluster.nodesExcept(List.of(manager)).forEach(SimulatedNode::pause);
        cluster.runFor(3 * SECOND);

        assertThat(memory.tail().publishedDiskIndex()).isStrictlyBetween(disk.settledThrough(), published);
        for (int writer = 0; writer < acknowledged.length; writer++) {
            long count = await(on(manager).staleReads().getAsync(DISK, id(numbered(writer))))
                    .orElseThrow()
                    .getLong("count");
            assertThat(count).isEqualTo(acknowledged[writer]);
        }
    }

    /** What is already on its way still arrives, so it takes a few tries. They may move the lead. */
    private SimulatedNode silenceBetweenTwoPublishes() {
        for (int tries = 0; tries < 500; tries++) {
            cluster.runFor(10 * MILLISECOND + tries * MILLISECOND / 50);
            SimulatedNode manager = manager();
            setSilent(manager, true);
            cluster.runFor(20 * MILLISECOND);
            MemoryState memory = manager.node().engine().memory();
            long committed = memory.committed().publishedDiskIndex();
            if (manager.node().disk().settledThrough() < committed
                    && committed < memory.tail().publishedDiskIndex()) {
                return manager;
            }
            setSilent(manager, false);
        }
        throw new AssertionError("it was never silenced at the right moment");
    }

    private static void setSilent(SimulatedNode node, boolean silent) {
        Stream.of(Lane.values()).forEach(lane -> node.life().peers().setBlocked(lane, silent));
    }
}
