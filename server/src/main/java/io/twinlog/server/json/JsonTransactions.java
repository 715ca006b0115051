package io.twinlog.server.json;

import io.twinlog.client.Arguments;
import io.twinlog.client.KeyedCall;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs JSON transactions through a client. Values are typed by the schema that the client last heard of, which may be
 * old, so an error that a newer schema could cure is reported only after the schema has been read again.
 */
public final class JsonTransactions {
    public static final int LONGEST_TIMEOUT_MS = 60_000;

    private static final int SCHEMA_READS = 4;
    /** The objects around a decoded row. */
    private static final int ROW_BYTES = 64;

    /** A transaction that has committed. It writes itself as the answer of {@code POST /v1/tx}. */
    public record Answered(Prepared prepared, Result result) {
        /** It keeps nothing of the request but its outline, since a slow reader may hold it for long. */
        public Json.Output json() {
            Result bare = result.withoutProgram();
            return ResultWriter.transaction(
                    Outline.of(prepared.program()),
                    result.version(),
                    result.steps(),
                    bare::table,
                    bare::tableAsServed,
                    bare::originOf);
        }

        /** About what it takes to keep its JSON until that has been written: the outline, and the results as they came and decoded. */
        public long heldBytes() {
            long bytes = 2L * result.encoded().length
                    + Outline.bytesOf(prepared.program().steps());
            for (StepResult step : result.steps()) {
                bytes += ROW_BYTES
                        * (step instanceof StepResult.Rows page
                                ? 1L + page.rows().size()
                                : 1L);
            }
            return bytes;
        }
    }

    /** Gives the client's view for a transaction that may write. */
    public interface Writers {
        /** @param program null for a keyed request that can only be looked up */
        Twinlog viewFor(@Nullable Program program);
    }

    private final Twinlog client;
    private final Writers writers;
    private final Templates templates;
    private final Executor parser;
    private final @Nullable Deadline deadline;
    private final @Nullable Function<Twinlog, KeyedCall> keyed;

    /** Each call takes the client's own timeout, unless the request names one. */
    public JsonTransactions(Twinlog client, @Nullable Function<Twinlog, KeyedCall> keyed) {
        this(client, _ -> client, new Templates(), Runnable::run, null, keyed);
    }

    /** @param keyed unless it is null, a write runs at most once for the key that this gives it */
    public JsonTransactions(
            Twinlog client,
            Writers writers,
            Templates templates,
            Executor parser,
            @Nullable Deadline deadline,
            @Nullable Function<Twinlog, KeyedCall> keyed) {
        this.keyed = keyed;
        this.client = client;
        this.writers = writers;
        this.templates = templates;
        this.parser = parser;
        this.deadline = deadline;
    }

    /** The most that {@link Answered#heldBytes} can be for results of this size, without their outline. */
    public static long mostHeldBytes(int resultBytes, @Nullable Program program) {
        long rows = program == null
                ? Limits.READ_ROWS
                : program.allSteps().stream()
                        .mapToLong(step -> step instanceof Step.Scan scan ? 1L + scan.limit() : 1)
                        .sum();
        return 2L * resultBytes + (long) ROW_BYTES * Math.min(Math.min(rows, Limits.READ_ROWS), resultBytes / 4);
    }

    /** Fails, at once or later, with a {@link Failure} or a {@link TwinlogException}. */
    public CompletableFuture<Answered> run(byte[] json) {
        // Each attempt parses again, because the text is many times smaller to keep than its tree.
        return new Attempt(json, () -> Json.parse(json), 0).start();
    }

    public CompletableFuture<Answered> runOnce(Input request) {
        return new Attempt(null, () -> request, 0).start();
    }

    private Twinlog timed(Twinlog view, TransactionRequest.Terms terms) {
        Duration timeout = terms.timeout();
        if (deadline != null) {
            return (timeout == null ? deadline : deadline.after(timeout)).applyTo(view);
        }
        return timeout == null ? view : view.withTimeout(timeout);
    }

    /** A stale read must work with no lock manager, so it takes the schema that its node sends with any answer. */
    private CompletableFuture<Schema> readSchema(TransactionRequest.Terms terms) {
        return terms.read() == TransactionRequest.Read.STALE
                ? timed(client, terms)
                        .staleReads()
                        .runAsync(Prepared.NOTHING, Arguments.none())
                        .thenApply(_ -> client.tables().lastKnownSchema())
                : timed(client, terms).tables().schemaAsync();
    }

