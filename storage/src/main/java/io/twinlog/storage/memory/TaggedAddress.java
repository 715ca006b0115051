package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.Memory;

/**
 * One word of a tree or a list: a block's address, and a tag by which a search can pass over the block
 * without loading it. In a tree, the tag is a few bytes of the key.
 */
final class TaggedAddress {
    static final int BYTES = Long.BYTES;

    static final int ALIGNMENT_BITS = 2;
    static final int ADDRESS_BITS = AddressSpace.BITS - ALIGNMENT_BITS;

    static final int TAG_BITS = Long.SIZE - ADDRESS_BITS;

    private TaggedAddress() {}

    static long of(int tag, long block) {
        return (long) tag << ADDRESS_BITS | block >>> ALIGNMENT_BITS;
    }

    /** The word's top bits. Of an entry, that is its tag. */
    static int tag(long word) {
        return (int) (word >>> ADDRESS_BITS);
    }

    static long block(long entry) {
        return (entry & ((1L << ADDRESS_BITS) - 1)) << ALIGNMENT_BITS;
    }

    /** The block of the entry that is stored at {@code cell}. */
    static long blockAt(long cell) {
        return block(Memory.getLong(cell));
    }

    /** Points the entry that is stored at {@code cell} to another block. */
    static void repoint(long cell, long block) {
        Memory.putLong(cell, of(tag(Memory.getLong(cell)), block));
    }
}
