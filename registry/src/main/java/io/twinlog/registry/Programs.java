package io.twinlog.registry;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.all;
import static io.twinlog.client.Terms.any;
import static io.twinlog.client.Terms.compare;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.not;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.protocol.program.Condition.Relation.GE;
import static io.twinlog.protocol.program.Condition.Relation.LT;

import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.ReplacedRows;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/**
 * A registry's two tables and its transactions.
 *
 * <p>A row of the clients says who has an ID. Its {@code since} is a position that the log had not passed when the row was asked for,
 * and {@code seen} is one that it had reached. An admission displaces a row only if its own {@code seen} is after the row's {@code since}.
 * So one that is held up in the network cannot displace a connection that came after it was sent.
 *
 * <p>A row that was put back has its {@link Rank} in {@code admittedAt}, so that of two connections which both come back the right one keeps
 * the ID. An admission cannot know its own version. If it may have been held up, the one that comes back asks its broker to vouch for it.
 *
 * <p>A takeover leaves a notice for the loser's broker, in the same transaction. Only the watch on the notices matters, so
 * they overwrite each other in a fixed number of slots and need no clearing. A takeover that is too large with the loser's clean-up
 * leaves that out, and says so by a slot past {@link #SLOTS}.
 *
 * <p>The usual takeover needs no notice. A broker that watches its {@link ReplacedRows} says so by a {@link #MARK} on its connections'
 * IDs. An admission with that mark leaves no notice for a loser with it, whose broker {@linkplain #isSilentTakeover sees the write}.
 */
final class Programs {
    /** Enough that takeovers at one broker rarely meet on a row. */
    static final int SLOTS = 256;

    /** Any other ID begins with a digit, and so is less. */
    static final String MARK = "w";

    /** The reason with which putting a row back is aborted. */
    static final String TAKEN = "a later connection has the client ID";

    /** The reason with which an admission is aborted if the owner may have come after it was sent. */
    static final String UNSEEN = "the client ID has an owner that this broker has not seen";

    /** The reason with which an admission is aborted if it may not displace the owner. */
    static final String IN_USE = "the client ID is in use";

    /** The reason with which putting a row back is aborted if only {@link #overrule} may displace the owner. */
    static final String YIELDS = "a later connection has found the client ID free";

    /** They are added to the table of clients, so that brokers which know it without them can still open it. */
    private static final TableChange USER_COLUMNS =
            TableChange.NONE.add("user", STRING).add("userRank", BYTES);

    private static final Expression NULL = value(Value.NULL);

    private static final Expression NOT_YET_KNOWN = value(Rank.NOT_YET_KNOWN);

    private static final Claim CLAIM = Claim.INSTANCE;
    private static final Columns ID = with("id", CLAIM.clientId());

    /** A column of the table of clients that the broker's own code fills. */
    record OwnColumn(String name, ColumnType type, Expression value) {}

    /** An admission's transaction, and its step that writes the ID's row. */
    record Admit(Prepared program, RowStep claim) {}

    /** A transaction that may put a connection's row back, or else ask the broker of the row that it found. */
    final class Restoration {
        final Prepared program;
        private final List<RowStep> putAndQuestion = new ArrayList<>();

        Restoration(BiConsumer<Steps, Claim> rows, boolean evenIfPresent, boolean overrules) {
            Steps steps = new Steps();
            RowStep present = steps.get(clients, ID).quiet();
            Condition taken = all(present.found(), not(isOwn(present)));
            Condition isAdmission = byRank(present, (its, own) -> any(equal(its, NOT_YET_KNOWN), equal(its, NULL)));
            Runnable putBack = () -> {
                steps.when(
                        all(taken, any(isAdmission, byRank(present, (its, own) -> compare(its, GE, own)))),
                        () -> steps.abort(TAKEN));
                if (!overrules) {
                    steps.when(
                            all(taken, byRank(present, (its, own) -> compare(its, LT, value(Rank.LOWEST_TO_DISPLACE)))),
                            () -> steps.abort(YIELDS));
                }
                putAndQuestion.add(0, claim(steps, with("admittedAt", Claim.ADMITTED_AT)));
                steps.when(taken, () -> {
                    notice(steps, present, false).quiet();
                    cleanUpAfter(steps, present);
                });
                rows.accept(steps, CLAIM);
            };
            steps.when(
                    all(taken, isAdmission, compare(present.column("seen"), LT, Claim.SEEN)),
                    () -> putAndQuestion.add(notice(steps, present, true)),
                    evenIfPresent ? putBack : () -> steps.when(not(isOwn(present)), putBack));
            program = steps.prepare();
        }

