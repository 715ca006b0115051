package io.twinlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import io.twinlog.server.http.RequestCollector.Arrival;
import io.twinlog.server.http.RequestCollector.AwaitsContinue;
import io.twinlog.server.http.RequestCollector.Complete;
import io.twinlog.server.http.RequestCollector.Refused;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one connection's requests one at a time, so that pipelined requests take effect in the order in which they
 * were sent and a connection holds at most one answer.
 */
final class HttpConnection extends SimpleChannelInboundHandler<Arrival> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    private final Dispatcher dispatcher;
    private final Capacity capacity;
    private final Queue<Arrival> waiting = new ArrayDeque<>();
    private boolean busy;
    private boolean inputEnded;
    private volatile boolean streaming;

    HttpConnection(Dispatcher dispatcher, Capacity capacity) {
        this.dispatcher = dispatcher;
        this.capacity = capacity;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Arrival arrival) {
        waiting.add(arrival);
        if (busy) {
            context.channel().config().setAutoRead(false);
        } else {
            serveNext(context);
        }
    }

    private void serveNext(ChannelHandlerContext context) {
        Arrival next = waiting.poll();
        busy = next != null;
        switch (next) {
            case null -> {
                context.channel().config().setAutoRead(true);
                if (inputEnded) {
                    var _ = context.close();
                }
            }
            case AwaitsContinue _ ->
                send(context, new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE), true);
            case Refused refused -> await(context, refused.head(), dispatcher.explain(refused.why()), !refused.last());
            case Complete request -> await(context, request.head(), dispatcher.dispatch(request), true);
        }
    }

    /**
     * The answer is encoded on the thread that brings it. That slows the source when answers are large, where a queue
     * of them would fill the heap.
     */
    private void await(
            ChannelHandlerContext context, HttpRequest request, CompletableFuture<Answer> coming, boolean reusable) {
        var _ = coming.thenAccept(answer -> answer(context, request, answer, reusable))
                .exceptionally(error -> {
                    LOG.error("could not write an HTTP answer", error);
                    var _ = context.close();
                    return null;
                });
    }

    private void answer(ChannelHandlerContext context, HttpRequest request, Answer answer, boolean reusable) {
        switch (answer) {
            case Answer.Whole whole -> {
                boolean keepAlive = reusable && HttpUtil.isKeepAlive(request);
                send(context, Responses.whole(request, whole, keepAlive, context.alloc()), keepAlive);
            }
            case Answer.Lines lines -> {
                streaming = true;
                LineStream.start(context.channel(), request, lines.source());
            }
        }
    }

    private void send(ChannelHandlerContext context, FullHttpResponse response, boolean keepAlive) {
        ByteBuf content = response.content();
        int bytes = content.readableBytes();
        capacity.hold(bytes);
        // The listener is added first, so that the write and what follows it wake the connection's thread once.
        ChannelFuture _ = context.writeAndFlush(response, context.newPromise().addListener(written -> {
            capacity.release(bytes);
            if (written.isSuccess() && keepAlive) {
                serveNext(context);
            } else {
                var _ = context.close();
            }
        }));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        inputEnded |= event instanceof ChannelInputShutdownEvent;
        if (event instanceof IdleStateEvent || (inputEnded && (streaming || !busy))) {
            var _ = context.close();
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        for (Arrival left = waiting.poll(); left != null; left = waiting.poll()) {
            if (left instanceof Complete request) {
                request.dropBody();
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
        var _ = context.close();
    }
}
