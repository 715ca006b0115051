package io.twinlog.cli;

import io.twinlog.broker.Rows;
import io.twinlog.client.Columns;
import io.twinlog.management.Names;
import io.twinlog.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the command line says of a user, beside its name and password. */
final class UserOptions {
    @Option(names = "--roles", paramLabel = "A,B", description = "Roles, for policies and for the brokers' own rules.")
    @Nullable
    String roles;

    @Option(names = "--tenant", paramLabel = "T", description = "The tenant that the user belongs to.")
    @Nullable
    String tenant;

    @Option(
            names = "--client-ids",
            paramLabel = "A,B",
            description = "The only client IDs that it may use. * stands for any text.")
    @Nullable
    String clientIds;

    boolean isEmpty() {
        return roles == null && tenant == null && clientIds == null;
    }

    /** For an import: only the columns that these options or the arguments speak of. Roles add up, and the option's tenant wins. */
    Columns columnsWith(List<String> ownRoles, @Nullable String ownTenant) {
        Columns columns = Columns.NONE;
        if (roles != null || !ownRoles.isEmpty()) {
            columns = columns.and(
                    "roles",
                    Stream.concat(ownRoles.stream(), Rows.items(roles).stream())
                            .map(role -> Names.check(role, "a role"))
                            .distinct()
                            .collect(Collectors.joining(",")));
        }
        String chosen = tenant == null ? ownTenant : tenant;
        if (chosen != null) {
            columns = columns.and("tenant", chosen.isEmpty() ? Value.NULL : Value.of(Names.check(chosen, "a tenant")));
        }
        return clientIds == null ? columns : columns.and("clientIds", String.join(",", Rows.items(clientIds)));
    }

    Map<String, Object> arguments() {
        return BrokerCommand.arguments(
                "roles", BrokerCommand.items(roles), "tenant", tenant, "clientIds", BrokerCommand.items(clientIds));
    }
}
