package io.twinlog.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Posts JSON over kept-alive connections, one request at a time on each. The JDK's client is too slow to load a node. */
public final class HttpPool implements AutoCloseable {
    private static final int CONNECTIONS = 576;
    private static final int REPLY_BYTES = 1 << 20;

    private record Target(String address, ChannelPool channels) {}

    private final EventLoopGroup threads;
    private final List<Target> targets;

    public HttpPool(List<String> addresses, Duration timeout) {
        // A thread for each node, or the one that serves the most would set the rate.
        threads = new MultiThreadIoEventLoopGroup(addresses.size(), NioIoHandler.newFactory());
        AbstractChannelPoolHandler setUp = new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                channel.pipeline()
                        .addLast(new ReadTimeoutHandler(timeout.toMillis(), TimeUnit.MILLISECONDS))
                        .addLast(new HttpClientCodec(), new HttpObjectAggregator(REPLY_BYTES), new Exchange());
            }
        };
        int each = Math.ceilDiv(CONNECTIONS, addresses.size());
        targets = addresses.stream()
                .map(address -> new Target(address, new FixedChannelPool(bootstrap(address), setUp, each)))
                .toList();
    }

    private Bootstrap bootstrap(String address) {
        URI uri = URI.create("http://" + address);
        return new Bootstrap()
                .group(threads.next())
                .channel(NioSocketChannel.class)
                .remoteAddress(uri.getHost(), uri.getPort());
    }

    /** Sends to the address with this number, counting round the list. Exactly one of the listeners is called. */
    public void post(int number, String path, String json, Consumer<byte[]> onReply, Consumer<Failure> onFailure) {
        Target target = targets.get(number % targets.size());
        var _ = target.channels().acquire().addListener(acquired -> {
            if (!(acquired.getNow() instanceof Channel channel)) {
                onFailure.accept(ErrorCode.UNAVAILABLE.failure(String.valueOf(acquired.cause())));
                return;
            }
            FullHttpRequest request = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(json.getBytes(UTF_8)));
            request.headers()
                    .set(HttpHeaderNames.HOST, target.address())
                    .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, request.content().readableBytes());
            channel.pipeline().get(Exchange.class).open = new Open(target.channels(), onReply, onFailure);
            var _ = channel.writeAndFlush(request, channel.voidPromise());
        });
    }

    private record Open(ChannelPool home, Consumer<byte[]> onReply, Consumer<Failure> onFailure) {}

    /** A pool and its connections share one thread. */
    private static final class Exchange extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Nullable
        Open open;

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            end(context, ended -> ended.onReply().accept(ByteBufUtil.getBytes(response.content())));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            end(context, ended -> ended.onFailure().accept(ErrorCode.UNKNOWN_OUTCOME.failure("the connection closed")));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }

        private void end(ChannelHandlerContext context, Consumer<Open> tell) {
            Open ended = open;
            open = null;
            if (ended != null) {
                tell.accept(ended);
                var _ = ended.home().release(context.channel());
            }
        }
    }

    @Override
    public void close() {
        var _ = threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
