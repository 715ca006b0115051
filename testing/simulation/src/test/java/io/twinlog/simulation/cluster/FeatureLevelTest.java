package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.ports.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
    private static final int OLD = FeatureLevel.LOWEST_LIVE;
    private static final int NEW = FeatureLevel.HIGHEST;

    @Test
    void aNewClusterIsAtTheTopLevelBeforeAnyNodeIsReady() {
        ToyCluster cluster = new ToyCluster(1, 3);
        cluster.nodes.forEach(ToyNode::start);
        for (ToyNode node : cluster.nodes) {
            cluster.awaitReady(List.of(node));
            assertThat(node.cluster.featureLevel()).isEqualTo(NEW);
        }
    }

    @Test
    void theLevelRisesAfterTheLastSeatIsUpgradedAndOutlastsACrashOfAll() {
        ToyCluster cluster = oldCluster();
        long epoch = cluster.leader().epoch();
        for (ToyNode node : cluster.nodes) {
            expectOldLevel(cluster);
            restartAt(NEW, node);
            cluster.awaitReady(cluster.nodes);
        }
        awaitNewLevel(cluster);
        cluster.expectAgreement(cluster.nodes);
        assertThat(cluster.leader().epoch()).isEqualTo(epoch);

        cluster.nodes.forEach(ToyNode::kill);
        ToyNode alone = cluster.nodes.getLast();
        alone.start();
        cluster.world.runFor(SECOND);
        assertThat(alone.cluster.featureLevel()).isEqualTo(NEW);
    }

    @Test
    void aSilentSeatHoldsTheLevelBack() {
        ToyCluster cluster = oldCluster();
        upgrade(cluster, cluster.nodes.subList(0, 2));
        cluster.nodes.getLast().kill();
        expectOldLevel(cluster);
        assertThat(cluster.leader().cluster.features().heldBackBy()).containsExactly("n3");
    }

    @Test
    void anOldReplicaHoldsTheLevelBackEvenBelowOtherReplicas() {
        ToyCluster cluster = oldCluster();
        List<ToyNode> replicas = List.of(cluster.addReplica("r1"), cluster.addReplica("r2"));
        cluster.awaitReady(replicas);
        ToyNode old = cluster.addReplica("r3");
        restartAt(OLD, old);
        cluster.awaitReady(List.of(old));
        upgrade(cluster, cluster.nodes);
        expectOldLevel(cluster);
        assertThat(old.ready()).isTrue();

        restartAt(NEW, old);
        awaitNewLevel(cluster);
        cluster.await("the replica's level", () -> old.cluster.featureLevel() == NEW, 5 * SECOND);
    }

    @Test
    void anOldJoinerHoldsTheLevelBack() {
        ToyCluster cluster = oldCluster();
        List<ToyNode> seated = List.copyOf(cluster.nodes);
        restartAt(OLD, cluster.addNode());
        upgrade(cluster, seated);
        expectOldLevel(cluster);
        assertThat(cluster.leader().cluster.features().heldBackBy()).containsExactly("n4");
    }

    @Test
    void anOldNodeOnAnEmptyDiskIsTurnedAwayAndSaysWhy() {
        ToyCluster cluster = ToyCluster.running(2, 3);
        ToyNode node = cluster.followers().getFirst();
        node.kill();
        node.wipe();
        node.settings = node.settings.withHighestLevel(OLD);
        node.start();
        cluster.world.runFor(10 * SECOND);
        assertThat(node.ready()).isFalse();
        assertThat(node.cluster.clusterId()).isZero();
        assertThat(node.cluster.whyUnavailable()).contains("feature level " + NEW);

        restartAt(NEW, node);
        cluster.expectAgreement(cluster.nodes);
    }

    @Test
    void anOldNodeRefusesAFolderOfAHigherLevel() {
        ToyCluster cluster = ToyCluster.running(3, 3);
        restartAt(OLD, cluster.followers().getFirst());
        assertThatThrownBy(() -> cluster.world.runFor(SECOND)).hasStackTraceContaining("feature level " + NEW);
    }

    private static ToyCluster oldCluster() {
        ToyCluster cluster = new ToyCluster(4, 3);
        for (ToyNode node : cluster.nodes) {
            node.settings = node.settings.withHighestLevel(OLD);
            node.start();
        }
        cluster.awaitReady(cluster.nodes);
        return cluster;
    }

    private static void upgrade(ToyCluster cluster, List<ToyNode> nodes) {
        for (ToyNode node : nodes) {
            restartAt(NEW, node);
            cluster.awaitReady(nodes);
        }
    }

    private static void restartAt(int level, ToyNode node) {
        node.settings = node.settings.withHighestLevel(level);
        node.restart();
    }

    private static void expectOldLevel(ToyCluster cluster) {
        cluster.world.runFor(20 * SECOND);
        assertThat(cluster.nodes).allMatch(node -> node.cluster.featureLevel() == OLD);
    }

    private static void awaitNewLevel(ToyCluster cluster) {
        cluster.await(
                "the new level",
                () -> cluster.nodes.stream().allMatch(node -> node.cluster.featureLevel() == NEW),
                15 * SECOND);
    }
}
