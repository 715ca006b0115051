package io.twinlog.transactions.admission;

import io.twinlog.ports.Clock;
import io.twinlog.protocol.Limits;
import java.util.Map;
import java.util.TreeMap;

/**
 * Every byte that callers can make a node hold, by the stage that their calls have reached. The stages are kept apart
 * so that a full one cannot stop the next, which is the one that empties it.
 *
 * @param requests frames that have arrived and not yet run
 * @param waiting calls that wait for a lock, the disk, the lock manager's word or their client
 * @param answers replies that wait for the memory log or for their client to read them
 * @param programs prepared programs, as they were sent
 * @param largeAnswer lets one answer at a time be held beside {@code answers}, which has no room for it
 * @param largeRun lets one call at a time use more working memory than a worker always has
 * @param diskLog the bytes of disk commits, from their last run until they are published
 * @param http the stages before and after a session, for callers that speak JSON
 */
public record HeapBudget(
        MemoryPool requests,
        MemoryPool waiting,
        MemoryPool answers,
        MemoryPool programs,
        AdmissionQueue largeAnswer,
        AdmissionQueue largeRun,
        AdmissionQueue diskLog,
        Http http) {
    /**
     * @param bodies requests from their first byte until they are answered, with what they have been parsed to
     * @param results answers and watched changes that have yet to be written out
     * @param largeBody lets one request at a time in when {@code bodies} has no room for it
     * @param largeReply lets one reply at a time in from another node when {@code results} has no room for it
     */
    public record Http(MemoryPool bodies, MemoryPool results, Permit largeBody, Permit largeReply) {
        private static final long BODY_BYTES = 16 << 20;
        /** Twice the largest result, so that one always fits while half is free. */
        private static final long RESULT_BYTES = 2L * Limits.RESULT_BYTES;

        public Http() {
            this(new MemoryPool(BODY_BYTES), new MemoryPool(RESULT_BYTES), new Permit(), new Permit());
        }
    }

    public HeapBudget(Clock clock, long stageBytes) {
        this(
                new MemoryPool(stageBytes),
                new MemoryPool(stageBytes),
                new MemoryPool(stageBytes),
                new MemoryPool(Limits.PREPARED_BYTES_PER_NODE),
                new AdmissionQueue(clock, 1),
                new AdmissionQueue(clock, 1),
                new AdmissionQueue(clock, stageBytes),
                new Http());
    }

    public record Use(long usedBytes, long limitBytes) {
        private Use(MemoryPool pool) {
            this(pool.usedBytes(), pool.capacityBytes());
        }
    }

    /** Reports the use of each pool, by its name. */
    public Map<String, Use> use() {
        return new TreeMap<>(Map.of(
                "requests",
                new Use(requests),
                "waiting",
                new Use(waiting),
                "answers",
                new Use(answers),
                "programs",
                new Use(programs),
                "http_bodies",
                new Use(http.bodies),
                "http_results",
                new Use(http.results)));
    }
}
