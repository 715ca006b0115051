package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.management.TenantOperations;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Manage what a credential with manage:mqtt/TENANT may give that tenant's users.",
        subcommands = {TenantsCommand.SetOne.class, TenantsCommand.Remove.class, TenantsCommand.ListAll.class})
final class TenantsCommand {
    @Command(name = "set", description = "Set some of a tenant's lists. An empty value clears one. No user changes.")
    static final class SetOne extends BrokerCommand {
        @Parameters(paramLabel = "TENANT")
        String tenant = "";

        @Option(names = "--names", paramLabel = "A,B", description = "The names of new users. * stands for any text.")
        @Nullable
        String names;

        @Option(names = "--roles", paramLabel = "A,B", description = "The roles that it may give and take.")
        @Nullable
        String roles;

        @Option(names = "--client-ids", paramLabel = "A,B", description = "Its users' patterns must lie within these.")
        @Nullable
        String clientIds;

        @Option(
                names = "--topics",
                paramLabel = "A,B",
                description = "Its permissions and denials must lie within these.")
        @Nullable
        String topics;

        @Override
        int run(Twinlog db) {
            return reportDone(
                    perform(
                            db,
                            TenantOperations.SET,
                            arguments(
                                    "tenant",
                                    tenant,
                                    "names",
                                    items(names),
                                    "roles",
                                    items(roles),
                                    "clientIds",
                                    items(clientIds),
                                    "topics",
                                    items(topics))),
                    "tenant " + tenant + " set");
        }
    }

    @Command(name = "remove", description = "Clear all of a tenant's lists. Its users and credentials stay.")
    static final class Remove extends BrokerCommand {
        @Parameters(paramLabel = "TENANT")
        String tenant = "";

        @Override
        int run(Twinlog db) {
            return reportDone(
                    perform(db, TenantOperations.REMOVE, arguments("tenant", tenant)),
                    "lists of tenant " + tenant + " removed");
        }
    }

    @Command(name = "list", description = "List the tenants that have been set. With --json, one object a line.")
    static final class ListAll extends BrokerCommand {
        @Override
        int run(Twinlog db) throws IOException {
            return list(
                    all(db, TenantOperations.LIST, arguments()),
                    new TextTable("TENANT", "NAMES", "ROLES", "CLIENT IDS", "TOPICS"),
                    may -> Stream.concat(
                            Stream.of(may.tenant()),
                            Stream.of(may.names(), may.roles(), may.clientIds(), may.topics())
                                    .map(items -> String.join(",", items))));
        }
    }
}
