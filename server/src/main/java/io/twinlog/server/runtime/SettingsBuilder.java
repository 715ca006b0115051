package io.twinlog.server.runtime;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.EpochBound;
import io.twinlog.cluster.Seat;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Threads;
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

/**
 * Gathers a node's settings, and checks them together. Each has the name, the default and the rules of the same flag of
 * {@code twinlog server}.
 */
public final class SettingsBuilder {
    public static final int DEFAULT_MAX_CLIENTS = 10_000;

    private static final String NEEDS_SECURITY = "the node needs TLS and credentials"
            + " (--tls-cert, --tls-key, --tls-ca and --root-hash; see 'twinlog certs'), or --insecure";

    private final String name;
    private final String seats;
    private @Nullable Path data;
    private @Nullable String http;
    private @Nullable String listen;
    private @Nullable String replica;
    private @Nullable String memory;
    private int maxClients = DEFAULT_MAX_CLIENTS;
    private int workers = WorkerThreads.countForThisMachine();
    private long changeLogHours = ChangeRetention.DEFAULT.time().toHours();
    private @Nullable String changeLogSize;
    private String rack = "";
    private @Nullable String delivery;
    private @Nullable Path rootHash;
    private boolean insecure;
    private boolean diskRestored;
    private long epochAbove;
    private boolean trustDisks;
    private long silenceMs = ClusterSettings.Timing.DEFAULT.silence().toMillis();
    private long lostAfterSilenceMs;
    private int maxFeatureLevel = FeatureLevel.HIGHEST;
    private @Nullable Path certificate;
    private @Nullable Path key;
    private @Nullable Path authority;
    private @Nullable String memoryLog;
    private @Nullable String diskLog;

    /** @param seats the seats to found a cluster with, or to ask for it, as {@code n1=HOST:PORT,...} */
    public SettingsBuilder(String name, String seats) {
        this.name = name;
        this.seats = seats;
    }

    /** This node's data folder, made if there is none. Every node but a replica needs one. */
    public SettingsBuilder data(@Nullable Path data) {
        this.data = data;
        return this;
    }

    /** Where to serve HTTP, as {@code HOST:PORT}. Without it, the node serves none. */
    public SettingsBuilder http(@Nullable String http) {
        this.http = http;
        return this;
    }

    /** Where to listen for nodes and clients, if not at the seat's address. */
    public SettingsBuilder listen(@Nullable String listen) {
        this.listen = listen;
        return this;
    }

    /** Makes it a read replica that others reach at this address. It has no seat and no data folder. */
    public SettingsBuilder replica(@Nullable String replica) {
        this.replica = replica;
        return this;
    }

    /** What the node may use in all, such as {@code 2g}. Give every node the same. */
    public SettingsBuilder memory(@Nullable String memory) {
        this.memory = memory;
        return this;
    }

    /** How many client connections it accepts. */
    public SettingsBuilder maxClients(int maxClients) {
        this.maxClients = maxClients;
        return this;
    }

    /** How many threads run calls. With zero the node's loop does. */
    public SettingsBuilder workers(int workers) {
        this.workers = workers;
        return this;
    }

    /** For how long the change log keeps disk commits, and the most that they may take, such as {@code 1g}. */
    public SettingsBuilder changeLog(long hours, @Nullable String size) {
        this.changeLogHours = hours;
        this.changeLogSize = size;
        return this;
    }

    /** The rack or zone where it stands. */
    public SettingsBuilder rack(String rack) {
        this.rack = rack;
        return this;
    }

    /** How a leader sends the memory log: direct, rotating or auto. */
    public SettingsBuilder delivery(@Nullable String delivery) {
        this.delivery = delivery;
        return this;
    }

    /** The file with the hash of the root token. With it, every client needs a credential. */
    public SettingsBuilder rootHash(@Nullable Path rootHash) {
        this.rootHash = rootHash;
        return this;
    }

    /** Lets it listen beyond loopback without TLS and credentials. */
    public SettingsBuilder insecure(boolean insecure) {
        this.insecure = insecure;
        return this;
    }

    /** Says that the data folder is an old copy of this node's. */
    public SettingsBuilder diskRestored(boolean diskRestored) {
        this.diskRestored = diskRestored;
        return this;
    }

    /** For one start on a restored folder: the highest epoch that any client has seen, or zero to go by the wall clocks. */
    public SettingsBuilder epochAbove(long epochAbove) {
        this.epochAbove = epochAbove;
        return this;
    }

