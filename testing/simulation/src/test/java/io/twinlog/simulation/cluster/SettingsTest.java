package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"5000, 400", "60000, 400", "400, 50"})
    void aNodeWithAShorterSilenceThanTheOthersStaysReady(long othersMs, long ownMs) {
        ToyCluster all = runningWithSilence(othersMs);
        ToyNode hasty = all.followers().getFirst();
        restartWithSilence(hasty, ownMs);
        expectToStayReady(all, all.nodes);
    }

    @ParameterizedTest
    @CsvSource({"5000, 400", "400, 50"})
    void soDoesAReplica(long othersMs, long ownMs) {
        ToyCluster all = runningWithSilence(othersMs);
        ToyNode hasty = all.addReplica("r1");
        restartWithSilence(hasty, ownMs);
        expectToStayReady(all, List.of(hasty));
    }

    @Test
    void aMajorityWithAShorterSilenceKeepsItsLeader() {
        ToyCluster all = runningWithSilence(5000);
        ToyNode leader = all.leader();
        long term = leader.cluster.status().disk().term();
        all.quiet = true;
        for (ToyNode follower : all.followers()) {
            restartWithSilence(follower, 400);
            expectToStayReady(all, all.nodes);
        }
        assertThat(leader.cluster.status().disk().term()).isEqualTo(term);
    }

    @Test
    void aNodeWithALongerSilenceRepeatsItsOrdersOftenEnough() {
        ToyCluster all = runningWithSilence(50);
        ToyNode patient = all.followers().getFirst();
        restartWithSilence(patient, 60_000);
        all.awaitReady(all.nodes);
        all.world.runFor(2 * SECOND);
        all.addNode();
        long begun = all.world.now();
        assertThat(all.changeSeats(patient, all.nodes).done()).isTrue();
        assertThat(all.world.now() - begun).isLessThan(10 * SECOND);
    }

    private static ToyCluster runningWithSilence(long millis) {
        ToyCluster all = new ToyCluster(1, 3);
        for (ToyNode node : all.nodes) {
            setSilence(node, millis);
            node.start();
        }
        all.await(
                "the founding",
                () -> all.nodes.stream().allMatch(ToyNode::ready),
                Math.max(30 * SECOND, 6 * millis * MILLISECOND));
        return all;
    }

    private static void setSilence(ToyNode node, long millis) {
        node.settings =
                node.settings.with(new ClusterSettings.Timing(Duration.ofMillis(millis), Duration.ofSeconds(1)));
    }

    private static void restartWithSilence(ToyNode node, long millis) {
        setSilence(node, millis);
        node.restart();
    }

    private static void expectToStayReady(ToyCluster all, List<ToyNode> nodes) {
        all.awaitReady(nodes);
        all.quiet = true;
        for (int look = 0; look < 100; look++) {
            all.world.runFor(200 * MILLISECOND);
            assertThat(nodes).as("a healthy node is not ready").allMatch(ToyNode::ready);
        }
    }
}
