package io.twinlog.core.offheap;

import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * Loads and stores. An address is an offset into the {@link AddressSpace}, and 0 means none. Arrays are
 * checked against their bounds and addresses are not: they come only from the heap and its indexes.
 */
public final class Memory {
    private static final long BASE = AddressSpace.BASE;
    private static final long ARRAY_BASE = UnsafeApi.arrayBaseOffset(byte[].class);

    private Memory() {}

    public static int getShort(long address) {
        return UnsafeApi.getShort(BASE + address);
    }

    public static void putShort(long address, int value) {
        UnsafeApi.putShort(BASE + address, (short) value);
    }

    public static long getLong(long address) {
        return UnsafeApi.getLong(BASE + address);
    }

    public static long getBigEndian(long address) {
        long word = getLong(address);
        return ByteOrder.nativeOrder() == ByteOrder.BIG_ENDIAN ? word : Long.reverseBytes(word);
    }

    public static void putLong(long address, long value) {
        UnsafeApi.putLong(BASE + address, value);
    }

    public static void read(long address, byte[] target, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, target.length);
        UnsafeApi.copyMemory(null, BASE + address, target, ARRAY_BASE + offset, length);
    }

    public static void write(long address, byte[] source, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, source.length);
        UnsafeApi.copyMemory(source, ARRAY_BASE + offset, null, BASE + address, length);
    }

    /** The ranges may overlap. */
    public static void copy(long from, long to, long length) {
        UnsafeApi.copyMemory(BASE + from, BASE + to, length);
    }

    public static void clear(long address, long length) {
        UnsafeApi.setMemory(BASE + address, length, (byte) 0);
    }
}
