package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.all;
import static io.twinlog.client.Terms.any;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.not;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.registry.Claim;
import io.twinlog.registry.Claimant;
import io.twinlog.registry.Operation;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import io.twinlog.registry.Standing;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The disk table that says which brokers have stored a session for a client ID, which of those is live, and which a clean start has ended. A row
 * is read in the ID's admission, and written by the connection that has the ID, or by a {@link SessionAudit}.
 */
final class Sessions {
    /** The reason with which an admission is aborted. */
    static final String OF_ANOTHER_USER = "another user has stored a session for the client ID";

    static final String OWNER_UNKNOWN =
            "the owner of the client ID's stored session is unknown. Say who gets it with: twinlog sessions assign";

    /** They are added to the table, so that brokers which know it without them can still open it. */
    private static final TableChange ADDED_COLUMNS = TableChange.NONE
            .add("stamped", STRING)
            .add("user", STRING)
            .add("begunAt", STRING)
            .add("endedAt", STRING)
            .add("finding", STRING)
            .add("last", STRING)
            .add("heir", BOOL)
            .add("receipts", STRING)
            .add("receiptsAt", STRING);

    /** In the order of {@link #valuesOf}. */
    private static final List<String> COLUMNS =
            List.of("current", "stale", "stamped", "user", "heir", "finding", "begunAt", "endedAt", "last", "cluster");

    /** An admission's argument after those of {@link Devices}: its user, or null if that is entitled to the ID. */
    private static final int UNENTITLED_USER = 3;

    /** The next one: its user as a {@link SessionStamp#owner}. */
    private static final int AS_OWNER = 4;

    /** The last one: whether the operator has given it the session, should that have no owner. */
    private static final int IS_HEIR = 5;

    final Registry registry;
    final long clusterId;
    private final String table;
    private final SessionReads reads;
    private final Operation put;
    private final Operation putAndTakeReceipts;
    private final Operation delete;

    Sessions(Twinlog db, Registry registry, String tables, long clusterId) {
        this.registry = registry;
        this.clusterId = clusterId;
        this.table = definition(tables).name();
        reads = new SessionReads(db, table);
        put = registry.prepare(
                (steps, claim) -> steps.upsert(table, rowOf(claim)).quiet());
        putAndTakeReceipts = registry.prepare((steps, claim) -> steps.upsert(
                        table, rowOf(claim).and("receipts", "").and("receiptsAt", claim.arg(COLUMNS.size())))
                .quiet());
        delete = registry.prepare((steps, claim) ->
                steps.delete(table, with("client", claim.clientId())).quiet());
    }

    private static Columns rowOf(Claim claim) {
        Columns row = with("client", claim.clientId()).and("writer", claim.connection());
        for (int i = 0; i < COLUMNS.size(); i++) {
            row = row.and(COLUMNS.get(i), claim.arg(i));
        }
        return row;
    }

    static String tableOf(String tables) {
        return tables + "_sessions";
    }

    /** A broker, and then the others that keep their sessions in its store. */
    static List<String> storeOf(String broker, Collection<String> sharing) {
        return Stream.concat(Stream.of(broker), sharing.stream()).toList();
    }

    static TableDefinition definition(String tables) {
        return diskTable(tableOf(tables))
                .key("client", STRING)
                .column("current", STRING)
                .column("stale", STRING)
                .column("cluster", INT64)
                // It makes each owner's write a change of the row.
                .column("writer", STRING)
                .build();
    }

    static CompletableFuture<?> addColumns(Twinlog db, String tables) {
        return BrokerTables.addColumns(db, definition(tables).name(), ADDED_COLUMNS);
    }

    /** The first steps of each admission. A stored session keeps other users from its ID, as a connection does. */
    static BiConsumer<Steps, Claim> checking(String tables) {
        return (steps, claim) -> {
            RowStep row = steps.get(definition(tables).name(), with("client", claim.clientId()));
            Expression owner = row.column("user");
            Expression found = row.column("finding");
            Expression asker = claim.arg(UNENTITLED_USER);
            Expression nobody = value(Value.NULL);
            Condition isOwnerless = all(equal(owner, nobody), equal(found, value(SessionStamp.NOBODY)));
            steps.when(
                    not(any(
                            all(equal(owner, nobody), equal(found, nobody)),
                            equal(asker, nobody),
                            equal(owner, asker),
                            equal(found, claim.arg(AS_OWNER)),
                            all(isOwnerless, equal(claim.arg(IS_HEIR), value(true))))),
                    () -> steps.when(
                            isOwnerless, () -> steps.abort(OWNER_UNKNOWN), () -> steps.abort(OF_ANOTHER_USER)));
        };
    }

    /** What {@link #checking} would say to a user without patterns. */
    CompletableFuture<Boolean> isOpenTo(Twinlog db, String clientId, String user) {
        return db.reads().getAsync(table, with("client", clientId)).thenApply(row -> {
            Holders found = row.map(its -> holdersIn(its, clusterId)).orElse(Holders.NONE);
            return (found.user() == null && found.finding() == null)
                    || user.equals(found.user())
                    || SessionStamp.ownerFor(user).equals(found.finding());
        });
    }

