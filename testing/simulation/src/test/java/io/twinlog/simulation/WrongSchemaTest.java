package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.counters;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Schema;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One seat's schema went wrong before it had a checksum, and a cluster at level 6 has sealed it since. */
class WrongSchemaTest {
    private static final String RIGHT = "count";
    private static final String WRONG = "bount";
    private static final IndexDefinition INDEX = new IndexDefinition("by_id", List.of("id"), false);

    private SimulatedCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aSeatThatHasItIsRebuiltBeforeTheLevelRises() {
        fill();
        SimulatedNode wrong =
                cluster.nodesExcept(List.of(cluster.awaitLeader())).getFirst();
        spoil(wrong);
        cluster.nodesExcept(List.of(wrong)).forEach(this::upgrade);

        upgrade(wrong);

        expectRepairOf(wrong);
    }

    @Test
    void oneThatAResetHasPublishedIsPutRightAndReachesNoOtherDisk() {
        resetWithEachSeatWrong(() -> {});
    }

    @Test
    void noCallRunsUnderItMeanwhile() {
        resetWithEachSeatWrong(
                true,
                () -> assertThat(cluster.await(count(patient(), "a", DISK))).isOne());
    }

    @Test
    void norIsItDescribedMeanwhile() {
        resetWithEachSeatWrong(
                true,
                () -> assertThat(text(cluster.await(patient().tables().schemaAsync())))
                        .as("the schema that a client is given")
                        .doesNotContain(WRONG));
    }

    @Test
    void norIsATrueDefinitionRefusedByIt() {
        resetWithEachSeatWrong(true, () -> cluster.await(patient().tables().createAsync(counters(diskTable(DISK)))));
    }

    @Test
    void norAnIndexOfATrueColumn() {
        IndexDefinition index = new IndexDefinition("by_count", List.of(RIGHT), false);
        resetWithEachSeatWrong(true, () -> cluster.await(patient().tables().createIndexAsync(DISK, index)));
    }

    @Test
    void norAWriteOfATrueColumn() {
        resetWithEachSeatWrong(true, () -> cluster.await(increment(patient(), "b", DISK, MEMORY)));
    }

    @Test
    @KnownBug(journal = "a-sealed-wrong-schema-spreads", failsWith = "the schema that a client has heard of")
    void norIsItSentToAClientUnasked() {
        resetWithEachSeatWrong(true, () -> {
            Twinlog db = cluster.connect();
            cluster.await(db.reads().versionAsync());

            assertThat(text(db.tables().lastKnownSchema()))
                    .as("the schema that a client has heard of")
                    .doesNotContain(WRONG);
        });
    }

    /** Its calls outlast a comparison on slow disks. */
    private Twinlog patient() {
        return cluster.connect().withTimeout(Duration.ofMinutes(1));
    }

    @Test
    void norDoesAReplicaServeUnderIt() {
        resetWithEachSeatWrong(true, () -> {
            SimulatedNode replica = cluster.addReplica();
            allowHighestLevel(replica);
            replica.start();
            cluster.await(
                    "it has the schema",
                    () -> text(replica.node().engine().stillMemory().schema()).contains(WRONG));
            Twinlog there = patient().onNode(replica.host().address());

            Optional<Row> row = Optional.empty();
            for (int tries = 0; row.isEmpty() && tries < 600; tries++) {
                cluster.runFor(SECOND / 10);
                row = cluster.await(
                        there.staleReads().getAsync(DISK, with("id", "a")).exceptionally(_ -> Optional.empty()));
            }

            assertThat(row.orElseThrow().getLong(RIGHT)).isOne();
        });
    }

    @Test
    void norIfItsTableIsChangedMeanwhile() {
        resetWithEachSeatWrong(() -> cluster.await(cluster.connect().tables().createIndexAsync(DISK, INDEX)));
    }

    @Test
    void norIfItIsChangedWhileOnlyOneOtherSeatIsThere() {
        fill();
        SimulatedNode wrong = null;
        for (int seat = 0; seat < 3 && wrong == null; seat++) {
            cluster.close();
            fill();
            SimulatedNode spoiled = cluster.nodes().get(seat);
            spoil(spoiled);
            cluster.nodes().forEach(SimulatedNode::kill);
            cluster.nodes().forEach(WrongSchemaTest::allowHighestLevel);
            cluster.nodes().forEach(SimulatedNode::start);
            cluster.awaitReady(cluster.nodes());
            wrong = text(spoiled.node().engine().stillMemory().schema()).contains(WRONG) ? spoiled : null;
        }
        SimulatedNode absent =
                cluster.nodesExcept(List.of(requireNonNull(wrong))).getFirst();
        absent.kill();

        assertThatThrownBy(() -> cluster.await(cluster.connect().tables().createIndexAsync(DISK, INDEX)))
                .hasMessageContaining("until a majority of the seats is seen to store the one in use");

        absent.start();
        expectRepairOf(wrong);
    }

    @Test
    void aRightSchemaChangesWhileASeatIsAway() {
        fill();
        cluster.awaitLeader().kill();

        cluster.await(cluster.connect().tables().createIndexAsync(DISK, INDEX));

        assertThat(text(cluster.awaitLeader().node().disk().schema())).contains(INDEX.name());
    }

    /** The epoch then skips, and the first lock manager raises the schema's counters before it registers. */
    @Test
    void aNextIdThatIsTooLowGivesNoNewTableAnOldOnesIdAfterAReboot() {
        resetWithEachSeatsNextIdAt(Schema.FIRST_TABLE_ID + 1, SimulatedNode::cutPower);
    }

