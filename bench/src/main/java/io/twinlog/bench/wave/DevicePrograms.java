package io.twinlog.bench.wave;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.all;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Clients;
import io.twinlog.bench.load.Names;
import io.twinlog.client.Arguments;
import io.twinlog.client.Callback;
import io.twinlog.client.Prepared;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Admit, release and subscribe as prepared programs, and the reading of their results. */
final class DevicePrograms {
    // The arguments that every program starts with.
    private static final Expression CLIENT = arg(0);
    private static final Expression CONNECTION = arg(1);
    private static final Expression LEASE = arg(2);

    // Those of an admission. Only the second half of an interactive one is told whom it displaces.
    private static final Expression USER = arg(3);
    private static final Expression BROKER = arg(4);
    private static final Expression FILLER = arg(5);
    private static final Expression DISPLACED = arg(6);

    private static final Expression TOPIC = arg(3);

    private final WaveTables tables;
    private final Names names;
    private final boolean leased;
    private final Prepared admit;
    private final Prepared release;
    private final Prepared subscribe;
    private final Prepared lookUp;
    private final Prepared admitAbsent;
    private final Prepared takeOver;

    DevicePrograms(WaveTables tables, WaveOptions options) {
        this.tables = tables;
        names = options.names();
        leased = !options.noLeases;
        admit = admit();
        release = release();
        subscribe = subscribe();
        lookUp = lookUp();
        admitAbsent = writesOfAdmission(false);
        takeOver = writesOfAdmission(true);
    }

    /** Returns nothing if the user is denied. Otherwise the old claim, and if there was one, a count. */
    private Prepared admit() {
        Steps steps = new Steps();
        RowStep user = steps.get(tables.users.name(), with("name", USER)).quiet();
        RowStep permission =
                steps.get(tables.permissions.name(), with("name", USER)).quiet();
        steps.when(all(equal(user.column("enabled"), value(true)), permission.found()), () -> {
            RowStep claim = claim(steps);
            steps.when(claim.found(), () -> disconnect(steps, claim.column("connection")));
            recordConnection(steps);
        });
        return steps.prepare();
    }

    /** Returns nothing if it is too late, and otherwise a count. */
    private Prepared release() {
        Steps steps = new Steps();
        steps.when(stillOwns(steps), () -> {
            steps.delete(tables.clients.name(), with("id", CLIENT)).quiet();
            disconnect(steps, CONNECTION);
        });
        return steps.prepare();
    }

    /** Returns nothing if it is too late, and otherwise the subscription as it was. */
    private Prepared subscribe() {
        Steps steps = new Steps();
        steps.when(
                stillOwns(steps),
                () -> underLease(steps.put(
                        tables.subscriptions.name(),
                        with("connection", CONNECTION).and("topic", TOPIC).and("granted", true))));
        return steps.prepare();
    }

    /** Takes a client ID and a user, and returns the user, the permission and the claim. */
    private Prepared lookUp() {
        Steps steps = new Steps();
        steps.get(tables.users.name(), with("name", arg(1)));
        steps.get(tables.permissions.name(), with("name", arg(1)));
        steps.getForUpdate(tables.clients.name(), with("id", CLIENT));
        return steps.prepare();
    }

    private Prepared writesOfAdmission(boolean displaces) {
        Steps steps = new Steps();
        claim(steps).quiet();
        if (displaces) {
            disconnect(steps, DISPLACED).quiet();
        }
        recordConnection(steps);
        return steps.prepare();
    }

    private Condition stillOwns(Steps steps) {
        return equal(
                steps.get(tables.clients.name(), with("id", CLIENT)).quiet().column("connection"), CONNECTION);
    }

    private RowStep claim(Steps steps) {
        return underLease(steps.put(
                tables.clients.name(),
                with("id", CLIENT).and("connection", CONNECTION).and("broker", BROKER)));
    }

    private void recordConnection(Steps steps) {
        underLease(steps.put(
                        tables.connections.name(),
                        with("id", CONNECTION)
                                .and("client", CLIENT)
                                .and("user", USER)
                                .and("filler", FILLER)))
                .quiet();
    }

