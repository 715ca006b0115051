package io.twinlog.server.runtime;

import io.twinlog.core.port.HeapGauge;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Measures what has survived collection, and so counts every copy of everything, whichever part of the node holds it. */
final class LiveHeap implements HeapGauge {
    /** The rest is for the run under way, for requests being read, and for all that is taken before the next collection. */
    private static final double SHARE_FOR_LARGE = 0.4;

    private static final double SHARE_FOR_MEDIUM = 0.55;
    private static final double SHARE_FOR_SMALL = 0.7;
    private static final int MEDIUM_BYTES = 256 << 10;
    /** After a collection that it asked for, it asks for none for this many times as long as that took. */
    private static final int REST_FACTOR = 5;

    private static final long LEAST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .toList();
    private final long heapBytes = Runtime.getRuntime().maxMemory();

    /** A collection clears it, so small work pays for a measurement only when there is news. */
    private WeakReference<int[]> untilCollected = new WeakReference<>(null);

    private boolean roomForSmall;
    private long restUntilNanos = System.nanoTime();

    @Override
    public boolean hasRoomFor(long bytes) {
        if (bytes > SMALL_BYTES) {
            return isWithin(bytes > MEDIUM_BYTES ? SHARE_FOR_LARGE : SHARE_FOR_MEDIUM);
        }
        if (!roomForSmall || untilCollected.refersTo(null)) {
            roomForSmall = isWithin(SHARE_FOR_SMALL);
            untilCollected = new WeakReference<>(new int[0]);
        }
        return roomForSmall;
    }

    /** Survivors may have died since, and a node that refuses work makes too little garbage ever to find out. */
    private boolean isWithin(double share) {
        if (survivingBytes() <= share * heapBytes) {
            return true;
        }
        long start = System.nanoTime();
        if (start - restUntilNanos < 0) {
            return false;
        }
        System.gc();
        long end = System.nanoTime();
        restUntilNanos = end + Math.max(LEAST_REST_NANOS, REST_FACTOR * (end - start));
        return survivingBytes() <= share * heapBytes;
    }

    private long survivingBytes() {
        long bytes = 0;
        for (MemoryPoolMXBean pool : pools) {
            // Only the old generation has a usage threshold. It grows between its own collections.
            MemoryUsage usage = pool.isUsageThresholdSupported() ? pool.getUsage() : pool.getCollectionUsage();
            bytes += usage == null ? 0 : usage.getUsed();
        }
        return bytes;
    }
}
