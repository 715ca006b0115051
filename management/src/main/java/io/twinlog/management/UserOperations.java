package io.twinlog.management;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Policies.TopicList;
import io.twinlog.broker.Rows;
import io.twinlog.broker.Users;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Transaction;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Input;
import io.twinlog.server.services.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations on users. None gives a hash. */
public final class UserOperations {
    public record User(
            String name,
            boolean enabled,
            List<String> roles,
            @Nullable String tenant,
            List<String> clientIds) {
        static User of(Row row) {
            String tenant = Users.tenantIn(row);
            return new User(
                    row.getString("name"),
                    !Users.isDisabled(row),
                    Rows.items(row, "roles"),
                    "".equals(tenant) ? null : tenant,
                    Rows.items(row, "clientIds"));
        }
    }

    public record Page(List<User> items, @Nullable String next) implements Listing<User> {}

    /** @param password null unless it was generated */
    public record Saved(
            long epoch, String version, @Nullable String password) {}

    public static final Operation<Page> LIST = Endpoint.of("list users", "GET /v1/users")
            .query("tenant", "role", "prefix")
            .listing(Page.class, UserOperations::list);
    public static final Operation<User> SHOW =
            Endpoint.of("show user", "GET /v1/users/{name}").reading(User.class, scope -> User.of(read(scope)));
    public static final Operation<Saved> ADD = Endpoint.of("add user", "POST /v1/users")
            .body("name", "password", "passwordBase64", "generate", "rounds", "roles", "tenant", "clientIds", "enabled")
            .changing(Saved.class, UserOperations::add);
    public static final Operation<Done> CHANGE = Endpoint.of("change user", "PATCH /v1/users/{name}")
            .body("roles", "tenant", "clientIds", "enabled")
            .changing(Done.class, UserOperations::change);
    public static final Operation<Saved> SET_PASSWORD = Endpoint.of("set password", "PUT /v1/users/{name}/password")
            .body("password", "passwordBase64", "generate", "rounds", "keepOld")
            .changing(Saved.class, UserOperations::setPassword);
    public static final Operation<User> CHECK = Endpoint.of("check password", "POST /v1/users/{name}/check")
            .body("password", "passwordBase64")
            .reading(User.class, UserOperations::check);
    public static final Operation<Done> REMOVE =
            Endpoint.of("remove user", "DELETE /v1/users/{name}").changing(Done.class, UserOperations::remove);

    static final List<Operation<?>> ALL = List.of(LIST, SHOW, ADD, CHANGE, SET_PASSWORD, CHECK, REMOVE);

    private UserOperations() {}

    /** What a request says of a user, beside its name and password. Null leaves a list as it is. */
    private record Profile(
            @Nullable List<String> roles, @Nullable List<String> clientIds, Columns columns) {
        static Profile in(Scope scope) {
            Input given = scope.arguments();
            List<String> roles = Names.itemsIn(given, "roles", "a role");
            List<String> clientIds = Names.itemsIn(given, "clientIds", "a pattern of client IDs");
            Columns columns = roles == null ? Columns.NONE : with("roles", String.join(",", roles));
            columns = clientIds == null ? columns : columns.and("clientIds", String.join(",", clientIds));
            Input enabled = given.optional("enabled");
            columns = enabled == null ? columns : columns.and("enabled", enabled.bool());
            Input tenant = given.optional("tenant");
            if (tenant != null) {
                String name = tenant.node().isNull() ? "" : tenant.text();
                if (!scope.sees(name)) {
                    throw scope.forbidden("the tenant of a user");
                }
                columns = columns.and("tenant", name.isEmpty() ? Value.NULL : Value.of(Names.check(name, "a tenant")));
            }
            return new Profile(roles, clientIds, columns);
        }

        /** To take one away can give more too: a role may bring a denial, and a user with no pattern has any free ID. */
        void requireWithin(Allowance allowance, List<String> formerRoles, List<String> formerClientIds) {
            allowance.requireRoles(changed(formerRoles, roles));
            allowance.requireClientIds(changed(formerClientIds, clientIds));
        }

        private static List<String> changed(List<String> former, @Nullable List<String> next) {
            return next == null
                    ? List.of()
                    : Stream.concat(next.stream(), former.stream())
                            .filter(item -> former.contains(item) != next.contains(item))
                            .toList();
        }
    }

