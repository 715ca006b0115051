package io.twinlog.management;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Rows;
import io.twinlog.broker.Tenants;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.client.Columns;
import io.twinlog.client.Scan;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Storage;
import io.twinlog.server.services.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sets and lists each tenant's {@link Allowance}. */
public final class TenantOperations {
    private static final List<String> LISTS = List.of("names", "roles", "clientIds", "topics");

    public record Page(List<Allowance> items, @Nullable String next) implements Listing<Allowance> {}

    public static final Operation<Page> LIST =
            Endpoint.of("list tenants", "GET /v1/tenants").listing(Page.class, TenantOperations::list);
    public static final Operation<Done> SET = Endpoint.of("set tenant", "PATCH /v1/tenants/{tenant}")
            .body(LISTS.toArray(String[]::new))
            .changing(Done.class, TenantOperations::set);
    public static final Operation<Done> REMOVE =
            Endpoint.of("remove tenant", "DELETE /v1/tenants/{tenant}").changing(Done.class, TenantOperations::remove);

    static final List<Operation<?>> ALL = List.of(LIST, SET, REMOVE);

    private TenantOperations() {}

    private static Page list(Scope scope) {
        String table = Tenants.definition(scope.tables()).name();
        String own = scope.tenant();
        // A row may only count kicks.
        Pages.Found found = Pages.read(
                scope,
                Scan.of(table).prefix(own == null ? Columns.NONE : with("tenant", own)),
                Storage.DISK,
                _ -> row -> LISTS.stream().anyMatch(list -> Rows.text(row, list) != null));
        return new Page(found.map(Allowance::of), found.next());
    }

    private static Done set(Scope scope) {
        Columns changes = Columns.NONE;
        for (String list : LISTS) {
            List<String> items = Names.itemsIn(scope.arguments(), list, "an item of " + list);
            if (items != null && list.equals("topics")) {
                items.forEach(TenantOperations::checkTopic);
            }
            changes = items == null ? changes : changes.and(list, String.join(",", items));
        }
        if (changes.values().isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure("give its names, roles, client IDs or topics");
        }
        Columns row = key(scope).and(changes);
        String table = scope.made(Tenants.definition(scope.tables()));
        return Done.at(scope.change(tx -> tx.upsert(table, row)));
    }

    private static void checkTopic(String topic) {
        if (TopicPattern.parse(topic).needsAConnection()) {
            throw ErrorCode.BAD_REQUEST.failure("the topic " + Failure.quote(topic)
                    + " has %u or %c, which a tenant lacks. Write + for that level");
        }
    }

    private static Done remove(Scope scope) {
        Columns key = key(scope);
        return Done.at(
                scope.change(tx -> tx.delete(Tenants.definition(scope.tables()).name(), key)));
    }

    private static Columns key(Scope scope) {
        if (scope.tenant() != null) {
            throw scope.forbidden("what a tenant may give its users");
        }
        return with("tenant", Names.check(scope.text("tenant"), "a tenant"));
    }
}
