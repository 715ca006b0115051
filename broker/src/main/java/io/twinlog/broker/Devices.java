package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.registry.Registry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The devices that are connected to any broker, for an operator. Its calls block.
 *
 * @param tables what the tables' names start with
 */
public record Devices(Twinlog db, String tables) {
    /** A registry whose rows describe {@link Device}s. Its admissions take {@link #arguments}. */
    Registry.Builder registry(String broker) {
        return Registry.of(db, broker)
                .name(tables)
                .byUser()
                .column("tenant", STRING, claim -> claim.arg(0))
                .column("address", STRING, claim -> claim.arg(1))
                .column(Device.CONNECTED_AT, INT64, claim -> claim.arg(2));
    }

    static Arguments arguments(@Nullable String tenant, @Nullable String address, long connectedAt) {
        return new Arguments()
                .add(Rows.valueOf(tenant))
                .add(Rows.valueOf(address))
                .add(connectedAt);
    }

    private String clients() {
        return tableOf(tables);
    }

    public static String tableOf(String tables) {
        return tables + "_clients";
    }

    /** In no order. A device that is connected throughout is given once. */
    public Stream<Device> list() {
        return db.reads().list(Scan.of(clients())).map(Device::of);
    }

    public Optional<Device> find(String clientId) {
        return db.reads().get(clients(), with("id", clientId)).map(Device::of);
    }

    /** The device with this ID, if its broker is of a version before 8. */
    public Optional<Device> onAnOlderBroker(String clientId) {
        return !exists(clients())
                ? Optional.empty()
                : db.reads()
                        .get(clients(), with("id", clientId))
                        .filter(row -> !Rows.has(row, Device.CONNECTED_AT))
                        .map(Device::of);
    }

    public boolean areAnyConnected() {
        return exists(clients()) && list().findAny().isPresent();
    }

    /** How many connections count towards the limit of each of these that has a limit and a connection. */
    public Map<Subject, Long> countsOf(List<Subject> subjects) {
        String table = ConnectionCounts.definition(tables).name();
        Map<Subject, Long> counts = new ConcurrentHashMap<>();
        if (exists(table)) {
            var unused = db.threads()
                    .await(() -> CompletableFuture.allOf(subjects.stream()
                                    .map(subject -> Rows.list(
                                            db,
                                            Policies.scan(table, subject),
                                            row -> counts.merge(subject, row.getLong("connections"), Long::sum)))
                                    .toArray(CompletableFuture<?>[]::new))
                            .thenApply(all -> true));
        }
        return counts;
    }

    public long countedFor(Subject subject) {
        return countsOf(List.of(subject)).getOrDefault(subject, 0L);
    }

    private boolean exists(String table) {
        return db.tables().schema().find(table).isPresent();
    }

    /**
     * Ends every connection that was admitted with this ID before the call, even one whose row is missing for now, as after a
     * reset. It returns once that is on disk.
     *
     * @return the device that was listed with the ID
     */
    public Optional<Device> kick(String clientId) {
        return db.threads().await(() -> kickAsync(clientId));
    }

    /** @param guard runs first in the transaction that records it, and may throw */
    public Optional<Device> kick(String clientId, Consumer<Transaction> guard) {
        return kick(clientId, null, guard);
    }

    /** The same, but it does nothing unless the device that is listed is of this tenant. */
    public Optional<Device> kickOfTenant(String clientId, String tenant, Consumer<Transaction> guard) {
        return kick(clientId, tenant, guard);
    }

    private Optional<Device> kick(String clientId, @Nullable String tenant, Consumer<Transaction> guard) {
        Steps look = new Steps();
        RowStep owner = look.get(clients(), with("id", clientId));
        Result found = db.run(look);
        Optional<Device> own =
                found.row(owner).map(Device::of).filter(device -> tenant == null || tenant.equals(device.tenant()));
        if (tenant == null || own.isPresent()) {
            Prepared recording = Prepared.once(
                    Kicks.recording(tables, clientId, found.version()).toProgram());
            var unused = db.transact(tx -> {
                guard.accept(tx);
                return tx.run(recording, new Arguments());
            });
        }
        return own;
    }

    public CompletableFuture<Optional<Device>> kickAsync(String clientId) {
        Steps look = new Steps();
        RowStep owner = look.get(clients(), with("id", clientId));
        return db.runAsync(look)
                .thenCompose(found -> db.runAsync(Kicks.recording(tables, clientId, found.version()))
                        .thenApply(recorded -> found.row(owner).map(Device::of)));
    }
}
