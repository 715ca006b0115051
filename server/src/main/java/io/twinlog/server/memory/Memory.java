package io.twinlog.server.memory;

import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * Loads and stores. An address is an offset into the {@link AddressSpace}, and 0 means none. Arrays are
 * checked against their bounds and addresses are not: they come only from the heap and its indexes.
 */
final class Memory {
    private static final long BASE = AddressSpace.BASE;
    private static final long ARRAY_BASE = UnsafeApi.arrayBaseOffset(byte[].class);

    private Memory() {}

    static byte getByte(long address) {
        return UnsafeApi.getByte(BASE + address);
    }

    static int getShort(long address) {
        return UnsafeApi.getShort(BASE + address);
    }

    static void putShort(long address, int value) {
        UnsafeApi.putShort(BASE + address, (short) value);
    }

    static long getLong(long address) {
        return UnsafeApi.getLong(BASE + address);
    }

    static long getBigEndian(long address) {
        long word = getLong(address);
        return ByteOrder.nativeOrder() == ByteOrder.BIG_ENDIAN ? word : Long.reverseBytes(word);
    }

    static void putLong(long address, long value) {
        UnsafeApi.putLong(BASE + address, value);
    }

    static void read(long address, byte[] target, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, target.length);
        UnsafeApi.copyMemory(null, BASE + address, target, ARRAY_BASE + offset, length);
    }

    static void write(long address, byte[] source, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, source.length);
        UnsafeApi.copyMemory(source, ARRAY_BASE + offset, null, BASE + address, length);
    }

    /** The ranges may overlap. */
    static void copy(long from, long to, long length) {
        UnsafeApi.copyMemory(BASE + from, BASE + to, length);
    }

    static void clear(long address, long length) {
        UnsafeApi.setMemory(BASE + address, length, (byte) 0);
    }
}
