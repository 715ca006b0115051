package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TableDefinition;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The disk table of the user that last logged in with each client ID, for a broker that tells of logins but not of sessions. Any
 * session that the ID has there may have that user's subscriptions.
 */
public final class LastUsers {
    /** Clients may make up a new ID each time, so the rows cannot stay for ever. */
    private static final Duration KEPT = Duration.ofDays(91);

    private final Broker broker;
    private final TableDefinition table;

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
                .build();
    }

    /**
     * Makes a user the ID's last one, and says whether it is.
     *
     * @param mayFollow whether it may have a session of this other user
     */
    public CompletableFuture<Boolean> claim(
            String clientId, String vhost, String user, Function<String, CompletableFuture<Boolean>> mayFollow) {
        Twinlog db = broker.db();
        Columns key = with("client", asKey(clientId)).and("vhost", asKey(vhost));
        return claim(db, key, user, mayFollow)
                .exceptionallyCompose(error -> Rows.is(error, ErrorCode.NO_SUCH_TABLE)
                        ? db.tables()
                                .createAsync(table)
                                .exceptionallyCompose(
                                        refusal -> CompletableFuture.failedFuture(broker.withAdvice(refusal)))
                                .thenCompose(made -> claim(db, key, user, mayFollow))
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<Boolean> claim(
            Twinlog db, Columns key, String user, Function<String, CompletableFuture<Boolean>> mayFollow) {
        return db.reads().getAsync(table.name(), key).thenCompose(row -> {
            String last = userIn(row);
            if (user.equals(last)) {
                if (!Rows.has(row.orElseThrow(), "day") || row.orElseThrow().getLong("day") != today()) {
                    var unusedRenewal = replace(db, key, user, user);
                }
                return CompletableFuture.completedFuture(true);
            }
            return (last == null ? CompletableFuture.completedFuture(true) : mayFollow.apply(last))
                    .thenCompose(may -> !may
                            ? CompletableFuture.completedFuture(false)
                            : replace(db, key, last, user)
                                    .thenCompose(replaced -> replaced
                                            ? CompletableFuture.completedFuture(true)
                                            : claim(db, key, user, mayFollow)));
        });
    }

    /** False if another login came first. */
    private CompletableFuture<Boolean> replace(Twinlog db, Columns key, @Nullable String last, String user) {
        Steps steps = new Steps();
        RowStep found = steps.get(table.name(), key);
        steps.when(
                equal(found.column("user"), value(Rows.valueOf(last))),
                () -> steps.put(table.name(), key.and("user", user).and("day", today()))
                        .ttl(KEPT)
                        .quiet());
        return db.runAsync(steps).thenApply(result -> Objects.equals(userIn(result.row(found)), last));
    }

    private static @Nullable String userIn(Optional<Row> row) {
        return row.map(its -> Rows.text(its, "user")).orElse(null);
    }

    private static String asKey(String text) {
        return Rows.fitsAKey(text + text) ? text : PasswordHash.fingerprint(text.getBytes(UTF_8));
    }

    /** It only spaces the renewals. */
    private static long today() {
        return TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis());
    }
}
