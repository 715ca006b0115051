package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Row;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Lane;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Drafts;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.RedoPage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Watches of disk tables that resume from the change log, and what that log keeps. */
class ChangeLogTest extends EngineScenario {
    private static final String OTHER = "other";
    private static final int KEPT_SECONDS = 160;
    private static final int KEPT_BYTES = 1 << 20;

    private final class Heard implements Consumer<WatchEvent> {
        final List<WatchEvent.Change> changes = new ArrayList<>();
        private final List<String> words = new ArrayList<>();
        final List<Version> gaps = new ArrayList<>();
        Version throughBeforeAnyChange = Version.ZERO;

        @Override
        public void accept(WatchEvent event) {
            if (event instanceof WatchEvent.Gap gap) {
                gaps.add(gap.resumesAfter());
            }
            if (event instanceof WatchEvent.Changes batch) {
                changes.addAll(batch.changes());
                throughBeforeAnyChange = changes.isEmpty() ? batch.through() : throughBeforeAnyChange;
                batch.changes().forEach(change -> words.add(change.row().getString("id")));
            } else {
                words.add(event.getClass().getSimpleName());
            }
        }

        /** The id of each changed row, and the kind of each other event. */
        List<String> words() {
            cluster.runFor(3 * SECOND);
            return words;
        }
    }

    @Override
    EngineSettings settings() {
        return EngineSettings.withBudgets(64 << 20, 8 << 20, 1 << 20)
                .with(new ChangeRetention(Duration.ofSeconds(KEPT_SECONDS), KEPT_BYTES));
    }

    private Heard watch(Twinlog client, @Nullable Version after, String... tables) {
        Heard heard = new Heard();
        await(
                tables.length == 1
                        ? client.watchAsync(tables[0], List.of(), after, heard)
                        : client.watchAsync(List.of(tables), after, heard));
        return heard;
    }

    private Version write(String id, String... tables) {
        return await(increment(db, id, tables)).version();
    }

    /** A node may come back with all of a short memory log, so this pushes that out of the history too. */
    private void restartInTurn() {
        for (SimulatedNode node : cluster.nodes()) {
            node.kill();
            node.start();
            cluster.awaitReady(cluster.nodes());
        }
        for (int write = 0; write < 5; write++) {
            writeKilobytes(MEMORY, 500);
        }
    }

    private long storedBytes() {
        cluster.runFor(SECOND);
        return follower().tableDisk().rows().tailMap(new byte[] {StoreKeys.CHANGES}).values().stream()
                .mapToLong(value -> value.length)
                .sum();
    }

    private Version writeKilobytes(String table, int count) {
        return run(steps -> steps.put(table, id("large").and("data", new byte[count << 10])))
                .version();
    }

