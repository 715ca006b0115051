package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.ports.Coverage;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowFollowerTest {
    @Test
    void takesEntriesNoFasterThanItAppliesThem() {
        ToyCluster all = new ToyCluster(1, 3);
        for (ToyNode node : all.nodes) {
            node.settings = node.settings.with(node.settings.sizes().withWindowBytes(2 << 20));
            node.start();
        }
        all.awaitReady(all.nodes);
        ToyNode slow = all.followers().getFirst();
        slow.task.setLongestWakeUp(5 * MILLISECOND);
        all.isolate(List.of(slow));
        all.world.runFor(100 * SECOND);
        all.network.heal();

        long mostUnapplied = 0;
        for (int i = 0; i < 5000; i++) {
            all.world.runFor(MILLISECOND);
            ClusterStatus.Log log = slow.cluster.status().memory();
            mostUnapplied = Math.max(mostUnapplied, log.lastIndex() - log.appliedIndex());
        }
        assertThat(all.world.trace().count(Coverage.MEMORY_COPY_BEGUN)).isZero();
        assertThat(mostUnapplied).as("of 5,000 entries that it missed").isBetween(1L, 300L);
        all.expectAgreement(all.nodes);
    }
}
