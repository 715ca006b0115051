package io.twinlog.peers;

import io.twinlog.bench.Scratch;
import io.twinlog.bench.claim.ClaimStore;
import io.twinlog.bench.claim.TwinlogClaims;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stores that are compared. */
enum Peer {
    TWINLOG("Twinlog", null),
    AERON("Aeron Cluster, batched", 16_384),
    JRAFT("SOFAJRaft, batched", 9216),
    HAZELCAST("Hazelcast, batched", 36_864),
    VALKEY("Valkey with WAIT", 9216),
    ETCD("etcd, no fsync", 2048);

    /** That of a store which has none. */
    static final long EPOCH = 1;

    record Running(ClaimStore store, List<ProcessHandle> processes) {}

    private final String title;

    /** The calls to keep open flat out, which fill every batch, or null for the driver's own choice. */
    final @Nullable Integer peakInFlight;

    Peer(String title, @Nullable Integer peakInFlight) {
        this.peakInFlight = peakInFlight;
        this.title = title;
    }

    String title() {
        return title;
    }

    /** The servers end with the scratch folder. */
    Running start(Scratch scratch, int nodes, LoadOptions options) {
        Servers servers = new Servers(scratch.folder());
        scratch.onClose(servers::close);
        return switch (this) {
            case TWINLOG -> {
                LocalCluster cluster = scratch.startCluster(NodeSpec.onLoopback(nodes));
                yield new Running(
                        new TwinlogClaims(() -> Twinlog.options(cluster.seatAddresses()), options), cluster.handles());
            }
            case AERON -> new Running(new AeronPeer(servers, nodes, options), servers.handles());
            case JRAFT -> new Running(Jraft.start(servers, nodes, options), servers.handles());
            case HAZELCAST -> new Running(HazelcastPeer.start(servers, nodes, options), servers.handles());
            case VALKEY -> new Running(new Valkey(servers, nodes, options.brokers), servers.handles());
            case ETCD -> new Running(new Etcd(servers, nodes, options.brokers), servers.handles());
        };
    }
}
