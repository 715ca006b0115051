package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The store's own transactions must end, whatever the schema. */
class UpkeepTest extends EngineScenario {
    @Test
    void aBuildFailsThoughTheSchemaHasNoRoomForTheReason() {
        run(steps -> many(2, number -> steps.put(MEMORY, row(numbered(number), 1))));
        for (int columns : new int[] {250, 25, 1}) {
            boolean room = true;
            for (int number = 0; room; number++) {
                TableBuilder filler = memoryTable("t" + columns + "_" + number).key("id", INT64);
                for (int column = 0; column < columns; column++) {
                    filler.column("c".repeat(columns == 1 ? 10 : 120) + column, INT64);
                }
                room = await(db.tables().createAsync(filler.build()).handle((_, error) -> error == null));
            }
        }
        await(db.tables().dropAsync("t1_0"));

        await(db.tables().startIndexAsync(MEMORY, new IndexDefinition("i", List.of("count"), true)));
        cluster.runFor(SECOND);

        assertThat(manager()
                        .node()
                        .engine()
                        .memory()
                        .schema()
                        .table(MEMORY)
                        .indexes()
                        .getFirst()
                        .state())
                .isEqualTo(Index.State.FAILED);
    }
}
