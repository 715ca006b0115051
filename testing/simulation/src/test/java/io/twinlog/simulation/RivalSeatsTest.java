package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.twinlog.client.Twinlog;
import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.ForeignFolderException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster grows from its founder. That is put back out of its reach, and grows another way. Then the two meet. */
class RivalSeatsTest {
    @AutoClose
    private final SimulatedCluster cluster = SimulatedCluster.start(Long.getLong("seed", 1), 1);

    private final Twinlog db = connectAndCreateTables(cluster);
    private final SimulatedNode founder = cluster.nodes().getFirst();

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 2", "true, 4", "false, 1", "false, 2", "false, 4"})
    void theSideThatWentBackStopsAndKeepsItsFiles(boolean declared, int joiners) {
        expectTheCopyToGiveWay(takeSnapshot(), 0, declared, joiners);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 1", "false, 4"})
    void soItDoesIfTheOtherHasHadMoreResets(boolean declared, int joiners) {
        expectTheCopyToGiveWay(takeSnapshot(), 3, declared, joiners);
    }

    @Test
    void evenIfOneOfThoseCameBeforeTheGrowth() {
        Runnable snapshot = takeSnapshot();
        for (int commit = 0; commit < 5; commit++) {
            cluster.await(increment(db, "b", DISK));
        }
        reset();

        expectTheCopyToGiveWay(snapshot, 2, false, 2);
    }

    @ParameterizedTest
    @CsvSource({"2, 2", "2, 4", "35, 2"})
    void orStraightAfterTheSnapshot(int resets, int joiners) {
        Runnable snapshot = takeSnapshot();
        reset();

        expectTheCopyToGiveWay(snapshot, resets, false, joiners);
    }

    /** The founder's disk is the only one that both sides have seen. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withoutTheDiskThatWentBackBothSidesWaitForTheOperator(boolean keepsIntact) {
        Sides sides = fork(takeSnapshot(), 0, false, 2);
        founder.kill();
        founder.logDisk().wipe();
        founder.tableDisk().wipe();
        founder.start();
        cluster.awaitReady(cluster.nodesExcept(sides.intact()));

        expectToWaitUntilOneIsChosen(keepsIntact ? sides.intact() : sides.rivals(), keepsIntact ? 1 : 0);
    }

    /** To the side that it leaves, its disk has gone back. But the other side never stopped. */
    @Test
    void soTheyDoIfTheFounderIsPutForwardAgain() {
        Sides sides = fork(takeSnapshot(), 0, false, 2);
        cluster.runFor(SECOND);
        founder.cutPower();
        cluster.heal();
        cluster.isolate(sides.rivals());
        sides.latest().run();
        founder.start();
        cluster.awaitReady(cluster.nodesExcept(sides.rivals()));

        expectToWaitUntilOneIsChosen(sides.intact(), 1);
    }

    @Test
    void theSideThatWentBackStopsEvenIfTheFounderNeverReturns() {
        Sides sides = fork(takeSnapshot(), 0, false, 2);

        cluster.heal();
        assertThatExceptionOfType(ForeignFolderException.class).isThrownBy(() -> cluster.runFor(10 * SECOND));
        founder.kill();
        cluster.runFor(5 * SECOND);

        assertThat(sides.intact()).allMatch(SimulatedNode::ready);
        assertThat(sides.rivals()).allSatisfy(node -> {
            assertThat(node.node().cluster().leadership()).isZero();
            assertThat(node.node().cluster().whyUnavailable()).contains("has been overruled");
        });
    }

    @Test
    void aClusterThatHasNotForkedRefusesTheChoice() {
        assertThat(prevail(founder).done()).isFalse();
    }

    private void expectToWaitUntilOneIsChosen(List<SimulatedNode> chosen, long count) {
        cluster.heal();
        cluster.runFor(SECOND);
        assertThat(cluster.nodes())
                .as("the nodes a second after the sides could meet")
                .allMatch(node -> node.node().cluster().leadership() == 0);
        cluster.runFor(9 * SECOND);
        assertThat(cluster.nodes()).allSatisfy(node -> {
            assertThat(node.node().cluster().leadership()).isZero();
            assertThat(node.node().cluster().whyUnavailable()).contains("twinlog seats prevail");
        });

        assertThat(prevail(chosen.getLast()).done()).isTrue();
        ForksTest.runAndRestartThoseThatExit(cluster, cluster.nodes());
        ForksTest.runAndRestartThoseThatExit(cluster, cluster.nodes());

        assertThat(cluster.nodesExcept(List.of(founder)).stream().filter(SimulatedNode::ready))
                .containsExactlyElementsOf(chosen);
        assertThat(founder.ready()).isTrue();
        assertThat(cluster.await(count(cluster.connect(), "a", DISK))).isEqualTo(count);
        assertThat(chosen).allMatch(node -> node.logDisk().kept().isEmpty());
    }

    private AdminResult prevail(SimulatedNode asked) {
        CompletableFuture<AdminResult> result = new CompletableFuture<>();
        asked.life()
                .task()
                .deliver(() ->
                        result.complete(asked.node().cluster().seatCommands().prevail()));
        return cluster.await(result);
    }

    private Runnable takeSnapshot() {
        cluster.runFor(SECOND);
        return OldCopies.take(founder);
    }

    private void reset() {
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
    }

    /** @param latest puts back the founder's folder as the intact side last saw it */
    private record Sides(List<SimulatedNode> intact, List<SimulatedNode> rivals, long epoch, Runnable latest) {}

    private Sides fork(Runnable snapshot, int resets, boolean declared, int joiners) {
        List<SimulatedNode> intact = addJoiners(2);
        grow(intact);
        for (int count = 0; count < resets; count++) {
            reset();
        }
        cluster.await(increment(db, "a", DISK));
        long epoch = founder.node().cluster().status().epoch();
        List<SimulatedNode> rivals = addJoiners(joiners);
        founder.cutPower();
        Runnable latest = OldCopies.take(founder);
        cluster.isolate(intact);
        cluster.runFor(2 * SECOND);
        snapshot.run();
        OldCopies.flag(founder, declared);
        founder.start();
        cluster.awaitReady(List.of(founder));
        OldCopies.flag(founder, false);
        grow(rivals);
        return new Sides(intact, rivals, epoch, latest);
    }

    private void expectTheCopyToGiveWay(Runnable snapshot, int resets, boolean declared, int joiners) {
        Sides sides = fork(snapshot, resets, declared, joiners);
        List<SimulatedNode> rivals = sides.rivals();

        cluster.heal();
        ForksTest.runAndRestartThoseThatExit(cluster, cluster.nodes());
        ForksTest.runAndRestartThoseThatExit(cluster, cluster.nodes());

        assertThat(cluster.nodes().stream().filter(SimulatedNode::ready))
                .as("the nodes that serve")
                .containsExactlyElementsOf(cluster.nodesExcept(rivals));
        assertThat(founder.node().cluster().status().epoch()).isEqualTo(sides.epoch());
        assertThat(cluster.await(count(db, "a", DISK))).isOne();
        assertThat(sides.intact()).allMatch(node -> node.logDisk().kept().isEmpty());
        assertThat(founder.logDisk().kept()).isNotEmpty();

        assertThat(cluster.await(cluster.changeSeats(founder, cluster.nodes())).done())
                .isTrue();
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(SECOND);
        assertThat(rivals)
                .as("have kept their files")
                .noneMatch(node -> node.tableDisk().kept().isEmpty());
    }

    private List<SimulatedNode> addJoiners(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> cluster.addJoiner(List.of(founder)))
                .toList();
    }

    private void grow(List<SimulatedNode> joiners) {
        List<SimulatedNode> seats =
                Stream.concat(Stream.of(founder), joiners.stream()).toList();
        joiners.forEach(SimulatedNode::start);
        assertThat(cluster.await(cluster.changeSeats(founder, seats)).done()).isTrue();
        cluster.awaitReady(seats);
    }
}
