package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.all;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Rights;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The disk table of the user that last logged in with each client ID, for a broker that tells of logins but not of sessions. Any
 * session that the ID has there may have that user's subscriptions.
 */
public final class LastUsers {
    public record Last(String user, PastTopics topics) {
        /** Marks a session that was found with no record. No user has the empty name. */
        static final Last UNKNOWN = new Last("", PastTopics.ALL);

        public boolean isUnknown() {
            return user.isEmpty();
        }
    }

    /** @param topics those that the user may subscribe to with this client ID */
    public record Use(String client, String vhost, String user, Rights.Topics topics) {
        Columns key() {
            return keyOf(client, vhost);
        }

        Last after(@Nullable Last last) {
            return new Last(user, last == null ? PastTopics.of(topics) : last.topics.and(topics));
        }
    }

    private static final CompletableFuture<Boolean> YES = CompletableFuture.completedFuture(true);

    /** Clients may make up a new ID each time, so the rows cannot stay for ever. */
    private static final Duration KEPT = Duration.ofDays(91);

    /** For a session whose device is away. */
    private static final long RENEWED_AFTER_DAYS = 7;

    /** The column of the user has the first name until {@link #refuseOlderAgents}, and then the second. */
    private static final String USER = "user";

    private static final String OWNER = "owner";

    private final Broker broker;
    private final TableDefinition table;
    private final Set<Use> unwritten = ConcurrentHashMap.newKeySet();

    public LastUsers(Broker broker) {
        this.broker = broker;
        this.table = definition(broker.tables());
    }

    private static TableDefinition definition(String tables) {
        return diskTable(tables + "_last_users")
                .key("client", STRING)
                .key("vhost", STRING)
                .column(USER, STRING)
                .column("day", INT64)
                .column("topics", STRING)
                .build();
    }

    /** One that exists may have been changed by {@link #refuseOlderAgents}, and so no longer fit the definition. */
    static CompletableFuture<?> createTable(Twinlog db, String tables) {
        TableDefinition table = definition(tables);
        return db.tables()
                .schemaAsync()
                .thenCompose(schema -> schema.find(table.name()).isPresent()
                        ? YES
                        : db.tables().createAsync(table).thenApply(made -> true));
    }

    /** Agents before {@linkplain BrokerVersions version} 8 know only the first name, and refuse an ID that they cannot record. It blocks. */
    static void refuseOlderAgents(Twinlog db, String tables) {
        Table table = db.tables().schema().find(definition(tables).name()).orElseThrow();
        if (userColumnOf(table).equals(USER)) {
            db.tables().change(table.name(), TableChange.NONE.rename(USER, OWNER));
        }
    }

    private static String userColumnOf(Table table) {
        return table.definition().columns().contains(new Column(OWNER, STRING)) ? OWNER : USER;
    }

    /**
     * Makes a user the ID's last one, and says whether it is.
     *
     * @param mayFollow whether it may have the ID after this other user, or with no record
     */
    public CompletableFuture<Boolean> claim(Use use, Function<@Nullable Last, CompletableFuture<Boolean>> mayFollow) {
        Twinlog db = broker.db();
        return withTable(db, () -> claim(db, use, mayFollow));
    }

