package io.twinlog.server.clients;

import io.netty.channel.EventLoop;
import io.twinlog.client.port.Driver;
import io.twinlog.client.port.Link;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Runs a client on one of the node's own threads, so that it needs none of its own. */
public class LoopDriver implements Driver {
    private final EventLoop thread;
    private final BiFunction<String, Link.Listener, Link> connector;
    /** A client's id comes from here, and two clients with one id would get each other's answers. */
    private final Random random = new SecureRandom();

    public LoopDriver(EventLoop thread, BiFunction<String, Link.Listener, Link> connector) {
        this.thread = thread;
        this.connector = connector;
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long wallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public long randomLong() {
        return random.nextLong();
    }

    /** A call that is made after the node has closed must still be told so. */
    @Override
    public void execute(Runnable task) {
        try {
            thread.execute(task);
        } catch (RejectedExecutionException closed) {
            offload(() -> runAfterTheThread(task));
        }
    }

    private void runAfterTheThread(Runnable task) {
        thread.terminationFuture().awaitUninterruptibly();
        synchronized (this) {
            task.run();
        }
    }

    /** A thread that ends cancels its timers. Calls may be waiting for them, so they run early instead. */
    @Override
    public void schedule(long delayNanos, Runnable task) {
        if (thread.isShuttingDown()) {
            execute(task);
        } else {
            var _ = thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS).addListener(timer -> {
                if (timer.isCancelled()) {
                    execute(task);
                }
            });
        }
    }

    @Override
    public void scheduleBeyondClose(long delayNanos, Runnable task) {
        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, this::execute)
                .execute(task);
    }

    @Override
    public void offload(Runnable task) {
        Thread.startVirtualThread(task);
    }

    @Override
    public Link connect(String address, Link.Listener listener) {
        return connector.apply(address, listener);
    }

    /** A node has a client for each token of its HTTP callers, and few sockets for them all. */
    @Override
    public boolean allowsStandby() {
        return false;
    }

    @Override
    public boolean mayBlock() {
        return !thread.inEventLoop();
    }

    @Override
    public void release() {}
}
