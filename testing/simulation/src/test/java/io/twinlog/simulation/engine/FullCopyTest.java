package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.TwinlogException;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullCopyTest extends EngineScenario {
    private static final int TABLE_BYTES = 4 << 20;

    @Override
    EngineSettings settings() {
        return EngineSettings.sharing(TABLE_BYTES + TABLE_BYTES / 32, TABLE_BYTES, 0);
    }

    /** The indexes got their entries in rising order, and a copy gives them in falling order. */
    @Test
    void fullTablesFitAReplicaOfEqualMemory() {
        create(memoryTable("rows")
                .key("id", INT64)
                .column("since", INT64)
                .column("until", INT64)
                .column("seen", INT64));
        for (String column : List.of("since", "until", "seen")) {
            await(db.tables().createIndexAsync("rows", new IndexDefinition(column, List.of(column), false)));
        }
        assertThatThrownBy(() -> load(
                        1_000_000,
                        (steps, number) -> steps.put(
                                        "rows",
                                        with("id", -number)
                                                .and("since", number)
                                                .and("until", number)
                                                .and("seen", number))
                                .quiet()))
                .isInstanceOfSatisfying(
                        TwinlogException.class, full -> assertThat(full.code()).isEqualTo(ErrorCode.MEMORY_FULL));

        SimulatedNode replica = cluster.addReplica();
        replica.start();

        cluster.awaitReady(List.of(replica));
        cluster.runFor(SECOND);
        assertThat(replica.ready()).isTrue();
        assertThat(cluster.verify().flawless()).isTrue();
    }
}
