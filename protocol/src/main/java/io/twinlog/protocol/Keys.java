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
                for (int zero = nextZero(value, at, end); zero < end; zero = nextZero(value, at, end)) {
                    key.writeRaw(value, at, zero + 1 - at).writeByte(ESCAPED_ZERO);
                    at = zero + 1;
                }
                key.writeRaw(value, at, end - at).writeByte(0).writeByte(END);
            }
        }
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
        int length = end - start;
        for (int at = nextZero(key, start, end); at < end; at = nextZero(key, at + 2, end)) {
            length--;
        }
        value.writeVarLong(length);
        int at = start;
        for (int zero = nextZero(key, at, end); zero < end; zero = nextZero(key, at, end)) {
            value.writeRaw(key, at, zero + 1 - at);
            at = zero + 2;
        }
        value.writeRaw(key, at, end - at);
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
        while (key[zero + 1] != END) {
            zero = nextZero(key, zero + 2, key.length);
        }
        return zero + 2;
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
