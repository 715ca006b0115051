package io.twinlog.transactions.commit;

import io.twinlog.ports.Clock;
import io.twinlog.ports.Threads;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A real thread for each worker, started when it is first used. The test's own thread is the loop, and is never woken. */
public final class TestThreads implements Threads, Clock, AutoCloseable {
    private final List<ExecutorService> workers;

    public TestThreads(int count) {
        workers =
                Stream.generate(Executors::newSingleThreadExecutor).limit(count).toList();
    }

    @Override
    public int workers() {
        return workers.size();
    }

    @Override
    public int helpers() {
        return workers.size();
    }

    @Override
    public void onLoop(Runnable task) {}

    @Override
    public void onWorker(int worker, Runnable task) {
        workers.get(worker).execute(task);
    }

    @Override
    public void awaitWorkers(int times) {
        LockSupport.parkNanos(1);
    }

    @Override
    public long nowNanos() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void close() {
        workers.forEach(ExecutorService::close);
    }
}
