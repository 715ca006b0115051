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
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The disk table of the user that last logged in with each client ID, for a broker that tells of logins but not of sessions. Any
 * session that the ID has there may have that user's subscriptions.
 */
public final class LastUsers {
    public record Last(String user, PastTopics topics) {}

    /** @param topics those that the user may subscribe to with this client ID */
    public record Use(String client, String vhost, String user, Rights.Topics topics) {
        Columns key() {
            return with("client", asKey(client)).and("vhost", asKey(vhost));
        }

        Last after(@Nullable Last last) {
            return new Last(user, last == null ? PastTopics.of(topics) : last.topics.and(topics));
        }
    }

    private static final CompletableFuture<Boolean> YES = CompletableFuture.completedFuture(true);

    /** Clients may make up a new ID each time, so the rows cannot stay for ever. */
    private static final Duration KEPT = Duration.ofDays(91);

    private final Broker broker;
    private final TableDefinition table;
    private final Set<Use> unwritten = ConcurrentHashMap.newKeySet();

    public LastUsers(Broker broker) {
        this.broker = broker;
        this.table = definition(broker.tables());
    }

    static TableDefinition definition(String tables) {
        return diskTable(tables + "_last_users")
                .key("client", STRING)
                .key("vhost", STRING)
                .column("user", STRING)
                .column("day", INT64)
                .column("topics", STRING)
                .build();
    }

    /**
     * Makes a user the ID's last one, and says whether it is.
     *
     * @param mayFollow whether it may have a session of this other user
     */
    public CompletableFuture<Boolean> claim(Use use, Function<Last, CompletableFuture<Boolean>> mayFollow) {
        Twinlog db = broker.db();
        return claim(db, use, mayFollow)
                .exceptionallyCompose(error -> Rows.is(error, ErrorCode.NO_SUCH_TABLE)
                        ? db.tables()
                                .createAsync(table)
                                .exceptionallyCompose(
                                        refusal -> CompletableFuture.failedFuture(broker.withAdvice(refusal)))
                                .thenCompose(made -> claim(db, use, mayFollow))
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<Boolean> claim(
            Twinlog db, Use use, Function<Last, CompletableFuture<Boolean>> mayFollow) {
        return db.reads().getAsync(table.name(), use.key()).thenCompose(row -> {
            Last last = lastIn(row);
            Last next = use.after(last);
            if (next.equals(last)) {
                if (!Rows.has(row.orElseThrow(), "day") || row.orElseThrow().getLong("day") != today()) {
                    var unusedRenewal = replace(db, use.key(), row, next);
                }
                return YES;
            }
            return (last == null || last.user.equals(use.user) ? YES : mayFollow.apply(last))
                    .thenCompose(may -> !may
                            ? CompletableFuture.completedFuture(false)
                            : replace(db, use.key(), row, next)
                                    .thenCompose(replaced -> replaced ? YES : claim(db, use, mayFollow)));
        });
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
        Steps steps = new Steps();
        RowStep found = steps.get(table.name(), key);
        steps.when(
                all(
                        equal(found.column("user"), value(valueIn(read, "user"))),
                        equal(found.column("topics"), value(valueIn(read, "topics")))),
                () -> steps.put(
                                table.name(),
                                key.and("user", next.user)
                                        .and("topics", next.topics.text())
                                        .and("day", today()))
                        .ttl(KEPT)
                        .quiet());
        return db.runAsync(steps)
                .thenApply(result -> Stream.of("user", "topics")
                        .allMatch(column -> valueIn(result.row(found), column).equals(valueIn(read, column))));
    }

    private static Value valueIn(Optional<Row> row, String column) {
        return row.map(its -> its.value(column)).orElse(Value.NULL);
    }

    private static @Nullable Last lastIn(Optional<Row> row) {
        return row.filter(its -> Rows.has(its, "user"))
                .map(its -> new Last(
                        its.getString("user"),
                        Rows.has(its, "topics") ? new PastTopics(its.getString("topics")) : PastTopics.ALL))
                .orElse(null);
    }

    private static String asKey(String text) {
        return Rows.fitsAKey(text + text) ? text : PasswordHash.fingerprint(text.getBytes(UTF_8));
    }

    /** It only spaces the renewals. */
    private static long today() {
        return TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis());
    }
}