    private static Page list(Scope scope) {
        String tenant = scope.askedTenant();
        String role = scope.textOrNull("role");
        String prefix = Objects.requireNonNullElse(scope.textOrNull("prefix"), "");
        Scan all = Scan.of(scope.users().table()).startsWith(with("name", prefix));
        String own = scope.tenant();
        Pages.Found found = Pages.read(
                scope,
                own == null ? all : all.where(with("tenant", own)),
                Storage.DISK,
                _ -> row -> (tenant == null || tenant.equals(Users.tenantIn(row)))
                        && (role == null || Rows.items(row, "roles").contains(role)));
        return new Page(found.map(User::of), found.next());
    }

    private static Row read(Scope scope) {
        String name = scope.text("name");
        return scope.visibleUser(name, scope.db().reads().get(scope.users().table(), with("name", name)));
    }

    private static Saved add(Scope scope) {
        String name = Names.check(scope.text("name"), "a user's name");
        Profile profile = Profile.in(scope);
        Password password = new Password(scope);
        Columns user = with("name", name).and("keyHash", password.newHash()).and(profile.columns);
        Columns placed = user.values().containsKey("tenant") || scope.tenant() == null
                ? user
                : user.and("tenant", Rows.valueOf(scope.tenant()));
        Columns row = placed.values().containsKey("enabled") ? placed : placed.and("enabled", true);
        String table = upToDateTable(scope);
        Version version = scope.change(tx -> {
            Optional<Allowance> bounds = Allowance.of(scope, tx);
            bounds.ifPresent(allowance -> {
                allowance.requireName(name);
                profile.requireWithin(allowance, List.of(), List.of());
                requireNoInheritance(scope, tx, name, allowance);
            });
            if (tx.getForUpdate(table, with("name", name)).isPresent()) {
                throw ErrorCode.ROW_EXISTS.failure(
                        "the user " + Failure.quote(name) + " exists; see users change and users password");
            }
            bounds.ifPresent(allowance -> requireNoOpenTopics(scope, tx, name, allowance));
            tx.insert(table, row);
        });
        return new Saved(version.epoch(), version.toString(), password.generated());
    }

    /** Permissions outlast their user, which may have been another tenant's. */
    private static void requireNoInheritance(Scope scope, Transaction tx, String name, Allowance allowance) {
        if (!topicsOf(scope, tx, name).stream().allMatch(allowance::covers)) {
            throw ErrorCode.ROW_EXISTS.failure("the name " + Failure.quote(name)
                    + " is taken, since it has permissions beyond the tenant's topics");
        }
    }

    /** Those that are allowed to it by name. */
    private static List<String> topicsOf(Scope scope, Transaction tx, String name) {
        return tx
                .get(
                        scope.policies().table(),
                        with("subject", Subject.user(name).key()))
                .stream()
                .flatMap(policy ->
                        Stream.of(TopicList.PUBLISH, TopicList.SUBSCRIBE).flatMap(list -> list.in(policy).stream()))
                .toList();
    }

    /** Whoever sets a user's password, or enables it, can have all that it has. So a tenant must be able to give all of that. */
    private static void requireAllIsWithin(Scope scope, Transaction tx, User user, Allowance allowance) {
        allowance.requireRoles(user.roles);
        allowance.requireClientIds(user.clientIds);
        allowance.requireTopics(topicsOf(scope, tx, user.name));
        requireNoOpenTopics(scope, tx, user.name, allowance);
    }

