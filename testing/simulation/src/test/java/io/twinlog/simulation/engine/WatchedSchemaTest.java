package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Row;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A watch that is behind gets a table's changes as they were made, whatever has become of the table since. */
class WatchedSchemaTest extends EngineScenario {
    private final List<String> heard = new ArrayList<>();
    private Version skippedTo = Version.ZERO;

    private void hear(WatchEvent event) {
        skippedTo = switch (event) {
            case WatchEvent.Gap gap -> gap.resumesAfter();
            case WatchEvent.Reset reset -> reset.start();
            default -> skippedTo;
        };
        if (event instanceof WatchEvent.Changes batch) {
            batch.changes().forEach(change -> heard.add(describe(change.row())));
        } else {
            heard.add(event.getClass().getSimpleName());
        }
    }

    private static String describe(Row row) {
        return row.table().definition().columns().stream()
                .filter(column -> column.type() == INT64)
                .map(column -> column.name() + "=" + row.getLong(column.name()))
                .collect(Collectors.joining(" "));
    }

    private void change(String table, TableChange change) {
        await(db.tables().changeAsync(table, change));
    }

    private void watchFromAnotherProcess(Runnable whileCutOff) {
        await(cluster.connect().watchAsync(DISK, List.of(), null, this::hear));
        SimulatedClient watcher = cluster.clients().getLast();
        cluster.nodes().forEach(node -> cluster.network().cut(watcher.task().host(), node.host()));
        cluster.runFor(5 * SECOND);
        whileCutOff.run();
        cluster.heal();
        cluster.await("the watch ends", () -> heard.contains("Ended"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWatchThatResumesAfterADropGetsTheLastChanges(boolean madeAgain) {
        watchFromAnotherProcess(() -> {
            await(increment(db, "a", DISK));
            await(db.tables().dropAsync(DISK));
            if (madeAgain) {
                create(counters(diskTable(DISK)));
                run(steps -> steps.put(DISK, row("a", 9)));
            }
        });
        assertThat(heard).containsExactly("count=1", "Ended");
    }

    @Test
    void ifNoNodeRemembersTheTableItReportsAGapFirst() {
        watchFromAnotherProcess(() -> {
            await(increment(db, "a", DISK));
            await(db.tables().dropAsync(DISK));
            reset();
        });
        assertThat(heard).containsExactly("Gap", "Ended");
    }

    @Test
    void soDoesANewWatchThatResumesFromAVersionOfThatTable() {
        Version seen = run(steps -> steps.put(DISK, row("a", 1))).version();
        await(db.tables().dropAsync(DISK));
        create(counters(diskTable(DISK)));
        reset();

        await(cluster.connect().watchAsync(DISK, List.of(), seen, this::hear));
        run(steps -> steps.put(DISK, row("a", 9)));
        cluster.runFor(5 * SECOND);

        assertThat(heard)
                .as("the events of the resumed watch")
                .contains("Ended")
                .doesNotContain("count=9");
    }

    @Test
    void andOneOnANodeThatHasRestartedSinceTheDrop() {
        Version seen = run(steps -> steps.put(DISK, row("a", 1))).version();
        await(db.tables().dropAsync(DISK));
        create(counters(diskTable(DISK)));
        SimulatedNode restarted = manager();
        failOver();
        await(on(restarted).watchAsync(DISK, List.of(), seen, this::hear));
        run(steps -> steps.put(DISK, row("a", 9)));
        cluster.runFor(5 * SECOND);

        assertThat(heard).containsExactly("Gap", "Ended");
    }

    @Test
    void aReaderThatLeavesAtAResetDoesNotComeBackToTheNextTable() {
        SimulatedNode unaware = follower();
        List<SimulatedNode> others = cluster.nodesExcept(List.of(unaware));
        await(on(unaware).watchAsync(DISK, List.of(), null, this::hear));
        others.forEach(other -> cluster.network().cut(unaware.host(), other.host()));
        makeAgain(DISK);
        others.forEach(SimulatedNode::cutPower);
        cluster.heal();
        others.forEach(SimulatedNode::start);

        expectTheDropAgainAfterResuming(DISK);
    }

    @Test
    void norDoesOneThatLeavesAtAGap() {
        Version start = renameTooOftenToRemember("wide");
        makeAgain("wide");
        await(db.watchAsync("wide", List.of(), start, this::hear));

        expectTheDropAgainAfterResuming("wide");
    }

    private void makeAgain(String table) {
        await(db.tables().dropAsync(table));
        create(counters(diskTable(table)));
    }

    private void expectTheDropAgainAfterResuming(String table) {
        cluster.await("the watch ends", () -> heard.contains("Ended"));
        heard.clear();
        await(cluster.connect().watchAsync(table, List.of(), skippedTo, this::hear));
        run(steps -> steps.put(table, row("a", 9)));
        cluster.runFor(5 * SECOND);

        assertThat(heard).as("the events after resuming").containsExactly("Gap", "Ended");
    }

    @Test
    void aWatchFromVersionZeroGetsTheChangesOfTheEpochsFirstTable() {
        await(increment(db, "a", DISK));
        makeAgain(DISK);
        await(db.watchAsync(DISK, List.of(), Version.ZERO, this::hear));
        cluster.await("the watch ends", () -> heard.contains("Ended"));

        assertThat(heard).containsExactly("Reset", "count=1", "Ended");
    }

    @ParameterizedTest
    @CsvSource({"on_disk, false", "first_of_its_name, true"})
    void aWatchThatMissedNoDropOfItsTableGoesOnAfterAReset(String table, boolean fromTheStart) {
        Version start = run(_ -> {}).version();
        await(db.tables().dropAsync(DISK));
        Version made = await(db.tables().createAsync(counters(diskTable(table)).build()));
        reset();
        await(cluster.connect().watchAsync(table, List.of(), fromTheStart ? start : made, this::hear));
        run(steps -> steps.put(table, row("a", 9)));
        cluster.runFor(5 * SECOND);

        assertThat(heard).containsExactly("Reset", "count=9");
    }

    @ParameterizedTest
    @CsvSource({"in_memory, true", "in_memory, false", "on_disk, true", "on_disk, false"})
    void eachChangeHasTheNamesOfItsTime(String table, boolean onManager) {
        change(table, TableChange.NONE.add("other", INT64).add("brief", INT64));
        Version start = run(_ -> {}).version();
        run(steps -> steps.put(table, row("a", 1).and("other", 2).and("brief", 0)));
        change(table, TableChange.NONE.rename("count", "other").rename("other", "count"));
        run(steps -> steps.put(table, row("b", 3).and("other", 4).and("brief", 0)));
        change(table, TableChange.NONE.drop("brief").rename("count", "last"));

        await(on(onManager ? manager() : follower()).watchAsync(table, List.of(), start, this::hear));
        run(steps -> steps.put(table, id("c").and("other", 5).and("last", 6)));
        cluster.runFor(SECOND);

        assertThat(heard).containsExactly("count=1 other=2", "other=4 count=3", "other=5 last=6");
    }

    /** Makes the table, and returns a version from before its renames and a write to another. */
    private Version renameTooOftenToRemember(String table) {
        TableBuilder wide = diskTable(table).key("id", STRING);
        for (int column = 0; column < 250; column++) {
            wide = wide.column("c" + column, STRING);
        }
        create(wide);
        Version start = run(_ -> {}).version();
        await(increment(db, "a", DISK));
        run(steps -> steps.put(table, id("a")));
        for (int column = 0; column < 250; column++) {
            change(table, TableChange.NONE.rename("c" + column, "d" + column));
        }
        return start;
    }

    @Test
    void manyRenamesCostAGapOnlyToTheWatchesOfTheirOwnTable() {
        Version start = renameTooOftenToRemember("wide");

        await(db.watchAsync(DISK, List.of(), start, this::hear));
        cluster.runFor(SECOND);
        await(db.watchAsync("wide", List.of(), start, this::hear));
        cluster.runFor(SECOND);

        assertThat(heard).containsExactly("count=1", "Gap");
    }
}
