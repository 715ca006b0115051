package io.twinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseCombiner;
import io.twinlog.node.sessions.Worker;
import io.twinlog.storage.offheap.Memory;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A worker with its sockets and its tasks. They belong to one thread at a time, and move to another together. While that
 * thread is busy, an idle one may steal a batch of the worker's calls. A lock keeps the two apart.
 */
final class WorkerSlot {
    /** After this many tasks the worker gets its pass, however many more are waiting. */
    private static final int TASKS_PER_PASS = 4096;

    private static final int READS_PER_BATCH = 16;

    /** Socket work that owns a buffer until it has run. */
    private record Write(ByteBuf bytes, Runnable work) implements Runnable {
        @Override
        public void run() {
            work.run();
        }
    }

    final AtomicInteger connections = new AtomicInteger();
    private final Queue<Runnable> tasks =
            Memory.USES_UNSAFE ? new MpscUnboundedArrayQueue<>(256) : new MpscUnboundedAtomicArrayQueue<>(256);
    private final Set<Channel> channels = new LinkedHashSet<>();
    /** New sockets that have left the thread which accepted them. */
    private final Set<Channel> expected = ConcurrentHashMap.newKeySet();

    private final ReentrantLock lock = new ReentrantLock();

    /** What a stolen batch wanted of the sockets. */
    private final Queue<Runnable> socketWork = new ArrayDeque<>();

    private final AtomicLong stolenNanos = new AtomicLong();
    private @Nullable Worker worker;
    private boolean inStolenBatch;
    private boolean inBatch;

    /** Whether it may have calls that could run at once. */
    private volatile boolean runnable;

    // Only its own thread uses these.
    private int readsSincePass;
    private long passedNanos;
    private long sleepNanos;
    private long workNanos;

    private volatile CarrierThread host;
    private volatile CarrierThread wanted;

    WorkerSlot(CarrierThread first) {
        host = first;
        wanted = first;
    }

    void setWorker(Worker made) {
        worker = made;
    }

    Worker worker() {
        return Objects.requireNonNull(worker);
    }

    Loop thread() {
        return host.thread;
    }

    /** Any thread may call this. */
    void execute(Runnable task) {
        tasks.add(task);
        host.wake();
    }

    /** From any thread. It moves after its next pass. */
    void moveTo(CarrierThread next) {
        if (!next.equals(wanted)) {
            wanted = next;
            host.wake();
        }
    }

    /** From any thread: it will be asked to {@link #adopt} this socket, unless the node stops first. */
    void expect(Channel channel) {
        expected.add(channel);
    }

    /** On its thread: takes a socket that belongs to no thread. Returns false if it has closed meanwhile. */
    boolean adopt(Channel channel) {
        expected.remove(channel);
        boolean open = thread().events().register(channel).isSuccess();
        if (open) {
            channels.add(channel);
        }
        return open;
    }

    /** Leaves a socket that is closing where it is. Call this on the post's thread. */
    void forget(Channel channel) {
        channels.remove(channel);
    }

    /** On its thread: gives the worker what a socket has brought. It may have to wait for the end of a stolen batch. */
    void deliver(Runnable receive) {
        readsSincePass++;
        lock.lock();
        try {
            thread().guard(receive);
            runnable = true;
        } finally {
            lock.unlock();
        }
    }

    /** For the worker: uses a socket, at once or when the sockets' own thread is back. The order is kept. */
    void onSockets(Runnable work) {
        if (inStolenBatch) {
            socketWork.add(work);
        } else {
            finishSocketWork();
            work.run();
        }
    }

    /** The same for work that gives a buffer to a socket. If the node stops first, the buffer is released. */
    void onSockets(ByteBuf bytes, Runnable work) {
        onSockets(inStolenBatch ? new Write(bytes, work) : work);
    }

    private void finishSocketWork() {
        while (!socketWork.isEmpty()) {
            socketWork.remove().run();
        }
    }

