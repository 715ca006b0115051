package io.twinlog.client.socket;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** A thread that serves the sockets, tasks and timers of any number of clients. */
final class EventLoop extends Thread {
    /** Bounds a pass, so that a flood of calls delays neither its own first bytes nor the answers. */
    private static final int TASKS_PER_PASS = 1024;

    private static final long NANOS_PER_MS = 1_000_000;

    private record Timer(long at, Runnable task) {}

    /** Lent to one link at a time, so that an idle connection holds no buffer. */
    final byte[] readBuffer = new byte[128 << 10];

    final Selector selector;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final PriorityQueue<Timer> timers = new PriorityQueue<>((a, b) -> Long.signum(a.at - b.at));
    private final Queue<SocketLink> unflushed = new ArrayDeque<>();
    private final AtomicBoolean asleep = new AtomicBoolean();
    private volatile int sockets;

    EventLoop(int number) {
        super("twinlog-client-" + number);
        setDaemon(true);
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Only the first task after the loop fell asleep pays for a wake-up. */
    void execute(Runnable task) {
        tasks.add(task);
        if (asleep.get() && asleep.compareAndSet(true, false)) {
            if (sockets == 0) {
                LockSupport.unpark(this);
            } else {
                selector.wakeup();
            }
        }
    }

    /** Only this thread changes the count, and never while it sleeps. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    void countSockets(int change) {
        sockets += change;
    }

    void schedule(long delayNanos, Runnable task) {
        timers.add(new Timer(System.nanoTime() + delayNanos, task));
    }

    void flushAfterThisPass(SocketLink link) {
        unflushed.add(link);
    }

    @Override
    public void run() {
        while (true) {
            try {
                pass();
            } catch (IOException | RuntimeException | Error e) {
                getUncaughtExceptionHandler().uncaughtException(this, e);
            }
        }
    }

    /** Sockets come before timers, so that a pause of this process is not taken for a node's silence. */
    private void pass() throws IOException {
        // An interrupt left by a callback would make every select return at once.
        Thread.interrupted();
        Timer next = timers.peek();
        long wait = next == null ? Long.MAX_VALUE : next.at - System.nanoTime();
        asleep.set(true);
        if (wait <= 0 || !tasks.isEmpty() || !unflushed.isEmpty()) {
            asleep.set(false);
            selector.selectNow(this::onReady);
        } else if (sockets == 0) {
            // The JVM's exit waits up to 300 ms for a thread in a select. This one only finishes closing the sockets.
            selector.selectNow();
            LockSupport.parkNanos(wait);
            asleep.set(false);
        } else {
            selector.select(this::onReady, wait / NANOS_PER_MS + 1);
            asleep.set(false);
        }
        Runnable task;
        for (int left = TASKS_PER_PASS; left > 0 && (task = tasks.poll()) != null; left--) {
            task.run();
        }
        long now = System.nanoTime();
        while (!timers.isEmpty() && timers.element().at - now <= 0) {
            timers.remove().task.run();
        }
        while (!unflushed.isEmpty()) {
            unflushed.remove().flush();
        }
    }

    private void onReady(SelectionKey key) {
        asleep.set(false);
        ((SocketLink) key.attachment()).onReady(key);
    }
}
