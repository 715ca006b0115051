package io.twinlog.server.services;

import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Bounds the operations that a node runs and holds, so that no credential takes the others' share. Safe on any thread. */
final class Turns {
    static final int RUNNING = 16;
    static final int RUNNING_OF_A_CALLER = 8;
    static final int HELD_OF_A_CALLER = 40;

    /** It is below the limit on reports, so that the status is still answered. */
    static final int HELD = 96;

    /** Past this many, only a caller with none is let in. */
    static final int HELD_FOR_MORE = 56;

    private static final class Share {
        final Semaphore running = new Semaphore(RUNNING_OF_A_CALLER, true);
        int held;
    }

    private final Duration longestWait;
    private final Semaphore running = new Semaphore(RUNNING, true);
    private final Map<String, Share> shares = new HashMap<>();
    private int held;

    Turns(Duration longestWait) {
        this.longestWait = longestWait;
    }

    /** Runs the work on a thread of its own. Throws a {@link io.twinlog.protocol.Failure} if there is no room. */
    <T> CompletableFuture<T> run(String caller, Supplier<T> work) {
        Share share = enter(caller);
        long end = System.nanoTime() + longestWait.toNanos();
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return holding(share.running, end, () -> holding(running, end, work));
                    } finally {
                        leave(caller, share);
                    }
                },
                Thread::startVirtualThread);
    }

    private static <T> T holding(Semaphore places, long endNanos, Supplier<T> work) {
        try {
            if (!places.tryAcquire(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                throw overloaded();
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw overloaded();
        }
        try {
            return work.get();
        } finally {
            places.release();
        }
    }

    private synchronized Share enter(String caller) {
        Share share = shares.get(caller);
        if (share == null ? held >= HELD : held >= HELD_FOR_MORE || share.held >= HELD_OF_A_CALLER) {
            throw overloaded();
        }
        share = shares.computeIfAbsent(caller, _ -> new Share());
        share.held++;
        held++;
        return share;
    }

    private synchronized void leave(String caller, Share share) {
        held--;
        if (--share.held == 0) {
            shares.remove(caller);
        }
    }

    private static RuntimeException overloaded() {
        return ErrorCode.OVERLOADED.failure("this node is running too many operations on users and devices");
    }
}
