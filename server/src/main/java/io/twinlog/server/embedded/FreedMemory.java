package io.twinlog.server.embedded;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/**
 * Returns to the system the memory that a node has freed. Left alone, glibc keeps up to 64 MiB of it in each of its many
 * arenas, and the threads of the next node fill others. Other C libraries lack these calls, and do not need them.
 */
final class FreedMemory {
    private static final int M_TRIM_THRESHOLD = -1;
    private static final int M_MMAP_THRESHOLD = -3;
    /** What the {@code twinlog} command gives a node's process. */
    private static final int THRESHOLD_BYTES = 256 << 10;

    private FreedMemory() {}

    /** The thresholds hold for the whole process, so they are set only once a node ends, and not over the user's own. */
    static void giveBack() {
        Linker linker = Linker.nativeLinker();
        var trim = linker.defaultLookup().find("malloc_trim");
        var setOption = linker.defaultLookup().find("mallopt");
        if (trim.isEmpty() || setOption.isEmpty()) {
            return;
        }
        try {
            if (System.getenv().keySet().stream()
                    .noneMatch(name -> name.matches("MALLOC_.*THRESHOLD_|GLIBC_TUNABLES"))) {
                var set = linker.downcallHandle(setOption.get(), FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT));
                set.invokeExact(M_TRIM_THRESHOLD, THRESHOLD_BYTES);
                set.invokeExact(M_MMAP_THRESHOLD, THRESHOLD_BYTES);
            }
            linker.downcallHandle(trim.get(), FunctionDescriptor.ofVoid(JAVA_LONG))
                    .invokeExact(0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library's allocator", e);
        }
    }
}
