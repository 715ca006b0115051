package io.twinlog.artemis;

import org.jspecify.annotations.Nullable;

/** The memory that one broker's connections share for the backlogs that they read before their admission. */
final class BacklogRoom {
    static final long SHARED_BYTES = 32 << 20;

    /** So that a client with a few packets never waits for those with many. */
    static final long OWN_BYTES = 64 << 10;

    private long used;
    /** One may always go on, or each could hold a part of its backlog and wait for the others. */
    private @Nullable HeldPackets overdrawn;

    synchronized void take(long bytes) {
        used += bytes;
    }

    synchronized boolean allowsMore(HeldPackets reader, long taken) {
        if (taken < OWN_BYTES || used < SHARED_BYTES) {
            return true;
        }
        overdrawn = overdrawn == null ? reader : overdrawn;
        return reader.equals(overdrawn);
    }

    synchronized void giveBack(HeldPackets reader, long taken) {
        used -= taken;
        overdrawn = reader.equals(overdrawn) ? null : overdrawn;
    }
}
