package io.twinlog.storage.offheap;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * One range of addresses that the process sets aside for all its tables, and the system calls that
 * put memory behind a chunk of it or take that away. Addresses alone cost nothing. Since a place is
 * then an offset into the range, an index entry has room for it and for a good part of a hash.
 *
 * <p>The whole range is always readable, so a search that follows a stale pointer cannot crash the process.
 */
public final class AddressSpace {
    public static final int BITS = 38;
    public static final long BYTES = 1L << BITS;
    public static final int CHUNK_BITS = 21;
    /** The size and alignment of a huge page. */
    public static final int CHUNK_BYTES = 1 << CHUNK_BITS;

    /** One spare chunk follows the last, because a word may be read across a chunk's end. */
    static final long READABLE_BYTES = BYTES + CHUNK_BYTES;

    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final int PROT_READ = 1;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_PRIVATE_ANONYMOUS = 2 | (LINUX ? 0x20 : 0x1000);
    private static final int MAP_FIXED = 0x10;
    private static final long MAP_FAILED = -1;
    private static final int MADV_HUGEPAGE = 14;

    private static final MethodHandle MMAP = function(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            function("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

    static final long BASE =
            Math.ceilDiv(map(0, READABLE_BYTES + CHUNK_BYTES, PROT_READ, 0), CHUNK_BYTES) * CHUNK_BYTES;

    private AddressSpace() {}

    public static int chunkOf(long address) {
        return (int) (address >>> CHUNK_BITS);
    }

    public static long startOf(int chunk) {
        return (long) chunk << CHUNK_BITS;
    }

    /** Makes the chunk usable. It reads as zeros. */
    static void commit(int chunk) {
        map(BASE + startOf(chunk), CHUNK_BYTES, PROT_READ_WRITE, MAP_FIXED);
    }

    static void release(int chunk) {
        map(BASE + startOf(chunk), CHUNK_BYTES, PROT_READ, MAP_FIXED);
    }

    /** Only a hint: a kernel without huge pages refuses it, and the chunk works all the same. */
    static void askForHugePage(int chunk) {
        if (LINUX) {
            try {
                MADVISE.invokeExact(BASE + startOf(chunk), (long) CHUNK_BYTES, MADV_HUGEPAGE);
            } catch (Throwable e) {
                throw new IllegalStateException("cannot call madvise", e);
            }
        }
    }

    private static long map(long address, long bytes, int protection, int flags) {
        long mapped;
        try {
            mapped = (long) MMAP.invokeExact(address, bytes, protection, MAP_PRIVATE_ANONYMOUS | flags, -1, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call mmap", e);
        }
        if (mapped == MAP_FAILED) {
            throw new OutOfMemoryError("the system refused to map " + bytes
                    + " bytes for memory tables; check free memory, ulimit -v and vm.max_map_count");
        }
        return mapped;
    }

    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
