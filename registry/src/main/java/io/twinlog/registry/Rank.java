package io.twinlog.registry;

import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.nio.ByteBuffer;

/**
 * What a row's {@code admittedAt} holds. Of two connections that have one ID after a gap, the one with the higher rank keeps it.
 *
 * <p>A connection that may displace ranks by its admission's version. One that wanted only a free ID ranks below all of those, and
 * below the earlier ones of its kind, since it would have been refused if their rows had been there.
 *
 * <p>Between connections of two users the row's {@code userRank} decides instead. There, one that is not {@linkplain
 * Claimant#isEntitled entitled} to the ID counts as one that wanted only a free ID.
 */
final class Rank {
    /** For the row of an admission, which cannot know its version. It holds the room for it. Release 0.4 writes null. */
    static final Value NOT_YET_KNOWN = Value.of(new Version(-1, -1).toBytes());

    private static final int YIELDING_BYTES = Long.BYTES + Version.BYTES;

    /** For the row of an admission that found the ID free. Whoever comes back to that row was admitted before it. */
    static final Value LOWEST = Value.of(new byte[YIELDING_BYTES]);

    /** Only those that wanted a free ID rank below this. */
    static final Value LOWEST_TO_DISPLACE = Value.of(new Version(1, 0).toBytes());

    private Rank() {}

    static Value ofAdmission(boolean yields) {
        return yields ? LOWEST : NOT_YET_KNOWN;
    }

    static Value of(Version admittedAt, boolean yields) {
        return Value.of(
                yields
                        ? ByteBuffer.allocate(YIELDING_BYTES)
                                .putLong(0)
                                .putLong(~admittedAt.epoch())
                                .putLong(~admittedAt.position())
                                .array()
                        : admittedAt.toBytes());
    }
}
