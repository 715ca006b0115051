package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.port.Lane;
import io.twinlog.core.state.MemoryState;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeposedReadsTest extends EngineScenario {
    @Test
    void aLockManagerThatIsCutOffAfterAPublishServesStaleDiskRows() {
        run(steps -> steps.put(DISK, row("old", 1)));
        cluster.runFor(SECOND);
        SimulatedNode manager = manager();
        run(steps -> steps.put(DISK, row("unsettled", 2)));
        MemoryState memory = manager.node().engine().memory();
        long published = memory.tail().publishedDiskIndex();
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, true);
        var _ = db.runAsync(steps(steps -> steps.put(DISK, row("unsettled", 3))));
        cluster.await("the next commit is published", () -> memory.tail().publishedDiskIndex() > published);

        cluster.nodesExcept(List.of(manager)).forEach(SimulatedNode::pause);
        cluster.runFor(3 * SECOND);

        assertThat(memory.tail().publishedDiskIndex()).isEqualTo(published);
        assertThat(await(on(manager).staleReads().getAsync(DISK, id("old")))
                        .orElseThrow()
                        .getLong("count"))
                .isOne();
        assertThat(await(on(manager).staleReads().getAsync(DISK, id("unsettled")))
                        .orElseThrow()
                        .getLong("count"))
                .isEqualTo(2);
    }
}
