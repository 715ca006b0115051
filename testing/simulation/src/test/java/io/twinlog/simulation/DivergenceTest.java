package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Steps;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.node.integrity.VerifyReport.Outcome;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.checks.Agreement;
import io.twinlog.simulation.world.Disk;
import io.twinlog.simulation.world.Uplink;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.Disputes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that differs from a majority is found and rebuilt. */
class DivergenceTest extends TamperedCluster {
    @Test
    void nodesUnderLoadCompareTheirChecksumsAndPassAFullComparison() {
        keepWriting();
        cluster.runFor(2 * SECOND);
        VerifyReport report = cluster.verify();

        assertThat(report.flawless()).isTrue();
        assertThat(report.nodes()).hasSize(4);
        assertThat(report.tables())
                .filteredOn(table -> !table.table().startsWith("("))
                .hasSize(4)
                .allMatch(table -> table.rows() >= ROWS);
        assertThat(status(follower()).comparisons()).isGreaterThan(10);
    }

    @ParameterizedTest
    @EnumSource
    void aNodeWithAWrongMemoryRowIsFoundAtTheNextMarkAndRebuilt(Victim who) {
        SimulatedNode victim = choose(who);
        long epoch = db.epoch();
        changeLastMemoryRow(victim, table(MEMORY).id());
        long changedAt = cluster.world().now();
        keepWriting();

        expectRebuildOf(victim);
        assertThat(convictedAt - changedAt).isLessThan(SECOND);
        assertThat(db.epoch()).isEqualTo(epoch);
    }

    @Test
    void aWrongMemoryIndexIsFoundByTheSlicesThatGoRound() {
        SimulatedNode victim = follower();
        addStrayEntry(victim, table(MEMORY).indexes().getFirst().id());
        keepWriting();
        expectRebuildOf(victim);
    }

    @ParameterizedTest
    @EnumSource(names = {"FOLLOWER", "LOCK_MANAGER"})
    void aNodeThatStoresAnotherRowThanTheLogHoldsIsFoundAndRebuilt(Victim who) {
        SimulatedNode victim = choose(who);
        storeAnotherRowThanTheLogHolds(victim);
        expectRebuildOf(victim);
    }

    private void storeAnotherRowThanTheLogHolds(SimulatedNode victim) {
        String text = "only this row has this text";
        var _ = db.runAsync(put(DISK, text));
        byte[] writes = awaitUnsettledWrites(victim);
        int at = new String(writes, ISO_8859_1).indexOf(text);
        writes[at] ^= 1;
        keepWriting();
    }

    @ParameterizedTest
    @EnumSource(names = {"FOLLOWER", "LOCK_MANAGER"})
    void aFullComparisonFindsAWrongDiskRowAndAMissingIndexEntry(Victim who) {
        SimulatedNode victim = choose(who);
        Map.Entry<byte[], byte[]> row = lastDiskRow(victim, table(DISK).id());
        victim.tableDisk().tamper(row.getKey(), changed(row.getValue()));
        victim.tableDisk()
                .tamper(
                        lastDiskRow(victim, table(DISK).indexes().getFirst().id())
                                .getKey(),
                        null);
        keepWriting();

        VerifyReport report = cluster.verify();
        expectOnlyDiffering(report, victim);
        assertThat(report.tables())
                .filteredOn(table -> !table.differing().isEmpty())
                .extracting(VerifyReport.TableResult::table)
                .containsExactly(DISK, DISK + " (by_count)");
        expectRebuildOf(victim);
    }

    @ParameterizedTest
    @ValueSource(strings = {"it is killed", "the lock manager is killed"})
    void aNodeThatMissesItsVerdictIsRebuiltAllTheSame(String how) {
        expectRebuildAfter(this::pauseBeforeItsVerdict, how);
    }

    private void expectRebuildAfter(Consumer<SimulatedNode> missedVerdict, String how) {
        SimulatedNode victim = follower();
        BooleanSupplier isRight = missAVerdict(victim, missedVerdict, how);
        cluster.runFor(2 * SECOND);
        cluster.awaitReady(cluster.nodes());
        assertThat(isRight.getAsBoolean()).as("the row is right").isTrue();
        assertThat(victim.tableDisk().kept()).hasSize(1);
    }

