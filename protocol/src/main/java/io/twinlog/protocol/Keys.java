package io.twinlog.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The encoding of a key: its columns one after another, so that comparing keys as unsigned bytes compares their
 * columns in turn, and a key's leading columns are a prefix of its bytes. Each column is its tag from {@link Values},
 * then: text and bytes with each 0 as 0, 255 and ended by 0, 1; numbers as eight bytes with the order of their bits
 * corrected; a bool as one byte.
 */
public final class Keys {
    private static final byte ESCAPED_ZERO = (byte) 0xFF;
    private static final long ESCAPED_ZEROS = 0xFF00FF00FF00FF00L;
    private static final byte END = 1;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private Keys() {}

    public static byte[] encode(List<Value> columns) {
        byte[] values = Values.encode(columns);
        ByteSink key = new ByteSink();
        for (int at = 0; at < values.length; at = Values.end(values, at)) {
            append(values, at, key);
        }
        return key.toByteArray();
    }

    /** Leading columns of a table's key, taken as a program takes them. Text must be well formed. Throws a {@link Failure} if they do not fit it. */
    public static byte[] encodePrefix(Table table, List<Value> leading) {
        if (leading.size() > table.keyColumns()) {
            throw ErrorCode.BAD_REQUEST.failure("the prefix has more columns than the key of table " + table.name());
        }
        ByteSink key = new ByteSink();
        for (int slot = 0; slot < leading.size(); slot++) {
            ColumnType type = table.columnAt(slot).type();
            byte[] value = Values.encode(List.of(type.widen(leading.get(slot))));
            if (value[0] != type.tag()) {
                throw table.wrongType(slot, value[0]);
            }
            append(value, 0, key);
        }
        Failure.checkLimit(key.size(), Limits.KEY_BYTES, "bytes in a key");
        return key.toByteArray();
    }

    /** The bytes that begin every key with these leading columns, of which the last is only begun. Throws as {@link #encodePrefix} does. */
    public static byte[] encodeStart(Table table, List<Value> leading) {
        byte[] whole = encodePrefix(table, leading);
        Value last = leading.isEmpty() ? Value.NULL : leading.get(leading.size() - 1);
        if (!(last instanceof Value.Text || last instanceof Value.Bytes)) {
            throw ErrorCode.WRONG_TYPE.failure("startsWith takes a column that holds strings or bytes");
        }
        return Arrays.copyOf(whole, whole.length - 2);
    }

    public static List<Value> decode(byte[] key) {
        ByteSink values = new ByteSink();
        for (int at = 0; at < key.length; ) {
            at = appendAsValue(key, at, values);
        }
        List<Value> columns = new ArrayList<>();
        for (ByteSource in = new ByteSource(values.array(), 0, values.size()); in.hasRemaining(); ) {
            columns.add(Values.read(in));
        }
        return columns;
    }

