package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;

/** Netty on epoll where there is one, since its timers are finer than a millisecond, and on NIO elsewhere. */
public final class Sockets {
    private static final boolean EPOLL = Epoll.isAvailable();
    private static final int PROBE_SECONDS = 12;
    private static final long MOST_UNSENT_BYTES = 128 << 10;

    private Sockets() {}

    static IoHandlerFactory ioHandlers() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static EventLoopGroup threads(String name, int count) {
        return new SocketThreads(name, count, ioHandlers());
    }

    /** It asks each thread, since the news that all have ended can be lost to a full heap. */
    public static void stop(EventLoopGroup threads) {
        var ended = threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        while (!threads.isTerminated()) {
            ended.awaitUninterruptibly(100);
        }
    }

    public static Class<? extends ServerSocketChannel> serverChannel() {
        return EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    /** Has a listener accept so many connections in one pass of its thread. On epoll it would otherwise take one. */
    static RecvByteBufAllocator acceptingUpTo(int connections) {
        return new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(connections);
    }

    static Class<? extends SocketChannel> channel() {
        return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /**
     * For a connection that carries nothing. Probes keep it in the firewalls' tables, and end it two minutes after its other
     * end has vanished. The other end's close is reported, and not answered.
     */
    static void keepIdle(Channel channel) {
        ChannelConfig config = channel.config();
        config.setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        config.setOption(
                EPOLL ? EpollChannelOption.TCP_KEEPIDLE : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                PROBE_SECONDS);
        config.setOption(
                EPOLL ? EpollChannelOption.TCP_KEEPINTVL : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
                PROBE_SECONDS);
    }

    /**
     * Hands an open connection to another thread, on which {@code then} runs before any later read. One that is ending takes none.
     * If the connection closes on the way, Netty removes its handlers before {@code channelInactive}, so only its close future tells.
     */
    static void move(Channel channel, EventLoop thread, Runnable then) {
        if (thread.isShuttingDown()) {
            close(channel);
            return;
        }
        channel.deregister()
                .addListener(_ -> thread.register(channel).addListener(moved -> {
                    if (moved.isSuccess()) {
                        then.run();
                    }
                }));
    }

    /** Otherwise the kernel holds megabytes for each client that does not read, and the node never learns of it. */
    public static void limitUnsent(Channel channel) {
        if (EPOLL) {
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MOST_UNSENT_BYTES);
        }
    }

    /** Closes at once, and drops what is unsent. TLS and the kernel would each keep that for a while. */
    static void reset(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null && channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            var _ = first.close();
        }
    }

    /** Netty's futures need no reader when the connection's own events tell the outcome. */
    static void close(Channel channel) {
        var _ = channel.close();
    }

    /** Empty for a channel that has none. */
    public static String remoteAddressOf(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress remote ? NetUtil.toSocketAddressString(remote) : "";
    }
}
