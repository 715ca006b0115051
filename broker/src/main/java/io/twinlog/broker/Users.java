package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.STRING;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Policy;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The disk table of users. */
public final class Users {
    /** A wrong password is checked against each of them. */
    public static final int MOST_PASSWORDS = 16;

    private static final int MOST_GUESSES = 8;

    /** Any text of this length fits a key. */
    private static final int LONGEST_GROUP = 2000;

    private static final String CLIENT_IDS = "clientIds";

    private static final String TENANT = "tenant";

    private final String table;
    private final Policies policies;
    private final Consumer<String> warnings;
    /** So that a group's users share one copy. */
    private final LoadingCache<Row, Policy> groupPolicies;

    private final AtomicReference<Version> latestRead = new AtomicReference<>(Version.ZERO);
    private volatile Set<Subject> likelyGroups = Set.of(Subject.ALL);

    /** @param tables what the tables' names start with */
    public Users(String tables, Consumer<String> warnings) {
        this.table = tables + "_users";
        this.policies = new Policies(tables, warnings);
        this.warnings = warnings;
        this.groupPolicies = Caffeine.newBuilder().weakValues().build(row -> policies.read(Optional.of(row)));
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

    /** No user that it has given is of a later version. */
    Version latestRead() {
        return Objects.requireNonNull(latestRead.get());
    }

    /** One user for each name, with every change that was acknowledged before this call. */
    CompletableFuture<List<User>> find(Twinlog db, List<String> names) {
        return names.stream().allMatch(StandardCharsets.UTF_8.newEncoder()::canEncode)
                ? find(db, names, likelyGroups).exceptionallyCompose(error -> findAfter(error, db, names))
                : findByHalves(db, names);
    }

    /**
     * A user is read in one transaction with all its policies, or a permission that moves between two could seem to be in
     * neither. So its groups are guessed, and it is read again if the guess was short.
     */
    private CompletableFuture<List<User>> find(Twinlog db, List<String> names, Set<Subject> groups) {
        Batch batch = new Batch(names, groups);
        return CompletableFuture.completedFuture(batch.steps)
                .thenCompose(all -> db.reads().runAsync(Prepared.once(all.toProgram()), Arguments.none()))
                .thenCompose(result -> {
                    latestRead.accumulateAndGet(result.version(), BinaryOperator.maxBy(Version::compareTo));
                    List<User> users = batch.usersIn(result);
                    if (groups.containsAll(batch.needed)) {
                        return CompletableFuture.completedFuture(users);
                    }
                    likelyGroups = Stream.concat(batch.needed.stream(), likelyGroups.stream())
                            .distinct()
                            .limit(MOST_GUESSES)
                            .collect(Collectors.toCollection(LinkedHashSet::new));
                    return find(db, names, batch.needed);
                });
    }

    private CompletableFuture<List<User>> findAfter(Throwable error, Twinlog db, List<String> names) {
        if (Rows.is(error, ErrorCode.TOO_LARGE)) {
            return findByHalves(db, names);
        }
        return Rows.is(error, ErrorCode.NO_SUCH_TABLE)
                        && String.valueOf(error.getMessage()).contains(table)
                ? CompletableFuture.completedFuture(Collections.nCopies(names.size(), User.DISABLED))
                : CompletableFuture.failedFuture(error);
    }

    /** A name that no row can have must not fail the others. */
    private CompletableFuture<List<User>> findByHalves(Twinlog db, List<String> names) {
        if (names.size() == 1) {
            return CompletableFuture.completedFuture(List.of(User.DISABLED));
        }
        int half = names.size() / 2;
        return find(db, names.subList(0, half))
                .thenCombine(
                        find(db, names.subList(half, names.size())),
                        (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList());
    }

    /** One read of some users, their own policies, and those of some groups. */
    private final class Batch {
        final Steps steps = new Steps();
        /** The groups that the users have turned out to be in. */
        final Set<Subject> needed = new LinkedHashSet<>();

        private final List<RowStep> rows = new ArrayList<>();
        private final List<RowStep> ownPolicies = new ArrayList<>();
        private final Map<Subject, RowStep> groups = new HashMap<>();

        Batch(List<String> names, Set<Subject> guess) {
            for (String name : names) {
                rows.add(steps.get(table, with("name", name)));
                ownPolicies.add(policies.get(steps, Subject.user(name)));
            }
            guess.forEach(group -> groups.put(group, policies.get(steps, group)));
        }

        List<User> usersIn(Result result) {
            Map<Subject, Policy> shared = new HashMap<>();
            groups.forEach((group, get) -> result.row(get).ifPresent(row -> shared.put(group, groupPolicies.get(row))));
            List<User> users = new ArrayList<>();
            for (int i = 0; i < rows.size(); i++) {
                Policy own = policies.read(result.row(ownPolicies.get(i)));
                User user = result.row(rows.get(i))
                        .map(row -> read(row, own).with(shared))
                        .orElse(User.MISSING);
                needed.addAll(user.groups());
                users.add(user);
            }
            return users;
        }
    }

    private User read(Row row, Policy own) {
        if (row.isNull("enabled") || !row.getBoolean("enabled")) {
            return User.DISABLED;
        }
        Set<String> roles = Set.copyOf(items(row, "roles"));
        String tenant = Optional.ofNullable(Rows.text(row, TENANT))
                .filter(name -> !name.isEmpty())
                .orElse(null);
        for (Subject group : User.groupsOf(roles, tenant)) {
            if (group.key().length() > LONGEST_GROUP) {
                warnings.accept("The user " + Failure.quote(row.getString("name"))
                        + " is refused, since a role or its tenant has too long a name");
                return User.DISABLED;
            }
        }
        List<ClientIdPattern> clientIds = Rows.items(Rows.text(row, CLIENT_IDS)).stream()
                .map(ClientIdPattern::parse)
                .toList();
        return new User(
                User.State.ENABLED,
                passwordsIn(row),
                roles,
                tenant,
                clientIds,
                own.equals(Policy.NONE) ? Map.of() : Map.of(Subject.user(row.getString("name")), own));
    }

    private List<PasswordHash> passwordsIn(Row row) {
        List<String> hashes = items(row, "keyHash");
        List<PasswordHash> passwords = new ArrayList<>(1);
        for (int i = 0; i < hashes.size() && passwords.size() < MOST_PASSWORDS; i++) {
            PasswordHash.parse(hashes.get(i)).ifPresent(passwords::add);
        }
        if (passwords.size() < hashes.size()) {
            warnings.accept("The keyHash of " + Failure.quote(row.getString("name")) + " in " + table
                    + " has an entry that is ignored, since it is no hash of a known form or comes after the first "
                    + MOST_PASSWORDS);
        }
        return passwords;
    }

    /** It fails if the column is gone, which then counts as an outage. */
    private static List<String> items(Row row, String column) {
        return Rows.items(row.isNull(column) ? null : row.getString(column));
    }
}
