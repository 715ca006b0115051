package io.twinlog.storage.memory;

/**
 * The sizes that blocks come in: steps of 4 bytes up to 256, of 8 up to 512, then 16 steps to each doubling.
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
    static final int FIRST_SEGMENT = OVERFLOW_LINE + 1;
    static final int COUNT = FIRST_SEGMENT + Segment.SIZES;

    static final int LINE_BYTES = 64;

    private static final int FINE_BITS = 9;
    static final int MOST_FINE_BYTES = 1 << FINE_BITS;
    private static final int FINE_CLASSES = MOST_FINE_BYTES / Block.ALIGNMENT;
    private static final int STEP_BITS = 4;
    /** Has room for any class that a header can name, since a stale pointer may lead to something that is no header. */
    private static final int[] BYTES = new int[1 << Byte.SIZE];

    static {
        for (int bytes = MIN_BYTES; bytes <= MAX_BYTES; bytes += Block.ALIGNMENT) {
            BYTES[of(bytes)] = bytes;
        }
        BYTES[TINY_LEAF] = LINE_BYTES;
        BYTES[SMALL_LEAF] = 3 * LINE_BYTES;
        BYTES[LEAF] = TreeNode.LEAF_BYTES;
        BYTES[INNER_NODE] = Math.ceilDiv(TreeNode.INNER_BYTES, LINE_BYTES) * LINE_BYTES;
        BYTES[OVERFLOW_LINE] = LINE_BYTES;
        for (int size = 0; size < Segment.SIZES; size++) {
            BYTES[FIRST_SEGMENT + size] = Segment.bytesOfSize(size);
        }
    }

    private SizeClass() {}

    /** The smallest class that holds this many bytes. */
    static int of(int bytes) {
        int last = Math.max(bytes, MIN_BYTES) - 1;
        if (last < MOST_FINE_BYTES) {
            // Each class keeps holes of its own, so the upper half uses only every second one.
            return last >>> TaggedAddress.ALIGNMENT_BITS | last >>> (FINE_BITS - 1);
        }
        int power = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(last);
        int step = (last - (1 << power)) >> (power - STEP_BITS);
        return FINE_CLASSES + ((power - FINE_BITS) << STEP_BITS) + step;
    }

    static boolean isIndex(int sizeClass) {
        return sizeClass >= TINY_LEAF;
    }

    static boolean isSegment(int sizeClass) {
        return sizeClass >= FIRST_SEGMENT;
    }

    /** For a class of up to {@link #MOST_FINE_BYTES}. */
    static int fineBytes(int sizeClass) {
        return (sizeClass + 1) * Block.ALIGNMENT;
    }

    static boolean isLeaf(int sizeClass) {
        return sizeClass >= TINY_LEAF && sizeClass <= LEAF;
    }

    static int bytes(int sizeClass) {
        return BYTES[sizeClass];
    }
}
