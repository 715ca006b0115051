package io.twinlog.server.json;

import io.twinlog.client.Prepared;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.ProgramEncoder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Prepares the programs of small transactions that callers repeat with other values. Its size is fixed. Safe on any thread.
 */
public final class ProgramCache {
    private static final int LONGEST_TEXT = 8 << 10;
    /** Preparing is lost on a caller who never repeats itself. */
    private static final int MISSES_PER_PROGRAM = 16;

    private static final int PREPARED_BYTES = 256 << 10;
    /** What it takes to keep a program, however small, on the scale of its encoding. */
    private static final int PROGRAM_BYTES = 256;
    /** A connection keeps every program that it has prepared, so new ones displace the old only rarely. */
    private static final long RENEWAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Map<Program, Prepared> prepared = new ConcurrentHashMap<>();
    private final AtomicInteger misses = new AtomicInteger();
    private long preparedBytes;
    private long renewedAtNanos = System.nanoTime();

    Prepared programFor(Program program, int textBytes) {
        if (textBytes > LONGEST_TEXT) {
            return Prepared.once(program);
        }
        Prepared known = prepared.get(program);
        if (known != null) {
            return known;
        }
        return misses.incrementAndGet() % MISSES_PER_PROGRAM == 0 ? prepare(program) : Prepared.once(program);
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
