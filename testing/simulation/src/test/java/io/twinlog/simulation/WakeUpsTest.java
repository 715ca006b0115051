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
import io.twinlog.ports.Coverage;
import io.twinlog.protocol.ColumnType;
import io.twinlog.simulation.world.World;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** At a light load most of a follower's cost is waking up, so it should wake for little but the beats of the two logs. */
class WakeUpsTest {
    private final SimulatedCluster cluster = SimulatedCluster.start(
            Long.getLong("seed", 1),
            9,
            node -> new NodeSettings(node.with(Sizes.DEFAULT.withWindowBytes(16 << 20)), EngineSettings.DEFAULT));
    private final World world = cluster.world();
    private final List<Twinlog> brokers =
            Stream.generate(cluster::connect).limit(9).toList();
    private long keys;
    private long answers;

    @BeforeEach
    void startTheLoad() {
        cluster.setDisks(MILLISECOND, 1 << 20);
        for (TableBuilder table : List.of(TableBuilder.memoryTable("memory"), TableBuilder.diskTable("disk"))) {
            cluster.await(brokers.getFirst()
                    .tables()
                    .createAsync(table.key("id", ColumnType.INT64)
                            .column("filler", ColumnType.BYTES)
                            .build()));
        }
        cluster.runFor(5 * SECOND);
        arrive(8_000, "memory");
        arrive(300, "disk");
        cluster.runFor(SECOND);
    }

    @AfterEach
    void stop() {
        try (cluster) {
            assertThat(answers).isGreaterThan(keys - 100);
        }
    }

    /** Every two seconds the pacer samples the rate without pauses, which is a burst of wake-ups. So a single second would pass or fail by where it lies. */
    @Test
    void aFollowerAppliesEntriesWhileItIsAwakeAnyway() {
        long[] tenths = LongStream.generate(() -> wakeUpsOfAFollowerIn(SECOND / 10))
                .limit(40)
                .sorted()
                .toArray();

        assertThat(tenths[20] * 10).as("in a usual second").isLessThan(950);
        assertThat(LongStream.of(tenths).sum() / 4).as("with the bursts").isLessThan(1000);
    }

    @Test
    void oneShortPauseOfTheLeaderStartsNoExamination() {
        long before = examinations();
        long wakeUps = 0;
        for (int pause = 0; pause < 4; pause++) {
            pauseTheLeader(70 * MILLISECOND);
            wakeUps += wakeUpsOfAFollowerIn(SECOND);
        }
        assertThat(examinations()).isEqualTo(before);
        assertThat(wakeUps / 4).isLessThan(1000);

        pauseTheLeader(250 * MILLISECOND);
        cluster.runFor(SECOND);
        assertThat(examinations()).isGreaterThan(before);
    }

    private void pauseTheLeader(long nanos) {
        SimulatedNode leader = cluster.awaitLeader();
        leader.pause();
        cluster.runFor(nanos);
        leader.resume();
    }

    private long examinations() {
        return world.trace().count(Coverage.EXAMINATION_BEGUN);
    }

    private long wakeUpsOfAFollowerIn(long nanos) {
        long before = wakeUpsOfFollowers();
        cluster.runFor(nanos);
        return (wakeUpsOfFollowers() - before) / 8;
    }

    private long wakeUpsOfFollowers() {
        return cluster.nodesExcept(List.of(cluster.awaitLeader())).stream()
                .mapToLong(node -> node.life().task().passes())
                .sum();
    }

    private void arrive(int perSecond, String table) {
        world.after((long) (world.dice().nextExponential() * SECOND / perSecond), () -> {
            Steps steps = new Steps();
            steps.put(table, with("id", ++keys).and("filler", new byte[200])).quiet();
            var _ = world.dice().pick(brokers).runAsync(steps).thenRun(() -> answers++);
            arrive(perSecond, table);
        });
    }
}
