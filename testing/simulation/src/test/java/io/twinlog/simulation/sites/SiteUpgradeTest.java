package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.MEMORY;
import static io.twinlog.simulation.sites.Pair.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Twinlog;
import io.twinlog.node.NodeSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.engine.ChangeLogReaders;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One site is at feature level 8 while the other is at 7. */
class SiteUpgradeTest {
    private static void upgrade(SimulatedCluster site) {
        for (SimulatedNode node : site.nodes()) {
            node.setSettings(new NodeSettings(
                    node.settings().cluster().withHighestLevel(FeatureLevel.RELEASE_0_9),
                    node.settings().engine()));
            node.kill();
            node.start();
            site.awaitReady(site.nodes());
        }
        site.await(
                "its level has risen",
                () -> site.nodes().stream()
                        .allMatch(node -> node.node().cluster().featureLevel() == FeatureLevel.RELEASE_0_9));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theHoldOfAnOldSiteThatIsPromotedOutlastsANewCopy(boolean isOtherOld) {
        try (Pair pair = Pair.atLevels(1, isOtherOld, true)) {
            RevocationsTest.createCredentials(pair);

            RevocationsTest.promoteAHeldStandbyAndGoBack(pair, true);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eitherSiteMayGoFirst(boolean primaryFirst) {
        try (Pair pair = Pair.atLevel7()) {
            pair.follow();
            Twinlog db = pair.atBoth();
            long epoch = pair.await(put(db, MEMORY, "a", 1)).epoch();

            upgrade(primaryFirst ? pair.east : pair.west);

            assertThat(pair.await(put(db, DISK, "a", 0)).epoch()).isEqualTo(epoch);
            for (SimulatedCluster next : List.of(pair.west, pair.east)) {
                pair.switchTo(next);
                pair.awaitPhase(pair.otherThan(next), Phase.FOLLOWING);
                SiteScenario.restart(next);
                pair.await(put(db, DISK, "a", ++epoch));
                pair.awaitSameTables();
            }
            upgrade(primaryFirst ? pair.west : pair.east);
            pair.await(put(db, DISK, "b", 1));
            pair.awaitSameTables();
        }
    }

    @Test
    void aStandbySaysThatItNeedsItsUpgradeForTheLargestCommit() {
        try (Pair pair = Pair.atLevel7()) {
            SiteLimitsTest.createFiles(pair);
            pair.follow();

            SiteLimitsTest.commitTheLargest(pair);

            pair.west.await(
                    "it says why it waits",
                    () -> pair.recordOf(pair.west).problem().contains("upgrade"));
            upgrade(pair.west);
            pair.west.await(
                    "it goes on", () -> pair.recordOf(pair.west).problem().isEmpty());
        }
    }

    @Test
    @KnownBug(journal = "an-older-release-restores-later-commits", failsWith = "a gap for the old follower")
    void aFollowerOfRelease08SavesNoCommitOfALaterLevel() {
        try (Pair pair = Pair.atLevel7()) {
            Version before = pair.await(put(pair.at(pair.east), DISK, "a", 1)).version();
            upgrade(pair.east);
            Version after = pair.await(put(pair.at(pair.east), DISK, "a", 2)).version();

            assertThat(ChangeLogReaders.meetsAGap(Wire.RELEASE_0_8_VERSION, pair.east, before, after))
                    .as("a gap for the old follower")
                    .isTrue();
        }
    }
}