    private RangeStep disconnect(Steps steps, Expression connection) {
        steps.delete(tables.connections.name(), with("id", connection)).quiet();
        return steps.deletePrefix(tables.subscriptions.name(), with("connection", connection));
    }

    private RowStep underLease(RowStep put) {
        return leased ? put.lease(LEASE) : put;
    }

    private Arguments arguments(DeviceOrder order, Arguments arguments) {
        arguments
                .add(names.clientId(order.device(), order.generation()))
                .add(names.connectionId(order.device(), order.connection()));
        return switch (order.kind()) {
            case ADMIT ->
                arguments
                        .add(order.tenancy().leaseValue)
                        .add(Names.name(order.user()))
                        .add(order.tenancy().broker)
                        .add(names.filler(order.connection(), order.fillerBytes()));
            case RELEASE -> arguments;
            case SUBSCRIBE -> arguments.add(order.tenancy().leaseValue).add(WaveTables.topic(order.topic()));
        };
    }

    void runOneShot(Twinlog db, DeviceOrder order, Callback callback) {
        Prepared program = switch (order.kind()) {
            case ADMIT -> admit;
            case RELEASE -> release;
            case SUBSCRIBE -> subscribe;
        };
        db.run(program, arguments(order, Call.reusedArguments()), callback);
    }

    Answer read(DeviceOrder order, Result result) {
        List<StepResult> steps = result.steps();
        if (steps.isEmpty()) {
            return Answer.unchanged(result.version());
        }
        long deleted = steps.getLast() instanceof StepResult.Count count ? count.count() : 0;
        return switch (order.kind()) {
            case ADMIT -> admitted(order.device(), result.version(), row(result, 0), deleted);
            case RELEASE -> Answer.applied(result.version(), deleted);
            case SUBSCRIBE -> Answer.applied(result.version(), row(result, 0).isPresent() ? 1 : 0);
        };
    }

    private static Optional<Row> row(Result result, int place) {
        StepResult.OneRow step = (StepResult.OneRow) result.steps().get(place);
        return Optional.ofNullable(step.row()).map(row -> result.toRow(step.tableId(), row));
    }

    private Answer admitted(int device, Version version, Optional<Row> oldClaim, long deleted) {
        return oldClaim.map(row -> new Answer(
                        version,
                        true,
                        names.connectionIn(row.getBytes("connection"), device),
                        row.getLong("broker"),
                        deleted))
                .orElseGet(() -> Answer.applied(version, deleted));
    }

    private record Decision(boolean allowed, Optional<Row> oldClaim) {}

    /** Two round trips: the reads, and then, as the client decides, the writes with the commit. */
    void admitInteractively(Twinlog db, DeviceCall call) {
        var _ = db.transactAsync(transaction -> decide(transaction, call)).whenComplete((committed, error) -> {
            if (error != null) {
                call.fail(Clients.failure(error));
            } else if (committed.value().allowed()) {
                call.succeed(admitted(
                        call.device, committed.version(), committed.value().oldClaim(), Answer.NOT_TOLD));
            } else {
                call.succeed(Answer.unchanged(committed.version()));
            }
        });
    }

    private CompletableFuture<Decision> decide(Transaction transaction, DeviceCall call) {
        Arguments keys = Arguments.of(names.clientId(call.device, call.generation), Names.name(call.user));
        return transaction.runAsync(lookUp, keys).thenApply(found -> {
            boolean allowed =
                    row(found, 0).filter(user -> user.getBoolean("enabled")).isPresent()
                            && row(found, 1).isPresent();
            Optional<Row> oldClaim = row(found, 2);
            if (allowed) {
                Arguments arguments = arguments(call.order(), new Arguments());
                oldClaim.ifPresent(row -> arguments.add(row.getBytes("connection")));
                transaction.runAtCommit(oldClaim.isPresent() ? takeOver : admitAbsent, arguments);
            }
            return new Decision(allowed, oldClaim);
        });
    }
}
