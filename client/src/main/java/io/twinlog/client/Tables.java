package io.twinlog.client;

import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Creates, lists, changes and drops tables and indexes. Definitions are kept on disk, for memory tables too. */
public final class Tables {
    private static final long INDEX_POLL_NANOS = 20 * Timing.MS;

    private final Calls calls;

    Tables(Calls calls) {
        this.calls = calls;
    }

    /** Succeeds too if the table exists with the same definition, or had it before columns were added. */
    public Version create(TableBuilder table) {
        return create(table.build());
    }

    public Version create(TableDefinition table) {
        return calls.await(() -> createAsync(table));
    }

    public CompletableFuture<Version> createAsync(TableDefinition table) {
        return change(new Command.CreateTable(table))
                .exceptionallyCompose(error -> TwinlogException.unwrap(error) instanceof TwinlogException refusal
                                && refusal.code() == ErrorCode.FORBIDDEN
                        ? findDefined(table, refusal)
                        : CompletableFuture.failedFuture(TwinlogException.unwrap(error)));
    }

    /** A caller that may not create a table may still ask for one that exists. */
    private CompletableFuture<Version> findDefined(TableDefinition table, TwinlogException refusal) {
        return calls.call(new Command.ReadSchema())
                .thenApply(result -> Schema.read(new ByteSource(result.encoded()))
                        .find(table.name())
                        .filter(found -> found.isOrWas(table))
                        .map(found -> result.version())
                        .orElseThrow(() -> refusal));
    }

    /** Adds, drops and renames columns. It takes effect at once, whatever the table's size. */
    public Version change(String table, TableChange change) {
        return calls.await(() -> changeAsync(table, change));
    }

    public CompletableFuture<Version> changeAsync(String table, TableChange change) {
        return change(new Command.ChangeTable(table, change));
    }

    /** The table that had this name at a recent version, with its columns as they were. Empty if those are forgotten, or it does not exist. */
    public CompletableFuture<Optional<Table>> asOfAsync(String table, Version version) {
        Command.ReadPastTables read = new Command.ReadPastTables(version, List.of(), List.of(table));
        Calls.check(read);
        return calls.inEpoch(0)
                .onAnyNode()
                .call(read)
                .thenApply(known -> Schema.read(new ByteSource(known.encoded())).find(table));
    }

    /** Gives a {@linkplain io.twinlog.protocol.Drafts draft} its final name, so that it appears with all its rows at once. */
    public CompletableFuture<Version> finishDraftAsync(String draft) {
        return change(new Command.FinishDraft(draft));
    }

    public Version drop(String table) {
        return calls.await(() -> dropAsync(table));
    }

    public CompletableFuture<Version> dropAsync(String table) {
        return change(new Command.DropTable(table));
    }

    /** Waits until scans can use the index, however long the build takes. Writes go on meanwhile. */
    public Index createIndex(String table, IndexDefinition index) {
        return calls.await(() -> createIndexAsync(table, index));
    }

    public CompletableFuture<Index> createIndexAsync(String table, IndexDefinition index) {
        return startIndexAsync(table, index).thenCompose(started -> {
            CompletableFuture<Index> ready = calls.promise();
            pollIndex(table, index.name(), ready);
            return ready;
        });
    }

    /** Completes once the build has begun. The schema then tells how it stands. */
    public CompletableFuture<Version> startIndexAsync(String table, IndexDefinition index) {
        return change(new Command.CreateIndex(table, index));
    }

    private void pollIndex(String table, String name, CompletableFuture<Index> ready) {
        var unused = calls.after(INDEX_POLL_NANOS)
                .thenCompose(due -> new Tables(calls.inEpoch(0)).schemaAsync())
                .thenApply(schema -> ifEnded(schema, table, name))
                .whenComplete((index, error) -> {
                    if (error != null) {
                        onPollFailed(table, name, ready, TwinlogException.unwrap(error));
                    } else if (index.isPresent() && index.get().state() == Index.State.FAILED) {
                        explainFailure(table, index.get(), ready);
                    } else if (index.isPresent()) {
                        ready.complete(index.get());
                    } else if (!ready.isDone()) {
                        pollIndex(table, name, ready);
                    }
                });
    }

    /** The index exists by now, so an error of the poll alone must not say that nothing was applied. */
    private void onPollFailed(String table, String name, CompletableFuture<Index> ready, Throwable error) {
        if (!(error instanceof TwinlogException refusal) || refusal.code() == ErrorCode.NO_SUCH_INDEX) {
            ready.completeExceptionally(error);
        } else {
            ready.completeExceptionally(TwinlogException.of(
                    ErrorCode.UNKNOWN_OUTCOME,
                    "the build of index " + name + " on table " + table
                            + " has begun, but how it ends cannot be found now: " + refusal.detail()));
        }
    }

    private static Optional<Index> ifEnded(Schema schema, String table, String name) {
        Index index = schema.find(table)
                .flatMap(found -> found.index(name))
                .orElseThrow(() -> TwinlogException.of(
                        ErrorCode.NO_SUCH_INDEX, "the index " + name + " was dropped while it was being built"));
        return index.state() == Index.State.BUILDING ? Optional.empty() : Optional.of(index);
    }

    /** The schema quotes no row. The refusal of a scan by the index does. */
    private void explainFailure(String table, Index index, CompletableFuture<Index> ready) {
        String name = index.definition().name();
        ErrorCode code = index.definition().unique() ? ErrorCode.UNIQUE_VIOLATION : ErrorCode.BAD_REQUEST;
        Steps scan = new Steps();
        scan.scan(Scan.of(table).index(name).limit(1));
        var unused = new Twinlog(calls).runAsync(scan).whenComplete((result, error) -> {
            String why = "the index " + name + " could not be built: " + index.problem();
            if (error != null
                    && TwinlogException.unwrap(error) instanceof TwinlogException refusal
                    && refusal.code() == ErrorCode.NO_SUCH_INDEX) {
                why = refusal.detail();
            }
            ready.completeExceptionally(TwinlogException.of(code, why));
        });
    }

    public Version dropIndex(String table, String index) {
        return calls.await(() -> dropIndexAsync(table, index));
    }

    public CompletableFuture<Version> dropIndexAsync(String table, String index) {
        return change(new Command.DropIndex(table, index));
    }

    /** Every table, with every change acknowledged before this call. */
    public Schema schema() {
        return calls.await(this::schemaAsync);
    }

    public CompletableFuture<Schema> schemaAsync() {
        return calls.call(new Command.ReadSchema()).thenApply(Result::schemaAsServed);
    }

    /** The time that the deadlines in the table's hidden column {@link Table#TTL} go by. It need not be near that of any wall clock. */
    public long expiryTimeMillis(Table table) {
        ByteSource answer = new ByteSource(
                calls.await(() -> calls.call(new Command.ReadSchema())).encoded());
        Schema.read(answer);
        if (!answer.readBoolean()) {
            throw TwinlogException.of(
                    ErrorCode.UNAVAILABLE, "the seats' clocks are still being compared after a reset");
        }
        return answer.readLong();
    }

    /** The newest schema that this client has heard of, without asking. */
    public Schema lastKnownSchema() {
        return calls.core().catalog().newest();
    }

    private CompletableFuture<Version> change(Command command) {
        return calls.call(command).thenApply(Result::version);
    }
}
