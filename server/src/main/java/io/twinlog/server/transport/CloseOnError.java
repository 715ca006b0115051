package io.twinlog.server.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a connection that has failed, and says why in the log, but not so often that a stranger could fill it. */
@ChannelHandler.Sharable
final class CloseOnError extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(CloseOnError.class);
    private static final long LINE_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final AtomicLong nextLine = new AtomicLong(System.nanoTime());

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Resets and broken pipes are everyday ends of a connection.
        if (!(cause instanceof IOException) && mayLog()) {
            var other = context.channel().remoteAddress();
            if (cause instanceof MalformedException || cause instanceof DecoderException) {
                LOG.warn("Closed the connection with {}: {}", other, Failure.quote(reason(cause)));
            } else {
                LOG.error("Closed the connection with {}", other, cause);
            }
        }
        Sockets.close(context.channel());
    }

    private static String reason(Throwable cause) {
        Throwable inner = cause.getCause() == null ? cause : cause.getCause();
        // Netty quotes the bytes that it took for TLS, and they may hold a token.
        return inner instanceof NotSslRecordException ? "it does not use TLS" : String.valueOf(inner.getMessage());
    }

    private boolean mayLog() {
        long now = System.nanoTime();
        long next = nextLine.get();
        return now - next >= 0 && nextLine.compareAndSet(next, now + LINE_GAP_NANOS);
    }
}