    /**
     * Lets any majority of restarted nodes go on without the absent seats. It is off by default, because a data folder that
     * is put back without {@link #diskRestored} can then lose commits. Set it on every seat.
     */
    public SettingsBuilder trustDisks(boolean trustDisks) {
        this.trustDisks = trustDisks;
        return this;
    }

    /** How long a leader may be silent before it is replaced. */
    public SettingsBuilder silenceMs(long silenceMs) {
        this.silenceMs = silenceMs;
        return this;
    }

    /** With no memory leader, a seat that is silent this long is lost. Zero means never. */
    public SettingsBuilder lostAfterSilenceMs(long lostAfterSilenceMs) {
        this.lostAfterSilenceMs = lostAfterSilenceMs;
        return this;
    }

    /** Keeps the cluster's feature level from rising above this. */
    public SettingsBuilder maxFeatureLevel(int maxFeatureLevel) {
        this.maxFeatureLevel = maxFeatureLevel;
        return this;
    }

    /** This node's certificate and key, and the authority that signed every node's, from {@code twinlog certs}. */
    public SettingsBuilder tls(@Nullable Path certificate, @Nullable Path key, @Nullable Path authority) {
        this.certificate = certificate;
        this.key = key;
        this.authority = authority;
        return this;
    }

    /** For tests, which need logs that are soon outrun. Null leaves a size as it is. */
    public SettingsBuilder logSizes(@Nullable String memoryLog, @Nullable String diskLog) {
        this.memoryLog = memoryLog;
        this.diskLog = diskLog;
        return this;
    }

    /** Throws {@link IllegalArgumentException} with the flag of any setting that is wrong. */
    public ServerSettings build() throws IOException {
        MemoryBudget budget = check("--memory", () -> MemoryBudget.within(MemoryBudget.availableBytes(), memory));
        ClusterSettings cluster = clusterSettings(budget);
        require(data != null || replica != null, "--data is needed, unless this is a --replica");
        require(data == null || !data.toString().isBlank(), "--data is empty; name a folder");
        require(data == null || replica == null, "--replica contradicts --data: a replica keeps nothing on disk");
        require(!diskRestored || replica == null, "--replica contradicts --disk-restored");
        require(workers >= 0 && workers <= Threads.MOST_WORKERS, "--workers must be from 0 to " + Threads.MOST_WORKERS);
        require(maxClients > 0, "--max-clients must be at least 1");
        InetSocketAddress seatAddress =
                listen == null ? resolve("--seats", cluster.self().address()) : resolve("--listen", listen);
        InetSocketAddress httpAddress = http == null ? null : resolve("--http", http);
        if (listen == null && mustListenEverywhere(cluster)) {
            if (httpAddress != null && httpAddress.getHostString().equals(seatAddress.getHostString())) {
                httpAddress = new InetSocketAddress(httpAddress.getPort());
            }
            seatAddress = new InetSocketAddress(seatAddress.getPort());
        }
        require(!seatAddress.equals(httpAddress), "--http needs a port of its own");
        Tls tls = tls(Address.parse(cluster.self().address()).host());
        checkExposure(
                httpAddress == null ? List.of(seatAddress) : List.of(seatAddress, httpAddress),
                tls != null && rootHash != null);
        return new ServerSettings(
                cluster.with(links(seatAddress)),
                data,
                seatAddress,
                httpAddress,
                budget,
                changeRetention(),
                maxClients,
                workers,
                tls,
                rootHash == null ? null : new RootHashes(rootHash));
    }

    private ChangeRetention changeRetention() {
        require(changeLogHours >= 1 && changeLogHours <= 8760, "--change-log-hours must be from 1 to 8760");
        String size = changeLogSize;
        long bytes = size == null
                ? ChangeRetention.DEFAULT.bytes()
                : check("--change-log-size", () -> MemoryBudget.parseSize(size));
        require(bytes >= 1 << 20, "--change-log-size must be at least 1m");
        return new ChangeRetention(Duration.ofHours(changeLogHours), bytes);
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
                .withEpochAbove(epochAbove == 0 ? 0 : check("--epoch-above", () -> EpochBound.checked(epochAbove)))
                .withTrustDisks(trustDisks)
                .with(diskLog == null ? sizes : sizes.withDiskLogBytes(MemoryBudget.parseSize(diskLog)))
                .with(ClusterSettings.Timing.forSilence(Duration.ofMillis(silenceMs)))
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
        // The name server may only be slow to start. So this is not reported as a bad argument, after which a service
        // is not restarted.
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
