package io.twinlog.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.TableBuilder;
import io.twinlog.node.Node;
import io.twinlog.node.activity.AuditEntry;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The primary's disks go back behind a table that the standby has, and the standby copies again. */
class DiscardedCopiesTest {
    private final Pair pair = new Pair(1);

    @AfterEach
    void close() {
        pair.close();
    }

    private List<AuditEntry> standbysActions() {
        SimulatedNode leader = pair.west.awaitLeader();
        Node node = leader.node();
        AuditReads reads = node.auditReads(new AuditReads.Query(Version.ZERO, 0, true, "", "", 1000));
        CompletableFuture<AuditReads.Page> page = new CompletableFuture<>();
        leader.life().task().deliver(() -> {
            var _ = reads.read(node.disk().changeLog().head().version()).thenAccept(page::complete);
        });
        return pair.await(page).entries();
    }

    @Test
    @KnownBug(journal = "a-standby-keeps-entries-of-lost-commits", failsWith = "the entries of the lost table")
    void theTrailNoLongerNamesTheTable() {
        pair.follow();
        List<Runnable> copies = pair.east.nodes().stream().map(OldCopies::take).toList();
        pair.await(pair.at(pair.east)
                .tables()
                .createAsync(Pair.definition(TableBuilder.diskTable("extra")).build()));
        pair.awaitSameTables();
        pair.east.nodes().forEach(SimulatedNode::kill);
        copies.forEach(Runnable::run);
        pair.east.nodes().forEach(OldCopies::startRestored);
        pair.west.await("it stops", () -> pair.recordOf(pair.west).problem().contains("--discard"));

        pair.await(Sites.start(pair.site(pair.west), pair.site(pair.east), true));
        pair.awaitPhase(pair.west, Phase.FOLLOWING);

        assertThat(standbysActions()).as("the entries of the lost table").noneMatch(entry -> entry.concerns("extra"));
    }
}
