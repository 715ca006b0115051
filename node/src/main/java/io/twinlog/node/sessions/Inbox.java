package io.twinlog.node.sessions;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.admission.MemoryPool;
import io.twinlog.transactions.admission.Permit;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Cuts a session's bytes into frames, and keeps them undecoded until their turn. Each is paid for from its first byte. */
final class Inbox {
    /** What it takes to keep a frame, however small. */
    private static final int FRAME_BYTES = 128;

    /** Only a connection whose other end has closed brings this much after reading was stopped. */
    private static final int MOST_STASHED_BYTES = 1 << 20;

    /** A frame that has grown by this much is still making progress. */
    private static final int PROGRESS_BYTES = 1 << 20;

    final class Frame {
        final long arrivedNanos;

        /** What the client had last said of when its calls were made, before this frame. */
        long sentAtNanos = Long.MAX_VALUE;

        /** When the first of its calls should be {@linkplain ExpiredCalls refused out of turn}. */
        long expiresNanos = Long.MAX_VALUE;

        /** Where the calls begin that have been. */
        private @Nullable BitSet refused;

        private final FrameBuffers.Buffer buffer;
        private final int start;
        private final int size;
        private int users = 1;
        private long progressNanos;

        private Frame(int length, long arrivedNanos) {
            this.buffer = buffers.withRoomFor(length);
            this.start = buffer.take(length);
            this.size = length;
            this.arrivedNanos = arrivedNanos;
            this.progressNanos = arrivedNanos;
        }

        /** They are overwritten once the frame has no users. */
        ByteSource messages() {
            return new ByteSource(buffer.bytes, start, size);
        }

        void noteRefused(int position) {
            refused = refused == null ? new BitSet() : refused;
            refused.set(position - start);
        }

        boolean hasRefusals() {
            return refused != null;
        }

        boolean isRefused(int position) {
            return refused != null && refused.get(position - start);
        }

        Frame retain() {
            users++;
            return this;
        }

        void release() {
            if (--users > 0) {
                return;
            }
            buffer.release();
            if (equals(overdraft)) {
                overdraft = null;
                line.leave();
            } else {
                account.add(-(long) FRAME_BYTES - size);
            }
        }
    }

    private final FrameBuffers buffers;
    private final MemoryPool.Account account;
    private final Permit.Place line;
    private final LongPredicate heapHasRoom;
    private final ArrayDeque<Frame> frames = new ArrayDeque<>(4);

    /** What is left of the first frame. */
    private @Nullable ByteSource unread;

    private int length;
    private int lengthBytes;
    private @Nullable Frame unfinished;
    private int filled;

    /** The frame that is held beside the pool. */
    private @Nullable Frame overdraft;

    /** Bytes that came when no frame could be begun. */
    private @Nullable ByteBuffer stash;

    Inbox(FrameBuffers buffers, MemoryPool.Account account, Permit largeFrame, LongPredicate heapHasRoom) {
        this.heapHasRoom = heapHasRoom;
        this.buffers = buffers;
        this.account = account;
        this.line = largeFrame.newPlace();
    }

    /** The bytes to cut frames from: these, after any that were stashed. Whatever is left of them must be stashed. */
    ByteBuffer afterStash(ByteBuffer arrived) {
        ByteBuffer earlier = stash;
        if (earlier == null) {
            return arrived;
        }
        stash = null;
        account.add(-earlier.capacity());
        return arrived.hasRemaining()
                ? ByteBuffer.allocate(earlier.remaining() + arrived.remaining())
                        .put(earlier)
                        .put(arrived)
                        .flip()
                : earlier;
    }

    /** @param own whether the buffer may be kept */
    void stash(ByteBuffer rest, boolean own) {
        if (rest.remaining() > MOST_STASHED_BYTES) {
            throw new MalformedException("it went on sending after the node had stopped reading");
        }
        if (rest.hasRemaining()) {
            stash = own ? rest : ByteBuffer.allocate(rest.remaining()).put(rest).flip();
            account.add(stash.capacity());
        }
    }

    /** Takes bytes until a frame is whole, and returns it. Returns null if they run out, or there is no room. */
    @Nullable
    Frame assemble(ByteBuffer in, int limit, long nowNanos) {
        for (; lengthBytes < Wire.LENGTH_BYTES && in.hasRemaining(); lengthBytes++) {
            length = length << Byte.SIZE | (in.get() & 0xFF);
        }
        if (unfinished == null && lengthBytes == Wire.LENGTH_BYTES) {
            unfinished = begin(Wire.checkFrameLength(length, limit), nowNanos);
        }
        Frame frame = unfinished;
        if (frame == null) {
            return null;
        }
        int count = Math.min(in.remaining(), length - filled);
        in.get(frame.buffer.bytes, frame.start + filled, count);
        if ((filled + count) / PROGRESS_BYTES > filled / PROGRESS_BYTES) {
            frame.progressNanos = nowNanos;
        }
        filled += count;
        if (filled < length) {
            return null;
        }
        unfinished = null;
        length = lengthBytes = filled = 0;
        frames.add(frame);
        return frame;
    }

    private @Nullable Frame begin(int frameLength, long nowNanos) {
        long bytes = (long) FRAME_BYTES + frameLength;
        if (!heapHasRoom.test(bytes)) {
            leaveLine();
            return null;
        } else if (account.takeShare(bytes)) {
            leaveLine();
            return new Frame(frameLength, nowNanos);
        }
        // A session with calls to run makes its own room.
        if (overdraft != null || unread() != null || !line.ask()) {
            return null;
        }
        overdraft = new Frame(frameLength, nowNanos);
        return overdraft;
    }

    /** Call this when the session will not ask for room again soon. */
    void leaveLine() {
        if (overdraft == null) {
            line.leave();
        }
    }

    /** Whether bytes wait for room, or for leave to go on. */
    boolean isHeldUp() {
        return stash != null || (unfinished == null && lengthBytes == Wire.LENGTH_BYTES);
    }

    /** Whether a frame has begun and not ended. */
    boolean isArriving() {
        return unfinished != null;
    }

    boolean isBesidePool() {
        return overdraft != null;
    }

    /** For how long the frame that is arriving has made no progress. */
    long unfinishedNanos(long nowNanos) {
        return unfinished == null ? 0 : nowNanos - unfinished.progressNanos;
    }

    /** The messages that are left of the first frame, or null if there are none at all. */
    @Nullable
    ByteSource unread() {
        if (unread != null && !unread.hasRemaining()) {
            unread = null;
            frames.removeFirst().release();
        }
        if (unread == null && !frames.isEmpty()) {
            unread = first().messages();
        }
        return unread;
    }

    Iterable<Frame> frames() {
        return frames;
    }

    /** Whether the message at this position of one of its frames has yet to be taken. */
    boolean isUnread(Frame frame, int position) {
        return unread == null || !frame.equals(first()) || position >= unread.position();
    }

    Frame first() {
        return frames.getFirst();
    }

    void close() {
        frames.forEach(Frame::release);
        frames.clear();
        unread = null;
        if (unfinished != null) {
            unfinished.release();
            unfinished = null;
        }
        afterStash(ByteBuffer.allocate(0));
        lengthBytes = 0;
        leaveLine();
    }
}
