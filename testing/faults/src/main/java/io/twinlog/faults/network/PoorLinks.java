package io.twinlog.faults.network;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes what a node sends slow or scarce, for clients too. It uses only the token bucket of tc, since many kernels are built
 * without netem.
 */
public final class PoorLinks {
    private static final int CROWDED_MEGABITS = 200;

    /** Linux doubles the send buffer that is asked for, and this is within its usual limit. */
    private static final int CROWD_BUFFER_BYTES = 200_000;

    /** A sender that has filled its buffer is woken when half of it has left, so on average three quarters are queued. */
    private static final int QUEUED_BY_EACH_BYTES = 2 * CROWD_BUFFER_BYTES * 3 / 4;

    private final PrivateNetwork network;
    private final Set<String> shaped = new HashSet<>();
    private final List<Process> crowd = new ArrayList<>();

    PoorLinks(PrivateNetwork network) {
        this.network = network;
    }

    public void narrow(String node, int megabits) {
        shape(node, megabits, 50);
    }

    /** Other traffic keeps a queue of about this length standing on the node's link. Nothing is lost. */
    public void delay(String node, int millis) {
        shape(node, CROWDED_MEGABITS, 10 * millis);
        long queueBytes = CROWDED_MEGABITS * 1000L / 8 * millis;
        String sink =
                "UDP4-SENDTO:%s:9,sndbuf=%d".formatted(network.addressOf(PrivateNetwork.CLIENTS), CROWD_BUFFER_BYTES);
        for (long queued = 0; queued < queueBytes; queued += QUEUED_BY_EACH_BYTES) {
            crowd.add(
                    Commands.start(network.prefixFor(node), List.of("socat", "-u", "-b", "60000", "/dev/zero", sink)));
        }
    }

    private void shape(String node, int megabits, int longestQueueMillis) {
        tc(
                node,
                "qdisc replace dev %s root tbf rate %dmbit burst 128k latency %dms"
                        .formatted(PrivateNetwork.DEVICE, megabits, longestQueueMillis));
        shaped.add(node);
    }

    void endTraffic() {
        crowd.forEach(Process::destroyForcibly);
        crowd.clear();
    }

    void removeAll() {
        endTraffic();
        shaped.forEach(node -> tc(node, "qdisc delete dev " + PrivateNetwork.DEVICE + " root"));
        shaped.clear();
    }

    private void tc(String node, String line) {
        Commands.run(network.prefixFor(node), List.of("tc", "-batch", "-"), List.of(line));
    }
}
