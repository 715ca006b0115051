package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.Memory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Compares keys as unsigned bytes, a word at a time. */
final class KeyOrder {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private KeyOrder() {}

    /** Compares a key with that of a row, separator or {@link InlineEntry}. */
    static int compare(byte[] key, int offset, int length, long block) {
        int storedLength = lengthOf(block);
        int order = compareRange(key, offset, block, 0, Math.min(length, storedLength));
        return order != 0 ? order : length - storedLength;
    }

    static int lengthOf(long block) {
        return InlineEntry.is(block) ? InlineEntry.keyLength(block) : Block.keyLength(block);
    }

    /** Compares the bytes at the same places of a key and of a block's key. */
    static int compareRange(byte[] key, int offset, long block, int from, int to) {
        return InlineEntry.is(block)
                ? compareWithEntry(key, offset, block, from, to)
                : compareBytes(key, offset + from, Block.keyAddress(block) + from, to - from);
    }

    private static int compareWithEntry(byte[] key, int offset, long entry, int from, int to) {
        int columns = InlineEntry.columnsLength(entry);
        int split = Math.max(from, Math.min(columns, to));
        int order = compareBytes(key, offset + from, InlineEntry.columnsAddress(entry) + from, split - from);
        return order != 0
                ? order
                : compareBytes(
                        key, offset + split, Block.keyAddress(InlineEntry.row(entry)) + split - columns, to - split);
    }

    /** The eight bytes of a block's key from this place on, with zeros for those beyond its end. */
    static long wordAt(long block, int at) {
        if (!InlineEntry.is(block)) {
            return wordOfOwnKey(block, at);
        }
        int inColumns = InlineEntry.columnsLength(block) - at;
        if (inColumns <= 0) {
            return wordOfOwnKey(InlineEntry.row(block), -inColumns);
        }
        long word = word(InlineEntry.columnsAddress(block) + at, inColumns);
        return inColumns >= Long.BYTES
                ? word
                : word | wordOfOwnKey(InlineEntry.row(block), 0) >>> (inColumns * Byte.SIZE);
    }

    private static long wordOfOwnKey(long block, int at) {
        int skipped = Math.min(at, Block.keyLength(block));
        return word(Block.keyAddress(block) + skipped, Block.keyLength(block) - skipped);
    }

    /** Copies the first bytes of a block's key. */
    static void copyStart(long block, int length, long target) {
        if (InlineEntry.is(block)) {
            int columns = Math.min(length, InlineEntry.columnsLength(block));
            Memory.copy(InlineEntry.columnsAddress(block), target, columns);
            Memory.copy(Block.keyAddress(InlineEntry.row(block)), target + columns, length - columns);
        } else {
            Memory.copy(Block.keyAddress(block), target, length);
        }
    }

    /** The number of equal bytes at the start of a key, which starts its array, and of a bound. */
    static int commonLength(byte[] key, int length, byte[] bound) {
        int shorter = Math.min(length, bound.length);
        int mismatch = Arrays.mismatch(key, 0, shorter, bound, 0, shorter);
        return mismatch < 0 ? shorter : mismatch;
    }

    /** The number of equal bytes at the start of the keys of two blocks. */
    static int commonLength(long first, long second) {
        int length = Math.min(lengthOf(first), lengthOf(second));
        for (int at = 0; at < length; at += Long.BYTES) {
            long difference = wordAt(first, at) ^ wordAt(second, at);
            if (difference != 0) {
                return Math.min(length, at + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
            }
        }
        return length;
    }

    static boolean areEqual(byte[] key, int offset, long address, int length) {
        if (length < Long.BYTES) {
            return word(key, offset, length) == word(address, length);
        }
        Memory.check(key, offset, length);
        long last = (long) length - Long.BYTES;
        long differences = Memory.getUnchecked(key, offset + last) ^ Memory.getLong(address + last);
        for (long at = 0; Memory.isBelow(at, last); at += Long.BYTES) {
            differences |= Memory.getUnchecked(key, offset + at) ^ Memory.getLong(address + at);
        }
        return differences == 0;
    }

    private static int compareBytes(byte[] key, int offset, long address, int length) {
        if (length < Long.BYTES) {
            return Long.compareUnsigned(word(key, offset, length), word(address, length));
        }
        // The last word overlaps the one before it, so that no partial word has to be masked.
        int last = length - Long.BYTES;
        for (int at = 0; ; at = Math.min(at + Long.BYTES, last)) {
            long given = word(key, offset + at);
            long stored = Memory.getBigEndian(address + at);
            if (given != stored || at == last) {
                return Long.compareUnsigned(given, stored);
            }
        }
    }

    /** The next eight bytes as a big-endian number. */
    static long word(byte[] bytes, int offset) {
        return (long) WORDS.get(bytes, offset);
    }

    static void setWord(byte[] bytes, int offset, long word) {
        WORDS.set(bytes, offset, word);
    }

    /** The next eight bytes as a big-endian number, with zeros for those beyond {@code available}. */
    static long word(byte[] bytes, int offset, int available) {
        int lastWord = bytes.length - Long.BYTES;
        if (lastWord < 0) {
            return wordOfShortArray(bytes, offset, available);
        }
        int start = Math.min(offset, lastWord);
        return (word(bytes, start) << ((offset - start) * Byte.SIZE)) & mask(available);
    }

    static long word(long address, int available) {
        return Memory.getBigEndian(address) & mask(available);
    }

    /** Ones in the top {@code bytes} bytes. */
    static long mask(int bytes) {
        // Two half shifts, because Java takes a shift by 64 as none.
        int half = Math.min(bytes, Long.BYTES) * (Byte.SIZE / 2);
        return ~(-1L >>> half >>> half);
    }

    private static long wordOfShortArray(byte[] bytes, int offset, int available) {
        long word = 0;
        for (int i = 0; i < available; i++) {
            word |= (bytes[offset + i] & 0xFFL) << (Long.SIZE - Byte.SIZE * (i + 1));
        }
        return word;
    }
}
