package io.twinlog.management;

import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Lets one hash be computed at a time. A tenant has one place in the line, so another waits for at most one of its hashes. */
final class HashTurns {
    private final Duration patience;
    private final Semaphore line = new Semaphore(1, true);
    private final Set<String> inLine = new HashSet<>();

    HashTurns(Duration patience) {
        this.patience = patience;
    }

    <T> T run(String tenant, Supplier<T> hashing) {
        long end = System.nanoTime() + patience.toNanos();
        try {
            if (enter(tenant, end)) {
                try {
                    if (line.tryAcquire(end - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                        return holdingTheTurn(hashing);
                    }
                } finally {
                    leave(tenant);
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
        throw ErrorCode.OVERLOADED.failure("this node is computing too many hashes");
    }

    private <T> T holdingTheTurn(Supplier<T> hashing) {
        try {
            return hashing.get();
        } finally {
            line.release();
        }
    }

    private synchronized boolean enter(String tenant, long endNanos) throws InterruptedException {
        while (!inLine.add(tenant)) {
            if (endNanos - System.nanoTime() <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
        }
        return true;
    }

    private synchronized void leave(String tenant) {
        inLine.remove(tenant);
        notifyAll();
    }
}
