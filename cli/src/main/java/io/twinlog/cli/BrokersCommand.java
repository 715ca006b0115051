package io.twinlog.cli;

import io.twinlog.broker.BrokerTables;
import io.twinlog.client.Twinlog;
import io.twinlog.server.json.Json;
import picocli.CommandLine.Command;

@Command(description = "Prepare a cluster for message brokers.", subcommands = BrokersCommand.Init.class)
final class BrokersCommand {
    @Command(
            name = "init",
            description =
                    "Make or upgrade the tables that brokers share. A broker does that itself if its credential allows it.")
    static final class Init extends BrokerCommand {
        @Override
        int run(Twinlog db) {
            BrokerTables.create(db, tables).join();
            return report(
                    Json.object(json -> json.writeStringField("tables", tables)),
                    "the tables " + tables + "_* are ready");
        }
    }
}
