package io.twinlog.server.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;

/** Until it is closed, the system refuses every write of this process to a file, by a size limit of zero. */
final class RefusedWrites implements AutoCloseable {
    private static final int RLIMIT_FSIZE = 1;

    private final MemorySegment usual = Arena.ofAuto().allocate(JAVA_LONG, 2);

    RefusedWrites() {
        this(0);
    }

    /** Refuses only the writes beyond this place in a file. */
    RefusedWrites(long fileBytes) {
        call("getrlimit", usual);
        call("setrlimit", Arena.ofAuto().allocateFrom(JAVA_LONG, fileBytes, usual.getAtIndex(JAVA_LONG, 1)));
    }

    @Override
    public void close() {
        call("setrlimit", usual);
    }

    private static void call(String function, MemorySegment limits) {
        Linker linker = Linker.nativeLinker();
        int result;
        try {
            result = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(function),
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS))
                    .invokeExact(RLIMIT_FSIZE, limits);
        } catch (Throwable e) {
            throw new LinkageError(function, e);
        }
        assertThat(result).isZero();
    }
}
