package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.Memory;

/**
 * One cache line of a hash index: a {@link Latch} and seven cells. The entries come first, in no order, and the other
 * cells hold 0. When there are too many, the last cell leads to an overflow line, which has the same layout with a
 * block's header in place of the latch.
 */
final class Bucket {
    static final int CELLS = 7;

    private static final int LAST_CELL = CELLS * TaggedAddress.BYTES;

    private Bucket() {}

    static long cell(long line, int index) {
        return line + Long.BYTES + (long) index * TaggedAddress.BYTES;
    }

    /** The cell that holds the hash, or 0. It is safe while the bucket changes, though then it may be wrong. */
    static long find(long bucket, int hash) {
        long cell = findInLine(bucket, hash);
        return cell != 0 || linked(bucket) == 0 ? cell : findInOverflow(bucket, hash);
    }

    /** The hash's block if it is in this line, else the overflow line or 0. It has no branch to mispredict. */
    static long guess(long line, int hash) {
        int matches = matches(line, hash) | linked(line) << (CELLS - 1);
        long block = TaggedAddress.blockAt(cell(line, Integer.numberOfTrailingZeros(matches | 1 << (CELLS - 1))));
        return block & (-matches >> 31);
    }

    /** {@link #next} without a look at that line. */
    static long guessNext(long line) {
        return linked(line) == 0 ? 0 : TaggedAddress.blockAt(line + LAST_CELL);
    }

    /** The overflow line after this one, or 0. */
    static long next(long line) {
        long next = guessNext(line);
        return next != 0 && Block.sizeClass(next) == SizeClass.OVERFLOW_LINE ? next : 0;
    }

    /** The entries in this line alone. */
    static int countIn(long line) {
        int count = -linked(line);
        for (int i = 0; i < CELLS; i++) {
            count += Long.signum(TaggedAddress.blockAt(cell(line, i)));
        }
        return count;
    }

    static int size(long bucket) {
        int size = 0;
        for (long line = bucket; line != 0; line = next(line)) {
            size += countIn(line);
        }
        return size;
    }

    /** Adds an entry whose hash is absent, and returns the bucket's new size. */
    static int add(long bucket, long entry, Allocator allocator, int owner) {
        long line = bucket;
        int before = 0;
        for (; linked(line) != 0; before += CELLS - 1) {
            line = next(line);
        }
        int count = countIn(line);
        if (count < CELLS) {
            Memory.putLong(cell(line, count), entry);
        } else {
            long overflow = allocator.allocate(Block.INDEX, owner, SizeClass.OVERFLOW_LINE);
            clear(overflow);
            Memory.putLong(cell(overflow, 0), Memory.getLong(line + LAST_CELL));
            Memory.putLong(cell(overflow, 1), entry);
            Memory.putLong(line + LAST_CELL, TaggedAddress.of(0, overflow));
            Memory.putLong(line, Memory.getLong(line) | Latch.LINKED);
        }
        return before + count + 1;
    }

    /** Empties a cell, and moves the bucket's last entry into it. */
    static void remove(long bucket, long cell, Allocator allocator) {
        long previous = 0;
        long line = bucket;
        while (linked(line) != 0) {
            previous = line;
            line = next(line);
        }
        int left = countIn(line) - 1;
        Memory.putLong(cell, Memory.getLong(cell(line, left)));
        Memory.putLong(cell(line, left), 0);
        if (previous != 0 && left == 1) {
            Memory.putLong(previous + LAST_CELL, Memory.getLong(cell(line, 0)));
            Memory.putLong(previous, Memory.getLong(previous) & ~Latch.LINKED);
            allocator.free(line);
        }
    }

    static boolean isEmpty(long bucket) {
        return Memory.getLong(cell(bucket, 0)) == 0;
    }

    static void clear(long line) {
        for (int i = 0; i < CELLS; i++) {
            Memory.putLong(cell(line, i), 0);
        }
    }

    /** The hash of an entry in a line that is not empty. */
    static int anyHash(long line) {
        return TaggedAddress.tag(Memory.getLong(cell(line, 0)));
    }

    static void overflowMoved(long bucket, long overflow, long copy) {
        long line = bucket;
        while (next(line) != overflow) {
            line = next(line);
            if (line == 0) {
                throw new IllegalStateException("an overflow line is missing from its bucket");
            }
        }
        TaggedAddress.repoint(line + LAST_CELL, copy);
    }

    private static long findInOverflow(long bucket, int hash) {
        for (long line = next(bucket); line != 0; line = next(line)) {
            long cell = findInLine(line, hash);
            if (cell != 0) {
                return cell;
            }
        }
        return 0;
    }

    private static long findInLine(long line, int hash) {
        int matches = matches(line, hash);
        // Empty cells and links have the tag 0.
        if (hash == 0) {
            matches &= (1 << countIn(line)) - 1;
        }
        return matches == 0 ? 0 : cell(line, Integer.numberOfTrailingZeros(matches));
    }

    /** One bit for each cell whose tag is the hash. */
    private static int matches(long line, int hash) {
        return (match(line, 0, hash) | match(line, 1, hash))
                | (match(line, 2, hash) | match(line, 3, hash))
                | (match(line, 4, hash) | match(line, 5, hash) | match(line, 6, hash));
    }

    private static int match(long line, int index, int hash) {
        return ((TaggedAddress.tag(Memory.getLong(cell(line, index))) ^ hash) - 1) >>> 31 << index;
    }

    private static int linked(long line) {
        return Long.bitCount(Memory.getLong(line) & Latch.LINKED);
    }
}
