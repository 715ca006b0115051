package io.twinlog.server.runtime;

import io.netty.channel.EventLoop;
import io.twinlog.client.Columns;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.roles.Cluster;
import io.twinlog.protocol.Generations;
import io.twinlog.server.clients.OwnClients;
import io.twinlog.server.transport.Destinations;
import io.twinlog.transactions.execute.CredentialHolders;
import java.util.concurrent.CompletableFuture;

/** The seats, and the replicas and former seats that must confirm a revocation. No connection is passed on to anything else. */
record KnownNodes(Cluster cluster, OwnClients clients) implements Destinations {
    @Override
    public String lockManager() {
        return cluster.leaderAddress();
    }

    @Override
    public CompletableFuture<Boolean> isNode(String address, String token, EventLoop thread) {
        if (cluster.seatAddresses().contains(address)) {
            return CompletableFuture.completedFuture(true);
        }
        Scan holders = Scan.of(CredentialHolders.TABLE.name()).prefix(Columns.with("cluster", cluster.clusterId()));
        boolean isStandby = Generations.isStandby(cluster.provenEpoch());
        return CompletableFuture.supplyAsync(
                () -> {
                    try (Twinlog db = clients.options().token(token).connect(clients.driverOn(thread))) {
                        return (isStandby ? db.staleReads() : db.reads())
                                .list(holders)
                                .anyMatch(row -> address.equals(row.getString("address")));
                    }
                },
                Thread::startVirtualThread);
    }
}
