package io.twinlog.ports;

import java.util.Arrays;

/** Messages between nodes, named by the {@code host:port} of their seats. Any may be lost, delayed or repeated. */
public interface PeerNetwork {
    int MAX_MESSAGE_BYTES = 256 << 20;

    /**
     * Sends the parts, joined, as one message, by the end of this pass of the loop. They are not copied and must not
     * change. Connects if need be; drops the message if that fails or the lane's queue is full.
     */
    void send(String address, Lane lane, byte[]... parts);

    /** Sends what is queued now, for a node that is about to be busy for a while. */
    default void flush() {}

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
