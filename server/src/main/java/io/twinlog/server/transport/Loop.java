package io.twinlog.server.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.twinlog.ports.NodeLog;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A thread that drives a node's loop, or one of its workers. It sleeps on their sockets itself, so a follower takes an
 * append and answers it with a single wake-up. Each pass reads those sockets, runs the tasks from other threads, and
 * then polls.
 */
public final class Loop implements Executor, AutoCloseable {
    private static final long TASK_NANOS_PER_PASS = TimeUnit.MILLISECONDS.toNanos(5);

    private final Thread thread;
    private final ManualIoEventLoop events;
    private final Consumer<Throwable> onBug;
    private LongSupplier pass = () -> Long.MAX_VALUE;
    private volatile boolean broken;

    /** When it went to sleep, or zero if it is awake. */
    private long asleepSinceNanos;

    private long sleptNanos;

    /** Only its thread writes this. */
    private volatile long awaitedNanos;

    /** @param onBug gets whatever the node throws; the node is never called again */
    public Loop(String name, Consumer<Throwable> onBug) {
        this.thread = new FastThreadLocalThread(NodeLog.asHere(this::run), name);
        this.events = new ManualIoEventLoop(thread, Sockets.ioHandlers());
        this.onBug = onBug;
    }

    /** @param pass ends a pass, and returns the nanoseconds until it wants the next */
    public void start(LongSupplier pass) {
        this.pass = pass;
        thread.start();
    }

    private void run() {
        while (!events.isTerminated()) {
            long sleepNanos = TimeUnit.SECONDS.toNanos(1);
            try {
                if (!broken && !events.isShuttingDown()) {
                    sleepNanos = Math.min(sleepNanos, pass.getAsLong());
                }
                // To Netty, zero means for ever and a negative time means not at all.
                asleepSinceNanos = sleepNanos > 0 ? System.nanoTime() : 0;
                events.run(sleepNanos > 0 ? sleepNanos : -1, TASK_NANOS_PER_PASS);
                noteAwake();
            } catch (Throwable bug) {
                halt(bug);
            }
        }
    }

    /** From any thread. Does nothing once the loop has ended. */
    @Override
    public void execute(Runnable task) {
        try {
            events.execute(() -> guard(task));
        } catch (RejectedExecutionException ended) {
            // The node is gone, and with it whoever waited for this.
        }
    }

    /** Calls the node from a Netty handler or timer, which would otherwise log a bug and carry on. */
    void guard(Runnable call) {
        noteAwake();
        try {
            if (!broken && !events.isShuttingDown()) {
                call.run();
            }
        } catch (Throwable bug) {
            halt(bug);
        }
    }

    private void halt(Throwable bug) {
        broken = true;
        try {
            onBug.accept(bug);
        } catch (OutOfMemoryError stillFull) {
            // The error is noted before it is logged. This thread must live on, since only it can close its sockets.
        }
    }

    private void noteAwake() {
        if (asleepSinceNanos != 0) {
            sleptNanos += System.nanoTime() - asleepSinceNanos;
            asleepSinceNanos = 0;
        }
    }

    /** On its thread: for how long it has had nothing to do since this was last asked. */
    long takeSleptNanos() {
        long slept = sleptNanos;
        sleptNanos = 0;
        return slept;
    }

    /** On its thread: other threads have computed for so long while it waited for them. */
    void setAwaitedNanos(long inAll) {
        awaitedNanos = inAll;
    }

    /** From any thread: the processor time that it has had, with that of the work it waited for. */
    long computedNanos() {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()) + awaitedNanos;
    }

    boolean isBroken() {
        return broken;
    }

    EventLoop events() {
        return events;
    }

    @Override
    public void close() {
        var ended = events.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        if (thread.getState() == Thread.State.NEW) {
            // Only that thread can close the selector.
            thread.start();
        }
        // Watch the thread too, because a full heap can keep the future from completing.
        while (thread.isAlive() && !ended.isDone()) {
            ended.awaitUninterruptibly(100);
        }
    }
}
