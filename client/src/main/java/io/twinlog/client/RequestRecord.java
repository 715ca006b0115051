package io.twinlog.client;

import static io.twinlog.client.Columns.with;

import io.twinlog.client.internal.Catalog;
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
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.protocol.wire.ProgramEncoder;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The row that remembers one keyed request, in one of the tables of {@link KeyedRequests}. Its {@code answer} is a transaction's
 * version, the text of other work, or an {@code error}'s message. Until that is known it is null. The {@code digest}
 * of a spilled one is followed by its epoch.
 */
final class RequestRecord {
    static final String IN_MEMORY = KeyedRequests.IN_MEMORY.name();
    static final String ON_DISK = KeyedRequests.ON_DISK.name();

    private static final int DIGEST_BYTES = 32;
    private static final String EXISTS = "the request's key has been used";
    private static final Pattern NOT_IN_A_NAME = Pattern.compile("[^\\w.-]+");
    private static final List<ErrorCode> QUOTING = List.of(
            ErrorCode.ROW_EXISTS,
            ErrorCode.CONDITION_FAILED,
            ErrorCode.UNIQUE_VIOLATION,
            ErrorCode.ABORTED,
            ErrorCode.NO_SUCH_INDEX);

    /** A reused program with the steps for its record. It takes the digest and the spellings after so many arguments of its own. */
    record Keeping(String table, int arguments, int spellings, Prepared program) {}

    private final Catalog catalog;
    private final String key;
    private final byte[] digest;

    /** It is written under the first, and looked for under all. */
    private final List<String> spellings;

    /** The reason with which its program aborts if the key has been used. */
    private final String usedReason;

