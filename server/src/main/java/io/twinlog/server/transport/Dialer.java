package io.twinlog.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.twinlog.client.socket.Addresses;
import io.twinlog.server.security.Tls;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes connections to other nodes. */
final class Dialer implements AutoCloseable {
    /** For a connection that is tried only once. */
    private static final Duration CONNECT_TIME = Duration.ofMillis(1500);

    enum Result {
        ACCEPTED,
        REFUSED,
        NO_ANSWER,
        UNKNOWN_HOST
    }

    private final @Nullable Tls tls;
    private final boolean asPeer;
    private final CloseOnError errors = new CloseOnError();
    /** A look-up may block, so each has a thread. A link waits for one look-up before it starts another. */
    private final ExecutorService resolvers = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    /** For connections that a node makes as a client, which wait their turn among the other clients'. */
    Dialer(@Nullable Tls tls) {
        this(tls, false);
    }

    static Dialer ofPeers(@Nullable Tls tls) {
        return new Dialer(tls, true);
    }

    private Dialer(@Nullable Tls tls, boolean asPeer) {
        this.tls = tls;
        this.asPeer = asPeer;
    }

    void dial(String seat, EventLoop thread, Function<Channel, ChannelHandler> handler, Consumer<Result> done) {
        dial(seat, CONNECT_TIME, thread, handler, done);
    }

    void dial(
            String seat,
            Duration timeout,
            EventLoop thread,
            Function<Channel, ChannelHandler> handler,
            Consumer<Result> done) {
        Runnable work = () -> {
            Address address;
            InetSocketAddress resolved;
            try {
                address = Address.parse(seat);
                resolved = Addresses.toTry(seat).getFirst();
            } catch (IllegalArgumentException | UnknownHostException e) {
                done.accept(Result.UNKNOWN_HOST);
                return;
            }
            if (thread.isShuttingDown()) {
                done.accept(Result.NO_ANSWER);
                return;
            }
            ChannelFuture attempt = bootstrap(address, thread, handler)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) timeout.toMillis())
                    .connect(resolved);
            attempt.addListener(_ -> {
                if (!attempt.isSuccess()) {
                    Addresses.noteFailure(resolved);
                }
                done.accept(resultOf(attempt));
            });
        };
        try {
            resolvers.execute(work);
        } catch (RejectedExecutionException closed) {
            Thread.startVirtualThread(() -> done.accept(Result.NO_ANSWER));
        }
    }

    private Bootstrap bootstrap(Address address, EventLoop thread, Function<Channel, ChannelHandler> handler) {
        return new Bootstrap()
                .group(thread)
                .channel(Sockets.channel())
                .disableResolver()
                .option(ChannelOption.ALLOCATOR, KeptBuffers.SHARED)
                // A close then drops what is unsent, and does not leave it to arrive late on a healed path.
                .option(ChannelOption.SO_LINGER, 0)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            SslHandler encryption = asPeer
                                    ? tls.dialPeer(channel.alloc(), address.host(), address.port())
                                    : tls.dial(channel.alloc(), address.host(), address.port());
                            encryption.setCloseNotifyFlushTimeoutMillis(1);
                            channel.pipeline().addLast(encryption);
                        }
                        channel.pipeline().addLast(handler.apply(channel), errors);
                    }
                });
    }

    private static Result resultOf(ChannelFuture attempt) {
        Throwable failure = attempt.cause();
        Channel channel = attempt.channel();
        // TCP connects a socket to itself if nothing listens and the kernel happens to pick the very port.
        if (failure == null && Objects.equals(channel.localAddress(), channel.remoteAddress())) {
            Sockets.close(channel);
            return Result.NO_ANSWER;
        }
        if (failure == null) {
            return Result.ACCEPTED;
        }
        return failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException)
                ? Result.REFUSED
                : Result.NO_ANSWER;
    }

    @Override
    public void close() {
        resolvers.close();
    }
}
