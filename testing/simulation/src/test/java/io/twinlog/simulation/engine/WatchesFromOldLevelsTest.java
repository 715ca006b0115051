package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.TableIdentity;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New watches from versions at which a cluster kept no full record of its drops. */
class WatchesFromOldLevelsTest extends EngineScenario {
    private static final byte[] SCHEMA_KEY = {StoreKeys.ENGINE, 's'};
    private static final Sizes FLUSHING_AT_ONCE = new Sizes(1 << 20, 1 << 16, 1 << 20, 1 << 20, 1, 200 << 20);
    private static final int KEPT_SECONDS = 16;

    private Version lastGap = Version.ZERO;

    @Override
    EngineSettings settings() {
        return EngineSettings.DEFAULT.with(new ChangeRetention(Duration.ofSeconds(KEPT_SECONDS), 1 << 20));
    }

    @BeforeEach
    void startBelowLevel7() {
        cluster.close();
        cluster = SimulatedCluster.start(
                1,
                3,
                node -> new NodeSettings(
                        node.withHighestLevel(FeatureLevel.RELEASE_0_7).with(FLUSHING_AT_ONCE), settings()));
        db = cluster.connect();
        create(counters(memoryTable(MEMORY)));
        create(counters(diskTable(DISK)));
    }

    /** Lets the change log lose its past, stores what an old level would have, and restarts the cluster at level 7. */
    private void upgradeWith(UnaryOperator<Identities> asOfOld) {
        cluster.runFor(3 * KEPT_SECONDS * SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        for (SimulatedNode node : cluster.nodes()) {
            Schema stored = Schema.read(new ByteSource(
                    Objects.requireNonNull(node.tableDisk().rows().get(SCHEMA_KEY))));
            node.tableDisk()
                    .tamper(
                            SCHEMA_KEY,
                            stored.with(asOfOld.apply(stored.identities())).encode());
            startUpgraded(node);
        }
        cluster.awaitReady(cluster.nodes());
        cluster.await(
                "it is at level 7", () -> manager().node().engine().memory().hasReached(FeatureLevel.RELEASE_0_8));
        db = cluster.connect();
        create(counters(memoryTable("later")));
    }

    private void startUpgraded(SimulatedNode node) {
        node.setSettings(
                new NodeSettings(node.settings().cluster().withHighestLevel(FeatureLevel.HIGHEST), settings()));
        node.start();
    }

    private List<String> events(Twinlog client, Version after, String... tables) {
        List<String> events = new ArrayList<>();
        Consumer<WatchEvent> listener = event -> {
            if (event instanceof WatchEvent.Gap gap) {
                lastGap = gap.resumesAfter();
            }
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().forEach(change -> events.add(change.row().getString("id")));
            } else {
                events.add(event.getClass().getSimpleName());
            }
        };
        var watch = await(
                tables.length == 1
                        ? client.watchAsync(tables[0], List.of(), after, listener)
                        : client.watchAsync(List.of(tables), after, listener));
        cluster.runFor(3 * SECOND);
        watch.close();
        return events;
    }

    /** Replaces the table by one of the other kind, as if at level 4. Returns a version of the first. */
    private Version replaceUnrecorded(String table) {
        Version seen = await(increment(db, "old", table)).version();
        await(db.tables().dropAsync(table));
        create(counters(table.equals(MEMORY) ? diskTable(table) : memoryTable(table)));
        await(increment(db, "new", table));
        upgradeWith(_ -> Identities.NONE);
        return seen;
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aWatchThatMayHaveMissedAnUnrecordedDropGetsOnlyAGap(String table) {
        Version seen = replaceUnrecorded(table);
        SimulatedNode replica = cluster.addReplica();
        startUpgraded(replica);
        cluster.awaitReady(List.of(replica));
        assertThat(events(on(replica), seen, table)).containsExactly("Gap");
        reset();
        assertThat(events(db, seen, table)).containsExactly("Gap");

        await(increment(db, "next", table));
        assertThat(events(db, lastGap, table)).containsExactly("next");
    }

    @Test
    void aReaderThatStoppedAtAnOldResetIsToldToListTheTable() {
        replaceUnrecorded(MEMORY);
        assertThat(events(db, new Version(db.epoch(), 0), MEMORY)).containsExactly("Gap");

        reset();
        await(increment(db, "next", MEMORY));
        assertThat(events(db, new Version(db.epoch(), 0), MEMORY)).containsExactly("next");
    }

    private void pushOutEveryTombstone() {
        for (int round = 0; round <= Identities.MOST_TOMBSTONES; round++) {
            create(counters(memoryTable("scratch")));
            await(db.tables().dropAsync("scratch"));
        }
    }

    @Test
    void aDropThatLevel5OnlyAssumedIsAGapButOneSinceTheMigrationIsToldOf() {
        Version start = await(increment(db, "old", DISK)).version();
        pushOutEveryTombstone();
        create(counters(diskTable("first_of_its_name")));
        create(counters(memoryTable("also_first")));
        int firstId =
                await(db.tables().schemaAsync()).table("first_of_its_name").id();
        upgradeWith(known -> {
            Map<Integer, TableIdentity> tables = new TreeMap<>(known.tables());
            Version assumed = known.tombstones().getFirst().droppedAt();
            tables.replaceAll(
                    (id, table) -> id < firstId ? table : new TableIdentity(table.madeIn(), assumed, table.revision()));
            return new Identities(known.history(), known.lastChange(), tables, known.tombstones());
        });

        assertThat(events(db, start, "first_of_its_name")).containsExactly("Gap");
        assertThat(events(db, start, "also_first")).containsExactly("Gap");
        assertThat(events(db, start, DISK, "first_of_its_name")).contains("Gap").doesNotContain("Ended");

        Version migrated = await(increment(db, "a", MEMORY)).version();
        await(db.tables().dropAsync(MEMORY));
        pushOutEveryTombstone();
        create(counters(memoryTable(MEMORY)));
        reset();
        assertThat(events(db, migrated, MEMORY)).containsExactly("Gap", "Ended");
    }

    @Test
    void aWatchFromBeforeTheMigrationThatCanBeServedExactlyHasNoGap() {
        Version start = await(increment(db, "old", MEMORY)).version();
        upgradeWith(known -> known);

        assertThat(events(db, start, MEMORY)).containsExactly("Reset");
    }
}
