package io.twinlog.workload;

import static io.twinlog.workload.ListTables.columns;
import static io.twinlog.workload.ListTables.list;

import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Transaction.Style;
import io.twinlog.checker.history.Verdict;
import io.twinlog.client.Committed;
import io.twinlog.client.Row;
import io.twinlog.client.Terms;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.workload.Context.Answer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One interactive transaction. It reads a list and writes back a longer one, so only its checks or its locks keep updates from being
 * lost. Each attempt appends elements of its own, which must never be seen unless it is the last.
 */
final class Interactive {
    /** The function's own exception. The client passes it on only if all that the function read was true. */
    private static final class ChangedMyMind extends RuntimeException {
        private static final long serialVersionUID = 1;

        ChangedMyMind() {
            super(null, null, false, false);
        }
    }

    private final Context context;
    private final ListTables tables;
    private final List<Intent> intents;
    private final int actor;
    /** If not zero, the function throws at its end. Its exception names no epoch, so it is tied to this one. */
    private final long throwsInEpoch;

    private @Nullable Attempt latest;

    Interactive(Context context, ListTables tables, List<Intent> intents, int actor) {
        this.context = context;
        this.tables = tables;
        this.intents = intents;
        this.actor = actor;
        throwsInEpoch =
                context.oneIn(8) ? context.client(actor).lastKnownEpoch().orElse(0) : 0;
    }

    void send(Consumer<io.twinlog.checker.history.Transaction> then) {
        Twinlog client = context.client(actor).inEpoch(throwsInEpoch);
        context.send(() -> client.transactAsync(this::attempt), answer -> then.accept(recordOf(callOf(answer))));
    }

    private CompletableFuture<Boolean> attempt(Transaction tx) {
        Attempt attempt = new Attempt(tx);
        context.soon(() -> {
            if (context.oneIn(4)) {
                tx.takeLocks();
            }
            if (latest != null) {
                context.history.add(recordOf(new Call(latest.start, attempt.start, Verdict.NOT_APPLIED, Stamp.NONE)));
            }
            latest = attempt;
            attempt.next();
        });
        return attempt.returned;
    }

    private Call callOf(Answer<Committed<Boolean>> answer) {
        if (answer.value() != null) {
            // The checker cannot see this when the rows are the same in both epochs.
            if (latest != null && !Set.of(answer.value().epoch()).containsAll(latest.epochs)) {
                context.problem("an attempt that read in epochs " + latest.epochs + " committed at "
                        + answer.value().version());
            }
            return Context.committed(answer, answer.value().version());
        }
        return answer.error() instanceof ChangedMyMind
                ? new Call(answer.start(), answer.end(), Verdict.CONDITION_FAILED, Stamp.epochOnly(throwsInEpoch))
                : context.failed(answer);
    }

    private io.twinlog.checker.history.Transaction recordOf(Call call) {
        List<Operation> operations = latest == null ? List.of() : List.copyOf(latest.operations);
        return new io.twinlog.checker.history.Transaction(actor, Style.INTERACTIVE, call, operations);
    }

    private final class Attempt {
        final long start = context.now();
        final List<Operation> operations = new ArrayList<>();
        final Set<Long> epochs = new HashSet<>();
        final CompletableFuture<Boolean> returned = new CompletableFuture<>();
        private final Transaction tx;

        Attempt(Transaction tx) {
            this.tx = tx;
        }

        void next() {
            if (operations.size() < intents.size()) {
                take(intents.get(operations.size()));
            } else if (throwsInEpoch != 0) {
                returned.completeExceptionally(new ChangedMyMind());
            } else {
                returned.complete(true);
            }
        }

        private void take(Intent intent) {
            switch (intent) {
                case Intent.Get(Key key) -> get(key, false, row -> operations.add(new Operation.Read(key, list(row))));
                case Intent.Append(Key key) ->
                    get(key, context.oneIn(2), row -> {
                        int element = context.unique();
                        tx.put(
                                tables.name(key.space()),
                                ListTables.appended(key, Terms.value(ListTables.text(row)), element));
                        operations.add(new Operation.Append(key, element, list(row)));
                    });
                case Intent.Delete(Key key) ->
                    get(key, context.oneIn(2), row -> {
                        tx.delete(tables.name(key.space()), columns(key));
                        operations.add(new Operation.Delete(key, list(row)));
                    });
                case Intent.Search search -> {
                    if (context.oneIn(20)) {
                        tx.lockTable(search.scan(tables).table(), context.oneIn(2));
                    }
                    ask(() -> tx.scanAsync(search.scan(tables)), page -> {
                        epochs.add(page.version().epoch());
                        operations.add(search.found(page));
                    });
                }
            }
        }

        private void get(Key key, boolean forUpdate, Consumer<Optional<Row>> then) {
            String table = tables.name(key.space());
            ask(() -> forUpdate ? tx.getForUpdateAsync(table, columns(key)) : tx.getAsync(table, columns(key)), then);
        }

        private <T> void ask(Supplier<CompletableFuture<T>> request, Consumer<T> then) {
            context.send(request, answer -> {
                if (answer.value() == null) {
                    returned.completeExceptionally(answer.error());
                } else {
                    then.accept(answer.value());
                    next();
                }
            });
        }
    }
}
