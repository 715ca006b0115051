package io.twinlog.cli;

import io.twinlog.broker.Devices;
import io.twinlog.broker.Policies;
import io.twinlog.broker.Policies.TopicList;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Records;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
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

        Set<TopicList> lists(boolean allows) {
            return Stream.of(TopicList.values())
                    .filter(list ->
                            list.allows() == allows && (publish == subscribe || list.isForPublishing() == publish))
                    .collect(Collectors.toSet());
        }

        List<TopicPattern> patterns() {
            return topics.stream().map(TopicPattern::parse).toList();
        }

        int reportChange(Version version) {
            return reportDone(version, "permissions of " + TextTable.printable(whom.subject.key()) + " changed");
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
            List<TopicPattern> patterns = patterns();
            Policies policies = policies();
            policies.create(db).join();
            boolean keepsAllOpen = whom.all && topics.contains("#") && publish == subscribe;
            if (!force && !keepsAllOpen && !policies.confineAll(db) && new Devices(db, tables).areAnyConnected()) {
                throw ErrorCode.CONDITION_FAILED.failure(
                        "this first permission would take all other topics from the connected devices."
                                + " Begin with \"permissions allow '#' --all\" and remove that last, or give --force");
            }
            return reportChange(policies.add(db, whom.subject, lists(true), patterns));
        }
    }

    @Command(name = "deny", description = "Deny topics, whatever else allows them.")
    static final class Deny extends Edit {
        @Override
        int run(Twinlog db) {
            List<TopicPattern> patterns = patterns();
            Policies policies = policies();
            policies.create(db).join();
            return reportChange(policies.add(db, whom.subject, lists(false), patterns));
        }
    }

    @Command(name = "remove", description = "Undo an allow, or with --deny a deny.")
    static final class Remove extends Edit {
        @Option(names = "--deny", description = "Undo a deny.")
        boolean deny;

        @Override
        int run(Twinlog db) {
            return reportChange(policies().remove(db, whom.subject, lists(!deny), topics));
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
                    policies().rows(db, whom == null ? null : whom.subject).flatMap(ListAll::lines),
                    new TextTable("SUBJECT", "EFFECT", "ACTION", "TOPIC"),
                    line -> Stream.of(line.subject, line.effect, line.action, line.topic));
        }

        private static Stream<Line> lines(Row row) {
            return Stream.of(TopicList.values())
                    .flatMap(list -> list.in(row).stream()
                            .map(topic -> new Line(
                                    row.getString("subject"),
                                    list.allows() ? "allow" : "deny",
                                    list.isForPublishing() ? "publish" : "subscribe",
                                    topic)));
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

        record Answer(boolean publish, boolean subscribe) {}

        @Override
        int run(Twinlog db) {
            Rights rights = policies()
                    .rightsOf(db, user, client)
                    .orElseThrow(() -> ErrorCode.CONDITION_FAILED.failure(
                            "the user " + Failure.quote(user) + " is disabled, or does not exist"));
            Answer may = new Answer(rights.mayPublish(topic), rights.maySubscribe(topic));
            return report(Records.json(may), "publish: " + word(may.publish) + "\nsubscribe: " + word(may.subscribe));
        }

        private static String word(boolean isAllowed) {
            return isAllowed ? "allowed" : "denied";
        }
    }
}
