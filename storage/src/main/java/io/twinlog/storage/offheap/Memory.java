package io.twinlog.storage.offheap;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads and stores. An address is an offset into the {@link AddressSpace}, and 0 means none. Any address may be read,
 * and one that has no memory behind it reads as zero. Copies are checked against their arrays' bounds.
 *
 * <p>This is {@code sun.misc.Unsafe}, which needs no JVM flag and runs the tables a seventh faster than memory segments.
 * It is called through constant handles, because naming the class draws a compiler warning that cannot be turned off.
 * Where the JVM denies it, the handles lead to {@link SegmentAccess}.
 */
public final class Memory {
    public static final boolean USES_UNSAFE = isUnsafeAllowed();

    private static final long BASE = AddressSpace.BASE;
    private static final int SHORT_COPY_BYTES = 64;

    private static final MethodHandle GET_LONG = find("getLong", long.class);
    private static final MethodHandle PUT_LONG = find("putLong", long.class, long.class);
    private static final MethodHandle GET_INT = find("getInt", long.class);
    private static final MethodHandle PUT_INT = find("putInt", long.class, int.class);
    private static final MethodHandle GET_BYTE = find("getByte", long.class);
    private static final MethodHandle PUT_BYTE = find("putByte", long.class, byte.class);
    private static final MethodHandle GET_VOLATILE = offHeap(find("getLongVolatile", Object.class, long.class));
    private static final MethodHandle PUT_ORDERED =
            offHeap(find("putOrderedLong", Object.class, long.class, long.class));
    private static final MethodHandle COMPARE_AND_SWAP =
            offHeap(find("compareAndSwapLong", Object.class, long.class, long.class, long.class));
    private static final MethodHandle GET_FROM_ARRAY = find("getLong", Object.class, long.class);
    private static final MethodHandle PUT_IN_ARRAY = find("putLong", Object.class, long.class, long.class);
    private static final MethodHandle COPY =
            find("copyMemory", Object.class, long.class, Object.class, long.class, long.class);
    private static final long ARRAY_BASE = USES_UNSAFE ? arrayBase() : 0;

    private Memory() {}

    public static byte getByte(long address) {
        try {
            return (byte) GET_BYTE.invokeExact(BASE + address);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    public static void putByte(long address, byte value) {
        try {
            PUT_BYTE.invokeExact(BASE + address, value);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    public static int getInt(long address) {
        try {
            return (int) GET_INT.invokeExact(BASE + address);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    public static void putInt(long address, int value) {
        try {
            PUT_INT.invokeExact(BASE + address, value);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    public static long getLong(long address) {
        try {
            return (long) GET_LONG.invokeExact(BASE + address);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    public static long getBigEndian(long address) {
        return bigEndian(getLong(address));
    }

    public static long getLittleEndian(long address) {
        return littleEndian(getLong(address));
    }

    public static void putLittleEndian(long address, long word) {
        putLong(address, littleEndian(word));
    }

    private static long littleEndian(long word) {
        return ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN ? word : Long.reverseBytes(word);
    }

    public static void putLong(long address, long value) {
        try {
            PUT_LONG.invokeExact(BASE + address, value);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    public static long getAcquire(long address) {
        try {
            return (long) GET_VOLATILE.invokeExact(BASE + address);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    public static void putRelease(long address, long value) {
        try {
            PUT_ORDERED.invokeExact(BASE + address, value);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    public static boolean compareAndSet(long address, long expected, long value) {
        try {
            return (boolean) COMPARE_AND_SWAP.invokeExact(BASE + address, expected, value);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    /** The caller must have {@link #check checked} that the word lies in the array. */
    public static long getUnchecked(byte[] array, long index) {
        try {
            return (long) GET_FROM_ARRAY.invokeExact((Object) array, ARRAY_BASE + index);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    /** The caller must have {@link #check checked} that the word lies in the array. */
    public static void putUnchecked(byte[] array, long index, long word) {
        try {
            PUT_IN_ARRAY.invokeExact((Object) array, ARRAY_BASE + index, word);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    public static void check(byte[] array, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, array.length);
    }

    /**
     * The test of a loop that has only a few turns. The compiler does not take it for a count. It would otherwise unroll the loop, and
     * getting into that would cost more than all the turns.
     */
    public static boolean isBelow(long at, long end) {
        return Long.compareUnsigned(at, end) < 0;
    }

    /** Turns a word as it lies in memory into the big-endian number of its bytes, or back. */
    public static long bigEndian(long word) {
        return ByteOrder.nativeOrder() == ByteOrder.BIG_ENDIAN ? word : Long.reverseBytes(word);
    }

    public static void read(long address, byte[] target, int offset, int length) {
        check(target, offset, length);
        if (!isShort(length)) {
            copy(null, BASE + address, target, ARRAY_BASE + offset, length);
            return;
        }
        long last = (long) length - Long.BYTES;
        for (long at = 0; isBelow(at, last); at += Long.BYTES) {
            putUnchecked(target, offset + at, getLong(address + at));
        }
        putUnchecked(target, offset + last, getLong(address + last));
    }

    public static void write(long address, byte[] source, int offset, int length) {
        check(source, offset, length);
        if (!isShort(length)) {
            copy(source, ARRAY_BASE + offset, null, BASE + address, length);
            return;
        }
        long last = (long) length - Long.BYTES;
        for (long at = 0; isBelow(at, last); at += Long.BYTES) {
            putLong(address + at, getUnchecked(source, offset + at));
        }
        putLong(address + last, getUnchecked(source, offset + last));
    }

    /** The ranges may overlap. */
    public static void copy(long from, long to, long length) {
        copy(null, BASE + from, null, BASE + to, length);
    }

    private static void copy(byte @Nullable [] source, long from, byte @Nullable [] target, long to, long length) {
        try {
            COPY.invokeExact((Object) source, from, (Object) target, to, length);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    /** Such a copy is quicker word by word than through a call. Its last word overlaps the one before it. */
    private static boolean isShort(int length) {
        return length >= Long.BYTES && length <= SHORT_COPY_BYTES;
    }

    private static long arrayBase() {
        try {
            return (int) ofUnsafe("arrayBaseOffset", Class.class).invokeExact(byte[].class);
        } catch (Throwable e) {
            throw failed(e);
        }
    }

    private static boolean isUnsafeAllowed() {
        try {
            return arrayBase() >= 0;
        } catch (IllegalStateException denied) {
            return false;
        }
    }

    private static MethodHandle find(String method, Class<?>... parameters) {
        try {
            return USES_UNSAFE
                    ? ofUnsafe(method, parameters)
                    : MethodHandles.lookup().unreflect(SegmentAccess.class.getDeclaredMethod(method, parameters));
        } catch (ReflectiveOperationException e) {
            throw failed(e);
        }
    }

    private static MethodHandle ofUnsafe(String method, Class<?>... parameters) {
        try {
            Class<?> unsafe = Class.forName("sun.misc.Unsafe");
            Field instance = unsafe.getDeclaredField("theUnsafe");
            instance.setAccessible(true);
            return MethodHandles.lookup()
                    .unreflect(unsafe.getMethod(method, parameters))
                    .bindTo(instance.get(null));
        } catch (ReflectiveOperationException e) {
            throw failed(e);
        }
    }

    private static MethodHandle offHeap(MethodHandle method) {
        return MethodHandles.insertArguments(method, 0, new Object[] {null});
    }

    private static IllegalStateException failed(Throwable cause) {
        return new IllegalStateException("cannot reach the memory of the tables", cause);
    }
}
