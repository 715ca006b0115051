package io.twinlog.tools.manual;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.StandingLease;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.DeleteCause;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** A broker with no sockets, made of the snippets in {@code docs/recipes.md} and little else. */
final class RecipeBroker implements AutoCloseable {
    static final class Device {
        final String clientId;
        final String connection = UUID.randomUUID().toString();
        volatile boolean admitted;
        volatile boolean connected = true;

        Device(String clientId) {
            this.clientId = clientId;
        }

        void disconnect() {
            connected = false;
        }
    }

    private final Twinlog db;
    private final String broker;
    private final Map<String, Device> devices = new ConcurrentHashMap<>();
    private Prepared admit;
    private Prepared release;
    private StandingLease presence;

    RecipeBroker(Twinlog db, String broker) {
        this.db = db;
        this.broker = broker;
        db.tables()
                .create(diskTable("users")
                        .key("name", STRING)
                        .column("keyHash", BYTES)
                        .column("enabled", BOOL));
        db.tables()
                .create(memoryTable("clients")
                        .key("id", STRING)
                        .column("broker", STRING)
                        .column("connection", STRING));
        db.tables().create(memoryTable("connections").key("broker", STRING).key("connection", STRING));
        Columns id = with("id", arg(0));
        Columns owner = with("broker", arg(1)).and("connection", arg(2));
        Expression lease = arg(3);

        prepareAdmit(id, owner, lease);
        prepareRelease(id, owner);
        keepRegistered(id, owner, lease);
        db.watch("connections", List.of(Value.of(broker)), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                for (WatchEvent.Change change : batch.changes()) {
                    Device device = devices.get(change.row().getString("connection"));
                    if (device != null && change.cause() == DeleteCause.DELETE) {
                        device.disconnect();
                    }
                }
            } else if (event instanceof WatchEvent.Gap) {
                presence.registerAgain();
            }
        });
    }

    private void prepareAdmit(Columns id, Columns owner, Expression lease) {
        Steps steps = new Steps();
        steps.get("users", with("name", arg(4)))
                .expect(with("keyHash", arg(5)).and("enabled", true))
                .quiet();
        RowStep displaced = steps.put("clients", id.and(owner)).lease(lease).quiet();
        Columns oldOwner = with("broker", displaced.column("broker")).and("connection", displaced.column("connection"));
        steps.when(
                displaced.found(), () -> steps.delete("connections", oldOwner).quiet());
        steps.put("connections", owner).lease(lease).quiet();
        admit = steps.prepare();
    }

    private void prepareRelease(Columns id, Columns owner) {
        Steps steps = new Steps();
        RowStep client = steps.get("clients", id).quiet();
        steps.when(
                equal(client.column("connection"), arg(2)),
                () -> steps.delete("clients", id).quiet());
        steps.delete("connections", owner).quiet();
        release = steps.prepare();
    }

    private void keepRegistered(Columns id, Columns owner, Expression lease) {
        Steps steps = new Steps();
        steps.claim("clients", id, owner).lease(lease).quiet();
        steps.put("connections", owner).lease(lease).quiet();
        Prepared reclaim = steps.prepare();

        presence = db.leases().keep(Duration.ofSeconds(3), held -> {
            List<Device> live =
                    devices.values().stream().filter(d -> d.admitted).toList();
            db.reregister(
                            held.epoch(),
                            reclaim,
                            live,
                            d -> Arguments.of(d.clientId, broker, d.connection).add(held))
                    .forEach(Device::disconnect);
        });
    }

    Device admit(String clientId, String user, byte[] keyHash) {
        Device device = new Device(clientId);
        devices.put(device.connection, device);
        Arguments arguments = Arguments.of(device.clientId, broker, device.connection);
        db.run(admit, arguments.add(presence.current()).add(user).add(keyHash));
        device.admitted = true;
        return device;
    }

    void release(Device device) {
        devices.remove(device.connection);
        db.run(release, Arguments.of(device.clientId, broker, device.connection));
    }

    StandingLease presence() {
        return presence;
    }

    @Override
    public void close() {
        presence.close();
    }
}
