package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.core.cluster.ClusterSettings;
import io.twinlog.core.cluster.ClusterSettings.Sizes;
import io.twinlog.core.integrity.IntegrityStatus;
import io.twinlog.core.integrity.VerifyReport;
import io.twinlog.core.integrity.VerifyReport.Outcome;
import io.twinlog.core.manager.EngineSettings;
import io.twinlog.core.memory.MemoryTable;
import io.twinlog.core.memory.RowKey;
import io.twinlog.core.node.NodeSettings;
import io.twinlog.core.port.FeatureLevel;
import io.twinlog.core.state.DiskKeys;
import io.twinlog.core.state.DiskState;
import io.twinlog.core.state.MemoryTables;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.checks.Agreement;
import io.twinlog.simulation.world.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables are changed behind their node's back. Each has an index, and is many slices or pages long. */
class DivergenceTest {
    private static final int ROWS = 3000;
    private static final Sizes SHORT_DISK_LOG = new Sizes(1 << 20, 1 << 16, 1 << 20, 1 << 16, 1 << 16, 200 << 20);

    enum Victim {
        FOLLOWER,
        LOCK_MANAGER,
        REPLICA
    }

    private SimulatedCluster cluster;
    private Twinlog db;
    private SimulatedNode replica;
    private long convictedAt;
    private boolean writing;

    @BeforeEach
    void start() {
        startWith(settings -> settings);
    }

    private void startWith(UnaryOperator<ClusterSettings> change) {
        cluster = SimulatedCluster.start(1, 3, node -> new NodeSettings(change.apply(node), EngineSettings.DEFAULT));
        replica = cluster.addReplica();
        replica.start();
        db = cluster.connect();
        for (TableBuilder table : List.of(TableBuilder.memoryTable(MEMORY), TableBuilder.diskTable(DISK))) {
            table.key("id", STRING).column("count", INT64).column("text", STRING);
            cluster.await(db.tables().createAsync(table.build()));
            IndexDefinition index = new IndexDefinition("by_count", List.of("count"), false);
            cluster.await(db.tables().createIndexAsync(table.build().name(), index));
        }
        for (int from = 0; from < ROWS; from += 100) {
            Steps steps = new Steps();
            for (int i = from; i < from + 100; i++) {
                for (String table : List.of(MEMORY, DISK)) {
                    steps.put(
                            table, with("id", "row" + i).and("count", (long) i).and("text", "x".repeat(200)));
                }
            }
            cluster.await(db.runAsync(steps));
        }
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(SECOND);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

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
        String text = "only this row has this text";
        var _ = db.runAsync(put(DISK, text));
        byte[] writes = awaitUnsettledWrites(victim);
        int at = new String(writes, ISO_8859_1).indexOf(text);
        writes[at] ^= 1;
        keepWriting();
        expectRebuildOf(victim);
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
        SimulatedNode victim = follower();
        SimulatedNode leader = cluster.awaitLeader();
        Map.Entry<byte[], byte[]> row = lastDiskRow(victim, table(DISK).id());
        byte[] right = row.getValue();
        victim.tableDisk().tamper(row.getKey(), changed(right));
        pauseBeforeItsVerdict(victim);

        SimulatedNode killed = how.startsWith("it") ? victim : leader;
        killed.kill();
        killed.start();
        if (killed != victim) {
            victim.resume();
        }
        cluster.runFor(2 * SECOND);
        cluster.awaitReady(cluster.nodes());
        assertThat(victim.tableDisk().rows().get(row.getKey())).isEqualTo(right);
        assertThat(victim.tableDisk().kept()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"it is killed", "the lock manager is killed"})
    void aMissedVerdictIsRememberedAtTheOldLevelToo(String how) {
        cluster.close();
        startWith(settings -> settings.withHighestLevel(FeatureLevel.LOWEST_LIVE));
        aNodeThatMissesItsVerdictIsRebuiltAllTheSame(how);
    }