    /** Returns a check of the row that was made wrong. */
    private BooleanSupplier missAVerdict(SimulatedNode victim, Consumer<SimulatedNode> missedVerdict, String how) {
        SimulatedNode leader = cluster.awaitLeader();
        Map.Entry<byte[], byte[]> row = lastDiskRow(victim, table(DISK).id());
        byte[] right = row.getValue();
        victim.tableDisk().tamper(row.getKey(), changed(right));
        missedVerdict.accept(victim);

        SimulatedNode killed = how.startsWith("it") ? victim : leader;
        killed.kill();
        killed.start();
        if (killed != victim) {
            victim.resume();
        }
        return () -> Arrays.equals(victim.tableDisk().rows().get(row.getKey()), right);
    }

    @Test
    void aCopyGivesAWrongDiskRowNoMajority() {
        cluster.close();
        startWith(settings -> settings.with(SHORT_DISK_LOG));
        SimulatedNode right = cluster.awaitLeader();
        List<SimulatedNode> others = cluster.nodesExcept(List.of(right, replica));
        Map.Entry<byte[], byte[]> row = lastDiskRow(right, table(DISK).id());
        others.getFirst().tableDisk().tamper(row.getKey(), changed(row.getValue()));
        SimulatedNode replaced = others.getLast();
        replaced.kill();
        replaced.disks().forEach(Disk::wipe);
        replaced.start();
        cluster.awaitReady(cluster.nodes());

        cluster.verify();
        cluster.runFor(2 * SECOND);
        cluster.awaitReady(cluster.nodes());

        assertThat(right.tableDisk().rows().get(row.getKey()))
                .as("the row on the seat that was right")
                .isEqualTo(row.getValue());
    }

    @Test
    void declaringSeatsLostPutsNoOutvotedDiskBackToWork() {
        SimulatedNode victim = follower();
        SimulatedNode leader = cluster.awaitLeader();
        List<SimulatedNode> absent = cluster.nodesExcept(List.of(victim, leader, replica));
        Map.Entry<byte[], byte[]> row = lastDiskRow(victim, table(DISK).id());
        byte[] right = row.getValue();
        victim.tableDisk().tamper(row.getKey(), changed(right));
        pauseBeforeItsVerdict(victim);
        victim.kill();
        absent.forEach(SimulatedNode::kill);
        victim.start();
        cluster.runFor(3 * SECOND);

        assertThat(cluster.await(cluster.declareLost(leader, absent)).done()).isFalse();
        absent.forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        assertThat(victim.tableDisk().rows().get(row.getKey())).isEqualTo(right);
    }

    @Test
    void oldVerdictsLeaveTheDisksOfARestoredMajority() {
        assertThat(restoreAMajorityFromBeforeItsVerdicts())
                .as("the seats after the restore")
                .allMatch(SimulatedNode::ready);
    }

    @Test
    void aSecondStartAsRestoredGoesOnFromTheDiskThatNoVerdictTook() {
        List<SimulatedNode> restored = restoreAMajorityFromBeforeItsVerdicts();
        restored.forEach(SimulatedNode::kill);

        restored.forEach(OldCopies::startRestored);

        cluster.awaitReady(restored);
        assertThat(cluster.await(count(db, "row" + (ROWS - 1), DISK))).isEqualTo(ROWS - 1);
    }

    private List<SimulatedNode> restoreAMajorityFromBeforeItsVerdicts() {
        List<SimulatedNode> restored = cluster.nodesExcept(List.of(cluster.awaitLeader(), replica));
        List<Runnable> snapshots = restored.stream().map(OldCopies::take).toList();
        for (SimulatedNode victim : restored) {
            Map.Entry<byte[], byte[]> row = lastDiskRow(victim, table(DISK).id());
            victim.tableDisk().tamper(row.getKey(), changed(row.getValue()));
            expectOnlyDiffering(cluster.verify(), victim);
            cluster.runFor(2 * SECOND);
            cluster.awaitReady(cluster.nodes());
            assertThat(victim.tableDisk().kept()).hasSize(1);
        }
        restored.forEach(SimulatedNode::kill);
        snapshots.forEach(Runnable::run);
        restored.forEach(OldCopies::startRestored);
        cluster.runFor(30 * SECOND);
        return restored;
    }

    private void pauseBeforeItsVerdict(SimulatedNode victim) {
        SimulatedNode.Life judge = cluster.awaitLeader().life();
        CompletableFuture<VerifyReport> report = new CompletableFuture<>();
        judge.task()
                .deliver(() -> judge.node().integrity().verify(found -> {
                    victim.pause();
                    report.complete(found);
                }));
        expectOnlyDiffering(cluster.await(report), victim);
        cluster.runFor(SECOND);
    }

