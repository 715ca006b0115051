package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.Memory;

/**
 * The layout of a key that divides two subtrees: header, key, and the hash of its tree. It is cut as short as it can
 * be, so its hash could not be worked out from it.
 */
final class Separator {
    private Separator() {}

    /** Makes the shortest key that is above one row and not above the next. */
    static long between(long lowRow, long highRow, int owner, int hash, Allocator allocator) {
        int length = KeyOrder.commonLength(lowRow, highRow) + 1;
        int sizeClass = SizeClass.of(Block.HEADER_BYTES + length + Integer.BYTES);
        long separator = allocator.allocate(Block.SEPARATOR, owner, sizeClass);
        Block.setLengths(separator, length, 0);
        Memory.putInt(hashAddress(separator), hash);
        KeyOrder.copyStart(highRow, length, Block.keyAddress(separator));
        return separator;
    }

    static int hash(long separator) {
        return Memory.getInt(hashAddress(separator));
    }

    private static long hashAddress(long separator) {
        return Block.keyAddress(separator) + Block.keyLength(separator);
    }
}
