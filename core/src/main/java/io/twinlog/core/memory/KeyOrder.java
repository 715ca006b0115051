package io.twinlog.core.memory;

import io.twinlog.core.offheap.Memory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Compares keys as unsigned bytes, a word at a time. */
final class KeyOrder {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private KeyOrder() {}

    /** Compares a key with that of a row or separator. */
    static int compare(byte[] key, int offset, int length, long block) {
        int storedLength = Block.keyLength(block);
        int order = compareBytes(key, offset, Block.keyAddress(block), Math.min(length, storedLength));
        return order != 0 ? order : length - storedLength;
    }

    /** The number of equal bytes at the start of a key, which starts its array, and of a bound. */
    static int commonLength(byte[] key, int length, byte[] bound) {
        int shorter = Math.min(length, bound.length);
        int mismatch = Arrays.mismatch(key, 0, shorter, bound, 0, shorter);
        return mismatch < 0 ? shorter : mismatch;
    }

    /** The number of equal bytes at the start of the keys of two rows or separators. */
    static int commonLength(long first, long second) {
        int length = Math.min(Block.keyLength(first), Block.keyLength(second));
        return commonLength(Block.keyAddress(first), Block.keyAddress(second), length);
    }

    static int compareBytes(byte[] key, int offset, long address, int length) {
        if (length < Long.BYTES) {
            return Long.compareUnsigned(word(key, offset, length), word(address, length));
        }
        // The last word overlaps the one before it, which spares masks.
        int last = length - Long.BYTES;
        for (int at = 0; ; at = Math.min(at + Long.BYTES, last)) {
            long given = word(key, offset + at);
            long stored = Memory.getBigEndian(address + at);
            if (given != stored || at == last) {
                return Long.compareUnsigned(given, stored);
            }
        }
    }

    /** The number of equal bytes at the start of two stored ranges of this length. */
    private static int commonLength(long first, long second, int length) {
        for (int at = 0; at < length; at += Long.BYTES) {
            long difference = Memory.getBigEndian(first + at) ^ Memory.getBigEndian(second + at);
            if (difference != 0) {
                return Math.min(length, at + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
            }
        }
        return length;
    }

    /** The next eight bytes as a big-endian number. */
    static long word(byte[] bytes, int offset) {
        return (long) WORDS.get(bytes, offset);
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
