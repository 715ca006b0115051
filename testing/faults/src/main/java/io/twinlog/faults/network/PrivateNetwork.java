package io.twinlog.faults.network;

import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One network namespace for each node, on a bridge in the namespace of this process, which holds the clients. A cut
 * gives the sender a hardware address for the receiver that nobody has. Its packets then vanish with no error, in that
 * direction alone, while a port that nobody listens on still refuses connections.
 *
 * <p>A host has a fixed address, and another for its seat, which can change. The seat's has a name in an /etc/hosts that
 * only this process and its children see.
 */
public final class PrivateNetwork implements AutoCloseable {
    public static final String CLIENTS = "clients";
    public static final int SEAT_PORT = 7400;

    static final String DEVICE = "eth0";

    private static final String INSIDE = "twinlog.faults.inside";
    private static final String NOBODY = "02:00:00:00:ff:ff";
    private static final int MTU = 65_000;

    /** The process keeps the namespace alive while the node is down. */
    private record Host(int number, ProcessHandle holder, int seatSubnet) {
        Host(int number, ProcessHandle holder) {
            this(number, holder, 1);
        }

        Host moved() {
            return new Host(number, holder, seatSubnet % 250 + 1);
        }

        String seatAddress() {
            return "10.213." + seatSubnet + "." + number;
        }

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
    private final Middleboxes middleboxes = new Middleboxes(this);
    private final PoorLinks poorLinks = new PoorLinks(this);
    private final Path hostsFile;

    /** Whether this process was started by {@link #runInside}. */
    public static boolean isInside() {
        return Boolean.getBoolean(INSIDE);
    }

    /** Runs a Java program like this one in new namespaces. It needs no root, and cannot touch the machine's network. */
    public static int runInside(String mainClass, List<String> arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("unshare", "--user", "--map-root-user", "--net", "--mount"));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-D" + INSIDE + "=true", "-cp", System.getProperty("java.class.path"), mainClass));
        command.addAll(arguments);
        Process process = new ProcessBuilder(command).inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            process.destroy();
            process.onExit().join();
        }));
        return process.waitFor();
    }

    public PrivateNetwork(List<String> nodes, Path folder) {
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
                            address("add", host.address()),
                            address("add", host.seatAddress())));
        }
        heal();
        hostsFile = folder.resolve("hosts");
        writeHostsFile();
        Commands.run(List.of(), List.of("mount", "--bind", hostsFile.toString(), "/etc/hosts"), List.of());
    }

    private static String address(String verb, String address) {
        return "address %s %s/16 dev %s".formatted(verb, address, DEVICE);
    }

    /** The lines keep their length and are written in place, so that no reader finds a name missing. */
    private void writeHostsFile() {
        List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
        hosts.forEach((node, host) -> lines.add("%-16s%s".formatted(host.seatAddress(), nameOf(node))));
        try {
            Files.createDirectories(hostsFile.toAbsolutePath().getParent());
            Files.write(hostsFile, lines, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String nameOf(String node) {
        return node + ".twinlog.test";
    }

    /** The HOST:PORT of the node's seat. */
    public String seatOf(String node) {
        return nameOf(node) + ":" + SEAT_PORT;
    }

    /** Gives a stopped node's seat another address. What is sent to the old one vanishes. This also heals the network. */
    public void moveToNewAddress(String node) {
        Host old = host(node);
        Host moved = old.moved();
        hosts.put(node, moved);
        ip(moved, List.of(address("add", moved.seatAddress()), address("delete", old.seatAddress())));
        heal();
        writeHostsFile();
    }

    public Middleboxes middleboxes() {
        return middleboxes;
    }

    public PoorLinks poorLinks() {
        return poorLinks;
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

    String hardwareAddressOf(String node) {
        return host(node).hardwareAddress();
    }

    /** The nodes' hosts, and that of the clients. */
    Collection<String> hosts() {
        return hosts.keySet();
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
                                .flatMap(receiver -> neighbours(host(receiver), NOBODY))
                                .toList()));
    }

    public void heal() {
        middleboxes.removeAll();
        poorLinks.removeAll();
        List<String> all = hosts.values().stream()
                .flatMap(host -> neighbours(host, host.hardwareAddress()))
                .toList();
        hosts.values().parallelStream().forEach(host -> ip(host, all));
    }

    private static Stream<String> neighbours(Host host, String hardwareAddress) {
        return Stream.of(host.address(), host.seatAddress())
                .map(address -> "neighbour replace %s lladdr %s dev %s nud permanent"
                        .formatted(address, hardwareAddress, DEVICE));
    }

    private Host host(String name) {
        Host host = hosts.get(name);
        if (host == null) {
            throw new IllegalArgumentException("the network has no host " + name);
        }
        return host;
    }

    private static void ip(Host host, List<String> lines) {
        Commands.run(host.enter(), List.of("ip", "-batch", "-"), lines);
    }

    @Override
    public void close() {
        middleboxes.killProxies();
        poorLinks.endTraffic();
        holders.forEach(Process::destroy);
    }
}
