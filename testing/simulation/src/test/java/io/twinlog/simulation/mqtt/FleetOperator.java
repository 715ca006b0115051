package io.twinlog.simulation.mqtt;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.SECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.Devices;
import io.twinlog.broker.Heir;
import io.twinlog.broker.Heirs;
import io.twinlog.broker.Policies;
import io.twinlog.client.Columns;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Column;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Disk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Does what an operator's commands do. Its calls outwait every fault, so each has a known outcome. */
final class FleetOperator {
    /** A limit that has the connections counted, and refuses none. */
    static final long AMPLE = 1000;

    private static final List<String> RESTORED =
            List.of("mqtt_users", "mqtt_policies", "mqtt_sessions", "mqtt_stores", "mqtt_heirs", "mqtt_kicks");

    record Backup(long began, long ended, List<Row> rows) {}

    private final Fleet fleet;
    private final SimulatedCluster cluster;
    private Twinlog db;
    private CompletableFuture<?> changes = completedFuture(true);
    private boolean isRestoring;

    FleetOperator(Fleet fleet) {
        this.fleet = fleet;
        this.cluster = fleet.cluster;
        this.db = connect();
    }

    private Twinlog connect() {
        return cluster.connect(options -> options.timeout(Duration.ofSeconds(50)));
    }

    void setUp(List<String> users) {
        createTables();
        Stream.concat(users.stream(), Stream.of(Accounts.ENTITLED)).forEach(user -> change(user, "key", true));
        limit(AMPLE);
        if (fleet.namesAnHeir) {
            cluster.await(new Heirs(db, BrokerTables.DEFAULT).assignAsync("", Heir.SAME_NAME));
        }
        awaitChanges();
    }

    private void createTables() {
        cluster.await(BrokerTables.create(db, BrokerTables.DEFAULT));
        cluster.await(db.watchAsync("mqtt_sessions", List.of(), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().forEach(change -> fleet.world.trace().detail("the row is now {}", change.newRow()));
            }
        }));
    }

    void change(String user, String password, boolean isEnabled) {
        changes = changes.thenCompose(_ -> fleet.accounts.set(db, user, password, isEnabled));
    }

    void kick(String clientId) {
        changes = changes.thenCompose(_ -> {
            fleet.world.trace().detail("{} is kicked", clientId);
            fleet.oracle.onKickBegun(clientId);
            return new Devices(db, BrokerTables.DEFAULT)
                    .kickAsync(clientId)
                    .thenRun(() -> fleet.oracle.onKickEnded(clientId));
        });
    }

    void awaitChanges() {
        cluster.await("the changes are made", () -> changes.isDone());
        cluster.await(changes);
    }

    void limit(long most) {
        Steps steps = new Steps();
        steps.upsert(
                "mqtt_policies", with("subject", "tenant:" + Accounts.TENANT).and(Policies.MAX_CONNECTIONS, most));
        cluster.await(db.runAsync(steps));
    }

    /** The broker of each client ID. */
    Map<String, String> listDevices() {
        Map<String, String> brokers = new TreeMap<>();
        read(List.of("mqtt_clients")).forEach(row -> brokers.put(row.getString("id"), row.getString("broker")));
        return brokers;
    }

    long countConnections() {
        return read(List.of("mqtt_counts")).stream()
                .mapToLong(row -> row.getLong("connections"))
                .sum();
    }

    private List<Row> read(List<String> tables) {
        Steps steps = new Steps();
        List<RangeStep> scans =
                tables.stream().map(table -> steps.scan(Scan.of(table))).toList();
        Result result = cluster.await(db.runAsync(steps));
        return scans.stream().flatMap(scan -> result.page(scan).rows().stream()).toList();
    }

    Backup backUp() {
        long began = fleet.world.now();
        List<Row> rows = read(RESTORED);
        return new Backup(began, fleet.world.now(), rows);
    }

    boolean isRestoring() {
        return isRestoring;
    }

    /** Founds another cluster at the same addresses, with the backup's rows and a higher epoch. */
    void restore(Backup backup) {
        isRestoring = true;
        long epoch = cluster.awaitLeader().node().cluster().status().epoch();
        db.close();
        cluster.nodes().forEach(SimulatedNode::cutPower);
        cluster.nodes().forEach(node -> node.disks().forEach(Disk::wipe));
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(SECOND);
        restartAbove(epoch);
        db = connect();
        createTables();
        Steps steps = new Steps();
        backup.rows.forEach(row -> steps.put(row.table().name(), columnsOf(row)));
        cluster.await(db.runAsync(steps));
        fleet.accounts.onRestore(backup.began, backup.ended);
        fleet.oracle.onRestore(backup.began);
        isRestoring = false;
    }

    private void restartAbove(long epoch) {
        cluster.nodes().forEach(SimulatedNode::kill);
        for (SimulatedNode node : cluster.nodes()) {
            OldCopies.flag(node, true);
            OldCopies.giveEpochAbove(node, epoch);
            node.start();
            OldCopies.giveEpochAbove(node, 0);
            OldCopies.flag(node, false);
        }
        cluster.awaitReady(cluster.nodes());
    }

    private static Columns columnsOf(Row row) {
        Columns all = Columns.NONE;
        for (Column column : row.table().definition().columns()) {
            all = all.and(column.name(), row.value(column.name()));
        }
        return all;
    }
}
