package io.twinlog.simulation.sites;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.MEMORY;
import static io.twinlog.simulation.sites.Pair.put;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.client.Mirror;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Registry;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.standby.ExtraCommits;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.CredentialChanges;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StandbyTest {
    private final Pair pair = new Pair(1);
    private final SimulatedCluster east = pair.east;
    private final SimulatedCluster west = pair.west;

    @AfterEach
    void close() {
        pair.close();
    }

    private void assertRefused(CompletableFuture<?> call, String words) {
        assertThatThrownBy(() -> pair.await(call)).hasMessageContaining(words);
    }

    private void load(Twinlog db, String table, int rows) {
        for (int first = 0; first < rows; first += 1000) {
            Steps steps = new Steps();
            for (int row = first; row < first + 1000; row++) {
                steps.put(table, with("id", "row" + row).and("count", row));
            }
            pair.await(db.runAsync(steps));
        }
    }

    private static void restart(SimulatedCluster site) {
        site.nodes().forEach(SimulatedNode::start);
        site.awaitReady(site.nodes());
    }

    @Test
    void aStandbyServesStaleReadsAndNothingElse() {
        pair.await(put(pair.at(east), DISK, "a", 1));
        pair.await(put(pair.at(east), MEMORY, "a", 1));
        pair.follow();
        Twinlog db = pair.at(west).withTimeout(Duration.ofSeconds(1));

        assertThat(pair.staleCount(db, DISK, "a")).isEqualTo(1);
        assertThat(pair.staleCount(db, MEMORY, "a")).isEqualTo(-1);
        for (CompletableFuture<?> call : List.of(
                put(db, DISK, "a", 2),
                put(db, MEMORY, "a", 2),
                db.reads().getAsync(DISK, with("id", "a")),
                db.tables().dropAsync(DISK),
                db.leases().grantAsync(Duration.ofSeconds(5)),
                db.watchAsync(DISK, List.of(), null, _ -> {}))) {
            assertRefused(call, "not the primary");
        }
        pair.awaitSameTables();
    }

    @Test
    void theFirstCopyServesNothingAndKeepsUpWithChangesOfTheSchema() {
        Twinlog db = pair.at(east);
        load(db, DISK, 35_000);
        pair.await(db.tables()
                .createAsync(Pair.definition(TableBuilder.diskTable("gone")).build()));
        load(db, "gone", 1000);
        pair.await(pair.at(west)
                .tables()
                .createAsync(Pair.definition(TableBuilder.memoryTable("own")).build()));
        assertRefused(Sites.start(pair.site(west), pair.site(east), false), "--discard");
        pair.await(Sites.start(pair.site(west), pair.site(east), true));
        SimulatedClient link = pair.startLink();
        pair.awaitPhase(west, Phase.COPYING);
        link.task().kill();

        assertRefused(pair.at(west).staleReads().getAsync(DISK, with("id", "row1")), "still copying");
        assertRefused(pair.site(west).promote(true, 0), "no whole copy");
        pair.await(db.tables().dropAsync("gone"));
        pair.await(db.tables()
                .createAsync(Pair.definition(TableBuilder.diskTable("gone")).build()));
        pair.await(db.tables().changeAsync(DISK, TableChange.NONE.add("more", ColumnType.STRING)));
        pair.startLink();
        pair.await(db.tables().createIndexAsync(DISK, new IndexDefinition("by_count", List.of("count"), false)));
        load(db, "gone", 2000);

        pair.awaitPhase(west, Phase.FOLLOWING);
        pair.awaitSameTables();
    }

    @Test
    void plannedSwitchesLoseNothingAndMoveClientsThereAndBack() {
        pair.follow();
        Twinlog db = pair.atBoth();
        long clusterId = 0;
        long epoch = 0;
        for (SimulatedCluster next : List.of(west, east, west)) {
            pair.await(put(db, MEMORY, "a", 1));
            Version last = pair.await(put(db, DISK, "a", epoch)).version();
            clusterId = clusterId == 0 ? db.clusterId() : clusterId;

            SiteView promoted = pair.switchTo(next);

            assertThat(promoted.record().progress().isDrained()).isTrue();
            assertThat(promoted.record().progress().position().version()).isGreaterThanOrEqualTo(last);
            assertThat(pair.await(db.reads().getAsync(DISK, with("id", "a")))
                            .orElseThrow()
                            .getLong("count"))
                    .isEqualTo(epoch);
            assertThat(pair.await(db.reads().getAsync(MEMORY, with("id", "a")))).isEmpty();
            assertThat(db.siteId()).isEqualTo(promoted.record().siteId());
            assertThat(db.clusterId()).isEqualTo(clusterId);
            assertThat(db.epoch()).isEqualTo(promoted.epoch()).isGreaterThan(last.epoch());
            epoch = promoted.epoch();
            pair.awaitPhase(pair.otherThan(next), Phase.FOLLOWING);
        }
        pair.awaitSameTables();
        assertThat(pair.news).noneMatch(line -> line.contains("cannot follow"));
    }

    @Test
    void aStandbyIsNotPromotedBesideAPrimaryThatAnswers() {
        pair.follow();

        assertRefused(pair.site(west).promote(false, 0), "not known to be fenced");
        assertRefused(pair.site(west).promote(true, 0), "still answers");
        assertRefused(Sites.start(pair.site(east), pair.site(west), true), "not a primary");
        assertRefused(Sites.start(pair.site(east), pair.site(east), true), "same site");
    }

    @Test
    void anOldSiteIsFencedAndKeepsItsExtraCommitsUntilTheyAreDiscarded() {
        SimulatedClient link = pair.follow();
        Twinlog db = pair.atBoth();
        pair.await(put(db, DISK, "shared", 1));
        pair.awaitSameTables();
        link.task().kill();
        Version extra = pair.await(put(db, DISK, "extra", 1)).version();
        east.nodes().forEach(SimulatedNode::cutPower);

        SiteView promoted = pair.await(pair.site(west).promote(true, 0));
        assertThat(promoted.record().progress().isDrained()).isFalse();
        assertThat(promoted.record().progress().position().version()).isLessThan(extra);
        pair.await(put(db, DISK, "new", 1));

        restart(east);
        west.nodes().forEach(SimulatedNode::pause);
        assertThatThrownBy(() -> pair.await(put(db, DISK, "stray", 1))).isInstanceOf(TwinlogException.class);
        west.nodes().forEach(SimulatedNode::resume);
        assertThat(pair.staleCount(pair.at(east), DISK, "stray")).isEqualTo(-1);
        for (int client = 0; client < 6; client++) {
            assertThat(pair.await(put(pair.atBoth(), DISK, "new", 2)).epoch()).isGreaterThanOrEqualTo(promoted.epoch());
        }
        assertRefused(Sites.start(pair.site(west), pair.site(east), true), "has taken over");

        pair.startLink();
        east.await("it says why it waits", () -> pair.recordOf(east).problem().contains("export"));
        assertRefused(put(pair.at(east), DISK, "late", 1), "not the primary");
        assertThat(pair.await(pair.await(ExtraCommits.of(pair.site(east), pair.site(west)))
                        .next()))
                .singleElement()
                .satisfies(record -> assertThat(record.commit().version()).isGreaterThanOrEqualTo(extra));
        assertThat(pair.staleCount(pair.at(west), DISK, "extra")).isEqualTo(-1);

        pair.await(Sites.start(pair.site(east), pair.site(west), true));
        pair.awaitPhase(east, Phase.FOLLOWING);
        pair.awaitSameTables();
        assertThat(pair.staleCount(pair.at(east), DISK, "extra")).isEqualTo(-1);
    }

    @Test
    void noEraOfTheOldSiteReachesTheNewOnesEpochs() {
        pair.follow().task().kill();
        east.nodes().forEach(SimulatedNode::kill);
        long promoted = pair.await(pair.site(west).promote(true, 0)).epoch();
        west.nodes().forEach(SimulatedNode::kill);

        for (SimulatedCluster site : List.of(east, west)) {
            site.nodes().forEach(node -> OldCopies.giveEpochAbove(node, 5_000_000_000_000L));
            site.nodes().forEach(OldCopies::startRestored);
            site.awaitReady(site.nodes());
            pair.await(pair.site(site).promote(true, 0));
        }

        assertThat(pair.await(put(pair.at(east), DISK, "a", 1)).epoch()).isBetween(5_000_000_000_000L, promoted - 1);
        assertThat(pair.await(put(pair.at(west), DISK, "a", 1)).epoch()).isGreaterThan(promoted);
    }

    @Test
    void aStandbyWhoseDisksGoBackStaysOneAndCatchesUp() {
        // An era at a primary would add a row to this table.
        pair.await(pair.at(east)
                .tables()
                .createAsync(Pair.definition(TableBuilder.diskTable(CredentialChanges.TABLE))
                        .build()));
        pair.follow();
        List<Runnable> copies = west.nodes().stream().map(OldCopies::take).toList();
        Twinlog db = pair.at(east);
        pair.await(db.tables()
                .createAsync(Pair.definition(TableBuilder.diskTable("later")).build()));
        pair.await(put(db, "later", "a", 1));
        pair.awaitSameTables();

        west.nodes().forEach(SimulatedNode::kill);
        copies.forEach(Runnable::run);
        west.nodes().forEach(node -> OldCopies.giveEpochAbove(node, Generations.start(2) + 7));
        west.nodes().forEach(OldCopies::startRestored);
        west.awaitReady(west.nodes());

        pair.awaitSameTables();
        assertRefused(put(pair.at(west), DISK, "a", 1), "not the primary");
    }

    @Test
    void aStandbyKeepsWhatItHasWhenThePrimarysDisksGoBack() {
        pair.follow();
        List<Runnable> copies = east.nodes().stream().map(OldCopies::take).toList();
        pair.await(put(pair.at(east), DISK, "a", 1));
        pair.awaitSameTables();

        east.nodes().forEach(SimulatedNode::kill);
        copies.forEach(Runnable::run);
        east.nodes().forEach(OldCopies::startRestored);

        west.await("it says why it waits", () -> pair.recordOf(west).problem().contains("--discard"));
        assertThat(pair.staleCount(pair.at(west), DISK, "a")).isEqualTo(1);
        assertRefused(Sites.switchTo(pair.site(west), pair.site(east)), "nothing was changed");
    }

    @Test
    void aFencedSiteThatIsForcedBackOutranksAStandbyThatWasPromoted() {
        SimulatedClient link = pair.follow();
        long promoted = pair.switchTo(west).epoch();
        link.task().kill();
        west.nodes().forEach(SimulatedNode::kill);

        assertRefused(pair.site(east).promote(true, 0), "standby forget");
        assertThat(Generations.of(pair.await(pair.site(east).forgetOther()).epoch()))
                .isGreaterThan(Generations.of(promoted));
    }

    @Test
    void rowsExpireByThePrimarysTimeAndOnlyThere() {
        west.nodes()
                .forEach(node -> node.host().jumpWallClock(Duration.ofDays(1).toMillis()));
        SimulatedClient link = pair.follow();
        Steps steps = new Steps();
        steps.put(DISK, with("id", "brief").and("count", 1)).ttl(Duration.ofSeconds(3));
        steps.put(DISK, with("id", "long").and("count", 1)).ttl(Duration.ofSeconds(20));
        pair.await(pair.at(east).runAsync(steps));
        pair.awaitSameTables();
        link.task().kill();
        east.runFor(5 * SECOND);
        Twinlog db = pair.at(west);
        assertThat(pair.staleCount(db, DISK, "brief")).isEqualTo(1);

        pair.await(pair.site(west).promote(true, 0));

        west.runFor(14 * SECOND);
        assertThat(pair.staleCount(db, DISK, "brief")).isEqualTo(-1);
        assertThat(pair.staleCount(db, DISK, "long")).isEqualTo(1);
        west.await("the row expires", () -> pair.staleCount(db, DISK, "long") == -1);
    }

    @Test
    void aWatchHasNoGapAtAPlannedSwitchOfABusyTable() {
        pair.follow();
        Twinlog db = pair.atBoth();
        List<WatchEvent> events = new ArrayList<>();
        pair.await(db.watchAsync(DISK, List.of(), null, events::add));
        Twinlog writer = pair.atBoth();
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (int row = 0; row < 1000; row++) {
            String id = "row" + row;
            east.world().after(row * SECOND / 500, () -> writes.add(put(writer, DISK, id, 1)));
        }

        pair.switchTo(west);

        east.await(
                "the writes have ended",
                () -> writes.size() == 1000 && writes.stream().allMatch(CompletableFuture::isDone));
        east.runFor(SECOND);
        assertThat(writes).noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(events).noneMatch(WatchEvent.Gap.class::isInstance);
        assertThat(events.stream()
                        .flatMap(event ->
                                event instanceof WatchEvent.Changes batch ? batch.changes().stream() : Stream.empty())
                        .map(change -> change.row().getString("id")))
                .doesNotHaveDuplicates()
                .hasSize(1000);
    }

    @Test
    void aForcedSwitchBringsASecondGapOnlyIfChangesWereMissed() {
        SimulatedClient link = pair.follow();
        Twinlog db = pair.atBoth();
        Version behind = pair.await(put(db, DISK, "a", 1)).version();
        pair.await(put(db, DISK, "a", 2));
        pair.awaitSameTables();
        link.task().kill();
        Version ahead = pair.await(put(db, DISK, "a", 3)).version();
        east.nodes().forEach(SimulatedNode::kill);
        pair.await(pair.site(west).promote(true, 0));
        pair.await(put(db, DISK, "a", 4));

        for (Version after : List.of(behind, ahead)) {
            List<WatchEvent> events = new ArrayList<>();
            pair.await(db.watchAsync(List.of(DISK), after, events::add));
            east.runFor(SECOND);
            assertThat(events).filteredOn(WatchEvent.Gap.class::isInstance).hasSize(after.equals(ahead) ? 1 : 2);
        }
    }

    @Test
    void watchesMirrorsAndTheRegistryMoveOver() {
        pair.await(pair.at(east).tables().dropAsync(DISK));
        pair.await(pair.at(east)
                .tables()
                .createAsync(Pair.definition(TableBuilder.diskTable(DISK)).build()));
        pair.follow();
        Twinlog db = pair.atBoth();
        List<WatchEvent> events = new ArrayList<>();
        List<WatchEvent> feed = new ArrayList<>();
        List<Loss> losses = new ArrayList<>();
        pair.await(db.watchAsync(DISK, List.of(), null, events::add));
        pair.await(db.watchAsync(List.of(DISK), null, feed::add));
        Mirror mirror = pair.await(db.mirrorAsync(DISK, List.of()));
        Registry registry = pair.await(Registry.of(db, "broker").openAsync());
        Admission admission = pair.await(registry.admitAsync("device", Arguments.none(), losses::add));

        int round = 0;
        for (SimulatedCluster next : List.of(west, east)) {
            pair.switchTo(next);
            east.runFor(5 * SECOND);
            assertThat(List.of(events, feed))
                    .allSatisfy(seen -> assertThat(seen)
                            .hasAtLeastOneElementOfType(WatchEvent.Reset.class)
                            .noneMatch(WatchEvent.Gap.class::isInstance));
            events.clear();
            feed.clear();
            pair.await(put(db, DISK, "row" + round++, 1));
            east.runFor(SECOND);

            assertThat(List.of(events, feed))
                    .allSatisfy(seen -> assertThat(seen)
                            .anyMatch(event -> event instanceof WatchEvent.Changes changes
                                    && !changes.changes().isEmpty()));
            assertThat(mirror.rows()).hasSize(round);
            assertThat(pair.await(registry.ownerAsync("device")).orElseThrow().connection())
                    .isEqualTo(admission.registration().connection());
            assertThat(losses).isEmpty();
        }
    }
}
