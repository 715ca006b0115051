package io.twinlog.server.json;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.program.Program;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs JSON transactions through a client. Values are typed by the schema that the client last heard of, which may be
 * old, so an error that a newer schema could cure is reported only after the schema has been read again.
 */
public final class Transactions {
    public static final int LONGEST_TIMEOUT_MS = 60_000;

    private static final List<String> FIELDS = List.of("steps", "epoch", "timeoutMs", "read");
    private static final int PREPARED_PROGRAMS = 256;
    private static final int PREPARED_JSON_BYTES = 8 << 10;
    private static final int SCHEMA_READS = 4;

    private enum Read {
        LOCAL,
        STALE
    }

    /** A transaction that has committed. It writes itself as the answer of {@code POST /v1/tx}. */
    public record Answered(Program program, Result result) {
        public Json.Output json() {
            return ResultWriter.transaction(program, result.version(), result.steps(), result::table);
        }
    }

    private record Source(Supplier<Input> request, boolean worthPreparing) {}

    private final Twinlog client;
    private final Map<Program, Prepared> prepared = new ConcurrentHashMap<>();

    public Transactions(Twinlog client) {
        this.client = client;
    }

    /** Fails, at once or later, with a {@link Failure} or a {@link TwinlogException}. */
    public CompletableFuture<Answered> run(byte[] json) {
        // Each attempt parses again, because the text is many times smaller to keep than its tree.
        Source source = new Source(() -> Json.parse(json), json.length <= PREPARED_JSON_BYTES);
        return attempt(source, client.tables().lastKnownSchema(), 0);
    }

    public CompletableFuture<Answered> runOnce(Input request) {
        return attempt(new Source(() -> request, false), client.tables().lastKnownSchema(), 0);
    }

    private CompletableFuture<Answered> attempt(Source source, Schema schema, int schemaReads) {
        Input request = source.request().get().allowOnly(FIELDS);
        Input timeoutMs = request.optional("timeoutMs");
        Twinlog timed = timeoutMs == null
                ? client
                : client.withTimeout(Duration.ofMillis(timeoutMs.integer(1, LONGEST_TIMEOUT_MS)));
        long epoch = request.optional("epoch", given -> given.integer(1, Long.MAX_VALUE), 0L);
        Input readField = request.optional("read");
        Read read = readField == null ? null : readField.choice(List.of(Read.values()));

        ProgramReader.Parsed parsed;
        try {
            parsed = ProgramReader.read(request.field("steps"), schema);
        } catch (Failure failure) {
            if (schemaReads > 0 || !ProgramReader.dependsOnSchema(failure.code())) {
                throw failure;
            }
            return timed.tables().schemaAsync().thenCompose(current -> attempt(source, current, 1));
        }
        Prepared program = source.worthPreparing() ? prepare(parsed.program()) : Prepared.once(parsed.program());
        Map<Integer, Scan.Origin> continued = parsed.continued();
        long pagesEpoch =
                continued.values().stream().mapToLong(Scan.Origin::epoch).max().orElse(0);
        return send(timed.inEpoch(epoch != 0 ? epoch : pagesEpoch), read, program, Arguments.of(parsed.arguments()))
                .thenApply(result -> new Answered(program.program(), checkPages(program.program(), continued, result)))
                .exceptionallyCompose(error -> {
                    if (!(TwinlogException.unwrap(error) instanceof TwinlogException refusal)
                            || refusal.code() != ErrorCode.WRONG_TYPE) {
                        return CompletableFuture.failedFuture(error);
                    }
                    return timed.tables().schemaAsync().thenCompose(current -> {
                        if (current.revision() == schema.revision()) {
                            throw refusal;
                        } else if (schemaReads == SCHEMA_READS) {
                            throw ErrorCode.CONFLICT.failure("the tables kept changing during this transaction");
                        }
                        return attempt(source, current, schemaReads + 1);
                    });
                });
    }

    /** The table may have been replaced since the request was checked. A write has committed by now, and is not refused. */
    private static Result checkPages(Program program, Map<Integer, Scan.Origin> continued, Result result) {
        if (!continued.isEmpty() && !program.mayWrite()) {
            for (StepResult step : result.steps()) {
                Scan.Origin origin = continued.get(step.step());
                if (origin != null && step instanceof StepResult.Rows page) {
                    origin.check(result.table(page.tableId()).name(), page.tableId(), result.epoch());
                }
            }
        }
        return result;
    }

    private static CompletableFuture<Result> send(
            Twinlog client, @Nullable Read read, Prepared program, Arguments arguments) {
        return switch (read) {
            case null -> client.runAsync(program, arguments);
            case LOCAL -> client.reads().runAsync(program, arguments);
            case STALE -> client.staleReads().runAsync(program, arguments);
        };
    }

    private Prepared prepare(Program program) {
        Prepared known = prepared.get(program);
        if (known != null) {
            return known;
        }
        if (prepared.size() >= PREPARED_PROGRAMS) {
            prepared.clear();
        }
        return prepared.computeIfAbsent(program, Prepared::of);
    }
}
