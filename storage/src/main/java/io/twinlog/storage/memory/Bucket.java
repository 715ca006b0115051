package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.Memory;

/**
 * One cache line of a hash index: a {@link Latch}, which also counts the entries, and eight cells. A cell holds a block's address
 * and its <i>tag</i>, the low bits of its hash. The bucket's place implies the other bits. The entries come first, in no
 * order. When there are too many, the last cell leads to an overflow line, which has the same layout with a block's header in
 * place of the latch.
 *
 * <p>One word holds the last byte of every tag, so that all are compared at once. Six bytes for each cell follow. A cell is named by
 * the address of the word that ends with them. A search is safe while the bucket changes, though then it may be wrong.
 */
final class Bucket {
    static final int CELLS = 8;
    static final int TAG_BITS = 20;
    static final int TAG_MASK = (1 << TAG_BITS) - 1;

    private static final int TAG_BYTES = Long.BYTES;
    private static final int CELL_BYTES = 6;
    private static final int FIRST_CELL = TAG_BYTES + CELL_BYTES;
    private static final int LAST_CELL = FIRST_CELL + (CELLS - 1) * CELL_BYTES;

    // From the low bits up, a cell's word has two bytes that are not its own, the address, and the rest of the tag.
    private static final long NOT_OWN = 0xFFFF;
    private static final int ADDRESS_SHIFT = Short.SIZE - TaggedAddress.ALIGNMENT_BITS;
    private static final long ADDRESS_MASK = AddressSpace.BYTES - (1 << TaggedAddress.ALIGNMENT_BITS);
    private static final int TAG_SHIFT = Long.SIZE - TAG_BITS;

    private static final long ONES = 0x0101010101010101L;
    private static final long LOW_SEVENS = 0x7F * ONES;

    /** An overflow line has a hash of its bucket in the top of its header. */
    private static final int HOME_SHIFT = Long.SIZE - KeyedHash.TAG_BITS;

    private Bucket() {}

    static long cell(long line, int index) {
        return line + FIRST_CELL + (long) index * CELL_BYTES;
    }

    /** The first cell that has the hash's tag, or 0. */
    static long find(long bucket, int hash) {
        return findFrom(bucket, candidates(bucket, hash), hash);
    }

    /** The next such cell, or 0. */
    static long findAfter(long cell, int hash) {
        long line = lineOf(cell);
        return findFrom(line, candidates(line, hash) & (-2L << (tagShiftOf(cell) + Byte.SIZE - 1)), hash);
    }

    private static long findFrom(long firstLine, long firstCandidates, int hash) {
        long line = firstLine;
        long candidates = firstCandidates;
        while (true) {
            if (candidates != 0) {
                int index = firstOf(candidates);
                long differences = Memory.getLittleEndian(cell(line, index)) ^ ((long) hash << TAG_SHIFT);
                if (differences >>> (TAG_SHIFT + Byte.SIZE) == 0 && index < countIn(line)) {
                    return cell(line, index);
                }
                candidates &= candidates - 1;
            } else {
                line = next(line);
                if (line == 0) {
                    return 0;
                }
                candidates = candidates(line, hash);
            }
        }
    }

    /** A bit for each cell of this line whose tag ends in the hash's last byte. The cell may be out of use. */
    static long candidates(long line, int hash) {
        long differences = Memory.getLittleEndian(line + TAG_BYTES) ^ ((hash & 0xFF) * ONES);
        return ~(((differences & LOW_SEVENS) + LOW_SEVENS) | differences | LOW_SEVENS);
    }

    /** The first candidate's block. If there is none, it is any address at all. */
    static long guess(long line, long candidates) {
        return block(cell(line, firstOf(candidates) & (CELLS - 1)));
    }

    /** 1 if an overflow line follows this one, and otherwise 0. */
    static int links(long line) {
        return (int) ((Memory.getLong(line) & Latch.LINKED) >>> Long.numberOfTrailingZeros(Latch.LINKED));
    }

    /** The overflow line, if this one {@link #links} to any. */
    static long guessNext(long line) {
        return lineOf(block(line + LAST_CELL));
    }

    /** The overflow line after this one, or 0. */
    static long next(long line) {
        if (!isLinked(line)) {
            return 0;
        }
        long next = guessNext(line);
        return Block.sizeClass(next) == SizeClass.OVERFLOW_LINE ? next : 0;
    }

    static long block(long cell) {
        return (Memory.getLittleEndian(cell) >>> ADDRESS_SHIFT) & ADDRESS_MASK;
    }

