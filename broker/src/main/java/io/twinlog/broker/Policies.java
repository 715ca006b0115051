package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.broker.policy.Policy;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The disk table of permissions and limits. A subject has one row, so a user's own policy costs its admission one get. */
public final class Policies {
    /** A column that holds a list of topics. */
    public enum TopicList {
        PUBLISH("publish"),
        SUBSCRIBE("subscribe"),
        DENY_PUBLISH("denyPublish"),
        DENY_SUBSCRIBE("denySubscribe");

        private final String column;

        TopicList(String column) {
            this.column = column;
        }

        public String column() {
            return column;
        }

        public boolean allows() {
            return this == PUBLISH || this == SUBSCRIBE;
        }

        public boolean isForPublishing() {
            return this == PUBLISH || this == DENY_PUBLISH;
        }

        /** The topics as they are written, whether or not they can be read. */
        public List<String> in(Row row) {
            return Rows.items(Rows.text(row, column));
        }
    }

    public static final String MAX_CONNECTIONS = "maxConnections";

    /** Each publish is checked against each of them. */
    private static final int MOST_TOPICS = 1000;

    private final String tables;
    private final String table;
    private final Consumer<String> warnings;

    /** @param tables what the tables' names start with */
    public Policies(String tables, Consumer<String> warnings) {
        this.tables = tables;
        this.table = tables + "_policies";
        this.warnings = warnings;
    }

    public String table() {
        return table;
    }

    /**
     * Makes the table for the first time. It fails if that was dropped, since an empty one allows everything. The brokers' own
     * tables show that it has existed, because they are made after it.
     */
    public CompletableFuture<?> create(Twinlog db) {
        return db.tables().schemaAsync().thenCompose(schema -> {
            if (schema.find(table).isPresent()) {
                return createEmpty(db).thenApply(same -> true);
            } else if (Stream.of(Kicks.definition(tables), Secrets.definition(tables))
                    .anyMatch(later -> schema.find(later.name()).isPresent())) {
                return CompletableFuture.failedFuture(TwinlogException.of(
                        ErrorCode.NO_SUCH_TABLE,
                        table
                                + " was dropped. Restore it, or allow every topic to everybody with: twinlog brokers init --allow-every-topic --tables "
                                + tables));
            }
            return createEmpty(db)
                    .thenCompose(made -> BrokerTables.createOwn(db, tables)
                            .thenApply(all -> true)
                            .exceptionallyCompose(error -> Rows.is(error, ErrorCode.FORBIDDEN)
                                    ? CompletableFuture.completedFuture(true)
                                    : CompletableFuture.failedFuture(error)));
        });
    }

    CompletableFuture<?> createEmpty(Twinlog db) {
        TableBuilder builder = diskTable(table).key("subject", STRING);
        for (TopicList list : TopicList.values()) {
            builder = builder.column(list.column, STRING);
        }
        return db.tables().createAsync(builder.column(MAX_CONNECTIONS, INT64).build());
    }

    /** The first topic that is allowed to anybody confines all users, so that none gains by losing a role or a row. */
    public Version add(Twinlog db, Subject subject, Set<TopicList> lists, List<TopicPattern> topics) {
        return add(db, subject, lists, topics, tx -> {});
    }

    /** @param guard runs first in the same transaction, and may throw */
    public Version add(
            Twinlog db, Subject subject, Set<TopicList> lists, List<TopicPattern> topics, Consumer<Transaction> guard) {
        return db.transact(tx -> {
                    guard.accept(tx);
                    Optional<Row> row = tx.getForUpdate(table, key(subject));
                    if (lists.stream().anyMatch(TopicList::allows) && !confineAll(tx)) {
                        tx.upsert(
                                table,
                                key(Subject.ALL)
                                        .and(TopicList.PUBLISH.column, "")
                                        .and(TopicList.SUBSCRIBE.column, ""));
                    }
                    for (TopicList list : lists) {
                        Set<String> all = new LinkedHashSet<>(row.map(list::in).orElse(List.of()));
                        topics.forEach(topic -> all.add(topic.toString()));
                        if (all.size() > MOST_TOPICS) {
                            throw TwinlogException.of(
                                    ErrorCode.TOO_LARGE,
                                    "a subject may have " + MOST_TOPICS + " topics in " + list.column + ", not "
                                            + all.size());
                        }
                        tx.upsert(table, key(subject).and(list.column, String.join(",", all)));
                    }
                    return true;
                })
                .version();
    }

