package io.twinlog.cli;

import io.twinlog.broker.BrokerRights;
import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.BrokerVersions;
import io.twinlog.cli.operate.CredentialsCommand;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.json.Json;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Prepare a cluster for message brokers.",
        subcommands = {BrokersCommand.Init.class, BrokersCommand.Add.class, BrokersCommand.FinishUpgrade.class})
final class BrokersCommand {
    @Command(
            name = "init",
            description =
                    "Make or upgrade the tables that brokers share. A broker does that itself if its credential allows it.")
    static final class Init extends BrokerCommand {
        @Option(
                names = "--allow-every-topic",
                description =
                        "If the table of permissions was dropped, make an empty one, with which every user has every topic.")
        boolean allowsEveryTopic;

        @Override
        int run(Twinlog db) {
            (allowsEveryTopic ? BrokerTables.create(db, tables) : BrokerTables.createKeepingPolicies(db, tables))
                    .join();
            return report(
                    Json.object(json -> json.writeStringField("tables", tables)),
                    "the tables " + tables + "_* are ready");
        }
    }

    @Command(
            name = "add",
            description = {
                "Add a credential for one broker and print its token, which is never shown again.",
                "It can change no user, permission or kick, and read no other broker's key."
            })
    static final class Add extends BrokerCommand {
        @Parameters(paramLabel = "BROKER", description = "The name that its agent or plugin has.")
        String broker = "";

        @Option(
                names = "--credential",
                paramLabel = "NAME",
                description = "The credential's name. Default: the broker's.")
        @Nullable
        String credential;

        @Option(names = "--to", paramLabel = "FILE", description = CredentialsCommand.TO_HELP)
        @Nullable
        Path file;

        @Override
        int run(Twinlog db) throws InterruptedException {
            CredentialsCommand credentials = new CommandLine(new CredentialsCommand())
                    .setOut(spec.commandLine().getOut())
                    .getCommand();
            credentials.add(
                    Objects.requireNonNullElse(credential, broker),
                    BrokerRights.prepare(db, tables, broker),
                    file,
                    options);
            return ExitCodes.OK;
        }
    }

    @Command(
            name = "finish-upgrade",
            description =
                    "Refuse every plugin, agent and adapter of an earlier release from now on. It cannot be undone.")
    static final class FinishUpgrade extends BrokerCommand {
        @Option(names = "--force", description = "Do it even though such brokers have devices.")
        boolean force;

        @Override
        int run(Twinlog db) {
            BrokerTables.createKeepingPolicies(db, tables).join();
            Set<String> older = force ? Set.of() : BrokerVersions.olderBrokers(db, tables);
            if (!older.isEmpty()) {
                throw ErrorCode.CONDITION_FAILED.failure("these brokers are of an earlier release: "
                        + TextTable.printable(String.join(", ", older)) + ". Upgrade them first, or give --force");
            }
            BrokerVersions.refuseOlder(db, tables);
            audit(db, "refuse older brokers", "leastVersion=" + BrokerVersions.CURRENT);
            return report(
                    Json.object(json -> json.writeNumberField("leastVersion", BrokerVersions.CURRENT)),
                    "only plugins, agents and adapters of version " + BrokerVersions.CURRENT
                            + " or later admit devices");
        }
    }
}
