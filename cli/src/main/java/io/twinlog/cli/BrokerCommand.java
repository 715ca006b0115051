package io.twinlog.cli;

import io.twinlog.broker.BrokerTables;
import picocli.CommandLine.Option;

/** A command on the tables that brokers share. */
abstract class BrokerCommand extends ClientCommand {
    @Option(
            names = "--tables",
            paramLabel = "NAME",
            description = "What the tables' names start with. Default: ${DEFAULT-VALUE}.")
    String tables = BrokerTables.DEFAULT;
}
