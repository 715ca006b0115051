package io.twinlog.server.http;

import io.twinlog.protocol.ErrorCode;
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

    /** The heap that large requests may take while they are parsed and run. */
    private static final int WORKING_BYTES = 128 << 20;

    private static final int WAIT_MS = 2_000;

    private final AtomicLong buffered = new AtomicLong();
    private final Semaphore working = new Semaphore(WORKING_BYTES, true);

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

    /** Starts the work here if the body is small, and otherwise on a thread of its own once there is heap for it. */
    <T> CompletableFuture<T> run(int bodyBytes, Supplier<CompletableFuture<T>> work) {
        if (bodyBytes <= SMALL_BODY) {
            return work.get();
        }
        // Long values are copied a few times. Short ones grow most when parsed, but their number is limited.
        int heap = 4 * bodyBytes + Math.min(16 * bodyBytes, 12 << 20);
        return CompletableFuture.supplyAsync(() -> runWithin(heap, work), Thread::startVirtualThread);
    }

    private <T> T runWithin(int heap, Supplier<CompletableFuture<T>> work) {
        try {
            if (!working.tryAcquire(heap, WAIT_MS, TimeUnit.MILLISECONDS)) {
                throw ErrorCode.OVERLOADED.failure("this node is busy with other large requests");
            }
        } catch (InterruptedException e) {
            throw ErrorCode.UNAVAILABLE.failure("this node is stopping");
        }
        try {
            return work.get().join();
        } finally {
            working.release(heap);
        }
    }
}
