package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.management.Done;
import io.twinlog.management.PermissionOperations;
import io.twinlog.management.PermissionOperations.Action;
import io.twinlog.management.PermissionOperations.Effect;
import io.twinlog.management.PermissionOperations.Permissions;
import io.twinlog.server.json.Records;
import io.twinlog.server.services.Operation;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Manage the topics that users may publish and subscribe to.",
        footer =
                "%nA topic may have MQTT's wildcards + and #, and %%u, %%c and %%t for the user, the client ID and the tenant.",
        subcommands = {
            PermissionsCommand.Allow.class,
            PermissionsCommand.Deny.class,
            PermissionsCommand.Remove.class,
            PermissionsCommand.ListAll.class,
            PermissionsCommand.Check.class
        })
final class PermissionsCommand {
    abstract static class Edit extends BrokerCommand {
        @Parameters(paramLabel = "TOPIC", arity = "1..*")
        List<String> topics = List.of();

        @ArgGroup(multiplicity = "1")
        SubjectOptions.Any whom = new SubjectOptions.Any();

        @Option(names = "--publish", description = "Only for publishing.")
        boolean publish;

        @Option(names = "--subscribe", description = "Only for subscribing.")
        boolean subscribe;

        int edit(Twinlog db, Operation<Done> operation, Effect effect, boolean force) {
            Action only = publish == subscribe ? null : publish ? Action.PUBLISH : Action.SUBSCRIBE;
            String subject = whom.subject.key();
            return reportDone(
                    perform(
                            db,
                            operation,
                            arguments(
                                    "subject", subject, "effect", effect, "action", only, "topics", topics, "force",
                                    force)),
                    "permissions of " + subject + " changed");
        }
    }

    @Command(
            name = "allow",
            description =
                    "Allow topics. Once any topic is allowed to anybody, every user has only the topics that are allowed to it.")
    static final class Allow extends Edit {
        @Option(names = "--force", description = "Give the first permission even though devices are connected.")
        boolean force;

        @Override
        int run(Twinlog db) {
            return edit(db, PermissionOperations.ADD, Effect.ALLOW, force);
        }
    }

    @Command(name = "deny", description = "Deny topics, whatever else allows them.")
    static final class Deny extends Edit {
        @Override
        int run(Twinlog db) {
            return edit(db, PermissionOperations.ADD, Effect.DENY, false);
        }
    }

    @Command(name = "remove", description = "Undo an allow, or with --deny a deny.")
    static final class Remove extends Edit {
        @Option(names = "--deny", description = "Undo a deny.")
        boolean deny;

        @Override
        int run(Twinlog db) {
            return edit(db, PermissionOperations.REMOVE, deny ? Effect.DENY : Effect.ALLOW, false);
        }
    }

    @Command(name = "list", description = "List the permissions. With --json, one object a line.")
    static final class ListAll extends BrokerCommand {
        @ArgGroup
        SubjectOptions.@Nullable Any whom;

        record Line(String subject, String effect, String action, String topic) {}

        @Override
        int run(Twinlog db) throws IOException {
            return list(
                    all(db, PermissionOperations.LIST, arguments("subject", whom == null ? null : whom.subject.key()))
                            .flatMap(ListAll::lines),
                    new TextTable("SUBJECT", "EFFECT", "ACTION", "TOPIC"),
                    line -> Stream.of(line.subject, line.effect, line.action, line.topic));
        }

        private static Stream<Line> lines(Permissions of) {
            return Stream.of(
                            lines(of, "allow", "publish", of.publish()),
                            lines(of, "allow", "subscribe", of.subscribe()),
                            lines(of, "deny", "publish", of.denyPublish()),
                            lines(of, "deny", "subscribe", of.denySubscribe()))
                    .flatMap(lines -> lines);
        }

        private static Stream<Line> lines(Permissions of, String effect, String action, List<String> topics) {
            return topics.stream().map(topic -> new Line(of.subject(), effect, action, topic));
        }
    }

    @Command(name = "check", description = "Say whether a user may publish and subscribe to a topic.")
    static final class Check extends BrokerCommand {
        @Parameters(paramLabel = "TOPIC")
        String topic = "";

        @Option(names = "--user", required = true, paramLabel = "NAME", description = "The user that asks.")
        String user = "";

        @Option(names = "--client", paramLabel = "ID", description = "The client ID that it asks with.")
        @Nullable
        String client;

        @Override
        int run(Twinlog db) {
            var may =
                    perform(db, PermissionOperations.CHECK, arguments("topic", topic, "user", user, "client", client));
            return report(
                    Records.json(may), "publish: " + word(may.publish()) + "\nsubscribe: " + word(may.subscribe()));
        }

        private static String word(boolean isAllowed) {
            return isAllowed ? "allowed" : "denied";
        }
    }
}
