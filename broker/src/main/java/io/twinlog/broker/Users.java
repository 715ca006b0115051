package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Policy;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The disk table of users. */
public final class Users {
    /** A wrong password is checked against each of them. */
    public static final int MOST_PASSWORDS = 16;

    private static final String CLIENT_IDS = "clientIds";

    private static final String TENANT = "tenant";

    private final String table;
    private final Policies policies;
    private final Consumer<String> warnings;

    /** @param tables what the tables' names start with */
    public Users(String tables, Consumer<String> warnings) {
        this.table = tables + "_users";
        this.policies = new Policies(tables, warnings);
        this.warnings = warnings;
    }

    public String table() {
        return table;
    }

    /** The patterns and the tenant are added columns, so that the definition without them still fits. A table that lacks them has none. */
    public CompletableFuture<Boolean> create(Twinlog db) {
        TableDefinition definition = diskTable(table)
                .key("name", STRING)
                .column("keyHash", STRING)
                .column("enabled", BOOL)
                .column("roles", STRING)
                .build();
        return db.tables()
                .createAsync(definition)
                .thenCompose(created -> db.tables()
                        .changeAsync(
                                table, TableChange.NONE.add(CLIENT_IDS, STRING).add(TENANT, STRING))
                        .thenApply(added -> true)
                        .exceptionallyCompose(error -> Rows.is(error, ErrorCode.FORBIDDEN)
                                ? CompletableFuture.completedFuture(false)
                                : CompletableFuture.failedFuture(error)));
    }

    /** One user for each name, with every change that was acknowledged before this call. */
    CompletableFuture<List<User>> find(Twinlog db, List<String> names) {
        return Rows.find(db, names, this::get, User.MISSING)
                .exceptionallyCompose(error -> lacksOwnTable(error)
                        ? CompletableFuture.completedFuture(Collections.nCopies(names.size(), User.DISABLED))
                        : CompletableFuture.failedFuture(error));
    }

    private boolean lacksOwnTable(Throwable error) {
        return Rows.is(error, ErrorCode.NO_SUCH_TABLE)
                && String.valueOf(error.getMessage()).contains(table);
    }

    private Function<Result, User> get(Steps steps, String name) {
        RowStep get = steps.get(table, with("name", name));
        Function<Result, Policy> policy = policies.get(steps, Subject.user(name));
        return result ->
                result.row(get).map(row -> read(row, policy.apply(result))).orElse(User.MISSING);
    }

    private User read(Row row, Policy policy) {
        if (row.isNull("enabled") || !row.getBoolean("enabled")) {
            return User.DISABLED;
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
        String tenant = Rows.text(row, TENANT);
        return new User(
                User.State.ENABLED,
                passwords,
                Set.copyOf(items(row, "roles")),
                tenant == null || tenant.isEmpty() ? null : tenant,
                Rows.items(Rows.text(row, CLIENT_IDS)).stream()
                        .map(ClientIdPattern::parse)
                        .toList(),
                policy);
    }

    /** It fails if the column is gone, which then counts as an outage. */
    private static List<String> items(Row row, String column) {
        return Rows.items(row.isNull(column) ? null : row.getString(column));
    }
}
