package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.management.Done;
import io.twinlog.management.UserOperations;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.services.Operation;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Manage the users that brokers share.",
        subcommands = {
            UsersCommand.Add.class,
            ImportUsersCommand.class,
            UsersCommand.ListAll.class,
            UsersCommand.Change.class,
            UsersCommand.SetPassword.class,
            UsersCommand.Check.class,
            UsersCommand.Disable.class,
            UsersCommand.Enable.class,
            UsersCommand.Remove.class
        })
final class UsersCommand {
    abstract static class OnOneUser extends BrokerCommand {
        @Parameters(paramLabel = "NAME")
        String name = "";

        <T> T onUser(Twinlog db, Operation<T> operation, Map<String, Object> arguments) {
            arguments.put("name", name);
            return perform(db, operation, arguments);
        }

        int change(Twinlog db, Map<String, Object> changes, String done) {
            return reportDone(onUser(db, UserOperations.CHANGE, changes), described(done));
        }

        String described(String done) {
            return "user " + name + " " + done;
        }

        /** A generated key is printed alone, so that a script can take it. */
        int reportPassword(UserOperations.Saved saved, String done) {
            String generated = saved.password();
            return generated == null
                    ? reportDone(new Done(saved.epoch(), saved.version(), null), described(done))
                    : report(Json.object(json -> json.writeStringField("password", generated)), generated);
        }
    }

    @Command(
            name = "add",
            description = "Add a user. The password comes from standard input, without its last line end.")
    static final class Add extends OnOneUser {
        @Mixin
        UserOptions given = new UserOptions();

        @Mixin
        PasswordOptions password = new PasswordOptions();

        @Override
        int run(Twinlog db) throws IOException {
            Map<String, Object> user = password.arguments();
            user.putAll(given.arguments());
            return reportPassword(onUser(db, UserOperations.ADD, user), "added");
        }
    }

    @Command(name = "change", description = "Set a user's roles, tenant or client IDs. An empty value clears one.")
    static final class Change extends OnOneUser {
        @Mixin
        UserOptions given = new UserOptions();

        @Override
        int run(Twinlog db) {
            if (given.isEmpty()) {
                throw ErrorCode.BAD_REQUEST.failure("give --roles, --tenant or --client-ids");
            }
            return change(db, given.arguments(), "changed");
        }
    }

    @Command(
            name = "password",
            description = "Set a user's password, from standard input. Connections with another are closed.")
    static final class SetPassword extends OnOneUser {
        @Mixin
        PasswordOptions password = new PasswordOptions();

        @Option(
                names = "--keep-old",
                description = "Let the user's other passwords log in too, while its devices move.")
        boolean keepOld;

        @Override
        int run(Twinlog db) throws IOException {
            Map<String, Object> change = password.arguments();
            change.put("keepOld", keepOld);
            return reportPassword(onUser(db, UserOperations.SET_PASSWORD, change), "has its new password");
        }
    }

    @Command(
            name = "check",
            description = "Check a password from standard input. The exit code is 3 unless it would log in.")
    static final class Check extends OnOneUser {
        @Override
        int run(Twinlog db) throws IOException {
            return report(
                    Records.json(onUser(db, UserOperations.CHECK, arguments("passwordBase64", PasswordOptions.read()))),
                    "the password is right");
        }
    }

    @Command(name = "disable", description = "Refuse a user, and close its connections on every broker.")
    static final class Disable extends OnOneUser {
        @Override
        int run(Twinlog db) {
            return change(db, arguments("enabled", false), "disabled");
        }
    }

    @Command(name = "enable", description = "Let a disabled user log in again.")
    static final class Enable extends OnOneUser {
        @Override
        int run(Twinlog db) {
            return change(db, arguments("enabled", true), "enabled");
        }
    }

    @Command(name = "remove", description = "Remove a user, and close its connections on every broker.")
    static final class Remove extends OnOneUser {
        @Override
        int run(Twinlog db) {
            return reportDone(onUser(db, UserOperations.REMOVE, arguments()), described("removed"));
        }
    }

    @Command(name = "list", description = "List the users by name, without their hashes.")
    static final class ListAll extends BrokerCommand {
        @Option(names = "--tenant", paramLabel = "T", description = "Only this tenant's.")
        @Nullable
        String tenant;

        @Option(names = "--role", paramLabel = "R", description = "Only those with this role.")
        @Nullable
        String role;

        @Option(names = "--prefix", paramLabel = "TEXT", description = "Only those whose names start so.")
        String prefix = "";

        @Override
        int run(Twinlog db) throws IOException {
            return list(
                    all(db, UserOperations.LIST, arguments("tenant", tenant, "role", role, "prefix", prefix)),
                    new TextTable("NAME", "ENABLED", "ROLES", "TENANT", "CLIENT IDS"),
                    user -> Stream.of(
                            user.name(),
                            user.enabled() ? "yes" : "no",
                            String.join(",", user.roles()),
                            user.tenant(),
                            String.join(",", user.clientIds())));
        }
    }
}
