package io.twinlog.examples.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Lease;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.program.Expression;

/**
 * The registry's tables and transactions. A broker is known by its lease. It watches its own rows of the connections
 * table, so deleting one is how another broker tells it that a device has been displaced.
 */
final class Programs {
    static final String CLIENTS = "mqtt_clients";
    static final String CONNECTIONS = "mqtt_connections";

    private static final Columns CLIENT_ID = with("id", arg(0));
    private static final Expression CONNECTION = arg(1);
    private static final Expression BROKER = arg(2);
    private static final Expression LEASE = arg(3);
    private static final Columns OWNER = with("broker", BROKER).and("connection", CONNECTION);

    /** Also takes the user's name and the hash of its key. */
    static final Prepared ADMIT = admit();

    static final Prepared RECLAIM = reclaim();
    static final Prepared RELEASE = release();

    private Programs() {}

    static void createTables(Twinlog db) {
        Users.createTable(db);
        db.tables()
                .create(memoryTable(CLIENTS)
                        .key("id", STRING)
                        .column("broker", STRING)
                        .column("connection", STRING)
                        .unordered());
        db.tables().create(memoryTable(CONNECTIONS).key("broker", STRING).key("connection", STRING));
    }

    static Arguments arguments(Device device, Lease lease) {
        return Arguments.of(device.clientId, device.connection, lease.id().toString())
                .add(lease);
    }

    private static Prepared admit() {
        Steps steps = new Steps();
        steps.get(Users.TABLE, with("name", arg(4)))
                .expect(with("keyHash", arg(5)).and("enabled", true))
                .quiet();
        RowStep displaced =
                steps.put(CLIENTS, CLIENT_ID.and(OWNER)).lease(LEASE).quiet();
        steps.when(
                displaced.found(),
                () -> steps.delete(CONNECTIONS, ownerIn(displaced)).quiet());
        steps.put(CONNECTIONS, OWNER).lease(LEASE).quiet();
        return steps.prepare();
    }

    private static Prepared reclaim() {
        Steps steps = new Steps();
        steps.claim(CLIENTS, CLIENT_ID, with("connection", CONNECTION), with("broker", BROKER))
                .lease(LEASE)
                .quiet();
        steps.put(CONNECTIONS, OWNER).lease(LEASE).quiet();
        return steps.prepare();
    }

    private static Prepared release() {
        Steps steps = new Steps();
        RowStep client = steps.get(CLIENTS, CLIENT_ID).quiet();
        steps.when(equal(client.column("connection"), CONNECTION), () -> {
            steps.delete(CLIENTS, CLIENT_ID).quiet();
            steps.delete(CONNECTIONS, ownerIn(client)).quiet();
        });
        return steps.prepare();
    }

    private static Columns ownerIn(RowStep client) {
        return with("broker", client.column("broker")).and("connection", client.column("connection"));
    }
}
