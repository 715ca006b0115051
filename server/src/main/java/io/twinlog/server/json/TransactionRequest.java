package io.twinlog.server.json;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A JSON transaction that has been read.
 *
 * @param continued for each scan that goes on from an earlier page, by the number of its step
 */
record TransactionRequest(Terms terms, Prepared program, Arguments arguments, Map<Integer, Scan.Origin> continued) {
    private static final List<String> FIELDS = List.of("steps", "epoch", "timeoutMs", "read");

    /** Makes a request whose program is sent whole. */
    static TransactionRequest once(Terms terms, ProgramReader.Parsed parsed) {
        return of(terms, Prepared.once(parsed.program()), parsed);
    }

    static TransactionRequest of(Terms terms, Prepared program, ProgramReader.Parsed parsed) {
        // A program that assumes something is this request's alone, so it is not worth preparing.
        Prepared sent = parsed.continued().isEmpty()
                ? program
                : Prepared.once(parsed.program()).continuing(parsed.continued().values());
        return new TransactionRequest(terms, sent, Arguments.of(parsed.arguments()), parsed.continued());
    }

    /** The epoch that it names, or else that of its pages. Zero stands for any. */
    long epoch() {
        return terms.epoch != 0 || continued.isEmpty()
                ? terms.epoch
                : continued.values().stream()
                        .mapToLong(Scan.Origin::epoch)
                        .max()
                        .orElseThrow();
    }

    enum Read {
        LOCAL,
        STALE
    }

    /**
     * The fields beside {@code steps}.
     *
     * @param epoch zero for any
     */
    record Terms(
            @Nullable Duration timeout,
            long epoch,
            @Nullable Read read) {
        static Terms of(Input request) {
            Input timeoutMs = request.allowOnly(FIELDS).optional("timeoutMs");
            Input read = request.optional("read");
            return new Terms(
                    timeoutMs == null
                            ? null
                            : Duration.ofMillis(timeoutMs.integer(1, JsonTransactions.LONGEST_TIMEOUT_MS)),
                    request.optional("epoch", given -> given.integer(1, Long.MAX_VALUE), 0L),
                    read == null ? null : read.choice(List.of(Read.values())));
        }
    }
}