    RequestRecord(Calls calls, String key, byte[] request) {
        if (key.isEmpty() || key.length() > Limits.REQUEST_KEY_LENGTH) {
            throw TwinlogException.of(
                    ErrorCode.BAD_REQUEST,
                    "an idempotency key has 1 to " + Limits.REQUEST_KEY_LENGTH + " characters, not " + key.length());
        }
        this.catalog = calls.client().catalog;
        this.key = key;
        this.spellings = List.of(key);
        this.usedReason = EXISTS;
        try {
            this.digest = MessageDigest.getInstance("SHA-256").digest(request);
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private RequestRecord(RequestRecord same, List<String> spellings, String usedReason) {
        this.usedReason = usedReason;
        this.catalog = same.catalog;
        this.key = same.key;
        this.digest = same.digest;
        this.spellings = spellings;
    }

    RequestRecord spelled(List<String> others) {
        return new RequestRecord(this, others, usedReason);
    }

    /** The same record, whose abort no program's own can be taken for. Its program cannot be reused. */
    RequestRecord unmistakable(long random) {
        return new RequestRecord(this, spellings, EXISTS + " " + Long.toHexString(random));
    }

    /** The record under the spelling that it was found with. */
    RequestRecord at(Row found) {
        return spelled(List.of(found.getString("key")));
    }

    private Columns id() {
        return idOf(Terms.value(spellings.get(0)));
    }

    /** Creates the tables if it must, and yields the one for a program's record. The node checks that choice. */
    static CompletableFuture<String> tableFor(Asking asking, Program program) {
        Supplier<Tables> inTime = () -> asking.inTime().inEpoch(0).tables();
        Schema known = inTime.get().lastKnownSchema();
        CompletableFuture<Schema> schema =
                has(known, KeyedRequests.writtenBy(program)) && has(known, List.of(IN_MEMORY, ON_DISK))
                        ? CompletableFuture.completedFuture(known)
                        : inTime.get()
                                .createAsync(KeyedRequests.IN_MEMORY)
                                .thenCompose(created -> inTime.get().createAsync(KeyedRequests.ON_DISK))
                                .exceptionally(RequestRecord::notApplied)
                                .thenCompose(created -> inTime.get().schemaAsync());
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
            List<Expression> keys = IntStream.rangeClosed(1, spellings.size())
                    .mapToObj(spelling -> Terms.arg(count + spelling))
                    .toList();
            Steps steps = keeping(program.program(), table, keys, Terms.arg(count), false, EXISTS);
            program.keeping = new Keeping(table, count, keys.size(), steps.prepare());
        }
        Keeping ready = program.keeping;
        if (ready != null
                && arguments.encodedBytes() <= Limits.REQUEST_BYTES - KeyedRequests.SPARE_REQUEST_BYTES
                && usedReason.equals(EXISTS)
                && ready.table.equals(table)
                && ready.arguments == count
                && ready.spellings == spellings.size()) {
            Arguments all = arguments.copy().add(digest);
            spellings.forEach(all::add);
            return through.runAsync(ready.program.assumingAs(program), all);
        }
        return through.runAsync(keepingOnce(program, table, digest), arguments);
    }

    /** The same for a record that has no room in memory. */
    CompletableFuture<Result> runSpilling(Twinlog through, Prepared program, Arguments arguments, long epoch) {
        byte[] inEpoch = ByteBuffer.allocate(DIGEST_BYTES + Long.BYTES)
                .put(digest)
                .putLong(epoch)
                .array();
        return through.inEpoch(epoch).runAsync(keepingOnce(program, ON_DISK, inEpoch), arguments);
    }

    private Prepared keepingOnce(Prepared program, String table, byte[] filedDigest) {
        List<Expression> keys = spellings.stream().map(Terms::value).toList();
        Expression filed = Terms.value(Value.of(filedDigest));
        Steps steps = keeping(program.program(), table, keys, filed, filedDigest.length > DIGEST_BYTES, usedReason);
        return Prepared.once(steps.toProgram()).assumingAs(program);
    }

    static boolean isSpilled(Row record) {
        return digestOf(record).length == DIGEST_BYTES + Long.BYTES;
    }

    /** A credential may write its own records, and so leave this column null. */
    private static byte[] digestOf(Row record) {
        return record.isNull("digest") ? new byte[0] : record.getBytes("digest");
    }

    /** A program that lacks an argument must fail, and not get the key in its place. */
    private boolean canTakeMore(Program program, int given) {
        return ProgramEncoder.encodeShape(program.steps(), given, new ByteSink()) != null
                && given + 1 + spellings.size() <= Limits.ARGUMENTS;
    }

    private static Steps keeping(
            Program program,
            String table,
            List<Expression> keys,
            Expression digest,
            boolean spilled,
            String usedReason) {
        Steps steps = Steps.after(program);
        List<Condition> used = new ArrayList<>();
        for (Expression key : keys) {
            used.add(steps.get(table.equals(ON_DISK) ? IN_MEMORY : ON_DISK, idOf(key))
                    .quiet()
                    .found());
        }
        for (Expression key : keys.subList(1, keys.size())) {
            used.add(steps.get(table, idOf(key)).quiet().found());
        }
        Columns row = idOf(keys.get(0)).and("digest", digest).and("results", Expression.Context.RESULTS);
        used.add(expiring(spilled ? steps.upsert(table, row) : steps.put(table, row))
                .found());
        steps.when(new Condition.Any(used), () -> steps.abort(usedReason));
        return steps;
    }

    private static Columns idOf(Expression key) {
        return with("key", key).and(KeyedRequests.CALLER, Expression.Context.CALLER);
    }

    boolean saysThatItExists(TwinlogException error) {
        return error.code() == ErrorCode.ABORTED && error.detail().equals(usedReason);
    }

    private static RowStep expiring(RowStep write) {
        return write.ttl(Duration.ofMillis(Limits.REQUEST_KEY_TTL_MS)).quiet();
    }

    /** A record as a look-up found it. It may be another request's. */
    record Found(Row row, long epoch) {
        /** Whether it stands for a record in memory that a reset has erased. */
        private boolean isErased() {
            return isSpilled(row) && ByteBuffer.wrap(digestOf(row)).getLong(DIGEST_BYTES) != epoch;
        }
    }

    /** @param otherwise what to write into the table if there is no record, or null for nothing */
    CompletableFuture<Optional<Found>> find(Twinlog db, String table, @Nullable Columns otherwise) {
        Steps steps = new Steps();
        List<RowStep> places = new ArrayList<>();
        for (String spelling : spellings) {
            places.add(steps.get(IN_MEMORY, idOf(Terms.value(spelling))));
            places.add(steps.get(ON_DISK, idOf(Terms.value(spelling))));
        }
        if (otherwise != null) {
            steps.when(
                    new Condition.All(places.stream().map(RowStep::missing).toList()),
                    () -> expiring(steps.put(table, id().and("digest", digest).and(otherwise))));
        }
        return db.runAsync(steps)
                .thenApply(read -> places.stream()
                        .flatMap(place -> read.row(place).stream())
                        .findFirst()
                        .map(row -> new Found(row, read.epoch())))
                .thenCompose(found -> found.filter(Found::isErased)
                        .map(erased -> remove(db, erased.row).thenCompose(removed -> find(db, table, otherwise)))
                        .orElseGet(() -> CompletableFuture.completedFuture(found)));
    }

    /** Leaves a record that another copy of the request has put in its place. */
    private static CompletableFuture<Result> remove(Twinlog db, Row record) {
        String table = record.table().name();
        Columns id = idOf(Terms.value(record.getString("key")));
        Steps steps = new Steps();
        RowStep now = steps.get(table, id).quiet();
        steps.when(
                Terms.equal(now.column("digest"), Terms.value(Value.of(digestOf(record)))),
                () -> steps.delete(table, id).quiet());
        return db.runAsync(steps);
    }

    /** Throws if the key was used for another request, or the error that is remembered. */
    Row checked(Found found) {
        Row row = found.row;
        if (!Arrays.equals(Arrays.copyOf(digestOf(row), DIGEST_BYTES), digest)) {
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
                            + ", but its results come from a table that has been dropped or changed, or that this credential may not read");
        }
        ByteSink results = new ByteSink();
        steps.forEach(step -> Results.write(results, step));
        return Result.kept(
                new Reply.Done(0, version.epoch(), version.position(), results.toByteArray()),
                row.names().under(kept.namesUnder(row.names().schemaAsServed())));
    }

