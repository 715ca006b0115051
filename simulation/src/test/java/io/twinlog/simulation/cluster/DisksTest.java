package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.server.cluster.RestoreMark;
import io.twinlog.simulation.world.DiskStore;
import io.twinlog.simulation.world.Task;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Founding, and disks that are empty, old, damaged or restored. */
class DisksTest {
    private static final String GIVES_UP = "gives up its vote";

    @Test
    void foundingWaitsForEverySeat() {
        ToyCluster all = new ToyCluster(1, 3);
        all.nodes.subList(0, 2).forEach(ToyNode::start);
        all.world.runFor(20 * SECOND);
        assertThat(all.nodes.getFirst().cluster.clusterId()).isZero();
        assertThat(all.nodes.getFirst().cluster.whyUnavailable()).contains("n3");
        all.nodes.getLast().start();
        all.expectAgreement(all.nodes);
    }

    @Test
    void foundingSurvivesCrashesHalfWay() {
        for (int seed = 0; seed < 60; seed++) {
            ToyCluster all = new ToyCluster(seed, 3);
            all.nodes.forEach(ToyNode::start);
            for (int crash = 0; crash < 20; crash++) {
                all.world.runFor(all.world.dice().spread(MILLISECOND / 10, 40 * MILLISECOND));
                all.world.dice().pick(all.nodes).restart();
            }
            all.expectAgreement(all.nodes);
            assertThat(all.logged(GIVES_UP)).isZero();
        }
    }

    @Test
    void anEmptyDiskRejoinsByACheckpoint() {
        ToyCluster all = agedCluster();
        ToyNode node = all.leader();
        node.kill();
        node.wipe();
        node.start();
        all.expectAgreement(all.nodes);
        assertThat(all.logged("Fetching the disk tables")).isEqualTo(1);
    }

    @Test
    void aDiskThatLostEntriesIsExposed() {
        ToyCluster all = agedCluster();
        ToyNode node = all.followers().getFirst();
        Runnable rollBack = node.snapshot();
        all.world.runFor(SECOND);
        expectExposed(all, node, rollBack);
    }

    @Test
    void aDiskThatLostOnlyABootIsExposed() {
        ToyCluster all = agedCluster();
        all.quiet = true;
        all.world.runFor(SECOND);
        ToyNode node = all.followers().getFirst();
        Runnable rollBack = node.snapshot();
        node.restart();
        all.awaitReady(all.nodes);
        all.quiet = false;
        expectExposed(all, node, rollBack);
    }

    @Test
    void anOldDiskWaitsForAWitnessThatIsStillOpening() {
        ToyCluster all = agedCluster();
        ToyNode witness = all.leader();
        ToyNode ignorant = all.followers().getFirst();
        ToyNode node = all.followers().getLast();
        ignorant.kill();
        Runnable rollBack = node.snapshot();
        all.world.runFor(3 * SECOND);
        witness.kill();
        witness.logDisk.hang(2 * SECOND, true);
        witness.start();
        ignorant.start();
        expectExposed(all, node, rollBack);
    }

    @Test
    void theOperatorsWordCondemnsADiskThatNobodyCouldExpose() {
        ToyCluster all = agedCluster();
        ToyNode node = all.followers().getFirst();
        node.settings = node.settings.withDiskRestored(true);
        expectExposed(all, node, () -> {});
    }

    @Test
    void aLeaderWithAFullDiskHandsOverAndKeepsItsVoteForLater() {
        ToyCluster all = agedCluster();
        ToyNode node = all.leader();
        node.logDisk.setFull(true);
        all.world.runFor(SECOND);
        all.expectAgreement(all.nodes.stream().filter(other -> other != node).toList());
        assertThat(node.cluster.whyUnavailable()).contains("cannot write");

        node.logDisk.setFull(false);
        node.restart();
        all.expectAgreement(all.nodes);
        assertThat(all.logged(GIVES_UP)).isZero();
    }

    @Test
    void aNodeOfAnotherClusterIsIgnoredAndNamed() {
        ToyCluster all = agedCluster();
        ToyNode node = all.followers().getFirst();
        Runnable ownDisk = node.snapshot();
        List<ToyNode> others = all.nodes.stream().filter(other -> other != node).toList();
        all.nodes.forEach(ToyNode::kill);
        all.nodes.forEach(ToyNode::wipe);
        all.ledger = new Ledger();
        all.nodes.forEach(ToyNode::start);
        all.awaitReady(all.nodes);

        node.kill();
        ownDisk.run();
        node.start();
        all.world.runFor(5 * SECOND);
        all.expectAgreement(others);
        assertThat(node.cluster.whyUnavailable()).contains("of another cluster");
        assertThat(all.logged(GIVES_UP)).isZero();
    }

    @Test
    void aDamagedDiskRejoins() {
        ToyCluster all = agedCluster();
        all.leader().tableDisk.corrupt();
        all.world.runFor(SECOND);
        all.expectAgreement(all.nodes);
        assertThat(all.logged(GIVES_UP)).isEqualTo(1);
    }

    @Test
    void damageToEveryDiskNeverPassesForAFirstStart() {
        ToyCluster all = agedCluster();
        all.nodes.forEach(ToyNode::kill);
        all.nodes.forEach(node -> node.logDisk.corrupt());
        all.nodes.forEach(ToyNode::start);
        all.world.runFor(20 * SECOND);
        assertThat(all.nodes).allMatch(node -> node.cluster.clusterId() == 0);
    }

    @Test
    void aSurvivorStartsAgainAndGrows() {
        ToyCluster all = agedCluster();
        ToyNode survivor = all.leader();
        all.quiet = true;
        all.world.runFor(SECOND);
        long oldCluster = survivor.cluster.clusterId();
        long digest = survivor.disk.digest;
        all.nodes.forEach(ToyNode::kill);
        all.nodes.stream().filter(node -> node != survivor).forEach(ToyNode::wipe);
        Task tool = survivor.host.spawn();
        new DiskStore(all.world, tool, survivor.logDisk).write(RestoreMark.batch(), true, tool::kill);
        all.world.runFor(SECOND);

        ToyCluster.configure(survivor, List.of(survivor));
        survivor.start();
        all.world.runUntil(() -> survivor.cluster.clusterId() != 0, SECOND);
        all.world.runUntil(() -> survivor.disk.digest == digest, SECOND);
        assertThat(survivor.disk.digest).isEqualTo(digest);
        all.quiet = false;
        all.nodes.stream().filter(node -> node != survivor).forEach(ToyNode::start);
        all.awaitReady(List.of(survivor));
        assertThat(all.changeSeats(survivor, all.nodes).done()).isTrue();
        all.expectAgreement(all.nodes);
        assertThat(survivor.cluster.clusterId()).isNotEqualTo(oldCluster);
        assertThat(survivor.epoch()).isGreaterThan(1_000_000_000_000L);
    }

    private static void expectExposed(ToyCluster all, ToyNode node, Runnable rollBack) {
        node.kill();
        rollBack.run();
        node.start();
        all.expectAgreement(all.nodes);
        assertThat(all.logged(GIVES_UP)).isEqualTo(1);
    }

    private static ToyCluster agedCluster() {
        ToyCluster all = ToyCluster.running(3, 3);
        all.world.runFor(10 * SECOND);
        return all;
    }
}
