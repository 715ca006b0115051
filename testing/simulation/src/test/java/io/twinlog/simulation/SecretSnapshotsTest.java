package io.twinlog.simulation;

import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Every machine boots from a snapshot, and nobody tells the nodes. To them it is a power cut. */
class SecretSnapshotsTest {
    private SimulatedCluster cluster;
    private Twinlog db;
    private List<SimulatedNode> all;
    private List<Runnable> snapshots;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void noEpochIsUsedAgain() {
        expectHigherEpochs(3);
    }

    @Test
    void nodesThatRestartWhileTheyWaitForTheLastSeatStillSkip() {
        startAndTakeSnapshots(3);
        restartAll(SimulatedNode::kill);
        long seen = epoch();
        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        for (SimulatedNode node : all) {
            node.start();
            cluster.runFor(SECOND);
            node.kill();
        }

        restartAll(_ -> {});

        assertThat(epoch()).isGreaterThan(seen);
    }

    @Test
    void oneFastClockAtTheStartOfTheEpochDoesNotStopTheSkip() {
        startAndTakeSnapshots(3);
        for (SimulatedNode fast : all) {
            fast.host().jumpWallClock(3_600_000);
            restartAll(SimulatedNode::kill);
            cluster.runFor(SECOND);
            snapshots = all.stream().map(OldCopies::take).toList();
            restartAll(SimulatedNode::kill);
            long seen = epoch();

            bootFromTheSnapshots();

            assertThat(epoch()).isGreaterThan(seen);
            fast.host().jumpWallClock(-3_600_000);
        }
    }

    @Test
    void oneSeatRepeatsAnEpochUnlessItIsToldOfTheRestore() {
        startAndTakeSnapshots(1);
        restartAll(SimulatedNode::kill);
        expectOnlyTheFlagToRaiseTheEpoch();
    }

    @Test
    @KnownBug(journal = "epochs-after-secret-snapshots", failsWith = "the counts that it serves")
    void noOlderRowIsServedUntilAnOperatorHasBeenAsked() {
        startAndTakeSnapshots(3);
        cluster.await(increment(db, "later", DISK));
        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        all.forEach(SimulatedNode::start);
        cluster.runFor(20 * SECOND);

        Optional<Long> served =
                cluster.await(count(cluster.connect(), "later", DISK).handle((count, _) -> Optional.ofNullable(count)));
        assertThat(served.stream()).as("the counts that it serves").doesNotContain(0L);
    }

    @Test
    void anEraThatTheSnapshotsMissedIsPassedOnlyWithTheFlag() {
        startAndTakeSnapshots(3);
        beginEra();
        expectOnlyTheFlagToRaiseTheEpoch();
    }

    /** Both sides of an assumption in the guarantees. journal/restarted-disks.md says why the first cannot be otherwise. */
    private void expectOnlyTheFlagToRaiseTheEpoch() {
        long seen = epoch();

        bootFromTheSnapshots();
        assertThat(epoch()).as("the epoch after the secret restore").isLessThanOrEqualTo(seen);

        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        beginEra();
        assertThat(epoch()).as("the epoch after the declared restore").isGreaterThan(seen);
    }

    @Test
    void theEpochRisesPastOneThatLastedUnderASecondIfBootingTakesASecond() {
        startAndTakeSnapshots(3);
        all.forEach(SimulatedNode::kill);
        all.forEach(SimulatedNode::start);
        cluster.awaitReady(all);
        long seen = epoch();

        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        cluster.runFor(SECOND);
        all.forEach(SimulatedNode::start);

        cluster.awaitReady(all);
        assertThat(epoch()).as("the epoch after the brief one").isGreaterThan(seen);
    }

    @Test
    void theEpochRisesPastOneThatLastedUnderASecond() {
        startAndTakeSnapshots(3);
        all.forEach(SimulatedNode::kill);
        all.forEach(SimulatedNode::start);
        cluster.awaitReady(all);
        long seen = epoch();

        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        all.forEach(SimulatedNode::start);

        cluster.awaitReady(all);
        assertThat(epoch()).as("the epoch after the brief one").isGreaterThan(seen);
    }

    private void expectHigherEpochs(int seats) {
        startAndTakeSnapshots(seats);
        restartAll(SimulatedNode::kill);
        restartAll(SimulatedNode::cutPower);
        for (int restores = 0; restores < 2; restores++) {
            restartAll(SimulatedNode::kill);
            long seen = epoch();

            bootFromTheSnapshots();

            assertThat(epoch()).as("the epoch after the secret restore").isGreaterThan(seen);
        }
    }

    @Test
    void aRunningClientForgetsTheSchemaOfTheHistoryBefore() {
        startAndTakeSnapshots(3);
        cluster.await(db.tables().changeAsync(DISK, TableChange.NONE.drop("count")));
        cluster.await(db.tables().changeAsync(DISK, TableChange.NONE.add("count", INT64, Value.of(0L))));
        assertThat(cluster.await(count(db, "a", DISK))).isZero();
        int firstUnusedId = cluster.await(db.tables().schemaAsync()).nextId();

        bootFromTheSnapshots();

        assertThat(cluster.await(count(db, "a", DISK))).isOne();
        assertThat(cluster.await(db.tables().schemaAsync()).nextId()).isGreaterThan(firstUnusedId);
    }

