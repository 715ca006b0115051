package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorChooserFactory.EventExecutorChooser;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The threads for clients' sockets. A few connections share only some of them, because the loop pays for each thread that it
 * wakes. A crowd needs them all, because it takes a system call for nearly every call and answer.
 */
public final class IoThreads implements AutoCloseable {
    private static final int USUAL_THREADS = 4;
    private static final int CROWD = 128;

    private final AtomicInteger connections = new AtomicInteger();
    private final AtomicInteger turn = new AtomicInteger();
    private final EventLoopGroup group;

    /** @param count each starts when it is first used */
    public IoThreads(int count) {
        var threads = new ThreadPerTaskExecutor(new DefaultThreadFactory("client-io", true));
        group = new MultiThreadIoEventLoopGroup(count, threads, this::chooser, Sockets.ioHandlers());
    }

    public static IoThreads forThisMachine() {
        return new IoThreads(Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2 * USUAL_THREADS));
    }

    private EventExecutorChooser chooser(EventExecutor[] threads) {
        return () -> {
            int inUse = connections.get() < CROWD ? Math.min(threads.length, USUAL_THREADS) : threads.length;
            return threads[Math.floorMod(turn.getAndIncrement(), inUse)];
        };
    }

    public EventLoopGroup group() {
        return group;
    }

    void countUntilClosed(Channel connection) {
        connections.incrementAndGet();
        connection.closeFuture().addListener(_ -> connections.decrementAndGet());
    }

    @Override
    public void close() {
        Sockets.stop(group);
    }
}
