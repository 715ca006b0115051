package io.twinlog.server.transport;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What one client has waiting for the loop, as its I/O thread sees it. When too much waits, reading stops, which slows a
 * burst at no cost. When that lasts, the queue has only moved into the socket, so the client's new work is refused instead.
 */
final class Backlog {
    /** In the bytes of {@link RequestMemory}'s loans: some four thousand small requests. */
    static final long FULL_BYTES = 8 << 20;

    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** For a short queue. It outlasts a pause, or the slow first moments of a new lock manager. */
    private static final long STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Waiting(long bytes, long arrivedAt, AtomicBoolean taken) {}

    private final ArrayDeque<Waiting> frames = new ArrayDeque<>();
    private long bytes;
    private long overHalfSince;

    long bytes() {
        while (!frames.isEmpty() && frames.getFirst().taken.getAcquire()) {
            bytes -= frames.removeFirst().bytes;
        }
        return bytes;
    }

    boolean isFull() {
        return bytes() >= FULL_BYTES;
    }

    boolean isLate(long now) {
        return (bytes() > FULL_BYTES / 2 && now - overHalfSince > LATE_NANOS)
                || (!frames.isEmpty() && now - frames.getFirst().arrivedAt > STUCK_NANOS);
    }

    /** Returns the flag for the loop to set when it has taken the frame's requests. */
    AtomicBoolean add(long frameBytes, long now) {
        if (bytes() <= FULL_BYTES / 2) {
            overHalfSince = now;
        }
        bytes += frameBytes;
        Waiting frame = new Waiting(frameBytes, now, new AtomicBoolean());
        frames.add(frame);
        return frame.taken;
    }
}
