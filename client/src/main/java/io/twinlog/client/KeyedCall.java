package io.twinlog.client;

import static io.twinlog.client.Columns.with;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.program.Program;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A write that runs at most once for its key. {@link Twinlog#keyed} makes one. A refusal that is retryable is not remembered, and
 * says only that this asking had no effect.
 */
public final class KeyedCall {
    private final Calls calls;
    private final RequestRecord record;
    private volatile CompletableFuture<Boolean> noted = CompletableFuture.completedFuture(true);

    KeyedCall(Calls calls, RequestRecord record) {
        this.calls = calls;
        this.record = record;
    }

    /** For a key that can be written in two ways. Its record is filed under one, and a record under either counts. */
    public KeyedCall spelled(String filedAs, String other) {
        return new KeyedCall(calls, record.spelled(List.of(filedAs, other)));
    }

    /** The program's results are kept by its own transaction, so whatever fails, they can be given again. */
    public Result run(Prepared program, Arguments arguments) {
        return calls.await(() -> runAsync(program, arguments));
    }

    public CompletableFuture<Result> runAsync(Prepared program, Arguments arguments) {
        if (!program.mayWrite()) {
            return new Twinlog(calls).runAsync(program, arguments);
        }
        Asking asking = new Asking(calls);
        Arguments kept = arguments.copy();
        return RequestRecord.tableFor(asking, program.program())
                .thenCompose(table -> new Run(asking, program, kept, table, 0).start());
    }

    /**
     * For a request that cannot be made into a program now: its first answer, or the error if it has none. The error has the
     * epoch of the look-up, since a reset may have erased an earlier answer. A final one is remembered on disk, since the request
     * may be one that writes there.
     */
    public CompletableFuture<Result> recallAsync(Failure otherwise) {
        Asking asking = new Asking(calls);
        Supplier<TwinlogException> error = () -> TwinlogException.of(
                new Reply.Failed(0, calls.core().epoch(), otherwise.code(), otherwise.getMessage()));
        Supplier<CompletableFuture<Result>> refusal = () -> CompletableFuture.failedFuture(error.get());
        if (!Asking.isFinal(error.get())) {
            return recall(asking, RequestRecord.ON_DISK, null, refusal);
        }
        return RequestRecord.tableFor(asking, new Program(List.of()))
                .thenCompose(made -> recall(asking, RequestRecord.ON_DISK, record.refusal(error.get()), refusal));
    }

    /**
     * For work that is no program, such as a change of the schema. It must make its calls through the client that it is given. If this
     * process dies meanwhile, a later asking gets {@link TwinlogException.UnknownOutcome}.
     */
    public CompletableFuture<String> callAsync(Function<Twinlog, CompletableFuture<String>> work) {
        return new KeyedWork(calls, record, work).start();
    }

    /** Completes once the record of the last answer is final. Until then, a later asking may have to write that itself. */
    public CompletableFuture<Boolean> noted() {
        return noted;
    }

    /** One try of the program, with its record in this table. */
    private final class Run {
        private final Asking asking;
        private final Prepared program;
        private final Arguments arguments;
        private final String table;
        private final int earlierTries;
        private final RequestRecord kept;

        Run(Asking asking, Prepared program, Arguments arguments, String table, int earlierTries) {
            this.asking = asking;
            this.program = program;
            this.arguments = arguments;
            this.table = table;
            this.earlierTries = earlierTries;
            this.kept = earlierTries == 0
                    ? record
                    : record.unmistakable(calls.driver().randomLong());
        }

        CompletableFuture<Result> start() {
            return kept.runKeeping(asking.inTime(), program, arguments, table)
                    .thenCompose(result -> table.equals(RequestRecord.IN_MEMORY)
                            ? CompletableFuture.completedFuture(result)
                            : noteVersion(asking, record, table, result, true))
                    .exceptionallyCompose(thrown -> maySpill(thrown) ? spill(thrown) : explain(thrown));
        }

        private boolean maySpill(Throwable thrown) {
            return is(thrown, ErrorCode.MEMORY_FULL)
                    && earlierTries == 0
                    && table.equals(RequestRecord.IN_MEMORY)
                    && KeyedRequests.onlyDeletes(program.program());
        }

        /**
         * The nodes write the version into a record on disk, and this one is void after a reset, so it needs no note. If it
         * is refused, something has changed since this try, and the next finds out what.
         */
        private CompletableFuture<Result> spill(Throwable noRoom) {
            long epoch = ((TwinlogException) TwinlogException.unwrap(noRoom)).epoch();
            return record.runSpilling(asking.inTime(), program, arguments, epoch)
                    .exceptionallyCompose(thrown -> TwinlogException.unwrap(thrown) instanceof TwinlogException error
                                    && Asking.isRefusedForGood(error)
                            ? again(table)
                            : CompletableFuture.failedFuture(thrown));
        }

        /** Whatever is wrong with it now may come of its having run before, or of a later change. So no error is believed unchecked. */
        private CompletableFuture<Result> explain(Throwable thrown) {
            if (!(TwinlogException.unwrap(thrown) instanceof TwinlogException error)
                    || !Asking.isRefusedForGood(error)
                    || error.code() == ErrorCode.UNAUTHENTICATED) {
                return CompletableFuture.failedFuture(thrown);
            } else if (kept.saysThatItExists(error)) {
                // If there is no record, it has just expired or been erased, or the program itself used those words.
                return recall(asking, table, null, this::againInAWhile);
            } else if (error.code() == ErrorCode.WRONG_TYPE) {
                return recall(asking, table, null, () -> againIfMisplaced(error));
            }
            Columns remembered = Asking.isFinal(error) ? record.refusal(error, program.program()) : null;
            // The missing table may be made on disk.
            String place = error.code() == ErrorCode.NO_SUCH_TABLE ? RequestRecord.ON_DISK : table;
            return recall(asking, place, remembered, () -> CompletableFuture.failedFuture(error));
        }

        private CompletableFuture<Result> againIfMisplaced(TwinlogException error) {
            return asking.inAnyEpoch()
                    .tables()
                    .schemaAsync()
                    .thenApply(schema -> KeyedRequests.tableFor(program.program(), schema))
                    .thenCompose(right -> right.equals(table) ? CompletableFuture.failedFuture(error) : again(right));
        }

        private CompletableFuture<Result> againInAWhile() {
            return earlierTries == 0
                    ? again(table)
                    : calls.after(Math.min(asking.nanosLeft(), calls.timing().backoff(earlierTries)))
                            .thenCompose(due -> again(table));
        }

        private CompletableFuture<Result> again(String inTable) {
            return new Run(asking, program, arguments, inTable, earlierTries + 1).start();
        }
    }

    /** @param remembered what to write into the table if there is no record, or null for nothing */
    private CompletableFuture<Result> recall(
            Asking asking, String table, @Nullable Columns remembered, Supplier<CompletableFuture<Result>> ifNone) {
        return asking.insisting(() -> record.find(asking.inAnyEpoch(), table, remembered))
                .exceptionally(KeyedCall::noRecordOrUnknown)
                .thenCompose(found -> found.isEmpty() ? ifNone.get() : replay(asking, record.checked(found.get())));
    }

    /** A look-up that failed must not say that the request was not applied, unless its error shows that there is no record. */
    private static Optional<RequestRecord.Found> noRecordOrUnknown(Throwable thrown) {
        if (!(TwinlogException.unwrap(thrown) instanceof TwinlogException error)) {
            throw new IllegalStateException(thrown);
        }
        return switch (error.code()) {
            case NO_SUCH_TABLE, FORBIDDEN, TOO_LARGE -> Optional.empty();
            case MEMORY_FULL -> throw error;
            default ->
                throw TwinlogException.of(
                        ErrorCode.UNKNOWN_OUTCOME,
                        "whether this request has run before cannot be found now: " + error.detail());
        };
    }

    /**
     * The nodes have written the version into a record on disk, but a reset changes it
     * until the commit is settled. A note in the same epoch comes after that, so the answer waits for the note.
     *
     * @param isSettled whether this is the lock manager's own answer, which has waited for that
     */
    private CompletableFuture<Result> noteVersion(
            Asking asking, RequestRecord filed, String table, Result result, boolean isSettled) {
        Function<Twinlog, CompletableFuture<Result>> write = db -> filed.note(
                db.inEpoch(result.epoch()),
                table,
                with("answer", result.version().toString()));
        if (isSettled) {
            noted = write.apply(asking.patiently()).handle((written, error) -> error == null);
            return CompletableFuture.completedFuture(result);
        }
        CompletableFuture<Result> note =
                asking.insisting(() -> write.apply(asking.inTime().regardless()));
        return note.thenApply(written -> result)
                .exceptionallyCompose(thrown -> is(thrown, ErrorCode.WRONG_EPOCH)
                        ? asking.insisting(() -> record.find(asking.inAnyEpoch(), table, null))
                                .thenApply(found -> record.keptResult(record.checked(found.orElseThrow()), null))
                        : CompletableFuture.failedFuture(thrown))
                .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(versionIsLost()));
    }

    private static boolean is(Throwable thrown, ErrorCode code) {
        return TwinlogException.unwrap(thrown) instanceof TwinlogException error && error.code() == code;
    }

    private CompletableFuture<Result> replay(Asking asking, Row row) {
        String table = row.table().name();
        if (!row.isNull("answer") || RequestRecord.isSpilled(row)) {
            return CompletableFuture.completedFuture(record.keptResult(row, null));
        } else if (table.equals(RequestRecord.ON_DISK)) {
            return noteVersion(asking, record.at(row), table, record.keptResult(row, null), false);
        }
        // Only release 0.6 left a record in memory without its version.
        return CompletableFuture.failedFuture(versionIsLost());
    }

    private static TwinlogException versionIsLost() {
        return TwinlogException.of(
                ErrorCode.UNKNOWN_OUTCOME, "this request has committed before, but its version cannot be found now");
    }
}
