package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.core.cluster.ClusterSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Settings that are legal, but extreme or not the same on every node. */
class SettingsTest {
    @Test
    void aLongerSilenceBearsASlowerFlushButNotAHungDisk() {
        ToyCluster all = new ToyCluster(1, 3);
        for (ToyNode node : all.nodes) {
            node.settings = node.settings.with(ClusterSettings.Timing.forSilence(Duration.ofSeconds(5)));
            node.start();
        }
        all.awaitReady(all.nodes);
        ToyNode leader = all.leader();
        leader.logDisk.hang(8 * SECOND, false);
        all.world.runFor(10 * SECOND);
        assertThat(all.leader()).isSameAs(leader);

        leader.logDisk.hang(60 * SECOND, false);
        all.world.runFor(25 * SECOND);
        assertThat(all.leader()).isNotSameAs(leader);
    }

    @Test
    void aSilenceOfCenturiesBeforeASeatIsLostMeansNever() {
        ToyCluster all = new ToyCluster(1, 3);
        for (ToyNode node : all.nodes) {
            node.settings = node.settings.with(new ClusterSettings.Loss(Duration.ofMillis(Long.MAX_VALUE)));
            node.start();
        }
        all.awaitReady(all.nodes);
        all.followers().getFirst().cutPower();
        all.world.runFor(5 * SECOND);
        all.awaitCommits();
        assertThat(all.leader().epoch()).isOne();
    }

    @Test
    @KnownBug(journal = "unequal-silence-makes-nodes-unready", failsWith = "a healthy node is not ready")
    void aNodeWithAShorterSilenceThanTheOthersStaysReady() {
        ToyCluster all = new ToyCluster(1, 3);
        for (ToyNode node : all.nodes) {
            node.settings =
                    node.settings.with(new ClusterSettings.Timing(Duration.ofSeconds(5), Duration.ofSeconds(1)));
            node.start();
        }
        all.awaitReady(all.nodes);
        ToyNode hasty = all.followers().getFirst();
        hasty.settings = hasty.settings.with(ClusterSettings.Timing.DEFAULT);
        hasty.restart();
        all.awaitReady(all.nodes);
        all.quiet = true;
        for (int look = 0; look < 100; look++) {
            all.world.runFor(200 * MILLISECOND);
            assertThat(hasty.ready()).as("a healthy node is not ready").isTrue();
        }
    }
}
