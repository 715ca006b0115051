package example;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Twinlog;
import io.twinlog.server.embedded.TwinlogServer;
import java.nio.file.Path;
import java.time.Duration;

/** Runs a cluster of one node, and counts its own starts there. The arguments are a data folder and a seat's address. */
public final class Embedded {
    public static void main(String[] arguments) throws Exception {
        var settings = TwinlogServer.settings("n1", "n1=" + arguments[1]).data(Path.of(arguments[0])).build();
        try (TwinlogServer node = TwinlogServer.start(settings)) {
            node.awaitReady(Duration.ofMinutes(1));
            Twinlog db = node.connect();
            db.tables().create(diskTable("counts").key("name", STRING).column("count", INT64));
            long starts = db.transact(tx -> {
                long count = 1 + tx.get("counts", with("name", "starts")).map(row -> row.getLong("count")).orElse(0L);
                tx.put("counts", with("name", "starts").and("count", count));
                return count;
            }).value();
            System.out.println(starts);
        }
    }
}
