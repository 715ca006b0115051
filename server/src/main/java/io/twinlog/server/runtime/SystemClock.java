package io.twinlog.server.runtime;

import io.twinlog.core.port.Clock;

/** The machine's clocks. */
public final class SystemClock implements Clock {
    private final long origin = System.nanoTime();

    @Override
    public long nowNanos() {
        return System.nanoTime() - origin;
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }
}
