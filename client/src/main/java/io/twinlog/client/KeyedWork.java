package io.twinlog.client;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.RequestRecord.ON_DISK;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.program.Program;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * One asking of a keyed request that is no program. The key is taken before the work, and its answer is noted after. Whatever has begun
 * by the caller's deadline is seen to its end, so that the key is not left taken with no answer.
 */
final class KeyedWork {
    private enum Stage {
        TAKING_THE_KEY,
        AWAITING_ANOTHER_COPY,
        WORKING,
        GIVEN_UP
    }

    private final Calls calls;
    private final RequestRecord record;
    /** It may hold a large request, so it is dropped once it can no longer begin. */
    private volatile Function<Twinlog, CompletableFuture<String>> work;

    private final Asking asking;
    private final AtomicReference<Stage> stage = new AtomicReference<>(Stage.TAKING_THE_KEY);

    KeyedWork(Calls calls, RequestRecord record, Function<Twinlog, CompletableFuture<String>> work) {
        this.calls = calls;
        this.record = record;
        this.work = work;
        this.asking = new Asking(calls);
    }

    CompletableFuture<String> start() {
        return RequestRecord.tableFor(asking, new Program(List.of()))
                .thenCompose(ready -> record.find(asking.inTime().inEpoch(0), ON_DISK, null))
                .thenCompose(found -> byTheDeadline(found.isPresent() ? goOn(found) : take()));
    }

    private CompletableFuture<String> byTheDeadline(CompletableFuture<String> whole) {
        CompletableFuture<String> answer = calls.promise();
        var unused = whole.whenComplete((text, error) -> {
            if (error == null) {
                answer.complete(text);
            } else {
                answer.completeExceptionally(TwinlogException.unwrap(error));
            }
        });
        if (!answer.isDone()) {
            var unusedTimer = calls.after(asking.nanosLeft()).thenRun(() -> {
                if (!answer.isDone()) {
                    Stage last = stage.getAndSet(Stage.GIVEN_UP);
                    if (last != Stage.WORKING) {
                        work = db -> givenUp();
                    }
                    answer.completeExceptionally(tooLate(last));
                }
            });
        }
        return answer;
    }

    private static TwinlogException tooLate(Stage stage) {
        return switch (stage) {
            case TAKING_THE_KEY, GIVEN_UP ->
                TwinlogException.of(ErrorCode.TIMED_OUT, "its time ran out before it could run");
            case AWAITING_ANOTHER_COPY ->
                TwinlogException.of(
                        ErrorCode.UNKNOWN_OUTCOME, "this request was begun before, and its answer is not known");
            case WORKING ->
                TwinlogException.of(
                        ErrorCode.UNKNOWN_OUTCOME, "this request is still under way; send it again for its answer");
        };
    }

    private CompletableFuture<String> take() {
        return record.find(asking.patiently().onlyWhile(() -> stage.get() != Stage.GIVEN_UP), ON_DISK, Columns.NONE)
                .thenCompose(this::goOn);
    }

    /** @param found empty if this asking has taken the key */
    private CompletableFuture<String> goOn(Optional<RequestRecord.Found> found) {
        if (found.isEmpty()) {
            return enter(Stage.WORKING)
                    ? doWork()
                    : record.erase(asking.patiently(), ON_DISK).thenCompose(erased -> givenUp());
        }
        Row row = record.checked(found.get());
        if (!row.isNull("answer")) {
            return CompletableFuture.completedFuture(row.getString("answer"));
        }
        return enter(Stage.AWAITING_ANOTHER_COPY)
                ? calls.after(calls.timing().longestBackoff()).thenCompose(due -> take())
                : givenUp();
    }

    private boolean enter(Stage next) {
        return stage.updateAndGet(now -> now == Stage.GIVEN_UP ? now : next) == next;
    }

    private static CompletableFuture<String> givenUp() {
        return CompletableFuture.failedFuture(tooLate(Stage.GIVEN_UP));
    }

    private CompletableFuture<String> doWork() {
        CompletableFuture<String> answer =
                CompletableFuture.completedFuture(asking.patientlyOnceSent()).thenCompose(work);
        return answer.handle((text, thrown) -> Optional.ofNullable(thrown))
                .thenCompose(
                        thrown -> (thrown.isEmpty() ? note(with("answer", answer.join())) : noteFailure(thrown.get()))
                                .handle((noted, error) -> true))
                .thenCompose(done -> answer);
    }

    private CompletableFuture<?> note(Columns content) {
        return record.note(asking.patiently(), ON_DISK, content);
    }

    /** A {@link Failure} comes from this process. If that could not read the request, the key is left free. */
    private CompletableFuture<?> noteFailure(Throwable thrown) {
        Throwable cause = TwinlogException.unwrap(thrown);
        if (cause instanceof Failure own && own.code() != ErrorCode.BAD_REQUEST) {
            cause = TwinlogException.of(own.code(), String.valueOf(own.getMessage()));
        }
        if (cause instanceof TwinlogException error && Asking.isFinal(error)) {
            return note(record.refusal(error));
        }
        boolean hadNoEffect = cause instanceof Failure
                || (cause instanceof TwinlogException error && error.outcome() != Outcome.UNKNOWN);
        return hadNoEffect ? record.erase(asking.patiently(), ON_DISK) : CompletableFuture.completedFuture(false);
    }
}
