package io.twinlog.client;

import static io.twinlog.client.Columns.with;

import io.twinlog.client.core.Catalog;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeptResults;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.ProgramEncoder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The row that remembers one keyed request, in one of the tables of {@link KeyedRequests}. Its {@code answer} is a transaction's
 * version, the text of other work, or an {@code error}'s message. Until that is known it is null.
 */
final class RequestRecord {
    static final String IN_MEMORY = KeyedRequests.IN_MEMORY.name();
    static final String ON_DISK = KeyedRequests.ON_DISK.name();

    private static final String EXISTS = "the request's key has been used";

    /** A reused program with the steps for its record. It takes the key and the digest after so many arguments of its own. */
    record Keeping(String table, int arguments, Prepared program) {}

    private final Catalog catalog;
    private final String key;
    private final Columns id;
    private final byte[] digest;

    RequestRecord(Calls calls, String key, byte[] request) {
        if (key.isEmpty() || key.length() > Limits.REQUEST_KEY_LENGTH) {
            throw TwinlogException.of(
                    ErrorCode.BAD_REQUEST,
                    "an idempotency key has 1 to " + Limits.REQUEST_KEY_LENGTH + " characters, not " + key.length());
        }
        this.catalog = calls.client().catalog;
        this.key = key;
        this.id = idOf(Terms.value(key));
        try {
            this.digest = MessageDigest.getInstance("SHA-256").digest(request);
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** Creates the tables if it must, and yields the one for a program's record. The node checks that choice. */
    static CompletableFuture<String> tableFor(Twinlog db, Program program) {
        Schema known = db.tables().lastKnownSchema();
        CompletableFuture<Schema> schema =
                has(known, KeyedRequests.writtenBy(program)) && has(known, List.of(IN_MEMORY, ON_DISK))
                        ? CompletableFuture.completedFuture(known)
                        : db.tables()
                                .createAsync(KeyedRequests.IN_MEMORY)
                                .thenCompose(created -> db.tables().createAsync(KeyedRequests.ON_DISK))
                                .exceptionally(RequestRecord::notApplied)
                                .thenCompose(created -> db.tables().schemaAsync());
        return schema.thenApply(tables -> KeyedRequests.tableFor(program, tables));
    }

    /** Whatever became of a step that only prepares, the request itself has not run. */
    private static Version notApplied(Throwable error) {
        Throwable cause = TwinlogException.unwrap(error);
        throw cause instanceof TwinlogException.UnknownOutcome
                ? TwinlogException.of(ErrorCode.UNAVAILABLE, "the tables for keyed requests are not made yet")
                : new CompletionException(cause);
    }

    private static boolean has(Schema schema, List<String> tables) {
        return tables.stream().allMatch(name -> schema.find(name).isPresent());
    }

    /** Runs the program, followed by steps that keep its results, or that fail it if the key has been used. */
    CompletableFuture<Result> runKeeping(Twinlog through, Prepared program, Arguments arguments, String table) {
        int count = arguments.count();
        if (program.keeping == null && program.statement.reused() && canTakeMore(program.program(), count)) {
            Steps steps = keeping(program.program(), table, Terms.arg(count), Terms.arg(count + 1));
            program.keeping = new Keeping(table, count, steps.prepare());
        }
        Keeping ready = program.keeping;
        return ready != null && ready.table.equals(table) && ready.arguments == count
                ? through.runAsync(
                        ready.program.assumingAs(program),
                        arguments.copy().add(key).add(digest))
                : through.runAsync(
                        Prepared.once(keeping(program.program(), table, Terms.value(key), Terms.value(Value.of(digest)))
                                        .toProgram())
                                .assumingAs(program),
                        arguments);
    }

    /** A program that lacks an argument must fail, and not get the key in its place. */
    private static boolean canTakeMore(Program program, int given) {
        return ProgramEncoder.encodeShape(program.steps(), given, new ByteSink()) != null
                && given + 2 <= Limits.ARGUMENTS;
    }

    private static Steps keeping(Program program, String table, Expression key, Expression digest) {
        Steps steps = Steps.after(program);
        Columns id = idOf(key);
        RowStep other =
                steps.get(table.equals(ON_DISK) ? IN_MEMORY : ON_DISK, id).quiet();
        RowStep earlier = put(steps, table, id.and("digest", digest).and("results", Expression.Context.RESULTS));
        steps.when(Terms.any(other.found(), earlier.found()), () -> steps.abort(EXISTS));
        return steps;
    }

    private static Columns idOf(Expression key) {
        return with("key", key).and(KeyedRequests.CALLER, Expression.Context.CALLER);
    }

    static boolean saysThatItExists(TwinlogException error) {
        return error.code() == ErrorCode.ABORTED && error.detail().equals(EXISTS);
    }

    private static RowStep put(Steps steps, String table, Columns row) {
        return steps.put(table, row)
                .ttl(Duration.ofMillis(Limits.REQUEST_KEY_TTL_MS))
                .quiet();
    }

    /** A record as a look-up found it. It may be another request's. */
    record Found(Row row, long epoch) {}

    /** @param otherwise what to write into the table if there is no record, or null for nothing */
    CompletableFuture<Optional<Found>> find(Twinlog db, String table, @Nullable Columns otherwise) {
        Steps steps = new Steps();
        RowStep inMemory = steps.get(IN_MEMORY, id);
        RowStep onDisk = steps.get(ON_DISK, id);
        if (otherwise != null) {
            steps.when(
                    Terms.all(inMemory.missing(), onDisk.missing()),
                    () -> put(steps, table, id.and("digest", digest).and(otherwise)));
        }
        return db.runAsync(steps)
                .thenApply(
                        read -> read.row(inMemory).or(() -> read.row(onDisk)).map(row -> new Found(row, read.epoch())));
    }

    /** Throws if the key was used for another request, or the error that is remembered. */
    Row checked(Found found) {
        Row row = found.row;
        if (!Arrays.equals(row.getBytes("digest"), digest)) {
            throw TwinlogException.of(
                    ErrorCode.BAD_REQUEST,
                    "the idempotency key " + Failure.quote(key) + " was used for another request");
        }
        if (!row.isNull("error")) {
            throw TwinlogException.of(new Reply.Failed(
                    0, found.epoch, ErrorCode.valueOf(row.getString("error")), row.getString("answer")));
        }
        return row;
    }

    /** @param found null to take the version from the record. Without an answer, one in memory has only a version from before its commit */
    Result keptResult(Row row, @Nullable Version found) {
        KeptResults kept = KeptResults.read(row.getBytes("results"));
        Version version =
                found != null ? found : row.isNull("answer") ? kept.version() : Version.parse(row.getString("answer"));
        List<StepResult> steps = kept.steps();
        if (steps == null) {
            throw TwinlogException.of(
                    ErrorCode.UNKNOWN_OUTCOME,
                    "this request has committed before, at version " + version
                            + ", but its results come from a table that has been dropped or that this credential may not read");
        }
        ByteSink results = new ByteSink();
        steps.forEach(step -> Results.write(results, step));
        return new Result(
                new Reply.Done(0, version.epoch(), version.position(), results.toByteArray()),
                catalog.namesOf(kept.namesUnder(catalog.newest())));
    }

    static Columns refusal(TwinlogException error) {
        return with("error", error.code().name()).and("answer", error.detail());
    }

    /** What a note sets, to keep these {@linkplain KeptResults#tablesOf tables} with the results. */
    static Columns appending(byte[] tables) {
        return with(
                "results", new Expression.Concat(new Expression.ColumnOf(0, "results"), Terms.value(Value.of(tables))));
    }

    CompletableFuture<Result> note(Twinlog db, String table, Columns content) {
        Steps steps = new Steps();
        steps.update(table, id.and(content)).expect(with("digest", digest)).quiet();
        return db.runAsync(steps);
    }

    CompletableFuture<Result> erase(Twinlog db, String table) {
        Steps steps = new Steps();
        steps.delete(table, id).quiet();
        return db.runAsync(steps);
    }
}
