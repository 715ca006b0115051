package io.twinlog.cli;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Devices;
import io.twinlog.broker.Users;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.cli.users.ImportedUser;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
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
    abstract static class OnUsers extends BrokerCommand {
        Users users() {
            return new Users(tables, _ -> {});
        }
    }

    abstract static class OnOneUser extends OnUsers {
        @Parameters(paramLabel = "NAME")
        String name = "";

        Columns key() {
            return with("name", name);
        }

        Row existing(Optional<Row> row) {
            return row.orElseThrow(() -> ErrorCode.CONDITION_FAILED.failure("there is no user " + Failure.quote(name)));
        }

        /** Runs in one transaction with a read of the user's row. */
        Version withRow(Twinlog db, BiConsumer<Transaction, Optional<Row>> change) {
            return db.transact(tx -> {
                        change.accept(tx, tx.get(users().table(), key()));
                        return true;
                    })
                    .version();
        }

        int update(Twinlog db, Columns changes, String done) {
            return reportDone(
                    withRow(
                            db,
                            (tx, row) -> tx.update(
                                    users().table(), existing(row).key().and(changes))),
                    described(done));
        }

        String described(String done) {
            return "user " + TextTable.printable(name) + " " + done;
        }

        /** A generated key is printed alone, so that a script can take it. */
        int reportPassword(Version version, @Nullable String generated, String done) {
            return generated == null
                    ? reportDone(version, described(done))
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
            ImportedUser.checkName(name, "a user's name");
            Columns user = key().and(given.columnsWith(List.of(), null))
                    .and("enabled", true)
                    .and("keyHash", password.newHash());
            users().create(db).join();
            Version version = withRow(db, (tx, row) -> {
                if (row.isPresent()) {
                    throw ErrorCode.ROW_EXISTS.failure(
                            "the user " + Failure.quote(name) + " exists; see users change and users password");
                }
                tx.insert(users().table(), user);
            });
            return reportPassword(version, password.generated(), "added");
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
            users().create(db).join();
            return update(db, given.columnsWith(List.of(), null), "changed");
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
            String fresh = password.newHash();
            Version version = withRow(db, (tx, row) -> {
                List<String> old = items(existing(row), "keyHash");
                // A hash that stays as it is costs the connected devices no second check.
                List<String> same = old.stream().filter(password::mayKeep).toList();
                List<String> kept = keepOld ? old : same;
                Failure.checkLimit(kept.size() + (same.isEmpty() ? 1 : 0), Users.MOST_PASSWORDS, "passwords of a user");
                String hashes = String.join(",", kept) + (!same.isEmpty() ? "" : kept.isEmpty() ? fresh : "," + fresh);
                tx.update(users().table(), key().and("keyHash", hashes));
            });
            return reportPassword(version, password.generated(), "has its new password");
        }
    }

    @Command(
            name = "check",
            description = "Check a password from standard input. The exit code is 3 unless it would log in.")
    static final class Check extends OnOneUser {
        @Override
        int run(Twinlog db) throws IOException {
            byte[] password = PasswordOptions.read();
            Row row = existing(db.get(users().table(), key()));
            if (items(row, "keyHash").stream()
                    .flatMap(text -> PasswordHash.parse(text).stream())
                    .noneMatch(hash -> hash.accepts(password))) {
                throw ErrorCode.CONDITION_FAILED.failure("the password is wrong");
            } else if (!Listed.of(row).enabled()) {
                throw ErrorCode.CONDITION_FAILED.failure("the password is right, but the user is disabled");
            }
            return report(Records.json(Listed.of(row)), "the password is right");
        }
    }

    @Command(name = "disable", description = "Refuse a user, and close its connections on every broker.")
    static final class Disable extends OnOneUser {
        @Override
        int run(Twinlog db) {
            return update(db, with("enabled", false), "disabled");
        }
    }

    @Command(name = "enable", description = "Let a disabled user log in again.")
    static final class Enable extends OnOneUser {
        @Override
        int run(Twinlog db) {
            new Devices(db, tables).kickIfDisabled(name);
            return update(db, with("enabled", true), "enabled");
        }
    }

    @Command(name = "remove", description = "Remove a user, and close its connections on every broker.")
    static final class Remove extends OnOneUser {
        @Override
        int run(Twinlog db) {
            return reportDone(
                    withRow(
                            db,
                            (tx, row) ->
                                    tx.delete(users().table(), existing(row).key())),
                    described("removed"));
        }
    }

    /** A user without its hashes. */
    public record Listed(
            String name,
            boolean enabled,
            List<String> roles,
            @Nullable String tenant,
            List<String> clientIds) {
        static Listed of(Row row) {
            String tenant = text(row, "tenant");
            return new Listed(
                    row.getString("name"),
                    !row.isNull("enabled") && row.getBoolean("enabled"),
                    items(row, "roles"),
                    tenant.isEmpty() ? null : tenant,
                    items(row, "clientIds"));
        }
    }

    @Command(name = "list", description = "List the users by name, without their hashes.")
    static final class ListAll extends OnUsers {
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
            Stream<Listed> found = db.reads()
                    .list(Scan.of(users().table()).from(with("name", prefix)))
                    .map(Listed::of)
                    .takeWhile(user -> user.name().startsWith(prefix))
                    .filter(user -> (tenant == null || tenant.equals(user.tenant()))
                            && (role == null || user.roles().contains(role)));
            return list(
                    found,
                    new TextTable("NAME", "ENABLED", "ROLES", "TENANT", "CLIENT IDS"),
                    user -> Stream.of(
                            user.name(),
                            user.enabled() ? "yes" : "no",
                            String.join(",", user.roles()),
                            user.tenant(),
                            String.join(",", user.clientIds())));
        }
    }

    /** A table of an earlier release may lack the column. */
    private static String text(Row row, String column) {
        return TextValues.columnNames(row.table()).contains(column) && !row.isNull(column) ? row.getString(column) : "";
    }

    private static List<String> items(Row row, String column) {
        return UserOptions.items(text(row, column));
    }
}
