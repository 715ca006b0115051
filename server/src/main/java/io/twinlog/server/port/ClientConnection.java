package io.twinlog.server.port;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.List;

/** A client's connection, past its hello and any check of its rights. */
public interface ClientConnection {
    /** Queues a reply, which leaves by the end of this pass of the loop. Does nothing once closed. */
    void send(Reply reply);

    /** True while the client is not taking its replies. Watches wait, and the transport stops reading. */
    boolean congested();

    /** Who authenticated, or empty when no credentials are needed. Sessions and leases belong to it. */
    String principal();

    /** Whether it may end leases that are not its own. */
    boolean isAdmin();

    void close();

    /** What the transport tells the node. */
    interface Listener {
        /** Requests in the order of their arrival. The node keeps nothing of the list. */
        void onRequests(ClientConnection connection, List<Request> requests);

        void onClosed(ClientConnection connection);
    }
}
