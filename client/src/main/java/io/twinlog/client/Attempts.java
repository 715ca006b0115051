package io.twinlog.client;

import io.twinlog.client.internal.Call;
import io.twinlog.client.internal.OpenTransactions;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a transaction's function until it commits, fails for good, or runs out of time. */
final class Attempts<T extends @Nullable Object> {
    /** The client whose blocking transaction this thread is in. */
    private static final ThreadLocal<@Nullable Client> INSIDE = new ThreadLocal<>();

    private final Calls calls;
    private final Call.Terms terms;
    private final OpenTransactions.Ticket ticket;
    private Attempt attempt;
    private int retries;

    /** How the function's latest run ends. It fails if the time runs out first. */
    private volatile @Nullable CompletableFuture<Ending<T>> running;

    private Attempts(Calls calls, Call.Terms terms, OpenTransactions.Ticket ticket) {
        this.calls = calls;
        this.terms = terms;
        this.ticket = ticket;
        this.attempt = new Attempt(calls, terms, ticket, calls.client().steadyMicros(), Attempt.Mode.STALE);
    }

    static <T extends @Nullable Object> Committed<T> runHere(Calls calls, Function<Transaction, T> function) {
        Promise.requireMayBlock(calls.driver());
        Client outer = INSIDE.get();
        if (calls.client().equals(outer)) {
            throw new IllegalStateException(
                    "a transaction's function must not begin another, which would commit by itself: use the one that it was given");
        }
        CompletableFuture<Attempts<T>> turn = calls.promise();
        whenItMayBegin(calls, refusal -> turn.completeExceptionally(Promise.wrap(refusal)), turn::complete);
        Attempts<T> attempts;
        try {
            attempts = Promise.await(turn);
        } finally {
            if (turn.isCompletedExceptionally()) {
                calls.client().transactions.onRefusalHeard();
            }
        }
        Throwable thrown = null;
        INSIDE.set(calls.client());
        try {
            Optional<Committed<T>> committed;
            do {
                committed =
                        Promise.await(attempts.attempt(tx -> CompletableFuture.completedFuture(function.apply(tx))));
            } while (committed.isEmpty());
            return committed.get();
        } catch (RuntimeException e) {
            thrown = e;
            throw e;
        } finally {
            INSIDE.set(outer);
            attempts.end(thrown);
        }
    }

    static <T extends @Nullable Object> CompletableFuture<Committed<T>> runAsync(
            Calls calls, Function<Transaction, ? extends CompletionStage<T>> function) {
        CompletableFuture<Committed<T>> outcome = calls.promise();
        Consumer<TwinlogException> refused = refusal -> {
            calls.client().transactions.onRefusalHeard();
            outcome.completeExceptionally(refusal);
        };
        Attempts.<T>whenItMayBegin(calls, refused, attempts -> attempts.attemptUntilSettled(function, outcome));
        return outcome;
    }

    /** @param refused is told if its turn comes too late */
    private static <T extends @Nullable Object> void whenItMayBegin(
            Calls calls, Consumer<TwinlogException> refused, Consumer<Attempts<T>> begin) {
        Call.Terms terms = calls.onAnyNode().terms().ofTransaction();
        calls.client().transactions.enter(new OpenTransactions.Ticket(terms) {
            private volatile @Nullable Attempts<T> begun;

            @Override
            protected void begin() {
                Attempts<T> attempts = new Attempts<>(calls, terms, this);
                begun = attempts;
                begin.accept(attempts);
            }

            @Override
            protected void onOverdue(Reply.Failed why) {
                Attempts<T> attempts = begun;
                CompletableFuture<Ending<T>> function = attempts == null ? null : attempts.running;
                if (function != null) {
                    function.completeExceptionally(TwinlogException.of(why));
                }
            }

            @Override
            protected void refuse(Reply.Failed why) {
                refused.accept(TwinlogException.of(why));
            }
        });
    }

    private void end(@Nullable Throwable error) {
        boolean lost = error instanceof TwinlogException.Refused || error instanceof TwinlogException.UnknownOutcome;
        attempt.endTurn();
        calls.client().transactions.leave(ticket, !lost);
    }

    private void attemptUntilSettled(
            Function<Transaction, ? extends CompletionStage<T>> function, CompletableFuture<Committed<T>> outcome) {
        var unused = attempt(function).whenComplete((committed, error) -> {
            if (error != null) {
                end(TwinlogException.unwrap(error));
                outcome.completeExceptionally(TwinlogException.unwrap(error));
            } else if (committed.isEmpty()) {
                attemptUntilSettled(function, outcome);
            } else {
                end(null);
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
        CompletableFuture<Ending<T>> ended = start.thenCompose(function).handle(Ending<T>::new);
        running = ended;
        return ended.thenCompose(ending -> ending.thrown == null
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
        attempt.abandon(error instanceof TwinlogException refusal && refusal.code() == ErrorCode.OVERLOADED);
        if (error instanceof TwinlogException failure && worthRetrying(failure.code())) {
            // There is no pause after a failed check, because that does not show that the cluster is busy.
            long pause =
                    attempt.fallsBack() || retries++ == 0 ? 0 : calls.timing().backoff(retries - 2);
            attempt = attempt.next();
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
