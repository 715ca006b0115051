package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An error says truly whether the call took effect, and whether trying again can help. */
class TrueRefusalsTest extends EngineScenario {
    @Test
    void anIndexWhoseBuildHasBegunIsNeverSaidNotToBeApplied() {
        load(
                20_000,
                (steps, number) ->
                        steps.put(DISK, row(numbered(number), number)).quiet());
        CompletableFuture<Index> built = db.withTimeout(Duration.ofSeconds(1))
                .tables()
                .createIndexAsync(DISK, new IndexDefinition("by_count", List.of("count"), false));
        cluster.await(
                "the build begins",
                () -> !db.tables().lastKnownSchema().table(DISK).indexes().isEmpty());
        cluster.runFor(SECOND / 200);
        cluster.nodes().forEach(SimulatedNode::kill);
        assertFails(built, ErrorCode.UNKNOWN_OUTCOME, "has begun");
    }

    @Test
    void aFirstTimeToLiveThatTheSchemaHasNoRoomForIsRefusedForGood() {
        for (int made = 0; freeSchemaBytes() > 40_000; made++) {
            TableBuilder wide = memoryTable("wide" + made).key("id", STRING);
            for (int column = 0; column < 255; column++) {
                wide.column("c".repeat(120) + column, STRING);
            }
            create(wide);
        }
        assertFails(
                db.runAsync(steps(steps -> steps.put("wide0", id("a")).ttl(Duration.ofSeconds(1)))),
                ErrorCode.TOO_LARGE,
                "table definitions");
    }

    private long freeSchemaBytes() {
        return Limits.SCHEMA_BYTES - await(db.tables().schemaAsync()).definitionBytes();
    }
}
