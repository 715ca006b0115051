package io.twinlog.checker.history;

/** The epoch of an answer and, if it came with one, its position in that epoch. */
public record Stamp(long epoch, long position) implements Comparable<Stamp> {
    /** The answer named no epoch. */
    public static final Stamp NONE = epochOnly(0);

    /** From here up, a position says only that a reset followed the commit. */
    public static final long END_OF_EPOCH = 1L << 62;

    public static Stamp epochOnly(long epoch) {
        return new Stamp(epoch, END_OF_EPOCH);
    }

    /** Whether the position is the answer's true place in the serial order. */
    public boolean exact() {
        return position < END_OF_EPOCH;
    }

    /** Whether the answer had a position, exact or not. */
    public boolean hasPosition() {
        return position != END_OF_EPOCH;
    }

    @Override
    public int compareTo(Stamp other) {
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(position, other.position);
    }

    @Override
    public String toString() {
        return epoch + "." + (exact() ? position : "?");
    }
}
