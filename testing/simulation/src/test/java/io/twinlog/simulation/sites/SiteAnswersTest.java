package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.put;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Disk;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What clients and operators are told around a switch. */
class SiteAnswersTest extends SiteScenario {
    @Test
    void aStartWithoutDiscardKeepsATableThatWasMadeMeanwhile() {
        east.nodes().forEach(node -> node.logDisk().setLongestFlush(900 * MILLISECOND));
        CompletableFuture<SiteView> start = Sites.start(pair.site(west), pair.site(east), false);
        west.runFor(50 * MILLISECOND);
        pair.await(pair.at(west)
                .tables()
                .createAsync(Pair.definition(TableBuilder.diskTable("own")).build()));

        assertRefused(start, "--discard");

        pair.await(put(pair.at(west), "own", "a", 1));
        assertThat(pair.await(pair.site(east).look()).record().otherId()).isZero();
    }

    @Test
    void aStandbySaysOfNoChangeOfTheSchemaThatItIsDoneOrImpossible() {
        pair.follow();
        Twinlog db = pair.at(west).withTimeout(Duration.ofSeconds(1));

        assertRefused(
                db.tables()
                        .createAsync(
                                Pair.definition(TableBuilder.diskTable(DISK)).build()),
                "not the primary");
        assertRefused(db.tables().dropAsync("new"), "not the primary");
        assertRefused(db.tables().dropIndexAsync(DISK, "new"), "not the primary");
    }

    @Test
    void theOtherSitesVersionHasTheColumnsOfItsTimeOrNone() {
        pair.follow();
        Twinlog db = pair.atBoth();
        pair.await(db.tables().changeAsync(DISK, TableChange.NONE.rename("id", "name")));
        Version between = pair.await(db.reads().versionAsync());
        Version last = pair.await(db.tables().changeAsync(DISK, TableChange.NONE.rename("name", "key")));
        pair.switchTo(west);
        pair.await(db.tables().changeAsync(DISK, TableChange.NONE.rename("key", "later")));

        assertThat(pair.await(db.tables().asOfAsync(DISK, last))
                        .orElseThrow()
                        .definition()
                        .key())
                .containsExactly("key");
        assertThat(pair.await(db.tables().asOfAsync(DISK, between))).isEmpty();
    }

    @Test
    void idleWatchesBesideABusyRowGetNoGap() {
        pair.follow();
        Twinlog db = pair.atBoth();
        List<WatchEvent> events = new ArrayList<>();
        IntStream.range(0, 1000)
                .mapToObj(row -> db.watchAsync(DISK, List.of(Value.of("idle" + row)), null, events::add))
                .toList()
                .forEach(pair::await);
        Twinlog writer = pair.atBoth();
        for (int write = 0; write < 200; write++) {
            east.world().after(write * 20L * MILLISECOND, () -> {
                var _ = put(writer, DISK, "busy", 1);
            });
        }
        east.runFor(2 * SECOND);

        pair.switchTo(west);
        west.runFor(5 * SECOND);

        assertThat(events).filteredOn(WatchEvent.Reset.class::isInstance).hasSize(1000);
        assertThat(events).filteredOn(WatchEvent.Gap.class::isInstance).isEmpty();
    }

    @Test
    void aWatchOutlastsALostPrimaryThatIsRebuiltBeforeThePromotion() {
        pair.follow().task().kill();
        Twinlog db = pair.atBoth();
        List<WatchEvent> events = new ArrayList<>();
        pair.await(db.watchAsync(DISK, List.of(), null, events::add));
        east.nodes().forEach(SimulatedNode::kill);
        east.nodes().forEach(node -> node.disks().forEach(Disk::wipe));
        restart(east);
        east.runFor(20 * SECOND);

        force(west);
        west.runFor(5 * SECOND);
        pair.await(put(db, DISK, "a", 1));

        west.await(
                "the watch has the row",
                () -> events.stream()
                        .anyMatch(event -> event instanceof WatchEvent.Changes batch
                                && !batch.changes().isEmpty()));
    }

    @Test
    void aForcedSwitchIsRememberedThroughPlannedOnes() {
        SimulatedClient link = pair.follow();
        pair.switchTo(west);
        pair.awaitPhase(east, Phase.FOLLOWING);
        assertThat(pair.recordOf(west).marks().forcedEpoch()).isZero();
        link.task().kill();
        long before = pair.await(pair.site(west).fence()).epoch();
        long forced = force(east).epoch();
        pair.startLink();
        pair.awaitPhase(west, Phase.FOLLOWING);

        assertThat(pair.switchTo(west).record().marks().forcedEpoch()).isBetween(before, forced);
    }
}
