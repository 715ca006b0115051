package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The time of one asking of a keyed request, which takes several calls. */
final class Asking {
    /** A call whose outcome the record depends on goes on when its caller has given up, for as long as the record can last. */
    private static final Duration PATIENCE = Duration.ofMillis(Limits.REQUEST_KEY_TTL_MS);

    private final Calls calls;
    private final long deadline;

    Asking(Calls calls) {
        this.calls = calls;
        this.deadline = calls.terms().deadline();
    }

    /** The caller's own terms, with no more than the time that is left. */
    Twinlog inTime() {
        return new Twinlog(calls.withTimeout(Duration.ofNanos(Math.max(1, nanosLeft()))));
    }

    Twinlog inAnyEpoch() {
        return inTime().inEpoch(0);
    }

    Twinlog patiently() {
        return new Twinlog(calls.inEpoch(0)).regardless().withTimeout(PATIENCE);
    }

    /** Its calls are sent only while the caller waits, but their outcome is awaited for longer. */
    Twinlog patientlyOnceSent() {
        Duration timeout = Duration.ofNanos(Math.max(PATIENCE.toNanos(), calls.timeoutNanos()));
        return new Twinlog(calls).withTimeout(timeout).onlyWhile(() -> nanosLeft() > 0);
    }

    /** For a call that must not pass a refusal on, since the request may have run before. It is made again for as long as there is time. */
    <T> CompletableFuture<T> insisting(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> outcome = calls.promise();
        insist(call, 0, outcome);
        return outcome;
    }

    private <T> void insist(Supplier<CompletableFuture<T>> call, int refusals, CompletableFuture<T> outcome) {
        CompletableFuture<Boolean> due = refusals == 0
                ? CompletableFuture.completedFuture(true)
                : calls.after(Math.min(nanosLeft(), calls.timing().backoff(refusals)));
        var unused = due.thenCompose(now -> call.get()).whenComplete((result, error) -> {
            if (error == null) {
                outcome.complete(result);
            } else if (mayPass(TwinlogException.unwrap(error))
                    && nanosLeft() > 0
                    && calls.wanted().getAsBoolean()) {
                insist(call, refusals + 1, outcome);
            } else {
                outcome.completeExceptionally(error);
            }
        });
    }

    private static boolean mayPass(Throwable error) {
        return ChangeFeed.isPassing(error)
                && error instanceof TwinlogException refusal
                && refusal.code() != ErrorCode.MEMORY_FULL
                && refusal.code() != ErrorCode.WRONG_EPOCH;
    }

    long nanosLeft() {
        return Math.max(0, deadline - calls.timing().now());
    }

    /** Whether a later copy must get this error too. Types and rights are left out, since they are often put right by then. */
    static boolean isFinal(TwinlogException error) {
        return isRefusedForGood(error)
                && !List.of(ErrorCode.WRONG_TYPE, ErrorCode.FORBIDDEN, ErrorCode.UNAUTHENTICATED)
                        .contains(error.code());
    }

    static boolean isRefusedForGood(TwinlogException error) {
        return error.outcome() == Outcome.NOT_APPLIED && !error.code().retryable();
    }
}