    static Arguments withAsker(Arguments ofDevice, Claimant asker, boolean isHeir) {
        return ofDevice.add(asker.isEntitled() ? Value.NULL : Value.of(asker.user()))
                .add(SessionStamp.ownerFor(asker.user()))
                .add(Value.of(isHeir));
    }

    static Optional<Row> rowIn(Result admission) {
        return admission.steps().get(0) instanceof StepResult.OneRow found && found.row() != null
                ? Optional.of(admission.toRow(found.tableId(), found.row()))
                : Optional.empty();
    }

    /**
     * A restored mark that has no time, as those of release 0.6, would end the sessions that began after the backup too. So its session
     * is only outdated, and keeps its messages.
     */
    static Holders holdersIn(Row row, long clusterId) {
        CleanStarts cleanStarts = CleanStarts.parse(Rows.text(row, "endedAt"));
        Set<String> current = items(row, "current");
        Set<String> stale = items(row, "stale");
        String last = lastIn(row, current);
        if (cleanStarts.isEmpty() && isRestored(row, clusterId)) {
            last = last == null && current.isEmpty() && !stale.isEmpty() ? Holders.NOWHERE : last;
            current.addAll(stale);
            stale.clear();
        }
        return new Holders(
                current,
                stale,
                items(row, "stamped"),
                Rows.text(row, "user"),
                Rows.has(row, "heir") && row.getBoolean("heir"),
                Rows.text(row, "finding"),
                Moment.parse(Rows.text(row, "begunAt")).orElse(null),
                cleanStarts,
                last);
    }

    /** A broker of 0.7.0 does not name itself as the last one if the sessions on all the others are listed as stamped. Its own is not. */
    private static @Nullable String lastIn(Row row, Set<String> current) {
        String named = Rows.text(row, "last");
        if (named != null || current.size() < 2 || !Rows.has(row, "user")) {
            return named;
        }
        Set<String> unstamped = new TreeSet<>(current);
        unstamped.removeAll(items(row, "stamped"));
        return unstamped.size() == 1 ? unstamped.iterator().next() : null;
    }

    static boolean isRestored(Row row, long clusterId) {
        return !Rows.has(row, "cluster") || row.getLong("cluster") != clusterId;
    }

    private static Set<String> items(Row row, String column) {
        return new TreeSet<>(Rows.items(Rows.text(row, column)));
    }

    private static List<Value> valuesOf(Holders holders, long clusterId) {
        return List.of(
                Value.of(String.join(",", holders.current())),
                Value.of(String.join(",", holders.stale())),
                Value.of(String.join(",", holders.stamped())),
                Rows.valueOf(holders.user()),
                Value.of(holders.isHeir()),
                Rows.valueOf(holders.finding()),
                Rows.valueOf(Objects.toString(holders.begunAt(), null)),
                Rows.valueOf(holders.cleanStarts().text()),
                Rows.valueOf(holders.last()),
                Value.of(clusterId));
    }

    static Columns rowOf(String clientId, Holders holders, long clusterId) {
        List<Value> values = valuesOf(holders, clusterId);
        Columns row = with("client", clientId);
        for (int i = 0; i < COLUMNS.size(); i++) {
            row = row.and(COLUMNS.get(i), values.get(i));
        }
        return row;
    }

    /** Whether a clean start since its admission has ended the session of a connection that is back. */
    CompletableFuture<Boolean> isEnded(String broker, Standing back) {
        SessionStamp latest = SessionStamp.of(
                new Moment(clusterId, back.admittedAt()),
                Objects.requireNonNull(back.claimant()).user());
        return reads.read(back.clientId())
                .thenApply(row ->
                        row.isPresent() && holdersIn(row.get(), clusterId).ends(latest, List.of(broker), clusterId));
    }

    /** For a connection that is back after its ID has seemed free, and would have kept a clean start out meanwhile. */
    CompletableFuture<?> overrule(String broker, Registration winner) {
        Standing standing = winner.standing();
        if (!winner.isLive()) {
            return CompletableFuture.completedFuture(true);
        }
        String user = Objects.requireNonNull(standing.claimant()).user();
        return reads.read(winner.clientId()).thenCompose(row -> {
            Holders found = row.map(its -> holdersIn(its, clusterId)).orElse(Holders.NONE);
            Holders next = found.afterOverruling(broker, user, new Moment(clusterId, standing.admittedAt()));
            return next.equals(found)
                    ? CompletableFuture.completedFuture(true)
                    : write(winner, next, false).thenApply(written -> true);
        });
    }

    /** @param takesReceipts whether to empty the row's receipts too, and keep out those of every earlier connection */
    CompletableFuture<Result> write(Registration owner, Holders holders, boolean takesReceipts) {
        if (holders.isEmpty()) {
            return owner.runAsync(delete, Arguments.none());
        }
        Arguments values = new Arguments();
        valuesOf(holders, clusterId).forEach(values::add);
        if (!takesReceipts) {
            return owner.runAsync(put, values);
        }
        Moment admittedAt = new Moment(clusterId, owner.standing().admittedAt());
        return owner.runAsync(putAndTakeReceipts, values.add(admittedAt.toString()));
    }
}
