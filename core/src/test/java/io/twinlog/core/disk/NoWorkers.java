package io.twinlog.core.disk;

import io.twinlog.core.port.Clock;
import io.twinlog.core.port.Threads;

/** For a gate that nobody ever enters. */
final class NoWorkers implements Threads, Clock {
    @Override
    public int workers() {
        return 0;
    }

    @Override
    public void onLoop(Runnable task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onWorker(int worker, Runnable task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void awaitWorkers(int times) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long nowNanos() {
        return 0;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
