package io.twinlog.peers;

import io.twinlog.bench.claim.ClaimStore;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.launcher.FreePorts;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Starts the {@link JraftServer}s: SOFAJRaft with its log in memory, and up to 256 claims in an entry. */
final class Jraft {
    private static final int BATCH = 256;
    private static final int CONNECTIONS_PER_BROKER = 4;
    private static final long HEAP_BYTES_PER_DEVICE = 2 << 10;

    private Jraft() {}

    static ClaimStore start(Servers servers, int nodes, LoadOptions options) {
        int firstPort = FreePorts.find(2 * nodes);
        servers.startJvms(
                JraftServer.class,
                nodes,
                firstPort,
                options.devices * HEAP_BYTES_PER_DEVICE,
                List.of("-XX:+UseG1GC"),
                List.of());
        List<Integer> leader = new ArrayList<>();
        servers.await(() -> IntStream.range(0, nodes)
                .map(node -> FramedClaims.port(firstPort, node))
                .filter(FramedClaims::answers)
                .anyMatch(leader::add));
        return new FramedClaims(servers, leader, options.brokers, CONNECTIONS_PER_BROKER, BATCH);
    }
}