    /** Appends the encoded value at {@code offset} as a key column. */
    public static void append(byte[] value, int offset, ByteSink key) {
        int tag = value[offset];
        key.writeByte(tag);
        switch (tag) {
            case Values.NULL -> {}
            case Values.BOOL -> key.writeBoolean(value[offset + 1] != 0);
            case Values.INT64 -> key.writeLong(Values.bits(value, offset) ^ Long.MIN_VALUE);
            case Values.DOUBLE -> {
                // Adding zero makes -0.0 and 0.0 one key.
                long bits = Double.doubleToLongBits(Double.longBitsToDouble(Values.bits(value, offset)) + 0.0);
                key.writeLong(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
            }
            default -> {
                int end = Values.end(value, offset);
                int at = Values.contentStart(value, offset);
                int zero = nextZero(value, at, end);
                key.writeRaw(value, at, zero - at);
                if (zero < end) {
                    escape(value, zero, end, key);
                }
                key.writeByte(0).writeByte(END);
            }
        }
    }

    /** A search and a copy for each zero would make a key of zeros hundreds of times as dear as another. */
    private static void escape(byte[] value, int from, int end, ByteSink key) {
        int next = key.reserve(end - from + countZeros(value, from, end) + 1);
        byte[] to = key.array();
        for (int at = from; at < end; ) {
            int stop = Math.min(at + Long.BYTES, end);
            long word = stop - at == Long.BYTES ? (long) WORDS.get(value, at) : 1;
            if (word == 0) {
                WORDS.set(to, next, ESCAPED_ZEROS);
                WORDS.set(to, next + Long.BYTES, ESCAPED_ZEROS);
                next += 2 * Long.BYTES;
            } else if (zerosIn(word) == 0) {
                WORDS.set(to, next, word);
                next += Long.BYTES;
            } else {
                for (; at < stop; at++) {
                    to[next] = value[at];
                    to[next + 1] = ESCAPED_ZERO;
                    next += 1 + oneIfZero(value[at]);
                }
            }
            at = stop;
        }
        key.truncate(next);
    }

    /**
     * Does what {@link #append} does for the usual text or bytes, which have 8 to 127 bytes and no zero, in one pass. Returns false, having
     * added nothing, for any others.
     */
    public static boolean appendIfUsual(byte[] value, int offset, ByteSink key) {
        int length = value[offset + 1];
        if (length < Long.BYTES) {
            return false;
        }
        int start = key.reserve(length + 3);
        byte[] to = key.array();
        int last = length - Long.BYTES;
        long zeros =
                copyWord(value, offset + 2 + last, to, start + 1 + last) | copyWord(value, offset + 2, to, start + 1);
        for (int at = Long.BYTES; at < last; at += Long.BYTES) {
            zeros |= copyWord(value, offset + 2 + at, to, start + 1 + at);
        }
        if ((zeros & HIGH_BITS) != 0) {
            key.truncate(start);
            return false;
        }
        to[start] = value[offset];
        to[start + length + 1] = 0;
        to[start + length + 2] = END;
        return true;
    }

    /** Some byte of the result has its high bit set if the word has a zero. */
    private static long copyWord(byte[] from, int fromAt, byte[] to, int toAt) {
        long word = (long) WORDS.get(from, fromAt);
        WORDS.set(to, toAt, word);
        return (word - LOW_BITS) & ~word;
    }

    /** Appends the key column at {@code offset} as a value, and returns where the next column starts. */
    public static int appendAsValue(byte[] key, int offset, ByteSink value) {
        int tag = key[offset];
        int end = columnEnd(key, offset);
        value.writeByte(tag);
        switch (tag) {
            case Values.NULL -> {}
            case Values.BOOL -> value.writeByte(key[offset + 1]);
            case Values.INT64 -> value.writeLong(Values.bits(key, offset) ^ Long.MIN_VALUE);
            case Values.DOUBLE -> {
                long bits = Values.bits(key, offset);
                value.writeLong(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits);
            }
            default -> unescape(key, offset + 1, end - 2, value);
        }
        return end;
    }

    private static void unescape(byte[] key, int start, int end, ByteSink value) {
        int zero = nextZero(key, start, end);
        int length = end - start - countZeros(key, zero, end);
        value.writeVarLong(length);
        int valueEnd = value.size() + length;
        value.writeRaw(key, start, zero - start);
        if (zero < end) {
            // An escape is written too, and then overwritten.
            int next = value.reserve(valueEnd - value.size() + 2);
            byte[] to = value.array();
            for (int at = zero, isEscape = 0; at < end; at++) {
                to[next] = key[at];
                next += 1 - isEscape;
                isEscape = oneIfZero(key[at]);
            }
            value.truncate(valueEnd);
        }
    }

    /** Where the key column of this number starts, counting from zero. */
    public static int columnStart(byte[] key, int column) {
        return columnStart(key, 0, column);
    }

    /** The same for a key that starts at {@code offset}. */
    public static int columnStart(byte[] key, int offset, int column) {
        int at = offset;
        for (int i = 0; i < column; i++) {
            at = columnEnd(key, at);
        }
        return at;
    }

    /** Where the key column at {@code offset} ends. */
    public static int columnEnd(byte[] key, int offset) {
        if (key[offset] != Values.STRING && key[offset] != Values.BYTES) {
            return Values.end(key, offset);
        }
        int zero = nextZero(key, offset + 1, key.length);
        return key[zero + 1] == END ? zero + 2 : textEnd(key, zero + 2);
    }

    /** Looks for both bytes that end a text at once, so that escaped zeros cost nothing. */
    private static int textEnd(byte[] key, int from) {
        int at = from;
        while (at < key.length - Long.BYTES
                && zerosIn((long) WORDS.get(key, at) | ((long) WORDS.get(key, at + 1) ^ LOW_BITS)) == 0) {
            at += Long.BYTES;
        }
        while (key[at] != 0 || key[at + 1] != END) {
            at++;
        }
        return at + 2;
    }

    /** A bound above every key that starts with these whole columns, and below every other greater key. */
    public static byte[] endOfPrefix(byte[] columns) {
        byte[] end = Arrays.copyOf(columns, columns.length + 1);
        end[columns.length] = (byte) 0xFF;
        return end;
    }

    /** The least bound above this key. */
    public static byte[] successor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    private static int countZeros(byte[] array, int from, int end) {
        int zeros = 0;
        int at = from;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            zeros += Long.bitCount(zerosIn((long) WORDS.get(array, at)));
        }
        for (; at < end; at++) {
            zeros += oneIfZero(array[at]);
        }
        return zeros;
    }

    /** The high bit of each byte that is zero, and no other bit. */
    private static long zerosIn(long word) {
        return ~(((word & ~HIGH_BITS) + ~HIGH_BITS) | word) & HIGH_BITS;
    }

    private static int oneIfZero(byte b) {
        return ((b & 0xFF) - 1) >>> 31;
    }

    /** Eight bytes at a time: keys are built several times in every transaction. */
    private static int nextZero(byte[] array, int from, int end) {
        int at = from;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            long word = (long) WORDS.get(array, at);
            long zeros = (word - LOW_BITS) & ~word & HIGH_BITS;
            if (zeros != 0) {
                return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
            }
        }
        while (at < end && array[at] != 0) {
            at++;
        }
        return at;
    }
}