    static int tag(long line, int index) {
        int rest = (int) (Memory.getLittleEndian(cell(line, index)) >>> TAG_SHIFT);
        return (rest & ~0xFF) | (Memory.getByte(line + TAG_BYTES + index) & 0xFF);
    }

    static void repoint(long cell, long block) {
        long word = Memory.getLittleEndian(cell);
        Memory.putLittleEndian(cell, (word & ~(ADDRESS_MASK << ADDRESS_SHIFT)) | block << ADDRESS_SHIFT);
    }

    /** The entries in this line alone. */
    static int countIn(long line) {
        return (int) ((Memory.getLong(line) & Latch.ENTRIES) >>> Long.numberOfTrailingZeros(Latch.ONE_ENTRY));
    }

    static int size(long bucket) {
        int size = 0;
        for (long line = bucket; line != 0; line = next(line)) {
            size += countIn(line);
        }
        return size;
    }

    static boolean isEmpty(long bucket) {
        return countIn(bucket) == 0;
    }

    /** Adds an entry, and returns the bucket's new size. */
    static int add(long bucket, int hash, long block, Allocator allocator, int owner) {
        long line = bucket;
        int before = 0;
        for (; isLinked(line); before += CELLS - 1) {
            line = guessNext(line);
        }
        int count = countIn(line);
        if (count < CELLS) {
            set(line, count, hash, block);
            addToWord(line, Latch.ONE_ENTRY);
        } else {
            overflow(line, hash, block, allocator.allocate(Block.INDEX, owner, SizeClass.OVERFLOW_LINE));
        }
        return before + count + 1;
    }

    private static void overflow(long full, int hash, long block, long overflow) {
        move(full, CELLS - 1, cell(overflow, 0));
        set(overflow, 1, hash, block);
        addToWord(overflow, 2 * Latch.ONE_ENTRY + ((long) hash << HOME_SHIFT));
        repoint(full + LAST_CELL, overflow);
        addToWord(full, Latch.LINKED - Latch.ONE_ENTRY);
    }

    /** Empties a cell, and moves the bucket's last entry into it. */
    static void remove(long bucket, long cell, Allocator allocator) {
        long previous = 0;
        long line = bucket;
        while (isLinked(line)) {
            previous = line;
            line = guessNext(line);
        }
        int left = countIn(line) - 1;
        move(line, left, cell);
        addToWord(line, -Latch.ONE_ENTRY);
        if (previous != 0 && left == 1) {
            move(line, 0, previous + LAST_CELL);
            addToWord(previous, Latch.ONE_ENTRY - Latch.LINKED);
            allocator.free(line);
        }
    }

    /** A hash of the bucket that an overflow line belongs to. */
    static int homeOf(long overflow) {
        return (int) (Memory.getLong(overflow) >>> HOME_SHIFT);
    }

    static void overflowMoved(long bucket, long overflow, long copy) {
        long line = bucket;
        while (next(line) != overflow) {
            line = next(line);
            if (line == 0) {
                throw new IllegalStateException("an overflow line is missing from its bucket");
            }
        }
        repoint(line + LAST_CELL, copy);
    }

    private static void set(long line, int index, int hash, long block) {
        setCell(cell(line, index), (long) (hash & ~0xFF) << TAG_SHIFT | block << ADDRESS_SHIFT);
        Memory.putByte(line + TAG_BYTES + index, (byte) hash);
    }

    private static void move(long line, int index, long to) {
        setCell(to, Memory.getLittleEndian(cell(line, index)) & ~NOT_OWN);
        Memory.putByte(lineOf(to) + TAG_BYTES + tagShiftOf(to) / Byte.SIZE, Memory.getByte(line + TAG_BYTES + index));
    }

    /** One store, so that no search sees half of an address. */
    private static void setCell(long cell, long word) {
        Memory.putLittleEndian(cell, (Memory.getLittleEndian(cell) & NOT_OWN) | word);
    }

    private static boolean isLinked(long line) {
        return (Memory.getLong(line) & Latch.LINKED) != 0;
    }

    private static void addToWord(long line, long change) {
        Memory.putLong(line, Memory.getLong(line) + change);
    }

    private static int firstOf(long candidates) {
        return Long.numberOfTrailingZeros(candidates) >>> 3;
    }

    private static long lineOf(long cell) {
        return cell & -SizeClass.LINE_BYTES;
    }

    /** Where a cell's byte lies in the word of tags. */
    private static int tagShiftOf(long cell) {
        return (((int) cell & (SizeClass.LINE_BYTES - 1)) - FIRST_CELL) / CELL_BYTES * Byte.SIZE;
    }
}
