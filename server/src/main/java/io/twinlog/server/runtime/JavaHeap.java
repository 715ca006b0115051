package io.twinlog.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import io.twinlog.ports.HeapGauge;
import io.twinlog.ports.NodeLog;
import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;

/**
 * The heap of this process. Left to itself, the collector may first show that the heap is full by ending the process. So
 * this asks for a collection just before one is due anyway, and judges by what that leaves.
 */
final class JavaHeap implements HeapGauge {
    private static final Logger LOG = NodeLog.of(JavaHeap.class);

    /** About what one large run takes. An application with a smaller heap than a node's cannot be making those. */
    private static final long NEEDED_BYTES =
            Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 7);

    private static final long COLLECT_BELOW_BYTES = NEEDED_BYTES / 2;

    /** While the heap stays nearly full, it rests for so many times as long as its last collection took. */
    private static final int RESTS_PER_COLLECTION = 5;

    private static final boolean IGNORES_GC =
            Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("DisableExplicitGC")
                    .getValue());

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final Runtime runtime = Runtime.getRuntime();
    private volatile boolean nearlyFull;
    private volatile long restUntilNanos = System.nanoTime();
    private long freeAfterCollection = Long.MAX_VALUE;

    @Override
    public long allocatedBytes() {
        return threads.getCurrentThreadAllocatedBytes();
    }

    @Override
    public boolean isNearlyFull() {
        return (nearlyFull || freeBytes() < COLLECT_BELOW_BYTES) && review();
    }

    /** A collection must leave more than would do without one, or the next would be due at once. */
    @Override
    public synchronized boolean hasRoomFor(long bytes) {
        if (freeBytes() >= bytes + NEEDED_BYTES) {
            return true;
        }
        long wanted = bytes + NEEDED_BYTES + NEEDED_BYTES / 3;
        return (freeAfterCollection >= wanted || hasRested()) && collectAndMeasure() >= wanted;
    }

    @Override
    public synchronized boolean canHold(long bytes) {
        long wanted = bytes + Math.min(NEEDED_BYTES, COLLECT_BELOW_BYTES + bytes);
        return freeBytes() >= wanted || (hasRested() && collectAndMeasure() >= wanted);
    }

    private boolean hasRested() {
        return System.nanoTime() - restUntilNanos >= 0;
    }

    private long collectAndMeasure() {
        long start = System.nanoTime();
        collect();
        freeAfterCollection = freeBytes();
        long end = System.nanoTime();
        restUntilNanos = end + RESTS_PER_COLLECTION * (end - start);
        return freeAfterCollection;
    }

    private synchronized boolean review() {
        if (nearlyFull ? hasRested() : freeBytes() < COLLECT_BELOW_BYTES) {
            long free = collectAndMeasure();
            if (!nearlyFull && free < NEEDED_BYTES) {
                LOG.warn("Only {} MiB of the heap are free, so large calls are refused for now", free >> 20);
            }
            nearlyFull = free < NEEDED_BYTES;
        }
        return nearlyFull;
    }

    /** An application's flags may make {@link System#gc} do nothing. They do not apply to the diagnostic command. */
    private static void collect() {
        if (!IGNORES_GC) {
            System.gc();
            return;
        }
        try {
            ManagementFactory.getPlatformMBeanServer()
                    .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcRun", null, null);
        } catch (JMException e) {
            LOG.warn("The heap could not be collected, so its garbage counts as used", e);
        }
    }

    /** Garbage counts as used. */
    private long freeBytes() {
        return runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
    }
}
