package io.twinlog.storage.memory;

/**
 * The sizes that blocks come in: steps of 8 bytes up to 512, then 16 steps to each doubling.
 *
 * <p>Each part of an index has a class to itself, and starts on a cache line. A block keeps its class until its chunk
 * is given back, which happens only while one thread has the store to itself. So a thread that follows a stale pointer
 * to a tree node still finds the layout of a tree node there, with a {@link Latch} whose version has moved on.
 */
final class SizeClass {
    /** A hole needs room for its header and two links. */
    static final int MIN_BYTES = 24;

    static final int MAX_BYTES = 32 * 1024;

    static final int TINY_LEAF = of(MAX_BYTES) + 1;
    static final int SMALL_LEAF = TINY_LEAF + 1;
    static final int LEAF = SMALL_LEAF + 1;
    static final int INNER_NODE = LEAF + 1;
    static final int OVERFLOW_LINE = INNER_NODE + 1;
    static final int SEGMENT = OVERFLOW_LINE + 1;
    static final int COUNT = SEGMENT + 1;

    static final int LINE_BYTES = 64;

    private static final int FINE_BITS = 9;
    private static final int FINE_CLASSES = (1 << FINE_BITS) / Long.BYTES;
    private static final int STEP_BITS = 4;
    /** Has room for any class that a header can name, since a stale pointer may lead to something that is no header. */
    private static final int[] BYTES = new int[1 << Byte.SIZE];

    static {
        for (int bytes = MIN_BYTES; bytes <= MAX_BYTES; bytes += Long.BYTES) {
            BYTES[of(bytes)] = bytes;
        }
        BYTES[TINY_LEAF] = LINE_BYTES;
        BYTES[SMALL_LEAF] = 3 * LINE_BYTES;
        BYTES[LEAF] = TreeNode.LEAF_BYTES;
        BYTES[INNER_NODE] = Math.ceilDiv(TreeNode.INNER_BYTES, LINE_BYTES) * LINE_BYTES;
        BYTES[OVERFLOW_LINE] = LINE_BYTES;
        BYTES[SEGMENT] = Segment.BYTES;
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

    static boolean isIndex(int sizeClass) {
        return sizeClass >= TINY_LEAF;
    }

    static boolean isLeaf(int sizeClass) {
        return sizeClass >= TINY_LEAF && sizeClass <= LEAF;
    }

    static int bytes(int sizeClass) {
        return BYTES[sizeClass];
    }
}
