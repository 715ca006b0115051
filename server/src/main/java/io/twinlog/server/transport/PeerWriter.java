package io.twinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Gathers one pass's messages for the connections of one thread, and hands them over with one wake-up. */
final class PeerWriter {
    /** A part of this size is copied off the heap once, for all the connections that send it. */
    private static final int SHARED_PART_BYTES = 2 << 10;

    /** A larger part stays on the heap, and each connection copies a piece of it when its socket has room. */
    private static final int PIECE_BYTES = 512 << 10;

    private record Delivery(OutgoingPeer connection, List<byte[][]> messages, long bytes) {}

    private final EventLoop thread;
    private List<Delivery> deliveries = new ArrayList<>();

    PeerWriter(EventLoop thread) {
        this.thread = thread;
    }

    EventLoop thread() {
        return thread;
    }

    static int length(byte[][] message) {
        int length = 0;
        for (byte[] part : message) {
            length = Math.addExact(length, part.length);
        }
        return length;
    }

    void add(OutgoingPeer connection, List<byte[][]> messages, long bytes) {
        connection.expect(bytes);
        deliveries.add(new Delivery(connection, messages, bytes));
    }

    void flush() {
        if (deliveries.isEmpty()) {
            return;
        }
        List<Delivery> batch = deliveries;
        deliveries = new ArrayList<>();
        if (thread.inEventLoop()) {
            write(batch);
        } else {
            thread.execute(() -> write(batch));
        }
    }

    private static void write(List<Delivery> batch) {
        IdentityHashMap<byte[], ByteBuf> shared = new IdentityHashMap<>(4);
        for (Delivery delivery : batch) {
            delivery.connection().write(encode(delivery.messages(), shared), delivery.bytes());
        }
        shared.values().forEach(ByteBuf::release);
    }

    private static List<ByteBuf> encode(List<byte[][]> messages, IdentityHashMap<byte[], ByteBuf> shared) {
        List<ByteBuf> buffers = new ArrayList<>();
        ByteBuf own = null;
        for (byte[][] message : messages) {
            own = own == null ? addBuffer(buffers) : own;
            own.writeInt(length(message));
            for (byte[] part : message) {
                if (part.length > PIECE_BYTES) {
                    for (int at = 0; at < part.length; at += PIECE_BYTES) {
                        buffers.add(Unpooled.wrappedBuffer(part, at, Math.min(PIECE_BYTES, part.length - at)));
                    }
                    own = null;
                } else if (part.length >= SHARED_PART_BYTES) {
                    buffers.add(shared.computeIfAbsent(part, PeerWriter::copy).retainedDuplicate());
                    own = null;
                } else {
                    own = own == null ? addBuffer(buffers) : own;
                    own.writeBytes(part);
                }
            }
        }
        return buffers;
    }

    private static ByteBuf addBuffer(List<ByteBuf> buffers) {
        buffers.add(KeptBuffers.SHARED.ioBuffer());
        return buffers.getLast();
    }

    private static ByteBuf copy(byte[] part) {
        return KeptBuffers.SHARED.ioBuffer(part.length).writeBytes(part);
    }
}
