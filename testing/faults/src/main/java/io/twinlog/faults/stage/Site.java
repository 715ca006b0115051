package io.twinlog.faults.stage;

import io.twinlog.faults.disk.AgentDisks;
import io.twinlog.faults.network.PrivateNetwork;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.LocalSecurity;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.measure.zones.ZoneNetwork;
import io.twinlog.measure.zones.ZoneOptions;
import io.twinlog.server.security.Certificates;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where the nodes run: each on a host of a private network, or all on loopback, where they may be in zones. Some hosts are spare. */
public final class Site implements AutoCloseable {
    private static final int SPARE_HOSTS = 2;
    private static final int STANDBY_SEATS = 3;
    /** With the usual one, a joiner in a run of minutes would replay the log and never need a checkpoint. */
    private static final String SHORT_DISK_LOG = "--disk-log=32m";

    private static final String ASSERTIONS = "-ea:io.twinlog...";

    private final Path folder;
    private final List<String> names;
    private final List<NodeSpec> specs = new ArrayList<>();
    private final @Nullable PrivateNetwork network;
    private final @Nullable LocalSecurity security;
    private final @Nullable ZoneNetwork zones;
    private final LocalCluster cluster;
    private final @Nullable LocalCluster standby;

    public Site(Path folder, Ground ground, int seats, List<String> serverFlags, boolean tls, ZoneOptions zoneOptions) {
        this.folder = folder.toAbsolutePath();
        names = IntStream.rangeClosed(1, seats + SPARE_HOSTS)
                .mapToObj(number -> "n" + number)
                .toList();
        network = ground == Ground.PLAIN && PrivateNetwork.isInside() ? new PrivateNetwork(names, this.folder) : null;
        for (NodeSpec spec : NodeSpec.onLoopback(names.size(), FreePorts.find(2 * names.size()))) {
            List<String> flags = new ArrayList<>(serverFlags);
            flags.add(SHORT_DISK_LOG);
            String faultyDisk = new AgentDisks().jvmFlag(Disks.faultFile(this.folder, spec.name()));
            specs.add((network == null ? spec.withFlags(flags) : onHost(spec, network, flags))
                    .withJvmFlags(List.of(faultyDisk, ASSERTIONS)));
        }
        security = tls ? LocalSecurity.create(this.folder, zoneOptions.isOn() ? ZoneNetwork.HOSTS : hostNames()) : null;
        if (security != null) {
            addFlags(security.flags());
        } else if (network != null) {
            addFlags(List.of("--insecure"));
        }
        zones = zoneOptions.isOn() ? new ZoneNetwork(zoneOptions, specs, this.folder, security) : null;
        if (zones != null) {
            specs.clear();
            specs.addAll(zones.nodes());
        }
        cluster = LocalCluster.create(this.folder, specs.subList(0, seats));
        standby = ground == Ground.STANDBY ? createStandby() : null;
    }

    /** It has the first site's flags, certificates and root token. */
    private LocalCluster createStandby() {
        List<NodeSpec> seats = NodeSpec.onLoopback(STANDBY_SEATS).stream()
                .map(spec -> NodeSpec.of(spec.name().replace('n', 's'), spec.rack(), spec.seat(), spec.http())
                        .withFlags(specs.getFirst().flags())
                        .withJvmFlags(List.of(ASSERTIONS)))
                .toList();
        Path own = folder.resolve("second-site");
        if (security != null) {
            security.shareWith(own);
        }
        return LocalCluster.create(own, seats);
    }

    private List<String> hostNames() {
        return specs.stream()
                .flatMap(spec -> Stream.of(spec.seat(), spec.http()))
                .map(address -> address.substring(0, address.lastIndexOf(':')))
                .distinct()
                .toList();
    }

    private void addFlags(List<String> more) {
        specs.replaceAll(spec -> spec.withFlags(
                Stream.concat(spec.flags().stream(), more.stream()).toList()));
    }

    private static NodeSpec onHost(NodeSpec spec, PrivateNetwork network, List<String> flags) {
        String host = network.addressOf(spec.name());
        return NodeSpec.of(
                        spec.name(),
                        spec.rack(),
                        network.seatOf(spec.name()),
                        host + ":" + (PrivateNetwork.SEAT_PORT + 1))
                .withPrefix(network.prefixFor(spec.name()))
                .withFlags(flags);
    }

    List<String> firstSeats() {
        return names.subList(0, names.size() - SPARE_HOSTS);
    }

    /** The names of all hosts, the spare ones last. */
    public List<String> hosts() {
        return names;
    }

    /** Makes a node known to the launcher, so that it can be started. */
    public void add(String name) {
        cluster.define(specs.get(names.indexOf(name)));
    }

    /** Takes a stopped node out of the list that others are started with. */
    public void remove(String name) {
        cluster.forget(name);
    }

    /** Whether the node was added, and has not been removed since. */
    public boolean has(String name) {
        return Stream.concat(Stream.of(cluster), Stream.ofNullable(standby))
                .flatMap(site -> site.nodes().stream())
                .anyMatch(node -> node.name().equals(name));
    }

    /** Null unless the nodes have TLS and credentials. */
    public @Nullable Certificates certificates() {
        return security == null ? null : security.files();
    }

    public ZoneNetwork zones() {
        return Objects.requireNonNull(zones, "the nodes are not in zones");
    }

    public Path folder() {
        return folder;
    }

    LocalCluster cluster() {
        return cluster;
    }

    @Nullable
    LocalCluster standby() {
        return standby;
    }

    @Nullable
    PrivateNetwork network() {
        return network;
    }

    @Override
    public void close() {
        cluster.close();
        if (standby != null) {
            standby.close();
        }
        if (zones != null) {
            zones.close();
        }
        if (network != null) {
            network.close();
        }
    }
}
