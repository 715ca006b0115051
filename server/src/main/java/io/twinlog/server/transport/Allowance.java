package io.twinlog.server.transport;

import java.util.ArrayDeque;

/** Bytes of memory that connections borrow, first come first served. Safe on any thread. */
final class Allowance {
    private record Waiter(long bytes, Runnable granted) {}

    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long available;

    Allowance(long bytes) {
        available = bytes;
    }

    /** Returns true if the bytes are the caller's now. If not, they are by the time that {@code granted} runs. */
    synchronized boolean take(long bytes, Runnable granted) {
        if (waiters.isEmpty() && bytes <= available) {
            available -= bytes;
            return true;
        }
        waiters.add(new Waiter(bytes, granted));
        return false;
    }

    synchronized boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    synchronized void giveBack(long bytes) {
        available += bytes;
        while (!waiters.isEmpty() && waiters.getFirst().bytes() <= available) {
            Waiter first = waiters.removeFirst();
            available -= first.bytes();
            first.granted().run();
        }
    }
}
