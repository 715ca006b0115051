package io.twinlog.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpExpectationFailedEvent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.transactions.admission.Allowance;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins a request's head and body. A body is read only once the node's budget has room for all that it will become. */
final class RequestCollector extends SimpleChannelInboundHandler<HttpObject> {
    private static final long RETRY_MILLIS = 2;

    sealed interface Arrival {
        HttpRequest head();
    }

    /** @param last the connection cannot be used again */
    record Refused(HttpRequest head, Failure why, boolean last) implements Arrival {}

    /**
     * Whoever takes it releases the allowance, once the request has ended.
     *
     * @param arrivedNanos when its last byte would have come, had it not waited for room
     */
    record Complete(HttpRequest head, byte[] body, long arrivedNanos) implements Arrival {}

    private final RequestDecoder decoder;
    private final Allowance room;
    private final Consumer<HttpRequest> checkHead;
    /** Null between requests, and while the body of a refused one is read and dropped. */
    private @Nullable HttpRequest current;

    private @Nullable ByteSink body;
    private int declaredBytes;
    private boolean awaitsContinue;
    private long waitedNanos;

    /** @param checkHead throws a {@link Failure} for a request that is not worth reading */
    RequestCollector(RequestDecoder decoder, Allowance room, Consumer<HttpRequest> checkHead) {
        this.decoder = decoder;
        this.room = room;
        this.checkHead = checkHead;
    }

    /** The text, its values and the frame that carries them, and a program, whose size is limited. */
    private static long weigh(long bodyBytes) {
        return 3 * bodyBytes + Math.min(8 * bodyBytes, (2 << 20) + bodyBytes / 3);
    }

    /** Whether it holds much for a body that the caller has yet to send. */
    boolean holdsMuch() {
        return current != null && !decoder.isPaused() && room.isLarge();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part.decoderResult().isFailure()) {
            refuseMalformed(context, part);
            return;
        }
        try {
            if (part instanceof HttpRequest head) {
                begin(context, head);
            }
            if (part instanceof HttpContent content && current != null) {
                append(context, current, content);
            }
        } catch (Failure failure) {
            refuse(context, failure);
        }
    }

    private void begin(ChannelHandlerContext context, HttpRequest head) {
        current = head;
        awaitsContinue = HttpUtil.is100ContinueExpected(head);
        waitedNanos = 0;
        RequestTarget.makeRelative(head);
        checkHead.accept(head);
        long length = HttpUtil.getContentLength(head, 0L);
        Failure.checkLimit(length, Limits.REQUEST_BYTES, "bytes in a request");
        declaredBytes = (int) length;
        makeRoom(context, length);
    }

    private void append(ChannelHandlerContext context, HttpRequest head, HttpContent content) {
        int more = content.content().readableBytes();
        ByteSink text = body != null ? body : new ByteSink(declaredBytes);
        body = text;
        Failure.checkLimit((long) text.size() + more, Limits.REQUEST_BYTES, "or more bytes in a request");
        int at = text.reserve(more);
        content.content().readBytes(text.array(), at, more);
        if (content instanceof LastHttpContent) {
            current = null;
            body = null;
            byte[] whole = text.size() == text.array().length ? text.array() : text.toByteArray();
            context.fireChannelRead(new Complete(head, whole, decoder.readAtNanos() - waitedNanos));
        } else if (text.size() > declaredBytes) {
            makeRoom(context, text.size());
        }
    }

    /** Returns false, with the decoder paused, if the request has to wait. */
    private boolean makeRoom(ChannelHandlerContext context, long bodyBytes) {
        if (room.cover(weigh(bodyBytes))) {
            if (awaitsContinue) {
                awaitsContinue = false;
                var _ = context.writeAndFlush(
                        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
            return true;
        }
        decoder.pause();
        long since = System.nanoTime();
        var _ = context.executor()
                .schedule(() -> tryAgain(context, bodyBytes, since), RETRY_MILLIS, TimeUnit.MILLISECONDS);
        return false;
    }

    private void tryAgain(ChannelHandlerContext context, long bodyBytes, long since) {
        if (current == null) {
            return;
        }
        waitedNanos += System.nanoTime() - since;
        if (waitedNanos >= Gateways.TIMEOUT.toNanos() || decoder.isFlooded()) {
            refuse(context, ErrorCode.OVERLOADED.failure("this node has no room for more HTTP requests"));
        } else if (makeRoom(context, bodyBytes)) {
            decoder.resume();
        }
    }

    /** The rest of its body is read and dropped, unless its sender still waits for leave to send it. */
    private void refuse(ChannelHandlerContext context, Failure why) {
        HttpRequest head = current;
        drop();
        if (awaitsContinue) {
            context.pipeline().fireUserEventTriggered(HttpExpectationFailedEvent.INSTANCE);
        }
        if (head != null) {
            context.fireChannelRead(new Refused(head, why, awaitsContinue));
        }
    }

    private void refuseMalformed(ChannelHandlerContext context, HttpObject part) {
        HttpRequest head = part instanceof HttpRequest request ? request : current;
        drop();
        if (head == null) {
            var _ = context.close();
            return;
        }
        Throwable cause = part.decoderResult().cause();
        // The cause's message is left out, because it may quote a header and so a credential.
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
            current = null;
            body = null;
            room.release();
        }
    }
}
