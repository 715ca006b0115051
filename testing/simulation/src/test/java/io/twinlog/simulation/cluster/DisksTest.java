package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.EpochBound;
import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.WriteBatch;
import io.twinlog.simulation.world.Disk;
import io.twinlog.simulation.world.DiskStore;
import io.twinlog.simulation.world.Task;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Founding, and disks that are empty, old, damaged or restored. */
class DisksTest {

    @Test
    void foundingWaitsForEverySeat() {
        ToyCluster all = new ToyCluster(1, 3);
        all.nodes.subList(0, 2).forEach(ToyNode::start);
        all.world.runFor(20 * SECOND);
        assertThat(all.nodes.getFirst().cluster.status().clusterId()).isZero();
        assertThat(all.nodes.getFirst().cluster.whyUnavailable()).contains("n3");
        all.nodes.getLast().start();
        all.expectAgreement(all.nodes);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void wipedFoundersWithTheirFirstListRejoinTheClusterThatHasGrown(int founders) {
        for (long seed = 0; seed < 5; seed++) {
            ToyCluster all = ToyCluster.running(seed, founders);
            List<ToyNode> first = List.copyOf(all.nodes);
            long cluster = all.leader().cluster.clusterId();
            IntStream.rangeClosed(0, founders).forEach(_ -> all.addNode());
            assertThat(all.changeSeats(all.leader(), all.nodes).done()).isTrue();
            first.forEach(ToyNode::kill);
            first.forEach(ToyNode::wipe);
            all.world.runFor(5 * SECOND + seed * 140 * MILLISECOND);
            first.forEach(ToyNode::start);
            all.expectAgreement(all.nodes);
            assertThat(all.nodes).allMatch(node -> node.cluster.clusterId() == cluster);
        }
    }

    /** For all that the rebooted node can prove, the seats in its settings have come back, and have committed with it. */
    @Test
    void aWaitForRemovedSeatsEndsWithTheCommandThatItNames() {
        for (long seed = 0; seed < 10; seed++) {
            ToyCluster all = ToyCluster.running(seed, 5);
            List<ToyNode> kept = List.copyOf(all.nodes.subList(0, 3));
            ToyNode rebooted = kept.getFirst();
            ClusterSettings withFiveSeats = rebooted.settings;
            assertThat(all.changeSeats(rebooted, kept).done()).isTrue();
            all.expectAgreement(kept);
            all.nodes.stream().filter(node -> node != kept.get(1)).forEach(ToyNode::cutPower);
            rebooted.settings = withFiveSeats;
            rebooted.start();
            all.world.runFor(10 * SECOND);

            List<String> awaited = rebooted.cluster.status().awaitedSeats();
            assertThat(awaited).containsExactly("n3", "n4", "n5");
            AdminResult result =
                    all.order(done -> rebooted.cluster.seatCommands().declareLost(awaited, done), rebooted);
            assertThat(result.done()).as(result.message()).isTrue();
            all.expectAgreement(kept.subList(0, 2));
        }
    }

    @Test
    void onceARebuiltNodeIsReadyAnotherDiskMayBeLost() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode rebuilt = all.followers().getFirst();
        ToyNode other = all.followers().getLast();
        rebuilt.kill();
        rebuilt.wipe();
        rebuilt.start();

        // So that the entry which ends the change is on no disk for a while after the one which began it is committed.
        all.nodes.forEach(node -> node.logDisk.setSlowness(200 * MILLISECOND));

        assertThat(all.world.runUntil(rebuilt::ready, 30 * SECOND)).isTrue();
        all.nodes.forEach(ToyNode::kill);
        other.wipe();
        all.nodes.forEach(node -> node.logDisk.setSlowness(0));
        all.nodes.forEach(ToyNode::start);

        all.expectAgreement(all.nodes);
    }

    @Test
    void aReplicaFollowsNoClusterThatOneDiskCouldTakeWithIt() {
        ToyCluster all = new ToyCluster(1, 3);
        ToyNode founder = all.nodes.getFirst();
        all.nodes.forEach(ToyNode::start);
        all.world.runUntil(() -> all.world.trace().count(Coverage.CLUSTER_JOINED) > 0, 5 * SECOND);
        all.isolate(List.of(founder));
        ToyNode replica = all.addReplica("r1");
        all.world.runFor(10 * SECOND);

        founder.kill();
        founder.wipe();
        all.network.heal();
        founder.start();

        all.awaitReady(all.nodes);
        all.awaitReady(List.of(replica));
    }

