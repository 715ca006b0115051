package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Mirror;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.TableChange;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only seat boots from a snapshot in secret, so it uses epochs, revisions and table ids again. Its client keeps running. */
class TwoHistoriesTest extends EngineScenario {
    private static final TableChange TRADE =
            TableChange.NONE.rename("count", "cents").rename("cents", "count");

    private final List<String> heard = new ArrayList<>();
    private Runnable snapshot;

    @BeforeEach
    void takeSnapshot() {
        restartWith(1, FeatureLevel.HIGHEST);
        await(db.tables().changeAsync(DISK, TableChange.NONE.add("cents", INT64)));
        run(steps -> steps.put(DISK, row("a", 1).and("cents", 100)));
        cluster.runFor(SECOND);
        snapshot = OldCopies.take(manager());
        reset();
    }

    /** The client hears of the new history only after another has worked in it. */
    private void bootFromSnapshot(Consumer<Twinlog> meanwhile) {
        process().task().pause();
        SimulatedNode seat = manager();
        seat.cutPower();
        snapshot.run();
        seat.start();
        cluster.awaitReady(cluster.nodes());
        meanwhile.accept(cluster.connect());
        process().task().resume();
        cluster.runFor(10 * SECOND);
    }

    private void createLate(Twinlog client, int rows) {
        await(client.tables().createAsync(counters(diskTable("late")).build()));
        many(rows, number -> await(increment(client, numbered(number), "late")));
    }

    private void hear(WatchEvent event) {
        if (event instanceof WatchEvent.Changes batch) {
            batch.changes().forEach(change -> heard.add(change.row().getString("id")));
        } else {
            heard.add(event.getClass().getSimpleName());
        }
    }

