package io.twinlog.server.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Compares keys as unsigned bytes, a word at a time. */
final class Keys {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Keys() {}

    /** Compares a key with that of a row or separator. */
    static int compare(byte[] key, int offset, int length, long block) {
        int storedLength = Block.keyLength(block);
        int order = compareBytes(key, offset, Block.keyAddress(block), Math.min(length, storedLength));
        return order != 0 ? order : length - storedLength;
    }

    static int compareBytes(byte[] key, int offset, long address, int length) {
        for (int at = 0; at < length; at += Long.BYTES) {
            long given = word(key, offset + at, length - at);
            long stored = word(address + at, length - at);
            if (given != stored) {
                return Long.compareUnsigned(given, stored);
            }
        }
        return 0;
    }

    /** The number of equal bytes at the start of two stored ranges of this length. */
    static int commonLength(long first, long second, int length) {
        for (int at = 0; at < length; at += Long.BYTES) {
            long difference = Memory.getBigEndian(first + at) ^ Memory.getBigEndian(second + at);
            if (difference != 0) {
                return Math.min(length, at + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
            }
        }
        return length;
    }

    /** The next eight bytes as a big-endian number, with zeros for those beyond {@code available}. */
    static long word(byte[] bytes, int offset, int available) {
        int lastWord = bytes.length - Long.BYTES;
        if (lastWord < 0) {
            return wordOfShortArray(bytes, offset, available);
        }
        int start = Math.min(offset, lastWord);
        return ((long) WORDS.get(bytes, start) << ((offset - start) * Byte.SIZE)) & mask(available);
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
