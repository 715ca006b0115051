package io.twinlog.client;

import io.twinlog.client.internal.Call;
import io.twinlog.client.internal.Statement;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Fingerprint;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a program only under a schema that a test accepts. The client's own may be of any age, so the transaction begins by
 * checking that the schema which was tested is still the one in force. It scans an empty range, whose result depends on nothing
 * but the table's id, and a {@link Step.Check} compares that result together with the schema's revision and history.
 */
final class SchemaGuard {
    private record Checking(Column firstOfKey, Statement statement) {}

    private final Statement statement;
    private final String tableName;
    private final long epoch;
    private final Consumer<Schema> test;
    private volatile @Nullable Checking checking;

    /** @param epoch the one that the program needs, or zero for any */
    SchemaGuard(Statement statement, String tableName, long epoch, Consumer<Schema> test) {
        this.epoch = epoch;
        this.statement = statement;
        this.tableName = tableName;
        this.test = test;
    }

    SchemaGuard around(Statement other) {
        return new SchemaGuard(other, tableName, epoch, test);
    }

    SchemaGuard and(long neededEpoch, Consumer<Schema> further) {
        long oldest = epoch == 0 || neededEpoch == 0 ? Math.max(epoch, neededEpoch) : Math.min(epoch, neededEpoch);
        return new SchemaGuard(statement, tableName, oldest, test.andThen(further));
    }

    /** For a program that has only read, or has run under locks and has yet to commit. */
    Result check(Result result) {
        if (epoch != 0 && result.epoch() != epoch) {
            throw emptied();
        }
        return TwinlogException.translating(() -> {
            test.accept(result.schemaAsServed());
            return result;
        });
    }

    private TwinlogException emptied() {
        return TwinlogException.of(
                ErrorCode.WRONG_EPOCH, "the table " + tableName + " was emptied by a reset while it was being listed");
    }

    CompletableFuture<Result> run(Calls calls, Arguments arguments) {
        if (epoch != 0 && calls.epoch() != 0 && calls.epoch() != epoch) {
            return CompletableFuture.failedFuture(emptied());
        }
        Call.Terms terms = (calls.epoch() == 0 ? calls.inEpoch(epoch) : calls).terms();
        try {
            return runUnder(calls.client().catalog.newest(), calls, arguments, terms);
        } catch (Failure | TwinlogException perhapsOfAnOldSchema) {
            return runUnderCurrent(calls, arguments, terms);
        }
    }

    private CompletableFuture<Result> runUnderCurrent(Calls calls, Arguments arguments, Call.Terms terms) {
        return calls.call(new Command.ReadSchema(), null, false, terms).thenCompose(result -> {
            Schema current = result.schemaAsServed();
            return TwinlogException.translating(() -> runUnder(current, calls, arguments, terms));
        });
    }

    private CompletableFuture<Result> runUnder(Schema schema, Calls calls, Arguments arguments, Call.Terms terms) {
        test.accept(schema);
        Table table = schema.table(tableName);
        ByteSink seen = new ByteSink();
        Results.writeRows(seen, 0, table.id(), List.of(), false);
        Fingerprint.addSchema(seen, schema);
        ByteSink all = new ByteSink();
        new Fingerprint().write(seen.array(), seen.size(), all);
        Statement checked = checkingFor(table);
        Command command = new Command.Run(
                checked.inline(), all.writeRaw(arguments.encode()).toByteArray());
        return calls.call(command, checked, checked.mayWrite(), terms)
                .exceptionallyCompose(thrown -> TwinlogException.unwrap(thrown) instanceof TwinlogException error
                                && error.code() == ErrorCode.CONFLICT
                        ? runUnderCurrent(calls, arguments, terms)
                        : CompletableFuture.failedFuture(thrown));
    }

    private Statement checkingFor(Table table) {
        Column first = table.columnAt(0);
        Checking known = checking;
        if (known == null || !known.firstOfKey.equals(first)) {
            Columns any = Columns.with(first.name(), anyValueOf(first.type()));
            List<Step> steps = new ArrayList<>();
            steps.add(Scan.of(tableName).prefix(any).to(any).limit(1).toStep(false));
            steps.add(new Step.Check(0));
            steps.addAll(statement.program().steps());
            known = new Checking(first, statement.within(new Program(steps), statement.reused()));
            checking = known;
        }
        return known.statement;
    }

    private static Value anyValueOf(ColumnType type) {
        return switch (type) {
            case STRING -> Value.of("");
            case BYTES -> Value.of(new byte[0]);
            case INT64, DOUBLE -> Value.of(0);
            case BOOL -> Value.of(false);
        };
    }
}
