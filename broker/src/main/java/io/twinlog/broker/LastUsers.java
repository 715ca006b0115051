package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.TopicFilter;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The disk table of the user that last logged in with each client ID, for a broker that tells of logins but not of sessions. Any
 * session that the ID has there may have that user's subscriptions.
 */
public final class LastUsers {
    /** @param topics a digest of those that the user might subscribe to, which outlasts the user's row */
    public record Use(String user, String topics) {
        public static Use of(String user, Rights.Topics topics) {
            String text = inOrder(topics.allow()) + inOrder(topics.deny());
            return new Use(user, PasswordHash.fingerprint(text.getBytes(UTF_8)));
        }

        private static String inOrder(@Nullable List<TopicFilter> filters) {
            return filters == null
                    ? "all"
                    : filters.stream()
                            .map(TopicFilter::toString)
                            .distinct()
                            .sorted()
                            .map(filter -> filter.length() + ":" + filter)
                            .toList()
                            .toString();
        }
    }

    private record Id(String client, String vhost) {
        Columns key() {
            return with("client", asKey(client)).and("vhost", asKey(vhost));
        }
    }

    private static final CompletableFuture<Boolean> YES = CompletableFuture.completedFuture(true);

    /** Clients may make up a new ID each time, so the rows cannot stay for ever. */
    private static final Duration KEPT = Duration.ofDays(91);

    private final Broker broker;
    private final TableDefinition table;
    private final Map<Id, Use> unwritten = new ConcurrentHashMap<>();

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
    public CompletableFuture<Boolean> claim(
            String clientId, String vhost, Use use, Function<Use, CompletableFuture<Boolean>> mayFollow) {
        Twinlog db = broker.db();
        Columns key = new Id(clientId, vhost).key();
        return claim(db, key, use, mayFollow)
                .exceptionallyCompose(error -> Rows.is(error, ErrorCode.NO_SUCH_TABLE)
                        ? db.tables()
                                .createAsync(table)
                                .exceptionallyCompose(
                                        refusal -> CompletableFuture.failedFuture(broker.withAdvice(refusal)))
                                .thenCompose(made -> claim(db, key, use, mayFollow))
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<Boolean> claim(
            Twinlog db, Columns key, Use use, Function<Use, CompletableFuture<Boolean>> mayFollow) {
        return db.reads().getAsync(table.name(), key).thenCompose(row -> {
            Use last = useIn(row);
            if (last != null && last.user.equals(use.user)) {
                var unusedRenewal = renew(db, key, row, use);
                return YES;
            }
            return (last == null ? YES : mayFollow.apply(last))
                    .thenCompose(may -> !may
                            ? CompletableFuture.completedFuture(false)
                            : replace(db, key, last, use)
                                    .thenCompose(replaced -> replaced ? YES : claim(db, key, use, mayFollow)));
        });
    }

    /** Notes the topics that a user has as it subscribes, which it may have got since its login. It does not wait, and outlasts an outage. */
    public void noteSubscription(String clientId, String vhost, Use use) {
        Id id = new Id(clientId, vhost);
        if (unwritten.put(id, use) == null) {
            write(id, 0);
        }
    }

    private void write(Id id, int failures) {
        Twinlog db = broker.db();
        Columns key = id.key();
        Use use = Objects.requireNonNull(unwritten.get(id));
        var unused = db.reads()
                .getAsync(table.name(), key)
                .thenCompose(row -> renew(db, key, row, use))
                .whenComplete((isSettled, error) -> {
                    boolean isOver =
                            error == null ? isSettled : db.isClosed() || Rows.is(error, ErrorCode.NO_SUCH_TABLE);
                    if (!isOver) {
                        db.threads().backOff(failures, () -> write(id, failures + 1));
                    } else if (!unwritten.remove(id, use)) {
                        write(id, 0);
                    }
                });
    }

    /** Brings the row up to date, unless it is another user's. False if it has changed meanwhile. */
    private CompletableFuture<Boolean> renew(Twinlog db, Columns key, Optional<Row> row, Use use) {
        Use last = useIn(row);
        boolean isCurrent = use.equals(last)
                && row.filter(its -> Rows.has(its, "day") && its.getLong("day") == today())
                        .isPresent();
        return isCurrent || (last != null && !last.user.equals(use.user)) ? YES : replace(db, key, last, use);
    }

    /** False if another write came first. */
    private CompletableFuture<Boolean> replace(Twinlog db, Columns key, @Nullable Use last, Use use) {
        Steps steps = new Steps();
        RowStep found = steps.get(table.name(), key);
        steps.when(
                equal(found.column("user"), value(Rows.valueOf(userOf(last)))),
                () -> steps.put(
                                table.name(),
                                key.and("user", use.user)
                                        .and("topics", use.topics)
                                        .and("day", today()))
                        .ttl(KEPT)
                        .quiet());
        return db.runAsync(steps).thenApply(result -> Objects.equals(userOf(useIn(result.row(found))), userOf(last)));
    }

    private static @Nullable Use useIn(Optional<Row> row) {
        return row.filter(its -> Rows.has(its, "user"))
                .map(its -> new Use(its.getString("user"), Objects.requireNonNullElse(Rows.text(its, "topics"), "")))
                .orElse(null);
    }

    private static @Nullable String userOf(@Nullable Use use) {
        return use == null ? null : use.user;
    }

    private static String asKey(String text) {
        return Rows.fitsAKey(text + text) ? text : PasswordHash.fingerprint(text.getBytes(UTF_8));
    }

    /** It only spaces the renewals. */
    private static long today() {
        return TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis());
    }
}
