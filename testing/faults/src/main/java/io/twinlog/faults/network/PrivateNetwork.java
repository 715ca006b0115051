package io.twinlog.faults.network;

import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One network namespace for each node, on a bridge in the namespace of this process, which holds the clients. A cut
 * gives the sender a hardware address for the receiver that nobody has. Its packets then vanish with no error, in that
 * direction alone, while a port that nobody listens on still refuses connections.
 */
public final class PrivateNetwork implements AutoCloseable {
    public static final String CLIENTS = "clients";

    private static final String INSIDE = "twinlog.faults.inside";
    private static final String DEVICE = "eth0";
    private static final String NOBODY = "02:00:00:00:ff:ff";
    private static final int MTU = 65_000;

    /** The process keeps the namespace alive while the node is down. */
    private record Host(int number, ProcessHandle holder) {
        String address() {
            return "10.213.0." + number;
        }

        String hardwareAddress() {
            return "02:00:00:00:00:%02x".formatted(number);
        }

        List<String> enter() {
            return List.of("nsenter", "--target", Long.toString(holder.pid()), "--net");
        }
    }

    private final Map<String, Host> hosts = new LinkedHashMap<>();
    private final List<Process> holders = new ArrayList<>();

    /** Whether this process was started by {@link #runInside}. */
    public static boolean isInside() {
        return Boolean.getBoolean(INSIDE);
    }

    /** Runs a Java program like this one in new namespaces. It needs no root, and cannot touch the machine's network. */
    public static int runInside(String mainClass, List<String> arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("unshare", "--user", "--map-root-user", "--net"));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-D" + INSIDE + "=true", "-cp", System.getProperty("java.class.path"), mainClass));
        command.addAll(arguments);
        Process process = new ProcessBuilder(command).inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        return process.waitFor();
    }

    public PrivateNetwork(List<String> nodes) {
        if (!isInside()) {
            throw new IllegalStateException("a private network is built only inside its own namespace");
        }
        Host clients = new Host(254, ProcessHandle.current());
        hosts.put(CLIENTS, clients);
        ip(clients, List.of("link add " + DEVICE + " type bridge"));
        for (String node : nodes) {
            Host host = new Host(hosts.size(), newNamespace());
            hosts.put(node, host);
            ip(
                    clients,
                    List.of(
                            "link add to-%s mtu %d type veth peer name %s mtu %d netns %d"
                                    .formatted(
                                            node,
                                            MTU,
                                            DEVICE,
                                            MTU,
                                            host.holder().pid()),
                            "link set to-%s master %s up".formatted(node, DEVICE)));
        }
        for (Host host : hosts.values()) {
            ip(
                    host,
                    List.of(
                            "link set lo up",
                            "link set %s address %s up".formatted(DEVICE, host.hardwareAddress()),
                            "address add %s/24 dev %s".formatted(host.address(), DEVICE)));
        }
        heal();
    }

    private ProcessHandle newNamespace() {
        try {
            // cat ends when this process does, however that happens, since its input then closes.
            Process holder = new ProcessBuilder("unshare", "--net", "cat").start();
            holders.add(holder);
            Path own = namespaceOf(ProcessHandle.current());
            if (!Waiting.until(() -> !namespaceOf(holder.toHandle()).equals(own), Duration.ofSeconds(10))) {
                throw new IllegalStateException("unshare made no network namespace");
            }
            return holder.toHandle();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path namespaceOf(ProcessHandle process) {
        try {
            return Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/ns/net"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String addressOf(String node) {
        return host(node).address();
    }

    /** The command that runs a program on the node's host. */
    public List<String> prefixFor(String node) {
        return host(node).enter();
    }

    /** Drops what the senders send to the receivers. */
    public void cut(Collection<String> senders, Collection<String> receivers) {
        senders.parallelStream()
                .forEach(sender -> ip(
                        host(sender),
                        receivers.stream()
                                .map(receiver -> neighbour(host(receiver), NOBODY))
                                .toList()));
    }

    public void heal() {
        List<String> all = hosts.values().stream()
                .map(host -> neighbour(host, host.hardwareAddress()))
                .toList();
        hosts.values().parallelStream().forEach(host -> ip(host, all));
    }

    private static String neighbour(Host host, String hardwareAddress) {
        return "neighbour replace %s lladdr %s dev %s nud permanent".formatted(host.address(), hardwareAddress, DEVICE);
    }

    private Host host(String name) {
        Host host = hosts.get(name);
        if (host == null) {
            throw new IllegalArgumentException("the network has no host " + name);
        }
        return host;
    }

    private static void ip(Host host, List<String> lines) {
        List<String> command = new ArrayList<>(host.enter());
        command.addAll(List.of("ip", "-batch", "-"));
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            try (var input = process.outputWriter(StandardCharsets.UTF_8)) {
                input.write(String.join("\n", lines) + "\n");
            }
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalStateException("ip failed on " + lines + ": " + output);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        holders.forEach(Process::destroy);
    }
}
