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
import io.twinlog.protocol.program.Expression;
import io.twinlog.registry.Claim;
import io.twinlog.registry.Claimant;
import io.twinlog.registry.Operation;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import io.twinlog.registry.Standing;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * The disk table that says which brokers have stored a session for a client ID, and which of those a clean start has ended. A row
 * is read in the ID's admission, and written by the connection that has the ID, or by a {@link SessionAudit}.
 */
final class Sessions {
    /** The reason with which an admission is aborted. */
    static final String OF_ANOTHER_USER = "another user has stored a session for the client ID";

    /** They are added to the table, so that brokers which know it without them can still open it. */
    private static final TableChange ADDED_COLUMNS = TableChange.NONE
            .add("stamped", STRING)
            .add("user", STRING)
            .add("begunAt", STRING)
            .add("endedAt", STRING)
            .add("finding", STRING)
            .add("last", STRING)
            .add("heir", BOOL);

    /** In the order of {@link #valuesOf}. */
    private static final List<String> COLUMNS =
            List.of("current", "stale", "stamped", "user", "heir", "finding", "begunAt", "endedAt", "last", "cluster");

    /** An admission's argument after those of {@link Devices}: its user, or null if that is entitled to the ID. */
    private static final int UNENTITLED_USER = 3;

    /** The next one: its user as a {@link SessionStamp#owner}. */
    private static final int AS_OWNER = 4;

    final long clusterId;
    private final String table;
    private final Operation put;
    private final Operation delete;

    Sessions(Registry registry, String tables, long clusterId) {
        this.clusterId = clusterId;
        this.table = definition(tables).name();
        put = registry.prepare((steps, claim) -> {
            Columns row = with("client", claim.clientId()).and("writer", claim.connection());
            for (int i = 0; i < COLUMNS.size(); i++) {
                row = row.and(COLUMNS.get(i), claim.arg(i));
            }
            steps.put(table, row).quiet();
        });
        delete = registry.prepare((steps, claim) ->
                steps.delete(table, with("client", claim.clientId())).quiet());
    }

    static TableDefinition definition(String tables) {
        return diskTable(tables + "_sessions")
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
            steps.when(
                    not(any(
                            all(equal(owner, nobody), equal(found, nobody)),
                            equal(asker, nobody),
                            equal(owner, asker),
                            equal(found, claim.arg(AS_OWNER)))),
                    () -> steps.abort(OF_ANOTHER_USER));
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

    static Arguments withAsker(Arguments ofDevice, Claimant asker) {
        return ofDevice.add(asker.isEntitled() ? Value.NULL : Value.of(asker.user()))
                .add(SessionStamp.ownerFor(asker.user()));
    }

    Holders holdersIn(Result admission) {
        return admission.steps().get(0) instanceof StepResult.OneRow found && found.row() != null
                ? holdersIn(admission.toRow(found.tableId(), found.row()), clusterId)
                : Holders.NONE;
    }

    /**
     * The marks of a restored row end no session: its brokers may have discarded theirs after the backup, and stored new ones. Only
     * a stamp can tell.
     */
    static Holders holdersIn(Row row, long clusterId) {
        Set<String> stale = items(row, "stale");
        boolean isRestored = isRestored(row, clusterId);
        return new Holders(
                        items(row, "current"),
                        isRestored ? Set.of() : stale,
                        items(row, "stamped"),
                        Rows.text(row, "user"),
                        Rows.has(row, "heir") && row.getBoolean("heir"),
                        Rows.text(row, "finding"),
                        Moment.parse(Rows.text(row, "begunAt")).orElse(null),
                        CleanStarts.parse(Rows.text(row, "endedAt")),
                        Rows.text(row, "last"))
                .withAll(isRestored ? stale : Set.of());
    }

    static boolean isRestored(Row row, long clusterId) {
        return !Rows.has(row, "cluster") || row.getLong("cluster") != clusterId;
    }

    private static Set<String> items(Row row, String column) {
        return Set.copyOf(Rows.items(Rows.text(row, column)));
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
    CompletableFuture<Boolean> isEnded(Twinlog db, String broker, Standing back) {
        SessionStamp latest = SessionStamp.of(
                new Moment(clusterId, back.admittedAt()),
                Objects.requireNonNull(back.claimant()).user());
        return db.reads()
                .getAsync(table, with("client", back.clientId()))
                .thenApply(row ->
                        row.isPresent() && holdersIn(row.get(), clusterId).ends(latest, List.of(broker), clusterId));
    }

    /** For a connection that is back after its ID has seemed free, and would have kept a clean start out meanwhile. */
    CompletableFuture<?> overrule(Twinlog db, String broker, Registration winner) {
        Standing standing = winner.standing();
        if (!winner.isLive()) {
            return CompletableFuture.completedFuture(true);
        }
        String user = Objects.requireNonNull(standing.claimant()).user();
        return db.reads().getAsync(table, with("client", winner.clientId())).thenCompose(row -> {
            Holders found = row.map(its -> holdersIn(its, clusterId)).orElse(Holders.NONE);
            Holders next = found.afterOverruling(broker, user, new Moment(clusterId, standing.admittedAt()));
            return next.equals(found)
                    ? CompletableFuture.completedFuture(true)
                    : write(winner, next).thenApply(written -> true);
        });
    }

    CompletableFuture<Result> write(Registration owner, Holders holders) {
        if (holders.isEmpty()) {
            return owner.runAsync(delete, Arguments.none());
        }
        Arguments values = new Arguments();
        valuesOf(holders, clusterId).forEach(values::add);
        return owner.runAsync(put, values);
    }
}
