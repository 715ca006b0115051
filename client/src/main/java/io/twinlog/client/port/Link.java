package io.twinlog.client.port;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;

/** An ordered connection to one node, used only on the event thread. */
public interface Link {
    /** Queues a request, even while connecting. It never calls the listener, and does nothing once closed. */
    void send(Request request);

    /** False while much is queued. Calls should then wait where they can be dropped, until {@link Listener#onRoom}. */
    default boolean hasRoom() {
        return true;
    }

    /** Whether the host is still being looked up, or has taken a TLS connection whose handshake may be waiting behind many others. */
    default boolean mayBeQueued() {
        return false;
    }

    /** The listener hears nothing more, not even of the close. */
    void close();

    interface Listener {
        void onReply(Reply reply);

        /** Part of a long message has moved, so the node is not silent. */
        void onProgress();

        default void onRoom() {}

        /** The connection was refused, broke, or was closed by the node. */
        void onClosed(String reason);
    }
}
