package io.twinlog.client.port;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;

/** An ordered connection to one node, used only on the event thread. */
public interface Link {
    /** Queues a request, even while connecting. It never calls the listener, and does nothing once closed. */
    void send(Request request);

    /** The listener hears nothing more, not even of the close. */
    void close();

    interface Listener {
        void onReply(Reply reply);

        /** Part of a long message has moved, so the node is not silent. */
        void onProgress();

        /** The connection was refused, broke, or was closed by the node. */
        void onClosed(String reason);
    }
}
