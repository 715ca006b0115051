package io.twinlog.tools;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TableChange;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.JsonTransactions;
import io.twinlog.server.json.Problem;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.schema.WideTables;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The JSON transactions of HTTP and of the command line, on a simulated client whose answers can be lost. */
class LateJsonAnswerTest {
    private static final byte[] INCREMENT = """
            {"timeoutMs": 60000, "steps": [{"op": "add", "table": "t", "key": {"k": 1}, "by": {"n": 1}}]}
            """.getBytes(UTF_8);

    @AutoClose
    private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);

    @Test
    void aWriteWhoseRowsCannotBeNamedGetsAnErrorWithItsVersion() {
        Twinlog db = cluster.connect();
        JsonTransactions transactions = new JsonTransactions(db, null);
        cluster.await(db.tables()
                .createAsync(diskTable("t").key("k", INT64).column("n", INT64).build()));
        cluster.await(transactions.run(INCREMENT));

        SimulatedClient process = cluster.clients().getFirst();
        process.openSockets().forEach(socket -> socket.otherEnd().stall(3600 * SECOND));
        CompletableFuture<JsonTransactions.Answered> call = transactions.run(INCREMENT);
        cluster.runFor(MILLISECOND);
        process.task().pause();
        cluster.runFor(50 * MILLISECOND);
        renameAndForget();
        process.openSockets().forEach(socket -> socket.sever(0));
        process.task().resume();
        Throwable error =
                catchThrowable(() -> Json.writeLine(cluster.await(call).json(), OutputStream.nullOutputStream()));

        assertThat(Problem.of(error)).as("the answer for " + error).hasValueSatisfying(problem -> {
            assertThat(problem.code()).isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
            assertThat(problem.message()).containsPattern("committed at version 1\\.\\d+");
        });
        assertThat(cluster.await(db.reads().getAsync("t", with("k", 1))))
                .hasValueSatisfying(row -> assertThat(row.getLong("m")).isEqualTo(2));
    }

    /** Former definitions are kept only up to a size. */
    private void renameAndForget() {
        Twinlog other = cluster.connect();
        cluster.await(other.tables().changeAsync("t", TableChange.NONE.rename("n", "m")));
        WideTables.crowdOutFormerTables(cluster);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
    }
}
