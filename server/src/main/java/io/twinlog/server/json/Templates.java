package io.twinlog.server.json;

import io.twinlog.client.Prepared;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.ProgramEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the small transactions that callers repeat with other values. It keeps their texts, so that they need not be
 * parsed again, and prepares their programs. Its size is fixed. Safe on any thread.
 */
public final class Templates {
    private static final int LONGEST_TEXT = 8 << 10;
    private static final int MOST_TEMPLATES = 64;
    private static final int TEMPLATE_BYTES = 128 << 10;
    /** Making a template costs a few parses, which is lost on a caller who never repeats itself. */
    private static final int MISSES_PER_TEMPLATE = 16;

    private static final int PREPARED_BYTES = 256 << 10;
    /** What it takes to keep a program, however small, on the scale of its encoding. */
    private static final int PROGRAM_BYTES = 256;
    /** A connection keeps every program that it has prepared, so new ones displace the old only rarely. */
    private static final long RENEWAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** The newest comes first. A template types its values by the schema of its time. */
    private record Known(long schemaRevision, List<Template> templates) {}

    private final Map<Program, Prepared> prepared = new ConcurrentHashMap<>();
    private final AtomicInteger misses = new AtomicInteger();
    private volatile Known known = new Known(0, List.of());
    private long preparedBytes;
    private long renewedAtNanos = System.nanoTime();

    /** Null unless the text fits a template. */
    @Nullable
    TransactionRequest find(byte[] text, Schema schema) {
        Known now = known;
        if (text.length <= LONGEST_TEXT && now.schemaRevision == schema.revision()) {
            for (Template template : now.templates) {
                TransactionRequest request = template.read(text);
                if (request != null) {
                    return request;
                }
            }
        }
        return null;
    }

    /** Finishes a request that had to be parsed, and may make a template of its text. */
    TransactionRequest learn(byte[] text, Schema schema, TransactionRequest.Terms terms, ProgramReader.Parsed parsed) {
        boolean small = text.length <= LONGEST_TEXT;
        Prepared program = small ? prepared.get(parsed.program()) : null;
        if (small && misses.incrementAndGet() % MISSES_PER_TEMPLATE == 0) {
            program = program != null ? program : prepare(parsed.program());
            // A page's mark is no argument, and differs from table to table.
            if (parsed.continued().isEmpty() && Json.isPlainUtf8(text)) {
                add(new Template(text, parsed.literals(), terms, program), schema.revision());
            }
        }
        return program == null ? TransactionRequest.once(terms, parsed) : TransactionRequest.of(terms, program, parsed);
    }

    private synchronized void add(Template template, long schemaRevision) {
        List<Template> kept = new ArrayList<>(List.of(template));
        int bytes = template.bytes();
        for (Template older : known.schemaRevision == schemaRevision ? known.templates : List.<Template>of()) {
            bytes += older.bytes();
            if (kept.size() < MOST_TEMPLATES && bytes <= TEMPLATE_BYTES) {
                kept.add(older);
            }
        }
        known = new Known(schemaRevision, List.copyOf(kept));
    }

    private synchronized Prepared prepare(Program program) {
        if (preparedBytes >= PREPARED_BYTES) {
            if (System.nanoTime() - renewedAtNanos < RENEWAL_NANOS) {
                return Prepared.once(program);
            }
            renewedAtNanos = System.nanoTime();
            preparedBytes = 0;
            prepared.clear();
        }
        Prepared kept = prepared.computeIfAbsent(program, Prepared::of);
        preparedBytes += PROGRAM_BYTES + ProgramEncoder.encode(program).length;
        return kept;
    }
}
