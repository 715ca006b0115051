package io.twinlog.server.transport;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The frames of one client that wait for the loop. When there are too many, reading stops, which slows a burst at no
 * cost. When that lasts, the queue has only moved into the socket, so the client's new work is refused instead.
 */
final class Backlog {
    /** In the bytes of {@link RequestMemory}'s loans: some four thousand small requests. */
    private static final long FULL_BYTES = 8 << 20;

    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Frame(long bytes, long arrivedAt) {}

    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private long bytes;
    private long overHalfSince;

    synchronized long bytes() {
        return bytes;
    }

    synchronized boolean isFull() {
        return bytes >= FULL_BYTES;
    }

    synchronized boolean isLate(long now) {
        return !frames.isEmpty()
                && (now - frames.getFirst().arrivedAt() > LATE_NANOS
                        || (bytes > FULL_BYTES / 2 && now - overHalfSince > LATE_NANOS));
    }

    synchronized void add(long frameBytes, long now) {
        if (bytes <= FULL_BYTES / 2) {
            overHalfSince = now;
        }
        frames.add(new Frame(frameBytes, now));
        bytes += frameBytes;
    }

    /** Returns true if that leaves room where there was none. */
    synchronized boolean removeOldest() {
        boolean wasFull = isFull();
        bytes -= frames.removeFirst().bytes();
        return wasFull && !isFull();
    }
}
