package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.put;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.standby.ExtraCommits;
import io.twinlog.standby.Site;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Switches that are taken back, repeated or given to the wrong site. */
class OddSwitchesTest extends SiteScenario {
    /** The east goes on as a primary, and has a commit that the west lacks. */
    private Version forceWestUnheard() {
        pair.follow().task().kill();
        force(west);
        return write(east, "extra");
    }

    private List<Version> export(SimulatedCluster old) {
        ExtraCommits extra = pair.await(ExtraCommits.of(pair.site(old), pair.site(pair.otherThan(old))));
        List<Version> versions = new ArrayList<>();
        while (!extra.isOver()) {
            pair.await(extra.next())
                    .forEach(record -> versions.add(record.commit().version()));
        }
        return versions;
    }

    @Test
    void aStandbyWhoseClocksWentBackShowsALagAndCanBeForced() {
        pair.follow().task().kill();
        east.nodes().forEach(SimulatedNode::kill);
        west.nodes()
                .forEach(node -> node.host().jumpWallClock(-Duration.ofHours(1).toMillis()));

        SiteView view = pair.await(pair.site(west).look());
        assertThat(view.lagMillis()).isGreaterThan(10_000);
        assertThat(force(west).is(Phase.PRIMARY)).isTrue();
    }

    @Test
    void aSiteWhosePrimaryWasForcedBackExportsItsOwnCommits() {
        forceWestUnheard();
        Version own = write(west, "own");
        pair.await(pair.site(east).fence());
        forceBackWithNoLink(east);

        pair.startLink();

        west.await("it says why it waits", () -> !pair.recordOf(west).problem().isEmpty());
        assertThat(pair.recordOf(west).problem()).contains("export");
        assertThat(export(west)).containsExactly(own);
    }

    @Test
    void andFollowsAgainIfItHasNone() {
        forceWestUnheard();
        pair.await(pair.site(east).fence());
        forceBackWithNoLink(east);

        pair.startLink();
        write(east, "later");

        pair.awaitPhase(west, Phase.FOLLOWING);
        pair.awaitSameTables();
        assertThat(pair.staleCount(pair.at(west), DISK, "extra")).isEqualTo(1);
    }

    @Test
    void anOldSiteFollowsASuccessorThatWasFencedAndForcedBackMeanwhile() {
        pair.follow().task().kill();
        force(west);
        write(west, "before");
        pair.await(pair.site(west).fence());
        forceBackWithNoLink(west);

        pair.startLink();
        write(west, "after");

        pair.awaitPhase(east, Phase.FOLLOWING);
        pair.awaitSameTables();
    }

    @Test
    void anOldPrimaryIsFencedAlthoughItsSuccessorHasAnotherStandby() {
        Version extra = forceWestUnheard();
        try (SimulatedCluster third = west.startSite("t")) {
            pair.await(pair.site(west).forgetOther());
            pair.await(Sites.start(pair.site(third), pair.site(west), false));

            pair.startLink();

            pair.awaitPhase(east, Phase.FENCED);
            assertThat(export(east)).containsExactly(extra);
        }
    }

    @Test
    void anOldPrimaryIsFencedAlthoughItsSuccessorIsFencedToo() {
        forceWestUnheard();
        pair.await(pair.site(west).fence());
        assertRefused(Sites.start(pair.site(west), pair.site(east), true), "has taken over");

        pair.startLink();

        pair.awaitPhase(east, Phase.FENCED);
    }

    @Test
    void aPrimaryWhoseDisksAreFromBeforeASwitchIsFenced() {
        SimulatedClient link = pair.follow();
        List<Runnable> copies = east.nodes().stream().map(OldCopies::take).toList();
        for (SimulatedCluster next : List.of(west, east)) {
            pair.switchTo(next);
            pair.awaitPhase(pair.otherThan(next), Phase.FOLLOWING);
        }
        Version last = write(east, "a");
        pair.awaitSameTables();

        east.nodes().forEach(SimulatedNode::kill);
        copies.forEach(Runnable::run);
        east.nodes().forEach(OldCopies::startRestored);
        link.task().kill();
        pair.startLink();

        pair.awaitPhase(east, Phase.FENCED);
        assertThat(force(west).version()).isGreaterThan(last);
        assertThat(pair.staleCount(pair.at(west), DISK, "a")).isEqualTo(1);
    }

