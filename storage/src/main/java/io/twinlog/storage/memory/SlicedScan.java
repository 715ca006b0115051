package io.twinlog.storage.memory;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Scans a hashed table a slice of each {@linkplain MemoryTable#partOf part} at a time. Any long run of its rows can then be
 * written by several appliers, whereas one in the table's own order lies in one part. Nobody may write meanwhile.
 *
 * @param sliceBits each part has two to the power of this many slices. It decides the order, together with the store's seed
 */
public record SlicedScan(int sliceBits) {
    private static final int PARTS = 1 << MemoryTable.PART_BITS;
    private static final int BITS_IN_PART = KeyedHash.TAG_BITS - MemoryTable.PART_BITS;
    private static final int ROWS_PER_SLICE = 512;
    private static final int MOST_SLICE_BITS = 15;

    public static SlicedScan fitting(MemoryTable table) {
        long slices = table.rowCount() / (PARTS * ROWS_PER_SLICE);
        return new SlicedScan(Math.min(MOST_SLICE_BITS, Long.SIZE - Long.numberOfLeadingZeros(slices)));
    }

    /** A step is one slice of one part. */
    public int steps() {
        return PARTS << sliceBits;
    }

    /** The step that has the key, or would. */
    public int stepOf(MemoryTable table, byte[] key) {
        int hash = table.hash(key, 0, key.length);
        return ((hash & ((1 << BITS_IN_PART) - 1)) >>> (BITS_IN_PART - sliceBits)) * PARTS + (hash >>> BITS_IN_PART);
    }

    /**
     * Visits the rows of some parts in a range of steps, until the visitor stops it.
     *
     * @param after null, or a key of the first step, which may be of any part, or gone
     */
    public void visit(
            TableAccess access,
            MemoryTable table,
            IntPredicate parts,
            int firstStep,
            int endStep,
            byte @Nullable [] after,
            RowVisitor visitor) {
        int bitsInSlice = BITS_IN_PART - sliceBits;
        for (int step = firstStep; step < endStep; step++) {
            int first = ((step % PARTS) << BITS_IN_PART) | ((step / PARTS) << bitsInSlice);
            if (parts.test(step % PARTS)
                    && access.scanHashes(
                                    table, first, first + (1 << bitsInSlice), step == firstStep ? after : null, visitor)
                            != TableAccess.ENDED) {
                return;
            }
        }
    }
}
