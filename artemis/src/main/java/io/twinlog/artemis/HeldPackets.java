package io.twinlog.artemis;

import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The packets that a client sends between its CONNECT and its admission. They belong to the connection's thread. */
final class HeldPackets {
    /** Past this many, the socket is read only to catch up. */
    private static final int MOST = 3;

    /** Netty reads up to a mebibyte in a round, so these take in more than the two ends of a socket buffer. */
    private static final int MOST_ROUNDS = 32;

    /** The most that one connection takes to catch up, however small its packets are. */
    static final long MOST_BYTES = 64 << 20;

    private static final long BYTES_OF_OBJECTS = 256;
    private static final long ROOM_POLL_MILLIS = 50;

    private final Channel channel;
    private final BacklogRoom room;
    private final Queue<MqttMessage> packets = new ArrayDeque<>(2);
    private long taken;
    private boolean catchingUp;
    private boolean hasRead;
    private boolean paused;

    HeldPackets(Channel channel, BacklogRoom room) {
        this.room = room;
        this.channel = channel;
    }

    void add(MqttMessage packet) {
        packets.add(packet);
        if (catchingUp) {
            long bytes = BYTES_OF_OBJECTS
                    + (packet.decoderResult().isSuccess() ? packet.fixedHeader().remainingLength() : 0);
            taken += bytes;
            room.take(bytes);
        }
        pauseIfFull();
    }

    boolean isEmpty() {
        return packets.isEmpty();
    }

    boolean hasDisconnect() {
        return packets.stream()
                .anyMatch(packet -> packet.decoderResult().isSuccess()
                        && packet.fixedHeader().messageType() == MqttMessageType.DISCONNECT);
    }

    /** Bytes have come, though perhaps no whole packet. */
    void onRead() {
        hasRead = true;
    }

    /** Reads all that the client has sent so far. Without epoll, nothing else shows that it has closed its socket. */
    CompletableFuture<Boolean> catchUp() {
        CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
        catchingUp = true;
        awaitQuietRound(MOST_ROUNDS, caughtUp);
        return caughtUp;
    }

    private void awaitQuietRound(int roundsLeft, CompletableFuture<Boolean> caughtUp) {
        pauseIfFull();
        if (paused && channel.isOpen() && taken < MOST_BYTES) {
            var unused = channel.eventLoop()
                    .schedule(() -> awaitQuietRound(roundsLeft, caughtUp), ROOM_POLL_MILLIS, TimeUnit.MILLISECONDS);
            return;
        }
        hasRead = false;
        Runnable afterRound = () -> {
            // A round that ran out of room does not count.
            int left = paused ? roundsLeft : roundsLeft - 1;
            if (hasRead && left > 0) {
                awaitQuietRound(left, caughtUp);
            } else {
                catchingUp = false;
                pauseIfFull();
                caughtUp.complete(true);
            }
        };
        // Netty polls its sockets before it runs a task that was scheduled, but not before one that was only queued.
        var unused = channel.eventLoop().schedule(afterRound, 0, TimeUnit.NANOSECONDS);
    }

    void drainTo(Consumer<MqttMessage> reader) {
        while (!packets.isEmpty()) {
            reader.accept(packets.remove());
        }
        room.giveBack(this, taken);
        taken = 0;
        pauseIfFull();
    }

    private void pauseIfFull() {
        boolean isFull = packets.size() >= MOST && !(catchingUp && taken < MOST_BYTES && room.allowsMore(this, taken));
        if (isFull != paused && channel.isOpen()) {
            paused = isFull;
            channel.config().setAutoRead(!isFull);
        }
    }
}