    private void watch(String table) {
        await(db.watchAsync(table, List.of(), null, this::hear));
        cluster.runFor(SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void noRowIsReadByTheNamesOfTheLostHistory(int furtherEpochs) {
        for (int epoch = 0; epoch < furtherEpochs; epoch++) {
            reset();
        }
        await(db.tables().changeAsync(DISK, TRADE));

        bootFromSnapshot(_ -> {});

        assertThat(await(db.staleReads().getAsync(DISK, id("a"))).orElseThrow().getLong("count"))
                .isOne();
        assertThat(count(DISK, "a")).isOne();

        assertThat(db.tables().lastKnownSchema().table(DISK).slotOf("count")).isOne();
    }

    @Test
    void norIsThatOfAMirror() {
        await(db.tables().changeAsync(DISK, TRADE));
        Mirror mirror = await(db.mirrorAsync(DISK, List.of()));

        bootFromSnapshot(other -> many(3, _ -> await(increment(other, "b", DISK))));

        assertThat(mirror.get("a").orElseThrow().getLong("count")).isOne();
    }

    @Test
    void norIsThatOfAClientWhichMakesOnlyStaleReads() {
        await(db.tables().changeAsync(DISK, TRADE));

        bootFromSnapshot(_ -> {});

        assertThat(await(db.staleReads().getAsync(DISK, id("a"))).orElseThrow().getLong("count"))
                .isOne();
    }

    @Test
    void aWriteDoesNotRunUnderAnotherSchemaWithTheRevisionThatItAssumes() {
        await(db.tables().changeAsync(DISK, TableChange.NONE.add("tier", INT64)));
        Prepared put = steps(steps -> steps.put(DISK, row("b", 1)))
                .prepare()
                .assuming(DISK, schema -> schema.table(DISK).slotOf("tier"));

        bootFromSnapshot(other -> createLate(other, 0));

        assertFails(db.runAsync(put, Arguments.none()), ErrorCode.NO_SUCH_COLUMN, "tier");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListingDoesNotGoOnInAnotherTableWithTheSameId(boolean writes) {
        createLate(db, 2);
        Schema lost = db.tables().lastKnownSchema();
        Scan first = Scan.of("late").limit(1);
        Scan next = await(db.reads().scanAsync(first)).next(first);

        bootFromSnapshot(other -> {
            createLate(other, 2);
            assertThat(other.tables().lastKnownSchema().tables()).isEqualTo(lost.tables());
        });

        assertFails(
                writes
                        ? db.runAsync(steps(steps -> {
                            steps.scan(next);
                            steps.put(DISK, row("b", 1));
                        }))
                        : db.reads().scanAsync(next),
                ErrorCode.NO_SUCH_TABLE,
                "made again");
        assertThat(count(DISK, "b")).isZero();
    }

    @Test
    void norDoesAWatch() {
        createLate(db, 0);
        watch("late");

        bootFromSnapshot(other -> createLate(other, 9));

        assertThat(heard).containsExactly("Gap", "Ended");
    }

    @Test
    void norDoesAWatchOfTheChangeLog() {
        createLate(db, 0);
        await(db.watchAsync(List.of(DISK, "late"), null, this::hear));
        cluster.runFor(SECOND);

        bootFromSnapshot(other -> createLate(other, 9));
        await(increment(cluster.connect(), "of another table", "late"));
        cluster.runFor(SECOND);

        assertThat(heard).containsExactly("Gap", "Ended");
    }

    @Test
    void aWatchEndsIfTheEpochHasFallen() {
        reset();
        watch(DISK);
        bootFromSnapshot(other -> await(increment(other, "b", DISK)));
        assertThat(heard).containsExactly("Ended");
    }

    @Test
    void oneOfTheChangeLogGetsAGapThenAndGoesOn() {
        reset();
        await(db.watchAsync(List.of(DISK), null, this::hear));
        cluster.runFor(SECOND);
        bootFromSnapshot(other -> await(increment(other, "b", DISK)));
        cluster.await("a read of the lost epoch has timed out", () -> !heard.isEmpty());
        await(increment(cluster.connect(), "c", DISK));
        cluster.runFor(SECOND);
        assertThat(heard).containsExactly("Gap", "c");
    }

    @Test
    void aMirrorLosesTheRowsOfALongerHistory() {
        many(30, _ -> await(increment(db, "lost", DISK)));
        Mirror mirror = await(db.mirrorAsync(DISK, List.of()));
        bootFromSnapshot(other -> await(increment(other, "b", DISK)));
        assertThat(mirror.rows()).extracting(row -> row.getString("id")).containsExactlyInAnyOrder("a", "b");
        assertThat(mirror.isFollowing()).isTrue();
    }

    @Test
    void aWatchOfAnOlderTableIsToldOfTheResetThoughTheEpochIsTheSame() {
        await(increment(db, "lost", DISK));
        watch(DISK);

        bootFromSnapshot(other -> List.of("b", "c", "d").forEach(id -> await(increment(other, id, DISK))));

        assertThat(heard).containsExactly("Gap", "Reset", "b", "c", "d");
    }

    @Test
    void soItIsIfTheNewHistoryHasYetToReachItsVersion() {
        many(30, _ -> await(increment(db, "lost", DISK)));
        watch(DISK);
        bootFromSnapshot(other -> await(increment(other, "b", DISK)));
        assertThat(heard).containsExactly("Gap", "Reset", "b");
    }

    @Test
    void itGetsAGapThoughThatEpochHasEndedAgain() {
        watch(DISK);
        await(increment(db, "lost", DISK));
        cluster.runFor(SECOND);
        bootFromSnapshot(other -> {
            many(9, number -> await(increment(other, numbered(number), DISK)));
            reset();
        });
        assertThat(heard).containsExactly("lost", "Gap", "Reset");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void soDoesAWatchOfTheChangeLogWhicheverHistoryIsLonger(int lostWrites) {
        many(lostWrites, _ -> await(increment(db, "lost", DISK)));
        await(db.watchAsync(List.of(DISK), null, this::hear));
        cluster.runFor(SECOND);
        bootFromSnapshot(other -> List.of("b", "c", "d").forEach(id -> await(increment(other, id, DISK))));
        await(increment(cluster.connect(), "e", DISK));
        cluster.runFor(SECOND);
        assertThat(heard).containsExactly("Gap", "e");
    }
}
