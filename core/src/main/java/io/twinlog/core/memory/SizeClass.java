package io.twinlog.core.memory;

/** The sizes that blocks come in: steps of 8 bytes up to 512, then 16 steps to each doubling. */
final class SizeClass {
    /** A hole needs room for its header and two links. */
    static final int MIN_BYTES = 24;

    static final int MAX_BYTES = 32 * 1024;
    static final int COUNT = of(MAX_BYTES) + 1;

    private static final int FINE_BITS = 9;
    private static final int FINE_CLASSES = (1 << FINE_BITS) / Long.BYTES;
    private static final int STEP_BITS = 4;
    private static final int[] BYTES = new int[COUNT];

    static {
        for (int bytes = MIN_BYTES; bytes <= MAX_BYTES; bytes += Long.BYTES) {
            BYTES[of(bytes)] = bytes;
        }
    }

    private SizeClass() {}

    /** The smallest class that holds this many bytes. */
    static int of(int bytes) {
        int last = Math.max(bytes, MIN_BYTES) - 1;
        if (last < 1 << FINE_BITS) {
            return last / Long.BYTES;
        }
        int power = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(last);
        int step = (last - (1 << power)) >> (power - STEP_BITS);
        return FINE_CLASSES + ((power - FINE_BITS) << STEP_BITS) + step;
    }

    static int bytes(int sizeClass) {
        return BYTES[sizeClass];
    }
}
