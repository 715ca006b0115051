package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.node.integrity.VerifyReport.Outcome;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.simulation.checks.Agreement;
import io.twinlog.simulation.world.Disk;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.Disputes;
import io.twinlog.transactions.state.TableRef;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where no majority of independent witnesses says which rows are right, none is served or dropped. */
class DisputeTest extends TamperedCluster {
    private static final String LAST_ROW = "row999";
    private static final String RIGHT = "x".repeat(200);
    static final String REFUSED = "refused";

    @BeforeEach
    @Override
    void start() {
        startWith(settings -> settings.with(SHORT_DISK_LOG));
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "each node in turn", "all nodes at once"})
    void aTiedTableWaitsThroughRestartsUntilTheRightSeatIsNamed(String restarted) {
        SimulatedNode right = tieTheDiskTable();
        if (restarted.startsWith("all")) {
            cluster.nodes().forEach(SimulatedNode::kill);
            cluster.nodes().forEach(SimulatedNode::start);
        } else if (restarted.startsWith("each")) {
            cluster.nodes().forEach(this::restart);
        }
        cluster.awaitReady(cluster.nodes());

        expectWait(DISK);
        cluster.await(increment(db, "meanwhile", MEMORY));
        trust(right);
        expectRepair(DISK);
        assertThat(right.tableDisk().kept()).isEmpty();
        assertThat(seatsExcept(right)).allMatch(node -> node.tableDisk().kept().size() == 1);
    }

    @Test
    void theOperatorsWordOutlivesTheLockManagerThatTookIt() {
        SimulatedNode right = tieTheDiskTable();
        trust(right);
        restart(right);
        expectRepair(DISK);
    }

    @Test
    void aDisputeReachesTheTablesFilesAtOnce() {
        SimulatedNode right = tieTheDiskTable();
        cluster.runFor(SECOND);

        right.cutPower();

        assertThat(right.tableDisk().rows().get(Disputes.KEY)).isNotNull();
    }

    /** No node can know alone that a row is wrong, so it is served until then. */
    @ParameterizedTest
    @EnumSource(names = {"FOLLOWER", "LOCK_MANAGER"})
    void aWrongDiskRowIsServedOnlyUntilTheNextRoutineComparison(Victim who) {
        cluster.runFor(20 * SECOND);
        SimulatedNode wrong = choose(who);
        changeLastDiskRow(wrong);
        keepWriting();

        cluster.runFor(62 * SECOND);

        assertThat(status(wrong).divergences()).as("the rebuilds").isOne();
        expectRepair(DISK);
    }

    @Test
    @KnownBug(journal = "a-wrong-row-is-served-until-it-is-found", failsWith = "a read before the comparison")
    void aWrongDiskRowIsNeverServed() {
        cluster.runFor(20 * SECOND);
        SimulatedNode wrong = follower();
        changeLastDiskRow(wrong);
        wrong.node().engine().forgetCachedDiskRows();

        assertThat(read(wrong, DISK)).as("a read before the comparison").isIn(RIGHT, REFUSED);
    }

    @Test
    void aSeatIsComparedSoonAfterItsRestartHoweverShort() {
        cluster.runFor(20 * SECOND);
        for (int restart = 0; restart < 3; restart++) {
            int before = cluster.world().trace().count(Coverage.ROUTINE_COMPARISON_BEGUN);
            SimulatedNode seat = follower();
            seat.kill();
            seat.start();

            cluster.runFor(14 * SECOND + restart * SECOND / 3);

            assertThat(cluster.world().trace().count(Coverage.ROUTINE_COMPARISON_BEGUN))
                    .as("the comparisons")
                    .isGreaterThan(before);
        }
    }

    @Test
    void aCopyOfAWrongDiskIsFoundUnasked() {
        cluster.runFor(20 * SECOND);
        SimulatedNode right = copyAWrongDisk();

        cluster.runFor(12 * SECOND);

        expectWait(DISK);
        trust(right);
        expectRepair(DISK);
    }

    @Test
    void aSoundCopyBecomesAWitnessUnasked() {
        List<SimulatedNode> followers = seatsExcept(cluster.awaitLeader());
        followers.forEach(this::replaceDisk);
        cluster.runFor(12 * SECOND);

        changeLastDiskRow(followers.getLast());

        expectOnlyDiffering(cluster.verify(), followers.getLast());
    }

    @Test
    void aCallerDoesNotTakeARoutineComparisonForAFullOne() {
        cluster.await("one begins", () -> cluster.world().trace().count(Coverage.ROUTINE_COMPARISON_BEGUN) > 0);
        SimulatedNode wrong = follower();
        addStrayEntry(wrong, table(MEMORY).indexes().getFirst().id());

        expectOnlyDiffering(cluster.verify(), wrong);
    }

    @Test
    void aTieIsNotWonByLosingTheOtherSide() {
        replaceDisk(tieTheDiskTable());
        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.DIFFERS);
        expectWait(DISK);
    }

    @Test
    void theOperatorsWordAlsoDecidesARowThatStrayedIntoNoTable() {
        SimulatedNode right = cluster.awaitLeader();
        SimulatedNode wrong = seatsExcept(right).getFirst();
        wrong.tableDisk().tamper(DiskKeys.tableStart(1 << 16), new byte[1]);
        trust(tieTheDiskTable());
        expectRepair(DISK);
    }

    @Test
    void aWrongLockManagerThatCannotBeSparedHandsOverToTheTrustedSeat() {
        SimulatedNode wrong = cluster.awaitLeader();
        SimulatedNode right = seatsExcept(wrong).getFirst();
        SimulatedNode absent = seatsExcept(wrong).getLast();
        long epoch = db.epoch();
        absent.kill();
        changeLastDiskRow(wrong);
        cluster.verify();

        trust(right);
        cluster.runFor(SECOND);
        cluster.await(increment(db, "meanwhile", DISK));
        assertThat(read(wrong, DISK)).isEqualTo(REFUSED);
        assertThat(db.epoch()).isEqualTo(epoch);

        absent.start();
        expectRepair(DISK);
    }

    @Test
    void droppingATiedTableEndsTheWait() {
        tieTheDiskTable();
        cluster.await(db.tables().dropAsync(DISK));
        awaitNoDoubt();
        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.SAME);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void afterACleanComparisonACopyIsAWitnessOfItsOwn(int seat) {
        replaceDisk(follower());
        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.SAME);
        cluster.runFor(SECOND);
        cluster.nodes().forEach(this::restart);

        SimulatedNode wrong = seatsExcept(replica).get(seat);
        changeLastDiskRow(wrong);
        expectOnlyDiffering(cluster.verify(), wrong);
        expectRepair(DISK);
    }

    @Test
    void twoSeatsThatAreWrongInDifferentTablesWithholdThemAndAreRebuiltInTurn() {
        List<SimulatedNode> wrong = seatsExcept(cluster.awaitLeader());
        changeLastDiskRow(wrong.getLast());
        int index = table(DISK).indexes().getFirst().id();
        wrong.getFirst().tableDisk().tamper(lastDiskRow(wrong.getFirst(), index).getKey(), null);
        keepWriting();

        cluster.verify();
        expectRepair(DISK);
    }

    @Test
    void aReplicaForgetsTheWrongRowThatItGotFromItsSource() {
        restart(replica);
        String source = replica.node().cluster().replicaSource();
        changeLastDiskRow(seatsExcept(replica).stream()
                .filter(seat -> seat.seat().address().equals(source))
                .findFirst()
                .orElseThrow());
        assertThat(read(replica, DISK)).isNotIn(RIGHT, REFUSED);

        cluster.verify();
        expectRepair(DISK);
    }

    @ParameterizedTest
    @EnumSource(names = {"FOLLOWER", "LOCK_MANAGER"})
    void aCopyOfTheMemoryTablesDoesNotBreakATie(Victim who) {
        List<SimulatedNode> pair = List.of(follower(), cluster.awaitLeader());
        SimulatedNode wrong = choose(who);
        SimulatedNode absent = seatsExcept(pair.getLast()).getLast();
        long epoch = db.epoch();
        absent.kill();
        changeLastMemoryRow(wrong, table(MEMORY).id());
        keepWriting();
        cluster.runFor(SECOND);
        absent.start();
        cluster.await("the tie is recorded", () -> status(absent).waitingFor().contains("--trust"));

        restart(replica);
        expectWait(MEMORY);
        assertThat(cluster.nodes()).allMatch(node -> read(node, DISK).equals(RIGHT));
        trust(pair.get(1 - pair.indexOf(wrong)));
        expectRepair(MEMORY);
        assertThat(db.epoch()).isEqualTo(epoch);
    }

    @Test
    void aWitnessThatReturnsEndsATieWithNoCommand() {
        List<SimulatedNode> followers = seatsExcept(cluster.awaitLeader());
        followers.getLast().kill();
        changeLastDiskRow(followers.getFirst());
        cluster.verify();
        assertThat(read(followers.getFirst(), DISK)).isEqualTo(REFUSED);

        followers.getLast().start();
        expectRepair(DISK);
    }

    @Test
    void aRestoredDiskThatHoldsTheWrongRowAgainNeverServesIt() {
        List<SimulatedNode> restored = seatsExcept(cluster.awaitLeader());
        changeLastDiskRow(restored.getFirst());
        List<Runnable> snapshots = restored.stream().map(OldCopies::take).toList();
        cluster.verify();
        expectRepair(DISK);

        restored.forEach(SimulatedNode::kill);
        snapshots.forEach(Runnable::run);
        restored.forEach(OldCopies::startRestored);
        cluster.await("the disk is in doubt", this::isAnyInDoubt);
        expectRepair(DISK);
        assertThat(status(restored.getFirst()).divergences()).isOne();
    }

    @Test
    void aCopyFromBeforeTheUpgradeIsNoWitnessOfItsOwn() {
        startAtLevel6();
        SimulatedNode right = copyAWrongDisk();
        finishTheUpgrade();

        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.DIFFERS);
        expectWaitUntilTrusted(right);
    }

    @Test
    void theUpgradeFinishesWhileATableWaits() {
        startAtLevel6();
        SimulatedNode right = tieTheDiskTable();
        finishTheUpgrade();
        expectWaitUntilTrusted(right);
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

    private void startAtLevel6() {
        cluster.close();
        startWith(settings -> settings.with(SHORT_DISK_LOG).withHighestLevel(FeatureLevel.LOWEST_LIVE));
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

    /** Leaves a wrong seat and its copy against the right seat, which it returns. */
    SimulatedNode copyAWrongDisk() {
        SimulatedNode right = cluster.awaitLeader();
        changeLastDiskRow(seatsExcept(right).getFirst());
        replaceDisk(seatsExcept(right).getLast());
        return right;
    }

    SimulatedNode tieTheDiskTable() {
        SimulatedNode right = copyAWrongDisk();
        VerifyReport report = cluster.verify();
        assertThat(report.outcome()).isEqualTo(Outcome.DIFFERS);
        assertThat(report.nodes().getFirst().detail()).contains("none is rebuilt", "--trust");
        return right;
    }

    void expectWait(String table) {
        for (SimulatedNode node : cluster.nodes()) {
            assertThat(read(node, table)).as("a read on %s", node).isEqualTo(REFUSED);
            assertThat(status(node).waitingFor()).contains("table " + table + " waits", "verify --trust");
            assertThat(status(node).disputed()).isTrue();
            assertThat(status(node).divergences()).isZero();
            assertThat(node.node().integrity().diskDoubt().isEmpty()).isEqualTo(table.equals(MEMORY));
        }
        assertThat(cluster.<String>await(increment(db.withTimeout(Duration.ofSeconds(1)), "new", table)
                        .handle((_, error) -> String.valueOf(error))))
                .contains("verify --trust");
    }

    /** No node gives the wrong row meanwhile, and all give the right one in the end. */
    void expectRepair(String table) {
        long deadline = cluster.world().now() + 120 * SECOND;
        do {
            assertThat(cluster.world().now())
                    .as("%s", cluster.nodes().stream().map(node -> status(node)).toList())
                    .isLessThan(deadline);
            cluster.nodes()
                    .forEach(node ->
                            assertThat(read(node, table)).as("on %s", node).isIn(RIGHT, REFUSED));
            cluster.runFor(20 * MILLISECOND);
        } while (isAnyInDoubt());
        cluster.awaitReady(cluster.nodes());
        assertThat(cluster.nodes()).allMatch(node -> read(node, table).equals(RIGHT));
        assertThat(cluster.verify().outcome()).isEqualTo(Outcome.SAME);
        writing = false;
        Agreement.checkAtRest(cluster, cluster.nodes());
    }

    private boolean isAnyInDoubt() {
        return cluster.nodes().stream()
                .anyMatch(node -> !status(node).waitingFor().isEmpty());
    }

    private void awaitNoDoubt() {
        cluster.await("no node is in doubt", () -> !isAnyInDoubt());
        cluster.runFor(SECOND);
    }

    String read(SimulatedNode node, String table) {
        return cluster.await(db.onNode(node.seat().address())
                .withTimeout(Duration.ofMillis(500))
                .reads()
                .getAsync(table, with("id", LAST_ROW))
                .handle((row, error) -> error == null ? row.orElseThrow().getString("text") : REFUSED));
    }

    void trust(SimulatedNode seat) {
        SimulatedNode.Life judge = cluster.awaitLeader().life();
        CompletableFuture<VerifyReport> report = new CompletableFuture<>();
        judge.task().deliver(() -> judge.node().integrity().verifyTrusting(seat.name(), report::complete));
        cluster.await(report);
    }

    void changeLastDiskRow(SimulatedNode node) {
        Map.Entry<byte[], byte[]> row = lastDiskRow(node, table(DISK).id());
        node.tableDisk().tamper(row.getKey(), changed(row.getValue()));
    }

    private void replaceDisk(SimulatedNode node) {
        node.kill();
        node.disks().forEach(Disk::wipe);
        startAgain(node);
    }

    void restart(SimulatedNode node) {
        node.kill();
        startAgain(node);
    }

    private void startAgain(SimulatedNode node) {
        node.start();
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(SECOND);
    }

    List<SimulatedNode> seatsExcept(SimulatedNode node) {
        return cluster.nodesExcept(List.of(node, replica));
    }

    @Test
    void aComparisonThatMeetsARestartingSeatIsWorthRepeating() {
        SimulatedNode restarted = follower();
        restarted.kill();
        restarted.start();

        VerifyReport report = cluster.verify();

        assertThat(report.outcome()).isEqualTo(Outcome.NOT_COMPARED);
        assertThat(report.cutShort()).as("worth repeating: %s", report.nodes()).isTrue();
    }
}
