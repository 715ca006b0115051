package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tinyRowsWithLongIndexEntriesAreDeletedWhenTheirTimeIsUp(boolean leased) {
        LeaseId lease = await(db.leases().grantAsync(Duration.ofMinutes(5)));
        load(300, (steps, number) -> {
            RowStep put = steps.put(MEMORY, id(numbered(number))).quiet();
            var _ = leased ? put.lease(lease) : put.ttl(Duration.ofSeconds(5));
        });
        TableChange change = TableChange.NONE;
        for (int i = 0; i < 7; i++) {
            change = change.add("c" + i, STRING, Value.of("d".repeat(1000)));
        }
        await(db.tables().changeAsync(MEMORY, change));
        for (int i = 0; i < 10; i++) {
            await(db.tables()
                    .createIndexAsync(MEMORY, new IndexDefinition("i" + i, many(7, column -> "c" + column), false)));
        }
        assertThat(list(Scan.of(MEMORY))).hasSize(300);

        await(db.leases().endAsync(lease));
        cluster.runFor(leased ? 20 * MILLISECOND : 7 * SECOND);

        assertThat(list(Scan.of(MEMORY))).isEmpty();
    }
}
