package io.twinlog.server.runtime;

import io.twinlog.core.port.Clock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The machine's clocks. */
public final class SystemClock implements Clock {
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final long origin = System.nanoTime();

    @Override
    public long nowNanos() {
        return System.nanoTime() - origin;
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long workNanos() {
        return threads.getCurrentThreadCpuTime();
    }
}
