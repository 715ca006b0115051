package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.Memory;

/**
 * The word that starts every block. From the low bits up it holds the kind, the size class, the form, the
 * number of the owning table and, in a row or separator, the lengths of the key and the value. A {@link SmallRow} has another
 * form, and only the low half of the word.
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
    static final int ALIGNMENT = 1 << TaggedAddress.ALIGNMENT_BITS;
    static final int LONG_FORM = 0;

    private static final int CLASS_SHIFT = 3;
    private static final int FORM_SHIFT = 11;
    private static final int OWNER_SHIFT = 13;
    private static final int KEY_SHIFT = 28;
    private static final int VALUE_SHIFT = 42;
    private static final int KIND_MASK = (1 << CLASS_SHIFT) - 1;
    private static final int CLASS_MASK = (1 << (FORM_SHIFT - CLASS_SHIFT)) - 1;
    private static final int FORM_MASK = (1 << (OWNER_SHIFT - FORM_SHIFT)) - 1;

    static final int MAX_OWNER = (1 << (KEY_SHIFT - OWNER_SHIFT)) - 1;
    static final int MAX_KEY_LENGTH = (1 << (VALUE_SHIFT - KEY_SHIFT)) - 1;
    static final int MAX_VALUE_LENGTH = (1 << (Long.SIZE - VALUE_SHIFT)) - 1;

    private Block() {}

    static void format(long block, int kind, int sizeClass, int owner) {
        Memory.putLong(block, lowHalf(kind, sizeClass, LONG_FORM, owner));
    }

    static int lowHalf(int kind, int sizeClass, int form, int owner) {
        return kind | sizeClass << CLASS_SHIFT | form << FORM_SHIFT | owner << OWNER_SHIFT;
    }

    static int lowHalf(long block) {
        return (int) Memory.getLong(block);
    }

    static int formIn(int lowHalf) {
        return (lowHalf >>> FORM_SHIFT) & FORM_MASK;
    }

    static int sizeClassIn(int lowHalf) {
        return (lowHalf >>> CLASS_SHIFT) & CLASS_MASK;
    }

    static void setKind(long block, int kind) {
        Memory.putLong(block, (Memory.getLong(block) & ~KIND_MASK) | kind);
    }

    static void setLengths(long block, int keyLength, int valueLength) {
        setHeader(block, lowHalf(block), keyLength, valueLength);
    }

    static void setHeader(long block, int lowHalf, int keyLength, int valueLength) {
        long rest = lowHalf & ((1L << KEY_SHIFT) - 1);
        Memory.putLong(block, rest | (long) keyLength << KEY_SHIFT | (long) valueLength << VALUE_SHIFT);
    }

    /** Rounds up to what a {@link TaggedAddress} can point to. */
    static int aligned(int bytes) {
        return (bytes + ALIGNMENT - 1) & -ALIGNMENT;
    }

    static int kind(long block) {
        return (int) Memory.getLong(block) & KIND_MASK;
    }

    static int sizeClass(long block) {
        return sizeClassIn(lowHalf(block));
    }

    static int bytes(long block) {
        return SizeClass.bytes(sizeClass(block));
    }

    static int owner(long block) {
        int header = lowHalf(block);
        return (header >>> OWNER_SHIFT) & (formIn(header) == LONG_FORM ? MAX_OWNER : SmallRow.MAX_OWNER);
    }

    /** As it is stored. Every key in a tree is stored whole. */
    static int keyLength(long block) {
        long header = Memory.getLong(block);
        return formIn((int) header) == LONG_FORM
                ? (int) (header >>> KEY_SHIFT) & MAX_KEY_LENGTH
                : SmallRow.keyLength((int) header);
    }

    /** Of a block in the long form. */
    static int valueLength(long block) {
        return (int) (Memory.getLong(block) >>> VALUE_SHIFT);
    }

    static long keyAddress(long block) {
        return block + (formIn(lowHalf(block)) == LONG_FORM ? HEADER_BYTES : SmallRow.HEADER_BYTES);
    }
}
