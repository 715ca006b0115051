package io.twinlog.client;

import io.twinlog.client.core.Call;
import io.twinlog.client.core.Statement;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Command.Ending;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.program.Footprint;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at an interactive transaction, for one thread at a time. A read is a round trip, and holds its lock to
 * the end. A write travels with the next read or with the commit, so that is where its error shows. Any error ends the
 * attempt, even if the function catches it.
 */
public final class Transaction {
    private static final byte[] NO_ARGUMENTS = {};

    private final Calls calls;
    private final Call.Terms terms;
    private final long id;
    private final long age;
    private final Footprint footprint = new Footprint();
    private Schema schemaAtLastSend = Schema.EMPTY;
    private Steps unsent = new Steps();
    /** The latest round trip. Each waits for the one before, and fails with it. */
    private @Nullable CompletableFuture<Result> latest;

    private @Nullable Statement closing;
    private byte[] closingArguments = NO_ARGUMENTS;
    private boolean ended;

    Transaction(Calls calls, Call.Terms terms, long id, long age) {
        this.calls = calls;
        this.terms = terms;
        this.id = id;
        this.age = age;
    }

    public Optional<Row> get(String table, Columns key) {
        return calls.await(() -> getAsync(table, key));
    }

    public CompletableFuture<Optional<Row>> getAsync(String table, Columns key) {
        return fetch(open().get(table, key));
    }

    /** Takes the lock of a write at once, so that two attempts that will both write the row do not wound each other. */
    public Optional<Row> getForUpdate(String table, Columns key) {
        return calls.await(() -> getForUpdateAsync(table, key));
    }

    public CompletableFuture<Optional<Row>> getForUpdateAsync(String table, Columns key) {
        return fetch(open().getForUpdate(table, key));
    }

    /** Locks the range that it reads, so no row can appear in it. */
    public Page scan(Scan scan) {
        return calls.await(() -> scanAsync(scan));
    }

    public CompletableFuture<Page> scanAsync(Scan scan) {
        RangeStep step = open().scan(scan);
        return sendUnsent(Ending.CONTINUE).thenApply(result -> result.page(step));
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

    /** Locks a whole table, from the next round trip to the end. */
    public void lockTable(String table, boolean exclusive) {
        open().lockTable(table, exclusive);
    }

    /** Runs many steps in one round trip. */
    public Result run(Prepared program, Arguments arguments) {
        return calls.await(() -> runAsync(program, arguments));
    }

    public CompletableFuture<Result> runAsync(Prepared program, Arguments arguments) {
        return sendAfterUnsent(Ending.CONTINUE, program.statement, arguments.encode());
    }

    /** Sends a program with the commit, as the transaction's last steps. Nothing may follow it. */
    public void runAtCommit(Prepared program, Arguments arguments) {
        open();
        closing = program.statement;
        closingArguments = arguments.encode();
        ended = true;
    }

    private Steps open() {
        if (ended) {
            throw new IllegalStateException("this transaction takes no more steps");
        }
        return unsent;
    }

    private CompletableFuture<Optional<Row>> fetch(RowStep step) {
        return sendUnsent(Ending.CONTINUE).thenApply(result -> result.row(step));
    }

    private CompletableFuture<Result> sendAfterUnsent(Ending ending, Statement statement, byte[] arguments) {
        if (ending == Ending.CONTINUE) {
            open();
        }
        if (unsent.count() > 0) {
            latest = sendUnsent(Ending.CONTINUE);
        }
        return send(ending, statement, arguments);
    }

    private CompletableFuture<Result> sendUnsent(Ending ending) {
        // A program past a limit stays unsent, so that the commit fails too and leaves out none of the writes.
        Statement statement = Prepared.once(unsent.toProgram()).statement;
        unsent = new Steps();
        return send(ending, statement, NO_ARGUMENTS);
    }

    private CompletableFuture<Result> send(Ending ending, Statement statement, byte[] arguments) {
        if (statement.mayWrite()) {
            footprint.add(statement.program());
        }
        Command part = new Command.Part(id, age, latest == null, ending, statement.inline(), arguments);
        boolean hasEffect = ending == Ending.COMMIT && !footprint.isEmpty();
        Function<@Nullable Result, CompletableFuture<Result>> call = before -> {
            schemaAtLastSend = calls.core().catalog().newest();
            return calls.call(part, statement, hasEffect, terms);
        };
        latest = latest == null ? call.apply(null) : latest.thenCompose(call);
        return latest;
    }

    CompletableFuture<Result> commit() {
        ended = true;
        return closing == null ? sendUnsent(Ending.COMMIT) : sendAfterUnsent(Ending.COMMIT, closing, closingArguments);
    }

    /** Succeeds only if all that the function has read was true together. Null if it has read nothing. */
    @Nullable
    CompletableFuture<Result> rollBack() {
        ended = true;
        unsent = new Steps();
        return latest == null ? null : sendUnsent(Ending.ROLL_BACK);
    }

    /**
     * A disk commit leaves a record that outlives a reset, so an erased commit that could only have been one never
     * happened. The node cannot tell, since it has lost the earlier parts.
     */
    boolean resetProvesNotApplied() {
        return !footprint.mayCommitInMemory(this::wasOnDiskThroughout);
    }

    /** A table that has been made again may have been in memory when the commit ran. */
    private boolean wasOnDiskThroughout(String name) {
        return calls.core()
                .catalog()
                .newest()
                .find(name)
                .filter(table -> table.definition().storage() == Storage.DISK && table.id() < schemaAtLastSend.nextId())
                .isPresent();
    }
}
