package io.twinlog.storage.memory;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Scans a hashed table a slice of each {@linkplain MemoryTable#partOf part} at a time. Any long run of its rows can then be
 * written by several appliers, whereas one in the table's own order lies in one part. For the store's sole owner.
 *
 * @param sliceBits each part has two to the power of this many slices. It decides the order, together with the store's seed
 */
public record SlicedScan(int sliceBits) {
    private static final int PARTS = 1 << MemoryTable.PART_BITS;
    private static final int BITS_IN_PART = TaggedAddress.TAG_BITS - MemoryTable.PART_BITS;
    private static final int ROWS_PER_SLICE = 1024;
    private static final int MOST_SLICE_BITS = 15;

    public static SlicedScan fitting(MemoryTable table) {
        long slices = table.rowCount() / (PARTS * ROWS_PER_SLICE);
        return new SlicedScan(Math.min(MOST_SLICE_BITS, Long.SIZE - Long.numberOfLeadingZeros(slices)));
    }

    /** Visits the rows of some parts that follow a key, until the visitor stops it. The key may be of any part, or gone. */
    public void visit(MemoryTable table, IntPredicate parts, byte @Nullable [] after, RowVisitor visitor) {
        int bitsInSlice = BITS_IN_PART - sliceBits;
        int hash = after == null ? 0 : table.hash(after, 0, after.length);
        int firstStep = ((hash & ((1 << BITS_IN_PART) - 1)) >>> bitsInSlice) * PARTS + (hash >>> BITS_IN_PART);
        for (int step = firstStep; step < PARTS << sliceBits; step++) {
            int first = ((step % PARTS) << BITS_IN_PART) | ((step / PARTS) << bitsInSlice);
            if (parts.test(step % PARTS)
                    && !table.scanHashes(
                            first, first + (1 << bitsInSlice), step == firstStep ? after : null, visitor)) {
                return;
            }
        }
    }
}
