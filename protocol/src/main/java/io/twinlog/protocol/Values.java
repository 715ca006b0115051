package io.twinlog.protocol;

import java.util.List;

/**
 * The encoding of a value outside a key: a tag, then a length and bytes (string, bytes), eight bytes (int64, double),
 * one byte (bool) or nothing (null). Arguments, literals and stored columns share it, so the server copies values
 * without decoding them.
 */
public final class Values {
    public static final int NULL = 0;
    public static final int STRING = 1;
    public static final int BYTES = 2;
    public static final int INT64 = 3;
    public static final int DOUBLE = 4;
    public static final int BOOL = 5;

    private Values() {}

    public static void write(Value value, ByteSink out) {
        if (value instanceof Value.Text text) {
            out.writeByte(STRING).writeString(text.value());
        } else if (value instanceof Value.Bytes bytes) {
            out.writeByte(BYTES).writeBytes(bytes.value());
        } else if (value instanceof Value.Int64 number) {
            out.writeByte(INT64).writeLong(number.value());
        } else if (value instanceof Value.Float64 number) {
            out.writeByte(DOUBLE).writeLong(Double.doubleToLongBits(number.value()));
        } else if (value instanceof Value.Bool flag) {
            out.writeByte(BOOL).writeBoolean(flag.value());
        } else {
            out.writeByte(NULL);
        }
    }

    /** Writes the commonest text in one pass with no copy. Returns false, having written nothing, for any other. */
    public static boolean writeIfAscii(String text, ByteSink out) {
        int start = out.size();
        int length = text.length();
        int at = out.writeByte(STRING).writeVarLong(length).reserve(length);
        byte[] array = out.array();
        int allBits = 0;
        for (int i = 0; i < length; i++) {
            char next = text.charAt(i);
            allBits |= next;
            array[at + i] = (byte) next;
        }
        if (allBits >= 0x80) {
            out.truncate(start);
        }
        return allBits < 0x80;
    }

    /** The values one after another, with no count. */
    public static byte[] encode(List<Value> values) {
        ByteSink out = new ByteSink();
        values.forEach(value -> write(value, out));
        return out.toByteArray();
    }

    public static Value read(ByteSource in) {
        int tag = in.readByte();
        return switch (tag) {
            case NULL -> Value.NULL;
            case STRING -> Value.of(in.readString());
            case BYTES -> Value.of(in.readBytes());
            case INT64 -> Value.of(in.readLong());
            case DOUBLE -> Value.of(Double.longBitsToDouble(in.readLong()));
            case BOOL -> Value.of(in.readBoolean());
            default -> throw new MalformedException("no value has the tag " + tag);
        };
    }

    /** Steps over one value from a source that is not yet trusted. */
    public static void skip(ByteSource in) {
        int tag = in.readByte();
        switch (tag) {
            case NULL -> {}
            case STRING, BYTES -> in.skip(in.readVarInt());
            case INT64, DOUBLE -> in.skip(Long.BYTES);
            case BOOL -> in.skip(1);
            default -> throw new MalformedException("no value has the tag " + tag);
        }
    }

    /** Where the content of the well-formed value at {@code offset} starts, past its tag and any length. */
    public static int contentStart(byte[] array, int offset) {
        int at = offset + 1;
        if (array[offset] == STRING || array[offset] == BYTES) {
            while (array[at++] < 0) {}
        }
        return at;
    }

    /** Where the well-formed value at {@code offset} ends. */
    public static int end(byte[] array, int offset) {
        int at = offset + 1;
        return switch (array[offset]) {
            case NULL -> at;
            case INT64, DOUBLE -> at + Long.BYTES;
            case BOOL -> at + 1;
            default -> {
                long length = 0;
                int shift = 0;
                byte next;
                do {
                    next = array[at++];
                    length |= (long) (next & 0x7F) << shift;
                    shift += 7;
                } while (next < 0);
                yield at + (int) length;
            }
        };
    }

    /** The bits of the int64 or double at {@code offset}. */
    public static long bits(byte[] array, int offset) {
        return (long) ByteSink.LONG.get(array, offset + 1);
    }

    public static String typeName(int tag) {
        return tag == NULL ? "null" : ColumnType.values()[tag - 1].label();
    }
}
