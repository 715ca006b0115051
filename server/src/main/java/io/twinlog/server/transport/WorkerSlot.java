package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseCombiner;
import io.twinlog.node.sessions.Worker;
import io.twinlog.storage.offheap.Memory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A worker with its sockets and its tasks. They are all on one thread at a time, and move to another together, so the
 * worker itself never knows of more than one.
 */
final class WorkerSlot {
    /** After this many tasks the worker gets its pass, however many more are waiting. */
    private static final int TASKS_PER_PASS = 4096;

    private static final int BATCHES_PER_PASS = 4;
    private static final int READS_PER_BATCH = 16;

    final AtomicInteger connections = new AtomicInteger();
    private final Queue<Runnable> tasks =
            Memory.USES_UNSAFE ? new MpscUnboundedArrayQueue<>(256) : new MpscUnboundedAtomicArrayQueue<>(256);
    private final Set<Channel> channels = new LinkedHashSet<>();
    private @Nullable Worker worker;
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

    /** From any thread. It moves when its worker is next between batches. */
    void moveTo(CarrierThread next) {
        if (!next.equals(wanted)) {
            wanted = next;
            host.wake();
        }
    }

    /** On its thread: takes a socket that belongs to no thread. Returns false if it has closed meanwhile. */
    boolean adopt(Channel channel) {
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

    /** Call this on the post's thread. */
    void onRead() {
        readsSincePass++;
    }

    /** Returns the nanoseconds until it wants another. No latch is held, and its batch is over, when it returns. */
    long pass() {
        passedNanos = System.nanoTime();
        for (int left = TASKS_PER_PASS; left > 0 && !tasks.isEmpty(); left--) {
            tasks.remove().run();
        }
        long sleep = worker().poll(Integer.MAX_VALUE);
        // With one batch for each round of the sockets, a crowd would leave the thread little time for anything but
        // reading.
        int batches = Math.max(BATCHES_PER_PASS, readsSincePass / READS_PER_BATCH);
        for (int batch = 1; sleep == 0 && batch < batches; batch++) {
            sleep = worker().poll(Integer.MAX_VALUE);
        }
        readsSincePass = 0;
        sleepNanos = tasks.isEmpty() ? sleep : 0;
        workNanos += System.nanoTime() - passedNanos;
        return sleepNanos;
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

    boolean hasTasks() {
        return !tasks.isEmpty();
    }

    boolean wantsToMove() {
        return !wanted.equals(host) && !worker().isInBatch();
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

    /** Closes the sockets that were between two threads when all threads ended. Each thread has closed its own. */
    void closeStranded() {
        channels.stream()
                .filter(Channel::isOpen)
                .forEach(channel -> channel.unsafe().closeForcibly());
    }
}
