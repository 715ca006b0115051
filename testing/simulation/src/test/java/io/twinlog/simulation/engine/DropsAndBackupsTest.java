package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.RedoRecord;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup may read of a drop, and what an operator needs to undo one. */
class DropsAndBackupsTest extends EngineScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDroppedColumnsValuesGoOnlyToABackupThatHadBegun(boolean hadBegun) {
        Version start = await(increment(db, "a", DISK)).version();
        if (hadBegun) {
            report("", start);
        }
        run(steps -> steps.put(DISK, id("secret").and("data", new byte[] {42})));
        Version dropped = await(db.tables().changeAsync(DISK, TableChange.NONE.drop("data")));
        cluster.runFor(SECOND);
        report("", start);
        cluster.runFor(SECOND);
        assertThat(RedoPage.decode(await(db.readChangeLogAsync(start, dropped))).records())
                .hasSize(hadBegun ? 2 : 0);
    }

    @Test
    void aWatchLearnsTheVersionOfItsTablesDrop() {
        Version start = await(increment(db, "a", DISK)).version();
        Watch live = await(db.watchAsync(DISK, List.of(), start, _ -> {}));
        await(increment(db, "b", DISK));
        Version dropped = await(db.tables().dropAsync(DISK));
        await(increment(db, "c", MEMORY));
        Watch late = await(db.watchAsync(DISK, List.of(), start, _ -> {}));
        cluster.runFor(SECOND);
        assertThat(live.droppedAt()).contains(dropped);
        assertThat(late.droppedAt()).contains(dropped);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerThatHasStoppedOpensThemToNobodyElse(boolean dropsTable) {
        Version start = await(increment(db, "a", DISK)).version();
        report("caller one", start);
        run(steps -> steps.put(DISK, id("secret").and("data", new byte[] {42})));
        Version dropped = await(
                dropsTable
                        ? db.tables().dropAsync(DISK)
                        : db.tables().changeAsync(DISK, TableChange.NONE.drop("data")));
        cluster.runFor(SECOND);
        assertThat(readAs("caller two", start, dropped)).isEmpty();
        report("caller two", start);
        assertThat(readAs("caller two", start, dropped)).isEmpty();
        assertThat(readAs("caller one", start, dropped)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDroppedColumnCutsNoHoleInAFollowerThatSharesItsId(boolean isNamed) {
        long shared = isNamed ? BackupProgress.idOf("caller one", 0) : BackupProgress.UNNAMED;
        Version start = await(increment(db, "a", DISK)).version();
        report(shared, start);
        run(steps -> steps.put(DISK, id("secret").and("data", new byte[] {42})));
        Version dropped = await(db.tables().changeAsync(DISK, TableChange.NONE.drop("data")));
        report(shared, dropped);
        assertThat(readAs("caller one", start, dropped)).hasSize(2);
    }

    private void report(String credential, Version followed) {
        report(BackupProgress.idOf(credential, 7L), followed);
    }

    private void report(long follower, Version followed) {
        assertThat(manager().node().engine().reportBackup(new BackupProgress(Map.of(follower, followed), 0, 0)))
                .isTrue();
        cluster.runFor(SECOND);
    }

    private List<RedoRecord> readAs(String credential, Version after, Version until) {
        Twinlog caller = cluster.connect(options -> options.token(credential));
        return RedoPage.decode(await(caller.readChangeLogAsync(after, until))).records();
    }

    @Test
    void theDiskLogLosesADroppedTablesRowsOnceEverySeatHasPassedTheDrop() {
        SimulatedNode away = follower();
        run(steps -> steps.put(DISK, id("secret")));
        away.kill();
        await(db.tables().dropAsync(DISK));
        cluster.runFor(70 * SECOND);
        assertThat(logHasSecret(manager())).isTrue();
        for (SimulatedNode node : cluster.nodes()) {
            if (node.running()) {
                node.kill();
            }
        }
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.runFor(70 * SECOND);
        assertThat(cluster.nodes()).noneMatch(DropsAndBackupsTest::logHasSecret);
        reset();
        await(increment(db, "a", MEMORY));
    }

    @Test
    void theDiskLogLosesWhatTheLastReleaseDropped() {
        restartWith(1, FeatureLevel.HIGHEST);
        SimulatedNode node = manager();
        run(steps -> steps.put(DISK, id("secret")));
        await(db.tables().dropAsync(DISK));
        // The tables are flushed by then, so the drop is not applied again.
        cluster.runFor(40 * SECOND);
        node.kill();
        // Release 0.6 leaves no such mark.
        node.logDisk().tamper(new byte[] {0, 'x'}, null);
        node.start();
        cluster.runFor(70 * SECOND);
        assertThat(cluster.nodes()).as("logs with the dropped row").noneMatch(DropsAndBackupsTest::logHasSecret);
    }

    private static boolean logHasSecret(SimulatedNode node) {
        return node.logDisk().rows().values().stream()
                .anyMatch(entry -> new String(entry, StandardCharsets.ISO_8859_1).contains("secret"));
    }
}
