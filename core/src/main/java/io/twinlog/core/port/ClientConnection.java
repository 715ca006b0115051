package io.twinlog.core.port;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.List;
import java.util.function.Function;

/** A client's connection, past its hello and any check of its rights. */
public interface ClientConnection {
    /** Queues a reply, which leaves by the end of this pass of the loop. Does nothing once closed. */
    void send(Reply reply);

    /** The same for several, whose results come to this many bytes. It keeps nothing of the list. */
    default void sendAll(List<Reply> replies, long resultBytes) {
        replies.forEach(this::send);
    }

    /** Offers a function that may be called on any thread, for later requests, to spare the loop some work. */
    default void prebuildWith(Function<List<Request>, List<Arrival>> prebuilder) {}

    /** True while the client is not taking its replies. Watches wait, and the transport stops reading. */
    boolean congested();

    /** Who authenticated, or empty when no credentials are needed. Sessions and leases belong to it. */
    String principal();

    /** Whether it may end leases that are not its own. */
    boolean isAdmin();

    /** Whether it is the node itself, whose reads are taken however full the heap is. */
    default boolean isInternal() {
        return false;
    }

    void close();

    /** What the transport tells the node. */
    interface Listener {
        /** Requests in the order of their arrival. The node keeps nothing of the list. */
        void onArrivals(ClientConnection connection, List<Arrival> arrivals);

        default void onRequests(ClientConnection connection, List<Request> requests) {
            onArrivals(connection, Arrival.plain(requests));
        }

        void onClosed(ClientConnection connection);
    }
}
