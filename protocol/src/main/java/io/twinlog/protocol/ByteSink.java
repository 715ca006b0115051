package io.twinlog.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable byte array that encoders append to. {@link ByteSource} reads what it writes. */
public final class ByteSink {
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private static final int KEPT_BYTES = 512 << 10;

    private static final int LARGE_STEP_BYTES = 8 << 20;
    private static final int MOST_BYTES = Integer.MAX_VALUE - 8;

    private byte[] array;
    private int size;

    public ByteSink() {
        this(64);
    }

    public ByteSink(int capacity) {
        array = new byte[capacity];
    }

    public int size() {
        return size;
    }

    /** The backing array. Any later append may replace it. */
    public byte[] array() {
        return array;
    }

    /** Makes room for {@code length} more bytes, counts them as written, and returns where they start. */
    public int reserve(int length) {
        int start = size;
        if (length > array.length - start) {
            grow(Math.addExact(start, length));
        }
        size = start + length;
        return start;
    }

    /** Doubling would waste most on the largest transactions, where there is least to spare. */
    private void grow(int needed) {
        long step = Math.max(Math.min(array.length, LARGE_STEP_BYTES), array.length / 4);
        array = Arrays.copyOf(array, (int) Math.min(Math.max(needed + needed / 32L, array.length + step), MOST_BYTES));
    }

    public void truncate(int newSize) {
        size = newSize;
    }

    /** Empties a sink that is used again and again, and lets go of an array that one large use has left. */
    public void clear() {
        clear(KEPT_BYTES);
    }

    /** Empties the sink, and keeps its array only up to this size. */
    public void clear(int keptBytes) {
        size = 0;
        if (array.length > keptBytes) {
            array = new byte[keptBytes / 16];
        }
    }

    public ByteSink writeByte(int value) {
        int at = reserve(1);
        array[at] = (byte) value;
        return this;
    }

    public ByteSink writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteSink writeInt(int value) {
        setInt(reserve(Integer.BYTES), value);
        return this;
    }

    public void setInt(int offset, int value) {
        INT.set(array, offset, value);
    }

    public ByteSink writeLong(long value) {
        int at = reserve(Long.BYTES);
        LONG.set(array, at, value);
        return this;
    }

    /** Seven bits a byte, low bits first. Negative numbers take ten bytes. */
    public ByteSink writeVarLong(long value) {
        int at = reserve(10);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            array[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        array[at++] = (byte) rest;
        size = at;
        return this;
    }

    public ByteSink writeRaw(byte[] bytes) {
        return writeRaw(bytes, 0, bytes.length);
    }

    /** Appends what remains of the buffer, and leaves its position as it is. */
    public ByteSink writeBuffer(ByteBuffer bytes) {
        int at = reserve(bytes.remaining());
        bytes.get(bytes.position(), array, at, bytes.remaining());
        return this;
    }

    public ByteSink writeRaw(byte[] bytes, int offset, int length) {
        int at = reserve(length);
        System.arraycopy(bytes, offset, array, at, length);
        return this;
    }

    /** The length, then the bytes. */
    public ByteSink writeBytes(byte[] bytes) {
        return writeBytes(bytes, 0, bytes.length);
    }

    public ByteSink writeBytes(byte[] bytes, int offset, int length) {
        return writeVarLong(length).writeRaw(bytes, offset, length);
    }

    /** One more than the length, then the bytes; a negative length stands for "none" and is written as zero. */
    public ByteSink writeOptionalBytes(byte[] bytes, int offset, int length) {
        return length < 0 ? writeByte(0) : writeVarLong(length + 1L).writeRaw(bytes, offset, length);
    }

    public ByteSink writeOptionalBytes(byte @Nullable [] bytes) {
        return bytes == null ? writeByte(0) : writeOptionalBytes(bytes, 0, bytes.length);
    }

    public ByteSink writeString(String text) {
        return writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    public <T> ByteSink writeList(Collection<T> items, BiConsumer<T, ByteSink> writer) {
        writeVarLong(items.size());
        items.forEach(item -> writer.accept(item, this));
        return this;
    }

    public byte[] copy(int offset, int length) {
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    /** What was written, with no copy. */
    public ByteBuffer asBuffer() {
        return ByteBuffer.wrap(array, 0, size);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, size);
    }

    /** What was written, followed by the tail. A large tail is copied once, where writing it first would copy it twice. */
    public byte[] toByteArrayWith(byte[] tail) {
        return toByteArrayWith(ByteBuffer.wrap(tail));
    }

    public byte[] toByteArrayWith(ByteBuffer tail) {
        byte[] joined = Arrays.copyOf(array, Math.addExact(size, tail.remaining()));
        tail.get(tail.position(), joined, size, tail.remaining());
        return joined;
    }
}
