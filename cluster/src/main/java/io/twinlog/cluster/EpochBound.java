package io.twinlog.cluster;

import io.twinlog.protocol.Generations;

/** The range of {@code --epoch-above}. */
public final class EpochBound {
    /** Within a generation. It is beyond what any clock gives, and leaves room for terms. */
    public static final long HIGHEST = 5_000_000_000_000L;

    /** A cluster that was given the highest goes on above it, and its epochs must be taken too. */
    private static final long HIGHEST_REACHED = HIGHEST + HIGHEST / 10;

    private EpochBound() {}

    /** Returns the value, or throws if it is out of range. */
    public static long checked(long epochAbove) {
        if (epochAbove < 1
                || Generations.countOf(epochAbove) > HIGHEST_REACHED
                || Generations.of(epochAbove) >= Generations.LAST) {
            throw new IllegalArgumentException("an epoch is from 1 to " + HIGHEST + ", or one that a site has had");
        }
        return epochAbove;
    }
}