        boolean wrote(Result result) {
            return result.ran(putAndQuestion.get(0));
        }

        boolean asked(Result result) {
            return result.ran(putAndQuestion.get(1));
        }
    }

    final String clients;
    final String notices;
    final boolean byUser;
    /** The columns that the table of clients needs beyond its definition. */
    final TableChange addedColumns;

    final Admit admit;
    final Admit admitIfFree;
    final Restoration restore;
    /** Like {@link #restore}, but it writes nothing if the connection still has its row. */
    final Restoration recheck;
    /** Like {@link #restore}, but it also displaces a connection that found the ID free meanwhile. */
    final Restoration overrule;

    final Prepared release;
    /** A release without the clean-up. */
    final Prepared free;
    /** It takes the arguments of a release. */
    final Program cleanUpAlone;
    /** This program's version is later than the present owner's. */
    final Prepared look;

    final RowStep lookedAt;

    private final String broker;
    private final Columns addedValues;
    private final BiConsumer<Steps, Expression> cleanUp;

    Programs(
            String name,
            String broker,
            boolean byUser,
            List<OwnColumn> ownColumns,
            BiConsumer<Steps, Claim> check,
            BiConsumer<Steps, Claim> rows,
            BiConsumer<Steps, Expression> cleanUp) {
        this.clients = name + "_clients";
        this.notices = name + "_takeovers";
        this.broker = broker;
        this.byUser = byUser;
        this.cleanUp = cleanUp;
        TableChange added = byUser ? USER_COLUMNS : TableChange.NONE;
        Columns values = byUser ? with("user", Claim.USER).and("userRank", Claim.USER_RANK) : Columns.NONE;
        for (OwnColumn column : ownColumns) {
            added = added.add(column.name, column.type);
            values = values.and(column.name, column.value);
        }
        addedColumns = added;
        addedValues = values;

        Steps admission = new Steps();
        check.accept(admission, CLAIM);
        RowStep admitted = claim(admission, with("seen", Claim.SEEN).and("admittedAt", NOT_YET_KNOWN));
        admission.when(admitted.found(), () -> {
            if (byUser) {
                admission.when(
                        all(isOfAnotherUser(admitted), equal(Claim.USER_RANK, value(Rank.LOWEST))),
                        () -> admission.abort(IN_USE));
            }
            admission.when(compare(admitted.column("since"), GE, Claim.SEEN), () -> admission.abort(UNSEEN));
            // Without this, each of many rivals would be new to all the others, and only one could win in each round.
            admission.when(
                    not(equal(Claim.BEGAN_BY, NULL)),
                    () -> admission
                            .update(clients, ID.and("since", Claim.BEGAN_BY))
                            .lease(CLAIM.lease())
                            .quiet());
            admission.when(
                    any(
                            compare(admitted.column("connection"), LT, value(MARK)),
                            compare(CLAIM.connection(), LT, value(MARK))),
                    () -> notice(admission, admitted, false).quiet());
            cleanUpAfter(admission, admitted);
        });
        rows.accept(admission, CLAIM);
        admit = new Admit(admission.prepare(), admitted);

        Steps ifFree = new Steps();
        check.accept(ifFree, CLAIM);
        RowStep first = claim(ifFree, with("seen", Claim.SEEN).and("admittedAt", value(Rank.LOWEST)));
        ifFree.when(first.found(), () -> ifFree.abort(IN_USE));
        rows.accept(ifFree, CLAIM);
        admitIfFree = new Admit(ifFree.prepare(), first);

        restore = new Restoration(rows, true, false);
        recheck = new Restoration(rows, false, false);
        overrule = new Restoration(rows, true, true);

        Steps releasing = freeing();
        free = freeing().prepare();
        // A connection's rows can outlive its ID's, as on disk after a reset.
        cleanUp.accept(releasing, CLAIM.connection());
        release = releasing.prepare();

        Steps cleaning = new Steps();
        cleanUp.accept(cleaning, CLAIM.connection());
        cleanUpAlone = cleaning.toProgram();

        Steps looking = new Steps();
        lookedAt = looking.get(clients, ID);
        look = looking.prepare();
    }

