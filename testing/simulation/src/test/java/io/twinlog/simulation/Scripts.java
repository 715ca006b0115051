package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.TableDefinition;
import java.util.concurrent.CompletableFuture;

/** Two tables of counters, one of each kind, for scripted scenarios. */
final class Scripts {
    static final String MEMORY = "in_memory";
    static final String DISK = "on_disk";

    private Scripts() {}

    static Twinlog connectAndCreateTables(SimulatedCluster cluster) {
        Twinlog db = cluster.connect();
        for (TableBuilder table : new TableBuilder[] {TableBuilder.memoryTable(MEMORY), TableBuilder.diskTable(DISK)}) {
            cluster.await(db.tables().createAsync(counters(table)));
        }
        return db;
    }

    static TableDefinition counters(TableBuilder table) {
        return table.key("id", STRING).column("count", INT64).build();
    }

    /** Adds one to the counter in each of the tables, in one transaction. */
    static CompletableFuture<Result> increment(Twinlog db, String id, String... tables) {
        Steps steps = new Steps();
        for (String table : tables) {
            steps.add(table, with("id", id), "count", Terms.value(1));
        }
        return db.runAsync(steps);
    }

    static CompletableFuture<Long> count(Twinlog db, String id, String table) {
        Steps steps = new Steps();
        RowStep get = steps.get(table, with("id", id));
        return db.runAsync(steps)
                .thenApply(result ->
                        result.row(get).map(row -> row.getLong("count")).orElse(0L));
    }
}
