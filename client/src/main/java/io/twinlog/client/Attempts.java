package io.twinlog.client;

import io.twinlog.client.core.Call;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a transaction's function until it commits, fails for good, or runs out of time. */
final class Attempts<T extends @Nullable Object> {
    private final Calls calls;
    private final Call.Terms terms;
    /** Kept across attempts, so that a transaction which keeps losing becomes the oldest and wins. */
    private final long age;

    private Attempt attempt;
    private int retries;

    Attempts(Calls calls) {
        this.calls = calls;
        this.terms = calls.onAnyNode().terms();
        this.age = calls.client().steadyMicros();
        this.attempt = new Attempt(calls, terms, age, Attempt.Mode.STALE);
    }

    Committed<T> runHere(Function<Transaction, T> function) {
        Promise.requireMayBlock(calls.driver());
        calls.client().openTransactions.incrementAndGet();
        try {
            Optional<Committed<T>> committed;
            do {
                committed = Promise.await(attempt(tx -> CompletableFuture.completedFuture(function.apply(tx))));
            } while (committed.isEmpty());
            return committed.get();
        } finally {
            calls.client().openTransactions.decrementAndGet();
        }
    }

    CompletableFuture<Committed<T>> runAsync(Function<Transaction, ? extends CompletionStage<T>> function) {
        CompletableFuture<Committed<T>> outcome = calls.promise();
        calls.client().openTransactions.incrementAndGet();
        attemptUntilSettled(function, outcome);
        return outcome;
    }

    private void attemptUntilSettled(
            Function<Transaction, ? extends CompletionStage<T>> function, CompletableFuture<Committed<T>> outcome) {
        var unused = attempt(function).whenComplete((committed, error) -> {
            if (error == null && committed.isEmpty()) {
                attemptUntilSettled(function, outcome);
                return;
            }
            calls.client().openTransactions.decrementAndGet();
            if (error != null) {
                outcome.completeExceptionally(TwinlogException.unwrap(error));
            } else {
                outcome.complete(committed.get());
            }
        });
    }

    /** Ends empty when it is time for the next attempt. */
    private CompletableFuture<Optional<Committed<T>>> attempt(
            Function<Transaction, ? extends CompletionStage<T>> function) {
        Transaction tx = new Transaction(calls, attempt);
        CompletableFuture<Transaction> start = calls.promise();
        start.complete(tx);
        return start.thenCompose(function)
                .handle(Ending<T>::new)
                .thenCompose(ending -> ending.thrown == null
                        ? commit(tx, ending.value)
                        : rollBack(tx, TwinlogException.unwrap(ending.thrown)));
    }

    private record Ending<V extends @Nullable Object>(
            V value, @Nullable Throwable thrown) {}

    private CompletableFuture<Optional<Committed<T>>> commit(Transaction tx, T value) {
        try {
            return tx.commit()
                    .thenApply(result -> Optional.of(new Committed<>(value, result.version())))
                    .exceptionallyCompose(error -> retryOrFail(sharpen(TwinlogException.unwrap(error))));
        } catch (TwinlogException pastALimit) {
            return rollBack(tx, pastALimit);
        }
    }

    private Throwable sharpen(Throwable error) {
        return error instanceof TwinlogException.Erased erased && attempt.resetProvesNotApplied()
                ? TwinlogException.of(new Reply.Failed(
                        0, erased.epoch(), ErrorCode.CONFLICT, "the transaction lost its locks to a reset"))
                : error;
    }

    /** The function may have thrown because it saw rows from different moments, or old ones. */
    private CompletableFuture<Optional<Committed<T>>> rollBack(Transaction tx, Throwable thrown) {
        return tx.rollBack()
                .handle(Ending<Result>::new)
                .thenCompose(ending -> ending.thrown == null
                        ? CompletableFuture.failedFuture(Promise.wrap(thrown))
                        : unconfirmed(thrown, TwinlogException.unwrap(ending.thrown)));
    }

    /** A failed condition is itself a confirmed answer, so the function's own word for it stands. */
    private CompletableFuture<Optional<Committed<T>>> unconfirmed(Throwable thrown, Throwable error) {
        return error instanceof TwinlogException.ConditionFailed
                ? CompletableFuture.failedFuture(Promise.wrap(thrown))
                : retryOrFail(error);
    }

    private CompletableFuture<Optional<Committed<T>>> retryOrFail(Throwable error) {
        attempt.abandon();
        if (error instanceof TwinlogException failure && worthRetrying(failure.code())) {
            // There is no pause after a failed check, because that does not show that the cluster is busy.
            long pause =
                    attempt.fallsBack() || retries++ == 0 ? 0 : calls.timing().backoff(retries - 2);
            attempt = new Attempt(calls, terms, age, attempt.next());
            if (calls.timing().now() + pause < terms.deadline() && !calls.core().isClosed()) {
                return calls.after(pause).thenApply(due -> Optional.empty());
            }
        }
        return CompletableFuture.failedFuture(Promise.wrap(error));
    }

    private boolean worthRetrying(ErrorCode code) {
        return switch (code) {
            case CONFLICT -> true;
            case OVERLOADED, UNAVAILABLE -> calls.client().retryRefusals;
            default -> false;
        };
    }
}