    TableDefinition clientsTable() {
        return memoryTable(clients)
                .key("id", STRING)
                .column("broker", STRING)
                .column("connection", STRING)
                .column("since", INT64)
                .column("seen", INT64)
                .column("admittedAt", BYTES)
                .unordered()
                .build();
    }

    TableDefinition noticesTable() {
        return memoryTable(notices)
                .key("broker", STRING)
                .key("slot", INT64)
                .column("connection", STRING)
                .column("isQuestion", BOOL)
                .build();
    }

    Prepared whileOwner(BiConsumer<Steps, Claim> body) {
        Steps steps = new Steps();
        steps.get(clients, ID).expect(with("connection", CLAIM.connection())).quiet();
        body.accept(steps, CLAIM);
        return steps.prepare();
    }

    /** Whether one of the registry's own tables was dropped, or still lacks the {@link #addedColumns}. {@link Presence} mends both. */
    boolean lacksOwnTable(TwinlogException error) {
        return (error.code() == ErrorCode.NO_SUCH_TABLE
                        || (!addedColumns.equals(TableChange.NONE) && error.code() == ErrorCode.NO_SUCH_COLUMN))
                && (error.detail().contains(clients) || error.detail().contains(notices));
    }

    private Steps freeing() {
        Steps steps = new Steps();
        steps.when(
                isOwn(steps.get(clients, ID).quiet()),
                () -> steps.delete(clients, ID).quiet());
        return steps;
    }

    private RowStep claim(Steps steps, Columns order) {
        Columns row = ID.and("broker", broker)
                .and("connection", CLAIM.connection())
                .and("since", Expression.Context.POSITION);
        return steps.put(clients, row.and(order).and(addedValues)).lease(CLAIM.lease());
    }

    /** Tests the row's rank and that of the connection that comes back, taking the two that count between them. */
    private Condition byRank(RowStep client, BiFunction<Expression, Expression, Condition> test) {
        Condition withinAUser = test.apply(client.column("admittedAt"), Claim.ADMITTED_AT);
        if (!byUser) {
            return withinAUser;
        }
        return any(
                all(isOfAnotherUser(client), test.apply(client.column("userRank"), Claim.USER_RANK)),
                all(not(isOfAnotherUser(client)), withinAUser));
    }

    /** An admission with no user, as by a broker of release 0.5, is of nobody else. */
    private static Condition isOfAnotherUser(RowStep client) {
        Expression user = client.column("user");
        return not(any(equal(user, Claim.USER), equal(user, NULL), equal(Claim.USER, NULL)));
    }

    /** Whether this change of a client's row was an admission that left no notice. Such a one has cleaned up after the loser. */
    static boolean isSilentTakeover(Row before, Row after) {
        return before.value("connection") instanceof Value.Text loser
                && after.value("connection") instanceof Value.Text winner
                && loser.value().startsWith(MARK)
                && winner.value().startsWith(MARK)
                && !loser.equals(winner)
                && after.value("admittedAt").equals(Rank.NOT_YET_KNOWN);
    }

    private void cleanUpAfter(Steps steps, RowStep loser) {
        steps.when(compare(Claim.SLOT, LT, value(SLOTS)), () -> cleanUp.accept(steps, loser.column("connection")));
    }

    private RowStep notice(Steps steps, RowStep client, boolean isQuestion) {
        Columns notice = with("broker", client.column("broker"))
                .and("slot", Claim.SLOT)
                .and("connection", client.column("connection"))
                .and("isQuestion", isQuestion);
        return steps.put(notices, notice).lease(CLAIM.lease());
    }

    private static Condition isOwn(RowStep client) {
        return equal(client.column("connection"), CLAIM.connection());
    }
}
