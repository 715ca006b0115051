package io.twinlog.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.twinlog.core.port.Authenticator;
import io.twinlog.server.OpenFileBudget;
import io.twinlog.server.transport.AcceptLimit;
import io.twinlog.server.transport.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A node's HTTP port. It has threads of its own, so that parsing JSON never delays the binary protocol. */
public final class HttpServer implements AutoCloseable {
    private static final int HEAD_BYTES = 16 << 10;
    private static final int IDLE_SECONDS = 120;
    /** Longer than the default timeout of a request. */
    private static final int DRAIN_SECONDS = 5;

    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    private final NodeHandle node;
    private final BrowserGuard guard;
    private final Gateways gateways;
    private final Dispatcher dispatcher;
    private final Capacity capacity = new Capacity();
    private final ConnectionPlaces places =
            new ConnectionPlaces(OpenFileBudget.ofThisProcess().httpConnections());
    private final EventLoopGroup threads = Sockets.threads("http", THREADS);
    private final ChannelFuture listening;

    private HttpServer(InetSocketAddress address, NodeHandle node) {
        boolean needsCredentials = node.authenticator() != Authenticator.OPEN;
        this.node = node;
        guard = new BrowserGuard(address, needsCredentials);
        gateways = new Gateways(node, needsCredentials);
        dispatcher = new Dispatcher(node, gateways, capacity);
        listening = new ServerBootstrap()
                .group(threads)
                .channel(Sockets.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new AcceptLimit(places::admit))
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address);
    }

    /** Also makes the node answer operators' requests on its seat's port. */
    public static HttpServer start(InetSocketAddress address, NodeHandle node) throws IOException {
        HttpServer server = new HttpServer(address, node);
        Throwable failure = server.listening.awaitUninterruptibly().cause();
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
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(HEAD_BYTES)
                .setMaxHeaderSize(HEAD_BYTES)
                .setMaxChunkSize(64 << 10);
        channel.pipeline()
                .addLast(new HttpRequestDecoder(limits), new HttpResponseEncoder(), places.watcherOf(channel))
                .addLast(new RequestCollector(capacity, this::checkHead), new HttpConnection(dispatcher, capacity));
    }

    private void checkHead(HttpRequest head) {
        guard.check(head);
        // Only a caller with a credential may make the node hold a body.
        if (HttpUtil.getContentLength(head, 0L) > 0 || HttpUtil.isTransferEncodingChunked(head)) {
            gateways.authenticate(Dispatcher.token(head));
        }
    }

    /** Refuses new requests, and gives those in flight some time to be answered. */
    @Override
    public void close() {
        dispatcher.refuseNewRequests();
        listening.channel().close().awaitUninterruptibly();
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(DRAIN_SECONDS);
        while (!dispatcher.idle() && System.nanoTime() < deadline) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        gateways.close();
        Sockets.stop(threads);
    }
}
