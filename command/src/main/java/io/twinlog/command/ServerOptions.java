package io.twinlog.command;

import io.twinlog.core.cluster.ClusterSettings;
import io.twinlog.core.cluster.Seat;
import io.twinlog.core.port.FeatureLevel;
import io.twinlog.core.port.Threads;
import io.twinlog.server.runtime.MemoryBudget;
import io.twinlog.server.runtime.ServerSettings;
import io.twinlog.server.security.RootHashes;
import io.twinlog.server.security.Tls;
import io.twinlog.server.transport.Address;
import io.twinlog.server.transport.ListenAddress;
import io.twinlog.server.transport.WorkerThreads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of {@code twinlog server}, and the rules that they must keep together. */
final class ServerOptions {
    private static final String NEEDS_SECURITY = "the node needs TLS and credentials"
            + " (--tls-cert, --tls-key, --tls-ca and --root-hash; see 'twinlog certs'), or --insecure";

    @Option(
            names = SettingsFile.OPTION,
            paramLabel = "FILE",
            preprocessor = SettingsFile.class,
            description = "Read settings from lines of NAME = VALUE, with these flags' names. Give none twice.")
    @Nullable
    Path settingsFile;

    @Option(names = "--name", paramLabel = "SEAT", required = true, description = "This node's seat.")
    private String name = "";

    @Option(names = "--data", paramLabel = "DIR", description = "This node's data folder, made if there is none.")
    private @Nullable Path data;

    @Option(
            names = "--seats",
            paramLabel = "n1=HOST:PORT,...",
            required = true,
            description = "The seats to found a cluster with, or to ask for it.")
    private String seats = "";

    @Option(names = "--http", paramLabel = "HOST:PORT", required = true, description = "Where to serve HTTP.")
    private String http = "";

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where to listen for nodes and clients. Default: the seat's address.")
    private @Nullable String listen;