    /** Changes nothing unless each topic is in one of the lists. */
    public Version remove(Twinlog db, Subject subject, Set<TopicList> lists, List<String> topics) {
        return remove(db, subject, lists, topics, tx -> {});
    }

    public Version remove(
            Twinlog db, Subject subject, Set<TopicList> lists, List<String> topics, Consumer<Transaction> guard) {
        return db.transact(tx -> {
                    guard.accept(tx);
                    Optional<Row> row = tx.getForUpdate(table, key(subject));
                    Set<String> missing = new LinkedHashSet<>(topics);
                    for (TopicList list : lists) {
                        List<String> kept = new ArrayList<>(row.map(list::in).orElse(List.of()));
                        kept.forEach(missing::remove);
                        if (kept.removeAll(topics)) {
                            tx.update(table, key(subject).and(list.column, String.join(",", kept)));
                        }
                    }
                    if (!missing.isEmpty()) {
                        throw TwinlogException.of(
                                ErrorCode.CONDITION_FAILED,
                                Failure.quote(subject.key()) + " has no such rule for "
                                        + Failure.quote(missing.iterator().next()));
                    }
                    return true;
                })
                .version();
    }

    /** @param most null for no limit */
    public Version limit(Twinlog db, Subject subject, @Nullable Long most) {
        return limit(db, subject, most, tx -> {});
    }

    public Version limit(Twinlog db, Subject subject, @Nullable Long most, Consumer<Transaction> guard) {
        return db.transact(tx -> {
                    guard.accept(tx);
                    return most == null
                            ? tx.update(table, key(subject).and(MAX_CONNECTIONS, Value.NULL))
                            : tx.upsert(table, key(subject).and(MAX_CONNECTIONS, most.longValue()));
                })
                .version();
    }

    /** @param only null for all subjects */
    public static Scan scan(String bySubject, @Nullable Subject only) {
        return Scan.of(bySubject).prefix(only == null ? Columns.NONE : key(only));
    }

    /** Those that a connection would have now. Empty if the user is missing or disabled. */
    public Optional<Rights> rightsOf(Twinlog db, String name, @Nullable String clientId) {
        User user = new Users(tables, warnings).find(db, List.of(name)).join().get(0);
        return Optional.of(user.rights(name, clientId)).filter(rights -> user.state() == User.State.ENABLED);
    }

    /** Whether every user has only the topics that are allowed to it. */
    public boolean confineAll(Twinlog db) {
        return read(db.get(table, key(Subject.ALL))).confines();
    }

    public boolean confineAll(Transaction tx) {
        return read(tx.get(table, key(Subject.ALL))).confines();
    }

    /** Whether neither its own policy nor that of all keeps it from any topic that is not denied. */
    public boolean isOpenTo(Transaction tx, Subject subject) {
        return !confineAll(tx) && !read(tx.get(table, key(subject))).confines();
    }

    private static Columns key(Subject subject) {
        return with("subject", subject.key());
    }

    Policy read(Optional<Row> found) {
        return found.map(row -> new Policy(
                        rules(row, TopicList.PUBLISH, TopicList.DENY_PUBLISH),
                        rules(row, TopicList.SUBSCRIBE, TopicList.DENY_SUBSCRIBE),
                        row.isNull(MAX_CONNECTIONS) ? null : row.getLong(MAX_CONNECTIONS)))
                .orElse(Policy.NONE);
    }

    private Policy.Rules rules(Row row, TopicList allow, TopicList deny) {
        List<TopicPattern> denied = patterns(row, deny);
        if (denied.size() < deny.in(row).size()) {
            return Policy.Rules.NOTHING;
        }
        return new Policy.Rules(row.isNull(allow.column) ? null : patterns(row, allow), denied);
    }

    private List<TopicPattern> patterns(Row row, TopicList list) {
        List<TopicPattern> patterns = new ArrayList<>();
        for (String text : list.in(row)) {
            if (patterns.size() == MOST_TOPICS) {
                warn(
                        row,
                        list,
                        "it comes after the " + MOST_TOPICS + " topics that a list may have, as any later one does");
                break;
            }
            try {
                patterns.add(TopicPattern.parse(text));
            } catch (IllegalArgumentException flaw) {
                warn(row, list, String.valueOf(flaw.getMessage()));
            }
        }
        return patterns;
    }

    private void warn(Row row, TopicList list, String flaw) {
        warnings.accept("An entry in the " + list.column + " of " + Failure.quote(row.getString("subject")) + " in "
                + table + (list.allows() ? " allows nothing: " : " denies everything: ") + flaw);
    }
}