    @Test
    void clientsAreToldNoClusterIdThatOneDiskCouldTakeWithIt() {
        ToyCluster all = new ToyCluster(1, 3);
        ToyNode founder = all.nodes.getFirst();
        all.nodes.forEach(ToyNode::start);
        all.world.runUntil(() -> all.world.trace().count(Coverage.CLUSTER_JOINED) > 0, 5 * SECOND);
        all.isolate(List.of(founder));
        all.world.runFor(SECOND);
        assertThat(founder.cluster.status().clusterId()).isNotZero();
        assertThat(founder.cluster.clusterId()).isZero();
        all.network.heal();
        all.awaitReady(all.nodes);
        assertThat(founder.cluster.clusterId()).isNotZero();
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
            assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isZero();
        }
    }

    @Test
    void aWipedFounderFoundsNoSecondClusterWhileTheOthersStoreTheFirstCharter() {
        ToyCluster all = new ToyCluster(1, 3);
        all.nodes.forEach(ToyNode::start);
        all.world.runFor(100 * MILLISECOND);
        all.nodes.subList(1, 3).forEach(node -> node.logDisk.hang(2 * SECOND, false));
        assertThat(all.world.runUntil(() -> all.world.trace().count(Coverage.CLUSTER_JOINED) == 3, SECOND))
                .isTrue();
        ToyNode founder = all.nodes.getFirst();

        founder.kill();
        founder.wipe();
        founder.start();

        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.CLUSTER_JOINED))
                .as("three founded it, and one joined it")
                .isEqualTo(4);
    }

    @Test
    void anEmptyDiskRejoinsByACheckpoint() {
        ToyCluster all = agedCluster();
        ToyNode node = all.leader();
        node.kill();
        node.wipe();
        node.start();
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_COPY_BEGUN)).isEqualTo(1);
    }

    @Test
    void aCheckpointThatIsDamagedAtItsSourceIsFetchedFromAnotherAndTheSourceIsRebuiltAfterwards() {
        ToyCluster all = agedCluster();
        ToyNode node = all.followers().getFirst();
        ToyNode damaged = all.followers().getLast();
        damaged.tableDisk.rot();
        node.kill();
        node.wipe();
        node.start();
        all.await(
                "the source to be rebuilt",
                () -> all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP) == 1,
                30 * SECOND);
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_COPY_BEGUN)).isEqualTo(3);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isOne();
        assertThat(damaged.tableDisk.isRotten()).isFalse();
    }

    @Test
    void noNodeIsSpareWhileADamagedDiskWaitsToGiveUpItsVote() {
        ToyCluster all = agedCluster();
        ToyNode leader = all.leader();
        ToyNode node = all.followers().getFirst();
        ToyNode damaged = all.followers().getLast();
        damaged.tableDisk.rot();
        node.kill();
        all.await("the loss to be seen", () -> !leader.cluster.status().mayLoseOne(), 30 * SECOND);
        node.wipe();
        node.start();

        all.await("a spare node", () -> leader.cluster.status().mayLoseOne(), 30 * SECOND);
        assertThat(damaged.tableDisk.isRotten()).isFalse();
        leader.kill();
        all.expectAgreement(List.of(node, damaged));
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
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDiskThatHasRoomAgainRecoversWithoutARestart(boolean log) {
        ToyCluster all = agedCluster();
        ToyNode node = all.leader();
        Disk disk = log ? node.logDisk : node.tableDisk;
        disk.setFull(true);
        all.world.runFor(10 * SECOND);
        assertThat(all.world.trace().count(Coverage.DISK_REOPENED)).isZero();
        disk.setFull(false);
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_REOPENED)).isEqualTo(1);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isZero();
    }

    @Test
    void withEveryDiskFullTheMemoryLogGoesOnAndTheDisksRecover() {
        ToyCluster all = agedCluster();
        all.nodes.forEach(node -> node.logDisk.setFull(true));
        all.world.runFor(10 * SECOND);
        all.awaitCommits();
        all.nodes.forEach(node -> node.logDisk.setFull(false));
        all.expectAgreement(all.nodes);
        assertThat(all.nodes).allMatch(node -> node.epoch() == 1);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isZero();
    }

    @Test
    void aLeaderStaysWhenTooFewDisksFlushToElectAnother() {
        ToyCluster all = ToyCluster.running(3, 5);
        all.world.runFor(SECOND);
        all.followers().subList(0, 2).forEach(node -> node.logDisk.hang(60 * SECOND, false));
        all.leader().logDisk.hang(60 * SECOND, false);
        all.world.runFor(5 * SECOND);
        assertThat(all.awaitCommits()).isLessThan(100);
    }

    @Test
    void aLeaderWhoseTablesAreFullStaysWhenTheOthersLogsAreToo() {
        ToyCluster all = agedCluster();
        ToyNode leader = all.leader();
        leader.tableDisk.setFull(true);
        all.world.runUntil(() -> all.world.trace().count(Coverage.DISK_WRITE_FAILED) > 0, SECOND);
        all.nodes.stream().filter(node -> node != leader).forEach(node -> node.logDisk.setFull(true));
        all.world.runFor(5 * SECOND);
        assertThat(all.awaitCommits()).isLessThan(100);
    }

    @Test
    void aLeaderWhoseDiskHangsForGoodHandsOverEvenToASlowOne() {
        ToyCluster all = agedCluster();
        ToyNode leader = all.leader();
        all.followers().forEach(node -> node.logDisk.setSlowness(900 * MILLISECOND));
        all.world.runFor(5 * SECOND);
        leader.logDisk.hang(600 * SECOND, false);
        all.await("another leader", () -> all.world.trace().count(Coverage.LEAD_HANDED_OVER) > 0, 15 * SECOND);
    }

    @Test
    void anOldDiskFromWhenTheClusterHadOneSeatDoesNotStartOnItsOwn() {
        for (long seed = 0; seed < 5; seed++) {
            ToyCluster all = ToyCluster.running(seed, 1);
            ToyNode founder = all.leader();
            all.world.runFor(SECOND);
            Runnable rollBack = founder.snapshot();
            all.addNode();
            all.addNode();
            assertThat(all.changeSeats(founder, all.nodes).done()).isTrue();
            founder.kill();
            all.world.runFor(5 * SECOND + seed * 140 * MILLISECOND);
            expectExposed(all, founder, rollBack);
        }
    }

    @Test
    void theLogThatIsKeptForASlowNodeTakesOnlyAShareOfTheRoom() {
        int withRoom = entriesKeptForAHungFollower(1 << 30);
        int withoutRoom = entriesKeptForAHungFollower(10_000);
        assertThat(withRoom).isGreaterThan(400);
        assertThat(withoutRoom).isLessThan(100);
    }

    private static int entriesKeptForAHungFollower(long room) {
        ToyCluster all = agedCluster();
        all.nodes.forEach(node -> node.logDisk.setRoom(room));
        all.followers().getFirst().tableDisk.hang(600 * SECOND, false);
        all.world.runFor(60 * SECOND);
        return all.leader().logDisk.rows().size();
    }

    @Test
    void aDiskThatComesBackOlderFromAFailedWriteIsExposed() {
        ToyCluster all = agedCluster();
        ToyNode node = all.followers().getFirst();
        Runnable rollBack = node.snapshot();
        all.world.runFor(SECOND);
        node.logDisk.setFull(true);
        node.tableDisk.setFull(true);
        all.world.runFor(SECOND);
        rollBack.run();
        node.logDisk.setFull(false);
        node.tableDisk.setFull(false);
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isEqualTo(1);
    }

    @Test
    void aCondemnedDiskThatIsTooFullToBeSetAsideDoesNotKeepItsVote() {
        for (int seed = 0; seed < 8; seed++) {
            ToyCluster all = ToyCluster.running(seed, 3);
            ToyNode node = all.followers().getFirst();
            node.kill();
            byte[] oldFile = {0, 'x'};
            writeWithATool(all, node, new WriteBatch().put(oldFile, oldFile));
            node.settings = node.settings.withDiskRestored(true);
            node.logDisk.setFull(true);
            node.start();
            all.world.runFor(3 * SECOND);
            node.logDisk.setFull(false);
            all.expectAgreement(all.nodes);
            assertThat(node.logDisk.rows()).doesNotContainKey(oldFile);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDiskThatIsBothDamagedAndFullIsRebuiltOnceItHasRoom(boolean logIsFull) {
        ToyCluster all = agedCluster();
        ToyNode node = all.followers().getFirst();
        Disk full = logIsFull ? node.logDisk : node.tableDisk;
        node.logDisk.corrupt();
        all.world.runUntil(() -> all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP) > 0, SECOND);
        full.setFull(true);
        all.world.runFor(SECOND);
        full.setFull(false);
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isEqualTo(1);
    }

    @Test
    void aStoreThatFailsAgainWhileItIsSetAsideIsSetAsideAgain() {
        ToyCluster all = agedCluster();
        ToyNode node = all.followers().getFirst();
        node.logDisk.corruptAgainOnceEmptied();
        all.world.runFor(SECOND);
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isEqualTo(1);
    }

    @Test
    void aFolderOfAnotherClusterIsRefusedAndKept() {
        ToyCluster all = agedCluster();
        List<Runnable> firstDisks = refound(all);
        ToyNode node = all.followers().getFirst();
        node.kill();
        firstDisks.get(all.nodes.indexOf(node)).run();
        node.start();
        assertThatThrownBy(() -> all.world.runFor(2 * SECOND))
                .hasStackTraceContaining("ForeignFolderException")
                .hasStackTraceContaining("the data folder of " + node.host.name() + " belongs to cluster");
        node.kill();
        all.expectAgreement(all.nodes.stream().filter(other -> other != node).toList());

        // The refused disk is still a voter of its own cluster, whose majority needs it here.
        ToyNode partner = all.leader();
        all.nodes.forEach(ToyNode::kill);
        firstDisks.get(all.nodes.indexOf(partner)).run();
        all.ledger = new Ledger();
        node.start();
        partner.start();
        // Their machines have run other folders since, and cannot vouch for these.
        all.world.runFor(2 * SECOND);
        List<String> absent = node.cluster.status().awaitedSeats();
        assertThat(absent).hasSize(1);
        assertThat(all.order(done -> node.cluster.seatCommands().declareLost(absent, done), node)
                        .done())
                .isTrue();
        all.expectAgreement(List.of(node, partner));
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isZero();
    }

    @Test
    void aNodeOfAnotherClusterIsIgnoredAndNamedWhileThatHasNoMajority() {
        ToyCluster all = agedCluster();
        List<Runnable> firstDisks = refound(all);
        ToyNode node = all.nodes.getFirst();
        node.kill();
        all.nodes.getLast().kill();
        firstDisks.getFirst().run();
        node.start();
        all.world.runFor(5 * SECOND);
        assertThat(node.cluster.whyUnavailable()).contains("of another cluster: n2");
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isZero();
    }

    /** Founds another cluster on the same seats. Returns what puts back each disk of the first. */
    private static List<Runnable> refound(ToyCluster all) {
        all.nodes.forEach(ToyNode::kill);
        List<Runnable> firstDisks = all.nodes.stream().map(ToyNode::snapshot).toList();
        all.nodes.forEach(ToyNode::wipe);
        all.ledger = new Ledger();
        all.nodes.forEach(ToyNode::start);
        all.awaitReady(all.nodes);
        return firstDisks;
    }

    @Test
    void aDamagedDiskRejoins() {
        ToyCluster all = agedCluster();
        all.leader().tableDisk.corrupt();
        all.world.runFor(SECOND);
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isEqualTo(1);
    }

    @Test
    void damageToEveryDiskNeverPassesForAFirstStart() {
        ToyCluster all = agedCluster();
        all.nodes.forEach(ToyNode::kill);
        all.nodes.forEach(node -> node.logDisk.corrupt());
        all.nodes.forEach(ToyNode::start);
        all.world.runFor(20 * SECOND);
        assertThat(all.nodes).allMatch(node -> node.cluster.status().clusterId() == 0);
    }

    /** As after a crash between setting a damaged log aside and noting that in the new one. */
    @Test
    void aYoungDiskThatHasLostItsLogNeverPassesForAFirstStart() {
        for (int seed = 0; seed < 10; seed++) {
            ToyCluster all = new ToyCluster(seed, 1);
            ToyNode node = all.nodes.getFirst();
            node.settings = node.settings.with(ClusterSettings.Sizes.DEFAULT);
            node.start();
            all.expectAgreement(all.nodes);
            node.kill();
            node.logDisk.wipe();
            node.start();
            all.world.runFor(5 * SECOND);
            assertThat(node.cluster.status().clusterId()).isZero();
        }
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
        writeWithATool(all, survivor, RestoreMark.batch(FeatureLevel.LOWEST));

        ToyCluster.configure(survivor, List.of(survivor));
        survivor.start();
        all.world.runUntil(() -> survivor.cluster.status().clusterId() != 0, SECOND);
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

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void aRestoreGoesByMostClocks(long foundersError) {
        ToyCluster all = restoreWithTheLastFolderAbove(0);
        all.nodes.getFirst().host.jumpWallClock(foundersError);

        all.nodes.forEach(ToyNode::start);

        all.awaitReady(all.nodes);
        assertThat(all.leader().epoch() - all.nodes.getLast().task.wallMillis()).isBetween(-10_000L, 0L);
    }

    @Test
    void aRestoreBeginsAboveTheEpochThatAnyFolderWasGiven() {
        ToyCluster all = restoreWithTheLastFolderAbove(EpochBound.HIGHEST);
        all.nodes.getLast().start();
        all.world.runFor(SECOND);
        all.nodes.getLast().cutPower();

        all.nodes.forEach(ToyNode::start);

        all.awaitReady(all.nodes);
        assertThat(all.leader().epoch()).isGreaterThan(EpochBound.HIGHEST);
    }

    @Test
    void aRestoreWaitsForAnEpochIfNoMajorityOfTheClocksAgrees() {
        ToyCluster all = restoreWithTheLastFolderAbove(0);
        ToyNode right = all.nodes.getLast();
        all.nodes.get(0).host.jumpWallClock(60_000);
        all.nodes.get(1).host.jumpWallClock(66_000);
        all.nodes.forEach(ToyNode::start);
        all.world.runFor(10 * SECOND);
        assertThat(all.nodes)
                .allMatch(node -> node.cluster.status().waitingFor().contains("--epoch-above"));

        right.settings = right.settings.withEpochAbove(100);
        right.restart();

        all.awaitReady(all.nodes);
        assertThat(all.leader().epoch() - right.task.wallMillis()).isBetween(-10_000L, 0L);
    }

    private static ToyCluster restoreWithTheLastFolderAbove(long epoch) {
        ToyCluster all = agedCluster();
        all.nodes.forEach(ToyNode::kill);
        Disk.Image backup = all.nodes.getFirst().tableDisk.image();
        for (ToyNode node : all.nodes) {
            node.logDisk.wipe();
            node.tableDisk.restore(backup);
            writeWithATool(
                    all,
                    node,
                    RestoreMark.withEpochAbove(
                            RestoreMark.batch(FeatureLevel.HIGHEST), node == all.nodes.getLast() ? epoch : 0));
        }
        all.ledger = new Ledger();
        return all;
    }

    @Test
    void aSecondRestoreFromOneBackupIsNotDrawnIntoTheClusterThatItReplaces() {
        ToyCluster all = agedCluster();
        all.nodes.forEach(ToyNode::kill);
        Disk.Image backup = all.nodes.getFirst().tableDisk.image();
        Consumer<ToyNode> restore = node -> {
            node.kill();
            node.logDisk.wipe();
            node.tableDisk.restore(backup);
            writeWithATool(all, node, RestoreMark.batch(FeatureLevel.HIGHEST));
        };
        all.ledger = new Ledger();
        all.quiet = true;
        all.nodes.forEach(restore);
        all.nodes.forEach(ToyNode::start);
        all.awaitReady(all.nodes);
        long replaced = all.leader().cluster.clusterId();
        all.nodes.forEach(ToyNode::kill);
        all.nodes.subList(0, 2).forEach(restore);
        all.ledger = new Ledger();
        all.nodes.forEach(ToyNode::start);
        all.world.runFor(5 * SECOND);

        restore.accept(all.nodes.getLast());
        all.nodes.getLast().start();

        all.awaitReady(all.nodes);
        assertThat(all.leader().cluster.clusterId()).isNotEqualTo(replaced);
    }

    /** The level comes from the mark after a restore, and from the folder's own identity after a recovery. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoredFolderKeepsTheLevelOfItsData(boolean fromBackup) {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode node = all.leader();
        all.nodes.forEach(ToyNode::kill);
        if (fromBackup) {
            node.wipe();
        } else {
            ToyCluster.configure(node, List.of(node));
        }
        writeWithATool(all, node, RestoreMark.batch(fromBackup ? FeatureLevel.HIGHEST : FeatureLevel.LOWEST));
        node.start();
        all.world.runFor(SECOND);
        node.kill();

        node.settings = node.settings.withHighestLevel(FeatureLevel.LOWEST_LIVE);
        node.start();
        assertThatThrownBy(() -> all.world.runFor(SECOND))
                .hasStackTraceContaining("feature level " + FeatureLevel.HIGHEST);
    }

    private static void writeWithATool(ToyCluster all, ToyNode stopped, WriteBatch batch) {
        Task tool = stopped.host.spawn();
        new DiskStore(all.world, tool, stopped.logDisk).write(batch, true, tool::kill);
        all.world.runFor(SECOND);
    }

    private static void expectExposed(ToyCluster all, ToyNode node, Runnable rollBack) {
        node.kill();
        rollBack.run();
        node.start();
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isEqualTo(1);
    }

    private static ToyCluster agedCluster() {
        ToyCluster all = ToyCluster.running(3, 3);
        all.world.runFor(10 * SECOND);
        return all;
    }
}
