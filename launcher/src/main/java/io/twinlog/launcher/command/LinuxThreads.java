package io.twinlog.launcher.command;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.twinlog.server.transport.ThreadTimes;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The kernel's view of this process's threads. A call that is refused changes nothing. */
final class LinuxThreads implements ThreadTuner.Scheduler {
    private static final Path TASKS = Path.of("/proc/self/task");
    private static final int MASK_WORDS = 64;
    private static final int CALLER = 0;
    private static final int SCHED_BATCH = 3;
    private static final int ATTRIBUTES_BYTES = 48;
    /** Most C libraries have no function for this system call. */
    private static final int SCHED_SETATTR =
            Map.of("amd64", 314, "aarch64", 274).getOrDefault(System.getProperty("os.arch"), -1);

    /** Each turn on a busy core lasts a whole tick, often 4 ms. This allows four a second, where 10 would allow 25. */
    private static final int NICEST = 19;
    /** Without the right to restore a priority, a thread must keep enough of a full core to finish its work. */
    private static final int NICEST_FOR_GOOD = 10;
    /** From Linux 6.12, a thread that wakes may take the core from one that has run for this long. */
    private static final long SLICE_NANOS = 100_000;

    private static final MethodHandle SYSTEM_CALL = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    /** Reading every name each time took a busy core for 3 ms. A new thread still has its parent's, so each is read twice. */
    private Map<Integer, String> settledNames = Map.of();

    private Map<Integer, String> lastNames = Map.of();

    private int nicest;

    @Override
    public Map<Integer, String> names() throws IOException {
        Map<Integer, String> names = new TreeMap<>();
        try (DirectoryStream<Path> tasks = Files.newDirectoryStream(TASKS)) {
            for (Path task : tasks) {
                try {
                    int thread = Integer.parseInt(task.getFileName().toString());
                    String settled = settledNames.get(thread);
                    names.put(
                            thread,
                            settled != null
                                    ? settled
                                    : Files.readString(task.resolve("comm")).strip());
                } catch (IOException ended) {
                    // The thread has ended since it was listed.
                }
            }
        }
        settledNames = new HashMap<>(names);
        settledNames.entrySet().retainAll(lastNames.entrySet());
        lastNames = names;
        return names;
    }

    @Override
    public ThreadTimes times(int thread) throws IOException {
        return ThreadTimes.read(TASKS.resolve(Integer.toString(thread)));
    }

    @Override
    public BitSet cores() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
            call("sched_getaffinity", (int) ProcessHandle.current().pid(), mask.byteSize(), mask.address());
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    @Override
    public void confine(int thread, BitSet cores) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
            call("sched_setaffinity", thread, mask.byteSize(), mask.address());
        }
    }

    @Override
    public void giveWay(int thread, boolean givesWay) {
        setNiceness(thread, givesWay ? nicest() : 0);
    }

    /** Finds out on the calling thread whether a priority can be restored. That takes root, or a limit such as {@code LimitNICE}. */
    int nicest() {
        if (nicest == 0) {
            nicest = setNiceness(CALLER, 1) && setNiceness(CALLER, 0) ? NICEST : NICEST_FOR_GOOD;
        }
        return nicest;
    }

    private static boolean setNiceness(int thread, int niceness) {
        try (Arena arena = Arena.ofConfined()) {
            // A struct sched_attr: its size, the policy, no flags, the niceness, no real-time priority, and the slice.
            // It is copied in whole. A ByteBuffer over native memory would undo all compiled code that uses any buffer.
            byte[] struct = ByteBuffer.allocate(ATTRIBUTES_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .putInt(ATTRIBUTES_BYTES)
                    .putInt(SCHED_BATCH)
                    .putLong(0)
                    .putInt(niceness)
                    .putInt(0)
                    .putLong(SLICE_NANOS)
                    .array();
            MemorySegment attributes =
                    arena.allocate(ATTRIBUTES_BYTES, Long.BYTES).copyFrom(MemorySegment.ofArray(struct));
            return call("syscall", SCHED_SETATTR, thread, attributes.address()) == 0;
        }
    }

    /** A fourth argument, if the function takes one, is zero. */
    private static int call(String name, int first, long second, long third) {
        try {
            return (int) SYSTEM_CALL.invokeExact(
                    Linker.nativeLinker().defaultLookup().findOrThrow(name), first, second, third, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + name, e);
        }
    }
}
