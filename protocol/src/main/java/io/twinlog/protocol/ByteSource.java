package io.twinlog.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteSink} wrote. Every read is checked, and no length is trusted beyond the bytes at hand. */
public final class ByteSource {
    private final byte[] array;
    private final int limit;
    private int position;

    public ByteSource(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteSource(byte[] array, int offset, int length) {
        this.array = array;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Reads what remains of a buffer on the heap, and leaves its position as it is. */
    public ByteSource(ByteBuffer bytes) {
        this(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    }

    public byte[] array() {
        return array;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Steps over {@code length} bytes and returns where they start. */
    public int skip(int length) {
        if (length < 0 || length > limit - position) {
            throw new MalformedException("needed " + length + " bytes, found " + remaining());
        }
        position += length;
        return position - length;
    }

    public int readByte() {
        return array[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return (int) ByteSink.INT.get(array, skip(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteSink.LONG.get(array, skip(Long.BYTES));
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("a number runs past ten bytes");
    }

    /** A number from zero to {@link Integer#MAX_VALUE}. */
    public int readVarInt() {
        long value = readVarLong();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new MalformedException("a count is out of range: " + value);
        }
        return (int) value;
    }

    public byte[] readRaw(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(array, start, start + length);
    }

    public byte[] readBytes() {
        return readRaw(readVarInt());
    }

    public byte @Nullable [] readOptionalBytes() {
        int length = readVarInt() - 1;
        return length < 0 ? null : readRaw(length);
    }

    /** The next {@code length} bytes as a source of their own. */
    public ByteSource readSlice(int length) {
        return new ByteSource(array, skip(length), length);
    }

    public String readString() {
        int length = readVarInt();
        return new String(array, skip(length), length, StandardCharsets.UTF_8);
    }

    public <E extends Enum<E>> E readEnum(E[] constants) {
        int ordinal = readByte();
        if (ordinal >= constants.length) {
            throw new MalformedException(
                    "no " + constants[0].getDeclaringClass().getSimpleName() + " " + ordinal);
        }
        return constants[ordinal];
    }

    public <T> List<T> readList(Function<ByteSource, T> reader) {
        List<T> items = new ArrayList<>();
        for (int left = readVarInt(); left > 0; left--) {
            items.add(reader.apply(this));
        }
        return List.copyOf(items);
    }
}
