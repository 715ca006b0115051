package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.integrity.IntegrityStatus;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.node.integrity.VerifyReport.Outcome;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.MemoryTables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Tables are changed behind their node's back. Each has an index, and is many slices or pages long. */
abstract class TamperedCluster {
    static final int ROWS = 3000;
    static final Sizes SHORT_DISK_LOG = new Sizes(1 << 20, 1 << 16, 1 << 20, 1 << 16, 1 << 16, 200 << 20);

    enum Victim {
        FOLLOWER,
        LOCK_MANAGER,
        REPLICA
    }

    SimulatedCluster cluster;
    Twinlog db;
    SimulatedNode replica;
    long convictedAt;
    boolean writing;

    @BeforeEach
    void start() {
        startWith(settings -> settings);
    }

    void startWith(UnaryOperator<ClusterSettings> change) {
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

    static void expectOnlyDiffering(VerifyReport report, SimulatedNode victim) {
        assertThat(report.outcome()).isEqualTo(Outcome.DIFFERS);
        assertThat(report.nodes())
                .filteredOn(node -> node.outcome() == Outcome.DIFFERS)
                .extracting(VerifyReport.NodeResult::node)
                .containsExactly(victim.name());
    }

    void keepWriting() {
        writing = true;
        writeAgain();
    }

    void writeAgain() {
        if (writing) {
            var _ = increment(db, "busy", MEMORY, DISK)
                    .whenComplete((_, _) -> cluster.world().after(5 * MILLISECOND, this::writeAgain));
        }
    }

    SimulatedNode choose(Victim who) {
        return switch (who) {
            case FOLLOWER -> follower();
            case LOCK_MANAGER -> cluster.awaitLeader();
            case REPLICA -> replica;
        };
    }

    SimulatedNode follower() {
        return cluster.nodesExcept(List.of(cluster.awaitLeader())).getFirst();
    }

    Table table(String name) {
        return cluster.awaitLeader().node().engine().stillMemory().schema().tables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    static IntegrityStatus status(SimulatedNode node) {
        return node.node().integrity().status();
    }

    static void changeLastMemoryRow(SimulatedNode node, int tableId) {
        MemoryTables tables = node.node().engine().stillMemory().tables();
        StoredRow last = lastRow(tables.table(tableId));
        tables.overwrite(
                tables.store(node.node().engine().stopWorkers()).access(), tableId, last.key(), changed(last.value()));
    }

    /** An entry has no value of its own that could be changed, so this adds one for a row that does not exist. */
    static void addStrayEntry(SimulatedNode node, int indexId) {
        MemoryTable index = node.node().engine().stillMemory().tables().table(indexId);
        StoredRow last = lastRow(index);
        index.put(new RowKey(Keys.successor(last.key())), last.value(), 0, last.value().length, new ByteSink());
    }

    static StoredRow lastRow(MemoryTable table) {
        List<StoredRow> rows = new ArrayList<>();
        table.scan(
                new byte[0],
                null,
                null,
                (row, keyLength, valueLength) -> rows.add(new StoredRow(
                        Arrays.copyOf(row, keyLength), Arrays.copyOfRange(row, keyLength, keyLength + valueLength))));
        return rows.getLast();
    }

    static Map.Entry<byte[], byte[]> lastDiskRow(SimulatedNode node, int tableId) {
        return node.tableDisk().rows().lowerEntry(DiskKeys.tableStart(tableId + 1));
    }

    static byte[] changed(byte[] value) {
        byte[] changed = value.clone();
        changed[changed.length - 1] ^= 1;
        return changed;
    }
}
