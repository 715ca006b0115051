package io.twinlog.measure.zones;

import io.twinlog.client.Authority;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.client.port.Driver;
import io.twinlog.client.socket.Addresses;
import io.twinlog.client.socket.SocketDriver;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.LaunchException;
import io.twinlog.launcher.LocalSecurity;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.zones.Zones;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Three zones of nodes on loopback, and a fourth that has only clients.
 *
 * <p>Every seat is {@code localhost:PORT}, where the relay listens on one loopback address for each zone. So the address that
 * a caller takes {@code localhost} for tells its zone. A node has that from a hosts file of its own, and a client from
 * {@link #connectAmongNodes}. Any other program takes it for 127.0.0.1, which is the fourth zone.
 */
public final class ZoneNetwork implements AutoCloseable {
    static final int NODE_ZONES = 3;
    static final int APART = NODE_ZONES;

    private static final String SEAT_HOST = "localhost";
    private static final String LOOPBACK = "127.0.0.1";
    private static final int MOST_THREADS = 4;

    /** What the nodes' certificate must name. */
    public static final List<String> HOSTS = Stream.concat(
                    Stream.of(SEAT_HOST), IntStream.rangeClosed(0, APART).mapToObj(ZoneNetwork::entranceOf))
            .toList();

    final ZoneOptions options;
    final Zones zones;
    final Relay relay;
    private final List<NodeSpec> nodes = new ArrayList<>();
    private final @Nullable SSLContext tls;

    /** Deals the nodes, which are on loopback, to the zones in turn. */
    public ZoneNetwork(ZoneOptions options, List<NodeSpec> onLoopback, Path folder, @Nullable LocalSecurity security) {
        this.options = options;
        zones = options.zones();
        relay = new Relay(zones, Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors()));
        int firstPort = FreePorts.find(onLoopback.size());
        try {
            tls = security == null ? null : Authority.trusting(security.files().authority());
            Files.createDirectories(folder);
            for (NodeSpec node : onLoopback) {
                nodes.add(place(node, nodes.size() % NODE_ZONES, firstPort + nodes.size(), folder));
            }
        } catch (IOException e) {
            throw new LaunchException("cannot set up zones in " + folder, e);
        }
    }

    private NodeSpec place(NodeSpec node, int zone, int ownPort, Path folder) throws IOException {
        int seatPort = Addresses.parse(node.seat()).getPort();
        for (int caller = 0; caller <= APART; caller++) {
            relay.open(
                    new InetSocketAddress(entranceOf(caller), seatPort),
                    caller,
                    new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), ownPort),
                    zone);
        }
        String rack = rackOf(zone);
        Path hosts = Files.writeString(folder.resolve(rack + ".hosts"), entranceOf(zone) + " " + SEAT_HOST + "\n");
        List<String> jvmFlags = new ArrayList<>(node.jvmFlags());
        jvmFlags.add("-Djdk.net.hosts.file=" + hosts.toAbsolutePath());
        List<String> flags = new ArrayList<>(node.flags());
        flags.addAll(List.of("--listen=" + LOOPBACK + ":" + ownPort, "--rack=" + rack));
        if (flags.stream().noneMatch(flag -> flag.startsWith("--delivery"))) {
            // The default everywhere but on loopback.
            flags.add("--delivery=auto");
        }
        return new NodeSpec(node.name(), rack, SEAT_HOST + ":" + seatPort, node.http(), node.prefix(), jvmFlags, flags);
    }

    private static String entranceOf(int zone) {
        return zone == APART ? LOOPBACK : "127.0.0." + (zone + 2);
    }

    static String rackOf(int zone) {
        return "r" + (zone + 1);
    }

    /** How to start them. */
    public List<NodeSpec> nodes() {
        return List.copyOf(nodes);
    }

    int zoneOf(String node) {
        return nodes.stream().map(NodeSpec::name).toList().indexOf(node) % NODE_ZONES;
    }

    /** From the zone that the options give that broker. */
    public Twinlog connectBroker(Options client, int broker) {
        return options.brokersApart ? client.connect() : connectAmongNodes(client, broker);
    }

    /** From the nodes' zones in turn, by the client's number. */
    public Twinlog connectAmongNodes(Options client, int number) {
        String entrance = entranceOf(number % NODE_ZONES);
        return client.connect(redirecting(tls, address -> address.replace(SEAT_HOST, entrance)));
    }

    /** Sockets that go to another address than the client names. */
    static Driver redirecting(@Nullable SSLContext tls, UnaryOperator<String> route) {
        Driver sockets = new SocketDriver(tls);
        InvocationHandler redirect = (_, method, arguments) -> {
            if (arguments != null && arguments[0] instanceof String address) {
                arguments[0] = route.apply(address);
            }
            try {
                return method.invoke(sockets, arguments);
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        };
        return (Driver) Proxy.newProxyInstance(Driver.class.getClassLoader(), new Class<?>[] {Driver.class}, redirect);
    }

    @Override
    public void close() {
        relay.close();
    }
}
