package io.twinlog.management;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Device;
import io.twinlog.broker.Devices;
import io.twinlog.broker.Tenants;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Transaction;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Storage;
import io.twinlog.server.services.Operation;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The operations on connected devices. */
public final class DeviceOperations {
    /** Every broker keeps a kick for 30 days. */
    private static final int DAILY_KICKS_OF_A_TENANT = 1000;

    public record Connected(
            String client,
            @Nullable String user,
            @Nullable String tenant,
            String broker,
            @Nullable String address,
            @Nullable String connectedAt,
            String connection) {
        static Connected of(Device device) {
            return new Connected(
                    device.clientId(),
                    device.user(),
                    device.tenant(),
                    device.broker(),
                    device.address(),
                    Objects.toString(device.connectedAt(), null),
                    device.connection());
        }
    }

    public record Page(List<Connected> items, @Nullable String next) implements Listing<Connected> {}

    /**
     * @param device the one that was listed with the ID
     * @param recorded false if none was, and the caller is confined: the ID may be another tenant's
     */
    public record Kicked(@Nullable Connected device, boolean recorded) implements Operation.MayMiss {
        @Override
        public String whyMissed() {
            return recorded ? "" : "the tenant has no such device";
        }
    }

    public static final Operation<Page> LIST = Endpoint.of("list devices", "GET /v1/devices")
            .query("user", "tenant", "broker", "prefix")
            .listing(Page.class, DeviceOperations::list);
    public static final Operation<DeviceReport> SHOW =
            Endpoint.of("show device", "GET /v1/devices/{client}").reading(DeviceReport.class, DeviceReport::of);
    public static final Operation<Kicked> KICK =
            Endpoint.of("kick device", "POST /v1/devices/{client}/kick").changing(Kicked.class, DeviceOperations::kick);

    static final List<Operation<?>> ALL = List.of(LIST, SHOW, KICK);

    private DeviceOperations() {}

    private static Page list(Scope scope) {
        String user = scope.textOrNull("user");
        String tenant = scope.askedTenant();
        String broker = scope.textOrNull("broker");
        String prefix = Objects.requireNonNullElse(scope.textOrNull("prefix"), "");
        Scan all = Scan.of(Devices.tableOf(scope.tables()));
        String own = scope.tenant();
        Pages.Found found =
                Pages.read(scope, own == null ? all : all.where(with("tenant", own)), Storage.MEMORY, _ -> row -> {
                    Device device = Device.of(row);
                    return device.clientId().startsWith(prefix)
                            && (user == null || user.equals(device.user()))
                            && (tenant == null || tenant.equals(device.tenant()))
                            && (broker == null || broker.equals(device.broker()));
                });
        return new Page(found.map(row -> Connected.of(Device.of(row))), found.next());
    }

    private static Kicked kick(Scope scope) {
        String clientId = scope.text("client");
        String tenant = scope.tenant();
        Optional<Device> listed = tenant == null
                ? scope.devices().kick(clientId, scope.noted(_ -> {}))
                : scope.devices().kickOfTenant(clientId, tenant, scope.noted(tx -> countKick(scope, tx, tenant)));
        return new Kicked(listed.map(Connected::of).orElse(null), tenant == null || listed.isPresent());
    }

    private static void countKick(Scope scope, Transaction tx, String tenant) {
        String table = Tenants.definition(scope.tables()).name();
        Columns key = with("tenant", tenant);
        long today = TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis());
        Optional<Row> counted =
                tx.getForUpdate(table, key).filter(row -> !row.isNull("kicksDay") && row.getLong("kicksDay") == today);
        long kicks = counted.map(row -> row.getLong("kicks")).orElse(0L) + 1;
        Failure.checkLimit(kicks, DAILY_KICKS_OF_A_TENANT, "kicks by a tenant in a day");
        tx.upsert(table, key.and("kicks", kicks).and("kicksDay", today));
    }
}
