package io.twinlog.bench.wave;

import static io.twinlog.client.Columns.with;

import io.twinlog.bench.load.Clients;
import io.twinlog.bench.load.Names;
import io.twinlog.client.Columns;
import io.twinlog.client.Committed;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Terms;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Admit, release and subscribe as most applications write them: a function that blocks for each row, on a virtual thread. */
final class BlockingDevices {
    private final WaveTables tables;
    private final Names names;
    private final boolean leased;

    BlockingDevices(WaveTables tables, WaveOptions options) {
        this.tables = tables;
        names = options.names();
        leased = !options.noLeases;
    }

    void start(Twinlog db, DeviceCall call) {
        Thread.startVirtualThread(() -> {
            try {
                Committed<Answer> committed = db.transact(tx -> run(tx, call));
                call.succeed(committed.value().at(committed.version()));
            } catch (RuntimeException e) {
                call.fail(Clients.failure(e));
            }
        });
    }

    private Answer run(Transaction tx, DeviceCall call) {
        String client = names.clientId(call.device, call.generation);
        byte[] connection = names.connectionId(call.device, call.connection);
        return switch (call.kind) {
            case ADMIT -> admit(tx, call, client, connection);
            case RELEASE -> release(tx, client, connection);
            case SUBSCRIBE -> subscribe(tx, call, client, connection);
        };
    }

    private Answer admit(Transaction tx, DeviceCall call, String client, byte[] connection) {
        String user = Names.name(call.user);
        if (tx.get(tables.users.name(), with("name", user))
                        .filter(row -> row.getBoolean("enabled"))
                        .isEmpty()
                || tx.get(tables.permissions.name(), with("name", user)).isEmpty()) {
            return Answer.unchanged(Version.ZERO);
        }
        Row old = tx.getForUpdate(tables.clients.name(), with("id", client)).orElse(null);
        Answer answer = Answer.applied(Version.ZERO, 0);
        if (old != null) {
            byte[] displaced = old.getBytes("connection");
            long previous = names.connectionIn(displaced, call.device);
            answer = new Answer(Version.ZERO, true, previous, old.getLong("broker"), disconnect(tx, displaced));
        }
        put(
                tx,
                call,
                tables.clients,
                with("id", client).and("connection", connection).and("broker", call.tenancy.broker));
        put(
                tx,
                call,
                tables.connections,
                with("id", connection)
                        .and("client", client)
                        .and("user", user)
                        .and("filler", names.filler(call.connection, call.fillerBytes)));
        return answer;
    }

    private Answer release(Transaction tx, String client, byte[] connection) {
        if (!owns(tx.getForUpdate(tables.clients.name(), with("id", client)), connection)) {
            return Answer.unchanged(Version.ZERO);
        }
        tx.delete(tables.clients.name(), with("id", client));
        return Answer.applied(Version.ZERO, disconnect(tx, connection));
    }

    private Answer subscribe(Transaction tx, DeviceCall call, String client, byte[] connection) {
        if (!owns(tx.get(tables.clients.name(), with("id", client)), connection)) {
            return Answer.unchanged(Version.ZERO);
        }
        Columns key = with("connection", connection).and("topic", WaveTables.topic(call.topic));
        boolean existed = tx.get(tables.subscriptions.name(), key).isPresent();
        put(tx, call, tables.subscriptions, key.and("granted", true));
        return Answer.applied(Version.ZERO, existed ? 1 : 0);
    }

    private static boolean owns(Optional<Row> claim, byte[] connection) {
        return claim.filter(row -> Arrays.equals(row.getBytes("connection"), connection))
                .isPresent();
    }

    /** Returns how many subscriptions the connection had. */
    private int disconnect(Transaction tx, byte[] connection) {
        tx.delete(tables.connections.name(), with("id", connection));
        List<Row> subscriptions = tx.scan(Scan.of(tables.subscriptions.name()).prefix(with("connection", connection)))
                .rows();
        subscriptions.forEach(row -> tx.delete(tables.subscriptions.name(), row.key()));
        return subscriptions.size();
    }

    private void put(Transaction tx, DeviceCall call, TableDefinition table, Columns row) {
        RowStep put = tx.put(table.name(), row);
        if (leased) {
            put.lease(Terms.value(call.tenancy.leaseValue));
        }
    }
}
