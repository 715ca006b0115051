package io.twinlog.simulation.sites;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.standby.Nodes;
import io.twinlog.transactions.site.Holder;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.MemoryState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Simulated nodes take no operator's requests, so these go to them directly. One obeys the credentials that it has applied. */
record SimulatedNodes(Function<Twinlog, SimulatedCluster> siteOf) implements Nodes {
    @Override
    public CompletableFuture<?> keepChangesAfter(Twinlog site, Version version) {
        siteOf.apply(site).findLeader().ifPresent(leader -> {
            var _ = leader.node().engine().reportBackup(new BackupProgress(version, 0, 0));
        });
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<List<Holder>> seats(Twinlog site) {
        return CompletableFuture.completedFuture(siteOf.apply(site).nodes().stream()
                .filter(node -> !node.isReplica())
                .map(node -> new Holder(node.name(), node.seat().address()))
                .toList());
    }

    @Override
    public CompletableFuture<Boolean> obeysCredentials(Twinlog site, String address, Version version) {
        return CompletableFuture.completedFuture(siteOf.apply(site).nodes().stream()
                .anyMatch(node -> node.seat().address().equals(address) && node.awake() && hasApplied(node, version)));
    }

    private static boolean hasApplied(SimulatedNode node, Version version) {
        MemoryState memory = node.node().engine().memory();
        return new Version(memory.epoch(), memory.committed().position()).compareTo(version) >= 0;
    }
}
