package io.twinlog.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import io.twinlog.storage.offheap.AddressSpace;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Divides the one memory setting among the parts of a node. What no other part needs is for memory tables.
 *
 * @param unlentBytes so much of it stays free unless the memory tables need it
 */
public record MemoryBudget(long totalBytes, long unlentBytes) {
    /** The Java heap holds only work in flight, so it has the same size on every node. */
    public static final long HEAP_BYTES = 320 << 20;
    /**
     * About 160 MiB of classes, code, stacks and the collector's tables. The rest is for what comes and goes: the compilers'
     * work, TLS, socket buffers, spare huge pages, and RocksDB's copies of a large write. It counts on the limits on inlining in
     * server.jvm. See journal/bugs/f4-less-room-for-tables.md.
     */
    private static final long PROCESS_BYTES = 320 << 20;

    /** A memtable takes a whole write whatever its own size, so a small store uses this much all the same. */
    private static final long LEAST_TABLE_STORE_BYTES = 64 << 20;

    private static final long LEAST_LENT_BYTES = 16 << 20;
    /** All tables lie in one range of addresses. */
    private static final long MOST_SHARED_BYTES = AddressSpace.BYTES / 64 * 63;

    private static final long SMALLEST_BYTES = 896 << 20;
    private static final long SMALLEST_DEFAULT_BYTES = 1 << 30;
    private static final long USUAL_BYTES = 2L << 30;
    private static final Pattern SIZE = Pattern.compile("([0-9]{1,7})([kmg])(i?b)?");

    public MemoryBudget {
        if (totalBytes < SMALLEST_BYTES) {
            throw new IllegalArgumentException("a node needs at least 896m of memory");
        }
    }

    public MemoryBudget(long totalBytes) {
        this(totalBytes, 0);
    }

    /**
     * What this process can give a node: the limit of its container, or else the machine's memory, less whatever its Java
     * heap may take beyond the node's share.
     */
    static long availableBytes() {
        long limit =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.min(limit, ParentGroups.lowestLimit(Path.of("/")))
                - Math.max(0, Runtime.getRuntime().maxMemory() - HEAP_BYTES);
    }

    /** @param setting null for the usual size or what fits, with an eighth of what is available left free while the tables allow */
    static MemoryBudget within(long availableBytes, @Nullable String setting) {
        long most = availableBytes / 8 * 7;
        long fitting = availableBytes >= USUAL_BYTES ? USUAL_BYTES : Math.max(SMALLEST_DEFAULT_BYTES, most);
        MemoryBudget budget = setting == null
                ? new MemoryBudget(fitting, Math.max(0, fitting - most))
                : new MemoryBudget(parseSize(setting));
        if (budget.totalBytes > availableBytes) {
            throw new IllegalArgumentException("the node would use " + (budget.totalBytes >> 20)
                    + " MiB, but its container or machine leaves it only " + (Math.max(0, availableBytes) >> 20)
                    + " MiB, so the system would kill it");
        }
        return budget;
    }

    /** Parses a size such as {@code 1500m} or {@code 2g}, in powers of 1024. */
    public static long parseSize(String text) {
        Matcher size = SIZE.matcher(text.toLowerCase(Locale.ROOT));
        if (!size.matches()) {
            throw new IllegalArgumentException("a size is a whole number and k, m or g, such as 2g");
        }
        return Long.parseLong(size.group(1)) << (10 * (1 + "kmg".indexOf(size.group(2))));
    }

    public long logStoreBytes() {
        return 24 << 20;
    }

    public long tableStoreBytes() {
        return totalBytes / 32;
    }

    /** For the memory tables. The row cache, the log's window and the watches' history borrow what those do not use. */
    public long sharedBytes() {
        long stores = logStoreBytes() + Math.max(tableStoreBytes(), LEAST_TABLE_STORE_BYTES);
        return Math.min(totalBytes - HEAP_BYTES - PROCESS_BYTES - stores, MOST_SHARED_BYTES);
    }

    /** The most that the log's window could ever borrow. */
    public long memoryLogBytes() {
        return sharedBytes();
    }

    /** What the tables may take and still leave the unlent part free. */
    public long cautiousTableBytes() {
        return new MemoryBudget(totalBytes - unlentBytes).memoryTableBytes();
    }

    /** The rest of the shared memory is for the holes between rows, and keeps the borrowers going when the tables are full. */
    public long memoryTableBytes() {
        return (sharedBytes() - LEAST_LENT_BYTES) * 24 / 25;
    }
}
