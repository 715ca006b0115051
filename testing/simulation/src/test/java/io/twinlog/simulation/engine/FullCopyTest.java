package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.TwinlogException;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullCopyTest extends EngineScenario {
    private static final int TABLE_BYTES = 4 << 20;
    private static final int MANY_INDEXES = 8;

    @Override
    EngineSettings settings() {
        return EngineSettings.sharing(TABLE_BYTES + TABLE_BYTES / 32, TABLE_BYTES, 0);
    }

    /** The indexes got their entries in rising order, and a copy gives them in falling order. */
    @Test
    void fullTablesFitAReplicaOfEqualMemory() {
        var _ = fillWithIndexes(3);

        SimulatedNode replica = readyReplica();
        cluster.runFor(SECOND);
        assertThat(replica.ready()).isTrue();
        assertThat(cluster.verify().flawless()).isTrue();
    }

    /** Each of the replica's packed leaves splits, while the seats' leaves take the new entries in their spare room. */
    @Test
    void aPackedReplicaOutlivesRowsThatComeBetweenTheOldOnes() {
        int fitted = fillWithIndexes(MANY_INDEXES);
        SimulatedNode replica = readyReplica();
        int freed = fitted / 14;

        load(
                freed,
                (steps, number) ->
                        steps.delete("rows", with("id", -(fitted - 1 - number))).quiet());

        cluster.runFor(SECOND);
        var _ = fill((steps, number) -> putRow(steps, 1 + number, number * 14, MANY_INDEXES));

        cluster.runFor(SECOND);

        assertThat(replica.ready()).isTrue();
        assertThat(cluster.verify().flawless()).isTrue();
    }

    /** Returns how many rows fitted. */
    private int fillWithIndexes(int indexes) {
        TableBuilder table = memoryTable("rows").key("id", INT64);
        columns(indexes).forEach(column -> table.column(column, INT64));
        create(table);
        for (String column : columns(indexes)) {
            await(db.tables().createIndexAsync("rows", new IndexDefinition(column, List.of(column), false)));
        }
        return fill((steps, number) -> putRow(steps, -number, number, indexes));
    }

    private int fill(BiConsumer<Steps, Integer> writer) {
        AtomicInteger fitted = new AtomicInteger();
        assertThatThrownBy(() -> {
                    for (; fitted.get() < 1_000_000; fitted.addAndGet(50)) {
                        load(50, (steps, number) -> writer.accept(steps, fitted.get() + number));
                    }
                })
                .isInstanceOfSatisfying(
                        TwinlogException.class, full -> assertThat(full.code()).isEqualTo(ErrorCode.MEMORY_FULL));
        return fitted.get();
    }

    private static List<String> columns(int count) {
        return IntStream.range(0, count).mapToObj(number -> "time" + number).toList();
    }

    private static void putRow(Steps steps, int id, int time, int indexes) {
        var row = with("id", id);
        for (String column : columns(indexes)) {
            row = row.and(column, time);
        }
        steps.put("rows", row).quiet();
    }

    private SimulatedNode readyReplica() {
        SimulatedNode replica = cluster.addReplica();
        replica.start();
        cluster.awaitReady(List.of(replica));
        return replica;
    }
}
