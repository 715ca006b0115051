package io.twinlog.broker;

import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Row;
import io.twinlog.registry.Owner;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A connected device. A broker of release 0.5 records only the first three.
 *
 * @param connectedAt by its broker's clock
 */
public record Device(
        String clientId,
        String broker,
        String connection,
        @Nullable String user,
        @Nullable String tenant,
        @Nullable String address,
        @Nullable Instant connectedAt) {
    static final String CONNECTED_AT = "connectedMs";

    /** Brokers before version 8 write this one instead. See {@link BrokerVersions}. */
    static final String FORMER_CONNECTED_AT = "connectedAt";

    public static Device of(Row row) {
        String time = Rows.has(row, CONNECTED_AT) ? CONNECTED_AT : FORMER_CONNECTED_AT;
        Owner owner = Owner.of(row);
        return new Device(
                row.getString("id"),
                owner.broker(),
                owner.connection(),
                Rows.text(row, "user"),
                Rows.text(row, "tenant"),
                Rows.text(row, "address"),
                Rows.has(row, time) ? Instant.ofEpochMilli(row.getLong(time)) : null);
    }

    boolean isOf(Subject subject) {
        return (user != null && subject.equals(Subject.user(user)))
                || (tenant != null && subject.equals(Subject.tenant(tenant)));
    }
}
