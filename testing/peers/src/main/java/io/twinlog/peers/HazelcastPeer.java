package io.twinlog.peers;

import io.twinlog.bench.claim.ClaimStore;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.launcher.FreePorts;
import java.util.List;
import java.util.stream.IntStream;

/** Starts the {@link HazelcastMember}s. Each broker sends its claims to one of them, up to 2,048 at a time. */
final class HazelcastPeer {
    private static final int BATCH = 2048;
    private static final int CONNECTIONS_PER_BROKER = 2;
    private static final long HEAP_BYTES_PER_DEVICE = 1536;

    /** Hazelcast asks for this access to the JDK, and is slower without it. */
    private static final List<String> JVM_FLAGS = List.of(
            "-XX:+UseParallelGC",
            "--add-modules=java.se",
            "--add-exports=java.base/jdk.internal.ref=ALL-UNNAMED",
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "--add-opens=java.management/sun.management=ALL-UNNAMED",
            "--add-opens=jdk.management/com.sun.management.internal=ALL-UNNAMED");

    private HazelcastPeer() {}

    static ClaimStore start(Servers servers, int nodes, LoadOptions options) {
        int firstPort = FreePorts.find(2 * nodes);
        servers.startJvms(
                HazelcastMember.class, nodes, firstPort, options.devices * HEAP_BYTES_PER_DEVICE, JVM_FLAGS, List.of());
        List<Integer> ports = IntStream.range(0, nodes)
                .mapToObj(node -> FramedClaims.port(firstPort, node))
                .toList();
        servers.await(() -> ports.stream().allMatch(FramedClaims::answers));
        return new FramedClaims(servers, ports, options.brokers, CONNECTIONS_PER_BROKER, BATCH);
    }
}
