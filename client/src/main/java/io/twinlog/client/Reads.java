package io.twinlog.client;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.Version;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Transactions that write nothing, served by any node or replica. They take no locks and hold up no writer. */
public final class Reads {
    private final Calls calls;
    private final boolean stale;

    Reads(Calls calls, boolean stale) {
        this.calls = calls;
        this.stale = stale;
    }

    public Result run(Prepared program, Arguments arguments) {
        return calls.await(() -> runAsync(program, arguments));
    }

    public CompletableFuture<Result> runAsync(Prepared program, Arguments arguments) {
        CompletableFuture<Result> read = calls.call(read(program, arguments), program.statement, false, calls.terms());
        SchemaGuard guard = program.guard;
        return guard == null ? read : read.thenApply(guard::check);
    }

    public void run(Prepared program, Arguments arguments, Callback callback) {
        if (program.guard == null) {
            calls.submit(read(program, arguments), program.statement, false, calls.terms(), callback);
        } else {
            calls.passOn(runAsync(program, arguments), callback);
        }
    }

    private Command read(Prepared program, Arguments arguments) {
        if (program.mayWrite()) {
            throw TwinlogException.of(ErrorCode.BAD_REQUEST, "a read's program has a step that writes");
        }
        return new Command.Read(program.statement.inline(), arguments.encode(), stale);
    }

    /** The version that a read would have now. */
    public Version version() {
        return calls.await(this::versionAsync);
    }

    public CompletableFuture<Version> versionAsync() {
        return runAsync(Prepared.NOTHING, Arguments.none()).thenApply(Result::version);
    }

    public Optional<Row> get(String table, Columns key) {
        return calls.await(() -> getAsync(table, key));
    }

    public CompletableFuture<Optional<Row>> getAsync(String table, Columns key) {
        Steps steps = new Steps();
        RowStep get = steps.get(table, key);
        return runOnce(steps).thenApply(result -> result.row(get));
    }

    /** One page. */
    public Page scan(Scan scan) {
        return calls.await(() -> scanAsync(scan));
    }

    public CompletableFuture<Page> scanAsync(Scan scan) {
        Steps steps = new Steps();
        RangeStep step = steps.scan(scan);
        return runOnce(steps).thenApply(result -> result.page(step));
    }

    /**
     * Every row, fetched a page at a time as the stream is used. Each page is a transaction of its own: a row that is
     * there throughout comes exactly once, and one that is added or deleted meanwhile may or may not. (By an index, that
     * holds for rows whose indexed columns do not change.) A reset ends it with {@link TwinlogException.WrongEpoch},
     * and a drop with {@link ErrorCode#NO_SUCH_TABLE}, even if a new table has taken the name. It also fails if its
     * index is replaced by another, or a column of its order is renamed.
     */
    public Stream<Row> list(Scan scan) {
        Page first = scan(scan);
        Reads sameEpoch = new Reads(calls.inEpoch(first.version().epoch()), stale);
        return Stream.iterate(first, Objects::nonNull, page -> page.more() ? sameEpoch.scan(page.next(scan)) : null)
                .flatMap(page -> page.rows().stream());
    }

    /**
     * How many rows lie within a scan's bounds, whatever its limit and however many they are. Up to {@link Limits#COUNT_ROWS} it
     * is one transaction. More are counted in pages, as {@link #list} would find them.
     */
    public long count(Scan scan) {
        return calls.await(() -> countAsync(scan));
    }

    public CompletableFuture<Long> countAsync(Scan scan) {
        return countOn(scan.limit(Limits.COUNT_ROWS), 0);
    }

    private CompletableFuture<Long> countOn(Scan scan, long earlier) {
        Steps steps = new Steps();
        RangeStep step = steps.countPage(scan);
        return runOnce(steps).thenCompose(result -> {
            StepResult.Tally page = (StepResult.Tally) result.steps().get(0);
            long counted = earlier + result.count(step);
            byte[] last = page.last();
            return last == null
                    ? CompletableFuture.completedFuture(counted)
                    : countOn(scan.after(result, page.tableId(), last), counted);
        });
    }

    private CompletableFuture<Result> runOnce(Steps steps) {
        return runAsync(Prepared.once(steps.toProgram()), Arguments.none());
    }
}