    @Test
    @KnownBug(journal = "a-copy-gives-a-wrong-row-a-majority", failsWith = "the row on the seat that was right")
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
    @KnownBug(journal = "old-verdicts-take-restored-disks", failsWith = "the seats after the restore")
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
    void disksAreNotGivenUpIfThoseThatAreRightAreNoMajority() {
        List<SimulatedNode> wrong = cluster.nodesExcept(List.of(cluster.awaitLeader(), replica));
        Map.Entry<byte[], byte[]> row =
                lastDiskRow(wrong.getFirst(), table(DISK).id());
        wrong.getFirst().tableDisk().tamper(row.getKey(), changed(row.getValue()));
        int index = table(DISK).indexes().getFirst().id();
        wrong.getLast().tableDisk().tamper(lastDiskRow(wrong.getLast(), index).getKey(), null);

        VerifyReport report = cluster.verify();
        cluster.runFor(3 * SECOND);

        cluster.await(increment(db, "after", MEMORY, DISK));
        assertThat(report.nodes())
                .filteredOn(node -> node.outcome() == Outcome.DIFFERS)
                .hasSize(2)
                .allMatch(node -> node.detail().contains("is not rebuilt"));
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

    private static void expectOnlyDiffering(VerifyReport report, SimulatedNode victim) {
        assertThat(report.outcome()).isEqualTo(Outcome.DIFFERS);
        assertThat(report.nodes())
                .filteredOn(node -> node.outcome() == Outcome.DIFFERS)
                .extracting(VerifyReport.NodeResult::node)
                .containsExactly(victim.name());
    }

    private void keepWriting() {
        writing = true;
        writeAgain();
    }

    private void writeAgain() {
        if (writing) {
            var _ = increment(db, "busy", MEMORY, DISK)
                    .whenComplete((_, _) -> cluster.world().after(5 * MILLISECOND, this::writeAgain));
        }
    }

    private SimulatedNode choose(Victim who) {
        return switch (who) {
            case FOLLOWER -> follower();
            case LOCK_MANAGER -> cluster.awaitLeader();
            case REPLICA -> replica;
        };
    }

    private SimulatedNode follower() {
        return cluster.nodesExcept(List.of(cluster.awaitLeader())).getFirst();
    }

    private Table table(String name) {
        return cluster.awaitLeader().node().engine().stillMemory().schema().tables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static IntegrityStatus status(SimulatedNode node) {
        return node.node().integrity().status();
    }

    private static void changeLastMemoryRow(SimulatedNode node, int tableId) {
        MemoryTables tables = node.node().engine().stillMemory().tables();
        StoredRow last = lastRow(tables.table(tableId));
        tables.overwrite(
                tables.store(node.node().engine().shutGate()).access(), tableId, last.key(), changed(last.value()));
    }

    /** An entry has no value of its own that could be changed, so this adds one for a row that does not exist. */
    private static void addStrayEntry(SimulatedNode node, int indexId) {
        MemoryTable index = node.node().engine().stillMemory().tables().table(indexId);
        StoredRow last = lastRow(index);
        index.put(new RowKey(Keys.successor(last.key())), last.value(), 0, last.value().length, new ByteSink());
    }

    private static StoredRow lastRow(MemoryTable table) {
        List<StoredRow> rows = new ArrayList<>();
        table.scan(
                new byte[0],
                null,
                null,
                (row, keyLength, valueLength) -> rows.add(new StoredRow(
                        Arrays.copyOf(row, keyLength), Arrays.copyOfRange(row, keyLength, keyLength + valueLength))));
        return rows.getLast();
    }

    private static Map.Entry<byte[], byte[]> lastDiskRow(SimulatedNode node, int tableId) {
        return node.tableDisk().rows().lowerEntry(DiskKeys.tableStart(tableId + 1));
    }

    private static byte[] changed(byte[] value) {
        byte[] changed = value.clone();
        changed[changed.length - 1] ^= 1;
        return changed;
    }
}
