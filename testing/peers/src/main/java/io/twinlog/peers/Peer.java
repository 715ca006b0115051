package io.twinlog.peers;

import io.twinlog.bench.Scratch;
import io.twinlog.bench.claim.ClaimStore;
import io.twinlog.bench.claim.TwinlogClaims;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import java.util.List;

/** The stores that are compared. */
enum Peer {
    TWINLOG("Twinlog"),
    JRAFT("SOFAJRaft, batched"),
    VALKEY("Valkey with WAIT"),
    ETCD("etcd, no fsync");

    /** That of a store which has none. */
    static final long EPOCH = 1;

    record Running(ClaimStore store, List<ProcessHandle> processes) {}

    private final String title;

    Peer(String title) {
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
            case JRAFT -> new Running(new Jraft(servers, nodes, options.brokers, options.devices), servers.handles());
            case VALKEY -> new Running(new Valkey(servers, nodes, options.brokers), servers.handles());
            case ETCD -> new Running(new Etcd(servers, nodes, options.brokers), servers.handles());
        };
    }
}
