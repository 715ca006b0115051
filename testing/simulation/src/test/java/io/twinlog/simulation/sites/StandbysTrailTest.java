package io.twinlog.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.TableBuilder;
import io.twinlog.node.Node;
import io.twinlog.node.activity.AuditEntry;
import io.twinlog.node.watches.AuditReads.Page;
import io.twinlog.node.watches.AuditReads.Query;
import io.twinlog.node.watches.AuditResumption;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Time;
import io.twinlog.standby.Site;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbysTrailTest extends SiteScenario {
    private Page page(SimulatedCluster site, Version after, int limit) {
        site.runFor(Time.SECOND);
        SimulatedNode leader = site.awaitLeader();
        Node node = leader.node();
        CompletableFuture<Page> page = new CompletableFuture<>();
        leader.life().task().deliver(() -> {
            var _ = AuditResumption.read(
                            new Query(after, 0, true, "", "", limit),
                            query -> node.auditReads(query)
                                    .read(node.disk().changeLog().head().version()))
                    .thenAccept(page::complete);
        });
        return site.await(page);
    }

    private List<AuditEntry> entriesAfter(SimulatedCluster site, Version after, int limit) {
        Page page = page(site, after, limit);
        List<AuditEntry> all = new ArrayList<>(page.entries());
        if (page.more()) {
            all.addAll(entriesAfter(site, Version.parse(page.next()), limit));
        }
        return all;
    }

    private List<String> tablesCreated(SimulatedCluster site, Version after) {
        return entriesAfter(site, after, 1000).stream()
                .filter(entry -> entry.action().equals("create table"))
                .map(entry -> entry.target().split(":", -1)[0])
                .toList();
    }

    private CompletableFuture<?> create(SimulatedCluster site, String table) {
        return pair.at(site)
                .tables()
                .createAsync(Pair.definition(TableBuilder.diskTable(table)).build());
    }

    @Test
    @KnownBug(journal = "a-reader-repeats-what-was-copied-at-level-7", failsWith = "the entries after that version")
    void aReaderRepeatsNothingThatWasCopiedAtLevel7() {
        try (Pair old = Pair.atLevel7()) {
            old.follow();
            old.await(old.at(old.east)
                    .tables()
                    .createAsync(Pair.definition(TableBuilder.diskTable("seen")).build()));
            Version seen = old.await(old.at(old.east).reads().versionAsync());
            old.await(old.at(old.east)
                    .tables()
                    .createAsync(
                            Pair.definition(TableBuilder.diskTable("later")).build()));
            old.west.runFor(5 * Time.SECOND);

            assertThat(page(old.west, seen, 1000).entries())
                    .as("the entries after that version")
                    .filteredOn(entry -> entry.action().equals("create table"))
                    .map(AuditEntry::target)
                    .containsExactly("later");
        }
    }

    @Test
    void aLinksStepThatLostToAnOrderIsNoRefusal() {
        pair.follow();
        SiteRecord overtaken = pair.await(new Site(pair.at(west)).look()).record();

        CompletableFuture<?> step = pair.at(west).askSiteAsync(new SiteRequest.Follow(overtaken).encode(), true);

        assertThatThrownBy(() -> pair.await(step)).hasMessageContaining("has changed since the link read it");
        assertThat(entriesAfter(west, Version.ZERO, 1000))
                .allMatch(entry -> entry.refusal().isEmpty());
    }

    /** A commit that is unsettled in the old disks gets another version there, and is not lost. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aNewCopyMarksTheEntriesOfJustTheCommitsThatThePrimaryHasLost(boolean isLastUnsettled, boolean isTrimmed) {
        pair.follow();
        pair.await(create(east, "first"));
        east.runFor(Time.SECOND);
        CompletableFuture<?> last = create(east, "last");
        pair.await(last);
        east.runFor(isLastUnsettled ? 0 : Time.SECOND);
        List<Runnable> copies = east.nodes().stream().map(OldCopies::take).toList();
        pair.await(create(east, "extra"));
        pair.awaitSameTables();
        goBackTo(copies);
        assertThat(entriesAfter(east, Version.ZERO, 1000))
                .filteredOn(entry -> entry.concerns("last"))
                .map(entry -> Version.parse(entry.version()).isBound())
                .containsExactly(isLastUnsettled);
        if (isTrimmed) {
            pair.await(
                    pair.site(east).trimTrail(pair.await(pair.site(east).look()).version()));
            assertThat(tablesCreated(east, Version.ZERO)).isEmpty();
        }

        pair.await(Sites.start(pair.site(west), pair.site(east), true));
        pair.awaitPhase(west, Phase.FOLLOWING);

        assertThat(tablesCreated(west, Version.ZERO)).containsExactly("first", "last");
        assertThat(entriesAfter(west, Version.ZERO, 1000))
                .filteredOn(entry -> entry.action().startsWith("discarded"))
                .hasSize(1);
    }

    private void goBackTo(List<Runnable> copies) {
        east.nodes().forEach(SimulatedNode::kill);
        copies.forEach(Runnable::run);
        east.nodes().forEach(OldCopies::startRestored);
        west.await("it stops", () -> pair.recordOf(west).problem().contains("--discard"));
    }

    @Test
    void oneThatIsBehindTheReaderRepeatsNothing() {
        SimulatedClient link = pair.follow();
        pair.await(create(east, "copied"));
        pair.awaitSameTables();
        link.task().kill();
        pair.await(create(east, "read"));
        Version atPrimary = Version.parse(page(east, Version.ZERO, 1000).next());

        Page early = page(west, atPrimary, 1000);
        pair.await(create(east, "unread"));
        pair.startLink();
        pair.awaitSameTables();

        assertThat(early.entries()).isEmpty();
        assertThat(tablesCreated(west, Version.parse(early.next()))).containsExactly("unread");
    }

    @Test
    void itsOwnEarlyVersionsDoNotPassForThePrimarysAtAnySizeOfPage() {
        restart(west);
        pair.await(create(west, "own"));
        // They take more than one scan of the store.
        AuditWords words = new AuditWords("change seats", "n".repeat(30_000));
        for (int number = 0; number < 20; number++) {
            west.awaitLeader().node().activity().audit.addAction("ada", "", words, "");
            west.runFor(Time.SECOND / 10);
        }
        pair.await(Sites.start(pair.site(west), pair.site(east), true));
        pair.startLink();
        pair.awaitPhase(west, Phase.FOLLOWING);
        pair.await(create(east, "copied"));
        pair.awaitSameTables();

        assertThat(entriesAfter(west, Version.ZERO, 1))
                .anyMatch(entry -> entry.concerns("copied"))
                .isEqualTo(entriesAfter(west, Version.ZERO, 1000));
    }

    @Test
    void eachSiteTrimsItsOwn() {
        pair.follow();
        pair.await(create(east, "old"));
        pair.awaitSameTables();
        Version atEast = Version.parse(page(east, Version.ZERO, 1000).next());
        Version atWest = Version.parse(page(west, Version.ZERO, 1000).next());
        pair.await(create(east, "new"));

        pair.await(pair.site(east).trimTrail(atEast));
        pair.awaitSameTables();
        assertThat(tablesCreated(east, Version.ZERO)).containsExactly("new");
        assertThat(tablesCreated(west, Version.ZERO)).containsExactly("old", "new");

        pair.await(pair.site(west).trimTrail(atWest));
        assertThat(tablesCreated(west, Version.ZERO)).containsExactly("new");
        pair.switchTo(west);
        pair.awaitPhase(east, Phase.FOLLOWING);
    }
}
