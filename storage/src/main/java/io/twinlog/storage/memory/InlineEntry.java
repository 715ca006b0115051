package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.offheap.Memory;
import java.nio.ByteOrder;

/**
 * The layout of an index entry that lies inside the block of its row, after the value: a header of four bytes, and the
 * indexed columns. Its key goes on with the row's own key, which is not copied. It never changes, and ends with the block.
 *
 * <p>A leaf points to it as to a row. The header has the kind where a {@link Block} has it, what reads as the size class of a row, the
 * distance back to the row, and the length of the columns.
 */
final class InlineEntry {
    /** The value of every entry, which has no lease and no columns. */
    static final byte[] VALUE = {0};

    /** So many entries of the longest kind still fit in a block with the largest row. */
    static final int MOST_IN_ROW = 16;

    private static final int HEADER_BYTES = Integer.BYTES;
    private static final int DISTANCE_SHIFT = 10;
    private static final int LENGTH_SHIFT = 23;
    private static final int DISTANCE_MASK = (1 << (LENGTH_SHIFT - DISTANCE_SHIFT)) - 1;
    private static final int MAX_COLUMN_BYTES = (1 << (Integer.SIZE - LENGTH_SHIFT)) - 1;

    private InlineEntry() {}

    /** The short header overlays the low half of a block's, which comes first only on a little-endian machine. */
    static boolean canHold(int columnBytes) {
        return columnBytes <= MAX_COLUMN_BYTES && ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN;
    }

    static int bytes(int columnBytes) {
        return HEADER_BYTES + columnBytes;
    }

    static void write(long entry, long row, byte[] columns, int offset, int length) {
        int distance = (int) (entry - row) / Block.ALIGNMENT;
        Memory.putInt(entry, Block.INLINE_ENTRY | distance << DISTANCE_SHIFT | length << LENGTH_SHIFT);
        Memory.write(columnsAddress(entry), columns, offset, length);
    }

    static boolean is(long block) {
        return Block.kind(block) == Block.INLINE_ENTRY;
    }

    static long row(long entry) {
        return entry - (long) (Memory.getInt(entry) >>> DISTANCE_SHIFT & DISTANCE_MASK) * Block.ALIGNMENT;
    }

    static int columnsLength(long entry) {
        return Memory.getInt(entry) >>> LENGTH_SHIFT;
    }

    static long columnsAddress(long entry) {
        return entry + HEADER_BYTES;
    }

    static int keyLength(long entry) {
        return columnsLength(entry) + Block.keyLength(row(entry));
    }

    /** Returns its length. */
    static int appendValue(ByteSink out) {
        out.writeRaw(VALUE);
        return VALUE.length;
    }

    /** Returns its length. */
    static int appendKey(long entry, ByteSink out) {
        int columns = columnsLength(entry);
        int at = out.reserve(columns);
        Memory.read(columnsAddress(entry), out.array(), at, columns);
        return columns + RowLayout.appendKey(row(entry), out);
    }
}