    @Test
    void norDoesOneThatLooksLikeThatOfANewCluster() {
        resetWithEachSeatsNextIdAt(Schema.FIRST_TABLE_ID, SimulatedNode::kill);
    }

    private void resetWithEachSeatsNextIdAt(int nextId, Consumer<SimulatedNode> end) {
        List<String> tables = IntStream.range(0, 20).mapToObj(i -> "old" + i).toList();
        for (int seat = 0; seat < 3; seat++) {
            if (seat > 0) {
                cluster.close();
            }
            fill();
            Twinlog db = cluster.connect();
            tables.forEach(table -> cluster.await(db.tables().createAsync(counters(diskTable(table)))));
            cluster.await(increment(db, "a", tables.toArray(String[]::new)));
            cluster.runFor(120 * SECOND);
            // After a short epoch, the next skips fewer numbers than there are tables.
            cluster.nodes().forEach(SimulatedNode::kill);
            cluster.nodes().forEach(SimulatedNode::start);
            cluster.awaitReady(cluster.nodes());
            setNextId(cluster.nodes().get(seat), nextId);
            cluster.nodes().forEach(end);
            cluster.nodes().forEach(WrongSchemaTest::allowHighestLevel);
            cluster.runFor(25 * SECOND);
            cluster.nodes().forEach(SimulatedNode::start);
            cluster.awaitReady(cluster.nodes());

            Twinlog later = cluster.connect();
            cluster.await(later.tables().createAsync(counters(diskTable("new"))));

            assertThat(cluster.await(count(later, "a", "new"))).isZero();
            assertThat(cluster.await(count(later, "a", MEMORY))).isZero();
            tables.forEach(
                    table -> assertThat(cluster.await(count(later, "a", table))).isOne());
        }
    }

    private static void setNextId(SimulatedNode node, int nextId) {
        byte[] key = {StoreKeys.ENGINE, 's'};
        Schema head = Schema.read(
                new ByteSource(requireNonNull(node.tableDisk().rows().get(key))));
        node.tableDisk().tamper(key, new Schema(head.revision(), nextId, head.tables()).encode());
    }

    private void resetWithEachSeatWrong(Runnable oncePublished) {
        resetWithEachSeatWrong(false, oncePublished);
    }

    /**
     * The same seat wins the election each time.
     *
     * @param slowly whether the disks are so slow that the comparison takes a while
     */
    private void resetWithEachSeatWrong(boolean slowly, Runnable oncePublished) {
        int published = 0;
        for (int seat = 0; seat < 3; seat++) {
            if (seat > 0) {
                cluster.close();
            }
            fill();
            SimulatedNode wrong = cluster.nodes().get(seat);
            spoil(wrong);
            cluster.nodes().forEach(SimulatedNode::kill);
            cluster.nodes().forEach(WrongSchemaTest::allowHighestLevel);

            cluster.nodes().forEach(SimulatedNode::start);

            cluster.awaitReady(cluster.nodes());
            if (text(wrong.node().engine().stillMemory().schema()).contains(WRONG)) {
                published++;
                cluster.nodes().forEach(node -> node.tableDisk().setSlowness(slowly ? SECOND / 10 : 0));
                oncePublished.run();
            }
            expectRepairOf(wrong);
        }
        assertThat(published).as("the resets that published it").isPositive();
    }

    private void fill() {
        cluster = SimulatedCluster.start(
                Long.getLong("seed", 1),
                3,
                node -> new NodeSettings(node.withHighestLevel(FeatureLevel.RELEASE_0_7), EngineSettings.DEFAULT));
        cluster.await(increment(connectAndCreateTables(cluster), "a", DISK, MEMORY));
        cluster.runFor(120 * SECOND);
    }

    private static void spoil(SimulatedNode node) {
        OldFolders.unsealSchema(node);
        Map<byte[], byte[]> tables = new TreeMap<>(
                node.tableDisk().rows().subMap(new byte[] {StoreKeys.ENGINE, 't'}, new byte[] {StoreKeys.ENGINE, 'u'}));
        tables.forEach((key, row) -> node.tableDisk()
                .tamper(key, new String(row, ISO_8859_1).replace(RIGHT, WRONG).getBytes(ISO_8859_1)));
    }

    private static void allowHighestLevel(SimulatedNode node) {
        node.setSettings(new NodeSettings(
                node.settings().cluster().withHighestLevel(FeatureLevel.HIGHEST), EngineSettings.DEFAULT));
    }

    private void upgrade(SimulatedNode node) {
        node.kill();
        allowHighestLevel(node);
        node.start();
        cluster.awaitReady(cluster.nodes());
    }

    private void expectRepairOf(SimulatedNode wrong) {
        cluster.await("the level rises", () -> wrong.node().cluster().featureLevel() == FeatureLevel.HIGHEST);

        // A replica, which comes after the seats, stores no schema.
        for (SimulatedNode seat : cluster.nodes().subList(0, 3)) {
            assertThat(text(seat.node().disk().schema()))
                    .as("stored on %s", seat)
                    .contains(RIGHT)
                    .doesNotContain(WRONG);
        }
        for (SimulatedNode node : cluster.nodes()) {
            assertThat(text(node.node().engine().stillMemory().schema()))
                    .as("served by %s", node)
                    .contains(RIGHT)
                    .doesNotContain(WRONG);
            assertThat(node.node().integrity().status().divergences()).isEqualTo(node.equals(wrong) ? 1 : 0);
        }
        Twinlog db = cluster.connect();
        assertThat(cluster.await(count(db, "a", DISK))).isOne();
        cluster.await(increment(db, "a", DISK, MEMORY));
    }

    private static String text(Schema schema) {
        return new String(schema.encode(), ISO_8859_1);
    }
}
