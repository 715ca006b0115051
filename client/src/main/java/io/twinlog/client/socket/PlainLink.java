package io.twinlog.client.socket;

import io.twinlog.client.port.Link;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A link without TLS. It sends its token only once the node has asked for one without TLS too, so that a client whose
 * TLS setting was forgotten does not show the token of a secured cluster to the network.
 */
final class PlainLink implements Link, Link.Listener {
    private final Function<Link.Listener, Link> connector;
    private final Link.Listener listener;
    private Link link;
    private Request.@Nullable Hello withheld;

    PlainLink(Function<Link.Listener, Link> connector, Link.Listener listener) {
        this.connector = connector;
        this.listener = listener;
        link = connector.apply(this);
    }

    @Override
    public void send(Request request) {
        if (request instanceof Request.Hello hello && !hello.token().isEmpty()) {
            withheld = hello;
            link.send(new Request.Hello(hello.lowestVersion(), hello.highestVersion(), hello.clusterId(), ""));
        } else {
            link.send(request);
        }
    }

    @Override
    public boolean hasRoom() {
        return link.hasRoom();
    }

    @Override
    public void onRoom() {
        listener.onRoom();
    }

    @Override
    public void close() {
        link.close();
    }

    @Override
    public void onReply(Reply reply) {
        Request.Hello hello = withheld;
        withheld = null;
        if (hello != null && reply instanceof Reply.Rejected refusal && refusal.code() == ErrorCode.UNAUTHENTICATED) {
            link.close();
            link = connector.apply(listener);
            link.send(hello);
        } else {
            listener.onReply(reply);
        }
    }

    @Override
    public void onProgress() {
        listener.onProgress();
    }

    @Override
    public void onClosed(String reason) {
        listener.onClosed(reason);
    }
}
