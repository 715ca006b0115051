package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.put;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.site.SiteView;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

abstract class SiteScenario {
    final Pair pair;
    final SimulatedCluster east;
    final SimulatedCluster west;

    SiteScenario() {
        this(new Pair(1));
    }

    SiteScenario(Pair pair) {
        this.pair = pair;
        east = pair.east;
        west = pair.west;
    }

    @AfterEach
    void close() {
        pair.close();
    }

    void assertRefused(CompletableFuture<?> call, String words) {
        assertThatThrownBy(() -> pair.await(call)).hasMessageContaining(words);
    }

    Version write(SimulatedCluster site, String id) {
        return pair.await(put(pair.at(site), DISK, id, 1)).version();
    }

    SiteView force(SimulatedCluster site) {
        return pair.await(pair.site(site).promote(true, 0));
    }

    /** It has its new epoch then, and waits. */
    void forceBackWithNoLink(SimulatedCluster site) {
        assertRefused(pair.site(site).promote(true, 0), "has been forced back");
    }

    static void restart(SimulatedCluster site) {
        site.nodes().stream().filter(SimulatedNode::running).forEach(SimulatedNode::kill);
        site.nodes().forEach(SimulatedNode::start);
        site.awaitReady(site.nodes());
    }

    static void jump(SimulatedCluster site, Duration step) {
        site.nodes().forEach(node -> node.host().jumpWallClock(step.toMillis()));
    }
}
