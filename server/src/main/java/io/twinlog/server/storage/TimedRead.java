package io.twinlog.server.storage;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells a read that waits for its disk from one that has much to do, such as a scan over millions of deleted rows. */
final class TimedRead {
    /** A read that is younger than this is not looked into. */
    private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A read is at work if its thread runs for this part of the time. */
    private static final int LEAST_BUSY_PART = 100;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long UNKNOWN = -1;

    private volatile @Nullable Thread thread;
    private long workedAt;
    private long processorNanos = UNKNOWN;

    /** On the thread that reads. */
    void begin(long now) {
        workedAt = now;
        thread = Thread.currentThread();
    }

    /** On the loop: for how long it has not been seen at work. Zero until it begins. */
    long waitedNanos(long now) {
        Thread reader = thread;
        if (reader == null) {
            return 0;
        }
        if (now - workedAt >= LOOK_NANOS) {
            long used = THREADS.getThreadCpuTime(reader.threadId());
            if (processorNanos == UNKNOWN) {
                processorNanos = used;
            } else if (used - processorNanos >= (now - workedAt) / LEAST_BUSY_PART) {
                processorNanos = used;
                workedAt = now;
            }
        }
        return now - workedAt;
    }

    /** Whether it has run for so long that a later read may have waited for longer. */
    boolean isLong() {
        return processorNanos != UNKNOWN;
    }
}