    /** The error of work that is no program may quote the tables that it names, and if it names none, any. */
    Columns refusal(TwinlogException error) {
        List<Table> named = tablesNamed(NOT_IN_A_NAME.splitAsStream(error.detail()));
        return refusalQuoting(error, named.isEmpty() ? catalog.newest().tables() : named);
    }

    /** A program's error may quote the rows that it met. */
    Columns refusal(TwinlogException error, Program program) {
        return refusalQuoting(
                error,
                tablesNamed(program.allSteps().stream()
                        .filter(Step.OnTable.class::isInstance)
                        .map(step -> ((Step.OnTable) step).table())));
    }

    private List<Table> tablesNamed(Stream<String> names) {
        Schema schema = catalog.newest();
        return names.distinct().flatMap(name -> schema.find(name).stream()).toList();
    }

    private static Columns refusalQuoting(TwinlogException error, List<Table> tables) {
        Columns kept = with("error", error.code().name()).and("answer", error.detail());
        return QUOTING.contains(error.code()) ? kept.and("results", KeptResults.ofErrorIn(tables)) : kept;
    }

    CompletableFuture<Result> note(Twinlog db, String table, Columns content) {
        Steps steps = new Steps();
        steps.update(table, id().and(content)).expect(with("digest", digest)).quiet();
        return db.runAsync(steps);
    }

    CompletableFuture<Result> erase(Twinlog db, String table) {
        Steps steps = new Steps();
        steps.delete(table, id()).quiet();
        return db.runAsync(steps);
    }
}
