package io.twinlog.node.sessions;

import java.util.ArrayList;
import java.util.List;

/**
 * The few arrays in which one worker's sessions keep their frames, so that a call leaves no garbage. Frames lie one after
 * another, and an array starts over when its last frame is released. While all are in use, a frame gets an array of its own
 * size, so a session that keeps a small frame for long cannot make the node hold more than these.
 */
final class FrameBuffers {
    static final int BUFFER_BYTES = 64 << 10;
    static final int MOST_BUFFERS = 8;

    static final class Buffer {
        final byte[] bytes;
        private int used;
        private int frames;

        private Buffer(int length) {
            bytes = new byte[length];
        }

        /** Returns where the frame starts. */
        int take(int length) {
            frames++;
            used += length;
            return used - length;
        }

        void release() {
            if (--frames == 0) {
                used = 0;
            }
        }

        private boolean hasRoomFor(int length) {
            return length <= bytes.length - used;
        }
    }

    private final List<Buffer> kept = new ArrayList<>();
    private Buffer current = new Buffer(0);

    Buffer withRoomFor(int length) {
        if (!current.hasRoomFor(length) && length <= BUFFER_BYTES) {
            current = emptyOrCurrent();
        }
        return current.hasRoomFor(length) ? current : new Buffer(length);
    }

    private Buffer emptyOrCurrent() {
        for (Buffer buffer : kept) {
            if (buffer.frames == 0) {
                return buffer;
            }
        }
        if (kept.size() == MOST_BUFFERS) {
            return current;
        }
        kept.add(new Buffer(BUFFER_BYTES));
        return kept.getLast();
    }
}
