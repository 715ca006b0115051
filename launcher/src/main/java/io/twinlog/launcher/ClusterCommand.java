package io.twinlog.launcher;

import io.twinlog.cluster.Seat;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twinlog cluster}. */
@Command(name = "cluster", description = "Runs a cluster on this machine, each node as its own process.")
public final class ClusterCommand {
    private static final int DEFAULT_NODES = 3;

    private final PrintWriter out = new PrintWriter(System.out, true, System.out.charset());

    /** The cluster that a command is about. */
    static final class Folder {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's folder.")
        Path path = Path.of("");
    }

    /** The nodes that a command is about. */
    static final class Targets {
        @Mixin
        Folder folder = new Folder();

        @Parameters(paramLabel = "TARGET", description = "Nodes (n1), racks (r1), 'lock-manager' or 'all'.")
        List<String> positional = new ArrayList<>();

        @Option(
                names = {"--node", "--rack"},
                split = ",",
                paramLabel = "TARGET",
                description = "The same, as an option.")
        List<String> named = new ArrayList<>();

        void apply(Action action) {
            if (positional.isEmpty() && named.isEmpty()) {
                throw new IllegalArgumentException("name a node (n1), a rack (r1), 'lock-manager' or 'all'");
            }
            LocalCluster cluster = LocalCluster.open(folder.path);
            String[] names = Stream.concat(positional.stream(), named.stream())
                    .flatMap(target -> switch (target) {
                        case "all" -> cluster.nodes().stream();
                        case "lock-manager" -> cluster.nodes(cluster.awaitLockManager()).stream();
                        default -> cluster.nodes(target).stream();
                    })
                    .map(NodeSpec::name)
                    .distinct()
                    .toArray(String[]::new);
            action.apply(cluster, names);
        }
    }

    private interface Action {
        void apply(LocalCluster cluster, String[] names);
    }

    @Command(description = "Starts a new cluster, or the stopped nodes of the one in DIR. Returns when all are ready.")
    void up(
            @Mixin Folder folder,
            @Option(names = "--nodes", paramLabel = "N", description = "How many nodes. Default: 3.") @Nullable
                    Integer count,
            @Option(
                            names = "--base-port",
                            paramLabel = "P",
                            description =
                                    "n1 listens on P, and for HTTP on P+1; n2 on P+2 and P+3. Default: free ports.")
                    @Nullable
                    Integer basePort,
            @Parameters(paramLabel = "FLAG", description = "After '--': flags for every 'twinlog server'.") @Nullable
                    List<String> flags) {
        boolean isNew = !LocalCluster.existsIn(folder.path);
        LocalCluster cluster = isNew
                ? LocalCluster.create(folder.path, newNodes(count == null ? DEFAULT_NODES : count, basePort))
                : LocalCluster.open(folder.path);
        List<NodeSpec> nodes = cluster.nodes();
        if ((count != null && count != nodes.size())
                || (basePort != null && !nodes.getFirst().seat().endsWith(":" + basePort))) {
            throw new LaunchException(folder.path + " holds another cluster: " + nodes.size() + " nodes, from "
                    + nodes.getFirst().seat());
        }
        if (flags != null) {
            nodes.forEach(node -> cluster.define(node.withFlags(flags)));
        }
        out.println("Starting " + nodes.size() + (nodes.size() == 1 ? " node" : " nodes") + " in " + folder.path);
        try {
            cluster.start();
            cluster.awaitReady();
        } catch (LaunchException e) {
            if (isNew) {
                cluster.close();
            }
            throw e;
        }
        print(cluster);
    }

    private static List<NodeSpec> newNodes(int count, @Nullable Integer basePort) {
        if (count < 1 || count > Seat.MAX_SEATS) {
            throw new IllegalArgumentException("--nodes must be from 1 to " + Seat.MAX_SEATS);
        }
        if (basePort == null) {
            return NodeSpec.onLoopback(count);
        }
        if (basePort < 1 || basePort > 65_536 - 2 * count) {
            throw new IllegalArgumentException("--base-port must be from 1 to " + (65_536 - 2 * count));
        }
        IntStream.range(basePort, basePort + 2 * count).forEach(port -> {
            if (!FreePorts.isFree(port)) {
                throw new LaunchException("port " + port + " is in use; choose another --base-port");
            }
        });
        return NodeSpec.onLoopback(count, basePort);
    }

    @Command(description = "Ends every node. Disk tables stay in DIR.")
    void down(@Mixin Folder folder) {
        // With the whole cluster going there is nobody to hand over to, and every acknowledged write is flushed.
        LocalCluster.open(folder.path).close();
        out.println("Every node has ended");
    }

    @Command(description = "Lists the nodes, with their addresses and state.")
    void list(@Mixin Folder folder) {
        print(LocalCluster.open(folder.path));
    }

    @Command(description = "Kills nodes with SIGKILL.")
    void kill(@Mixin Targets targets) {
        act(targets, LocalCluster::kill, "Killed");
    }

    @Command(description = "Stops nodes with SIGTERM, so that they hand over first.")
    void stop(@Mixin Targets targets) {
        act(targets, LocalCluster::stop, "Stopped");
    }

    @Command(description = "Freezes nodes with SIGSTOP.")
    void pause(@Mixin Targets targets) {
        act(targets, LocalCluster::pause, "Paused");
    }

    @Command(description = "Wakes frozen nodes.")
    void resume(@Mixin Targets targets) {
        act(targets, LocalCluster::resume, "Resumed");
    }

    @Command(description = "Kills nodes if they run, starts them, and waits until they are ready.")
    void restart(
            @Mixin Targets targets,
            @Option(names = "--wipe", description = "Delete their data first.") boolean wipe,
            @Option(names = "--no-wait", description = "Return once they are started.") boolean noWait) {
        act(
                targets,
                (cluster, names) -> {
                    if (wipe) {
                        cluster.wipe(names);
                    }
                    cluster.restart(names);
                    long running = cluster.nodes().stream()
                            .filter(node -> cluster.handle(node.name()).isPresent())
                            .count();
                    if (2 * running <= cluster.nodes().size()) {
                        out.println("Only " + running + " running: none can be ready until a majority runs");
                    } else if (!noWait) {
                        cluster.awaitReady(names);
                    }
                },
                "Restarted");
    }

    private void act(Targets targets, Action action, String done) {
        targets.apply((cluster, names) -> {
            action.apply(cluster, names);
            out.println(done + " " + String.join(", ", names));
        });
    }

    private void print(LocalCluster cluster) {
        String format = "%-5s %-5s %-16s %-23s %-8s %s%n";
        out.printf(format, "node", "rack", "seat", "http", "pid", "state");
        for (NodeSpec node : cluster.nodes()) {
            String pid = cluster.handle(node.name())
                    .map(handle -> Long.toString(handle.pid()))
                    .orElse("");
            String state = pid.isEmpty() ? "down" : cluster.isReady(node.name()) ? "ready" : "not ready";
            out.printf(format, node.name(), node.rack(), node.seat(), "http://" + node.http(), pid, state);
        }
        out.println("--connect " + String.join(",", cluster.seatAddresses()));
    }
}