    private static void requireNoOpenTopics(Scope scope, Transaction tx, String name, Allowance allowance) {
        if (!allowance.covers("#") && scope.policies().isOpenTo(tx, Subject.user(name))) {
            throw scope.forbidden("a user with every topic, which all have until the cluster's first permission."
                    + " An operator can give that with: twinlog permissions allow TOPIC --all."
                    + " Or let the tenant give every topic, with: twinlog tenants set --topics '#' TENANT");
        }
    }

    /** One of an earlier release lacks some columns. */
    private static String upToDateTable(Scope scope) {
        Users users = scope.users();
        if (!users.isUpToDateIn(scope.db().tables().schema())) {
            scope.makingTables(() -> users.create(scope.db()).join());
        }
        return users.table();
    }

    private static Done change(Scope scope) {
        Profile profile = Profile.in(scope);
        if (profile.columns.values().isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure("give roles, a tenant, client IDs or enabled");
        }
        boolean onlySwitches = profile.columns.values().keySet().stream().allMatch("enabled"::equals);
        String table = onlySwitches ? scope.users().table() : upToDateTable(scope);
        return Done.at(withUser(scope, (tx, row) -> {
            User former = User.of(row);
            Allowance.of(scope, tx).ifPresent(allowance -> {
                profile.requireWithin(allowance, former.roles, former.clientIds);
                if (!former.enabled && scope.arguments().optional("enabled", Input::bool, false)) {
                    requireAllIsWithin(scope, tx, former, allowance);
                }
            });
            tx.update(table, row.key().and(profile.columns));
        }));
    }

    private static Saved setPassword(Scope scope) {
        Password password = new Password(scope);
        boolean keepsOld = scope.arguments().optional("keepOld", Input::bool, false);
        // Slow hashes are checked before the row is locked.
        Map<String, Boolean> isSame = new HashMap<>();
        Rows.items(read(scope), "keyHash").forEach(hash -> isSame.put(hash, password.mayKeep(hash)));
        String fresh = password.newHash();
        Version version = withUser(scope, (tx, row) -> {
            Allowance.of(scope, tx).ifPresent(allowance -> requireAllIsWithin(scope, tx, User.of(row), allowance));
            List<String> old = Rows.items(row, "keyHash");
            // A hash that stays as it is costs the connected devices no second check.
            List<String> same = old.stream()
                    .filter(hash -> isSame.computeIfAbsent(hash, password::mayKeep))
                    .toList();
            List<String> hashes = Stream.concat(
                            (keepsOld ? old : same).stream(), same.isEmpty() ? Stream.of(fresh) : Stream.empty())
                    .toList();
            Failure.checkLimit(hashes.size(), Users.MOST_PASSWORDS, "passwords of a user");
            tx.update(scope.users().table(), row.key().and("keyHash", String.join(",", hashes)));
        });
        return new Saved(version.epoch(), version.toString(), password.generated());
    }

    private static User check(Scope scope) {
        Password password = new Password(scope);
        Row row = read(scope);
        if (Rows.items(row, "keyHash").stream().noneMatch(password::isAcceptedBy)) {
            throw ErrorCode.CONDITION_FAILED.failure("the password is wrong");
        } else if (Users.isDisabled(row)) {
            throw ErrorCode.CONDITION_FAILED.failure("the password is right, but the user is disabled");
        }
        return User.of(row);
    }

    private static Done remove(Scope scope) {
        return Done.at(withUser(scope, (tx, row) -> tx.delete(scope.users().table(), row.key())));
    }

    /** Runs in one transaction with a read of the user's row. */
    private static Version withUser(Scope scope, BiConsumer<Transaction, Row> change) {
        String name = scope.text("name");
        return scope.change(tx -> change.accept(
                tx, scope.visibleUser(name, tx.getForUpdate(scope.users().table(), with("name", name)))));
    }
}
