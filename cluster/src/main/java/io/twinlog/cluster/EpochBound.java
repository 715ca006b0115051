package io.twinlog.cluster;

/** The range of {@code --epoch-above}. */
public final class EpochBound {
    /** It is beyond what any clock gives, and leaves room for terms. */
    public static final long HIGHEST = 5_000_000_000_000L;

    private EpochBound() {}

    /** Returns the value, or throws if it is out of range. */
    public static long checked(long epochAbove) {
        if (epochAbove < 1 || epochAbove > HIGHEST) {
            throw new IllegalArgumentException("an epoch is from 1 to " + HIGHEST);
        }
        return epochAbove;
    }
}