    /**
     * Returns the nanoseconds until it wants another. No latch is held when it returns.
     *
     * @param onBacklog is run when one batch has not been enough
     */
    long pass(Runnable onBacklog) {
        if (!lock.tryLock()) {
            // The thief wakes this thread when it is done.
            return Long.MAX_VALUE;
        }
        try {
            passedNanos = System.nanoTime();
            for (int left = TASKS_PER_PASS; left > 0 && !tasks.isEmpty(); left--) {
                tasks.remove().run();
            }
            long sleep = runBatch();
            // With one batch for each round of the sockets, a crowd would leave the thread little time for anything but
            // reading.
            int batches = readsSincePass / READS_PER_BATCH;
            if (sleep == 0) {
                onBacklog.run();
            }
            for (int batch = 1; sleep == 0 && batch < batches; batch++) {
                sleep = runBatch();
            }
            readsSincePass = 0;
            runnable = sleep == 0;
            sleepNanos = tasks.isEmpty() ? sleep : 0;
            workNanos += System.nanoTime() - passedNanos;
            return sleepNanos;
        } finally {
            lock.unlock();
        }
    }

    /** A batch that has thrown has stopped only its own thread. No other may go on with it. */
    private long runBatch() {
        if (inBatch) {
            return Long.MAX_VALUE;
        }
        inBatch = true;
        long sleep = worker().poll(Integer.MAX_VALUE);
        inBatch = false;
        return sleep;
    }

    /** From any thread: whether it has calls to run while its own thread does something else. */
    boolean isWaitingForThread() {
        return runnable && host.isInPass() && !lock.isLocked();
    }

    /** Runs one batch on the calling thread. Returns false if there was none to steal. */
    boolean steal() {
        if (!isWaitingForThread() || !lock.tryLock()) {
            return false;
        }
        try {
            long start = System.nanoTime();
            inStolenBatch = true;
            runnable = runnable && runBatch() == 0;
            stolenNanos.addAndGet(System.nanoTime() - start);
        } finally {
            inStolenBatch = false;
            lock.unlock();
        }
        // The pass that this brings also sets the worker's timer.
        execute(this::finishSocketWork);
        return true;
    }

    /** On its thread: the nanoseconds until it wants a pass, or at most zero. */
    long waitNanos(long nowNanos) {
        return sleepNanos == 0 || readsSincePass > 0 || hasTasks()
                ? 0
                : sleepNanos - Math.max(0, nowNanos - passedNanos);
    }

    /** On its thread: how long its passes have taken since this was last asked. */
    long takeWorkNanos() {
        long nanos = workNanos;
        workNanos = 0;
        return nanos;
    }

    /** The same for its stolen batches. */
    long takeStolenNanos() {
        return stolenNanos.getAndSet(0);
    }

    boolean wantsToMove() {
        return !wanted.equals(host);
    }

    boolean hasTasks() {
        return !tasks.isEmpty();
    }

    /** On its thread, which must have stopped giving it passes. Bytes may arrive here until the last socket has let go. */
    void move() {
        PromiseCombiner released = new PromiseCombiner(thread().events());
        List.copyOf(channels).forEach(channel -> released.add(channel.deregister()));
        Promise<Void> all = thread().events().newPromise();
        // Netty ends a deregistration in a later task, which must be over before another thread has the socket.
        all.addListener(_ -> thread().execute(() -> {
            CarrierThread next = wanted;
            host = next;
            next.thread.execute(this::arrive);
        }));
        released.finish(all);
    }

    private void arrive() {
        List<Channel> arriving = List.copyOf(channels);
        channels.clear();
        for (Channel channel : arriving) {
            if (adopt(channel)) {
                channel.flush();
            }
        }
        host.add(this);
    }

    /** Closes the sockets that were between two threads when all threads ended, and drops the writes that were. Each thread has closed its own. */
    void closeStranded() {
        while (!socketWork.isEmpty()) {
            if (socketWork.remove() instanceof Write write) {
                write.bytes().release();
            }
        }
        Stream.concat(channels.stream(), expected.stream())
                .filter(Channel::isOpen)
                .forEach(channel -> channel.unsafe().closeForcibly());
    }
}
