package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Arguments;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.registry.Registry;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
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
                .column("connectedAt", INT64, claim -> claim.arg(2));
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

    static String tableOf(String tables) {
        return tables + "_clients";
    }

    /** In no order. A device that is connected throughout is given once. */
    public Stream<Device> list() {
        return db.reads().list(Scan.of(clients())).map(Device::of);
    }

    public boolean areAnyConnected() {
        return exists(clients()) && list().findAny().isPresent();
    }

    /**
     * How many connections count towards the limit of each subject that has a limit and a connection.
     *
     * @param only null for all subjects
     */
    public Map<Subject, Long> counts(@Nullable Subject only) {
        String table = ConnectionCounts.definition(tables).name();
        return !exists(table)
                ? Map.of()
                : db.reads()
                        .list(Policies.scan(table, only))
                        .collect(Collectors.toMap(
                                row -> new Subject(row.getString("subject")),
                                row -> row.getLong("connections"),
                                Long::sum));
    }

    public long countedFor(Subject subject) {
        return counts(subject).getOrDefault(subject, 0L);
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
        Steps look = new Steps();
        RowStep owner = look.get(clients(), with("id", clientId));
        Result found = db.run(look);
        var unused = db.run(Kicks.recording(tables, clientId, found.version()));
        return found.row(owner).map(Device::of);
    }

    /**
     * Call it before you enable a user. If that is disabled, none of its connections can be resumed from now on, even by a broker that
     * was away throughout. It does nothing without the table of kicks, or the right to write it.
     */
    public void kickIfDisabled(String user) {
        Steps look = new Steps();
        RowStep row = look.get(new Users(tables, warning -> {}).table(), with("name", user));
        Result found = db.run(look);
        try {
            if (found.row(row).filter(Users::isDisabled).isPresent()) {
                var unused = db.run(Kicks.recording(tables, Kicks.keyOfUser(user), found.version()));
            }
        } catch (TwinlogException failure) {
            if (failure.code() != ErrorCode.NO_SUCH_TABLE && failure.code() != ErrorCode.FORBIDDEN) {
                throw failure;
            }
        }
    }
}
