package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.not;
import static io.twinlog.client.Terms.value;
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
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.Wire;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The disk table of users. */
public final class Users {
    /** A wrong password is checked against each of them. */
    public static final int MOST_PASSWORDS = 16;

    private static final int MOST_GUESSES = 8;

    /** Any text of this length fits a key. */
    private static final int LONGEST_GROUP = 2000;

    static final String CLIENT_IDS = "clientIds";

    private static final String TENANT = "tenant";

    private final String table;
    private final Policies policies;
    private final Consumer<String> warnings;
    /** So that a group's users share one copy. */
    private final LoadingCache<Row, Policy> groupPolicies;

    private final AtomicReference<Version> latestRead = new AtomicReference<>(Version.ZERO);
    private final Map<Size, Query> queries = new ConcurrentHashMap<>();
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

    /** The patterns and the tenant are added columns, so that the definition without them still fits. A table that lacks them has none.
     * It gets {@linkplain StampProofs stamps} from feature level 8. */
    public CompletableFuture<Boolean> create(Twinlog db) {
        TableDefinition definition = diskTable(table)
                .key("name", STRING)
                .column("keyHash", STRING)
                .column("enabled", BOOL)
                .column("roles", STRING)
                .build();
        return db.tables()
                .createAsync(definition)
                .thenCompose(created -> BrokerTables.addColumns(
                                db,
                                table,
                                TableChange.NONE.add(CLIENT_IDS, STRING).add(TENANT, STRING))
                        .thenCompose(added -> addStamps(db))
                        .exceptionallyCompose(error -> falseIf(error, ErrorCode.FORBIDDEN)));
    }

    private static CompletableFuture<Boolean> falseIf(Throwable error, ErrorCode code) {
        return Rows.is(error, code) ? CompletableFuture.completedFuture(false) : CompletableFuture.failedFuture(error);
    }

    /** The client may have learned its version from the other site, so a primary below that level can still refuse. */
    private CompletableFuture<Boolean> addStamps(Twinlog db) {
        return db.tables()
                .schemaAsync()
                .thenCompose(schema -> db.protocolVersion() < Wire.RELEASE_0_9_VERSION
                                || schema.find(table).filter(Table::hasStamps).isPresent()
                        ? CompletableFuture.completedFuture(true)
                        : db.tables().changeAsync(table, TableChange.STAMPS).thenApply(added -> true))
                .exceptionallyCompose(error -> falseIf(error, ErrorCode.BAD_REQUEST));
    }

    /** Whether the table has every column that callers can name. */
    public boolean isUpToDateIn(Schema schema) {
        return schema.find(table)
                .filter(found -> found.definition()
                        .columns()
                        .containsAll(List.of(new Column(CLIENT_IDS, STRING), new Column(TENANT, STRING))))
                .isPresent();
    }

    public static @Nullable String tenantIn(Row user) {
        return Rows.text(user, TENANT);
    }

    public static boolean isDisabled(Row user) {
        return user.isNull("enabled") || !user.getBoolean("enabled");
    }

    /** No user that it has given is of a later version. */
    Version latestRead() {
        return Objects.requireNonNull(latestRead.get());
    }

    /** The versions of another cluster say nothing about this one's. */
    void forgetReads() {
        latestRead.set(Version.ZERO);
    }

    /** One user for each name, with every change that was acknowledged before this call. */
    CompletableFuture<List<User>> find(Twinlog db, List<String> names) {
        return names.stream().allMatch(Rows::isWellFormed)
                ? find(db, names, likelyGroups).exceptionallyCompose(error -> findAfter(error, db, names))
                : findByHalves(db, names);
    }

