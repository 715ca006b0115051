package io.twinlog.node.sessions;

import io.twinlog.ports.Outlet;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives shared frames to an outlet a piece at a time, as fast as its client reads, so that a client that does not read
 * holds no copy of them. The session's own replies that follow such a frame wait here for their turn.
 */
final class FrameQueue {
    private record Item(byte[] bytes, @Nullable SharedFrame shared) {}

    private final Outlet outlet;
    private final ArrayDeque<Item> items = new ArrayDeque<>(0);
    private int sentOfFirst;
    private long ownBytes;

    FrameQueue(Outlet outlet) {
        this.outlet = outlet;
    }

    boolean isEmpty() {
        return items.isEmpty();
    }

    /** The session's own replies that wait here. */
    long ownBytes() {
        return ownBytes;
    }

    void add(SharedFrame frame) {
        frame.retain();
        items.add(new Item(frame.bytes, frame));
    }

    /** Copies the bytes. */
    void write(byte[] bytes, int length) {
        if (items.isEmpty()) {
            outlet.write(bytes, 0, length);
        } else {
            items.add(new Item(Arrays.copyOf(bytes, length), null));
            ownBytes += length;
        }
    }

    /** Returns how many bytes of shared frames the outlet has now copied. */
    long feed() {
        long copied = 0;
        while (!items.isEmpty() && outlet.unsentBytes() < outlet.pieceBytes()) {
            Item first = items.getFirst();
            int offset = sentOfFirst;
            int length = first.shared == null
                    ? first.bytes.length
                    : Math.min(first.bytes.length - offset, outlet.pieceBytes());
            copied += first.shared == null ? 0 : length;
            sentOfFirst += length;
            if (sentOfFirst == first.bytes.length) {
                removeFirst();
            }
            outlet.write(first.bytes, offset, length);
            outlet.flush();
        }
        return copied;
    }

    void clear() {
        while (!items.isEmpty()) {
            removeFirst();
        }
    }

    private void removeFirst() {
        Item first = items.removeFirst();
        sentOfFirst = 0;
        if (first.shared == null) {
            ownBytes -= first.bytes.length;
        } else {
            first.shared.release();
        }
    }
}
