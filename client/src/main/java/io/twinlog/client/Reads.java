package io.twinlog.client;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.StepResult;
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
        return calls.call(read(program, arguments), program.statement, false, calls.terms());
    }

    public void run(Prepared program, Arguments arguments, Callback callback) {
        calls.submit(read(program, arguments), program.statement, false, calls.terms(), callback);
    }

    private Command read(Prepared program, Arguments arguments) {
        if (program.mayWrite()) {
            throw TwinlogException.of(ErrorCode.BAD_REQUEST, "a read's program has a step that writes");
        }
        return new Command.Read(program.statement.inline(), arguments.encode(), stale);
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
        return runOnce(steps).thenApply(result -> {
            Scan.Origin origin = scan.origin();
            if (origin != null) {
                TwinlogException.translating(() -> {
                    origin.check(scan.table(), ((StepResult.Rows) result.steps().get(0)).tableId(), result.epoch());
                    return origin;
                });
            }
            return result.page(step);
        });
    }

    /**
     * Every row, fetched a page at a time as the stream is used. Each page is a transaction of its own: a row that is
     * there throughout comes exactly once, and one that is added or deleted meanwhile may or may not. (By an index, that
     * holds for rows whose indexed columns do not change.) A reset ends it with {@link TwinlogException.WrongEpoch},
     * and a drop with {@link ErrorCode#NO_SUCH_TABLE}, even if a new table has taken the name.
     */
    public Stream<Row> list(Scan scan) {
        Page first = scan(scan);
        Reads sameEpoch = new Reads(calls.inEpoch(first.version().epoch()), stale);
        return Stream.iterate(first, Objects::nonNull, page -> page.more() ? sameEpoch.scan(page.next(scan)) : null)
                .flatMap(page -> page.rows().stream());
    }

    private CompletableFuture<Result> runOnce(Steps steps) {
        return runAsync(Prepared.once(steps.toProgram()), Arguments.none());
    }
}
