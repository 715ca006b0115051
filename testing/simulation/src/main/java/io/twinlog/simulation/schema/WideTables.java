package io.twinlog.simulation.schema;

import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.simulation.SimulatedCluster;

/** Nodes keep the former definitions of tables only up to a size. */
public final class WideTables {
    private WideTables() {}

    /** Makes and drops so many wide tables that every earlier definition is forgotten. */
    public static void crowdOutFormerTables(SimulatedCluster cluster) {
        Twinlog db = cluster.connect();
        TableBuilder wide = TableBuilder.diskTable("wide").key("id", STRING);
        for (int column = 0; column < 250; column++) {
            wide.column("c".repeat(120) + column, STRING);
        }
        for (int round = 0; round < 20; round++) {
            cluster.await(db.tables().createAsync(wide.build()));
            cluster.await(db.tables().dropAsync("wide"));
        }
    }
}
