package io.twinlog.core.port;

/** Messages between nodes, named by the {@code host:port} of their seats. Any may be lost, delayed or repeated. */
public interface PeerNetwork {
    int MAX_MESSAGE_BYTES = 256 << 20;

    /**
     * Sends the parts, joined, as one message, by the end of this pass of the loop. They are not copied and must not
     * change. Connects if need be; drops the message if that fails or the lane's queue is full.
     */
    void send(String address, Lane lane, byte[]... parts);

    /** Closes the connections to an address that is no longer a peer. */
    void forget(String address);

    /** What the network tells the node. */
    interface Listener {
        void onMessage(byte[] message);

        /** A connection to the address was accepted. */
        void onConnected(String address);

        /** An open connection to the address was closed from the other side. */
        void onClosed(String address);

        /** The address's host refused a connection: nothing listens there. Silence is never reported. */
        void onRefused(String address);
    }
}