    @Test
    void aWatchResumesWithNoGapAfterRestartsAndResets() {
        Version start = write("before", DISK);
        write("a", DISK, MEMORY);
        restartInTurn();
        assertThat(watch(db, start, DISK).words()).containsExactly("a");
        reset();
        write("b", DISK);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        write("c", DISK);
        Heard heard = watch(cluster.connect(), start, DISK);
        write("d", DISK);
        assertThat(heard.words()).containsExactly("a", "Reset", "b", "Reset", "c", "d");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWatchFromBeforeADraftGotItsNameHasAGap(boolean rowsFollow) {
        String draft = Drafts.nameFor(OTHER, 1);
        create(counters(diskTable(draft)));
        Version absent = write("a", draft);
        if (rowsFollow) {
            write("b", draft);
        }
        write("other", DISK);
        Version named = await(db.tables().finishDraftAsync(draft));
        write("c", OTHER);

        assertThat(watch(db, absent, OTHER).words()).contains("Gap");
        assertThat(watch(db, absent, OTHER, DISK).words()).endsWith("other", "Gap", "c");
        assertThat(watch(db, named, OTHER).words()).containsExactly("c");
        assertThat(watch(db, named, OTHER, DISK).words()).containsExactly("c");
        reset();
        assertThat(watch(db, absent, OTHER).words()).contains("Gap");
        assertThat(watch(db, absent, DISK).words()).containsExactly("other", "Reset");
    }

    @Test
    void aPrefixThatDoesNotFitATablesSuccessorIsToldOfTheDrop() {
        Version start = write("a", DISK);
        await(db.tables().dropAsync(DISK));
        create(diskTable(DISK).key("id", ColumnType.INT64));
        reset();

        assertFails(db.watchAsync(DISK, List.of(Value.of("a")), start, _ -> {}), ErrorCode.NO_SUCH_TABLE);
    }

    @Test
    void epochsWithNoDiskCommitGiveNoGap() {
        create(counters(diskTable(OTHER)));
        reset();
        for (Heard heard : List.of(watch(db, null, DISK), watch(db, null, DISK, OTHER))) {
            reset();
            assertThat(heard.words()).containsOnly("Reset");
        }
    }

    @Test
    void aWatchOnAReplicaResumesToo() {
        Version start = write("before", DISK);
        write("a", DISK);
        SimulatedNode replica = cluster.addReplica();
        replica.start();
        cluster.awaitReady(List.of(replica));
        assertThat(watch(on(replica), start, DISK).words()).containsExactly("a");
    }

    @Test
    void theLogComesWithACopyOfTheDiskTables() {
        Version start = write("before", DISK);
        write("a", DISK);
        for (SimulatedNode node : cluster.nodes()) {
            node.kill();
            OldCopies.startRestored(node);
            cluster.awaitReady(cluster.nodes());
        }
        reset();
        assertThat(watch(db, start, DISK).words()).containsExactly("a", "Reset");
    }

    @Test
    void aCommitThatALaterLockManagerPublishedHasTheVersionOfItsAnswer() {
        Version start = write("before", DISK);
        SimulatedNode old = manager();
        cluster.runFor(SECOND);
        old.life().peers().setBlocked(Lane.MEMORY_LOG, true);
        var late = increment(db, "late", DISK);
        cluster.await("it commits on disk", () -> !old.node().disk().outbox().isEmpty());
        old.kill();
        Version version = await(late).version();
        old.start();
        cluster.awaitReady(cluster.nodes());
        restartInTurn();
        Heard heard = watch(db, start, DISK);
        assertThat(heard.words()).containsExactly("late");
        assertThat(heard.changes.getFirst().version()).isEqualTo(version);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCommitThatAResetOvertakesComesOnce(boolean heardBefore) {
        create(counters(diskTable(OTHER)));
        Heard one = watch(db, null, DISK);
        Heard several = watch(db, null, DISK, OTHER);
        overtakeACommit(one, heardBefore);

        assertThat(one.words()).containsExactly("a", "Reset");
        assertThat(several.words()).containsExactly("a", "Reset");
        assertThat(several.changes.getFirst().version().position()).isGreaterThan(Version.END_OF_EPOCH);
    }

    /** Writes the row "a", and cuts all power before that commit is settled. */
    private void overtakeACommit(Heard one, boolean heardBefore) {
        SimulatedNode manager = manager();
        cluster.runFor(SECOND);
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, !heardBefore);
        var _ = increment(db, "a", DISK);
        cluster.await(
                "it commits on disk", () -> !manager.node().disk().outbox().isEmpty());
        hangFlushes(FOR_EVER);
        cluster.runFor(30 * MILLISECOND);
        assertThat(one.changes).hasSize(heardBefore ? 1 : 0);
        cutAllPower();
    }

    private void cutAllPower() {
        cluster.nodes().forEach(SimulatedNode::cutPower);
        hangFlushes(0);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
    }

    private Heard resumeAfterAnOvertakenCommit() {
        Heard first = watch(db, null, DISK);
        overtakeACommit(first, true);
        Heard second = watch(cluster.connect(), first.changes.getFirst().version(), DISK);
        write("b", DISK);
        return second;
    }

    @Test
    void aNewWatchDoesNotRepeatACommitThatAResetMoved() {
        assertThat(resumeAfterAnOvertakenCommit().words()).doesNotContain("a").endsWith("Reset", "b");
    }

    @Test
    void norDoesItGetAGap() {
        assertThat(resumeAfterAnOvertakenCommit().words()).containsExactly("Reset", "b");
    }

    @Test
    void aWatchFromTheVeryStartHasNoGapWhileTheLogHasEveryCommit() {
        create(counters(diskTable(OTHER)));
        write("a", DISK);
        assertThat(watch(db, Version.ZERO, DISK, OTHER).words()).containsExactly("Reset", "a");
        reset();
        write("b", DISK);

        assertThat(watch(db, Version.ZERO, DISK).words()).containsExactly("Reset", "a", "Reset", "b");
        assertThat(watch(db, new Version(1, 0), DISK).words()).containsExactly("a", "Reset", "b");
    }

    @Test
    void norDoesOneWhosePrefixNamesSeveralColumns() {
        reset();
        assertThat(await(db.tables().asOfAsync(DISK, new Version(1, 0))))
                .as("the names for a prefix")
                .isPresent();
    }

    @Test
    void evenIfTheClusterBeganAtLevel6() {
        restartWith(3, FeatureLevel.RELEASE_0_7);
        await(db.tables().changeAsync(DISK, TableChange.NONE.rename("id", "name")));
        norDoesOneWhosePrefixNamesSeveralColumns();
        assertThat(await(db.tables().asOfAsync(DISK, new Version(1, 0))))
                .map(table -> table.definition().key())
                .contains(List.of("id"));
    }

    @Test
    void orHasReplacedManyDefinitions() {
        makeAndDrop(10, 250);
        norDoesOneWhosePrefixNamesSeveralColumns();
    }

    @Test
    @KnownBug(journal = "a-watch-from-the-start-gets-a-needless-gap", failsWith = "the names for a prefix")
    void orBoth() {
        restartWith(3, FeatureLevel.RELEASE_0_7);
        orHasReplacedManyDefinitions();
    }

    @Test
    void aWatchFromVersionZeroIsToldThatItMissesEarlierEpochs() {
        write("a", DISK);
        assertThat(watch(db, Version.ZERO, DISK).words()).containsExactly("Reset", "a");
        cluster.runFor(2 * KEPT_SECONDS * SECOND);
        reset();
        write("b", DISK);
        assertThat(watch(db, Version.ZERO, DISK).words()).containsExactly("Gap", "Reset", "b");
    }

    @Test
    void aNewWatchFromBeforeAMovedCommitBeganGetsItWithNoGap() {
        Version start = write("before", MEMORY);
        overtakeACommit(watch(db, null, DISK), false);
        assertThat(watch(db, start, DISK).words()).containsExactly("a", "Reset");
    }

    @Test
    void aMovedCommitOfAnotherTableCausesNoGap() {
        create(counters(diskTable(OTHER)));
        Heard first = watch(db, null, DISK);
        overtakeACommit(first, true);
        write("b", OTHER);
        reset();
        assertThat(watch(db, first.changes.getFirst().version(), OTHER).words()).containsExactly("Reset", "b", "Reset");
    }

    @Test
    void aBackupThatReachesAWritersVersionHasItsCommitThoughAResetHasMovedThat() {
        Version start = write("before", DISK);
        Heard first = watch(db, null, DISK);
        overtakeACommit(first, true);
        Version told = first.changes.getFirst().version();
        assertThat(RedoPage.decode(await(db.readChangeLogAsync(start, told))).records())
                .hasSize(1);
    }

    @Test
    void aWatchThatFillsAGapDuringAResetDoesNotPassAWritersVersionWithoutItsChange() {
        Version start = write("before", DISK);
        restartInTurn();
        cluster.runFor(SECOND);
        SimulatedNode manager = manager();
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, true);
        var written = increment(db, "a", DISK);
        cluster.await(
                "it commits on disk", () -> !manager.node().disk().outbox().isEmpty());
        hangFlushes(FOR_EVER);
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, false);
        Version told = await(written).version();
        Heard heard = watch(db, start, DISK);
        cluster.runFor(500 * MILLISECOND);
        cutAllPower();
        assertThat(heard.words()).containsExactly("a", "Reset");
        assertThat(heard.throughBeforeAnyChange).isLessThan(told);
    }

    @Test
    void aMovedCommitComesWithNoGapIfAnyTableHasASettledOneFromTheStartOn() {
        create(counters(diskTable(OTHER)));
        Version early = write("before", MEMORY);
        Version settled = write("before", OTHER);
        Heard open = watch(db, early, DISK);
        write("later", MEMORY);
        overtakeACommit(open, false);
        for (Heard heard : List.of(open, watch(db, early, DISK), watch(db, settled, DISK))) {
            assertThat(heard.words()).containsExactly("a", "Reset");
        }
    }

    @Test
    void aChangeHasTheSameTimeLiveAndFromTheLog() {
        Version start = write("before", DISK);
        Heard live = watch(db, start, DISK);
        write("a", DISK);
        cluster.runFor(2 * SECOND);
        write("b", DISK);
        restartInTurn();
        Heard replayed = watch(db, start, DISK);
        assertThat(replayed.words()).isEqualTo(live.words());
        assertThat(replayed.changes.getLast().time())
                .isEqualTo(live.changes.getLast().time());
        assertThat(Duration.between(
                        live.changes.getFirst().time(), live.changes.getLast().time()))
                .isBetween(Duration.ofSeconds(2), Duration.ofMillis(2200));
    }

    @Test
    void replayedChangesHaveTheColumnsOfTheirTimeLessThoseDroppedAndTheirCauses() {
        Version start = write("before", DISK);
        run(steps -> steps.put(DISK, row("a", 7).and("data", new byte[] {42})).ttl(Duration.ofSeconds(1)));
        await(db.tables().changeAsync(DISK, TableChange.NONE.drop("data").rename("count", "total")));
        cluster.runFor(5 * SECOND);
        reset();
        Heard heard = watch(db, start, DISK);
        assertThat(heard.words()).containsExactly("a", "a", "Reset");
        Row first = heard.changes.getFirst().row();
        assertThat(first.getLong("count")).isEqualTo(7);
        assertThat(first.stored().columns()).doesNotContain(Value.of(new byte[] {42}));
        assertThat(heard.changes.getLast().row().getLong("total")).isEqualTo(7);
        assertThat(heard.changes.getLast().cause()).hasToString("EXPIRY");
    }

    @Test
    void manyWatchesOfPrefixesEachGetTheirOwnChangesOverManyPages() {
        Version start = write("before", DISK);
        for (int round = 0; round < 5; round++) {
            load(200, (steps, number) -> steps.put(DISK, id(numbered(number)).and("data", new byte[400])));
        }
        reset();
        List<Heard> all = many(200, _ -> new Heard());
        await(allOf(many(
                200, number -> db.watchAsync(DISK, List.of(Value.of(numbered(number))), start, all.get(number)))));
        cluster.runFor(5 * SECOND);
        for (int number = 0; number < 200; number++) {
            String id = numbered(number);
            assertThat(all.get(number).words).containsExactly(id, id, id, id, id, "Reset");
        }
    }

    @Test
    void aWatchOfSeveralTablesHasWholeTransactionsAndEndsWithADrop() {
        create(counters(diskTable(OTHER).column("more", ColumnType.STRING)));
        Version start = write("before", DISK);
        Version both = write("a", OTHER, MEMORY, DISK);
        Heard heard = watch(db, start, DISK, OTHER);
        failOver();
        write("b", OTHER);
        reset();
        write("c", DISK);
        assertThat(heard.words()).containsExactly("a", "a", "b", "Reset", "c");
        assertThat(heard.changes.stream().filter(change -> change.version().equals(both)))
                .extracting(change -> change.row().table().name())
                .containsExactlyInAnyOrder(DISK, OTHER);

        await(db.tables().dropAsync(OTHER));
        create(counters(diskTable(OTHER)));
        write("of another table", OTHER);
        assertThat(heard.words()).endsWith("c", "Gap", "Ended");
        assertThat(watch(db, start, DISK, OTHER).words()).containsExactly("Gap", "Ended");
        assertThat(watch(db, start, OTHER).words()).containsExactly("Gap", "Ended");
    }

    @Test
    void soItDoesIfAMemoryTableHasTakenTheName() {
        Version start = write("before", DISK);
        await(db.tables().dropAsync(DISK));
        create(counters(TableBuilder.memoryTable(DISK)));

        assertThat(watch(db, start, DISK, DISK).words()).containsExactly("Gap", "Ended");
    }

    @Test
    void aWatchOfSeveralTablesEndsWithItsClient() {
        Twinlog client = cluster.connect();
        Heard heard = watch(client, null, DISK, DISK);
        client.close();
        assertThat(heard.words()).containsExactly("Ended");
    }

    @Test
    void aWatchOfSeveralTablesIsRefusedWithTheReason() {
        assertFails(db.watchAsync(List.of(DISK, MEMORY), null, _ -> {}), ErrorCode.BAD_REQUEST, "memory table");
        assertFails(db.watchAsync(List.of(DISK, OTHER), null, _ -> {}), ErrorCode.NO_SUCH_TABLE, OTHER);
        assertFails(db.watchAsync(List.of(DISK), new Version(9, 9), _ -> {}), ErrorCode.BAD_REQUEST, "future");
    }

    @Test
    void aWatchGetsAGapIfTheDisksHaveGoneBack() {
        write("kept", DISK);
        cluster.runFor(SECOND);
        List<Runnable> putBack = cluster.nodes().stream().map(OldCopies::take).toList();
        Heard heard = watch(db, null, DISK);
        write("lost", DISK);
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        putBack.forEach(Runnable::run);
        cluster.nodes().forEach(OldCopies::startRestored);
        cluster.awaitReady(cluster.nodes());
        write("new", DISK);
        assertThat(heard.words()).containsExactly("lost", "Gap", "Reset", "new");
    }

    @Test
    void aReplayGetsWhatTheDisksKeptThroughTwoEras() {
        Version start = write("before", DISK);
        write("kept", DISK);
        cluster.runFor(SECOND);
        List<Runnable> putBack = cluster.nodes().stream().map(OldCopies::take).toList();
        Heard running = replay(start);
        Version lost = write("lost", DISK);
        assertThat(running.words()).containsExactly("kept", "lost");
        beginEra(putBack);
        write("between", DISK);
        beginEra(List.of());
        write("new", DISK);

        assertThat(running.words()).containsExactly("kept", "lost", "Reset", "between", "Reset", "new");
        restartInTurn();
        assertThat(replay(start).words()).containsExactly("kept", "Reset", "between", "Reset", "new");
        assertThat(replay(lost).words()).containsExactly("Reset", "between", "Reset", "new");
        assertThat(watch(db, start, DISK).words()).startsWith("Gap").doesNotContain("kept", "between");
    }

    @Test
    void butNothingFromAnEpochThatTheyLost() {
        write("before", DISK);
        cluster.runFor(SECOND);
        List<Runnable> putBack = cluster.nodes().stream().map(OldCopies::take).toList();
        reset();
        Version lost = write("lost", DISK);
        beginEra(putBack);

        assertThat(replay(lost).words()).startsWith("Gap");
    }

    @Test
    void norBeforeTheUpgradeIsFinished() {
        restartWith(3, FeatureLevel.RELEASE_0_8);
        Version start = write("before", DISK);
        write("a", DISK);
        beginEra(List.of());

        assertThat(replay(start).words()).startsWith("Gap");
        assertThat(follower().node().disk().changeLog().segments()).hasSize(1);
    }

    @Test
    void whatAnEraKeepsGoesWithItsRetention() {
        Version start = write("before", DISK);
        write("a", DISK);
        beginEra(List.of());
        assertThat(storedBytes()).isPositive();

        cluster.runFor((KEPT_SECONDS + 25) * SECOND);

        assertThat(storedBytes()).isZero();
        assertThat(replay(start).words()).startsWith("Gap");
    }

    @Test
    void orWithItsTable() {
        for (int commit = 0; commit < 20; commit++) {
            writeKilobytes(DISK, 10);
        }
        beginEra(List.of());
        assertThat(storedBytes()).isGreaterThan(200_000);

        await(db.tables().dropAsync(DISK));
        cluster.runFor(SECOND);

        assertThat(storedBytes()).isLessThan(10_000);
    }

    @Test
    void aReplayGetsAMovedCommitThatMayHaveComeBeforeItsVersion() {
        Heard first = watch(db, null, DISK);
        overtakeACommit(first, true);
        Version unsure = first.changes.getFirst().version().withCounterpart(0);

        assertThat(replay(unsure).words()).containsExactly("a", "Reset");
    }

    private Heard replay(Version after) {
        Heard heard = new Heard();
        await(db.replayAsync(DISK, after, heard));
        return heard;
    }

    private void beginEra(List<Runnable> putBack) {
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        putBack.forEach(Runnable::run);
        cluster.nodes().forEach(OldCopies::startRestored);
        cluster.awaitReady(cluster.nodes());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReadThatAnEraOvertakesGetsNoGapOfItsOwn(boolean ofSeveralTables) {
        create(counters(diskTable(OTHER)));
        Version start = write("before", DISK);
        restartInTurn();
        Heard several = watch(db, null, DISK, OTHER);
        cluster.runFor(SECOND);
        write("a", DISK);
        hangFlushes(FOR_EVER);
        Heard heard = ofSeveralTables ? several : watch(db, start, DISK);
        cluster.runFor(200 * MILLISECOND);
        write("later", MEMORY);
        cluster.runFor(500 * MILLISECOND);

        cluster.nodes().forEach(SimulatedNode::cutPower);
        hangFlushes(0);
        cluster.nodes().forEach(OldCopies::startRestored);
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(3 * SECOND);
        long era = write("new", DISK).epoch();

        assertThat(heard.words())
                .startsWith("Gap", "Reset")
                .containsOnlyOnce("Reset")
                .endsWith("new");
        assertThat(heard.gaps).extracting(Version::epoch).containsOnly(era);
    }

    private void bootInSecretFrom(List<Runnable> snapshots) {
        cluster.runFor(5 * SECOND);
        cluster.nodes().forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        await(increment(cluster.connect(), "new", DISK));
    }

    private List<Runnable> takeSnapshots() {
        cluster.runFor(SECOND);
        return cluster.nodes().stream().map(OldCopies::take).toList();
    }

    @Test
    void soItDoesIfNobodyHasToldTheNodes() {
        create(counters(diskTable(OTHER)));
        List<Runnable> snapshots = takeSnapshots();
        List<Heard> early = List.of(watch(db, null, DISK), watch(db, null, DISK, OTHER));
        write("lost", DISK);
        List<Heard> late = List.of(watch(db, null, DISK), watch(db, null, DISK, OTHER));
        bootInSecretFrom(snapshots);
        assertThat(early.getFirst().words()).containsExactly("lost", "Gap", "Reset", "new");
        assertThat(late.getFirst().words()).containsExactly("Gap", "Reset", "new");
        // The gap of a watch of several tables reaches up to the present.
        write("later", DISK);
        assertThat(early.getLast().words()).startsWith("lost", "Gap", "Reset").endsWith("later");
        assertThat(late.getLast().words()).startsWith("Gap", "Reset").endsWith("later");
    }

    @Test
    void soDoesANewWatchFromAnEpochOfTheLostHistory() {
        create(counters(diskTable(OTHER)));
        List<Runnable> snapshots = takeSnapshots();
        reset();
        Version lost = write("lost", DISK);
        bootInSecretFrom(snapshots);
        assertThat(watch(cluster.connect(), lost, DISK).words()).containsExactly("Gap", "Reset", "new");
        assertThat(watch(cluster.connect(), lost, DISK, OTHER).words()).containsExactly("Gap", "Reset", "Gap");
    }

    @Test
    void anEraKeepsTheTimesOfBackups() {
        assertThat(manager().node().engine().reportBackup(new BackupProgress(write("a", DISK), 11, 22)))
                .isTrue();
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(OldCopies::startRestored);
        cluster.awaitReady(cluster.nodes());
        write("b", DISK);
        reset();
        assertThat(follower().node().disk().changeLog().backups()).isEqualTo(new BackupProgress(Version.ZERO, 11, 22));
    }

    @Test
    void changesStayForTheRetentionAndLittleLonger() {
        Version start = write("before", DISK);
        Version last = write("a", DISK);
        restartInTurn();
        cluster.runFor((KEPT_SECONDS - 15) * SECOND);
        assertThat(watch(db, start, DISK).words()).containsExactly("a");
        cluster.runFor(40 * SECOND);
        assertThat(storedBytes()).isZero();
        assertThat(watch(db, start, DISK).words()).containsExactly("Gap");
        assertThat(watch(db, last, DISK).words()).isEmpty();
    }

    @Test
    void theLogKeepsToItsSize() {
        for (int commit = 0; commit < 200; commit++) {
            writeKilobytes(DISK, 10);
        }
        assertThat(storedBytes()).isBetween(KEPT_BYTES * 99L / 100, KEPT_BYTES * 6L / 5);
    }

    @Test
    void theChangesOfADroppedTableGoAsSoonAsAContinuousBackupHasThem() {
        create(counters(diskTable(OTHER)));
        writeKilobytes(OTHER, 10);
        Version start = await(db.tables().dropAsync(OTHER));
        assertThat(storedBytes()).isLessThan(1 << 10);

        report(start);
        writeKilobytes(DISK, 10);
        Version dropped = await(db.tables().dropAsync(DISK));
        restartInTurn();
        assertThat(RedoPage.decode(await(db.readChangeLogAsync(start, dropped))).records())
                .hasSize(2);
        report(dropped);
        assertThat(storedBytes()).isLessThan(1 << 10);
        assertThat(RedoPage.decode(await(db.readChangeLogAsync(start, dropped))).isGap())
                .isTrue();
    }

    @Test
    void theyStayForTheFollowerThatIsFurthestBehind() {
        Version start = write("a", DISK);
        report(1, start);
        writeKilobytes(DISK, 10);
        Version dropped = await(db.tables().dropAsync(DISK));
        report(2, dropped);
        restartInTurn();
        report(2, dropped);
        assertThat(RedoPage.decode(await(db.readChangeLogAsync(start, dropped))).records())
                .hasSize(2);
        report(1, dropped);
        assertThat(storedBytes()).isLessThan(1 << 10);
    }

    private void report(Version followed) {
        report(BackupProgress.UNNAMED, followed);
    }

    private void report(long follower, Version followed) {
        assertThat(manager().node().engine().reportBackup(new BackupProgress(Map.of(follower, followed), 0, 0)))
                .isTrue();
        cluster.runFor(SECOND);
    }

    @Test
    void noWallClockCutsTheLog() {
        Version start = write("before", DISK);
        write("a", DISK);
        restartInTurn();
        cluster.runFor(20 * SECOND);
        for (long days : List.of(-2L, 4L)) {
            cluster.nodes()
                    .forEach(node ->
                            node.host().jumpWallClock(Duration.ofDays(days).toMillis()));
            failOver();
            cluster.runFor(20 * SECOND);
        }

        assertThat(watch(db, start, DISK).words()).containsExactly("a");
    }

    /** The watch has yet to get "a" from the change log, whose last commit cannot be settled. */
    private Heard resumeWhileFlushesHang(Twinlog client) {
        Version start = write("before", DISK);
        restartInTurn();
        cluster.runFor(SECOND);
        write("a", DISK);
        hangFlushes(45 * SECOND);
        for (int write = 0; write < 8; write++) {
            writeKilobytes(MEMORY, 500);
        }
        Heard heard = watch(client, start, DISK);
        assertThat(heard.words()).isEmpty();
        return heard;
    }

    @Test
    void aWatchWaitsForTheChangeLogAsLongAsThatTakes() {
        Heard heard = resumeWhileFlushesHang(db);
        cluster.runFor(50 * SECOND);

        assertThat(heard.words()).containsExactly("a");
    }

    @Test
    void aWatchThatEndsWhileItCatchesUpGetsNoGap() {
        Twinlog client = cluster.connect();
        Heard heard = resumeWhileFlushesHang(client);
        client.close();

        assertThat(heard.words()).containsExactly("Ended");
    }

    private void makeAndDrop(int tables, int columns) {
        TableBuilder scratch = counters(TableBuilder.memoryTable("scratch"));
        many(columns, column -> scratch.column("c".repeat(100) + column, ColumnType.INT64));
        for (int round = 0; round < tables; round++) {
            create(scratch);
            await(db.tables().dropAsync("scratch"));
        }
    }

    @Test
    void aForgottenDefinitionCostsAGapOnlyIfItsColumnsDiffered() {
        create(counters(diskTable(OTHER)));
        await(db.tables().createIndexAsync(DISK, new IndexDefinition("by_count", List.of("count"), false)));
        Version start = write("before", DISK);
        write("a", DISK, OTHER);
        await(db.tables().dropIndexAsync(DISK, "by_count"));
        await(db.tables().changeAsync(OTHER, TableChange.NONE.rename("count", "total")));
        makeAndDrop(25, 250);
        reset();

        assertThat(watch(db, start, DISK).words()).containsExactly("a", "Reset");
        assertThat(watch(db, start, OTHER).words()).containsExactly("Gap", "Reset");
        assertThat(await(db.tables().asOfAsync(OTHER, start))).isEmpty();
    }

    @Test
    void theNamesOfAKeyAreKnownAsTheyWereAfterAReset() {
        Version start = write("before", DISK);
        await(db.tables().changeAsync(DISK, TableChange.NONE.rename("id", "name")));
        reset();

        assertThat(await(db.tables().asOfAsync(DISK, start))
                        .orElseThrow()
                        .definition()
                        .key())
                .containsExactly("id");
    }

    @Test
    void manyDropsOfOtherTablesNeitherFeignADropNorHideOne() {
        create(counters(diskTable("remade")));
        Version start = write("before", DISK);
        await(db.tables().dropAsync("remade"));
        makeAndDrop(257, 0);
        create(counters(diskTable("remade")));
        create(counters(diskTable(OTHER)));
        write("a", OTHER, "remade");
        assertThat(watch(db, start, DISK, OTHER).words()).containsExactly("a");
        reset();

        assertThat(watch(db, start, OTHER).words()).containsExactly("a", "Reset");
        assertThat(watch(db, start, "remade").words()).containsExactly("Gap", "Ended");
        assertThat(watch(db, start, DISK, "remade").words()).containsExactly("Gap", "Ended");
    }

    @Test
    void norDoTheyFeignOneOnceTheLogHasLostThem() {
        Version start = write("before", DISK);
        Version dropped = await(db.tables().dropAsync(MEMORY));
        makeAndDrop(257, 0);
        create(counters(diskTable(OTHER)));
        reset();
        create(counters(TableBuilder.memoryTable(MEMORY)));
        create(counters(TableBuilder.memoryTable("fresh")));
        cluster.runFor(2 * KEPT_SECONDS * SECOND);
        reset();

        assertThat(watch(db, start, OTHER).words()).containsExactly("Gap", "Reset");
        assertThat(watch(db, start, "fresh").words()).containsExactly("Reset");
        assertThat(watch(db, dropped, MEMORY).words()).containsExactly("Reset");
        assertThat(watch(db, start, MEMORY).words()).containsExactly("Gap", "Ended");
    }
}