    @Test
    void soIsOneWhoseDisksAreFromBeforeThePairing() {
        List<Runnable> copies = east.nodes().stream().map(OldCopies::take).toList();
        forceWestUnheard();

        east.nodes().forEach(SimulatedNode::kill);
        copies.forEach(Runnable::run);
        east.nodes().forEach(OldCopies::startRestored);
        pair.startLink();

        pair.awaitPhase(east, Phase.FENCED);
        east.await(
                "it has reset",
                () -> Generations.isStandby(east.awaitLeader().node().engine().epoch()));
        pair.await(Sites.start(pair.site(east), pair.site(west), true));
        pair.awaitPhase(east, Phase.FOLLOWING);
        pair.awaitSameTables();
    }

    @Test
    void aSwitchToAPrimaryThatWasReplacedIsRefused() {
        forceWestUnheard();

        assertRefused(Sites.switchTo(pair.site(east), pair.site(west)), "has taken over");
    }

    @Test
    void aSiteThatIsForcedBackServesOnlyOnceItsStandbyWouldOutrankIt() {
        pair.follow().task().kill();
        pair.await(pair.site(east).fence());
        forceBackWithNoLink(east);
        forceBackWithNoLink(east);
        assertRefused(put(pair.at(east), DISK, "a", 1), "standby forget");

        SimulatedClient link = pair.startLink();
        Version last = write(east, "a");
        link.task().kill();
        east.nodes().forEach(SimulatedNode::kill);

        assertThat(force(west).version()).isGreaterThan(last);
    }

    @Test
    void orOnceThatIsGivenUpWhichCostsNoNewCopy() {
        pair.follow().task().kill();
        pair.await(pair.site(east).fence());
        forceBackWithNoLink(east);

        pair.await(pair.site(east).forgetOther());
        write(east, "a");

        assertThat(pair.await(Sites.start(pair.site(west), pair.site(east), false))
                        .is(Phase.FOLLOWING))
                .isTrue();
        pair.startLink();
        pair.awaitSameTables();
    }

    @Test
    void aStartThatIsCutShortLeavesNoPairedStandbyBelowItsPrimary() {
        pair.follow().task().kill();
        pair.await(pair.site(east).fence());
        forceBackWithNoLink(east);
        pair.await(pair.site(east).forgetOther());
        east.await("that is settled", () -> pair.recordOf(east).otherId() == 0);
        east.nodes().forEach(node -> node.logDisk().hang(3 * SECOND / 2, false));
        SimulatedClient command = east.newProcess();
        var _ = Sites.start(
                new Site(Twinlog.options(west.firstAddresses()).connect(command)),
                new Site(Twinlog.options(east.firstAddresses()).connect(command)),
                true);
        east.runFor(SECOND);
        command.task().kill();
        east.await("the primary is paired", () -> pair.recordOf(east).otherId() != 0);

        Version last = write(east, "a");
        east.nodes().forEach(SimulatedNode::kill);

        assertThat(force(west).version()).isGreaterThan(last);
    }

    @Test
    void aForcedPromotionWaitsOutASilenceThatIsLongerThanACall() {
        pair.follow().task().kill();
        east.nodes().forEach(SimulatedNode::kill);
        Site hasty = new Site(pair.at(west).withTimeout(Duration.ofMillis(500)));

        assertThat(pair.await(hasty.promote(true, 0)).is(Phase.PRIMARY)).isTrue();
    }

    @Test
    void aStandbyThatIsTakenBackOutranksItsPrimaryWithNoLink() {
        pair.follow().task().kill();
        pair.await(pair.site(east).fence());
        forceBackWithNoLink(east);
        pair.await(pair.site(east).forgetOther());

        pair.await(Sites.start(pair.site(west), pair.site(east), false));
        Version last = write(east, "a");
        east.nodes().forEach(SimulatedNode::kill);

        assertThat(force(west).version()).isGreaterThan(last);
    }
}
