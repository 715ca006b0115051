package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.integrity.VerifyReport.Outcome;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.transactions.state.Disputes;
import io.twinlog.transactions.state.TableRef;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All that holds of disputes also holds while an upgrade from 0.5.0 can still be undone. */
class DisputeBelowLevel5Test extends DisputeTest {
    @BeforeEach
    @Override
    void start() {
        startWith(settings -> settings.with(SHORT_DISK_LOG).withHighestLevel(FeatureLevel.RELEASE_0_5));
    }

    @Test
    void aCopyFromBeforeTheUpgradeIsNoWitnessOfItsOwn() {
        SimulatedNode right = copyAWrongDisk();
        finishTheUpgrade();

        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.DIFFERS);
        expectWaitUntilTrusted(right);
    }

    @Test
    void theUpgradeFinishesWhileATableWaits() {
        SimulatedNode right = tieTheDiskTable();
        finishTheUpgrade();
        expectWaitUntilTrusted(right);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVerdictThatRelease05GaveTakesNoDisk(boolean away) {
        SimulatedNode right = copyAWrongDisk();
        restart(right);
        SimulatedNode.Life judge = cluster.awaitLeader().life();
        var logs = judge.node().cluster();
        long disk = logs.diskIds().get(right.name());
        if (away) {
            right.kill();
        }
        judge.task().deliver(() -> logs.noteOutvoted(right.name(), disk));
        cluster.runFor(SECOND);
        if (away) {
            right.start();
        }
        cluster.runFor(10 * SECOND);

        assertThat(right.tableDisk().kept()).as("disks given up").isEmpty();
        expectWaitUntilTrusted(right);
        finishTheUpgrade();
        cluster.runFor(SECOND);
        assertThat(right.tableDisk().kept()).as("disks given up later").isEmpty();
    }

    /** A node of 0.5.0 passes over the record, so it has none on its disk after its upgrade. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLockManagerThatMissedTheRecordKeepsTheTableWaiting(boolean reset) {
        SimulatedNode right = tieTheDiskTable();
        cluster.runFor(SECOND);
        SimulatedNode informed = reset ? seatsExcept(replica).getLast() : right;
        List<SimulatedNode> restarted = reset ? cluster.nodes() : seatsExcept(right);
        flushTheDiskTables();
        seatsExcept(informed).forEach(node -> node.tableDisk().tamper(Disputes.KEY, null));
        if (reset) {
            restarted.forEach(SimulatedNode::kill);
            restarted.forEach(SimulatedNode::start);
            cluster.awaitReady(cluster.nodes());
            cluster.runFor(5 * SECOND);
        } else {
            restarted.forEach(this::restart);
            restart(right);
        }
        assertThat(cluster.awaitLeader()).isNotEqualTo(informed);
        expectWaitUntilTrusted(right);
    }

    /** A node of 0.5.0 gets the record with a copy of the tables, and passes over the entry that ends the dispute. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecordThatOutlivedItsDisputeGoesByItself(boolean onEverySeat) {
        flushTheDiskTables();
        TableRef table = TableRef.of(cluster.await(db.tables().schemaAsync()).table(DISK));
        List<SimulatedNode> seats = seatsExcept(replica);
        Disputes ended = new Disputes(List.of(new Disputes.Dispute(
                table, true, seats.stream().map(SimulatedNode::name).toList())));
        for (SimulatedNode node : onEverySeat ? seats : seats.subList(0, 1)) {
            node.tableDisk().tamper(Disputes.KEY, ended.write(new ByteSink()).toByteArray());
            restart(node);
        }
        cluster.runFor(10 * SECOND);

        assertThat(cluster.nodes())
                .allMatch(node -> node.node().integrity().status().waitingFor().isEmpty());
    }

    /** Writes until no restart replays the entries so far. */
    private void flushTheDiskTables() {
        cluster.await(db.tables()
                .createAsync(TableBuilder.diskTable("filler")
                        .key("id", STRING)
                        .column("text", STRING)
                        .build()));
        for (int i = 0; i < 10; i++) {
            Steps steps = new Steps();
            steps.put("filler", with("id", "a").and("text", "x".repeat(50_000)));
            cluster.await(db.runAsync(steps));
        }
    }

    private void expectWaitUntilTrusted(SimulatedNode right) {
        expectWait(DISK);
        trust(right);
        expectRepair(DISK);
    }

    private void finishTheUpgrade() {
        for (SimulatedNode node : cluster.nodes()) {
            node.setSettings(new NodeSettings(
                    node.settings().cluster().withHighestLevel(FeatureLevel.HIGHEST),
                    node.settings().engine()));
            restart(node);
        }
        cluster.await(
                "the level rises",
                () -> cluster.nodes().stream()
                        .allMatch(node -> node.node().cluster().featureLevel() == FeatureLevel.HIGHEST));
    }
}
