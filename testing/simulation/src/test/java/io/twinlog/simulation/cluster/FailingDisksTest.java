package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bugs.KnownBug;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Store;
import io.twinlog.simulation.world.Disk;
import io.twinlog.simulation.world.DiskStore;
import io.twinlog.simulation.world.Task;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that are full or hung, together with some other trouble. */
class FailingDisksTest {
    private static final long LONG = 1000 * SECOND;

    /** Its disk log is never cut, so a node that has been away needs no copy. */
    private static ToyCluster withLongLog(int seats) {
        ToyCluster all = new ToyCluster(1, seats);
        for (ToyNode node : all.nodes) {
            ClusterSettings.Sizes sizes = node.settings.sizes();
            node.settings = node.settings.with(sizes.withDiskLogBytes(1 << 30));
            node.start();
        }
        all.awaitReady(all.nodes);
        return all;
    }

    private static void expectDiskCommitsWithout(ToyCluster all, ToyNode sick) {
        all.await(
                "another lock manager",
                () -> all.nodes.stream().anyMatch(node -> node != sick && node.cluster.leadership() != 0),
                30 * SECOND);
        long before = all.ledger.diskEntries;
        all.await("disk commits", () -> all.ledger.diskEntries > before + 1, 30 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaderWithABadDiskIsReplacedWhileAFollowerIsFarBehind(boolean hung) {
        ToyCluster all = withLongLog(3);
        ToyNode leader = all.leader();
        ToyNode away = all.followers().getFirst();
        away.kill();
        all.world.runFor(5 * SECOND);
        if (hung) {
            leader.logDisk.hang(LONG, true);
        } else {
            leader.logDisk.setFull(true);
        }
        all.world.runFor(SECOND);
        away.start();
        expectDiskCommitsWithout(all, leader);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHungLeaderWithACutLinkIsReplacedOnlyIfTheFarDiskWorks(boolean works) {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode leader = all.leader();
        ToyNode far = all.followers().getFirst();
        all.network.cut(leader.host, far.host);
        all.world.runFor(2 * SECOND);
        far.logDisk.setFull(!works);
        leader.logDisk.hang(LONG, false);
        if (works) {
            expectDiskCommitsWithout(all, leader);
        } else {
            all.world.runFor(20 * SECOND);
            assertThat(all.leader()).isSameAs(leader);
            all.awaitCommits();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aBadOldEntryThatARebuildMeetsCostsNoVoteUntilTheRebuildHasEnded(int seats) {
        ToyCluster all = withLongLog(seats);
        all.world.runFor(5 * SECOND);
        ToyNode leader = all.leader();
        byte[] old = leader.logDisk.rows().keySet().stream()
                .skip(leader.logDisk.rows().size() / 2)
                .findFirst()
                .orElseThrow();
        leader.logDisk.spoil(key -> Arrays.equals(key, old));

        for (ToyNode replaced : all.followers().subList(0, seats / 2)) {
            replaced.kill();
            List.of(replaced.logDisk, replaced.tableDisk).forEach(Disk::wipe);
            replaced.start();
        }

        all.await(
                "the damaged disk is given up",
                () -> all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP) > 0,
                60 * SECOND);
        all.expectAgreement(all.nodes);
        assertThat(leader.cluster.status().epoch()).isOne();
    }

    @Test
    void tablesThatCannotBeOpenedCostNoVoteDuringARebuild() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode replaced = all.followers().getFirst();
        ToyNode damaged = all.followers().getLast();
        replaced.kill();
        List.of(replaced.logDisk, replaced.tableDisk).forEach(Disk::wipe);

        damaged.tableDisk.corrupt();
        all.world.runFor(5 * SECOND);

        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP))
                .as("the votes given up")
                .isZero();
        replaced.start();
        all.expectAgreement(all.nodes);
    }

    /** The leader's last entries are then in no other log. The node stops at each step of the replacement in turn. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 3100, 3200, 3210, 3220, 3230, 3240, 3260, 3300, 3400})
    void theLeadersTablesAreReplacedWhileItKeepsItsLog(int restartAfterMillis) {
        ToyCluster all = ToyCluster.running(1, 3);
        all.world.runFor(20 * SECOND);
        ToyNode damaged = all.leader();
        ToyNode replaced = all.followers().getFirst();
        replaced.kill();
        replaced.wipe();
        all.world.runFor(SECOND);

        damaged.kill();
        damaged.tableDisk.corrupt();
        damaged.start();
        replaced.start();
        if (restartAfterMillis >= 0) {
            all.world.runFor(restartAfterMillis * MILLISECOND);
            damaged.restart();
        }

        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isZero();
    }

    @Test
    void suchADiskWaitsWhileTheOnlySourceIsCutOff() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode source = all.leader();
        ToyNode replaced = all.followers().getFirst();
        ToyNode damaged = all.followers().getLast();
        all.isolate(List.of(source));
        replaced.kill();
        replaced.wipe();
        replaced.start();

        damaged.tableDisk.corrupt();
        damaged.restart();
        all.world.runFor(20 * SECOND);

        assertThat(damaged.cluster.status().waitingFor())
                .contains("needs a copy of the disk tables", "Only " + source.host.name() + " may have one");
        all.network.heal();
        all.expectAgreement(all.nodes);
    }

    @Test
    void itNamesTheWayOutIfTheOnlyOtherTablesEndBeforeItsLog() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode damaged = all.leader();
        ToyNode replaced = all.followers().getFirst();
        all.isolate(List.of(all.followers().getLast()));
        all.world.runFor(60 * SECOND);
        List.of(damaged, replaced).forEach(ToyNode::kill);
        replaced.wipe();
        damaged.tableDisk.corrupt();

        all.network.heal();
        List.of(damaged, replaced).forEach(ToyNode::start);
        all.world.runFor(20 * SECOND);

        assertThat(damaged.cluster.status().waitingFor())
                .contains("needs a copy of the disk tables", "No other seat has", "twinlog recover");
    }

    @Test
    @KnownBug(journal = "a-restart-beside-lost-tables-leaves-no-majority", failsWith = "the votes given up")
    void itKeepsItsVoteThoughTheOnlySourceRestarts() {
        ToyCluster all = ToyCluster.running(1, 3);
        all.world.runFor(5 * SECOND);
        List<ToyNode> followers = all.followers();
        all.nodes.forEach(ToyNode::kill);
        followers.getFirst().wipe();
        followers.getLast().tableDisk.corrupt();

        all.nodes.forEach(ToyNode::start);
        all.world.runFor(10 * SECOND);

        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP))
                .as("the votes given up")
                .isZero();
        all.expectAgreement(all.nodes);
    }

    @Test
    void ofTwoDisksThatMeetDamageAtOnceOneKeepsItsVote() {
        ToyCluster all = ToyCluster.running(1, 3);
        all.world.runFor(5 * SECOND);

        for (ToyNode damaged : all.followers()) {
            damaged.cluster.onStoreFault(damaged.tableStore, Store.Fault.CORRUPT, "block checksum mismatch");
        }

        all.await("both are rebuilt", () -> all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP) == 2, 60 * SECOND);
        all.expectAgreement(all.nodes);
        assertThat(all.leader().cluster.status().epoch()).isOne();
    }

    @Test
    void ofTwoDamagedDisksOneThatCannotWriteGoesFirst() {
        ToyCluster all = ToyCluster.running(1, 3);
        all.world.runFor(5 * SECOND);
        List<ToyNode> damaged = all.followers();
        damaged.getLast().tableDisk.setFull(true);

        damaged.getFirst()
                .cluster
                .onStoreFault(damaged.getFirst().tableStore, Store.Fault.UNREAD_DAMAGE, "a bad block");
        damaged.getLast().cluster.onStoreFault(damaged.getLast().tableStore, Store.Fault.CORRUPT, "a bad block");

        all.await("one is given up", () -> all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP) == 1, 30 * SECOND);
        damaged.getLast().tableDisk.setFull(false);
        all.await("both are rebuilt", () -> all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP) == 2, 60 * SECOND);
        all.expectAgreement(all.nodes);
    }

    @Test
    void aLeaderWithDamagedTablesStillFeedsAFollowerFromItsLog() {
        feedAFollowerDespiteDamageIn(leader -> leader.tableStore);
    }

    @Test
    void aLeaderWithADamagedLogStillLendsItsTables() {
        feedAFollowerDespiteDamageIn(leader -> leader.logStore);
    }

    private void feedAFollowerDespiteDamageIn(Function<ToyNode, Store> store) {
        ToyCluster all = withLongLog(3);
        ToyNode leader = all.leader();
        ToyNode behind = all.followers().getFirst();
        ToyNode lost = all.followers().getLast();
        behind.task.pause();
        all.world.runFor(5 * SECOND);

        lost.kill();
        leader.cluster.onStoreFault(store.apply(leader), Store.Fault.UNREAD_DAMAGE, "block checksum mismatch");
        behind.task.resume();

        all.expectAgreement(List.of(leader, behind));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aReplicaLeavesASeatWhoseDiskIsFullUnlessAllAre(int fullDisks) {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode replica = all.addReplica("r1");
        all.awaitReady(List.of(replica));
        ToyNode leader = all.leader();
        String source = replica.cluster.replicaSource();
        List<ToyNode> inTurn = all.nodes.stream()
                .sorted(Comparator.comparing(node -> node.host.address().equals(source) ? 0 : node == leader ? 2 : 1))
                .toList();

        inTurn.subList(0, fullDisks).forEach(node -> node.logDisk.setFull(true));
        all.world.runFor(10 * SECOND);

        assertThat(inTurn.subList(fullDisks % 3, 3))
                .extracting(node -> node.host.address())
                .contains(replica.cluster.replicaSource());
    }

    @Test
    void aLeaderWhoseReadsHangIsReplaced() {
        ToyCluster all = withLongLog(3);
        ToyNode leader = all.leader();
        ToyNode away = all.followers().getFirst();
        away.kill();
        all.world.runFor(5 * SECOND);
        leader.logDisk.hangReads(LONG);
        away.start();
        expectDiskCommitsWithout(all, leader);
        all.awaitReady(List.of(away));
    }

    @Test
    void memoryCommitsGoOnWhenOnlyTheLeadersFullDiskIsFreed() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode leader = all.leader();
        List<ToyNode> followers = all.followers();
        all.nodes.forEach(node -> node.logDisk.setFull(true));
        all.world.runFor(5 * SECOND);
        leader.logDisk.setFull(false);
        all.world.runFor(20 * SECOND);
        all.awaitCommits();
        followers.getFirst().logDisk.setFull(false);
        expectDiskCommitsWithout(all, followers.getLast());
    }

    @Test
    void aFullDiskHoldsNoMoreEntriesWithEachNewLeader() {
        ToyCluster all = withLongLog(5);
        ToyNode full = all.followers().getFirst();
        full.logDisk.setFull(true);
        all.world.runFor(30 * SECOND);
        long held = 0;
        for (int failovers = 0; failovers < 6; failovers++) {
            held = failovers == 3 ? full.cluster.status().disk().lastIndex() : held;
            all.leader().restart();
            all.awaitReady(all.nodes.stream().filter(node -> node != full).toList());
        }
        assertThat(full.cluster.status().disk().lastIndex()).isEqualTo(held);
        full.logDisk.setFull(false);
        all.expectAgreement(all.nodes);
    }

    @Test
    void lostTablesAreRebuiltFromALongLogWithoutReadingItAllAtOnce() {
        ToyCluster all = withLongLog(3);
        all.world.runFor(40 * SECOND);
        ToyNode node = all.followers().getFirst();
        long entries = node.cluster.status().disk().lastIndex();
        node.kill();
        node.tableDisk.wipe();
        all.isolate(List.of(node));
        node.start();
        all.world.runFor(5 * SECOND);
        assertThat(node.tableDisk.rows())
                .as("tables before any other node was heard")
                .isNotEmpty();
        all.network.heal();
        all.expectAgreement(all.nodes);
        assertThat(node.cluster.status().disk().appliedIndex()).isGreaterThan(entries);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"both refuse", "both refuse until a restart", "the log hangs", "the tables hang"})
    void aDiskThatWasFoundToDifferDoesNotForgetIt(String trouble) {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode node = all.followers().getFirst();
        List<Disk> disks = List.of(node.logDisk, node.tableDisk);
        boolean refusing = trouble.startsWith("both refuse");
        disks.forEach(disk -> disk.setFull(refusing));
        if (!refusing) {
            disks.get(trouble.equals("the log hangs") ? 0 : 1).hang(2 * SECOND, false);
        }
        node.task.deliver(() -> node.cluster.rebuildDisk("it differs"));
        all.world.runFor(SECOND);
        disks.forEach(disk -> disk.setFull(false));
        if (!trouble.equals("both refuse")) {
            node.restart();
        }
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isPositive();
        if (!trouble.endsWith("restart")) {
            assertThat(node.tableDisk.kept()).hasSize(1);
        }
    }

    @Test
    void theOtherSeatsRememberAVerdictThatNeverReachedItsDisk() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode node = all.followers().getFirst();
        List.of(node.logDisk, node.tableDisk).forEach(disk -> disk.hang(2 * SECOND, false));
        node.task.deliver(() -> node.cluster.rebuildDisk("it differs"));
        all.world.runFor(SECOND);
        all.nodes.forEach(ToyNode::cutPower);
        all.nodes.forEach(ToyNode::start);
        all.expectAgreement(all.nodes);
        assertThat(all.world.trace().count(Coverage.DISK_VOTE_GIVEN_UP)).isPositive();
        assertThat(node.tableDisk.kept()).hasSize(1);
    }

    @Test
    void aDiskThatIsFarBehindIsNoSpare() {
        ToyCluster all = withLongLog(3);
        ToyNode leader = all.leader();
        ToyNode away = all.followers().getFirst();
        away.kill();
        all.world.runFor(60 * SECOND);
        long missed = leader.cluster.status().disk().commitIndex();
        away.logDisk.setSlowness(SECOND / 3);
        away.start();
        all.await("a spare node", () -> leader.cluster.status().mayLoseOne(), 60 * SECOND);
        assertThat(away.cluster.status().disk().appliedIndex()).isGreaterThanOrEqualTo(missed);
    }

    /** After a fork, two survivors may end at the same index with different rows. */
    @Test
    void aRecoveredFolderFoundsNoClusterWithOthers() {
        ToyCluster all = ToyCluster.running(1, 3);
        all.nodes.forEach(ToyNode::kill);
        ToyNode survivor = all.nodes.getFirst();
        Task tool = survivor.host.spawn();
        new DiskStore(all.world, tool, survivor.logDisk)
                .write(RestoreMark.batch(FeatureLevel.LOWEST), true, tool::kill);
        all.world.runFor(SECOND);
        survivor.start();
        assertThatThrownBy(() -> all.world.runFor(SECOND)).hasStackTraceContaining("with only itself in --seats");
    }
}
