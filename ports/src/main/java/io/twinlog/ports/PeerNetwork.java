package io.twinlog.ports;

import io.twinlog.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Messages between nodes, named by the {@code host:port} of their seats. Any may be lost, delayed or repeated. */
public interface PeerNetwork {
    int MAX_MESSAGE_BYTES = 256 << 20;

    /** A part of up to this size has been copied by the end of the next {@link #flush}. A larger one must never change. */
    int COPIED_PART_BYTES = 512 << 10;

    /**
     * Sends the parts, joined, as one message, by the end of this pass of the loop. Connects if need be; drops
     * the message if that fails or the lane's queue is full.
     */
    void send(String address, Lane lane, List<ByteBuffer> parts);

    default void send(String address, Lane lane, byte[]... parts) {
        send(address, lane, Arrays.stream(parts).map(ByteBuffer::wrap).toList());
    }

    static int length(List<ByteBuffer> parts) {
        int length = 0;
        for (int i = 0; i < parts.size(); i++) {
            length = Math.addExact(length, parts.get(i).remaining());
        }
        return length;
    }

    static byte[] join(List<ByteBuffer> parts) {
        ByteSink message = new ByteSink(length(parts));
        parts.forEach(message::writeBuffer);
        return message.array();
    }

    /** Sends what is queued now, for a node that is about to be busy for a while. */
    default void flush() {}

    /**
     * For this long, sends the message to each address whenever the loop has not flushed for the pause. So it stops only when the
     * whole process does. It replaces the last such order, and opens no connection.
     */
    default void sendWhileBusy(List<String> addresses, byte[] message, long pauseNanos, long forNanos) {}

    /**
     * Sends the message to each address once in each pause, while the loop computes without a flush, or waits for workers that do. It is
     * not sent for a loop that is blocked or starved, or has not flushed for the longest time. It replaces the last such order, and opens no connection.
     */
    default void sendWhileComputing(List<String> addresses, byte[] message, long pauseNanos, long longestNanos) {}

    /** Tells how long the latest round trips to an address took, so that a connection is not given up for being that slow. */
    default void expectDelay(String address, long nanos) {}

    /** Closes the connections that carry messages to an address. */
    void forget(String address);

    /** Opens a lifeline to the process at an address, unless there is one. It may fail, so this is asked for regularly. */
    void watch(String address, long process);

    /** What the network tells the node. */
    interface Listener {
        /** The id by which other nodes know this process. It never changes, and any thread may ask. */
        long process();

        void onMessage(byte[] message);

        /** Takes a message from the start of an array that is used again after this call. */
        default void onMessage(byte[] buffer, int length) {
            onMessage(Arrays.copyOf(buffer, length));
        }

        /** A connection to the address was accepted. */
        void onConnected(String address);

        /** An open connection to the address was closed from the other side. */
        void onClosed(String address);

        /** A connection was refused. Firewalls do that for running nodes too, so it is only a hint. */
        void onRefused(String address);

        void onLifelineEnded(long process, LifelineEnd end);
    }
}
