package io.twinlog.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at an interactive transaction, for one thread at a time. A read is a round trip. It usually takes no lock and
 * is checked at the commit instead, so an attempt may see rows of different moments, and is then run again. A write travels
 * with a later read or with the commit, so that is where its error shows. Any error ends the attempt, even if the function
 * catches it.
 */
public final class Transaction {
    private final Calls calls;
    private final Attempt attempt;
    private Steps unsent = new Steps();

    /** The latest round trip. Each waits for the one before, and fails with it. */
    private @Nullable CompletableFuture<Result> latest;

    private @Nullable Piece closing;
    private byte @Nullable [] note;
    private boolean ended;

    Transaction(Calls calls, Attempt attempt) {
        this.calls = calls;
        this.attempt = attempt;
    }

    public Optional<Row> get(String table, Columns key) {
        return calls.await(() -> getAsync(table, key));
    }

    public CompletableFuture<Optional<Row>> getAsync(String table, Columns key) {
        open().get(table, key);
        return fetchRow();
    }

    /** A get that, under locks, takes the lock of a write, so that two attempts that will both write the row do not wound each other. */
    public Optional<Row> getForUpdate(String table, Columns key) {
        return calls.await(() -> getForUpdateAsync(table, key));
    }

    public CompletableFuture<Optional<Row>> getForUpdateAsync(String table, Columns key) {
        open().getForUpdate(table, key);
        return fetchRow();
    }

    /** The attempt commits only if no row has appeared in the range that it read, or left it. */
    public Page scan(Scan scan) {
        return calls.await(() -> scanAsync(scan));
    }

    public CompletableFuture<Page> scanAsync(Scan scan) {
        open().scan(scan);
        return fetchPage(scan).thenApply(result -> result.pageOf(result.firstStep()));
    }

    /** All the rows within a scan's bounds, whatever its limit. They are guarded as a scan's are. */
    public long count(Scan scan) {
        return calls.await(() -> countAsync(scan));
    }

    public CompletableFuture<Long> countAsync(Scan scan) {
        open().count(scan);
        return fetchPage(scan).thenApply(result -> result.countOf(result.firstStep()));
    }

    public RowStep put(String table, Columns row) {
        return open().put(table, row).quiet();
    }

    public RowStep insert(String table, Columns row) {
        return open().insert(table, row).quiet();
    }

    public RowStep update(String table, Columns keyAndChanges) {
        return open().update(table, keyAndChanges).quiet();
    }

    public RowStep upsert(String table, Columns keyAndChanges) {
        return open().upsert(table, keyAndChanges).quiet();
    }

    public RowStep add(String table, Columns key, String column, long amount) {
        return open().add(table, key, column, Terms.value(amount)).quiet();
    }

    public RowStep delete(String table, Columns key) {
        return open().delete(table, key).quiet();
    }

    public void deletePrefix(String table, Columns prefix) {
        open().deletePrefix(table, prefix).quiet();
    }

    public void deletePrefix(String table, Columns prefix, Columns startsWith) {
        open().deletePrefix(table, prefix, startsWith).quiet();
    }

    /** Locks a whole table, from the next round trip to the end. */
    public void lockTable(String table, boolean exclusive) {
        open().lockTable(table, exclusive);
    }

    /** From the next round trip on, this attempt locks what it reads and writes. That is slower, but others wait for it. */
    public void takeLocks() {
        open();
        attempt.takeLocks();
    }

    /** Runs many steps in one round trip. */
    public Result run(Prepared program, Arguments arguments) {
        return calls.await(() -> runAsync(program, arguments));
    }

    public CompletableFuture<Result> runAsync(Prepared program, Arguments arguments) {
        open();
        Piece piece = Piece.of(program, arguments);
        sendWrites(true);
        SchemaGuard guard = program.guard;
        if (guard != null) {
            takeLocks();
        }
        return inTurn(() -> guard == null
                ? attempt.read(piece, 0)
                : attempt.read(piece, 0).thenApply(result -> guard.check(result)));
    }

    /** Sends a program with the commit, as the transaction's last steps. Nothing may follow it. */
    public void runAtCommit(Prepared program, Arguments arguments) {
        open();
        if (program.guard == null) {
            closing = Piece.of(program, arguments);
        } else {
            // What it assumes is checked on its result, so it needs a round trip of its own.
            var unused = runAsync(program, arguments);
        }
        ended = true;
    }

    /** For Twinlog's own tools, from protocol version 7: an entry of the audit trail, in their format, that is part of the commit. */
    public void note(byte[] entry) {
        open();
        note = entry.clone();
    }

    private Steps open() {
        if (ended) {
            throw new IllegalStateException("this transaction takes no more steps");
        }
        return unsent;
    }

    private CompletableFuture<Optional<Row>> fetchRow() {
        return fetch().thenApply(result -> result.rowOf(result.firstStep()));
    }

    private CompletableFuture<Result> fetchPage(Scan scan) {
        CompletableFuture<Result> page = fetch();
        return scan.origin() == null ? page : inTurn(() -> page.thenCompose(result -> ifItContinues(result, scan)));
    }

    /** A node that is behind may have served the page, so an error stands only once the attempt's reads are confirmed. */
    private CompletableFuture<Result> ifItContinues(Result page, Scan scan) {
        try {
            var unused = page.checked(page.firstStep(), scan.origin());
            return CompletableFuture.completedFuture(page);
        } catch (TwinlogException error) {
            return attempt.rollBack().thenCompose(confirmed -> CompletableFuture.failedFuture(error));
        }
    }

    /** The last unsent step is a read. The writes before it are quiet, so it has the first result. */
    private CompletableFuture<Result> fetch() {
        Piece piece = takeUnsent();
        return inTurn(() -> attempt.read(piece, piece.steps().size() - 1));
    }

    private void sendWrites(boolean readFollows) {
        if (unsent.count() > 0) {
            Piece writes = takeUnsent();
            var unused = inTurn(() -> attempt.write(writes, readFollows));
        }
    }

    private Piece takeUnsent() {
        // A program that is refused here stays unsent, so that the commit fails too and leaves out none of the writes.
        Piece piece = calls.client().pieces.of(unsent.toProgram().steps());
        unsent = new Steps();
        return piece;
    }

    private CompletableFuture<Result> inTurn(Supplier<CompletableFuture<Result>> trip) {
        latest = latest == null ? trip.get() : latest.thenCompose(before -> trip.get());
        return latest;
    }

    CompletableFuture<Result> commit() {
        ended = true;
        Piece given = closing;
        if (given != null) {
            sendWrites(false);
        }
        if (note != null) {
            if (given != null) {
                var unused = inTurn(() -> attempt.read(given, 0));
            }
            unsent.note(note);
        }
        Piece last = given != null && note == null ? given : takeUnsent();
        return inTurn(() -> attempt.commit(last));
    }

    /** Succeeds only if all that the function has read was true together. */
    CompletableFuture<Result> rollBack() {
        ended = true;
        return inTurn(attempt::rollBack);
    }
}
