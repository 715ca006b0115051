package io.twinlog.server.http;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Bounds the memory that all HTTP connections of a node hold together. */
final class Capacity {
    /** A body up to this size is never made to wait, so large requests cannot starve the usual ones. */
    static final int SMALL_BODY = 16 << 10;

    /** Bodies being read and answers being written, which are off the heap. */
    private static final long BUFFERED_BYTES = 256 << 20;

    /** The heap that requests may take while they are parsed and run. */
    private static final int SMALL_REQUESTS_HEAP = 64 << 20;

    private static final int LARGE_REQUESTS_HEAP = 112 << 20;

    private static final int WAIT_MS = 2_000;

    private final AtomicLong buffered = new AtomicLong();
    private final Semaphore forSmall = new Semaphore(SMALL_REQUESTS_HEAP);
    private final Semaphore forLarge = new Semaphore(LARGE_REQUESTS_HEAP, true);

    void hold(long bytes) {
        buffered.addAndGet(bytes);
    }

    void release(long bytes) {
        buffered.addAndGet(-bytes);
    }

    /** @param bodyBytes how much of the request's body has come; a small one is let in until twice the limit */
    void checkRoom(int bodyBytes) {
        if (buffered.get() > (bodyBytes > SMALL_BODY ? BUFFERED_BYTES : 2 * BUFFERED_BYTES)) {
            throw ErrorCode.OVERLOADED.failure("this node's HTTP buffers are full");
        }
    }

    /**
     * Starts the work once there is heap for it: here and now if the body is small, and otherwise on a thread of its own.
     * The work must not copy the body onto the heap before that.
     */
    <T> CompletableFuture<T> run(int bodyBytes, Supplier<CompletableFuture<T>> work) {
        // Long values are copied a few times. Short ones grow most when parsed, but their number is limited.
        int heap = 6 * bodyBytes + Math.min(16 * bodyBytes, 12 << 20);
        if (bodyBytes <= SMALL_BODY) {
            return forSmall.tryAcquire(heap) ? holding(forSmall, heap, work) : CompletableFuture.failedFuture(busy());
        }
        return CompletableFuture.completedFuture(work)
                .thenComposeAsync(given -> awaitRoom(heap, given), Thread::startVirtualThread);
    }

    private <T> CompletableFuture<T> awaitRoom(int heap, Supplier<CompletableFuture<T>> work) {
        try {
            if (!forLarge.tryAcquire(heap, WAIT_MS, TimeUnit.MILLISECONDS)) {
                throw busy();
            }
        } catch (InterruptedException e) {
            throw ErrorCode.UNAVAILABLE.failure("this node is stopping");
        }
        return holding(forLarge, heap, work);
    }

    private static <T> CompletableFuture<T> holding(Semaphore room, int heap, Supplier<CompletableFuture<T>> work) {
        return CompletableFuture.completedFuture(work)
                .thenCompose(Supplier::get)
                .whenComplete((_, _) -> room.release(heap));
    }

    private static Failure busy() {
        return ErrorCode.OVERLOADED.failure("this node has too many HTTP requests in flight");
    }
}
