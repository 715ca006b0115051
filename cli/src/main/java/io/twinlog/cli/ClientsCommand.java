package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.server.activity.ActivityActions;
import io.twinlog.server.activity.ActivityReports;
import io.twinlog.server.activity.ClientList;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "List the connections to the nodes, or close one.",
        subcommands = {ClientsCommand.ListAll.class, ClientsCommand.Close.class})
final class ClientsCommand {
    @Command(name = "list", description = "List the connections, the busiest first.")
    static final class ListAll extends ActivityCommand {
        @Option(names = "--limit", paramLabel = "N", description = "Up to 1000. Default: ${DEFAULT-VALUE}.")
        int limit = 100;

        @Override
        int run(Twinlog db) {
            ClientList list = new ActivityReports(db).clients(credential, limit).join();
            TextTable text =
                    new TextTable("CLIENT", "CREDENTIAL", "ADDRESS", "PROTOCOL", "AGE", "IDLE", "CALLS", "HOLDS");
            for (ClientList.Client client : list.clients()) {
                text.add(
                        client.client(),
                        orDash(client.credential()),
                        client.address(),
                        Json.label(client.protocol()),
                        Amounts.age(client.ageMs()),
                        Amounts.age(client.idleMs()),
                        Amounts.number((double) client.calls()),
                        Amounts.bytes(client.heldBytes()));
            }
            return report(
                    Records.json(list),
                    text.take()
                            + TextTable.leftOut(list.total() - list.clients().size())
                            + leftOut(list.missing()));
        }
    }

    @Command(
            name = "close",
            description = "Close one connection, which frees its locks. Its client may connect again at once.")
    static final class Close extends ClientCommand {
        @Parameters(paramLabel = "CLIENT", description = "As the list names it, such as n1.mxq3k9a2.")
        String client = "";

        @Override
        int run(Twinlog db) {
            ActivityActions.Closed result =
                    new ActivityReports(db).close(client).join();
            report(
                    Records.json(result),
                    TextTable.printable(client) + (result.closed() ? " is closed" : " is not open"));
            return result.closed() ? ExitCodes.OK : ExitCodes.FAILED;
        }
    }
}