    /** One try, under the newest schema that is known when it begins. */
    private final class Attempt {
        private final byte @Nullable [] text;
        private final Supplier<Input> tree;
        private final int schemaReads;

        Attempt(byte @Nullable [] text, Supplier<Input> tree, int schemaReads) {
            this.text = text;
            this.tree = tree;
            this.schemaReads = schemaReads;
        }

        CompletableFuture<Answered> start() {
            Schema schema = client.tables().lastKnownSchema();
            TransactionRequest known = text == null ? null : templates.find(text, schema);
            return known != null
                    ? send(known, schema.revision())
                    : CompletableFuture.completedFuture(this).thenComposeAsync(Attempt::parseAndSend, parser);
        }

        private CompletableFuture<Answered> parseAndSend() {
            Schema schema = client.tables().lastKnownSchema();
            Input request = tree.get();
            TransactionRequest.Terms terms = TransactionRequest.Terms.of(request);
            ProgramReader.Parsed parsed;
            try {
                parsed = ProgramReader.read(request.field("steps"), schema);
            } catch (Failure failure) {
                if (schemaReads > 0 || !ProgramReader.dependsOnSchema(failure.code())) {
                    return recall(request, terms, failure);
                }
                return readSchema(terms).thenCompose(_ -> again());
            }
            return send(
                    text == null
                            ? TransactionRequest.once(terms, parsed)
                            : templates.learn(text, schema, terms, parsed),
                    schema.revision());
        }

        /** A keyed request that does not fit today's tables may have committed under earlier ones. */
        private CompletableFuture<Answered> recall(Input request, TransactionRequest.Terms terms, Failure failure) {
            if (keyed == null
                    || terms.read() != null
                    || List.of(ErrorCode.BAD_REQUEST, ErrorCode.TOO_LARGE).contains(failure.code())) {
                throw failure;
            }
            return keyed.apply(timed(writers.viewFor(null), terms))
                    .recallAsync(failure)
                    .thenApply(first -> new Answered(Prepared.once(Outline.of(request.field("steps"))), first));
        }

        private CompletableFuture<Answered> again() {
            return new Attempt(text, tree, schemaReads + 1).start();
        }

        private CompletableFuture<Answered> send(TransactionRequest request, long typedByRevision) {
            TransactionRequest.Terms terms = request.terms();
            Prepared program = request.program();
            Twinlog view = timed(program.mayWrite() ? writers.viewFor(program.program()) : client, terms)
                    .inEpoch(request.epoch());
            CompletableFuture<Result> result = switch (terms.read()) {
                case null ->
                    keyed == null
                            ? view.runAsync(program, request.arguments())
                            : keyed.apply(view)
                                    .runAsync(program, request.arguments())
                                    .thenApply(Result::withoutCursor);
                case LOCAL -> view.reads().runAsync(program, request.arguments());
                case STALE -> view.staleReads().runAsync(program, request.arguments());
            };
            return result.thenApply(done -> new Answered(program, checkPages(request, checkReadable(done))))
                    .exceptionallyCompose(error -> retryIfMistyped(error, terms, typedByRevision));
        }

        private CompletableFuture<Answered> retryIfMistyped(
                Throwable error, TransactionRequest.Terms terms, long typedByRevision) {
            if (!(TwinlogException.unwrap(error) instanceof TwinlogException refusal)
                    || refusal.code() != ErrorCode.WRONG_TYPE) {
                return CompletableFuture.failedFuture(error);
            }
            return readSchema(terms).thenCompose(current -> {
                if (current.revision() == typedByRevision) {
                    throw refusal;
                } else if (schemaReads == SCHEMA_READS) {
                    throw ErrorCode.CONFLICT.failure("the tables kept changing during this transaction");
                }
                return again();
            });
        }
    }

    /** Once the answer is being written, it is too late for an error. */
    private static Result checkReadable(Result result) {
        try {
            result.checkReadable();
            return result;
        } catch (IllegalStateException unreadable) {
            throw ErrorCode.UNKNOWN_OUTCOME.failure("it committed at version " + result.version()
                    + ", but its table changed while the answer was lost, and no node has told how it was");
        }
    }

    /** The lock manager checks within the transaction, but other nodes do not. A write has committed by now. */
    private static Result checkPages(TransactionRequest request, Result result) {
        if (!request.continued().isEmpty() && !request.program().mayWrite()) {
            result.steps()
                    .forEach(step -> result.checked(step, request.continued().get(step.step())));
        }
        return result;
    }
}
