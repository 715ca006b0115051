package io.twinlog.management;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Bans;
import io.twinlog.broker.Rows;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Version;
import io.twinlog.server.services.Operation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps client IDs out for a time. A confined caller's bans hold only for its tenant's users. */
public final class BanOperations {
    private static final Duration LONGEST = Duration.ofDays(3650);
    private static final int MOST_REASON_CHARS = 256;

    /** Every broker has them all in its heap. */
    private static final int MOST_FOR_EVERYBODY = 10_000;

    private static final int MOST_OF_A_TENANT = 1000;

    /**
     * @param tenant null if it holds whatever the user
     * @param until by the wall clock of whoever set it
     */
    public record Ban(
            String client,
            @Nullable String tenant,
            @Nullable String until,
            @Nullable String reason) {
        static Ban of(Row row) {
            String tenant = row.getString("tenant");
            return new Ban(
                    row.getString("client"),
                    tenant.equals(Bans.EVERYBODY) ? null : tenant,
                    row.isNull("untilMs")
                            ? null
                            : Instant.ofEpochMilli(row.getLong("untilMs")).toString(),
                    Rows.text(row, "reason"));
        }
    }

    public record Page(List<Ban> items, @Nullable String next) implements Listing<Ban> {}

    public static final Operation<Page> LIST =
            Endpoint.of("list bans", "GET /v1/bans").query("tenant").listing(Page.class, BanOperations::list);
    public static final Operation<Done> BAN = Endpoint.of("ban device", "PUT /v1/devices/{client}/ban")
            .query("tenant")
            .body("ttlMs", "reason")
            .changing(Done.class, BanOperations::ban);
    public static final Operation<Done> UNBAN = Endpoint.of("unban device", "DELETE /v1/devices/{client}/ban")
            .query("tenant")
            .changing(Done.class, BanOperations::unban);

    static final List<Operation<?>> ALL = List.of(LIST, BAN, UNBAN);

    private BanOperations() {}

    private static String tableOf(Scope scope) {
        return Bans.definition(scope.tables()).name();
    }

    private static Page list(Scope scope) {
        String tenant = scope.askedTenant();
        Pages.Found found = Pages.read(
                scope,
                Scan.of(tableOf(scope)).prefix(tenant == null ? Columns.NONE : with("tenant", tenant)),
                Storage.DISK,
                _ -> _ -> true);
        return new Page(found.map(Ban::of), found.next());
    }

    /** Those for everybody, and for these tenants. A confined caller is not told an operator's reason. */
    static List<Ban> of(Scope scope, String clientId, Stream<String> tenants) {
        if (!scope.has(tableOf(scope))) {
            return List.of();
        }
        return Stream.concat(Stream.of(Bans.EVERYBODY), tenants)
                .distinct()
                .flatMap(tenant -> scope.db().reads().get(tableOf(scope), key(tenant, clientId)).stream())
                .map(Ban::of)
                .map(ban -> scope.sees(ban.tenant) ? ban : new Ban(ban.client, ban.tenant, ban.until, null))
                .toList();
    }

    private static Columns key(String tenant, String clientId) {
        return with("tenant", tenant).and("client", clientId);
    }

    private static String tenantIn(Scope scope) {
        String tenant = scope.askedTenant();
        return tenant == null ? Bans.EVERYBODY : Names.check(tenant, "a tenant");
    }

    private static Done ban(Scope scope) {
        String tenant = tenantIn(scope);
        String clientId = Names.check(scope.text("client"), "a client ID that is banned");
        Duration time = Duration.ofMillis(scope.arguments().field("ttlMs").integer(1, LONGEST.toMillis()));
        String reason = scope.textOrNull("reason");
        Failure.checkLimit(
                Objects.requireNonNullElse(reason, "").length(), MOST_REASON_CHARS, "characters in a reason");
        String table = scope.made(Bans.definition(scope.tables()));
        String warning = scope.devices()
                .onAnOlderBroker(clientId)
                .filter(device -> scope.sees(device.tenant()))
                .map(device ->
                        "the device is on " + device.broker() + ", whose release knows no bans. Upgrade that broker")
                .orElse(null);
        Columns key = key(tenant, clientId);
        Version version = scope.change(tx -> {
            if (tx.getForUpdate(table, key).isEmpty()) {
                boolean isOfATenant = !tenant.equals(Bans.EVERYBODY);
                Failure.checkLimit(
                        tx.count(Scan.of(table).prefix(with("tenant", tenant))) + 1,
                        isOfATenant ? MOST_OF_A_TENANT : MOST_FOR_EVERYBODY,
                        isOfATenant ? "bans of a tenant" : "bans for all tenants");
            }
            tx.put(
                            table,
                            key.and("untilMs", System.currentTimeMillis() + time.toMillis())
                                    .and("reason", Rows.valueOf(reason)))
                    .ttl(time);
        });
        return Done.at(version, warning);
    }

    private static Done unban(Scope scope) {
        String tenant = tenantIn(scope);
        String clientId = scope.text("client");
        return Done.at(scope.change(tx -> {
            if (tx.getForUpdate(tableOf(scope), key(tenant, clientId)).isEmpty()) {
                throw ErrorCode.CONDITION_FAILED.failure("the client ID " + Failure.quote(clientId) + " has no ban for "
                        + (tenant.equals(Bans.EVERYBODY) ? "all tenants" : "the tenant " + Failure.quote(tenant)));
            }
            tx.delete(tableOf(scope), key(tenant, clientId));
        }));
    }
}
