package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The disk table of users. */
final class Users {
    /** A wrong password is checked against each of them. */
    private static final int MOST_PASSWORDS = 16;

    private static final String CLIENT_IDS = "clientIds";

    final String table;
    private final Consumer<String> warnings;

    Users(String name, Consumer<String> warnings) {
        this.table = name + "_users";
        this.warnings = warnings;
    }

    /** The patterns are an added column, so that the definition without them still fits. A table that lacks it has none. */
    CompletableFuture<Boolean> create(Twinlog db) {
        TableDefinition definition = diskTable(table)
                .key("name", STRING)
                .column("keyHash", STRING)
                .column("enabled", BOOL)
                .column("roles", STRING)
                .build();
        return db.tables()
                .createAsync(definition)
                .thenCompose(created -> db.tables()
                        .changeAsync(table, TableChange.NONE.add(CLIENT_IDS, STRING))
                        .thenApply(added -> true)
                        .exceptionallyCompose(error -> is(error, ErrorCode.FORBIDDEN)
                                ? CompletableFuture.completedFuture(false)
                                : CompletableFuture.failedFuture(error)));
    }

    /** One user for each name, with every change that was acknowledged before this call. */
    CompletableFuture<List<User>> find(Twinlog db, List<String> names) {
        if (!names.stream().allMatch(StandardCharsets.UTF_8.newEncoder()::canEncode)) {
            return findByHalves(db, names);
        }
        Steps steps = new Steps();
        List<RowStep> gets =
                names.stream().map(name -> steps.get(table, with("name", name))).toList();
        return CompletableFuture.completedFuture(steps)
                .thenCompose(all -> db.reads().runAsync(Prepared.once(all.toProgram()), Arguments.none()))
                .thenApply(result -> gets.stream()
                        .map(get -> result.row(get).map(this::read).orElse(User.NOBODY))
                        .toList())
                .exceptionallyCompose(error -> {
                    if (is(error, ErrorCode.TOO_LARGE)) {
                        return findByHalves(db, names);
                    }
                    return is(error, ErrorCode.NO_SUCH_TABLE)
                            ? CompletableFuture.completedFuture(
                                    names.stream().map(name -> User.NOBODY).toList())
                            : CompletableFuture.failedFuture(error);
                });
    }

    /** A name that no row can have must not fail the others. */
    private CompletableFuture<List<User>> findByHalves(Twinlog db, List<String> names) {
        if (names.size() == 1) {
            return CompletableFuture.completedFuture(List.of(User.NOBODY));
        }
        int half = names.size() / 2;
        return find(db, names.subList(0, half))
                .thenCombine(
                        find(db, names.subList(half, names.size())),
                        (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList());
    }

    private static boolean is(Throwable error, ErrorCode code) {
        return TwinlogException.unwrap(error) instanceof TwinlogException failure && failure.code() == code;
    }

    private User read(Row row) {
        if (row.isNull("enabled") || !row.getBoolean("enabled")) {
            return User.NOBODY;
        }
        List<String> hashes = items(row, "keyHash");
        List<PasswordHash> passwords = hashes.stream()
                .flatMap(text -> PasswordHash.parse(text).stream())
                .limit(MOST_PASSWORDS)
                .toList();
        if (passwords.size() < hashes.size()) {
            warnings.accept("The keyHash of " + Failure.quote(row.getString("name")) + " in " + table
                    + " has an entry that is ignored, since it is no hash of a known form or comes after the first "
                    + MOST_PASSWORDS);
        }
        boolean hasPatterns = row.table().definition().columns().stream()
                .anyMatch(column -> column.name().equals(CLIENT_IDS));
        return new User(
                passwords,
                Set.copyOf(items(row, "roles")),
                hasPatterns
                        ? items(row, CLIENT_IDS).stream()
                                .map(ClientIdPattern::parse)
                                .toList()
                        : List.of());
    }

    private static List<String> items(Row row, String column) {
        return Arrays.stream((row.isNull(column) ? "" : row.getString(column)).split(",", -1))
                .map(String::strip)
                .filter(item -> !item.isEmpty())
                .toList();
    }
}
