package io.twinlog.core.callers;

import io.twinlog.protocol.Limits;

/**
 * Every byte that callers can make a node hold, by the stage that their calls have reached. The stages are kept apart
 * so that a full one cannot stop the next, which is the one that empties it.
 *
 * @param requests frames that have arrived and not yet run
 * @param waiting calls that wait for a lock, the disk, the lock manager's word or their client
 * @param answers replies that wait for the memory log or for their client to read them
 * @param programs prepared programs, as they were sent
 * @param largeFrame lets one frame at a time in when {@code requests} has no room for it
 * @param largeRun lets one call at a time use more working memory than a worker always has
 */
public record Budget(Pool requests, Pool waiting, Pool answers, Pool programs, Permit largeFrame, Permit largeRun) {
    public Budget(long stageBytes) {
        this(
                new Pool(stageBytes),
                new Pool(stageBytes),
                new Pool(stageBytes),
                new Pool(Limits.PREPARED_BYTES_PER_NODE),
                new Permit(),
                new Permit());
    }

    public long usedBytes() {
        return requests.usedBytes() + waiting.usedBytes() + answers.usedBytes() + programs.usedBytes();
    }
}