    @Test
    void twoHistoriesFromOneSnapshotShareNoTableId() {
        startAndTakeSnapshots(3);
        expectNewTableIdsAfterAPowerCutAndTheSnapshots();
    }

    @Test
    void afterAnEraTheyShareOneButAListingTellsTheTablesApart() {
        startAndTakeSnapshots(3);
        Scan next = listingOfALostTableWhoseIdIsUsedAgain(() -> {});
        assertThatThrownBy(() -> cluster.await(db.reads().scanAsync(next))).hasMessageContaining("made again");
    }

    @Test
    void soItDoesIfRelease05MadeBoth() {
        takeSnapshots(SimulatedCluster.start(
                1, 3, node -> new NodeSettings(node.with(OldFolders.FLUSHING_EACH_ENTRY), EngineSettings.DEFAULT)));
        Scan next = listingOfALostTableWhoseIdIsUsedAgain(this::migrateFromRelease05);
        assertThatThrownBy(() -> cluster.await(db.reads().scanAsync(next))).hasMessageContaining("made again");
    }

    private void migrateFromRelease05() {
        cluster.runFor(SECOND);
        all.forEach(SimulatedNode::kill);
        restartAll(OldFolders::forgetIdentities);
        cluster.runFor(10 * SECOND);
    }

    private Scan listingOfALostTableWhoseIdIsUsedAgain(Runnable afterEachIsMade) {
        beginEra();
        snapshots = all.stream().map(OldCopies::take).toList();
        all.forEach(node -> node.host().jumpWallClock(3_600_000));
        restartAll(SimulatedNode::cutPower);
        int lostId = createAndFill("late");
        afterEachIsMade.run();
        Scan first = Scan.of("late").limit(1);
        Scan next = cluster.await(db.reads().scanAsync(first)).next(first);

        bootFromTheSnapshots();

        assertThat(createAndFill("late")).isEqualTo(lostId);
        afterEachIsMade.run();
        return next;
    }

    private int createAndFill(String table) {
        cluster.await(db.tables().createAsync(Scripts.counters(TableBuilder.diskTable(table))));
        List.of("a", "b").forEach(id -> cluster.await(increment(db, id, table)));
        return db.tables().lastKnownSchema().table(table).id();
    }

    @Test
    void aLongSkipLeavesTheTableIdsOfLaterErasApart() {
        long threeYears = Duration.ofDays(3 * 365).toMillis();
        startAndTakeSnapshots(3);
        all.forEach(node -> node.host().jumpWallClock(threeYears));
        restartAll(SimulatedNode::cutPower);
        all.forEach(node -> node.host().jumpWallClock(-threeYears));
        snapshots = all.stream().map(OldCopies::take).toList();
        beginEra();
        cluster.await(db.tables().changeAsync(DISK, TableChange.NONE.drop("count")));
        int firstUnusedId = nextTableId();
        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);

        beginEra();

        assertThat(nextTableId()).isGreaterThanOrEqualTo(firstUnusedId);
    }

    private void beginEra() {
        all.forEach(SimulatedNode::kill);
        cluster.runFor(3 * SECOND);
        all.forEach(OldCopies::startRestored);
        cluster.awaitReady(all);
    }

    private int nextTableId() {
        return cluster.await(cluster.connect().tables().schemaAsync()).nextId();
    }

    private void expectNewTableIdsAfterAPowerCutAndTheSnapshots() {
        all.forEach(node -> node.host().jumpWallClock(3_600_000));
        restartAll(SimulatedNode::cutPower);
        cluster.await(db.tables().changeAsync(DISK, TableChange.NONE.drop("count")));
        int firstUnusedId = cluster.await(db.tables().schemaAsync()).nextId();

        bootFromTheSnapshots();

        assertThat(nextTableId()).as("the next table's id").isGreaterThanOrEqualTo(firstUnusedId);
    }

    @Test
    void theEpochOfAFounderFromBeforeTheGrowthStaysBelowTheClusters() {
        startAndTakeSnapshots(1);
        SimulatedNode founder = all.getFirst();
        while (cluster.nodes().size() < 3) {
            cluster.addJoiner(cluster.nodes()).start();
        }
        all = cluster.nodes();
        cluster.await(cluster.changeSeats(founder, all));
        restartAll(SimulatedNode::kill);
        restartAll(SimulatedNode::kill);
        long present = epoch();
        cluster.isolate(List.of(founder));
        all = List.of(founder);

        bootFromTheSnapshots();

        assertThat(epoch()).isLessThan(present);
    }

    private void startAndTakeSnapshots(int seats) {
        takeSnapshots(SimulatedCluster.start(1, seats));
    }

    private void takeSnapshots(SimulatedCluster started) {
        cluster = started;
        all = cluster.nodes();
        db = connectAndCreateTables(cluster);
        cluster.await(increment(db, "a", DISK));
        cluster.runFor(SECOND);
        snapshots = all.stream().map(OldCopies::take).toList();
    }

    private void bootFromTheSnapshots() {
        all.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        restartAll(_ -> {});
    }

    private void restartAll(Consumer<SimulatedNode> end) {
        all.forEach(end);
        cluster.runFor(3 * SECOND);
        all.forEach(SimulatedNode::start);
        cluster.awaitReady(all);
    }

    private long epoch() {
        return all.getFirst().node().cluster().status().epoch();
    }
}
