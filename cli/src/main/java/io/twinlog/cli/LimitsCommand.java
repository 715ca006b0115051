package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.management.LimitOperations;
import io.twinlog.protocol.ErrorCode;
import java.io.IOException;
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
            return reportDone(
                    perform(
                            db,
                            most == null ? LimitOperations.REMOVE : LimitOperations.SET,
                            arguments("subject", whom.subject.key(), "limit", most)),
                    "limit of " + whom.subject.key() + (most == null ? " removed" : " set"));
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

        @Override
        int run(Twinlog db) throws IOException {
            return list(
                    all(db, LimitOperations.LIST, arguments("subject", whom == null ? null : whom.subject.key())),
                    new TextTable("SUBJECT", "LIMIT", "CONNECTIONS"),
                    line -> Stream.of(line.subject(), line.limit(), line.connections()));
        }
    }
}