    /**
     * A user is read in one transaction with all its policies, or a permission that moves between two could seem to be in
     * neither. So its groups are guessed, and it is read again if the guess was short.
     */
    private CompletableFuture<List<User>> find(Twinlog db, List<String> names, Set<Subject> groups) {
        return CompletableFuture.completedFuture(names)
                .thenCompose(all -> new Batch(all, groups).read(db))
                .thenCompose(batch -> {
                    if (groups.containsAll(batch.needed)) {
                        return CompletableFuture.completedFuture(batch.users);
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
        if (Rows.is(error, ErrorCode.NO_SUCH_TABLE)
                && String.valueOf(error.getMessage()).contains(table)) {
            warnings.accept("The table " + table
                    + " is missing, so every device is closed or refused. Restore it from a backup");
            return CompletableFuture.completedFuture(Collections.nCopies(names.size(), User.NO_TABLE));
        }
        return CompletableFuture.failedFuture(error);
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

    private record Size(int users, int groups) {}

    /** Its arguments are the subject of each group, and then the name and the subject of each user, or two nulls. */
    private final class Query {
        final List<RowStep> groups = new ArrayList<>();
        final List<RowStep> rows = new ArrayList<>();
        final List<RowStep> ownPolicies = new ArrayList<>();
        final Prepared program;

        Query(Size size, Function<Program, Prepared> prepare) {
            Steps steps = new Steps();
            for (int i = 0; i < size.users; i++) {
                int name = size.groups + 2 * i;
                steps.when(not(equal(arg(name), value(Value.NULL))), () -> {
                    rows.add(steps.get(table, with("name", arg(name))));
                    ownPolicies.add(steps.get(policies.table(), with("subject", arg(name + 1))));
                });
            }
            // They come last, so that an error names the table of users if both are gone.
            for (int i = 0; i < size.groups; i++) {
                groups.add(steps.get(policies.table(), with("subject", arg(i))));
            }
            program = prepare.apply(steps.toProgram());
        }
    }

    /** The columns that many users have in common, as they are written. */
    private record Profile(
            @Nullable String roles,
            @Nullable String tenant,
            @Nullable String clientIds) {}

    /** One read of some users, their own policies, and those of some groups. */
    private final class Batch {
        final List<User> users = new ArrayList<>();
        /** The groups that the users have turned out to be in. */
        final Set<Subject> needed = new LinkedHashSet<>();

        private final List<String> names;
        private final List<Subject> groups;
        private final Map<Subject, Policy> shared = new HashMap<>();
        /** Each lacks only passwords and a policy of its own. Its users share its objects. */
        private final Map<Profile, User> profiles = new HashMap<>();

        Batch(List<String> names, Set<Subject> guess) {
            this.names = names;
            this.groups = List.copyOf(guess);
        }

        CompletableFuture<Batch> read(Twinlog db) {
            Size size = new Size(Integer.highestOneBit(2 * names.size() - 1), groups.size());
            Query query = groups.size() <= MOST_GUESSES
                    ? queries.computeIfAbsent(size, first -> new Query(size, Prepared::of))
                    : new Query(size, Prepared::once);
            Arguments arguments = new Arguments();
            groups.forEach(group -> arguments.add(group.key()));
            names.forEach(name -> arguments.add(name).add(Subject.user(name).key()));
            for (int i = names.size(); i < size.users; i++) {
                arguments.add(Value.NULL).add(Value.NULL);
            }
            return db.reads().runAsync(query.program, arguments).thenApply(result -> take(query, result));
        }

        private Batch take(Query query, Result result) {
            latestRead.accumulateAndGet(result.version(), BinaryOperator.maxBy(Version::compareTo));
            for (int i = 0; i < groups.size(); i++) {
                Subject group = groups.get(i);
                result.row(query.groups.get(i)).ifPresent(row -> shared.put(group, groupPolicies.get(row)));
            }
            for (int i = 0; i < names.size(); i++) {
                String name = names.get(i);
                Policy own = policies.read(result.row(query.ownPolicies.get(i)));
                users.add(result.row(query.rows.get(i))
                        .map(row -> userIn(row, name, own))
                        .orElse(User.MISSING));
            }
            return this;
        }

        /** It fails if a column is gone, which then counts as an outage. */
        private User userIn(Row row, String name, Policy own) {
            if (isDisabled(row)) {
                return User.DISABLED;
            }
            User alike = profiles.computeIfAbsent(
                    new Profile(Rows.requiredText(row, "roles"), tenantIn(row), Rows.text(row, CLIENT_IDS)),
                    this::parse);
            if (alike.state() != User.State.ENABLED) {
                warnings.accept("The user " + Failure.quote(name)
                        + " is refused, since a role or its tenant has too long a name");
                return alike;
            }
            return alike.with(name, passwordsIn(row), own, row.table().stampOf(row.stored()));
        }

        private User parse(Profile profile) {
            User user = new User(
                    User.State.ENABLED,
                    List.of(),
                    Set.copyOf(Rows.items(profile.roles)),
                    "".equals(profile.tenant) ? null : profile.tenant,
                    Rows.items(profile.clientIds).stream()
                            .map(ClientIdPattern::parse)
                            .toList(),
                    Map.of(),
                    0);
            List<Subject> own = user.groups();
            if (own.stream().anyMatch(group -> group.key().length() > LONGEST_GROUP)) {
                return User.DISABLED;
            }
            needed.addAll(own);
            return user.with(shared);
        }
    }

    private List<PasswordHash> passwordsIn(Row row) {
        List<String> hashes = Rows.items(Rows.requiredText(row, "keyHash"));
        List<PasswordHash> passwords = new ArrayList<>(1);
        for (int i = 0; i < hashes.size() && passwords.size() < MOST_PASSWORDS; i++) {
            PasswordHash.parse(hashes.get(i)).ifPresent(passwords::add);
        }
        if (passwords.size() < hashes.size()) {
            warnings.accept("The keyHash of " + Failure.quote(row.getString("name")) + " in " + table
                    + " has an entry that is ignored, since it is no hash of a known form or comes after the first "
                    + MOST_PASSWORDS);
        }
        return List.copyOf(passwords);
    }
}
