package io.twinlog.cluster;

import io.twinlog.protocol.Generations;

/** The range of {@code --epoch-above}. */
public final class EpochBound {
    /** Within a generation. It is beyond what any clock gives, and leaves room for terms. */
    public static final long HIGHEST = 5_000_000_000_000L;

    private EpochBound() {}

    /** Returns the value, or throws if it is out of range. */
    public static long checked(long epochAbove) {
        if (epochAbove < 1
                || Generations.countOf(epochAbove) > HIGHEST
                || Generations.of(epochAbove) >= Generations.LAST) {
            throw new IllegalArgumentException("an epoch is from 1 to " + HIGHEST + ", or one that a site has had");
        }
        return epochAbove;
    }
}
