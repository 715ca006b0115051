package io.twinlog.server.transport;

import static io.twinlog.ports.PeerNetwork.COPIED_PART_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.twinlog.ports.PeerNetwork;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;

/** Copies the loop's messages for other nodes into frames off the heap. */
final class PeerFrameEncoder {
    /** A part of this size is copied once, for all the connections that send it. */
    private static final int SHARED_PART_BYTES = 2 << 10;

    private IdentityHashMap<ByteBuffer, ByteBuf> shared = new IdentityHashMap<>(2);

    List<ByteBuf> encode(Collection<List<ByteBuffer>> messages) {
        List<ByteBuf> buffers = new ArrayList<>(2);
        ByteBuf own = null;
        for (List<ByteBuffer> message : messages) {
            own = own == null ? addBuffer(buffers) : own;
            own.writeInt(PeerNetwork.length(message));
            for (ByteBuffer part : message) {
                if (part.remaining() > COPIED_PART_BYTES) {
                    addPieces(part, buffers);
                    own = null;
                } else if (part.remaining() >= SHARED_PART_BYTES) {
                    buffers.add(
                            shared.computeIfAbsent(part, PeerFrameEncoder::copy).retainedSlice());
                    own = null;
                } else {
                    own = append(part, own == null ? addBuffer(buffers) : own);
                }
            }
        }
        return buffers;
    }

    /** Call this when every link has had its messages encoded. */
    void forgetSharedParts() {
        if (!shared.isEmpty()) {
            shared.values().forEach(ByteBuf::release);
            shared = new IdentityHashMap<>(2);
        }
    }

    /** A large part stays on the heap, and each connection copies a piece of it when its socket has room. */
    private static void addPieces(ByteBuffer part, List<ByteBuf> buffers) {
        for (int at = part.position(); at < part.limit(); at += COPIED_PART_BYTES) {
            buffers.add(Unpooled.wrappedBuffer(part.slice(at, Math.min(COPIED_PART_BYTES, part.limit() - at))));
        }
    }

    private static ByteBuf addBuffer(List<ByteBuf> buffers) {
        buffers.add(KeptBuffers.SHARED.ioBuffer());
        return buffers.getLast();
    }

    private static ByteBuf copy(ByteBuffer part) {
        return append(part, KeptBuffers.SHARED.ioBuffer(part.remaining()));
    }

    private static ByteBuf append(ByteBuffer part, ByteBuf to) {
        return to.writeBytes(part.array(), part.arrayOffset() + part.position(), part.remaining());
    }
}
