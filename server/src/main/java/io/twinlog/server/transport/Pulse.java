package io.twinlog.server.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.twinlog.protocol.ByteSink;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells other nodes that this process runs while its loop is too busy to, from a thread that seldom has anything to do. */
final class Pulse {
    private record Order(List<OutgoingPeer> connections, byte[] frame, long pauseNanos, long until) {}

    private final EventLoop thread;
    private volatile long loopSeenAt;

    // Only the thread uses these.
    private @Nullable Order order;
    private boolean running;

    /** @param thread the one that writes to the connections */
    Pulse(EventLoop thread) {
        this.thread = thread;
    }

    void onLoopSeen() {
        loopSeenAt = System.nanoTime();
    }

    /** Replaces the last order. */
    void keep(List<OutgoingPeer> connections, byte[] message, long pauseNanos, long forNanos) {
        byte[] frame = new ByteSink().writeInt(message.length).writeRaw(message).toByteArray();
        Order next = new Order(connections, frame, pauseNanos, System.nanoTime() + forNanos);
        thread.execute(() -> {
            order = next;
            if (!running) {
                beat();
            }
        });
    }

    private void beat() {
        long now = System.nanoTime();
        Order present = order;
        running = present != null && now - present.until < 0;
        if (present == null || !running) {
            return;
        }
        long wait = present.pauseNanos - (now - loopSeenAt);
        if (wait <= 0) {
            present.connections.forEach(
                    connection -> connection.write(List.of(Unpooled.wrappedBuffer(present.frame)), 0));
        }
        var _ = thread.schedule(this::beat, wait > 0 ? wait : present.pauseNanos, TimeUnit.NANOSECONDS);
    }
}
