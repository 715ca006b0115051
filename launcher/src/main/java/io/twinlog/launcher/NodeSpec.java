package io.twinlog.launcher;

import java.util.ArrayList;
import java.util.List;

/**
 * How to run one node.
 *
 * @param seat the HOST:PORT at which peers and clients reach it
 * @param prefix a command that runs the node by {@code exec}, such as {@code taskset -c 0,1}
 * @param jvmFlags added after the usual ones, so they win
 * @param flags added to those of {@code twinlog server}; a {@code --seats} here replaces the cluster's list
 */
public record NodeSpec(
        String name,
        String rack,
        String seat,
        String http,
        List<String> prefix,
        List<String> jvmFlags,
        List<String> flags) {

    public NodeSpec {
        prefix = List.copyOf(prefix);
        jvmFlags = List.copyOf(jvmFlags);
        flags = List.copyOf(flags);
    }

    public static NodeSpec of(String name, String rack, String seat, String http) {
        return new NodeSpec(name, rack, seat, http, List.of(), List.of(), List.of());
    }

    /** Nodes n1, n2… on loopback, in up to three racks r1 to r3. Each takes two ports: its seat's, then HTTP. */
    public static List<NodeSpec> onLoopback(int count, int basePort) {
        int rackSize = Math.ceilDiv(count, 3);
        List<NodeSpec> nodes = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int port = basePort + 2 * i;
            nodes.add(of("n" + (i + 1), "r" + (i / rackSize + 1), "127.0.0.1:" + port, "127.0.0.1:" + (port + 1)));
        }
        return nodes;
    }

    /** The same, on ports that are free now. */
    public static List<NodeSpec> onLoopback(int count) {
        return onLoopback(count, FreePorts.find(2 * count));
    }

    public NodeSpec withPrefix(List<String> command) {
        return new NodeSpec(name, rack, seat, http, command, jvmFlags, flags);
    }

    /** Whether it has cores of its own, which may be others than this process has. */
    boolean isPinned() {
        return prefix.contains("taskset");
    }

    public NodeSpec withJvmFlags(List<String> newFlags) {
        return new NodeSpec(name, rack, seat, http, prefix, newFlags, flags);
    }

    public NodeSpec withFlags(List<String> newFlags) {
        return new NodeSpec(name, rack, seat, http, prefix, jvmFlags, newFlags);
    }
}
