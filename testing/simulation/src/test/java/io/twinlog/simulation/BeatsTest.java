package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ColumnType;
import io.twinlog.simulation.world.World;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open loads share entries and flushes, and callers who wait for each answer are not made to pause. */
class BeatsTest {
    private final SimulatedCluster cluster = SimulatedCluster.start(
            Long.getLong("seed", 1),
            3,
            node -> new NodeSettings(node.with(Sizes.DEFAULT.withWindowBytes(16 << 20)), EngineSettings.DEFAULT));
    private final World world = cluster.world();
    private final List<Twinlog> brokers =
            Stream.generate(cluster::connect).limit(9).toList();
    private long keys;
    private long slowest;
    private int failures;
    private int serialCalls;

    @BeforeEach
    void createTables() {
        cluster.setDisks(MILLISECOND, 1 << 20);
        for (TableBuilder table : List.of(TableBuilder.memoryTable("memory"), TableBuilder.diskTable("disk"))) {
            cluster.await(brokers.getFirst()
                    .tables()
                    .createAsync(table.key("id", ColumnType.INT64).build()));
        }
        brokers.forEach(broker -> write(broker, "memory", ++keys, () -> {}));
        cluster.runFor(2 * SECOND);
    }

    @AfterEach
    void stop() {
        try (cluster) {
            assertThat(failures).isZero();
        }
    }

    @Test
    void anOpenLoadSharesEntries() {
        arrive(10_000, "memory", () -> ++keys);
        cluster.runFor(SECOND / 4);
        var logs = cluster.awaitLeader().node().cluster();
        long before = logs.lastMemoryIndex();
        slowest = 0;

        cluster.runFor(SECOND);

        assertThat(logs.lastMemoryIndex() - before).isBetween(450L, 900L);
        assertThat(slowest).isLessThan(5 * MILLISECOND);
    }

    @Test
    void aHeavierOneWaitsHalfAsLong() {
        arrive(60_000, "memory", () -> ++keys);
        cluster.runFor(SECOND / 4);
        var logs = cluster.awaitLeader().node().cluster();
        long before = logs.lastMemoryIndex();

        cluster.runFor(SECOND / 4);

        assertThat(4 * (logs.lastMemoryIndex() - before)).isBetween(900L, 1500L);
    }

    @Test
    void anOpenLoadSharesFlushes() {
        arrive(20_000, "disk", () -> ++keys);
        cluster.runFor(SECOND / 4);
        var logs = cluster.awaitLeader().node().cluster();
        long before = logs.status().disk().lastIndex();
        slowest = 0;
        cluster.runFor(SECOND / 2);

        assertThat(logs.status().disk().lastIndex() - before)
                .as("entries for 10,000 commits")
                .isLessThan(1500);
        assertThat(slowest).isLessThan(12 * MILLISECOND);
    }

    @Test
    void aLightLoadOfDiskCommitsWaitsForNoBeat() {
        arrive(300, "disk", () -> ++keys);
        cluster.runFor(SECOND);
        slowest = 0;
        cluster.runFor(3 * SECOND);

        assertThat(slowest).isLessThan(8 * MILLISECOND);
    }

    @Test
    void aLoneCallerBesideAnOpenLoadDoesNotWaitForBeats() {
        arrive(10_000, "memory", () -> ++keys);
        cluster.runFor(SECOND / 4);
        writeSerially(cluster.connect(), "memory");

        cluster.runFor(SECOND);

        assertThat(serialCalls).as("beats allow 500").isGreaterThan(800);
    }

    @Test
    void aSerialDiskWriterOnABusyClientDoesNotWaitForBeats() {
        arrive(300, "disk", () -> ++keys);
        cluster.runFor(SECOND);
        writeSerially(brokers.getFirst(), "disk");

        cluster.runFor(SECOND);

        assertThat(serialCalls).as("beats allow 50").isGreaterThan(200);
    }

    @Test
    void aClosedLoopKeepsItsRate() {
        for (int caller = 0; caller < 32; caller++) {
            writeSerially(brokers.getFirst(), "memory");
        }

        cluster.runFor(SECOND);

        assertThat(serialCalls / 32).as("beats allow 500").isGreaterThan(800);
    }

    @Test
    void aBusyDiskRowChangesHandsBetweenBeats() {
        arrive(300, "disk", () -> ++keys);
        arrive(100, "disk", () -> 0);

        cluster.runFor(3 * SECOND);

        assertThat(slowest).isLessThan(60 * MILLISECOND);
    }

    /** Poisson arrivals, from now on. */
    private void arrive(int perSecond, String table, LongSupplier key) {
        world.after((long) (world.dice().nextExponential() * SECOND / perSecond), () -> {
            write(world.dice().pick(brokers), table, key.getAsLong(), () -> {});
            arrive(perSecond, table, key);
        });
    }

    private void writeSerially(Twinlog client, String table) {
        write(client, table, ++keys, () -> {
            serialCalls++;
            world.after(0, () -> writeSerially(client, table));
        });
    }

    private void write(Twinlog client, String table, long key, Runnable then) {
        Steps steps = new Steps();
        steps.put(table, with("id", key)).quiet();
        long begun = world.now();
        var _ = client.runAsync(steps).whenComplete((_, failure) -> {
            failures += failure == null ? 0 : 1;
            slowest = Math.max(slowest, world.now() - begun);
            then.run();
        });
    }
}
