package io.twinlog.server.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.protocol.ByteSink;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Speaks for a loop that is too busy to, from a thread that seldom has anything to do. */
final class Pulse {
    /** A loop that gets less of a core is starved, and another node had better lead. */
    private static final int LEAST_SHARE = 8;

    private record Order(List<OutgoingPeer> connections, byte[] message, long pauseNanos, long forNanos) {
        void send() {
            byte[] frame =
                    new ByteSink().writeInt(message.length).writeRaw(message).toByteArray();
            connections.forEach(connection -> connection.write(List.of(Unpooled.wrappedBuffer(frame)), 0));
        }
    }

    private final Loop loop;
    private final EventLoop thread;
    private volatile long loopSeenAt;
    private volatile @Nullable Order whileComputing;

    // Only the thread uses these.
    private @Nullable Order order;
    private long orderedAt;
    private boolean running;

    /** @param thread the one that writes to the connections */
    Pulse(Loop loop, EventLoop thread) {
        this.loop = loop;
        this.thread = thread;
    }

    void onLoopSeen() {
        loopSeenAt = System.nanoTime();
    }

    /** See {@link PeerNetwork#sendWhileBusy}. */
    void keep(List<OutgoingPeer> connections, byte[] message, long pauseNanos, long forNanos) {
        Order next = new Order(connections, message, pauseNanos, forNanos);
        long now = System.nanoTime();
        thread.execute(() -> {
            order = next;
            orderedAt = now;
            if (!running) {
                beat();
            }
        });
    }

    private void beat() {
        long now = System.nanoTime();
        Order present = order;
        running = present != null && now - orderedAt < present.forNanos;
        if (present == null || !running) {
            return;
        }
        long wait = present.pauseNanos - (now - loopSeenAt);
        if (wait <= 0) {
            present.send();
        }
        var _ = thread.schedule(this::beat, wait > 0 ? wait : present.pauseNanos, TimeUnit.NANOSECONDS);
    }

    /** See {@link PeerNetwork#sendWhileComputing}. Call this on the loop. */
    void keepWhileComputing(List<OutgoingPeer> connections, byte[] message, long pauseNanos, long longestNanos) {
        boolean isFirst = whileComputing == null;
        whileComputing = new Order(connections, message, pauseNanos, longestNanos);
        if (isFirst) {
            long computed = loop.computedNanos();
            thread.execute(() -> watch(computed));
        }
    }

    private void watch(long computedBefore) {
        Order present = Objects.requireNonNull(whileComputing);
        long computed = loop.computedNanos();
        long away = System.nanoTime() - loopSeenAt;
        if (away >= present.pauseNanos / 2
                && away < present.forNanos
                && computed - computedBefore >= present.pauseNanos / LEAST_SHARE) {
            present.send();
        }
        var _ = thread.schedule(() -> watch(computed), present.pauseNanos, TimeUnit.NANOSECONDS);
    }
}
