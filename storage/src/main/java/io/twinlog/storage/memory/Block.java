package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.Memory;

/**
 * The word that starts every block. From the low bits up it holds the kind, the size class, the
 * number of the owning table and, in a row or separator, the lengths of the key and the value.
 */
final class Block {
    /** Memory that was never handed out: the rest of the chunk is empty. */
    static final int END = 0;
    /** Free, and on the list of its size class. */
    static final int HOLE = 1;
    /** Free, and on no list: an {@link Allocator} has it in stock, or its chunk is being emptied, or it is padding. */
    static final int LOOSE = 2;

    static final int ROW = 3;
    /** A part of a value that is too large for its row's block. */
    static final int PIECE = 4;
    /** A copy of a key that divides two subtrees. */
    static final int SEPARATOR = 5;
    /** A part of an index. Its {@link SizeClass} says which. */
    static final int INDEX = 6;

    /** This kind has no block of its own, but lies within a row's. See {@link InlineEntry}. */
    static final int INLINE_ENTRY = 7;

    static final int HEADER_BYTES = Long.BYTES;

    private static final int CLASS_SHIFT = 3;
    private static final int OWNER_SHIFT = 11;
    private static final int KEY_SHIFT = 28;
    private static final int VALUE_SHIFT = 42;
    private static final int KIND_MASK = (1 << CLASS_SHIFT) - 1;
    private static final int CLASS_MASK = (1 << (OWNER_SHIFT - CLASS_SHIFT)) - 1;

    static final int MAX_OWNER = (1 << (KEY_SHIFT - OWNER_SHIFT)) - 1;
    static final int MAX_KEY_LENGTH = (1 << (VALUE_SHIFT - KEY_SHIFT)) - 1;
    static final int MAX_VALUE_LENGTH = (1 << (Long.SIZE - VALUE_SHIFT)) - 1;

    private Block() {}

    static void format(long block, int kind, int sizeClass, int owner) {
        Memory.putLong(block, kind | sizeClass << CLASS_SHIFT | owner << OWNER_SHIFT);
    }

    static void setKind(long block, int kind) {
        Memory.putLong(block, (Memory.getLong(block) & ~KIND_MASK) | kind);
    }

    static void setLengths(long block, int keyLength, int valueLength) {
        long rest = Memory.getLong(block) & ((1L << KEY_SHIFT) - 1);
        Memory.putLong(block, rest | (long) keyLength << KEY_SHIFT | (long) valueLength << VALUE_SHIFT);
    }

    /** Rounds up to what a {@link TaggedAddress} can point to. */
    static int aligned(int bytes) {
        return (bytes + Long.BYTES - 1) & -Long.BYTES;
    }

    static int kind(long block) {
        return (int) Memory.getLong(block) & KIND_MASK;
    }

    static int sizeClass(long block) {
        return (int) (Memory.getLong(block) >>> CLASS_SHIFT) & CLASS_MASK;
    }

    static int bytes(long block) {
        return SizeClass.bytes(sizeClass(block));
    }

    static int owner(long block) {
        return (int) (Memory.getLong(block) >>> OWNER_SHIFT) & MAX_OWNER;
    }

    static int keyLength(long block) {
        return (int) (Memory.getLong(block) >>> KEY_SHIFT) & MAX_KEY_LENGTH;
    }

    static int valueLength(long block) {
        return (int) (Memory.getLong(block) >>> VALUE_SHIFT);
    }

    static long keyAddress(long block) {
        return block + HEADER_BYTES;
    }
}
