package io.twinlog.workload;

import static io.twinlog.workload.ListTables.ITEMS;
import static io.twinlog.workload.ListTables.columns;
import static io.twinlog.workload.ListTables.list;

import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Transaction;
import io.twinlog.checker.history.Transaction.Style;
import io.twinlog.checker.history.Verdict;
import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.program.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One transaction that is sent whole. */
final class OneShot {
    private final Context context;
    private final ListTables tables;
    private final Steps steps = new Steps();
    private final List<Function<Result, Operation>> answered = new ArrayList<>();
    private final List<Operation> unanswered = new ArrayList<>();
    private @Nullable Key guarded;

    OneShot(Context context, ListTables tables, List<Intent> intents) {
        this.context = context;
        this.tables = tables;
        intents.forEach(this::add);
    }

    private void add(Intent intent) {
        switch (intent) {
            case Intent.Get(Key key) -> get(key);
            case Intent.Append(Key key) -> {
                int element = context.unique();
                Expression ownOldItems = new Expression.ColumnOf(answered.size(), ITEMS);
                RowStep step = steps.upsert(tables.name(key.space()), ListTables.appended(key, ownOldItems, element));
                answered.add(result -> new Operation.Append(key, element, list(result.row(step))));
                unanswered.add(new Operation.Append(key, element, null));
            }
            case Intent.Delete(Key key) -> {
                RowStep step = steps.delete(tables.name(key.space()), columns(key));
                answered.add(result -> new Operation.Delete(key, list(result.row(step))));
                unanswered.add(new Operation.Delete(key, null));
            }
            case Intent.Search search -> {
                RangeStep step = steps.scan(search.scan(tables));
                answered.add(result -> search.found(result.page(step)));
            }
        }
    }

    private RowStep get(Key key) {
        RowStep step = steps.get(tables.name(key.space()), columns(key));
        answered.add(result -> new Operation.Read(key, list(result.row(step))));
        return step;
    }

    /** Ends with a condition on a row that it has not written. If that fails, the error tells what the row held. */
    void guardBy(Key key) {
        guarded = key;
        RowStep step = get(key);
        if (context.oneIn(2)) {
            step.expect(Columns.NONE);
        } else {
            steps.when(step.found(), () -> steps.abort(step.column(ITEMS)));
        }
    }

    void send(int actor, Twinlog client, Style style, Consumer<Transaction> then) {
        context.send(() -> start(client, style), answer -> {
            Result result = answer.value();
            if (result != null) {
                List<Operation> operations =
                        answered.stream().map(step -> step.apply(result)).toList();
                then.accept(new Transaction(actor, style, Context.committed(answer, result.version()), operations));
                return;
            }
            Call call = context.failed(answer);
            if (call.verdict() == Verdict.CONDITION_FAILED && answer.error() instanceof TwinlogException error) {
                noteFailedGuard(error);
            }
            then.accept(new Transaction(actor, style, call, List.copyOf(unanswered)));
        });
    }

    private CompletableFuture<Result> start(Twinlog client, Style style) {
        PreparedShapes.Call call = context.oneIn(2)
                ? context.shapes.callOf(steps.toProgram())
                : new PreparedShapes.Call(Prepared.once(steps.toProgram()), Arguments.none());
        return switch (style) {
            case READ -> client.reads().runAsync(call.program(), call.arguments());
            case STALE_READ -> client.staleReads().runAsync(call.program(), call.arguments());
            case ONE_SHOT, INTERACTIVE -> client.runAsync(call.program(), call.arguments());
        };
    }

    private void noteFailedGuard(TwinlogException error) {
        if (guarded == null) {
            context.problem("a transaction with no condition failed one: " + error.getMessage());
        } else {
            boolean found = error.code() == ErrorCode.ABORTED;
            unanswered.add(new Operation.Read(guarded, found ? ListTables.parse(error.detail()) : Elements.ABSENT));
        }
    }
}
