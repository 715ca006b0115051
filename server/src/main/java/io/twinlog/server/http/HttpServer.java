package io.twinlog.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.EventExecutor;
import io.twinlog.client.internal.Catalog;
import io.twinlog.client.internal.Holdings;
import io.twinlog.ports.Authenticator;
import io.twinlog.server.OpenFileBudget;
import io.twinlog.server.clients.WatchQuota;
import io.twinlog.server.transport.AcceptLimit;
import io.twinlog.server.transport.KeptBuffers;
import io.twinlog.server.transport.ListenAddress;
import io.twinlog.server.transport.Sockets;
import io.twinlog.transactions.admission.HeapBudget;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A node's HTTP port. It has threads of its own, so that parsing JSON never delays the binary protocol. */
public final class HttpServer implements AutoCloseable {
    private static final int MOST_CLIENTS = 1024;
    /** So many columns are about 4 MiB of definitions. */
    private static final int DROPPED_COLUMNS = 32_768;

    private static final int IDLE_SECONDS = 120;
    /** Longer than the default timeout of a request. */
    private static final int DRAIN_SECONDS = 5;

    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    private final NodeHandle node;
    private final LargeBodies largeBodies;
    private final RequestDispatcher dispatcher;
    private final EventLoopGroup threads = Sockets.threads("http", THREADS);
    private final Map<EventExecutor, HttpThread> byThread = new HashMap<>();
    private final ChannelFuture listening;

    private HttpServer(InetSocketAddress address, NodeHandle node) {
        this.node = node;
        HeapBudget budget = node.workerGroup().budget;
        largeBodies = new LargeBodies(budget.largeRun());
        dispatcher = new RequestDispatcher(node, largeBodies);
        OpenFileBudget files = OpenFileBudget.ofThisProcess();
        ConnectionLimit places = new ConnectionLimit(files.httpConnections(), node.workerGroup()::sessionCount);
        var _ = threads.scheduleWithFixedDelay(places::trim, 1, 1, TimeUnit.SECONDS);
        var _ = threads.scheduleWithFixedDelay(
                dispatcher.operatorRoutes::refreshStatus, 0, OwnStatus.REFRESH.toMillis(), TimeUnit.MILLISECONDS);
        BrowserGuard guard = new BrowserGuard(address, node.authenticator() != Authenticator.OPEN);
        HttpThread.Shared shared = new HttpThread.Shared(
                budget.http(), node.workerGroup()::mayRead, guard, places, dispatcher, node.httpClients());
        Holdings holdings = new Holdings(
                new Catalog(DROPPED_COLUMNS), new WatchQuota(budget.http().results()));
        // A client has one socket, to the lock manager, and needs more only while it looks for the next.
        int clients = Math.max(1, Math.min(MOST_CLIENTS, files.ownClientSockets() / 2) / THREADS);
        AnswerRoom.Shared answers =
                new AnswerRoom.Shared(node.workerGroup().budget.http().results());
        for (EventExecutor each : threads) {
            EventLoop thread = (EventLoop) each;
            byThread.put(
                    thread, new HttpThread(thread, shared, new Gateways(node, thread, holdings, answers, clients)));
        }
        var server = new ServerBootstrap()
                .group(threads)
                .channel(Sockets.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new AcceptLimit(places::admit))
                .childOption(ChannelOption.ALLOCATOR, KeptBuffers.SHARED)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                });
        listening = ListenAddress.bind(server, address);
    }

    /** Starts the server, and also makes the node answer operators' requests on its seat's port. */
    public static HttpServer start(InetSocketAddress address, NodeHandle node) throws IOException {
        HttpServer server = new HttpServer(address, node);
        Throwable failure = server.listening.cause();
        if (failure != null) {
            server.close();
            throw new IOException(
                    "cannot serve HTTP on " + address.getHostString() + ":" + address.getPort() + ": "
                            + failure.getMessage(),
                    failure);
        }
        return server;
    }

    private void accept(Channel channel) {
        channel.pipeline().addLast(new IdleStateHandler(true, 0, 0, IDLE_SECONDS, TimeUnit.SECONDS));
        SslContext tls = node.httpTls();
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        Objects.requireNonNull(byThread.get(channel.eventLoop())).serve(channel);
    }

    /** Fails readiness, closes each connection after its next answer, and returns once requests have stopped coming. */
    public void drain(Duration limit, BooleanSupplier givenUp) {
        dispatcher.drain.await(limit, givenUp);
    }

    /** Refuses new requests, and gives those in flight some time to be answered. */
    @Override
    public void close() {
        dispatcher.refuseNewRequests();
        // If a full heap loses one of these tasks, stopping the threads closes the sockets.
        listening.channel().close().awaitUninterruptibly(1000);
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(DRAIN_SECONDS);
        while (!dispatcher.idle() && System.nanoTime() < deadline) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        byThread.values().forEach(thread -> thread.closeClients().awaitUninterruptibly(1000));
        largeBodies.close();
        Sockets.stop(threads);
    }
}