    @Test
    void disksAreGivenUpOneAtATimeIfThoseThatAreRightAreNoMajority() {
        List<SimulatedNode> wrong = cluster.nodesExcept(List.of(cluster.awaitLeader(), replica));
        Map.Entry<byte[], byte[]> row =
                lastDiskRow(wrong.getFirst(), table(DISK).id());
        wrong.getFirst().tableDisk().tamper(row.getKey(), changed(row.getValue()));
        int index = table(DISK).indexes().getFirst().id();
        wrong.getLast().tableDisk().tamper(lastDiskRow(wrong.getLast(), index).getKey(), null);

        VerifyReport report = cluster.verify();
        assertThat(cluster.world().runUntil(() -> wrong.stream().noneMatch(SimulatedNode::ready), 20 * SECOND))
                .as("both are out at once")
                .isFalse();

        cluster.await(increment(db, "after", MEMORY, DISK));
        assertThat(report.nodes())
                .filteredOn(node -> node.outcome() == Outcome.DIFFERS)
                .hasSize(2)
                .filteredOn(node -> node.detail().contains("is not rebuilt"))
                .hasSize(1);
        assertThat(wrong).allMatch(node -> status(node).divergences() == 1);
        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.SAME);
    }

    @Test
    void twoNodesWithDifferentWrongMemoryTablesAreBothRebuilt() {
        List<SimulatedNode> wrong = cluster.nodesExcept(List.of(cluster.awaitLeader(), replica));
        changeLastMemoryRow(wrong.getFirst(), table(MEMORY).id());
        addStrayEntry(wrong.getLast(), table(MEMORY).indexes().getFirst().id());

        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.DIFFERS);
        cluster.runFor(3 * SECOND);
        cluster.awaitReady(cluster.nodes());

        assertThat(cluster.await(count(db, "row" + (ROWS - 1), MEMORY))).isEqualTo(ROWS - 1);
        assertThat(cluster.verify().tables())
                .filteredOn(table -> !table.differing().isEmpty())
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aFullComparisonFindsAWrongMemoryIndex(Victim who) {
        SimulatedNode victim = choose(who);
        addStrayEntry(victim, table(MEMORY).indexes().getFirst().id());

        expectOnlyDiffering(cluster.verify(), victim);
        expectRebuildOf(victim);
    }

    @ParameterizedTest
    @EnumSource(names = {"FOLLOWER", "LOCK_MANAGER"})
    void aFullComparisonFindsAWrongChangeLog(Victim who) {
        SimulatedNode victim = choose(who);
        Map.Entry<byte[], byte[]> change = victim.tableDisk().rows().lowerEntry(new byte[] {StoreKeys.CHANGES + 1});
        assertThat(change.getKey()).startsWith(StoreKeys.CHANGES);
        victim.tableDisk().tamper(change.getKey(), changed(change.getValue()));

        expectOnlyDiffering(cluster.verify(), victim);
        expectRebuildOf(victim);
    }

    @Test
    void aReplicaDoesNotCopyASeatThatHasYetToHearItsOwnVerdict() {
        SimulatedNode leader = cluster.awaitLeader();
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader, replica));
        SimulatedNode wrong = followers.getFirst();
        cluster.network().cut(replica.host(), followers.getLast().host());
        cluster.runFor(4 * SECOND);
        int index = table(MEMORY).indexes().getFirst().id();
        addStrayEntry(wrong, index);
        addStrayEntry(replica, index);
        byte[] stray = lastKey(wrong, index);
        wrong.host().downlink().set(Uplink.Condition.delayed(5 * MILLISECOND));

        leader.life().task().deliver(() -> leader.node().integrity().verify(_ -> {}));
        while (Disputes.notedIn(leader.node().engine().stillMemory()).all().isEmpty()) {
            cluster.runFor(MILLISECOND);
        }
        cluster.network().cutOneWay(leader.host(), wrong.host());
        cluster.runFor(350 * MILLISECOND);

        assertThat(replica.ready() && status(replica).waitingFor().isEmpty())
                .as("serves, though only the wrong seat feeds it")
                .isFalse();
        cluster.network().heal();
        cluster.await("the replica is outvoted", () -> status(replica).divergences() > 0);
        cluster.awaitReady(List.of(replica));

        assertThat(lastKey(replica, index)).isNotEqualTo(stray);
        cluster.runFor(5 * SECOND);
        assertThat(status(replica).divergences()).isOne();
    }

    private static byte[] lastKey(SimulatedNode node, int tableId) {
        return lastRow(node.node().engine().stillMemory().tables().table(tableId))
                .key();
    }

    @Test
    void aFullComparisonFindsAWrongStoredSchema() {
        SimulatedNode victim = follower();
        renameStoredColumn(victim);

        expectOnlyDiffering(cluster.verify(), victim);
        expectRebuildOf(victim);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noResetSpreadsAWrongStoredSchema(boolean storedByRelease06) {
        SimulatedNode victim = cluster.awaitLeader();
        cluster.runFor(120 * SECOND);
        if (storedByRelease06) {
            OldFolders.unsealSchema(victim);
            resetSeats();
            cluster.runFor(120 * SECOND);
        }
        renameStoredColumn(victim);

        for (int resets = 0;
                resets == 0 || (resets < 20 && !cluster.awaitLeader().equals(victim));
                resets++) {
            resetSeats();
            assertThat(cluster.awaitLeader()
                            .node()
                            .engine()
                            .stillMemory()
                            .schema()
                            .encode())
                    .asString(ISO_8859_1)
                    .as("the columns that are served")
                    .contains("text")
                    .doesNotContain("next");
        }

        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.SAME);
    }

    private void resetSeats() {
        List<SimulatedNode> seats = cluster.nodesExcept(List.of(replica));
        seats.forEach(SimulatedNode::kill);
        seats.forEach(SimulatedNode::start);
        cluster.awaitReady(seats);
        cluster.runFor(3 * SECOND);
    }

    private static void renameStoredColumn(SimulatedNode victim) {
        Map.Entry<byte[], byte[]> table = victim.tableDisk().rows().lowerEntry(new byte[] {StoreKeys.ENGINE, 'u'});
        String renamed = new String(table.getValue(), ISO_8859_1).replace("text", "next");
        assertThat(renamed).contains("next");
        victim.tableDisk().tamper(table.getKey(), renamed.getBytes(ISO_8859_1));
    }

    @Test
    void withNoMajorityTheDifferenceIsReportedAndNothingIsDropped() {
        SimulatedNode victim = follower();
        SimulatedNode absent = cluster.nodesExcept(List.of(victim, replica, cluster.awaitLeader()))
                .getFirst();
        absent.pause();
        changeLastMemoryRow(victim, table(MEMORY).id());
        keepWriting();
        cluster.await("the dispute shows", () -> status(victim).disputed());

        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.DIFFERS);
        assertThat(cluster.nodes()).allMatch(node -> status(node).divergences() == 0);
        absent.resume();
        expectRebuildOf(victim);
    }

    @Test
    void aSilentSeatIsNamedAndNeverPassesForTheSame() {
        SimulatedNode absent = follower();
        absent.kill();

        VerifyReport report = cluster.verify();
        assertThat(report.outcome()).isEqualTo(Outcome.NOT_COMPARED);
        assertThat(report.nodes())
                .contains(new VerifyReport.NodeResult(absent.name(), Outcome.NOT_COMPARED, "it did not answer", 0));
    }

    private static Steps put(String table, String text) {
        Steps steps = new Steps();
        steps.put(table, with("id", "odd").and("count", 0L).and("text", text));
        return steps;
    }

    /** The rows of a commit that has yet to reach the node's table store. Changing them changes what it stores. */
    private byte[] awaitUnsettledWrites(SimulatedNode node) {
        DiskState disk = node.node().disk();
        assertThat(cluster.world().runUntil(() -> !disk.outbox().isEmpty(), SECOND))
                .isTrue();
        return disk.outbox().firstEntry().getValue().writes();
    }

    private void expectRebuildOf(SimulatedNode victim) {
        cluster.await(victim + " is found out", () -> status(victim).divergences() > 0);
        convictedAt = cluster.world().now();
        cluster.awaitReady(cluster.nodes());
        Version after = cluster.await(increment(db, "after", MEMORY, DISK)).version();
        assertThat(cluster.await(count(db, "row" + (ROWS - 1), MEMORY))).isEqualTo(ROWS - 1);
        cluster.await(
                "the replica has caught up",
                () -> replica.node().engine().status().applied().compareTo(after) >= 0);

        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.SAME);
        assertThat(cluster.nodes()).allMatch(node -> status(node).divergences() == (node == victim ? 1 : 0));
        writing = false;
        Agreement.checkAtRest(cluster, cluster.nodes());
    }
}
