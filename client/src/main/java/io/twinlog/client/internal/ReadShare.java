package io.twinlog.client.internal;

import io.twinlog.protocol.Reply;

/**
 * Tells whether a client reads so little that one node could serve every client like it. A read that wakes its node costs several
 * times as much as one that finds it awake, so such clients all read from the same follower.
 */
final class ReadShare {
    private static final long PERIOD = 500 * Timing.MS;

    /** Of all clients together. It takes under one core. */
    private static final int SHARED_READS_IN_A_PERIOD = 15_000;

    private long periodEnds;
    private int reads;
    private int readsBefore;

    /**
     * Counts one more read.
     *
     * @param clients as the lock manager has told it, rounded down
     */
    boolean isSmallWithAnother(int clients, long now) {
        if (now >= periodEnds) {
            readsBefore = now - periodEnds < PERIOD ? reads : 0;
            reads = 0;
            periodEnds = now + PERIOD;
        }
        reads++;
        return clients < Reply.ClientCount.COARSE_STEP
                && Math.max(reads, readsBefore) <= SHARED_READS_IN_A_PERIOD / (clients + Reply.ClientCount.FINE_STEP);
    }
}
