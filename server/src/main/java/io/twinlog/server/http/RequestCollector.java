package io.twinlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpExpectationFailedEvent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins a request's head and body. Netty's aggregator would answer a refusal itself, ahead of the answers to earlier
 * requests of the connection, and knows no limit across connections.
 */
final class RequestCollector extends SimpleChannelInboundHandler<HttpObject> {
    sealed interface Arrival {
        HttpRequest head();
    }

    /** The head of a request whose sender waits for leave to send the body. */
    record AwaitsContinue(HttpRequest head) implements Arrival {}

    /** @param last the connection cannot be used again */
    record Refused(HttpRequest head, Failure why, boolean last) implements Arrival {}

    /** Holds its body's share of the capacity until the body is dropped. */
    record Complete(HttpRequest head, ByteBuf body, Capacity capacity) implements Arrival {
        void dropBody() {
            capacity.release(body.readableBytes());
            body.release();
        }
    }

    private final Capacity capacity;
    private final Consumer<HttpRequest> checkHead;

    /** Null between requests, and while the body of a refused one is read and dropped. */
    private @Nullable Complete current;

    /** @param checkHead throws a {@link Failure} for a request that is not worth reading */
    RequestCollector(Capacity capacity, Consumer<HttpRequest> checkHead) {
        this.capacity = capacity;
        this.checkHead = checkHead;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part.decoderResult().isFailure()) {
            refuseMalformed(context, part);
            return;
        }
        if (part instanceof HttpRequest head) {
            begin(context, head);
        }
        if (part instanceof HttpContent content && current != null) {
            append(context, current, content);
        }
    }

    private void begin(ChannelHandlerContext context, HttpRequest head) {
        boolean awaitsContinue = HttpUtil.is100ContinueExpected(head);
        long length = HttpUtil.getContentLength(head, 0L);
        try {
            RequestTarget.makeRelative(head);
            checkHead.accept(head);
            Failure.checkLimit(length, Limits.REQUEST_BYTES, "bytes in a request");
        } catch (Failure failure) {
            if (awaitsContinue) {
                context.pipeline().fireUserEventTriggered(HttpExpectationFailedEvent.INSTANCE);
            }
            context.fireChannelRead(new Refused(head, failure, awaitsContinue));
            return;
        }
        boolean hasBody = length > 0 || HttpUtil.isTransferEncodingChunked(head);
        ByteBuf body = hasBody
                ? context.alloc().directBuffer((int) Math.min(length, Capacity.SMALL_BODY))
                : Unpooled.EMPTY_BUFFER;
        current = new Complete(head, body, capacity);
        if (awaitsContinue) {
            context.fireChannelRead(new AwaitsContinue(head));
        }
    }

    private void append(ChannelHandlerContext context, Complete request, HttpContent content) {
        int more = content.content().readableBytes();
        int length = request.body().readableBytes() + more;
        try {
            Failure.checkLimit(length, Limits.REQUEST_BYTES, "or more bytes in a request");
            capacity.checkRoom(length);
        } catch (Failure failure) {
            drop();
            context.fireChannelRead(new Refused(request.head(), failure, false));
            return;
        }
        if (more > 0) {
            capacity.hold(more);
            request.body().writeBytes(content.content());
        }
        if (content instanceof LastHttpContent) {
            current = null;
            context.fireChannelRead(request);
        }
    }

    private void refuseMalformed(ChannelHandlerContext context, HttpObject part) {
        HttpRequest head = part instanceof HttpRequest request ? request : current == null ? null : current.head();
        drop();
        if (head == null) {
            var _ = context.close();
            return;
        }
        Throwable cause = part.decoderResult().cause();
        // Not the cause's message, which may quote a header and so a credential.
        Failure why = cause instanceof TooLongFrameException
                ? ErrorCode.TOO_LARGE.failure("the URL or the headers are too long")
                : ErrorCode.BAD_REQUEST.failure("this is not valid HTTP/1.1");
        context.fireChannelRead(new Refused(head, why, true));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        drop();
        context.fireChannelInactive();
    }

    private void drop() {
        if (current != null) {
            current.dropBody();
            current = null;
        }
    }
}