    private <T> CompletableFuture<T> withTable(Twinlog db, Supplier<CompletableFuture<T>> call) {
        return call.get()
                .exceptionallyCompose(error -> Rows.is(error, ErrorCode.NO_SUCH_TABLE)
                        ? db.tables()
                                .createAsync(table)
                                .exceptionallyCompose(
                                        refusal -> CompletableFuture.failedFuture(broker.withAdvice(refusal)))
                                .thenCompose(made -> call.get())
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<Boolean> claim(
            Twinlog db, Use use, Function<@Nullable Last, CompletableFuture<Boolean>> mayFollow) {
        return db.reads().getAsync(table.name(), use.key()).thenCompose(row -> {
            Last last = lastIn(row);
            Last next = use.after(last);
            if (next.equals(last)) {
                if (age(row.orElseThrow()) != 0) {
                    var unusedRenewal = replace(db, use.key(), row, next);
                }
                return YES;
            }
            return (last != null && last.user.equals(use.user) ? YES : mayFollow.apply(last))
                    .thenCompose(may -> !may
                            ? CompletableFuture.completedFuture(false)
                            : replace(db, use.key(), row, next)
                                    .thenCompose(replaced -> replaced ? YES : claim(db, use, mayFollow)));
        });
    }

    /**
     * Gives the user of an ID that a broker has queues for.
     *
     * @param isLasting whether they are a stored session. Then its record stays, and a missing one is marked as of an unknown user
     */
    public CompletableFuture<Optional<String>> keep(String client, String vhost, boolean isLasting) {
        Twinlog db = broker.db();
        Columns key = keyOf(client, vhost);
        return withTable(db, () -> db.reads().getAsync(table.name(), key)).thenCompose(row -> {
            Last last = Objects.requireNonNullElse(lastIn(row), Last.UNKNOWN);
            boolean isDue = isLasting && (row.isEmpty() || Math.abs(age(row.get())) >= RENEWED_AFTER_DAYS);
            return (isDue ? replace(db, key, row, last) : YES)
                    .thenApply(written -> Optional.of(last.user).filter(user -> !last.isUnknown()));
        });
    }

    /** The ID's last user and those before it, each of which may still have a connection with it to some broker. */
    public CompletableFuture<Set<String>> recentUsersOf(String client, String vhost) {
        Twinlog db = broker.db();
        Set<String> users = ConcurrentHashMap.newKeySet();
        Scan ofTheId = Scan.of(table.name()).prefix(with("client", asKey(client)));
        return withTable(
                        db,
                        () -> Rows.list(db, ofTheId, row -> {
                            Last last = lastIn(Optional.of(row));
                            if (last != null
                                    && !last.isUnknown()
                                    && List.of(asKey(vhost), formerKey(asKey(vhost), last.user))
                                            .contains(row.getString("vhost"))) {
                                users.add(last.user);
                            }
                        }))
                .thenApply(listed -> users);
    }

    /** In place of the virtual host, for the row of a user that another has followed. */
    private static String formerKey(String vhost, String user) {
        return vhost + " formerly " + PasswordHash.fingerprint(user.getBytes(UTF_8));
    }

    /** All that a session of the ID may have subscribed to. */
    public CompletableFuture<PastTopics> topicsOf(String client, String vhost) {
        Twinlog db = broker.db();
        return withTable(db, () -> db.reads().getAsync(table.name(), keyOf(client, vhost)))
                .thenApply(row -> Objects.requireNonNullElse(lastIn(row), Last.UNKNOWN).topics);
    }

    /** Adds the topics that a user has as it subscribes, which it may have got since its login. It does not wait, and outlasts an outage. */
    public void noteSubscription(Use use) {
        if (unwritten.add(use)) {
            addTopics(use, 0);
        }
    }

    private void addTopics(Use use, int failures) {
        Twinlog db = broker.db();
        var unused = db.reads()
                .getAsync(table.name(), use.key())
                .thenCompose(row -> {
                    Last last = lastIn(row);
                    Last next = new Last(last == null ? use.user : last.user, use.after(last).topics);
                    return next.equals(last) ? YES : replace(db, use.key(), row, next);
                })
                .whenComplete((isWritten, error) -> {
                    if (error == null ? isWritten : db.isClosed() || Rows.is(error, ErrorCode.NO_SUCH_TABLE)) {
                        unwritten.remove(use);
                    } else {
                        db.threads().backOff(failures, () -> addTopics(use, failures + 1));
                    }
                });
    }

    /** False if another write came first. */
    private CompletableFuture<Boolean> replace(Twinlog db, Columns key, Optional<Row> read, Last next) {
        String user = db.tables()
                .lastKnownSchema()
                .find(table.name())
                .map(LastUsers::userColumnOf)
                .orElse(USER);
        Steps steps = new Steps();
        RowStep found = steps.get(table.name(), key);
        steps.when(
                all(
                        equal(found.column(user), value(valueIn(read, USER))),
                        equal(found.column("topics"), value(valueIn(read, "topics")))),
                () -> steps.put(
                                table.name(),
                                key.and(user, next.user)
                                        .and("topics", next.topics.text())
                                        .and("day", today()))
                        .ttl(KEPT)
                        .quiet());
        Last last = lastIn(read);
        if (last != null && !last.isUnknown() && !last.user.equals(next.user)) {
            Row row = read.orElseThrow();
            steps.put(
                            table.name(),
                            with("client", row.getString("client"))
                                    .and("vhost", formerKey(row.getString("vhost"), last.user))
                                    .and(user, last.user))
                    .ttl(KEPT)
                    .quiet();
        }
        return db.runAsync(steps)
                .thenApply(result -> Stream.of(USER, "topics")
                        .allMatch(column -> valueIn(result.row(found), column).equals(valueIn(read, column))));
    }

    private static Value valueIn(Optional<Row> row, String column) {
        return row.map(its -> its.value(column.equals(USER) ? userColumnOf(its.table()) : column))
                .orElse(Value.NULL);
    }

    private static @Nullable Last lastIn(Optional<Row> row) {
        return row.filter(its -> Rows.has(its, userColumnOf(its.table())))
                .map(its -> new Last(
                        its.getString(userColumnOf(its.table())),
                        Rows.has(its, "topics") ? new PastTopics(its.getString("topics")) : PastTopics.ALL))
                .orElse(null);
    }

    private static Columns keyOf(String client, String vhost) {
        return with("client", asKey(client)).and("vhost", asKey(vhost));
    }

    /** In days. */
    private long age(Row row) {
        return today() - (Rows.has(row, "day") ? row.getLong("day") : 0);
    }

    private static String asKey(String text) {
        return Rows.fitsAKey(text + text) ? text : PasswordHash.fingerprint(text.getBytes(UTF_8));
    }

    /** It only spaces the renewals. */
    private static long today() {
        return TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis());
    }
}
