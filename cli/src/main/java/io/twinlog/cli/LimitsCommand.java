package io.twinlog.cli;

import io.twinlog.broker.Devices;
import io.twinlog.broker.Policies;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        description = "Manage how many devices a user or a tenant may connect, on all brokers together.",
        subcommands = {LimitsCommand.SetOne.class, LimitsCommand.Remove.class, LimitsCommand.ListAll.class})
final class LimitsCommand {
    abstract static class Edit extends BrokerCommand {
        @ArgGroup(multiplicity = "1")
        SubjectOptions whom = new SubjectOptions();

        int limit(Twinlog db, @Nullable Long most) {
            Policies policies = policies();
            policies.create(db).join();
            return reportDone(
                    policies.limit(db, whom.subject, most),
                    "limit of " + TextTable.printable(whom.subject.key()) + (most == null ? " removed" : " set"));
        }
    }

    @Command(name = "set", description = "Set a limit. It disconnects nobody.")
    static final class SetOne extends Edit {
        @Parameters(paramLabel = "CONNECTIONS")
        long most;

        @Override
        int run(Twinlog db) {
            if (most < 0) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "a limit cannot be " + most + ". To have none, use 'limits remove'");
            }
            return limit(db, most);
        }
    }

    @Command(name = "remove", description = "Remove a limit.")
    static final class Remove extends Edit {
        @Override
        int run(Twinlog db) {
            return limit(db, null);
        }
    }

    @Command(
            name = "list",
            description =
                    "List the limits, with the connections that count towards each. With --json, one object a line.")
    static final class ListAll extends BrokerCommand {
        @ArgGroup
        @Nullable
        SubjectOptions whom;

        record Line(String subject, long limit, long connections) {}

        @Override
        int run(Twinlog db) throws IOException {
            Subject only = whom == null ? null : whom.subject;
            Map<Subject, Long> counts = new Devices(db, tables).counts(only);
            Stream<Line> lines = policies()
                    .rows(db, only)
                    .filter(row -> !row.isNull(Policies.MAX_CONNECTIONS))
                    .map(row -> new Line(
                            row.getString("subject"),
                            row.getLong(Policies.MAX_CONNECTIONS),
                            counts.getOrDefault(new Subject(row.getString("subject")), 0L)));
            return list(
                    lines,
                    new TextTable("SUBJECT", "LIMIT", "CONNECTIONS"),
                    line -> Stream.of(line.subject, line.limit, line.connections));
        }
    }
}
