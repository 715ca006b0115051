package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.protocol.ByteSource;
import org.junit.jupiter.api.Test;

class LogSizeTest {
    private static final long KEPT_BYTES = 64 << 10;

    @Test
    void aRestartedNodeKeepsAsMuchOfTheDiskLogAsBefore() {
        ToyCluster all = new ToyCluster(1, 3);
        all.nodes.forEach(
                node -> node.settings = node.settings.with(node.settings.sizes().withDiskLogBytes(KEPT_BYTES)));
        all.start().world.runFor(30 * SECOND);
        ToyNode restarted = all.followers().getFirst();
        restarted.restart();

        for (int second = 0; second < 30; second++) {
            all.world.runFor(SECOND);
            assertThat(entryBytes(restarted)).isBetween(KEPT_BYTES, KEPT_BYTES * 5 / 4);
        }
        all.expectAgreement(all.nodes);
    }

    private static long entryBytes(ToyNode node) {
        return node.logDisk.rows().subMap(new byte[] {1}, new byte[] {2}).values().stream()
                .mapToLong(value -> RaftCodec.readEntry(new ByteSource(value)).sizeInBytes())
                .sum();
    }
}
