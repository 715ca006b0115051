package io.twinlog.measure.features;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;

import io.twinlog.client.Twinlog;
import io.twinlog.measure.features.Stopwatch.Action;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.TableDefinition;
import java.time.Duration;

/** The features that touch no rows. */
record ClusterFeatures(Ways ways, Stopwatch watch, Sheet sheet) {
    private static final String TABLE = "timed_empty";
    private static final String TABLE_JSON =
            "{\"storage\":\"memory\",\"key\":[\"id\"],\"columns\":[{\"name\":\"id\",\"type\":\"int64\"}]}";

    void time() {
        Twinlog db = ways.db();
        sheet.row(
                "Status",
                watch.time(() -> db.admin("status", "{}")),
                watch.time(() -> ways.http("GET", "/v1/status", "")),
                watch.time(() -> ways.command("status")));
        sheet.row("Metrics", Sheet.NONE, watch.time(() -> ways.http("GET", "/metrics", "")), Sheet.NONE);
        sheet.row(
                "List the tables",
                watch.time(() -> db.tables().schema()),
                watch.time(() -> ways.http("GET", "/v1/tables", "")),
                watch.time(() -> ways.command("table", "list")));
        timeSchema(db);
        timeLeases(db);
    }

    private void timeSchema(Twinlog db) {
        TableDefinition table = memoryTable(TABLE).key("id", INT64).build();
        Action create = () -> db.tables().create(table);
        Action drop = () ->
                db.tables().schema().find(TABLE).ifPresent(_ -> db.tables().drop(TABLE));
        sheet.row(
                "Create a table",
                watch.time(drop, create),
                watch.time(drop, () -> ways.http("PUT", "/v1/tables/" + TABLE, TABLE_JSON)),
                watch.time(drop, () -> ways.command("table", "create", TABLE, TABLE_JSON)));
        sheet.row(
                "Drop a table",
                watch.time(create, () -> db.tables().drop(TABLE)),
                watch.time(create, () -> ways.http("DELETE", "/v1/tables/" + TABLE, "")),
                watch.time(create, () -> ways.command("table", "drop", TABLE)));
    }

    private void timeLeases(Twinlog db) {
        sheet.row(
                "Grant a lease",
                watch.time(() -> db.leases().grantAsync(Duration.ofMillis(200)).get()),
                watch.time(() -> ways.http("POST", "/v1/leases", "{\"ttlMs\":200}")),
                watch.time(() -> ways.command("lease", "grant", "--ttl-ms", "200")));
        LeaseId lease = db.leases().grantAsync(Duration.ofMinutes(1)).join();
        sheet.row(
                "Renew a lease",
                watch.time(() -> db.leases().renewAsync(lease).get()),
                watch.time(() -> ways.http("POST", "/v1/leases/" + lease + "/renew", "")),
                watch.time(() -> ways.command("lease", "renew", lease.toString())));
    }
}
