package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.engine.ChangeLogReaders;
import io.twinlog.simulation.world.Time;
import io.twinlog.standby.ExtraCommits;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.state.CredentialChanges;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site of a pair restarts without one seat, which the operator declares lost. That begins an era. */
class LostSeatsTest {
    private final Pair pair = new Pair(1);
    private final SimulatedCluster east = pair.east;
    private final SimulatedCluster west = pair.west;

    @AfterEach
    void close() {
        pair.close();
    }

    private static void goOnWithoutASeat(SimulatedCluster site, long epochAbove) {
        site.nodes().forEach(SimulatedNode::cutPower);
        List<SimulatedNode> lost = List.of(site.nodes().getLast());
        List<SimulatedNode> left = site.nodesExcept(lost);
        left.forEach(SimulatedNode::start);
        site.await(
                "they wait",
                () -> left.getFirst().node().cluster().status().waitingFor().contains("seats lost"));
        assertThat(site.await(site.declareLost(left.getFirst(), lost, epochAbove))
                        .done())
                .isTrue();
        site.awaitReady(left);
    }

    private Version write(SimulatedCluster site, String id) {
        return pair.await(put(pair.at(site), DISK, id, 1)).version();
    }

    private void assertTakesNoWrites(SimulatedCluster site) {
        assertThatThrownBy(() -> write(site, "stray")).hasMessageContaining("not the primary");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 7, 20_000_000_000_007L})
    void aStandbyGoesOnFollowingAndCanTakeOver(long epochAbove) {
        pair.follow();
        goOnWithoutASeat(west, epochAbove);
        Version last = write(east, "a");

        assertTakesNoWrites(west);
        pair.awaitSameTables();
        assertThat(pair.switchTo(west).version()).isGreaterThan(last);
        pair.awaitPhase(east, Phase.FOLLOWING);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 7})
    void aPrimarysStandbyGoesOnFollowing(long epochAbove) {
        pair.await(pair.at(east)
                .tables()
                .createAsync(Pair.definition(TableBuilder.diskTable(CredentialChanges.TABLE))
                        .build()));
        pair.follow();
        write(east, "a");
        goOnWithoutASeat(east, epochAbove);
        pair.await(pair.at(east)
                .tables()
                .createAsync(Pair.definition(TableBuilder.diskTable("later")).build()));
        Version last = write(east, "b");

        pair.awaitSameTables();
        assertThat(pair.news).noneMatch(line -> line.contains("cannot follow"));
        assertThat(pair.switchTo(west).version()).isGreaterThan(last);
        assertThat(pair.staleCount(pair.at(west), DISK, "b")).isEqualTo(1);
    }

    @Test
    void aFencedSiteStaysFenced() {
        pair.follow().task().kill();
        pair.await(pair.site(east).fence());
        goOnWithoutASeat(east, Generations.start(2) + 7);

        assertTakesNoWrites(east);
    }

    @Test
    void aReplacedPrimaryThatIsGivenItsSuccessorsEpochComesUpFenced() {
        pair.follow().task().kill();
        pair.await(pair.site(west).promote(true, 0));
        goOnWithoutASeat(east, write(west, "a").epoch());

        assertTakesNoWrites(east);
        pair.startLink();
        write(west, "b");
        pair.awaitPhase(east, Phase.FOLLOWING);
        pair.awaitSameTables();
    }

    @Test
    void anOldSiteStillExportsItsExtraCommits() {
        pair.follow().task().kill();
        write(east, "extra");
        pair.await(pair.site(west).promote(true, 0));
        goOnWithoutASeat(east, 0);
        pair.startLink();

        east.await("it says why it waits", () -> pair.recordOf(east).problem().contains("export"));
        assertThat(pair.await(pair.await(ExtraCommits.of(pair.site(east), pair.site(west)))
                        .next()))
                .hasSize(1);
    }

    @Test
    void aWatchFromBeforeTheEraGetsAGapFromEitherSitesVersion() {
        pair.follow();
        Version atEast = write(east, "a");
        pair.switchTo(west);
        Version atWest = write(west, "b");
        write(west, "c");
        goOnWithoutASeat(west, 0);
        write(west, "d");

        for (Version after : List.of(atEast, atWest)) {
            assertThat(eventsAtWestAfter(after)).hasAtLeastOneElementOfType(WatchEvent.Gap.class);
        }
    }

    @Test
    void aWatchThatSawALostCommitGetsAGapAfterAPlannedSwitch() {
        SimulatedClient link = pair.follow();
        write(east, "kept");
        pair.awaitSameTables();
        link.task().kill();
        List<Runnable> copies = east.nodes().stream().map(OldCopies::take).toList();
        Version lost = write(east, "lost");
        east.nodes().forEach(SimulatedNode::kill);
        copies.forEach(Runnable::run);
        east.nodes().forEach(OldCopies::startRestored);
        east.awaitReady(east.nodes());
        pair.startLink();
        Version inEra = pair.await(pair.at(east).reads().versionAsync());
        east.runFor(2 * Time.SECOND);
        pair.switchTo(west);

        assertThat(eventsAtWestAfter(lost)).hasAtLeastOneElementOfType(WatchEvent.Gap.class);
        assertThat(eventsAtWestAfter(inEra)).doesNotHaveAnyElementsOfTypes(WatchEvent.Gap.class);
    }

    private List<WatchEvent> eventsAtWestAfter(Version after) {
        List<WatchEvent> events = new ArrayList<>();
        pair.await(pair.at(west).watchAsync(DISK, List.of(), after, events::add));
        west.runFor(Time.SECOND);
        return events;
    }

    @Test
    void aLinkOfRelease08IsNotLedThroughAnEra() {
        pair.follow().task().kill();
        Version before = write(east, "a");
        goOnWithoutASeat(east, 0);
        pair.await(pair.site(east).promote(true, 0));
        Version after = write(east, "b");

        assertThat(ChangeLogReaders.meetsAGap(Wire.RELEASE_0_8_VERSION, east, before, after))
                .isTrue();
        assertThat(ChangeLogReaders.meetsAGap(Wire.RELEASE_0_9_VERSION, east, before, after))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldSiteWithCredentialsFollowsAfterAnEraWithNoNewCopy(boolean confirms) {
        pair.await(pair.at(east)
                .tables()
                .createAsync(TableBuilder.diskTable(CredentialChanges.TABLE)
                        .key("name", ColumnType.STRING)
                        .column("hash", ColumnType.STRING)
                        .column("rights", ColumnType.STRING)
                        .build()));
        pair.follow().task().kill();
        pair.await(pair.site(west).promote(true, 0));
        goOnWithoutASeat(east, 0);
        if (confirms) {
            long epoch = pair.await(pair.site(east).promote(true, 0)).epoch();
            Steps confirmation = new Steps();
            confirmation.delete(CredentialChanges.TABLE, Columns.with("name", "/era-" + epoch));
            assertThat(pair.await(pair.at(east)
                            .reads()
                            .getAsync(CredentialChanges.TABLE, Columns.with("name", "/era-" + epoch))))
                    .isPresent();
            pair.await(pair.at(east).runAsync(confirmation));
        }

        pair.startLink();

        pair.awaitPhase(east, Phase.FOLLOWING);
        pair.awaitSameTables();
    }

    @Test
    void aFirstCopyBeginsAgainIfItsRowsMayBeOfLostCommits() {
        SiteLimitsTest.load(pair, 35_000);
        pair.await(Sites.start(pair.site(west), pair.site(east), false));
        SimulatedClient link = pair.startLink();
        pair.awaitPhase(west, Phase.COPYING);
        link.task().kill();

        goOnWithoutASeat(east, 0);
        pair.startLink();

        pair.awaitPhase(west, Phase.FOLLOWING);
        assertThat(pair.news).anyMatch(line -> line.contains("The copy begins again"));
    }

    @Test
    void aPrimaryThatIsGivenALaterSitesEpochGoesOnAboveItOnlyIfItIsForced() {
        pair.follow().task().kill();
        long seen = Generations.start(6) + 7;
        goOnWithoutASeat(east, seen);
        assertTakesNoWrites(east);

        assertThatThrownBy(() -> pair.await(pair.site(east).promote(true, 0))).hasMessageContaining("standby forget");
        pair.await(pair.site(east).forgetOther());

        assertThat(write(east, "a").epoch()).isGreaterThan(seen);
    }
}
