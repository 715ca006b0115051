package io.twinlog.storage.offheap;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/** Stands in for {@code sun.misc.Unsafe} where that is denied. {@link Memory} finds each method by its name there. */
final class SegmentAccess {
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final VarHandle WORD = JAVA_LONG.varHandle();

    private SegmentAccess() {}

    static byte getByte(long address) {
        return ALL.get(JAVA_BYTE, address);
    }

    static void putByte(long address, byte value) {
        ALL.set(JAVA_BYTE, address, value);
    }

    static int getInt(long address) {
        return ALL.get(JAVA_INT_UNALIGNED, address);
    }

    static void putInt(long address, int value) {
        ALL.set(JAVA_INT_UNALIGNED, address, value);
    }

    static long getLong(long address) {
        return ALL.get(JAVA_LONG_UNALIGNED, address);
    }

    static void putLong(long address, long value) {
        ALL.set(JAVA_LONG_UNALIGNED, address, value);
    }

    static long getLong(Object array, long index) {
        return of(array).get(JAVA_LONG_UNALIGNED, index);
    }

    static void putLong(Object array, long index, long value) {
        of(array).set(JAVA_LONG_UNALIGNED, index, value);
    }

    static long getLongVolatile(@Nullable Object array, long address) {
        // A search that follows a stale pointer may ask for any address.
        return address % Long.BYTES == 0 ? (long) WORD.getVolatile(of(array), address) : getLong(address);
    }

    static void putOrderedLong(@Nullable Object array, long address, long value) {
        WORD.setRelease(of(array), address, value);
    }

    static boolean compareAndSwapLong(@Nullable Object array, long address, long expected, long value) {
        return WORD.compareAndSet(of(array), address, expected, value);
    }

    static void copyMemory(@Nullable Object source, long from, @Nullable Object target, long to, long length) {
        MemorySegment.copy(of(source), from, of(target), to, length);
    }

    private static MemorySegment of(@Nullable Object array) {
        return array == null ? ALL : MemorySegment.ofArray((byte[]) array);
    }
}
