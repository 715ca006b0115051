package io.twinlog.server.http;

import io.netty.handler.ssl.SslContext;
import io.twinlog.node.Node;
import io.twinlog.node.sessions.WorkerGroup;
import io.twinlog.ports.Authenticator;
import io.twinlog.server.activity.HttpClients;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.clients.OwnClients;
import io.twinlog.server.services.Services;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A running node, as the parts of its process that are not on the loop see it. Safe on any thread. */
public interface NodeHandle {
    /** The future completes on the loop, so hand any further work to another thread. */
    <T> CompletableFuture<T> onLoop(Function<Node, T> function);

    /** The future completes on the loop. */
    CompletableFuture<NodeStatus> status();

    String name();

    /** Null if the node does not use TLS. */
    @Nullable
    SslContext httpTls();

    /** {@link Authenticator#OPEN} if the node asks for no credentials. */
    Authenticator authenticator();

    /** The node's budget, counters and epoch. */
    WorkerGroup workerGroup();

    OwnClients clients();

    Services services();

    HttpClients httpClients();
}
