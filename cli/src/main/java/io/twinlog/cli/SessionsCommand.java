package io.twinlog.cli;

import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.Heir;
import io.twinlog.broker.Heirs;
import io.twinlog.broker.SessionStores;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Settle who owns the sessions that brokers have stored.",
        subcommands = {
            SessionsCommand.Assign.class,
            SessionsCommand.ListHeirs.class,
            SessionsCommand.ListBrokers.class,
            SessionsCommand.StopWaiting.class,
            SessionsCommand.Forget.class
        })
final class SessionsCommand {
    static final class HeirOptions {
        @Option(names = "--user", paramLabel = "NAME", description = "This user.")
        @Nullable
        String user;

        @Option(names = "--same-name", description = "The user whose name is the client ID.")
        boolean sameName;

        @Option(
                names = "--first-user",
                description = "Whichever user connects first, with any right to the messages or none.")
        boolean firstUser;

        @Option(names = "--nobody", description = "Nobody, as before any assignment.")
        boolean nobody;

        Heir heir() {
            return user != null
                    ? Heir.user(user)
                    : sameName ? Heir.SAME_NAME : firstUser ? Heir.FIRST_USER : Heir.NOBODY;
        }
    }

    @Command(name = "assign", description = "Say who gets the stored sessions whose owners are unknown.")
    static final class Assign extends BrokerCommand {
        @ArgGroup(multiplicity = "1")
        HeirOptions whom = new HeirOptions();

        @Option(
                names = "--prefix",
                paramLabel = "TEXT",
                description = "Only those whose client ID starts with this. The longest prefix that fits counts.")
        String prefix = "";

        @Override
        int run(Twinlog db) {
            BrokerTables.createHeirs(db, tables).join();
            Heir heir = whom.heir();
            new Heirs(db, tables).assign(prefix, heir);
            String name = heir.user() == null ? "" : " user=" + heir.user();
            audit(db, "assign sessions", "to=" + Heirs.label(heir.kind()) + name + " prefix=" + prefix);
            return report(Json.object(json -> json.writeStringField("prefix", prefix)), "assigned");
        }
    }

    @Command(name = "heirs", description = "List what was assigned. With --json, one object a line.")
    static final class ListHeirs extends BrokerCommand {
        record Assignment(
                String prefix, String kind, @Nullable String user) {}

        @Override
        int run(Twinlog db) throws IOException {
            return list(
                    db.threads().await(new Heirs(db, tables)::listAsync).entrySet().stream()
                            .map(each -> new Assignment(
                                    each.getKey(),
                                    Heirs.label(each.getValue().kind()),
                                    each.getValue().user())),
                    new TextTable("PREFIX", "KIND", "USER"),
                    line -> Stream.of(line.prefix, line.kind, line.user));
        }
    }

    @Command(
            name = "brokers",
            description =
                    "List the brokers that store sessions, and whether each has listed them. With --json, one object a line.")
    static final class ListBrokers extends BrokerCommand {
        record Store(String broker, boolean listed) {}

        @Override
        int run(Twinlog db) throws IOException {
            return list(
                    db.threads().await(new SessionStores(db, tables)::listAsync).entrySet().stream()
                            .map(each -> new Store(each.getKey(), each.getValue())),
                    new TextTable("BROKER", "LISTED"),
                    line -> Stream.of(line.broker, line.listed));
        }
    }

    @Command(
            name = "stop-waiting",
            description =
                    "Admit new client IDs without the lists that brokers still owe. The sessions on record keep their owners.")
    static final class StopWaiting extends BrokerCommand {
        @Override
        int run(Twinlog db) {
            List<String> brokers = new SessionStores(db, tables).stopWaiting();
            audit(db, "stop waiting for sessions", "brokers=" + brokers);
            return report(
                    Json.object(json -> json.writeNumberField("brokers", brokers.size())),
                    TextTable.printable(
                            brokers.isEmpty()
                                    ? "no broker was awaited"
                                    : "no longer waiting for " + String.join(", ", brokers)));
        }
    }

    @Command(
            name = "forget",
            description =
                    "Erase the records of a broker whose sessions are gone for good, which frees their client IDs. The exit code is 3 if it is unknown.")
    static final class Forget extends BrokerCommand {
        @Parameters(paramLabel = "BROKER", description = "Its name.")
        String broker = "";

        @Override
        int run(Twinlog db) {
            long sessions = new SessionStores(db, tables)
                    .forget(broker)
                    .orElseThrow(() -> ErrorCode.CONDITION_FAILED.failure(
                            "no broker " + Failure.quote(broker) + " is known to store sessions"));
            audit(db, "forget sessions", "broker=" + broker + " sessions=" + sessions);
            return report(
                    Json.object(json -> json.writeNumberField("sessions", sessions)),
                    TextTable.printable("forgot " + broker + ", with " + sessions + " sessions"));
        }
    }
}
