package io.twinlog.client;

import static io.twinlog.client.Columns.with;

import io.twinlog.client.core.Catalog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Program;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A write that runs at most once for its key. {@link Twinlog#keyed} makes one. A refusal that is retryable is not remembered, and
 * says only that this asking had no effect.
 */
public final class KeyedCall {
    private final Calls calls;
    private final RequestRecord record;
    private final long deadline;
    private volatile CompletableFuture<Boolean> noted = CompletableFuture.completedFuture(true);

    KeyedCall(Calls calls, RequestRecord record) {
        this.calls = calls;
        this.record = record;
        this.deadline = calls.terms().deadline();
    }

    /** The program's results are kept by its own transaction, so whatever fails, they can be given again. */
    public Result run(Prepared program, Arguments arguments) {
        return calls.await(() -> runAsync(program, arguments));
    }

    public CompletableFuture<Result> runAsync(Prepared program, Arguments arguments) {
        if (!program.mayWrite()) {
            return new Twinlog(calls).runAsync(program, arguments);
        }
        Arguments kept = arguments.copy();
        return record.tableFor(program.program()).thenCompose(table -> run(program, kept, table));
    }

    /**
     * Wait for this before closing the client straight after an answer. Otherwise a later asking can be answered only while the
     * commit is in the nodes' recent history.
     */
    public CompletableFuture<Boolean> noted() {
        return noted;
    }

    private CompletableFuture<Result> run(Prepared program, Arguments arguments, String table) {
        return record.runKeeping(new Twinlog(calls), program, arguments, table)
                .thenCompose(result -> noteVersion(table, result))
                .exceptionallyCompose(thrown -> {
                    if (!(TwinlogException.unwrap(thrown) instanceof TwinlogException error) || !isFinal(error)) {
                        return CompletableFuture.failedFuture(thrown);
                    }
                    // Its conditions may have failed because it has run before. If not, no later copy may run either.
                    boolean used = RequestRecord.saysThatItExists(error);
                    return record.find(table, used ? null : RequestRecord.refusal(error))
                            .thenCompose(found -> found.map(this::replay)
                                    .orElseGet(() -> used
                                            ? run(program, arguments, table)
                                            : CompletableFuture.failedFuture(error)));
                });
    }

    /** Types and rights are left out, since they are often put right by the time of a retry. */
    private static boolean isFinal(TwinlogException error) {
        return error.outcome() == Outcome.NOT_APPLIED
                && !error.code().retryable()
                && !List.of(ErrorCode.WRONG_TYPE, ErrorCode.FORBIDDEN, ErrorCode.UNAUTHENTICATED)
                        .contains(error.code());
    }

    /**
     * A transaction cannot know its own version, so that is noted afterwards. On disk the nodes have written it already, but a reset
     * changes it until the commit is settled. A note in the same epoch comes after that, so the answer waits for the note.
     */
    private CompletableFuture<Result> noteVersion(String table, Result result) {
        CompletableFuture<Result> note = record.note(
                table, result.epoch(), with("answer", result.version().toString()));
        if (table.equals(RequestRecord.IN_MEMORY)) {
            noted = succeeds(note);
            return CompletableFuture.completedFuture(result);
        }
        return note.thenApply(written -> result)
                .exceptionallyCompose(thrown -> TwinlogException.unwrap(thrown) instanceof TwinlogException.WrongEpoch
                        ? record.find(table, null).thenApply(row -> keptResult(row.orElseThrow()))
                        : CompletableFuture.failedFuture(thrown))
                .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(versionIsLost()));
    }

    private static CompletableFuture<Boolean> succeeds(CompletableFuture<Result> call) {
        return call.handle((result, error) -> error == null);
    }

    private CompletableFuture<Result> replay(Row row) {
        String table = row.table().name();
        Result kept = keptResult(row);
        if (!row.isNull("answer")) {
            return CompletableFuture.completedFuture(kept);
        } else if (table.equals(RequestRecord.ON_DISK)) {
            return noteVersion(table, kept);
        }
        return versionOf(row, kept.version()).thenCompose(version -> noteVersion(table, keptResult(row, version)));
    }

    /** Without an answer, a record in memory has only a version from just before its commit. */
    private Result keptResult(Row row) {
        return keptResult(
                row,
                row.isNull("answer")
                        ? Version.fromBytes(row.getBytes("results"))
                        : Version.parse(row.getString("answer")));
    }

    private Result keptResult(Row row, Version version) {
        byte[] kept = row.getBytes("results");
        byte[] results = Arrays.copyOfRange(kept, Version.BYTES, kept.length);
        Catalog catalog = calls.client().catalog;
        return new Result(
                new Reply.Done(0, version.epoch(), version.position(), results), catalog.namesOf(catalog.newest()));
    }

    /** Whoever ran the transaction has not noted its version, and may have died. The nodes' recent history has it. */
    private CompletableFuture<Version> versionOf(Row row, Version earlier) {
        CompletableFuture<Version> version = calls.promise();
        List<Value> key = List.of(row.value("key"), row.value(KeyedRequests.CALLER));
        CompletableFuture<Watch> watch = new Twinlog(calls.inEpoch(0))
                .watchAsync(row.table().name(), key, earlier, event -> onEvent(event, version));
        var unusedStart = watch.exceptionally(error -> {
            version.completeExceptionally(versionIsLost());
            return null;
        });
        var unusedTimer = calls.after(Math.max(0, deadline - calls.timing().now()))
                .thenRun(() -> version.completeExceptionally(versionIsLost()));
        return version.whenComplete((found, error) -> {
            var unused = watch.thenAccept(Watch::close);
        });
    }

    private static void onEvent(WatchEvent event, CompletableFuture<Version> version) {
        if (event instanceof WatchEvent.Changes batch) {
            batch.changes().stream()
                    .filter(change -> change.oldRow() == null)
                    .findFirst()
                    .ifPresent(change -> version.complete(change.version()));
        } else {
            version.completeExceptionally(versionIsLost());
        }
    }

    private static TwinlogException versionIsLost() {
        return TwinlogException.of(
                ErrorCode.UNKNOWN_OUTCOME, "this request has committed before, but its version cannot be found now");
    }

    /**
     * For work that is no program, such as a change of the schema. The key is taken before the work, and its answer is noted after.
     * If this process dies in between, a later asking gets {@link TwinlogException.UnknownOutcome}.
     */
    public CompletableFuture<String> callAsync(Supplier<CompletableFuture<String>> work) {
        return record.tableFor(new Program(List.of())).thenCompose(ready -> takeAndCall(work));
    }

    private CompletableFuture<String> takeAndCall(Supplier<CompletableFuture<String>> work) {
        return record.find(RequestRecord.ON_DISK, Columns.NONE).thenCompose(found -> {
            if (found.isEmpty()) {
                return call(work);
            } else if (!found.get().isNull("answer")) {
                return CompletableFuture.completedFuture(found.get().getString("answer"));
            }
            long pause = calls.timing().longestBackoff();
            if (calls.timing().now() + pause >= deadline) {
                throw TwinlogException.of(
                        ErrorCode.UNKNOWN_OUTCOME, "this request was begun before, and its answer is not known");
            }
            return calls.after(pause).thenCompose(due -> takeAndCall(work));
        });
    }

    private CompletableFuture<String> call(Supplier<CompletableFuture<String>> work) {
        CompletableFuture<String> answer =
                CompletableFuture.completedFuture(work).thenCompose(Supplier::get);
        return answer.handle((text, thrown) -> Optional.ofNullable(thrown))
                .thenCompose(thrown -> thrown.map(this::noteFailure)
                        .orElseGet(
                                () -> succeeds(record.note(RequestRecord.ON_DISK, 0, with("answer", answer.join())))))
                .thenCompose(done -> answer);
    }

    private CompletableFuture<Boolean> noteFailure(Throwable thrown) {
        Throwable cause = TwinlogException.unwrap(thrown);
        Throwable known = cause instanceof Failure bad ? TwinlogException.of(bad.code(), bad.getMessage()) : cause;
        if (!(known instanceof TwinlogException error) || error.outcome() == Outcome.UNKNOWN) {
            return CompletableFuture.completedFuture(false);
        }
        return succeeds(
                isFinal(error)
                        ? record.note(RequestRecord.ON_DISK, 0, RequestRecord.refusal(error))
                        : record.erase(RequestRecord.ON_DISK));
    }
}
