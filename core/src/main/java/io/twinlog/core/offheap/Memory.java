package io.twinlog.core.offheap;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Loads and stores. An address is an offset into the {@link AddressSpace}, and 0 means none. Any address may be read,
 * and one that has no memory behind it reads as zero.
 */
public final class Memory {
    private static final MemorySegment ALL =
            MemorySegment.ofAddress(AddressSpace.BASE).reinterpret(AddressSpace.READABLE_BYTES);
    private static final VarHandle WORD = JAVA_LONG_UNALIGNED.varHandle().withInvokeExactBehavior();
    private static final VarHandle ALIGNED_WORD = JAVA_LONG.varHandle().withInvokeExactBehavior();

    private Memory() {}

    public static int getInt(long address) {
        return ALL.get(JAVA_INT_UNALIGNED, address);
    }

    public static void putInt(long address, int value) {
        ALL.set(JAVA_INT_UNALIGNED, address, value);
    }

    public static long getLong(long address) {
        return (long) WORD.get(ALL, address);
    }

    public static long getBigEndian(long address) {
        long word = getLong(address);
        return ByteOrder.nativeOrder() == ByteOrder.BIG_ENDIAN ? word : Long.reverseBytes(word);
    }

    public static void putLong(long address, long value) {
        WORD.set(ALL, address, value);
    }

    public static long getAcquire(long address) {
        return (long) ALIGNED_WORD.getAcquire(ALL, address);
    }

    public static void putRelease(long address, long value) {
        ALIGNED_WORD.setRelease(ALL, address, value);
    }

    public static boolean compareAndSet(long address, long expected, long value) {
        return (boolean) ALIGNED_WORD.compareAndSet(ALL, address, expected, value);
    }

    public static void read(long address, byte[] target, int offset, int length) {
        MemorySegment.copy(ALL, JAVA_BYTE, address, target, offset, length);
    }

    public static void write(long address, byte[] source, int offset, int length) {
        MemorySegment.copy(source, offset, ALL, JAVA_BYTE, address, length);
    }

    /** The ranges may overlap. */
    public static void copy(long from, long to, long length) {
        MemorySegment.copy(ALL, from, ALL, to, length);
    }
}