    @Option(
            names = "--replica",
            paramLabel = "HOST:PORT",
            description = "Be a read replica that others reach at this address. It has no seat and no data folder.")
    private @Nullable String replica;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            description = "What the whole process may use. Give every node the same. Default: ${DEFAULT-VALUE}.")
    private String memory = "2g";

    @Option(
            names = "--max-clients",
            paramLabel = "N",
            description = "Client connections that it accepts. Default: ${DEFAULT-VALUE}.")
    private int maxClients = 10_000;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description =
                    "Threads that run calls; with 0 the node's loop does. Default: one for every four cores, at most 8.")
    private int workers = WorkerThreads.countForThisMachine();

    @Option(
            names = "--rack",
            paramLabel = "NAME",
            description = "The rack or zone where this node stands, so that few bytes cross between them.")
    private String rack = "";

    @Option(
            names = "--delivery",
            paramLabel = "HOW",
            description = "How a leader sends the memory log: direct, paired, rotating, or auto to choose by load."
                    + " Default: auto, or direct on loopback.")
    private @Nullable String delivery;

    @Option(names = "--tls-cert", paramLabel = "FILE", description = "This node's certificate, from 'twinlog certs'.")
    private @Nullable Path certificate;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "This node's private key.")
    private @Nullable Path key;

    @Option(names = "--tls-ca", paramLabel = "FILE", description = "The certificate that signed every node's.")
    private @Nullable Path authority;

    @Option(
            names = "--root-hash",
            paramLabel = "FILE",
            description = "The hash of the root token, from 'twinlog certs'. With it, every client needs a credential.")
    private @Nullable Path rootHash;

    @Option(
            names = "--insecure",
            description = "Listen beyond loopback without TLS and credentials. Whoever can connect can do anything.")
    private boolean insecure;

    @Option(
            names = "--disk-restored",
            description =
                    "The data folder is an old copy of this node's. It is rebuilt from the others. If most are old, the newest wins.")
    private boolean diskRestored;

    @Option(
            names = "--silence-ms",
            paramLabel = "N",
            description = "How long a leader may be silent before it is replaced. Default: ${DEFAULT-VALUE}.")
    private long silenceMs = ClusterSettings.Timing.DEFAULT.silence().toMillis();

    @Option(
            names = "--lost-after-silence-ms",
            paramLabel = "N",
            description = "With no memory leader, a seat that is silent this long is lost. This can empty memory tables"
                    + " that are only cut off. Default: 0, never.")
    private long lostAfterSilenceMs;

    @Option(
            names = "--max-feature-level",
            paramLabel = "N",
            description = "Keep the cluster's feature level from rising above this, so that an upgrade can be undone.")
    private int maxFeatureLevel = FeatureLevel.HIGHEST;

    // For tests, which need logs that are soon outrun.
    @Option(names = "--memory-log", hidden = true)
    private @Nullable String memoryLog;

    @Option(names = "--disk-log", hidden = true)
    private @Nullable String diskLog;

    /** Throws {@link IllegalArgumentException} with the name of any flag that is wrong. */
    ServerSettings toSettings() throws IOException {
        MemoryBudget budget = check("--memory", () -> new MemoryBudget(MemoryBudget.parseSize(memory)));
        ClusterSettings cluster = clusterSettings(budget);
        require(data != null || replica != null, "--data is needed, unless this is a --replica");
        require(data == null || !data.toString().isBlank(), "--data is empty; name a folder");
        require(data == null || replica == null, "--replica contradicts --data: a replica keeps nothing on disk");
        require(!diskRestored || replica == null, "--replica contradicts --disk-restored");
        require(workers >= 0 && workers <= Threads.MOST_WORKERS, "--workers must be from 0 to " + Threads.MOST_WORKERS);
        require(maxClients > 0, "--max-clients must be at least 1");
        InetSocketAddress seatAddress =
                listen == null ? resolve("--seats", cluster.self().address()) : resolve("--listen", listen);
        InetSocketAddress httpAddress = resolve("--http", http);
        if (listen == null && mustListenEverywhere(cluster)) {
            if (httpAddress.getHostString().equals(seatAddress.getHostString())) {
                httpAddress = new InetSocketAddress(httpAddress.getPort());
            }
            seatAddress = new InetSocketAddress(seatAddress.getPort());
        }
        require(!seatAddress.equals(httpAddress), "--http needs a port of its own");
        Tls tls = tls(Address.parse(cluster.self().address()).host());
        checkExposure(List.of(seatAddress, httpAddress), tls != null && rootHash != null);
        return new ServerSettings(
                cluster.with(links(seatAddress)),
                data,
                seatAddress,
                httpAddress,
                budget,
                maxClients,
                workers,
                tls,
                rootHash == null ? null : new RootHashes(rootHash));
    }

    /** On loopback there is no link to spare, and a relay only adds work. */
    private ClusterSettings.Links links(InetSocketAddress seatAddress) {
        String usual = seatAddress.getAddress().isLoopbackAddress() ? "direct" : "auto";
        ClusterSettings.Links placed = check("--rack", () -> ClusterSettings.Links.DEFAULT.inRack(rack));
        return check("--delivery", () -> placed.withDelivery(delivery == null ? usual : delivery));
    }

    private boolean mustListenEverywhere(ClusterSettings cluster) {
        Address own = Address.parse(cluster.self().address());
        List<Address> others = cluster.seats().stream()
                .filter(seat -> !seat.name().equals(name))
                .map(seat -> Address.parse(seat.address()))
                .toList();
        if (!ListenAddress.isLoopbackOnlyHere(own, others, Address::resolve)) {
            return false;
        }
        boolean allowed = insecure || (certificate != null && rootHash != null);
        require(
                allowed || others.isEmpty(),
                "on this host " + own.host() + " is a loopback address (see /etc/hosts), which the other nodes cannot"
                        + " reach. To listen on every address instead, " + NEEDS_SECURITY);
        return allowed;
    }

    private ClusterSettings clusterSettings(MemoryBudget budget) {
        require(silenceMs >= 50 && silenceMs <= 60_000, "--silence-ms must be from 50 to 60000");
        require(lostAfterSilenceMs >= 0, "--lost-after-silence-ms must not be negative");
        List<Seat> list = check("--seats", () -> Seat.parseList(seats));
        list.forEach(seat -> check("--seats", () -> Address.parse(seat.address())));
        String replicaAddress = replica;
        ClusterSettings base = replicaAddress == null
                ? check("--name", () -> ClusterSettings.defaults(name, list))
                : check("--replica", () -> ClusterSettings.forReplica(new Seat(name, replicaAddress), list));
        ClusterSettings.Sizes sizes = base.sizes()
                .withWindowBytes(memoryLog == null ? budget.memoryLogBytes() : MemoryBudget.parseSize(memoryLog));
        return check("--max-feature-level", () -> base.withHighestLevel(maxFeatureLevel))
                .withDiskRestored(diskRestored)
                .with(diskLog == null ? sizes : sizes.withDiskLogBytes(MemoryBudget.parseSize(diskLog)))
                .with(new ClusterSettings.Timing(
                        Duration.ofMillis(silenceMs), base.timing().diskStall()))
                .with(new ClusterSettings.Loss(Duration.ofMillis(lostAfterSilenceMs)));
    }

    private @Nullable Tls tls(String host) throws IOException {
        if (certificate != null && key != null && authority != null) {
            Tls tls = new Tls(certificate, key, authority);
            tls.checkFor(host);
            return tls;
        }
        require(
                certificate == null && key == null && authority == null,
                "--tls-cert, --tls-key and --tls-ca go together");
        return null;
    }

    private void checkExposure(List<InetSocketAddress> addresses, boolean secured) {
        require(!(secured && insecure), "--insecure contradicts --tls-cert and --root-hash");
        for (InetSocketAddress address : addresses) {
            require(
                    secured || insecure || address.getAddress().isLoopbackAddress(),
                    address.getHostString() + " is not a loopback address, so " + NEEDS_SECURITY);
        }
    }

    private static InetSocketAddress resolve(String flag, String text) throws UnknownHostException {
        InetSocketAddress address = check(flag, () -> Address.parse(text)).resolve();
        // Not a bad argument, after which a service is not restarted: the name server may only be slow to start.
        if (address.isUnresolved()) {
            throw new UnknownHostException(flag + ": the host " + address.getHostString() + " is unknown");
        }
        return address;
    }

    private static <T> T check(String flag, Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(flag + ": " + e.getMessage(), e);
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
