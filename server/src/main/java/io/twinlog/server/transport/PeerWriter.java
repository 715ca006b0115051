package io.twinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Gathers one pass's messages for the connections of one thread, and hands them over with one wake-up. */
final class PeerWriter {

    private record Delivery(OutgoingPeer connection, List<ByteBuf> frames, long bytes) {}

    private final EventLoop thread;
    private List<Delivery> deliveries = new ArrayList<>();

    PeerWriter(EventLoop thread) {
        this.thread = thread;
    }

    EventLoop thread() {
        return thread;
    }

    void add(OutgoingPeer connection, List<ByteBuf> frames, long bytes) {
        connection.expect(bytes);
        deliveries.add(new Delivery(connection, frames, bytes));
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
        for (Delivery delivery : batch) {
            delivery.connection().write(delivery.frames(), delivery.bytes());
        }
    }
}
