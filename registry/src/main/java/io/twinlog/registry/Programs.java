package io.twinlog.registry;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.all;
import static io.twinlog.client.Terms.compare;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.not;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A registry's two tables and its transactions.
 *
 * <p>A row of the clients says who has an ID. One that was put back also says when its connection was admitted, so that of
 * two connections which both come back the later keeps the ID. A row without that was written by an admission, which is
 * then later than any that has lost its row.
 *
 * <p>A takeover leaves a notice for the loser's broker, in the same transaction. Only the watch on the notices matters, so
 * they overwrite each other in a fixed number of slots and need no clearing.
 */
final class Programs {
    /** Enough that takeovers at one broker rarely meet on a row. */
    static final int SLOTS = 256;

    /** The reason with which putting a row back is aborted. */
    static final String TAKEN = "a later connection has the client ID";

    private static final Claim CLAIM = Claim.INSTANCE;
    private static final Columns ID = with("id", CLAIM.clientId());

    final String clients;
    final String notices;
    final Prepared admit;
    final RowStep admitted;
    final Prepared restore;
    /** Like {@link #restore}, but it writes nothing if the connection still has its row. */
    final Prepared recheck;
    /** The step of {@link #recheck} that puts the row back. */
    final RowStep mended;

    final Prepared release;

    private final String broker;
    private final BiConsumer<Steps, Expression> cleanUp;

    Programs(
            String name,
            String broker,
            BiConsumer<Steps, Claim> check,
            BiConsumer<Steps, Claim> rows,
            BiConsumer<Steps, Expression> cleanUp) {
        this.clients = name + "_clients";
        this.notices = name + "_takeovers";
        this.broker = broker;
        this.cleanUp = cleanUp;

        Steps admission = new Steps();
        check.accept(admission, CLAIM);
        admitted = claim(admission);
        admission.when(admitted.found(), () -> displace(admission, admitted));
        rows.accept(admission, CLAIM);
        admit = admission.prepare();

        Steps restoration = new Steps();
        putBack(restoration, restoration.get(clients, ID).quiet(), rows).quiet();
        restore = restoration.prepare();

        Steps checking = new Steps();
        RowStep present = checking.get(clients, ID).quiet();
        List<RowStep> put = new ArrayList<>();
        checking.when(not(isOwn(present)), () -> put.add(putBack(checking, present, rows)));
        mended = put.get(0);
        recheck = checking.prepare();

        Steps releasing = new Steps();
        releasing.when(isOwn(releasing.get(clients, ID).quiet()), () -> {
            releasing.delete(clients, ID).quiet();
            cleanUp.accept(releasing, CLAIM.connection());
        });
        release = releasing.prepare();
    }

    TableDefinition clientsTable() {
        return memoryTable(clients)
                .key("id", STRING)
                .column("broker", STRING)
                .column("connection", STRING)
                .column("admittedAt", BYTES)
                .unordered()
                .build();
    }

    TableDefinition noticesTable() {
        return memoryTable(notices)
                .key("broker", STRING)
                .key("slot", INT64)
                .column("connection", STRING)
                .column("successor", STRING)
                .build();
    }

    Prepared whileOwner(BiConsumer<Steps, Claim> body) {
        Steps steps = new Steps();
        steps.get(clients, ID).expect(with("connection", CLAIM.connection())).quiet();
        body.accept(steps, CLAIM);
        return steps.prepare();
    }

    private RowStep putBack(Steps steps, RowStep present, BiConsumer<Steps, Claim> rows) {
        Condition taken = all(present.found(), not(isOwn(present)));
        steps.when(all(taken, not(isEarlier(present))), () -> steps.abort(TAKEN));
        RowStep put = claim(steps);
        steps.when(taken, () -> displace(steps, present));
        rows.accept(steps, CLAIM);
        return put;
    }

    private RowStep claim(Steps steps) {
        Columns row = ID.and("broker", broker).and("connection", CLAIM.connection());
        return steps.put(clients, row.and("admittedAt", Claim.ADMITTED_AT)).lease(CLAIM.lease());
    }

    private void displace(Steps steps, RowStep loser) {
        Columns notice = with("broker", loser.column("broker"))
                .and("slot", Claim.SLOT)
                .and("connection", loser.column("connection"))
                .and("successor", CLAIM.connection());
        steps.put(notices, notice).lease(CLAIM.lease()).quiet();
        cleanUp.accept(steps, loser.column("connection"));
    }

    private static Condition isOwn(RowStep client) {
        return equal(client.column("connection"), CLAIM.connection());
    }

    private static Condition isEarlier(RowStep client) {
        Expression admittedAt = client.column("admittedAt");
        return all(
                not(equal(admittedAt, value(Value.NULL))),
                compare(admittedAt, Condition.Relation.LT, Claim.ADMITTED_AT));
    }
}
