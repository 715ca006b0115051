package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.twinlog.core.port.Threads;
import io.twinlog.core.worker.Worker;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** The threads of a node's workers. Each sleeps on its own clients' sockets. On a small machine the loop is the one worker. */
public final class WorkerThreads implements Threads, AutoCloseable {
    /** More than a batch has, so a pass ends in the middle of one only while its worker is held up. */
    private static final int STEPS_PER_PASS = 4096;

    private static final int SPINS = 2_000;
    private static final long NAP_NANOS = 20_000;

    /** A worker, the thread that drives it, and how many connections it has. */
    record Post(Worker worker, Loop thread, AtomicInteger connections) {}

    private final Loop loop;
    private final List<Loop> own;
    private List<Post> posts = List.of();

    /** @param count zero to have one worker, on the loop's thread */
    public WorkerThreads(Loop loop, int count, Consumer<Throwable> onBug) {
        this.loop = loop;
        this.own = IntStream.range(0, count)
                .mapToObj(number -> new Loop("worker-" + number, onBug))
                .toList();
    }

    /** The loop and the threads that send entries need cores too, and so may the application beside the node. */
    public static int countForThisMachine() {
        return Math.min(Runtime.getRuntime().availableProcessors() / 4, 8);
    }

    /** Comes before the first connection. */
    public void assignTo(List<Worker> workers) {
        posts = IntStream.range(0, workers())
                .mapToObj(number -> new Post(workers.get(number), threadOf(number), new AtomicInteger()))
                .toList();
    }

    /** @param pass ends a pass of the loop, and returns the nanoseconds until it wants the next */
    public void start(LongSupplier pass) {
        if (own.isEmpty()) {
            // The worker comes second, since the gate is sure to be open only when the loop has ended its pass.
            loop.start(() -> Math.min(pass.getAsLong(), posts.getFirst().worker.poll(STEPS_PER_PASS)));
        } else {
            posts.forEach(post -> post.thread.start(() -> post.worker.poll(STEPS_PER_PASS)));
            loop.start(pass);
        }
    }

    /** Runs a task on the first worker's thread, from its start until its end. */
    public void repeatOnFirst(Runnable task, long periodMillis) {
        Loop thread = threadOf(0);
        var _ = thread.events()
                .scheduleWithFixedDelay(() -> thread.guard(task), 0, periodMillis, TimeUnit.MILLISECONDS);
    }

    /** Gives a connection to the worker that has the fewest, until it closes. */
    synchronized Post assign(Channel channel) {
        Post post = Collections.min(posts, Comparator.comparingInt(each -> each.connections.get()));
        post.connections.incrementAndGet();
        channel.closeFuture().addListener(_ -> post.connections.decrementAndGet());
        return post;
    }

    private Loop threadOf(int worker) {
        return own.isEmpty() ? loop : own.get(worker);
    }

    @Override
    public int workers() {
        return Math.max(1, own.size());
    }

    @Override
    public void onLoop(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void onWorker(int worker, Runnable task) {
        threadOf(worker).execute(task);
    }

    @Override
    public void awaitWorkers(int times) {
        if (times < SPINS) {
            Thread.onSpinWait();
        } else if (own.isEmpty() || own.stream().anyMatch(Loop::isBroken)) {
            throw new IllegalStateException("a worker has stopped inside the gate");
        } else {
            LockSupport.parkNanos(NAP_NANOS);
        }
    }

    /** The loop must have ended, or it might wait for a worker for ever. Every client's connection is closed. */
    @Override
    public void close() {
        own.forEach(Loop::close);
    }
}
